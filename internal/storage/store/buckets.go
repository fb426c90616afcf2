package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// maxCachedBytes bounds the cached buckets of VMs and addresses. Those of 100,000 VMs fit.
const maxCachedBytes = 12 << 20

// bucketCache has the decompressed buckets of one version of the inventory, as far as they were read. Those of switches and
// networks stay: every submission needs one of each, and a fleet's take a few megabytes.
type bucketCache struct {
	writeID     uint64
	buckets     [table.BucketCount]atomic.Pointer[[]byte]
	cachedBytes atomic.Int64

	tenantIndexSlot chan struct{} // Guards tenantIndex.
	tenantIndex     table.TenantIndex
}

func (c *bucketCache) addBucket(id table.BucketID, bucket []byte) {
	if id >= table.TopologyBucketCount && c.cachedBytes.Add(int64(cap(bucket))) > maxCachedBytes {
		c.cachedBytes.Store(0)
		for index := table.TopologyBucketCount; index < table.BucketCount; index++ {
			c.buckets[index].Store(nil)
		}
		return
	}
	c.buckets[id].Store(&bucket)
}

// bucketSource reads the buckets of one generation at one revision.
type bucketSource struct {
	store      *Store
	generation uint64
	revision   int64
	cache      *bucketCache
}

// ReadBuckets implements table.BucketSource.
func (b *bucketSource) ReadBuckets(ctx context.Context, ids ...table.BucketID) ([][]byte, error) {
	buckets := make([][]byte, len(ids))
	var uncachedIndexes []int
	for index, id := range ids {
		if cached := b.cache.buckets[id].Load(); cached != nil {
			buckets[index] = *cached
		} else {
			uncachedIndexes = append(uncachedIndexes, index)
		}
	}
	for indexes := range slices.Chunk(uncachedIndexes, kv.MaxNestedOperationCount) {
		reads := make([]clientv3.Op, len(indexes))
		for readIndex, index := range indexes {
			reads[readIndex] = clientv3.OpGet(layout.FormatBucketKey(b.generation, ids[index]), kv.AtRevision(b.revision)...)
		}
		response, err := b.store.Read(ctx, reads...)
		if err != nil {
			return nil, fmt.Errorf("read the inventory: %w", err)
		}
		for readIndex, index := range indexes {
			bucket, err := layout.Decompress(kv.GetValue(response.Responses[readIndex]))
			if err != nil {
				return nil, err
			}
			buckets[index] = bucket
			b.cache.addBucket(ids[index], bucket)
		}
	}
	return buckets, nil
}

// GetTenantIndex implements table.BucketSource.
func (b *bucketSource) GetTenantIndex(ctx context.Context) (table.TenantIndex, error) {
	release, err := kv.AcquireSlot(ctx, b.cache.tenantIndexSlot)
	if err != nil {
		return nil, err
	}
	defer release()
	if b.cache.tenantIndex == nil {
		index, err := table.BuildTenantIndex(ctx, b)
		if err != nil {
			return nil, fmt.Errorf("read the networks: %w", err)
		}
		b.cache.tenantIndex = index
	}
	return b.cache.tenantIndex, nil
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
