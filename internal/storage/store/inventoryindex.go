package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
)

// bucketMirror holds the buckets from which an index in memory is derived, so that the index can follow their differences.
type bucketMirror struct {
	firstID     table.BucketID
	refreshSlot chan struct{} // Guards buckets, and the writes of version.
	buckets     [][]byte
	version     atomic.Int64
}

// bucketChange is two versions of a bucket.
type bucketChange struct{ previous, current []byte }

func newBucketMirror(firstID, endID table.BucketID) *bucketMirror {
	return &bucketMirror{firstID: firstID, refreshSlot: make(chan struct{}, 1), buckets: make([][]byte, endID-firstID)}
}

// refresh brings m to the version of source, unless it has a later one. apply gets the buckets that may have changed; if it
// fails, it must have had no effect.
func (m *bucketMirror) refresh(ctx context.Context, source *bucketSource, apply func([]bucketChange) error) error {
	if InventoryVersion(m.version.Load()) >= source.version {
		return nil
	}
	release, err := kv.AcquireSlot(ctx, m.refreshSlot)
	if err != nil {
		return err
	}
	defer release()
	version := InventoryVersion(m.version.Load())
	if version >= source.version {
		return nil
	}
	var ids []table.BucketID
	for offset := range m.buckets {
		if id := m.firstID + table.BucketID(offset); !source.store.history.isUnchanged(id, version, source.version) {
			ids = append(ids, id)
		}
	}
	buckets, err := source.readSortedBuckets(ctx, ids)
	if err != nil {
		return err
	}
	changes := make([]bucketChange, len(ids))
	for index, id := range ids {
		changes[index] = bucketChange{m.buckets[id-m.firstID], buckets[index]}
	}
	if err := apply(changes); err != nil {
		return err
	}
	for index, id := range ids {
		m.buckets[id-m.firstID] = buckets[index]
	}
	m.version.Store(int64(source.version))
	return nil
}

// readSortedBuckets is ReadBuckets for ascending ids. It scans their range if they need several requests, which pins the revision.
func (b *bucketSource) readSortedBuckets(ctx context.Context, ids []table.BucketID) ([][]byte, error) {
	if len(ids) <= kv.MaxNestedOperationCount {
		return b.ReadBuckets(ctx, ids...)
	}
	buckets := make([][]byte, len(ids))
	if err := b.ScanBuckets(ctx, ids[0], ids[len(ids)-1]+1, func(id table.BucketID, bucket []byte) error {
		if index, found := slices.BinarySearch(ids, id); found {
			buckets[index] = bucket
		}
		return nil
	}); err != nil {
		return nil, err
	}
	for index, id := range ids {
		b.store.buckets.addBucket(id, &cachedBucket{buckets[index], b.version})
	}
	return buckets, nil
}

// tenantIndex is built by the first search by tenant, and brought up to date by each later one.
type tenantIndex struct {
	mirror *bucketMirror

	mutex sync.RWMutex // Guards index.
	index table.TenantIndex
}

// ListNetworkIDs implements table.BucketSource.
func (b *bucketSource) ListNetworkIDs(ctx context.Context, tenants []string) ([]string, error) {
	x := &b.store.tenants
	if err := x.mirror.refresh(ctx, b, x.applyChanges); err != nil {
		return nil, fmt.Errorf("read the networks: %w", err)
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.index.ListNetworkIDs(tenants), nil
}

func (x *tenantIndex) applyChanges(changes []bucketChange) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, change := range changes {
		x.index.ReplaceBucket(change.previous, change.current)
	}
	return nil
}
