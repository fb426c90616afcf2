package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	vmBucketCount = table.BucketCount - table.FirstVMBucket
	// A refresh reads switchIndexBatchSize buckets with one request, and has at most switchIndexReaderCount requests under way.
	switchIndexBatchSize, switchIndexReaderCount = 64, 8
	// An inventory of over maxCachedNICCount NICs is indexed in the background once over maxStaleBucketCount buckets have changed.
	// That is checked at most once in switchIndexCheckInterval.
	maxStaleBucketCount      = vmBucketCount / 4
	switchIndexCheckInterval = time.Second
)

// ErrTooManyNICs is returned by ListSwitchTenants if over half of the buckets have a NIC of the switch.
var ErrTooManyNICs = errors.New("over about 10,000 NICs name the switch")

// switchIndex finds the buckets with the NICs of a switch. It takes 2 bytes for each NIC. See journal/vague-tickets.md.
type switchIndex struct {
	// checkRequests has a value if the inventory is large, and has changed since the last check.
	checkRequests chan struct{}
	slot          chan struct{} // Guards buckets.
	// Each bucket has its own version, so a refresh that is cancelled keeps what it has read.
	buckets [vmBucketCount]struct {
		version InventoryVersion
		hashes  []table.SwitchHash
	}
}

// ListSwitchTenants returns the tenants that depend on switchID, within those of RestrictToTenants. It first indexes the
// NICs that have changed since the last call or background refresh.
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

// listStaleBuckets returns the buckets from offset start up to end that may differ in x and source. The caller holds x.slot.
func (x *switchIndex) listStaleBuckets(source *bucketSource, start, end int) (ids []table.BucketID) {
	for offset := start; offset < end; offset++ {
		if id := table.BucketID(table.FirstVMBucket + offset); !source.store.history.isUnchanged(id, x.buckets[offset].version, source.version) {
			ids = append(ids, id)
		}
	}
	return ids
}

// refresh brings x to the version of source, even if that is an earlier one.
func (x *switchIndex) refresh(ctx context.Context, source *bucketSource) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(switchIndexReaderCount)
	for ids := range slices.Chunk(x.listStaleBuckets(source, 0, len(x.buckets)), switchIndexBatchSize) {
		readers.Go(func() error { return x.readBuckets(ctx, source, ids) })
	}
	return readers.Wait()
}

// requestCheck is called with each new version of the inventory. A small one takes milliseconds to index on demand.
func (x *switchIndex) requestCheck(counts table.Counts) {
	if counts.NICCount > maxCachedNICCount {
		select {
		case x.checkRequests <- struct{}{}:
		default:
		}
	}
}

func (s *Store) runSwitchIndexing(ctx context.Context) {
	for isOpen := true; isOpen; isOpen = contexttime.Sleep(ctx, switchIndexCheckInterval) {
		select {
		case <-ctx.Done():
		case <-s.nicSwitches.checkRequests:
			// After an error, the next change or ListSwitchTenants reads the remaining buckets.
			if err := s.nicSwitches.refreshInBackground(ctx, s); err != nil && ctx.Err() == nil {
				s.logger.Warn("could not index the NICs by switch", "error", err)
			}
		}
	}
}

// refreshInBackground uses one processor, and holds x.slot for one batch at a time, so a ListSwitchTenants takes over with all readers.
func (x *switchIndex) refreshInBackground(ctx context.Context, s *Store) error {
	current, err := s.ReadRecentInventory(ctx)
	if err != nil {
		return err
	}
	defer current.PinRevision()()
	release, err := kv.AcquireSlot(ctx, x.slot)
	if err != nil {
		return err
	}
	staleCount := len(x.listStaleBuckets(current.source, 0, len(x.buckets)))
	release()
	if staleCount <= maxStaleBucketCount {
		return nil
	}
	for start := 0; start < len(x.buckets) && err == nil; start += switchIndexBatchSize {
		if release, err = kv.AcquireSlot(ctx, x.slot); err == nil {
			err = x.readBuckets(ctx, current.source, x.listStaleBuckets(current.source, start, min(start+switchIndexBatchSize, len(x.buckets))))
			release()
		}
	}
	return err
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
