package store_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestImportOfASourceEndsUnderSteadyUpdates(t *testing.T) {
	t.Parallel()
	const maxAttemptCount = 30
	server, client := storetest.StartServer(t, storetest.NewConfig(t))
	writer, importerClient := storetest.Open(t, client), storetest.NewClient(t, server)
	requireNoError(t, mergeSource(t, writer, "b", 1)())
	var attemptCount atomic.Int64
	var updates sync.WaitGroup
	// An update precedes each attempt to commit the import, unless the writer holds it back.
	storetest.InterceptWrites(importerClient, func(_ context.Context, keys []string) {
		if !slices.Contains(keys, layout.InventoryKey) || attemptCount.Add(1) > maxAttemptCount {
			return
		}
		isDone := make(chan struct{})
		updates.Go(func() {
			defer close(isDone)
			if err := writer.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{newSourceNIC("b", 1)}}, nil); err != nil {
				t.Error(err)
			}
		})
		select {
		case <-isDone:
		case <-time.After(150 * time.Millisecond):
		}
	})
	requireNoError(t, mergeSource(t, storetest.Open(t, importerClient), "a", 1)())
	if updates.Wait(); attemptCount.Load() > maxAttemptCount {
		t.Errorf("the import ended only after the updates had, at attempt %d", attemptCount.Load())
	}
	requireNICs(t, writer, "a1 10.0.0.1", "b1 10.0.0.1")
}
