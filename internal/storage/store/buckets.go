package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

const (
	// maxCachedBytes bounds the cached buckets of VMs and addresses. Those of 100,000 VMs fit.
	maxCachedBytes = 12 << 20
	// With more than maxCachedNICCount NICs, most lookups miss the cache.
	maxCachedNICCount = 250_000
)

// bucketCache has the decompressed buckets as far as they were read, each of the latest version that was. Those of switches and
// networks stay: every submission needs one of each, and a fleet's take a few megabytes.
type bucketCache struct {
	buckets [table.BucketCount]atomic.Pointer[cachedBucket]

	mutex sync.Mutex // Guards the fields below, and the writes of buckets.
	// evictionOrder has the cached buckets of VMs and addresses, the earliest first. They take cachedBytes.
	evictionOrder []table.BucketID
	cachedBytes   int
}

type cachedBucket struct {
	content []byte
	version InventoryVersion
}

func (c *bucketCache) addBucket(id table.BucketID, added *cachedBucket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replaced := c.buckets[id].Load()
	if replaced != nil && replaced.version >= added.version {
		return
	}
	if c.buckets[id].Store(added); id < table.TopologyBucketCount {
		return
	}
	if replaced == nil {
		c.evictionOrder = append(c.evictionOrder, id)
	} else {
		c.cachedBytes -= cap(replaced.content)
	}
	for c.cachedBytes += cap(added.content); c.cachedBytes > maxCachedBytes; c.evictionOrder = c.evictionOrder[1:] {
		c.cachedBytes -= cap(c.buckets[c.evictionOrder[0]].Swap(nil).content)
	}
}

// bucketSource reads the buckets of one generation at one revision.
type bucketSource struct {
	store      *Store
	generation uint64
	revision   int64
	version    InventoryVersion
	// While isBorrowing is set, the buckets of VMs and addresses that are not cached go to buffers.
	isBorrowing bool
	buffers     []*layout.Buffer
}

// BorrowBuffers is for a short request that reads few VMs. If the inventory is too large for the cache, a bucket would be evicted before
// its next use, so i reads into reusable memory instead. The caller must not use i after release. Decoded entries stay valid.
func (i *Inventory) BorrowBuffers() (release func()) {
	i.source.isBorrowing = i.Counts.NICCount > maxCachedNICCount
	return func() {
		for _, buffer := range i.source.buffers {
			buffer.Release()
		}
		i.View, i.source = nil, nil
	}
}

// ReadBuckets implements table.BucketSource.
func (b *bucketSource) ReadBuckets(ctx context.Context, ids ...table.BucketID) ([][]byte, error) {
	buckets := make([][]byte, len(ids))
	var uncachedIndexes []int
	for index, id := range ids {
		if cached := b.store.buckets.buckets[id].Load(); cached != nil && b.store.history.isUnchanged(id, cached.version, b.version) {
			buckets[index] = cached.content
		} else {
			uncachedIndexes = append(uncachedIndexes, index)
		}
	}
	keys := make([]string, len(uncachedIndexes))
	for keyIndex, index := range uncachedIndexes {
		keys[keyIndex] = layout.FormatBucketKey(b.generation, ids[index])
	}
	values, err := b.store.ReadValues(ctx, b.revision, keys)
	if err != nil {
		return nil, fmt.Errorf("read the inventory: %w", err)
	}
	for keyIndex, index := range uncachedIndexes {
		if b.isBorrowing && ids[index] >= table.TopologyBucketCount {
			buffer := layout.BorrowBuffer()
			b.buffers = append(b.buffers, buffer)
			buckets[index], err = buffer.Decompress(values[keyIndex])
		} else if buckets[index], err = layout.Decompress(values[keyIndex]); err == nil {
			b.store.buckets.addBucket(ids[index], &cachedBucket{buckets[index], b.version})
		}
		if err != nil {
			return nil, err
		}
	}
	return buckets, nil
}

// ScanBuckets implements table.BucketSource.
func (b *bucketSource) ScanBuckets(ctx context.Context, firstID, endID table.BucketID, visit func(table.BucketID, []byte) error) error {
	keys := layout.KeyRange{Start: layout.FormatBucketKey(b.generation, firstID), End: layout.FormatBucketKey(b.generation, endID)}
	return b.store.ScanRange(ctx, keys, b.revision, func(entry *mvccpb.KeyValue) error {
		bucket, err := layout.Decompress(entry.Value)
		if err != nil {
			return err
		}
		return visit(table.BucketID(binary.BigEndian.Uint16(entry.Key[len(entry.Key)-2:])), bucket)
	})
}
