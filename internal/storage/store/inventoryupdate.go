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
	"golang.org/x/sync/errgroup"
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
	// maxSharedWriteBytes is the estimated size beyond which a write takes no further update.
	maxSharedWriteBytes = kv.MaxWriteBytes * 3 / 4
	// compressorCount is the number of encoders of layout.CompressBatch, less one for the log of traces.
	compressorCount = 3
	// maxQueuedUpdateCount is about what a controller writes in a second. Further updates are refused at once.
	maxQueuedUpdateCount = 2048
	// inventoryWriteTimeout bounds one attempt. Each update has its own deadline.
	inventoryWriteTimeout = 10 * time.Second
)

// inventoryUpdate is one call of UpdateInventory.
type inventoryUpdate struct {
	ctx     context.Context
	request *pb.UpdateInventoryRequest
	// id is 0 unless two controllers may try to apply the update, after sinceRevision.
	id            uint64
	sinceRevision int64
	// recordsRefusal is set if a copy that the leader may still get must not be applied after this one has been refused.
	recordsRefusal bool
	result         chan error
}

// updateQueue has updates in the order of their arrival.
type updateQueue struct {
	added chan struct{}

	mutex   sync.Mutex // Guards updates.
	updates []*inventoryUpdate
}

// UpdateInventory removes and then puts entries, atomically. Invalid entries give a table.EntryError, and an inventory that differs
// from expectedNICs gives table.ErrNICChanged. Concurrent updates share a write, and fail independently.
func (s *Store) UpdateInventory(ctx context.Context, put, remove *pb.InventoryEntries, expectedNICs ...*pb.NIC) error {
	// The writer normalizes addresses in place, possibly after the caller has stopped waiting.
	request := proto.CloneOf(&pb.UpdateInventoryRequest{Put: put, Remove: remove, ExpectedNics: expectedNICs})
	update := &inventoryUpdate{ctx: ctx, request: request, result: make(chan error, 1)}
	if s.relay.Load() != nil {
		s.relayedUpdates.addUpdate(update)
	} else {
		s.updates.addUpdate(update)
	}
	return s.waitForUpdate(update)
}

// OmitSwitchAddresses tells s that no controller of release 0.3.0 is left. Its next update stores that for all controllers.
func (s *Store) OmitSwitchAddresses() { s.omitsSwitchAddresses.Store(true) }

// NewBuilder returns the Builder for an import into s.
func (s *Store) NewBuilder() *table.Builder {
	builder := table.NewBuilder()
	if s.omitsSwitchAddresses.Load() {
		builder.OmitSwitchAddresses()
	}
	return builder
}

func (s *Store) waitForUpdate(update *inventoryUpdate) error {
	select {
	case err := <-update.result:
		return err
	case <-update.ctx.Done():
		return kv.WrapContextError(update.ctx)
	case <-s.Closed():
		return kv.ErrClosed
	}
}

var errTooManyUpdates = fmt.Errorf("%w: %d updates of the inventory are waiting", ErrUnavailable, maxQueuedUpdateCount)

// addUpdate settles update with errTooManyUpdates if q is full.
func (q *updateQueue) addUpdate(update *inventoryUpdate) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.updates) == maxQueuedUpdateCount {
		update.result <- errTooManyUpdates
		return
	}
	q.updates = append(q.updates, update)
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// takeUpdates appends queued updates to pending, and leaves out those whose callers have stopped waiting. It returns none only when
// ctx has ended.
func (q *updateQueue) takeUpdates(ctx context.Context, pending []*inventoryUpdate) []*inventoryUpdate {
	for ctx.Err() == nil {
		q.mutex.Lock()
		count := min(len(q.updates), maxQueuedUpdateCount/2-len(pending))
		pending, q.updates = append(pending, q.updates[:count]...), slices.Delete(q.updates, 0, count)
		q.mutex.Unlock()
		if pending = slices.DeleteFunc(pending, func(update *inventoryUpdate) bool { return update.ctx.Err() != nil }); len(pending) > 0 {
			return pending
		}
		if q.isEmpty() {
			select {
			case <-q.added:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

func (q *updateQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.updates) == 0
}

func (s *Store) runInventoryWrites(ctx context.Context) {
	for pending := s.updates.takeUpdates(ctx, nil); len(pending) > 0; pending = s.updates.takeUpdates(ctx, pending) {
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
		commitWrite := s.commitInventoryWrite
		if write.exceedsLimits() {
			commitWrite = s.commitInventorySteps
		}
		isStored, err := commitWrite(ctx, write)
		if err != nil {
			write.results = slices.Repeat([]error{err}, len(write.results))
		} else if !isStored {
			return pending
		}
	}
	for index, result := range write.results {
		pending[index].result <- result
	}
	if write.pauseID != "" && write.pauseID != s.honouredPauseID {
		s.honouredPauseID = write.pauseID
		s.pauseForImport(ctx, write.base.Version(), write.pauseID)
	}
	return pending[len(write.results):]
}

// sharedUpdate is the effect of some updates on base.
type sharedUpdate struct {
	base *Inventory
	// results has the answer to each update, which holds if the write succeeds.
	results              []error
	change               table.Change
	updateIDs            []uint64
	estimatedBytes       int
	omitsSwitchAddresses bool
	// pauseID is the value of layout.UpdatePauseKey at the time of the write, and modRevision is the revision of the write.
	pauseID     string
	modRevision int64

	// encode sets the fields below.
	head        *pb.StoredInventory
	encodedHead string
	operations  []clientv3.Op
	byteCount   int
}

func (w *sharedUpdate) isEmpty() bool { return len(w.change.Buckets) == 0 && len(w.updateIDs) == 0 }

// prepareUpdates applies as many of pending as fit one write, and at least one.
func prepareUpdates(ctx context.Context, read func(context.Context) (*Inventory, error), pending []*inventoryUpdate) (*sharedUpdate, error) {
	base, err := read(ctx)
	if err != nil {
		return nil, err
	}
	write := &sharedUpdate{base: base}
	if write.omitsSwitchAddresses = base.head.GetOmitsSwitchAddresses() || base.source.store.omitsSwitchAddresses.Load(); write.omitsSwitchAddresses {
		base.OmitSwitchAddresses()
	}
	for _, update := range pending {
		if !write.addUpdate(ctx, update) {
			break
		}
	}
	// The estimate may be too low. Only an update that is too large by itself takes several writes.
	if write.encode(); write.exceedsLimits() && len(write.results) > 1 {
		return prepareUpdates(ctx, read, pending[:len(write.results)/2])
	}
	return write, nil
}

var errUpdateUnknown = fmt.Errorf("%w: another controller may have applied the update", ErrUnavailable)

// addUpdate returns false, and changes nothing, if update does not fit w.
func (w *sharedUpdate) addUpdate(ctx context.Context, update *inventoryUpdate) (isAdded bool) {
	if update.id != 0 {
		switch isSettled, isKnown := w.base.source.store.history.findUpdate(update.id, update.sinceRevision); {
		case !isKnown:
			w.results = append(w.results, errUpdateUnknown)
			return true
		case isSettled || slices.Contains(w.updateIDs, update.id):
			w.results = append(w.results, nil)
			return true
		}
	}
	var change table.Change
	err := w.base.CheckNICs(ctx, update.request.GetExpectedNics())
	if err == nil {
		change, err = w.base.PrepareUpdate(ctx, update.request.GetPut(), update.request.GetRemove(), w.base.source.store.getClusterTime())
	}
	if err == nil && !w.addChange(change) {
		return false
	}
	if update.id != 0 && (err == nil || update.recordsRefusal) {
		w.updateIDs = append(w.updateIDs, update.id)
	}
	w.results = append(w.results, err)
	return true
}

// addChange returns false, and changes nothing, if change is unlikely to fit beside the earlier updates of w.
func (w *sharedUpdate) addChange(change table.Change) (isAdded bool) {
	estimatedBytes := w.estimatedBytes
	for id, bucket := range change.Buckets {
		estimatedBytes += table.EstimateStoredBytes(id, bucket) - table.EstimateStoredBytes(id, w.change.Buckets[id])
	}
	if estimatedBytes > maxSharedWriteBytes && len(w.results) > 0 {
		return false
	}
	w.base.ApplyChange(change)
	w.change.Add(change)
	w.estimatedBytes = estimatedBytes
	return true
}

// encode sets the head and the operations of w. Compression is half of an update's CPU time, so it uses several processors.
func (w *sharedUpdate) encode() {
	head, bucketIDs := proto.CloneOf(w.base.head), slices.Sorted(maps.Keys(w.change.Buckets)) // Other readers share the head.
	values := make([]layout.KeyValue, len(bucketIDs))
	if w.base.headModRevision == 0 {
		head.Generation = rand.Uint64()
		values = append(values, layout.KeyValue{Key: layout.FormatGenerationKey(head.GetGeneration()), Value: generationComplete})
	}
	head.WriteId, head.OmitsSwitchAddresses = rand.Uint64(), w.omitsSwitchAddresses
	head.Change = &pb.StoredInventoryChange{
		WriteId: head.GetWriteId(), PreviousWriteId: w.base.head.GetWriteId(),
		Subjects: slices.Compact(slices.Sorted(slices.Values(w.change.Subjects))), UpdateIds: w.updateIDs,
	}
	addCounts(head, w.change.Counts)
	var compressions errgroup.Group
	compressions.SetLimit(compressorCount)
	for index, id := range bucketIDs {
		if id < table.SwitchBucketCount { // Controllers of release 0.3.0 then reload the switches.
			head.SwitchesId = head.GetWriteId()
		}
		head.Change.BucketIds = append(head.Change.BucketIds, uint32(id))
		compressions.Go(func() error {
			values[index] = layout.KeyValue{Key: layout.FormatBucketKey(head.GetGeneration(), id), Value: string(layout.CompressBatch(w.change.Buckets[id]))}
			return nil
		})
	}
	_ = compressions.Wait() // None fails.
	w.head, w.encodedHead = head, layout.EncodeMessage(head)
	w.operations, w.byteCount = kv.NewPuts(append(values, layout.KeyValue{Key: layout.InventoryKey, Value: w.encodedHead}))
}

func (w *sharedUpdate) exceedsLimits() bool {
	return w.byteCount > kv.MaxWriteBytes || len(w.operations) > kv.MaxNestedOperationCount*kv.MaxNestedOperationCount
}

// commitInventorySteps is commitInventoryWrite for a write that exceeds the limits. Each step is conditional on the one before it.
// If a step after the entries' fails, the table of addresses keeps some obsolete records until the next import.
func (s *Store) commitInventorySteps(ctx context.Context, whole *sharedUpdate) (isStored bool, err error) {
	steps, entryIndex, err := whole.base.SplitChange(ctx, whole.change, maxSharedWriteBytes)
	if err != nil {
		return false, err
	}
	base := whole.base
	entries := &sharedUpdate{base: base, change: steps[entryIndex], updateIDs: whole.updateIDs}
	if entries.encode(); entries.exceedsLimits() {
		return s.commitInventoryWrite(ctx, entries) // It is refused before any step.
	}
	for index, change := range steps {
		step := &sharedUpdate{base: base, change: change, omitsSwitchAddresses: whole.omitsSwitchAddresses}
		if index == entryIndex {
			step.updateIDs = whole.updateIDs
		}
		step.encode()
		if isStored, err = s.commitInventoryWrite(ctx, step); !isStored && index <= entryIndex {
			return false, err
		} else if !isStored {
			break
		}
		whole.pauseID, base = step.pauseID, &Inventory{head: step.head, headModRevision: step.modRevision}
	}
	return true, nil
}

// commitInventoryWrite reports false if another import or update came after the base of write.
func (s *Store) commitInventoryWrite(ctx context.Context, write *sharedUpdate) (isStored bool, err error) {
	defer s.inventoryChangeCount.Add(1)
	base := write.base
	if write.exceedsLimits() {
		return false, table.NewEntryError(fmt.Errorf("the update rewrites %d buckets with %d bytes, which is too much for one write; send fewer entries",
			len(write.change.Buckets), write.byteCount))
	}
	result, err := s.Transact(ctx, kv.InteractiveWrite, clientv3.OpTxn([]clientv3.Cmp{kv.CompareUnchanged(layout.InventoryKey, base.headModRevision)},
		kv.NestOperations(write.operations), []clientv3.Op{clientv3.OpGet(layout.InventoryKey)}), clientv3.OpGet(layout.UpdatePauseKey))
	if err != nil {
		return false, fmt.Errorf("update the inventory: %w", err)
	}
	response := result.Responses[0].GetResponseTxn()
	write.pauseID = string(kv.GetValue(result.Responses[1]))
	if response.GetSucceeded() {
		write.modRevision = result.Header.GetRevision()
		return true, nil
	}
	// Another copy of this request may have been applied first, and other changes after it, which a repeat would undo.
	for version := kv.GetKeyValue(response.Responses[0]); version.GetModRevision() > base.headModRevision; {
		if string(version.Value) == write.encodedHead {
			write.modRevision = version.ModRevision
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
