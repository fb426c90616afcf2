package store_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type relayHandler = func(context.Context, []byte) ([]byte, error)

// testRelay makes the first store that uses it the leader.
type testRelay struct {
	handle relayHandler
	// forward passes a request to handle, or fails.
	forward      func(ctx context.Context, request []byte, handle relayHandler) ([]byte, error)
	requestCount atomic.Int64
}

func (r *testRelay) SetLeaderHandler(handle relayHandler) {
	if r.handle == nil {
		r.handle = handle
	}
}

func (r *testRelay) SendToLeader(ctx context.Context, request []byte) ([]byte, error) {
	r.requestCount.Add(1)
	return r.forward(ctx, request, r.handle)
}

func openRelayedStores(t *testing.T, relay *testRelay) (stores []*store.Store) {
	server, _ := storetest.StartServer(t, storetest.NewConfig(t))
	for range 3 {
		opened := storetest.Open(t, storetest.NewClient(t, server))
		opened.UseRelay(relay)
		stores = append(stores, opened)
	}
	return stores
}

func TestEachRelayedWriteTakesEffectOnce(t *testing.T) {
	t.Parallel()
	for name, forward := range map[string]func(context.Context, []byte, relayHandler) ([]byte, error){
		"healthy leader": func(ctx context.Context, request []byte, handle relayHandler) ([]byte, error) {
			return handle(ctx, request)
		},
		"leader without the handler": func(context.Context, []byte, relayHandler) ([]byte, error) {
			return nil, errors.New("404 Not Found")
		},
		"lost answers": func(ctx context.Context, request []byte, handle relayHandler) ([]byte, error) {
			_, _ = handle(ctx, request)
			<-ctx.Done()
			return nil, ctx.Err()
		},
		"requests that arrive after the direct write": func(ctx context.Context, request []byte, handle relayHandler) ([]byte, error) {
			context.AfterFunc(ctx, func() { _, _ = handle(context.Background(), request) })
			return nil, errors.New("connection reset")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := &testRelay{forward: forward}
			stores, ctx := openRelayedStores(t, relay), newTimeoutContext(t, storetest.Timeout)
			var createdCount atomic.Int64
			var writers sync.WaitGroup
			for _, s := range stores {
				writers.Go(func() {
					// Only a batch that starts at a tick is relayed, as most do after the first few.
					for count := 0; count < 10 || relay.requestCount.Load() < int64(len(stores)); count++ {
						tag, err := submitTrace(ctx, s, newSubmission("vm-1"))
						if err != nil {
							t.Error(err)
							return
						}
						createdCount.Add(1)
						if _, version, applied, err := s.UpdateTrace(ctx, tag, 1, newGrantUpdate(newGrant(0, 10))); !applied || version != 2 {
							t.Errorf("applied = %t, version = %d, error = %v, expected version 2", applied, version, err)
						}
					}
				})
			}
			writers.Wait()
			if count := len(storetest.ListValues(t, stores[1], layout.TracePrefix)); count != int(createdCount.Load()) {
				t.Errorf("%d traces, expected %d", count, createdCount.Load())
			}
		})
	}
}

func TestLeaderStoresSimultaneousHeartbeatsInOneRevision(t *testing.T) {
	t.Parallel()
	stores := openRelayedStores(t, &testRelay{forward: func(ctx context.Context, request []byte, handle relayHandler) ([]byte, error) {
		return handle(ctx, request)
	}})
	storetest.WaitUntil(t, "three heartbeats have one revision", func() bool {
		var writers sync.WaitGroup
		for index, s := range stores {
			writers.Go(func() {
				if err := s.PutHeartbeat(t.Context(), &pb.ControllerHeartbeat{RunId: uint64(index)}, nil); err != nil {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		response, err := stores[0].Read(t.Context(), layout.NewPrefixRange(layout.HeartbeatPrefix).NewGet())
		requireNoError(t, err)
		stored := response.Responses[0].GetResponseRange().GetKvs()
		return len(stored) == 3 && stored[0].ModRevision == stored[1].ModRevision && stored[1].ModRevision == stored[2].ModRevision
	})
}
