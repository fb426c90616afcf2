package kv

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// The sizes and the pace of batches.
const (
	maxBatchBytes = 512 << 10
	// batchInterval is the time between the batches of one process, and so the most that it adds to an acknowledgement.
	// See journal/controller-cpu.md.
	batchInterval   = 30 * time.Millisecond
	batchBurstCount = 3
	// The most batches in flight when another starts. Full ones keep up the throughput on a slow disk.
	maxPartialBatchCount = 2
	maxFullBatchCount    = 16
	// No batch starts while those in flight have maxInFlightBytes. More would only queue in etcd, ahead of every other
	// request, until they are sent again for being slow.
	maxInFlightBytes = maxBatchBytes
	// BackgroundWriteDelay is how long a write that no client waits for may wait for a batch of others.
	BackgroundWriteDelay = 200 * time.Millisecond
	idleDelay            = time.Hour
)

// Write is a transaction of at most MaxNestedOperationCount operations.
type Write struct {
	Txn clientv3.Op
	// Any two writes that change the same key share one of their ConflictKeys. etcd rejects those in one request.
	ConflictKeys []string
	ByteCount    int
	// MaxDelay is how long the write may wait before it starts a batch by itself.
	MaxDelay time.Duration
	// Guard has further conditions, which are compared once for all writes of a batch with the same GuardKey. If they do
	// not hold, the write's response is nil.
	Guard    []clientv3.Cmp
	GuardKey string
}

type queuedWrite struct {
	Write
	ctx          context.Context
	dueTime      time.Time
	handleResult func(*etcdserverpb.TxnResponse, error)
}

type writeResult struct {
	response *etcdserverpb.TxnResponse
	err      error
}

// batcher is a paced group commit. A proposal costs each member a disk synchronization and several wake-ups, whatever
// its size, so under load a process starts one batch each interval. When idle it sends a write at once.
type batcher struct {
	db *DB
	// changed wakes run after a write was queued or a batch has ended.
	changed chan struct{}

	mutex sync.Mutex // Guards the fields below.
	// queue has the writes without a maxDelay first, so that late records do not delay verdicts and grants.
	queue                        []*queuedWrite
	inFlightCount, inFlightBytes int
	// nextStartTime is when the next batch that is not full may start.
	nextStartTime time.Time
}

// Submit queues request and returns at once. It retries until ctx ends. It calls handleResult at most once, on another
// goroutine, and not at all if ctx ends or db is closed first. handleResult must not block.
func (db *DB) Submit(ctx context.Context, request Write, handleResult func(*etcdserverpb.TxnResponse, error)) {
	db.batcher.enqueue(&queuedWrite{Write: request, ctx: ctx, dueTime: time.Now().Add(request.MaxDelay), handleResult: handleResult})
	db.batcher.signalChange()
}

// Commit is Submit for a caller that waits for the result.
func (db *DB) Commit(ctx context.Context, request Write) (*etcdserverpb.TxnResponse, error) {
	results := make(chan writeResult, 1)
	db.Submit(ctx, request, func(response *etcdserverpb.TxnResponse, err error) { results <- writeResult{response, err} })
	select {
	case result := <-results:
		return result.response, result.err
	case <-ctx.Done():
		return nil, WrapContextError(ctx)
	case <-db.Closed():
		return nil, ErrClosed
	}
}

func (b *batcher) enqueue(queued *queuedWrite) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := sort.Search(len(b.queue), func(index int) bool { return b.queue[index].MaxDelay > queued.MaxDelay })
	b.queue = slices.Insert(b.queue, index, queued)
}

func countBytes(batch []*queuedWrite) (byteCount int) {
	for _, queued := range batch {
		byteCount += queued.ByteCount
	}
	return byteCount
}

func (b *batcher) signalChange() {
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// run starts batches until ctx ends.
func (b *batcher) run(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	timer := time.NewTimer(idleDelay)
	defer timer.Stop()
	for {
		batch, delay := b.takeDueBatch(time.Now())
		if len(batch) > 0 {
			senders.Go(func() {
				b.sendBatch(ctx, batch)
				b.mutex.Lock()
				b.inFlightCount--
				b.inFlightBytes -= countBytes(batch)
				b.mutex.Unlock()
				b.signalChange()
			})
			continue
		}
		timer.Reset(delay)
		select {
		case <-b.changed:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
	}
}

// takeDueBatch returns a batch to start at now, or else how long to wait unless something changes.
func (b *batcher) takeDueBatch(now time.Time) ([]*queuedWrite, time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	byteCount := 0
	dueTime := now.Add(idleDelay)
	for _, queued := range b.queue[:min(len(b.queue), MaxNestedOperationCount)] {
		byteCount += queued.ByteCount
		if queued.dueTime.Before(dueTime) {
			dueTime = queued.dueTime
		}
	}
	isFull := len(b.queue) >= MaxNestedOperationCount || byteCount >= maxBatchBytes
	if b.inFlightBytes >= maxInFlightBytes || b.inFlightCount >= maxFullBatchCount || !isFull && b.inFlightCount >= maxPartialBatchCount {
		return nil, idleDelay
	}
	if delay := max(dueTime.Sub(now), b.nextStartTime.Sub(now)); !isFull && delay > 0 {
		return nil, delay
	}
	batch := b.takeBatchLocked()
	if len(batch) > 0 {
		b.inFlightCount++
		b.inFlightBytes += countBytes(batch)
		// nextStartTime may lag now by some intervals, which lets a short run of writes after a pause go at once.
		tickTime := AlignTime(now, batchInterval)
		lag := min(max(tickTime.Sub(b.nextStartTime), 0), (batchBurstCount-1)*batchInterval).Round(batchInterval)
		b.nextStartTime = tickTime.Add(batchInterval - lag)
	}
	return batch, idleDelay
}

// AlignTime returns the last multiple of interval on the wall clock, with the monotonic reading of now. Processes with
// synchronized clocks thus write at the same moments, and etcd shares its messages, disk synchronizations and wake-ups
// between them. A wrong clock only loses that gain.
func AlignTime(now time.Time, interval time.Duration) time.Time {
	return now.Add(-now.Sub(now.Truncate(interval)))
}

// takeBatchLocked also discards the writes whose callers have left. It returns nil only if the queue is then empty.
func (b *batcher) takeBatchLocked() []*queuedWrite {
	var batch, remaining []*queuedWrite
	conflictKeys := map[string]bool{}
	byteCount := 0
	for _, queued := range b.queue {
		isFull := len(batch) == MaxNestedOperationCount || len(batch) > 0 && byteCount+queued.ByteCount > maxBatchBytes
		switch {
		case isFull || slices.ContainsFunc(queued.ConflictKeys, func(key string) bool { return conflictKeys[key] }):
			remaining = append(remaining, queued)
		case queued.ctx.Err() == nil:
			batch = append(batch, queued)
			for _, key := range queued.ConflictKeys {
				conflictKeys[key] = true
			}
			byteCount += queued.ByteCount
		}
	}
	b.queue = remaining
	return batch
}

// groupByGuard returns one group for each GuardKey, and one for each write without a guard.
func groupByGuard(batch []*queuedWrite) (groups [][]*queuedWrite) {
	indexes := map[string]int{}
	for _, queued := range batch {
		if index, found := indexes[queued.GuardKey]; found && queued.Guard != nil {
			groups[index] = append(groups[index], queued)
			continue
		}
		if queued.Guard != nil {
			indexes[queued.GuardKey] = len(groups)
		}
		groups = append(groups, []*queuedWrite{queued})
	}
	return groups
}

func (b *batcher) sendBatch(ctx context.Context, batch []*queuedWrite) {
	groups := groupByGuard(batch)
	txns := make([]clientv3.Op, len(groups))
	for index, group := range groups {
		if txns[index] = group[0].Txn; group[0].Guard != nil {
			guarded := make([]clientv3.Op, len(group))
			for memberIndex, queued := range group {
				guarded[memberIndex] = queued.Txn
			}
			txns[index] = clientv3.OpTxn(group[0].Guard, guarded, nil)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	response, err := b.db.Transact(ctx, InteractiveWrite, txns...)
	for index, group := range groups {
		for memberIndex, queued := range group {
			switch {
			case errors.Is(err, context.DeadlineExceeded):
				b.enqueue(queued)
			case err != nil:
				queued.handleResult(nil, err)
			case queued.Guard == nil:
				queued.handleResult(response.Responses[index].GetResponseTxn(), nil)
			case response.Responses[index].GetResponseTxn().GetSucceeded():
				queued.handleResult(response.Responses[index].GetResponseTxn().Responses[memberIndex].GetResponseTxn(), nil)
			default:
				queued.handleResult(nil, nil)
			}
		}
	}
}
