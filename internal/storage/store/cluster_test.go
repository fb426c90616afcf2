package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

// pausableNetwork connects clients to etcd members. A paused address keeps its connections open and silent, as a
// stopped process does.
type pausableNetwork struct {
	pausedAddresses sync.Map
	statusGate
}

// statusGate ends the status requests of a client before a member's HardStop, after which etcd panics on one.
type statusGate struct {
	mutex    sync.RWMutex // Held for reading during each request.
	isClosed bool
}

func (g *statusGate) stopMember(server *embed.Etcd) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClosed = true
	server.Server.HardStop()
}

func (g *statusGate) interceptStatus(
	ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if method == etcdserverpb.Maintenance_Status_FullMethodName {
		g.mutex.RLock()
		defer g.mutex.RUnlock()
		if g.isClosed {
			return net.ErrClosed
		}
	}
	return invoke(ctx, method, request, reply, connection, options...)
}

type pausableConn struct {
	net.Conn
	network *pausableNetwork
	address string
	closed  atomic.Bool
}

func (c *pausableConn) waitWhilePaused() {
	for _, paused := c.network.pausedAddresses.Load(c.address); paused && !c.closed.Load(); _, paused = c.network.pausedAddresses.Load(c.address) {
		time.Sleep(2 * time.Millisecond)
	}
}

// Read holds back replies only, so a request may be applied without its sender learning of it.
func (c *pausableConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.waitWhilePaused()
	return count, err
}

func (c *pausableConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

func (n *pausableNetwork) openStore(t *testing.T, addresses ...string) *store.Store {
	client, err := clientv3.New(clientv3.Config{Endpoints: addresses, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(n.interceptStatus),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
			return &pausableConn{Conn: connection, network: n, address: address}, err
		}),
	}})
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return storetest.Open(t, client)
}

func getClientAddress(server *embed.Etcd) string { return server.Clients[0].Addr().String() }

func startCluster(t *testing.T) (servers []*embed.Etcd, addresses []string) {
	var configs []*embed.Config
	var peers []string
	for index := range 3 {
		// On 127.0.0.1, another process may take the port before the member listens, and closing the others would then hang.
		listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250)))
		requireNoError(t, err)
		config := storetest.NewConfig(t)
		config.Name = fmt.Sprint("member-", index)
		config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: listener.Addr().String()}}
		config.AdvertisePeerUrls = config.ListenPeerUrls
		requireNoError(t, listener.Close())
		configs, peers = append(configs, config), append(peers, config.Name+"="+config.ListenPeerUrls[0].String())
	}
	for _, config := range configs {
		config.InitialCluster = strings.Join(peers, ",")
		server, err := embed.StartEtcd(config)
		requireNoError(t, err)
		t.Cleanup(server.Close)
		servers, addresses = append(servers, server), append(addresses, getClientAddress(server))
	}
	return servers, addresses
}

// writeAndWatch creates a trace and a grant, each exactly once, and waits until view has them.
func writeAndWatch(t *testing.T, s *store.Store, view *activeView, fault string) {
	t.Helper()
	startTime := time.Now()
	ctx := newTimeoutContext(t, storetest.Timeout)
	tag, err := submitTrace(ctx, s, newSubmission("vm-1"))
	requireNoError(t, err)
	if _, version, applied, err := s.UpdateTrace(ctx, tag, 1, newGrantUpdate(newGrant(0, 10))); !applied || version != 2 {
		t.Fatalf("%s: applied = %t, version = %d, error = %v, expected version 2", fault, applied, version, err)
	}
	view.waitForTrace(t, tag, 2)
	t.Logf("%s: written and watched after %s", fault, time.Since(startTime))
}

func TestWritesAndWatchesSurviveMemberFailures(t *testing.T) {
	t.Parallel()
	servers, addresses := startCluster(t)
	network := &pausableNetwork{}
	writer := network.openStore(t, addresses...)
	// The observer sends no request of its own, so only its probes can find that its endpoint has failed.
	view := watchActiveTraces(t, network.openStore(t, addresses...))
	writeAndWatch(t, writer, view, "no fault")
	for _, address := range slices.Concat(addresses, addresses) {
		network.pausedAddresses.Store(address, true)
		writeAndWatch(t, writer, view, "paused "+address)
		network.pausedAddresses.Clear()
	}
	for _, server := range servers {
		// The member still answers clients, and its watches stay open, but it has no quorum.
		for _, peer := range servers {
			server.Server.CutPeer(peer.Server.MemberID())
			peer.Server.CutPeer(server.Server.MemberID())
		}
		writeAndWatch(t, writer, view, fmt.Sprint("cut off a member, leader: ", server.Server.Leader() == server.Server.MemberID()))
		for _, peer := range servers {
			server.Server.MendPeer(peer.Server.MemberID())
			peer.Server.MendPeer(server.Server.MemberID())
		}
		writeAndWatch(t, writer, view, "healed")
	}
	leaderIndex := slices.IndexFunc(servers, func(server *embed.Etcd) bool { return server.Server.Leader() == server.Server.MemberID() })
	network.stopMember(servers[max(leaderIndex, 0)])
	writeAndWatch(t, writer, view, "leader stopped")
	if count := len(storetest.ListValues(t, writer, layout.TracePrefix)); count != 14 {
		t.Errorf("%d traces, expected 14", count)
	}
}

func TestWatchReportsChangesThatWereCompacted(t *testing.T) {
	t.Parallel()
	server, client := storetest.StartServer(t, storetest.NewConfig(t))
	s := storetest.Open(t, client)
	network := &pausableNetwork{}
	observer := network.openStore(t, getClientAddress(server))
	finished, granted := createTrace(t, s), createTrace(t, s)
	view := watchActiveTraces(t, observer)
	view.waitForTrace(t, granted, 1)
	running := observer.NewRunningTraces()
	startTask(t, func(ctx context.Context) error { return running.Run(ctx, store.ActiveWatch{}) })
	storetest.WaitUntil(t, "2 traces are running", func() bool { return running.Count() == 2 })
	subscription, unsubscribe := running.Subscribe(finished)
	defer unsubscribe()

	network.pausedAddresses.Store(getClientAddress(server), true)
	<-subscription.Outage // The stall timeout is shorter, so the watches have been given up by now.
	applyUpdates(t, s, finished, newVerdictUpdate(true))
	applyUpdates(t, s, granted, newGrantUpdate(newGrant(0, 10)))
	compactHistory(t, client)
	network.pausedAddresses.Clear()

	view.waitForRemoval(t, finished)
	view.waitForTrace(t, granted, 2)
	storetest.WaitUntil(t, "the subscription is notified", func() bool { return len(subscription.Changed) == 1 })
	if _, removalCount := view.getTrace(granted); removalCount != 0 || running.Count() != 1 {
		t.Errorf("the remaining trace was removed %d times and %d traces run, expected 0 and 1", removalCount, running.Count())
	}
}
