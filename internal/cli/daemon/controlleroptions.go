package daemon

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	"github.com/curiocloud/hoptrace/internal/storage/etcdserver"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

const minQuotaBytes = 1 << 20

// embeddedStoreFlags are the flags that --store-endpoints excludes.
var embeddedStoreFlags = []string{"peer-address", "store-history"}

type controllerOptions struct {
	nodeOptions
	authentication  authenticationOptions
	apiAddress      string
	limits          controller.Limits
	switchDownAfter time.Duration
	archive         archiveOptions
	webhookPath     string

	dataDirectory         string
	storeAddress          string
	storeAdvertiseAddress string
	peerAddress           string
	peerListenAddress     string
	initialCluster        []string
	quotaBytes            int64
	isQuotaSet            bool
	historyRetention      time.Duration
}

func (o *controllerOptions) register(command *cobra.Command) {
	o.nodeOptions.register(command)
	flags := command.Flags()
	flags.StringVar(&o.apiAddress, "api-address", "", "listen `host:port` of the API and the web page")
	o.authentication.register(flags)
	flags.StringVar(&o.webhookPath, "webhook-file", "", "YAML `file` of the destinations that get verdicts and new incidents")

	flags.StringVar(&o.dataDirectory, "data-directory", "", "`directory` of the embedded store, the archive and its index")
	flags.StringVar(&o.storeAddress, "store-address", "", "listen `host:port` for collectors")
	flags.StringVar(&o.storeAdvertiseAddress, "store-advertise-address", "", "`host:port` that collectors learn for --store-address (default: --store-address, with the peer address's host for a wildcard)")
	flags.StringSliceVar(&o.initialCluster, "initial-cluster", nil, "`name=host:port,...` with the peer address of every controller, this one included")
	flags.StringVar(&o.peerAddress, "peer-address", "", "`host:port` that other controllers dial (default: as in --initial-cluster)")
	flags.StringVar(&o.peerListenAddress, "peer-listen-address", "", "listen `host:port` for other controllers (default: the peer address)")
	flags.Int64Var(&o.quotaBytes, "store-quota-bytes", etcdserver.DefaultQuotaBytes, "size of the store's database at 85% of which new traces are refused; an external etcd's own quota applies too")
	flags.DurationVar(&o.historyRetention, "store-history", etcdserver.DefaultHistoryRetention, "age at which old revisions are compacted, unless archived traces have made that necessary sooner")

	defaults := controller.DefaultLimits()
	o.archive.register(flags)
	flags.Uint32Var(&o.limits.MaxPacketCap, "max-packet-cap", defaults.MaxPacketCap, "most packets that one trace may mark")
	flags.Float64Var(&o.limits.MaxMarksPerSecond, "max-marks-per-second", defaults.MaxMarksPerSecond, "highest mark rate of one trace")
	flags.DurationVar(&o.limits.MaxWindow, "max-window", defaults.MaxWindow, "longest marking window of one trace")
	flags.DurationVar(&o.limits.MaxDeadline, "max-deadline", defaults.MaxDeadline, "longest deadline of one trace")
	flags.IntVar(&o.limits.MaxRunningTraces, "max-running-traces", defaults.MaxRunningTraces, "most traces without a verdict")
	flags.IntVar(&o.limits.MaxRunningTracesPerTenant, "max-running-traces-per-tenant", defaults.MaxRunningTracesPerTenant, "most traces without a verdict for one tenant")
	flags.DurationVar(&o.limits.TransitBound, "transit-bound", defaults.TransitBound, "usual limit on a link's delay; a verdict assumes delivery within it plus 4s, or never")
	flags.DurationVar(&o.limits.AttachmentPeriod, "attachment-period", defaults.AttachmentPeriod, "how long late records are attached after a verdict")
	flags.IntVar(&o.limits.MaxSwitchMarksPerSecond, "max-switch-marks-per-second", defaults.MaxSwitchMarksPerSecond, "marked packets a second that one switch may get; batch traces wait for it")
	flags.DurationVar(&o.switchDownAfter, "switch-down-after", ownership.DefaultSwitchDownAfter, "how long every attempt to reach a switch must fail before traces stop waiting for it")

	requireFlags(command, "api-address", "data-directory")
	command.MarkFlagsOneRequired("initial-cluster", "store-endpoints")
	for _, name := range embeddedStoreFlags {
		command.MarkFlagsMutuallyExclusive("store-endpoints", name)
	}
}

// newEmbeddedStore returns nil if the store is external.
func (o *controllerOptions) newEmbeddedStore(node *node, serveCollector func(*tls.Conn), archiveHandler http.Handler) (*etcdserver.Server, error) {
	if o.quotaBytes < minQuotaBytes {
		return nil, fmt.Errorf("--store-quota-bytes is %d, expected at least %d", o.quotaBytes, minQuotaBytes)
	}
	if len(o.remoteStore.endpoints) > 0 {
		if o.remoteStore.authorityPath != "" && o.storeAddress == "" {
			return nil, errors.New("--store-address is empty, expected the HOST:PORT at which collectors reach this controller; they have no access to an external etcd")
		}
		return nil, nil
	}
	initialCluster, err := parsePairs("initial-cluster", "NAME=HOST:PORT", o.initialCluster)
	if err != nil {
		return nil, err
	}
	ownAddress, isListed := initialCluster[node.credentials.Identity().Name]
	_, _, storeAddressError := net.SplitHostPort(o.storeAddress)
	switch {
	case isListed && o.peerAddress != "" && o.peerAddress != ownAddress:
		return nil, fmt.Errorf("--peer-address is %q, expected %q as in --initial-cluster", o.peerAddress, ownAddress)
	case storeAddressError != nil:
		return nil, fmt.Errorf("--store-address is %q, expected HOST:PORT", o.storeAddress)
	case o.historyRetention < time.Second:
		return nil, fmt.Errorf("--store-history is %s, expected at least 1s", o.historyRetention)
	}
	config := etcdserver.Config{
		Credentials:             node.credentials,
		DataDirectory:           o.dataDirectory,
		ClientAddress:           o.storeAddress,
		AdvertisedClientAddress: o.storeAdvertiseAddress,
		PeerListenAddress:       cmp.Or(o.peerListenAddress, ownAddress),
		InitialCluster:          initialCluster,
		QuotaBytes:              store.ComputeLimitBytes(o.quotaBytes),
		HistoryRetention:        o.historyRetention,
		ServeCollector:          serveCollector,
		ArchiveHandler:          archiveHandler,
		NewCorrector:            layout.NewCorrector,
		Logger:                  node.logger,
	}
	if o.sourceAddress != nil {
		config.SourceAddress = o.sourceAddress.String()
	}
	return etcdserver.New(config)
}
