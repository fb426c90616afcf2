package store

import (
	"context"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// FollowWithProgressRequests follows an empty range, and requests progress without pause, until ctx ends.
func FollowWithProgressRequests(ctx context.Context, s *Store) {
	requests := make(chan struct{})
	close(requests)
	_ = s.Follow(ctx, kv.Follower{ // The error is that of ctx.
		Keys: layout.KeyRange{Start: "empty/", End: "empty0"}, ProgressRequests: requests,
		Load: func(context.Context, int64) error { return nil },
	})
}

// HasSeenFinishedTraces reports whether the last reading of the usage found a tight store with a trace that waits for the archive.
func HasSeenFinishedTraces(s *Store) bool {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return s.space.hasFinishedTraces && s.space.precedentTag == 0
}

// CountUnindexedBuckets returns how many buckets current.ListSwitchTenants would have to index first.
func CountUnindexedBuckets(current *Inventory) int {
	index := &current.source.store.nicSwitches
	index.slot <- struct{}{}
	defer func() { <-index.slot }()
	return len(index.listStaleBuckets(current.source, 0, len(index.buckets)))
}

// ScanAllBuckets passes each stored bucket of i to visit.
func (i *Inventory) ScanAllBuckets(ctx context.Context, visit func([]byte)) error {
	return i.source.ScanBuckets(ctx, 0, table.BucketCount, func(_ table.BucketID, bucket []byte) error {
		visit(bucket)
		return nil
	})
}

// AssumeUnchangedInventory makes s treat the last change of the inventory as old, until it sees another.
func AssumeUnchangedInventory(s *Store) { s.inventoryChangeTime.Store(&time.Time{}) }

// AssumeRecentBatches makes s pace its batches until the next has started.
func AssumeRecentBatches(s *Store) {
	s.batcher.mutex.Lock()
	defer s.batcher.mutex.Unlock()
	s.batcher.busyCount, s.batcher.lastStartTime = batchBurstCount, time.Now().Add(time.Hour)
}
