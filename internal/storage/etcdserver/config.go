// Package etcdserver runs one member of the controllers' embedded etcd cluster.
//
// Raft assumes that a member never forgets what it has acknowledged, and plain etcd loses committed
// writes when a member returns with an old or empty disk. This package therefore treats every disk
// as suspect: before etcd starts, the disk guard brings the log, term and vote on disk up to date
// from the other members. See decideAdmission for the rule and journal/disk-guard.md for its proof.
package etcdserver

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/curiocloud/hoptrace/internal/security/pki"
)

// Defaults of Config.
const (
	DefaultQuotaBytes       = 8 << 30
	DefaultHistoryRetention = 10 * time.Minute
)

const (
	heartbeatInterval = 50 * time.Millisecond
	electionTimeout   = 500 * time.Millisecond
	// backendBatchInterval avoids 16 of etcd's 20 database synchronizations a second. Durability comes from the log.
	backendBatchInterval = 500 * time.Millisecond
	// backendBatchLimit bounds etcd's read buffer, which keeps the values of its largest batch, such as one of an import, for good.
	backendBatchLimit = 1000
	maxTxnOps         = 1024
	// snapshotEntryCount bounds the log that a restart reads; see journal/disk-guard.md.
	snapshotEntryCount = 1000
	// catchUpEntryCount entries stay in memory for a slow member, which otherwise gets the database. An entry is a batch of up
	// to 512 KiB, so etcd's 5,000 are half of a loaded controller's heap, and more than the database.
	catchUpEntryCount = 1000
)

var memberNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Config describes one member. Addresses have the form host:port.
type Config struct {
	// Credentials are a controller's, loaded from a directory. Their name is the member's name.
	Credentials   *pki.Credentials
	DataDirectory string
	// ClientAddress is the listen address for collectors, and for controllers without a member.
	ClientAddress string
	// AdvertisedClientAddress is where collectors reach ClientAddress. If it is empty, that is the port of ClientAddress
	// on its host, or on the host of the peer address if it listens on all interfaces.
	AdvertisedClientAddress string
	PeerListenAddress       string
	// InitialCluster maps member names, this member's included, to the peer addresses that others
	// dial. They are the members that InitializeCluster gives a new cluster, and afterwards contacts.
	InitialCluster map[string]string
	// SourceAddress is the local IP address of outgoing connections; empty lets the kernel choose.
	SourceAddress string
	QuotaBytes    int64
	// HistoryRetention is the minimum age of a revision that is compacted.
	HistoryRetention time.Duration
	// ServeCollector, if set, takes ownership of each connection from a collector, after its handshake.
	ServeCollector func(*tls.Conn)
	// ArchiveHandler, if it is set, serves the other controllers under /hoptrace/archive/ on the peer listener.
	ArchiveHandler http.Handler
	// NewCorrector, if it is set, is called at each start. Its result takes each stored entry in the order of revisions,
	// and reports whether it has corrected the entry in place.
	NewCorrector func() func(*mvccpb.KeyValue) bool
	Logger       *slog.Logger
}

func (c Config) getName() string { return c.Credentials.Identity().Name }

func (c Config) validate() error {
	namesByAddress := map[string]string{}
	for name, address := range c.InitialCluster {
		if err := validateMember(name, address); err != nil {
			return fmt.Errorf("initial cluster: %w", err)
		}
		if other, isDuplicate := namesByAddress[address]; isDuplicate {
			return fmt.Errorf("initial cluster: members %q and %q both have peer address %s", name, other, address)
		}
		namesByAddress[address] = name
	}
	if _, isListed := c.InitialCluster[c.getName()]; !isListed {
		return fmt.Errorf("initial cluster is %v, expected an entry for this controller, %q", c.InitialCluster, c.getName())
	}
	if c.AdvertisedClientAddress != "" && !isDialable(c.AdvertisedClientAddress) {
		return fmt.Errorf("the advertised store address is %q, expected a HOST:PORT that collectors can dial", c.AdvertisedClientAddress)
	}
	return nil
}

func (c Config) getAdvertisedClientAddress() string {
	if c.AdvertisedClientAddress != "" || isDialable(c.ClientAddress) {
		return cmp.Or(c.AdvertisedClientAddress, c.ClientAddress)
	}
	// validate rejects a malformed peer address, and serveClients a malformed ClientAddress.
	host, _, _ := net.SplitHostPort(c.InitialCluster[c.getName()])
	_, port, _ := net.SplitHostPort(c.ClientAddress)
	return net.JoinHostPort(host, port)
}

func isDialable(address string) bool {
	host, port, splitError := net.SplitHostPort(address)
	portNumber, portError := strconv.ParseUint(port, 10, 16)
	parsed, urlError := url.Parse("https://" + address)
	return splitError == nil && portError == nil && urlError == nil && parsed.Host == address &&
		portNumber != 0 && host != "" && !net.ParseIP(host).IsUnspecified()
}

func validateMember(name, peerAddress string) error {
	if !memberNamePattern.MatchString(name) {
		return fmt.Errorf("member name is %q, expected 1 to 63 letters, digits or ._- that start with a letter or digit", name)
	}
	if !isDialable(peerAddress) {
		return fmt.Errorf("peer address of member %q is %q, expected a HOST:PORT that other controllers can dial", name, peerAddress)
	}
	return nil
}

// CheckPeerAddress returns an error unless address has the form of a member's peer address.
func CheckPeerAddress(address string) error {
	if !isDialable(address) {
		return fmt.Errorf("the peer address is %q, expected the HOST:PORT of a controller in --initial-cluster", address)
	}
	return nil
}

func buildURLs(address string) types.URLs { return types.URLs{{Scheme: "https", Host: address}} }

// buildServerConfig returns etcd's configuration. Package embed is used only for its defaults,
// because it owns the listeners, and the peer listener must answer before etcd starts.
// clusterToken is set only when the cluster is formed.
func (c Config) buildServerConfig(clusterToken string) config.ServerConfig {
	defaults := embed.NewConfig()
	peerURLs := types.URLsMap{}
	for name, address := range c.InitialCluster {
		peerURLs[name] = buildURLs(address)
	}
	return config.ServerConfig{
		Name:                c.getName(),
		DataDir:             c.DataDirectory,
		PeerURLs:            peerURLs[c.getName()],
		ClientURLs:          buildURLs(c.getAdvertisedClientAddress()),
		InitialPeerURLsMap:  peerURLs,
		InitialClusterToken: clusterToken,
		NewCluster:          clusterToken != "",
		PeerTLSInfo:         buildPeerTLSInfo(c.Credentials, c.SourceAddress).TLSInfo,
		Logger:              NewZapLogger(c.Logger),

		TickMs:                     uint(heartbeatInterval.Milliseconds()),
		ElectionTicks:              int(electionTimeout / heartbeatInterval),
		InitialElectionTickAdvance: true,
		PreVote:                    true,
		StrictReconfigCheck:        true,
		MaxLearners:                2,

		QuotaBackendBytes:      c.QuotaBytes,
		BackendFreelistType:    bolt.FreelistMapType,
		BackendBatchInterval:   backendBatchInterval,
		BackendBatchLimit:      backendBatchLimit,
		SnapshotCount:          snapshotEntryCount,
		SnapshotCatchUpEntries: catchUpEntryCount,
		MaxTxnOps:              maxTxnOps,
		MaxConcurrentStreams:   math.MaxUint32,

		MaxRequestBytes:             defaults.MaxRequestBytes,
		BcryptCost:                  defaults.BcryptCost,
		MaxSnapFiles:                defaults.MaxSnapFiles,
		MaxWALFiles:                 defaults.MaxWalFiles,
		DowngradeCheckTime:          defaults.DowngradeCheckTime,
		V2Deprecation:               defaults.V2DeprecationEffective(),
		ServerFeatureGate:           defaults.ServerFeatureGate,
		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: 5 * time.Second,
	}
}
