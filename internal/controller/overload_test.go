package controller_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestSubmissionsAreRefusedWhileTheStoreIsSlow(t *testing.T) {
	const slotCount, extraCount = 1024, 20
	var writeMutex sync.RWMutex
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	var callReadCount atomic.Int64
	storetest.InterceptRequests(client, func(ctx context.Context, isWrite bool) {
		if _, isCall := auth.FromContext(ctx); isCall && !isWrite {
			callReadCount.Add(1)
		}
		if isWrite {
			writeMutex.RLock()
			defer writeMutex.RUnlock()
		}
	})
	// A slow submission lowers its controller's limit, so the first goes through another.
	earlier := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
	first, err := earlier.createTrace(t.Context(), newValidRequest(), "first")
	requireNoError(t, err)
	earlier.stop()
	server := startController(t, controller.Config{Store: earlier.store, Archive: earlier.archive, Limits: controller.DefaultLimits()})
	_, err = server.traces.ListIncidents(t.Context(), connect.NewRequest(&pb.ListIncidentsRequest{})) // It waits for the cluster's clock.
	requireNoError(t, err)

	writeMutex.Lock()
	results := make(chan error, slotCount+extraCount)
	for range cap(results) {
		go func() {
			// Over HTTP, the handshakes of so many calls can outlast the store's timeout.
			ctx := auth.NewContext(t.Context(), auth.Identity{Name: "support", Role: auth.RoleAdmin})
			_, err := server.controller.CreateTrace(ctx, connect.NewRequest(&pb.CreateTraceRequest{Request: newValidRequest()}))
			results <- err
		}()
	}
	for range extraCount {
		requireError(t, <-results, connect.CodeResourceExhausted, "1024 earlier submissions are waiting for the store; retry in 1s")
	}
	if retried, err := server.createTrace(t.Context(), newValidRequest(), "first"); retried.GetId() != first.GetId() {
		t.Errorf("the retry got %v and error %v, expected trace %s", retried, err, first.GetId())
	}
	// The pending submissions may still read, but only finitely often.
	storetest.WaitUntil(t, "a first attempt is refused without a read", func() bool {
		previousCount := callReadCount.Load()
		_, err := server.traces.CreateTrace(t.Context(), connect.NewRequest(&pb.CreateTraceRequest{
			Request: newValidRequest(), IdempotencyKey: "unused", EarlierAttempts: pb.EarlierAttempts_none_accepted,
		}))
		requireError(t, err, connect.CodeResourceExhausted, "retry in 1s")
		return callReadCount.Load() == previousCount
	})
	writeMutex.Unlock()
	for range slotCount {
		requireNoError(t, <-results)
	}
}
