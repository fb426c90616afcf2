package daemon

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/storage/etcdserver"
	"github.com/curiocloud/hoptrace/internal/storage/store"
)

// discoveryInterval is how often a node asks the embedded store for its members.
const discoveryInterval = 5 * time.Second

// remoteStoreOptions say how to reach etcd over the network.
type remoteStoreOptions struct {
	endpoints       []string
	authorityPath   string
	certificatePath string
	keyPath         string
}

func (o *remoteStoreOptions) register(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.endpoints, "store-endpoints", nil, "`host:port,...` of the controllers' store addresses; on a controller, also of an external etcd")
	flags.StringVar(&o.authorityPath, "store-ca-file", "", "CA `file` that verifies an external etcd by its host name")
	flags.StringVar(&o.certificatePath, "store-certificate-file", "", "client certificate `file` for an external etcd (default: node.pem)")
	flags.StringVar(&o.keyPath, "store-key-file", "", "client key `file` for an external etcd (default: node-key.pem)")
}

// parseEndpoints returns each endpoint as host:port.
func (o *remoteStoreOptions) parseEndpoints() (addresses []string, err error) {
	for _, endpoint := range o.endpoints {
		address := strings.TrimPrefix(strings.TrimSpace(endpoint), "https://")
		if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
			return nil, fmt.Errorf("--store-endpoints has item %q, expected HOST:PORT", endpoint)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func (o *remoteStoreOptions) getKeyPath(credentials *pki.Credentials) string {
	return cmp.Or(o.keyPath, filepath.Join(credentials.Directory(), pki.KeyFile))
}

func (o *remoteStoreOptions) buildTLSConfig(credentials *pki.Credentials) (*tls.Config, error) {
	if o.authorityPath == "" {
		if o.certificatePath != "" || o.keyPath != "" {
			return nil, errors.New("--store-certificate-file and --store-key-file are for an external etcd, and need --store-ca-file")
		}
		return credentials.ClientConfig(pki.Identity{Role: pki.RoleController}), nil
	}
	config, err := transport.TLSInfo{
		TrustedCAFile: o.authorityPath,
		CertFile:      cmp.Or(o.certificatePath, filepath.Join(credentials.Directory(), pki.CertificateFile)),
		KeyFile:       o.getKeyPath(credentials),
	}.ClientConfig()
	if err != nil {
		return nil, fmt.Errorf("load --store-ca-file, --store-certificate-file and --store-key-file: %w", err)
	}
	config.VerifyConnection = credentials.CheckRevocation
	return config, nil
}

// readEarliestExpiry covers the node's certificate and --store-certificate-file, which each connection reads anew.
func (n *node) readEarliestExpiry() time.Time {
	expiry, options := n.credentials.Expiry(), &n.options.remoteStore
	if options.certificatePath == "" {
		return expiry
	}
	pair, err := tls.LoadX509KeyPair(options.certificatePath, options.getKeyPath(n.credentials))
	if err != nil { // The next connection fails as with an expired one.
		return time.Unix(0, 0)
	}
	return slices.MinFunc([]time.Time{expiry, pair.Leaf.NotAfter}, time.Time.Compare)
}

// newRemoteClient returns a client for --store-endpoints. It does not wait for a connection.
func (n *node) newRemoteClient() (*clientv3.Client, error) {
	options := &n.options.remoteStore
	endpoints, err := options.parseEndpoints()
	if err != nil {
		return nil, err
	}
	for index, address := range endpoints {
		endpoints[index] = "https://" + address
	}
	tlsConfig, err := options.buildTLSConfig(n.credentials)
	if err != nil {
		return nil, err
	}
	// gRPC's default backoff grows to 2 minutes, for which a restarted member would stay unused.
	reconnection := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: time.Second}
	return clientv3.New(clientv3.Config{
		Endpoints:            endpoints,
		TLS:                  tlsConfig,
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: dialTimeout,
		Logger:               etcdserver.NewZapLogger(n.logger),
		DialOptions: []grpc.DialOption{
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnection, MinConnectTimeout: dialTimeout}),
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				return n.dialer.DialContext(ctx, "tcp", address)
			}),
		},
	})
}

// useStore opens the store over client, calls use, and closes both. It sets options.Logger.
func (n *node) useStore(ctx context.Context, client *clientv3.Client, options store.Options, use func(*store.Store) error) error {
	defer client.Close()
	options.Logger = n.logger
	opened, err := store.Open(ctx, client, options)
	if err != nil {
		return err
	}
	defer opened.Close()
	return use(opened)
}

// useRemoteStore is useStore for --store-endpoints.
func (n *node) useRemoteStore(ctx context.Context, options store.Options, use func(context.Context, *store.Store) error) error {
	client, err := n.newRemoteClient()
	if err != nil {
		return err
	}
	n.logger.Info("connecting to the store", "endpoints", client.Endpoints())
	defer client.Close()
	quotas := &etcdQuotas{bytesByAddress: map[string]int64{}, statusesByAddress: map[string]*etcdserverpb.StatusResponse{}}
	options.GetLimitBytes, options.GetDeniedStatus = quotas.getSmallest, quotas.getStatus
	return n.useCheckedEndpoints(ctx, client, quotas, func(ctx context.Context) error {
		discoveryContext, cancel := context.WithCancel(ctx)
		var discovery sync.WaitGroup
		defer discovery.Wait()
		defer cancel()
		// An external etcd may advertise addresses that this node cannot reach or verify.
		if !n.hasExternalEtcd.Load() {
			discovery.Go(func() { n.discoverEndpoints(discoveryContext, client) })
		}
		return n.useStore(ctx, client, options, func(opened *store.Store) error { return use(ctx, opened) })
	})
}

// discoverEndpoints adds the addresses that the voting controllers advertise to the endpoints of client, until ctx
// ends. clientv3's AutoSyncInterval was rejected: it discards the configured endpoints, which may be the only ones that
// this node can reach.
func (n *node) discoverEndpoints(ctx context.Context, client *clientv3.Client) {
	configured := client.Endpoints()
	for ticks := time.Tick(discoveryInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		listContext, cancel := context.WithTimeout(ctx, discoveryInterval)
		response, err := client.MemberList(listContext)
		cancel()
		if err != nil { // The store logs its own outages.
			continue
		}
		endpoints := slices.Clone(configured)
		for _, member := range response.Members {
			for _, endpoint := range member.GetClientURLs() {
				if !member.GetIsLearner() && !slices.Contains(endpoints, endpoint) {
					endpoints = append(endpoints, endpoint)
				}
			}
		}
		if !slices.Equal(endpoints, client.Endpoints()) {
			client.SetEndpoints(endpoints...)
			n.logger.Info("the store's endpoints changed", "endpoints", endpoints)
		}
	}
}
