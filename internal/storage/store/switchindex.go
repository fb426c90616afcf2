package store

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	vmBucketCount = table.BucketCount - table.FirstVMBucket
	// A refresh reads switchIndexBatchSize buckets with one request, and has at most switchIndexReaderCount requests under way.
	switchIndexBatchSize, switchIndexReaderCount = 64, 4
)

// ErrTooManyNICs is returned by ListSwitchTenants if over half of the buckets have a NIC of the switch.
var ErrTooManyNICs = errors.New("over about 10,000 NICs name the switch")

// switchIndex finds the buckets with the NICs of a switch. It takes 2 bytes for each NIC. See journal/vague-tickets.md.
type switchIndex struct {
	slot chan struct{} // Guards buckets.
	// Each bucket has its own version, so a refresh that is cancelled keeps what it has read.
	buckets [vmBucketCount]struct {
		version InventoryVersion
		hashes  []table.SwitchHash
	}
}

// ListSwitchTenants returns the tenants that depend on switchID, within those of RestrictToTenants. The first call after an
// import reads all NICs, and a later one those that have changed.
func (i *Inventory) ListSwitchTenants(ctx context.Context, switchID string) ([]*pb.SwitchTenant, error) {
	defer i.PinRevision()()
	bucketIDs, err := i.source.store.nicSwitches.findBuckets(ctx, i.source, table.HashSwitch([]byte(switchID)))
	if err != nil {
		return nil, err
	}
	if len(bucketIDs) > vmBucketCount/2 {
		return nil, ErrTooManyNICs
	}
	return i.View.ListSwitchTenants(ctx, switchID, bucketIDs)
}

func (x *switchIndex) findBuckets(ctx context.Context, source *bucketSource, hash table.SwitchHash) (ids []table.BucketID, err error) {
	release, err := kv.AcquireSlot(ctx, x.slot)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := x.refresh(ctx, source); err != nil {
		return nil, err
	}
	for offset := range x.buckets {
		if slices.Contains(x.buckets[offset].hashes, hash) {
			ids = append(ids, table.BucketID(table.FirstVMBucket+offset))
		}
	}
	return ids, nil
}

// refresh brings x to the version of source, even if that is an earlier one.
func (x *switchIndex) refresh(ctx context.Context, source *bucketSource) error {
	var changedIDs []table.BucketID
	for offset := range x.buckets {
		if id := table.BucketID(table.FirstVMBucket + offset); !source.store.history.isUnchanged(id, x.buckets[offset].version, source.version) {
			changedIDs = append(changedIDs, id)
		}
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(switchIndexReaderCount)
	for ids := range slices.Chunk(changedIDs, switchIndexBatchSize) {
		readers.Go(func() error { return x.readBuckets(ctx, source, ids) })
	}
	return readers.Wait()
}

// readBuckets bypasses the cache of buckets, which it would only flush.
func (x *switchIndex) readBuckets(ctx context.Context, source *bucketSource, ids []table.BucketID) error {
	keys := make([]string, len(ids))
	for index, id := range ids {
		keys[index] = layout.FormatBucketKey(source.generation, id)
	}
	values, err := source.store.ReadValues(ctx, source.revision, keys)
	if err != nil {
		return err
	}
	buffer := layout.BorrowBuffer()
	defer buffer.Release()
	for index, id := range ids {
		bucket, err := buffer.Decompress(values[index])
		if err != nil {
			return err
		}
		indexed := &x.buckets[id-table.FirstVMBucket]
		indexed.version, indexed.hashes = source.version, table.ListSwitchHashes(bucket)
	}
	return nil
}
