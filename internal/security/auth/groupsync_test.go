package auth

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type entryCounter struct{ atomic.Int64 }

func (c *entryCounter) Write(entry []byte) (int, error) {
	c.Add(1)
	return len(entry), nil
}

func TestAuditEntriesShareSyncsAndAreDurableOnReturn(t *testing.T) {
	const entryCount = 50
	var written entryCounter
	var durableCount, returnedCount, syncCount atomic.Int64
	audit := NewAuditLog(slog.New(slog.NewJSONHandler(&written, nil)))
	audit.SetSync(func() {
		coveredCount := written.Load()
		// The first sync lasts until every other entry waits.
		for syncCount.Add(1); audit.group.writtenCount.Load() < entryCount; {
			time.Sleep(time.Millisecond)
		}
		durableCount.Store(coveredCount)
	})
	var writers sync.WaitGroup
	for range entryCount {
		writers.Go(func() {
			audit.Record(t.Context(), EventTraceCreated)
			if returned, durable := returnedCount.Add(1), durableCount.Load(); returned > durable {
				t.Errorf("%d calls of Record have returned, expected at most the %d durable entries", returned, durable)
			}
		})
	}
	if writers.Wait(); syncCount.Load() > 2 {
		t.Errorf("there were %d syncs, expected at most 2", syncCount.Load())
	}
}
