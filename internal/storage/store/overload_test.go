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
)

func TestSlowStoreGetsOneCopyOfEachWrite(t *testing.T) {
	t.Parallel()
	const latency = 450 * time.Millisecond
	var startTime atomic.Pointer[time.Time]
	var copyCount atomic.Int64
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	storetest.InterceptWrites(client, func(ctx context.Context, keys []string) {
		if start := startTime.Load(); start != nil && ctx.Err() == nil {
			// A later copy is expected if a stalled machine makes this write slower than the earlier ones. The prefetch of
			// a block of tags is another write, which runs in the background.
			if time.Since(*start) < latency && !slices.Contains(keys, layout.TagCounterKey) {
				copyCount.Add(1)
			}
			time.Sleep(latency)
		}
	})
	s := storetest.Open(t, client)
	createTrace(t, s)
	for range 4 {
		reserved, err := s.ReserveTag(t.Context())
		requireNoError(t, err)
		copyCount.Store(0)
		startTime.Store(new(time.Now()))
		_, _, err = s.CreateTrace(t.Context(), reserved, newSubmission("vm-1"))
		requireNoError(t, err)
	}
	if copyCount.Load() > 1 {
		t.Errorf("the fourth slow write was sent %d times within %s, expected once", copyCount.Load(), latency)
	}
}

func TestReadsInFlightAreBounded(t *testing.T) {
	t.Parallel()
	const maxReadCount = 64
	type readerKey struct{}
	var startedCount atomic.Int64
	released := make(chan struct{})
	_, client := storetest.StartServer(t, storetest.NewConfig(t))
	storetest.InterceptRequests(client, func(ctx context.Context, _ bool) {
		if ctx.Value(readerKey{}) != nil {
			startedCount.Add(1)
			<-released
		}
	})
	s := storetest.Open(t, client)
	createTrace(t, s)
	reserved, err := s.ReserveTag(t.Context())
	requireNoError(t, err)
	var readers sync.WaitGroup
	for range 4 * maxReadCount {
		readers.Go(func() {
			if _, err := s.Read(context.WithValue(t.Context(), readerKey{}, true)); err != nil {
				t.Error(err)
			}
		})
	}
	storetest.WaitUntil(t, "the reads have started", func() bool { return startedCount.Load() >= maxReadCount })
	if _, _, err := s.CreateTrace(newTimeoutContext(t, storetest.Timeout), reserved, newSubmission("vm-1")); err != nil {
		t.Errorf("error = %v, expected a write not to wait for reads", err)
	}
	if startedCount.Load() != maxReadCount {
		t.Errorf("%d reads are in flight, expected %d", startedCount.Load(), maxReadCount)
	}
	close(released)
	readers.Wait()
}
