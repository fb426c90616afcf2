package store

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// sharedWriteInterval is the least time between the starts of two writes while updates are concurrent.
	sharedWriteInterval = 10 * time.Millisecond
	// A write takes no further update beyond these limits, which are within those of etcd whatever the compression.
	maxSharedWriteBytes       = kv.MaxWriteBytes * 7 / 8
	maxSharedWriteBucketCount = 2048
	// inventoryWriteTimeout bounds one attempt. Each update has its own deadline.
	inventoryWriteTimeout = 10 * time.Second
)

// inventoryUpdate is one call of UpdateInventory.
type inventoryUpdate struct {
	ctx     context.Context
	request *pb.UpdateInventoryRequest
	// id is 0 unless another controller may apply the update too, after sinceRevision.
	id            uint64
	sinceRevision int64
	result        chan error
}

// updateQueue has the updates that wait for the next write.
type updateQueue struct {
	added chan struct{}

	mutex   sync.Mutex // Guards updates.
	updates []*inventoryUpdate
}

// UpdateInventory removes and then puts entries, atomically. Invalid entries give a table.EntryError, and an inventory that differs
// from expectedNICs gives table.ErrNICChanged. Concurrent updates share a write, and fail independently.
func (s *Store) UpdateInventory(ctx context.Context, put, remove *pb.InventoryEntries, expectedNICs ...*pb.NIC) error {
	return s.submitUpdate(&inventoryUpdate{ctx: ctx, request: &pb.UpdateInventoryRequest{Put: put, Remove: remove, ExpectedNics: expectedNICs}})
}

func (s *Store) submitUpdate(update *inventoryUpdate) error {
	// The writer normalizes addresses in place, possibly after the caller has stopped waiting.
	update.request, update.result = proto.CloneOf(update.request), make(chan error, 1)
	s.updates.mutex.Lock()
	s.updates.updates = append(s.updates.updates, update)
	s.updates.mutex.Unlock()
	select {
	case s.updates.added <- struct{}{}:
	default:
	}
	select {
	case err := <-update.result:
		return err
	case <-update.ctx.Done():
		return kv.WrapContextError(update.ctx)
	case <-s.Closed():
		return kv.ErrClosed
	}
}

// takeUpdates appends the queued updates to pending, and leaves out those whose callers have stopped waiting.
func (q *updateQueue) takeUpdates(pending []*inventoryUpdate) []*inventoryUpdate {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	pending, q.updates = append(pending, q.updates...), nil
	return slices.DeleteFunc(pending, func(update *inventoryUpdate) bool { return update.ctx.Err() != nil })
}

func (s *Store) runInventoryWrites(ctx context.Context) {
	for pending := []*inventoryUpdate(nil); ctx.Err() == nil; {
		if pending = s.updates.takeUpdates(pending); len(pending) == 0 {
			select {
			case <-s.updates.added:
			case <-ctx.Done():
			}
			continue
		}
		startTime, isShared := time.Now(), len(pending) > 1
		if pending = s.writeUpdates(ctx, pending); isShared && len(pending) == 0 {
			contexttime.Sleep(ctx, sharedWriteInterval-time.Since(startTime))
		}
	}
}

// writeUpdates makes one attempt to settle the first of pending, and returns those that remain.
func (s *Store) writeUpdates(ctx context.Context, pending []*inventoryUpdate) []*inventoryUpdate {
	ctx, cancel := context.WithTimeout(ctx, inventoryWriteTimeout)
	defer cancel()
	// The condition of the write shows that the inventory was current. Without a write, a quorum must.
	write, err := prepareUpdates(ctx, s.ReadRecentInventory, pending)
	if err == nil && write.isEmpty() {
		write, err = prepareUpdates(ctx, s.ReadInventory, pending)
	}
	if err != nil {
		// Such an error does not pass by itself, unless it is the timeout of this attempt.
		if ctx.Err() != nil {
			return pending
		}
		write = &sharedUpdate{results: slices.Repeat([]error{err}, len(pending))}
	}
	if !write.isEmpty() {
		isStored, err := s.commitInventoryWrite(ctx, write)
		if err != nil {
			write.results = slices.Repeat([]error{err}, len(write.results))
		} else if !isStored {
			return pending
		}
	}
	for index, result := range write.results {
		pending[index].result <- result
	}
	return pending[len(write.results):]
}

// sharedUpdate is the effect of some updates on base.
type sharedUpdate struct {
	base *Inventory
	// results has the answer to each update, which holds if the write succeeds.
	results   []error
	change    table.Change
	updateIDs []uint64
	// byteCount is the uncompressed size of the buckets.
	byteCount int
}

func (w *sharedUpdate) isEmpty() bool { return len(w.change.Buckets) == 0 && len(w.updateIDs) == 0 }

// prepareUpdates applies as many of pending as fit one write, and at least one.
func prepareUpdates(ctx context.Context, read func(context.Context) (*Inventory, error), pending []*inventoryUpdate) (*sharedUpdate, error) {
	base, err := read(ctx)
	if err != nil {
		return nil, err
	}
	write := &sharedUpdate{base: base}
	for _, update := range pending {
		if !write.addUpdate(ctx, update) {
			break
		}
	}
	return write, nil
}

var errUpdateUnknown = fmt.Errorf("%w: another controller may have applied the update", ErrUnavailable)

// addUpdate returns false, and changes nothing, if update does not fit w.
func (w *sharedUpdate) addUpdate(ctx context.Context, update *inventoryUpdate) (isAdded bool) {
	if w.byteCount > maxSharedWriteBytes { // The first update may be refused for its size, and must not take others with it.
		return false
	}
	if update.id != 0 {
		switch isSettled, isKnown := w.base.source.store.history.findUpdate(update.id, update.sinceRevision); {
		case !isKnown:
			w.results = append(w.results, errUpdateUnknown)
			return true
		case isSettled:
			w.results = append(w.results, nil)
			return true
		}
	}
	var change table.Change
	err := w.base.CheckNICs(ctx, update.request.GetExpectedNics())
	if err == nil {
		change, err = w.base.PrepareUpdate(ctx, update.request.GetPut(), update.request.GetRemove())
	}
	if err == nil {
		byteCount := w.byteCount
		for id, bucket := range change.Buckets {
			byteCount += len(bucket) - len(w.change.Buckets[id])
		}
		exceedsLimits := byteCount > maxSharedWriteBytes || len(w.change.Buckets)+len(change.Buckets) > maxSharedWriteBucketCount
		if exceedsLimits && len(w.results) > 0 {
			return false
		}
		w.base.ApplyChange(change)
		w.change.Add(change)
		w.byteCount = byteCount
	}
	w.results = append(w.results, err)
	return true
}

// commitInventoryWrite reports false if another import or update came after the base of write.
func (s *Store) commitInventoryWrite(ctx context.Context, write *sharedUpdate) (isStored bool, err error) {
	defer s.inventoryChangeCount.Add(1)
	base := write.base
	head, values := write.encode()
	encodedHead := layout.EncodeMessage(head)
	operations, byteCount := kv.NewPuts(append(values, layout.KeyValue{Key: layout.InventoryKey, Value: encodedHead}))
	if byteCount > kv.MaxWriteBytes || len(operations) > kv.MaxNestedOperationCount*kv.MaxNestedOperationCount {
		return false, table.NewEntryError(fmt.Errorf("the update rewrites %d buckets with %d bytes, which is too much for one write; send fewer entries",
			len(write.change.Buckets), byteCount))
	}
	response, err := s.WriteIf(ctx, kv.InteractiveWrite,
		[]clientv3.Cmp{kv.CompareUnchanged(layout.InventoryKey, base.headModRevision)}, operations, clientv3.OpGet(layout.InventoryKey))
	if err != nil {
		return false, fmt.Errorf("update the inventory: %w", err)
	}
	if response.GetSucceeded() {
		return true, nil
	}
	// Another copy of this request may have been applied first, and other changes after it, which a repeat would undo.
	for version := kv.GetKeyValue(response.Responses[0]); version.GetModRevision() > base.headModRevision; {
		if string(version.Value) == encodedHead {
			return true, nil
		}
		earlier, err := s.Read(ctx, clientv3.OpGet(layout.InventoryKey, kv.AtRevision(version.ModRevision-1)...))
		if err != nil {
			return false, fmt.Errorf("update the inventory: %w", err)
		}
		version = kv.GetKeyValue(earlier.Responses[0])
	}
	return false, nil
}

// encode returns the new head, and the other values of w.
func (w *sharedUpdate) encode() (head *pb.StoredInventory, values []layout.KeyValue) {
	head = proto.CloneOf(w.base.head) // Other readers share it.
	if w.base.headModRevision == 0 {
		head.Generation = rand.Uint64()
		values = append(values, layout.KeyValue{Key: layout.FormatGenerationKey(head.GetGeneration()), Value: generationComplete})
	}
	head.WriteId = rand.Uint64()
	head.Change = &pb.StoredInventoryChange{
		WriteId: head.GetWriteId(), PreviousWriteId: w.base.head.GetWriteId(),
		Subjects: slices.Compact(slices.Sorted(slices.Values(w.change.Subjects))), UpdateIds: w.updateIDs,
	}
	addCounts(head, w.change.Counts)
	for _, id := range slices.Sorted(maps.Keys(w.change.Buckets)) {
		if id < table.SwitchBucketCount { // Controllers of release 0.3.0 then reload the switches.
			head.SwitchesId = head.GetWriteId()
		}
		head.Change.BucketIds = append(head.Change.BucketIds, uint32(id))
		values = append(values, layout.KeyValue{Key: layout.FormatBucketKey(head.GetGeneration(), id), Value: string(layout.Compress(w.change.Buckets[id]))})
	}
	return head, values
}
