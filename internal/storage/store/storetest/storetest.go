// Package storetest runs real embedded etcd servers for tests.
package storetest

import (
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"go.uber.org/zap"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

// Timeout bounds each wait of a test.
const Timeout = 30 * time.Second

// NewConfig returns the configuration of a single member on free loopback ports, with etcd's default limits.
func NewConfig(t testing.TB) *embed.Config {
	config := embed.NewConfig()
	config.Dir = t.TempDir()
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	config.TickMs, config.ElectionMs = 50, 500
	config.EnableGRPCGateway = false
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	config.ListenClientUrls, config.AdvertiseClientUrls = anyPort, anyPort
	config.ListenPeerUrls, config.AdvertisePeerUrls = anyPort, anyPort
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	return config
}

// StartServer starts a single member that stops when the test ends, and returns an in-process client of it.
func StartServer(t testing.TB, config *embed.Config) (*embed.Etcd, *clientv3.Client) {
	t.Helper()
	server, err := embed.StartEtcd(config)
	if err != nil {
		t.Fatalf("start etcd: %v", err)
	}
	t.Cleanup(server.Close)
	select {
	case <-server.Server.ReadyNotify():
	case <-time.After(Timeout):
		t.Fatalf("etcd is not ready after %s", Timeout)
	}
	return server, NewClient(t, server)
}

// InProcessWatcher is the Watcher of a client from NewClient. Open passes its WatchClient to the store.
type InProcessWatcher struct {
	clientv3.Watcher
	WatchClient etcdserverpb.WatchClient
}

// NewClient returns an in-process client of server, which is closed when the test ends.
func NewClient(t testing.TB, server *embed.Etcd) *clientv3.Client {
	client := v3client.New(server.Server)
	client.Watcher = &InProcessWatcher{client.Watcher, adapter.WatchServerToWatchClient(v3rpc.NewWatchServer(server.Server))}
	t.Cleanup(func() { _ = client.Close() }) // Close returns the error of the client's own cancelled context.
	return client
}

// Open returns a store that is closed when the test ends.
func Open(t testing.TB, client *clientv3.Client) *store.Store {
	t.Helper()
	return OpenWithOptions(t, client, store.Options{})
}

// OpenWithOptions is Open with options, of which it sets the logger and the watch client.
func OpenWithOptions(t testing.TB, client *clientv3.Client, options store.Options) *store.Store {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	options.Logger = slog.New(slog.DiscardHandler)
	if watcher, isInProcess := client.Watcher.(*InProcessWatcher); isInProcess {
		options.WatchClient = watcher.WatchClient
	}
	opened, err := store.Open(ctx, client, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(opened.Close)
	return opened
}

// Start returns an empty store on its own server.
func Start(t testing.TB) *store.Store {
	t.Helper()
	_, client := StartServer(t, NewConfig(t))
	return Open(t, client)
}

// FillerPrefix starts the keys of FillDatabase.
const FillerPrefix = "filler/"

// FillDatabase writes keys outside the store until the database of server uses usedBytes. The size in use includes the
// pages that commits have replaced, for as long as any older read transaction is open. Defragmentation removes those, so
// the size does not fall later.
func FillDatabase(t testing.TB, server *embed.Etcd, usedBytes int64) {
	t.Helper()
	backend := server.Server.Backend()
	for number := 0; backend.SizeInUse() < usedBytes; {
		for missingBytes := usedBytes - backend.SizeInUse(); missingBytes > 0; number++ {
			const valueBytes = 32 << 10
			_, err := server.Server.Put(t.Context(), &etcdserverpb.PutRequest{Key: fmt.Append(nil, FillerPrefix, number), Value: make([]byte, valueBytes)})
			testrequire.NoError(t, err)
			missingBytes -= 2 * valueBytes // A value's pages are larger than the value.
		}
		server.Server.KV().Commit()
		testrequire.NoError(t, backend.Defrag())
	}
}

// WaitUntil polls condition, and fails the test if it does not hold within Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s waiting until %s", Timeout, description)
		}
	}
}

// ListValues returns the values of traces under prefix, one of layout.ListTagPrefixes, whether they have keys or are in the log.
func ListValues(t testing.TB, s *store.Store, prefix string) (values [][]byte) {
	t.Helper()
	revision, err := s.ReadRevision(t.Context())
	testrequire.NoError(t, err)
	snapshot, err := s.ReadSnapshot(t.Context(), revision)
	testrequire.NoError(t, err)
	testrequire.NoError(t, snapshot.ScanValues(t.Context(), layout.ListTagPrefixes()[1:], func(stored *mvccpb.KeyValue) error {
		if strings.HasPrefix(string(stored.Key), prefix) {
			values = append(values, stored.Value)
		}
		return nil
	}))
	return values
}
