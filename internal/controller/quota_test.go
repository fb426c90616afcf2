package controller_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
)

func TestSubmissionsThatWaitTogetherKeepTheQuota(t *testing.T) {
	t.Parallel()
	const quotaBytes, submissionCount = 2 << 20, 200
	const maxTraceCount = quotaBytes / 100 * 85 / (16 << 10)
	config := storetest.NewConfig(t)
	config.QuotaBackendBytes = quotaBytes
	_, client := storetest.StartServer(t, config)
	// Every submission waits for its tag, as after an outage.
	storetest.InterceptWrites(client, func(_ context.Context, keys []string) {
		if slices.Contains(keys, layout.TagCounterKey) {
			time.Sleep(500 * time.Millisecond)
		}
	})
	server := startWithInventory(t, controller.Config{Store: storetest.Open(t, client)})
	storetest.WaitUntil(t, "the quota is known", func() bool { return server.getStatus(t).GetStoreQuotaBytes() == quotaBytes })
	var acceptedCount atomic.Int64
	var submissions sync.WaitGroup
	for range submissionCount {
		submissions.Go(func() {
			if _, err := server.createTrace(t.Context(), newValidRequest(), ""); err == nil {
				acceptedCount.Add(1)
			}
		})
	}
	submissions.Wait()
	if count := acceptedCount.Load(); count == 0 || count > maxTraceCount {
		t.Errorf("%d traces were accepted, expected 1 to %d", count, maxTraceCount)
	}
	if count := server.getStatus(t).GetRunningTraceCount(); int64(count) > maxTraceCount {
		t.Errorf("%d traces count as running, expected at most %d", count, maxTraceCount)
	}
}
