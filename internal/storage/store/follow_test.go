package store_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

// streamObserver counts watch streams, and fails some of them.
type streamObserver struct {
	openCount, watchCount, sharedCount atomic.Int64
	// failureCount is how many more streams with a watch fail, if it is positive.
	failureCount atomic.Int64
}

func (o *streamObserver) observeStream(ctx context.Context, stream grpc.ClientStream) grpc.ClientStream {
	o.openCount.Add(1)
	context.AfterFunc(ctx, func() { o.openCount.Add(-1) })
	return &observedStream{ClientStream: stream, observer: o}
}

type observedStream struct {
	grpc.ClientStream
	observer *streamObserver
	hasWatch atomic.Bool
}

func (s *observedStream) SendMsg(message any) error {
	if message.(*etcdserverpb.WatchRequest).GetCreateRequest() != nil {
		if s.hasWatch.Swap(true) {
			s.observer.sharedCount.Add(1)
		}
		s.observer.watchCount.Add(1)
	}
	return s.ClientStream.SendMsg(message)
}

func (s *observedStream) RecvMsg(message any) error {
	if s.hasWatch.Load() && s.observer.failureCount.Add(-1) >= 0 {
		return status.Error(codes.Aborted, "injected failure") // clientv3 does not resume after this code.
	}
	return s.ClientStream.RecvMsg(message)
}

type observedWatchClient struct {
	etcdserverpb.WatchClient
	observer *streamObserver
}

func (c observedWatchClient) Watch(ctx context.Context, options ...grpc.CallOption) (etcdserverpb.Watch_WatchClient, error) {
	stream, err := c.WatchClient.Watch(ctx, options...)
	return inProcessStream{stream, c.observer.observeStream(ctx, stream)}, err
}

// inProcessStream sends its typed calls through observed, as generated gRPC code does.
type inProcessStream struct {
	etcdserverpb.Watch_WatchClient
	observed grpc.ClientStream
}

func (s inProcessStream) Send(request *etcdserverpb.WatchRequest) error {
	return s.observed.SendMsg(request)
}

func (s inProcessStream) Recv() (*etcdserverpb.WatchResponse, error) {
	var message any // The in-process adapter passes a pointer instead of decoding.
	err := s.observed.RecvMsg(&message)
	response, _ := message.(*etcdserverpb.WatchResponse)
	return response, err
}

func dialClient(t *testing.T, address string, option grpc.DialOption) *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{option}})
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// runWithEachClient runs test on a store with a remote client, and on one with an in-process client.
func runWithEachClient(t *testing.T, test func(t *testing.T, s *store.Store, observer *streamObserver)) {
	t.Run("remote", func(t *testing.T) {
		server, _ := storetest.StartServer(t, storetest.NewConfig(t))
		observer := &streamObserver{}
		client := dialClient(t, getClientAddress(server), grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc,
			connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, connection, method, options...)
			return observer.observeStream(ctx, stream), err
		}))
		test(t, storetest.Open(t, client), observer)
	})
	t.Run("in-process", func(t *testing.T) {
		_, client := storetest.StartServer(t, storetest.NewConfig(t))
		observer, watcher := &streamObserver{}, client.Watcher.(*storetest.InProcessWatcher)
		watcher.WatchClient = observedWatchClient{watcher.WatchClient, observer}
		test(t, storetest.Open(t, client), observer)
	})
}

func TestFailedWatchesLeaveNoStream(t *testing.T) {
	t.Parallel()
	runWithEachClient(t, func(t *testing.T, s *store.Store, observer *streamObserver) {
		ctx, cancel := context.WithCancel(t.Context())
		var follower sync.WaitGroup
		observer.failureCount.Store(10)
		follower.Go(func() { store.FollowWithProgressRequests(ctx, s) })
		storetest.WaitUntil(t, "10 streams have failed", func() bool { return observer.failureCount.Load() < 0 })
		cancel()
		follower.Wait()
		storetest.WaitUntil(t, "only the store's own watches have streams", func() bool { return observer.openCount.Load() <= 2 })
	})
}

// On a shared stream, etcd can send a watch the progress notification of an earlier watch ahead of its own events.
func TestWatchesShareNoStream(t *testing.T) {
	t.Parallel()
	runWithEachClient(t, func(t *testing.T, s *store.Store, observer *streamObserver) {
		startTask(t, func(ctx context.Context) error {
			store.FollowWithProgressRequests(ctx, s)
			return nil
		})
		storetest.WaitUntil(t, "3 watches exist", func() bool { return observer.watchCount.Load() >= 3 })
		if sharedCount := observer.sharedCount.Load(); sharedCount != 0 {
			t.Errorf("%d watches joined the stream of another one, expected 0", sharedCount)
		}
	})
}

func TestConnectionToARemovedEndpointIsClosed(t *testing.T) {
	t.Parallel()
	servers, addresses := startCluster(t)
	var gate statusGate
	var firstConnection atomic.Pointer[grpc.ClientConn]
	client := dialClient(t, addresses[0], grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, reply any,
		connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		firstConnection.CompareAndSwap(nil, connection)
		return gate.interceptStatus(ctx, method, request, reply, connection, invoke, options...)
	}))
	s := storetest.Open(t, client)
	client.SetEndpoints(addresses[1:]...)
	gate.stopMember(servers[0])
	createTrace(t, s)
	gate.stopMember(servers[1])
	storetest.WaitUntil(t, "the connection is closed", func() bool { return firstConnection.Load().GetState() == connectivity.Shutdown })
}
