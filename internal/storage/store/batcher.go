package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The sizes and the pace of batches.
const (
	maxBatchBytes = 512 << 10
	// batchInterval is the time between the batches of one process, and so the most that it adds to an acknowledgement.
	// See journal/trace-log.md and journal/controller-floor.md.
	batchInterval = 20 * time.Millisecond
	// After burstPause without a batch, the next batchBurstCount start at once. The others start at a tick, where all
	// controllers share one proposal.
	batchBurstCount = 3
	burstPause      = 250 * time.Millisecond
	// maxPartialBatchCount is the most batches in flight when another that is not full starts.
	maxPartialBatchCount = 2
	// No batch starts while those in flight have maxInFlightBytes. More would only queue in etcd, ahead of every other
	// request, until they are sent again for being slow.
	maxInFlightBytes = maxBatchBytes
	// backgroundWriteDelay is how long a write that no client waits for may wait for a batch of others.
	backgroundWriteDelay = 200 * time.Millisecond
	batchTimeout         = 10 * time.Second
	idleDelay            = time.Hour
)

// priority orders the writes that wait. Under overload, acknowledged traces thus finish before new ones start.
type priority int

const (
	// updatePriority is for grants and verdicts, and backgroundPriority for what follows a verdict. The writes of traces
	// of class batch follow those of interactive ones.
	updatePriority priority = iota
	creationPriority
	batchUpdatePriority
	batchCreationPriority
	backgroundPriority
	priorityCount
)

// forClass returns p, which is updatePriority or creationPriority, for a write of the trace with plan.
func (p priority) forClass(plan *pb.TracePlan) priority {
	if plan.GetIsBatch() {
		return p + batchUpdatePriority
	}
	return p
}

// guard is the condition of a creation that etcd checks, once for a batch.
type guard struct {
	// tagSpace is the value of layout.TagSpaceKey. It is empty for a write without a guard.
	tagSpace string
	// The value of layout.RemovedPositionKey must be less than removedLimit, unless that is empty.
	removedLimit string
	// inventoryRevision must be that of the last change of layout.InventoryKey, unless it is 0.
	inventoryRevision int64
}

// write is one command of the log. Without a command, it only learns the revision of a batch.
type write struct {
	// encoded is a pb.StoredBatch with that command. Their concatenation is a pb.StoredBatch too.
	encoded  []byte
	priority priority
	guard    guard

	ctx     context.Context
	dueTime time.Time
	// handleResult must not block. The command is in the log at or before revision, or its guard has failed by then. It is
	// called at most once, on another goroutine, and perhaps not at all if ctx ends or the store is closed first.
	handleResult func(revision int64, err error)
}

func newWrite(command *pb.StoredCommand, priority priority) (*write, error) {
	encoded, err := proto.Marshal(&pb.StoredBatch{Commands: []*pb.StoredCommand{command}})
	return &write{encoded: encoded, priority: priority}, err
}

// newEntryPut returns the key and the put of a new entry.
func newEntryPut(encodedBatch []byte) (string, clientv3.Op) {
	key := layout.LogPrefix + layout.EncodeUint64(rand.Uint64())
	put := clientv3.OpPut(key, "")
	put.WithValueBytes(layout.CompressBatch(encodedBatch))
	return key, put
}

// batcher is a paced group commit. A proposal costs each member a disk synchronization and several wake-ups, whatever
// its size, so under load a process starts one batch each interval. When idle it sends a write at once.
type batcher struct {
	store *Store
	// changed wakes run when a batch may be due earlier than it has planned.
	changed chan struct{}

	mutex                                     sync.Mutex // Guards the fields below.
	queues                                    [priorityCount][]*write
	queuedBytes, inFlightCount, inFlightBytes int
	// The latest batch started at lastStartTime, and was number busyCount since a pause of burstPause.
	lastStartTime time.Time
	busyCount     int
	// tickTime is the tick for which a due write waits, or zero.
	tickTime time.Time
}

// submit queues request and returns at once. It retries until ctx ends.
func (b *batcher) submit(ctx context.Context, request *write, handleResult func(revision int64, err error)) {
	request.ctx, request.dueTime, request.handleResult = ctx, time.Now(), handleResult
	if request.priority == backgroundPriority {
		request.dueTime = request.dueTime.Add(backgroundWriteDelay)
	}
	b.enqueue(request)
}

// commit is submit for a caller that waits for the result.
func (b *batcher) commit(ctx context.Context, request *write) (revision int64, err error) {
	type result struct {
		revision int64
		err      error
	}
	results := make(chan result, 1)
	b.submit(ctx, request, func(revision int64, err error) { results <- result{revision, err} })
	select {
	case result := <-results:
		return result.revision, result.err
	case <-ctx.Done():
		return 0, kv.WrapContextError(ctx)
	case <-b.store.Closed():
		return 0, kv.ErrClosed
	}
}

func (b *batcher) enqueue(request *write) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queues[request.priority], b.queuedBytes = append(b.queues[request.priority], request), b.queuedBytes+len(request.encoded)
	if len(b.queues[request.priority]) == 1 || b.queuedBytes >= maxBatchBytes {
		signal(b.changed)
	}
}

// isPaced reports whether a write at now would wait for a tick.
func (b *batcher) isPaced(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.busyCount >= batchBurstCount && now.Sub(b.lastStartTime) < burstPause
}

func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// run starts batches until ctx ends.
func (b *batcher) run(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	for {
		now := time.Now()
		batch, byteCount, delay := b.takeDueBatch(now)
		if len(batch) > 0 {
			// Only a batch that starts at a tick can share a proposal with those of other controllers.
			isAtTick := now.Sub(kv.AlignTime(now, batchInterval)) < combiningWindow
			senders.Go(func() {
				b.sendBatch(ctx, batch, byteCount, isAtTick)
				b.mutex.Lock()
				defer b.mutex.Unlock()
				if b.inFlightCount, b.inFlightBytes = b.inFlightCount-1, b.inFlightBytes-byteCount; b.queuedBytes > 0 || len(b.queues[updatePriority]) > 0 {
					signal(b.changed)
				}
			})
			continue
		}
		// Resetting a timer would make the runtime scan all others, such as one for each waiting API call.
		select {
		case <-b.changed:
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

// takeDueBatch returns a batch to start at now, or else how long to wait unless something changes.
func (b *batcher) takeDueBatch(now time.Time) (batch []*write, byteCount int, delay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isFull := b.queuedBytes >= maxBatchBytes
	if b.inFlightBytes >= maxInFlightBytes || !isFull && b.inFlightCount >= maxPartialBatchCount {
		return nil, 0, idleDelay
	}
	delay = idleDelay
	for _, queue := range b.queues {
		if len(queue) > 0 {
			delay = min(delay, queue[0].dueTime.Sub(now))
		}
	}
	if now.Sub(b.lastStartTime) >= burstPause {
		b.busyCount = 0
	}
	if delay <= 0 && b.busyCount >= batchBurstCount && b.tickTime.IsZero() {
		b.tickTime = kv.AlignTime(now.Add(delay), batchInterval).Add(batchInterval) // The first tick after it became due.
	}
	if delay = max(delay, b.tickTime.Sub(now)); !isFull && delay > 0 {
		return nil, 0, delay
	}
	b.tickTime = time.Time{}
	if batch, byteCount = b.takeBatchLocked(); len(batch) > 0 {
		b.inFlightCount, b.inFlightBytes = b.inFlightCount+1, b.inFlightBytes+byteCount
		b.lastStartTime, b.busyCount = now, b.busyCount+1
	}
	return batch, byteCount, idleDelay
}

// takeBatchLocked also discards the writes whose callers have left. It returns nil only if the queues are then empty.
func (b *batcher) takeBatchLocked() (batch []*write, byteCount int) {
	for priority, queue := range b.queues {
		takenCount := 0
		for _, request := range queue {
			if len(batch) > 0 && byteCount+len(request.encoded) > maxBatchBytes {
				break
			}
			if takenCount, b.queuedBytes = takenCount+1, b.queuedBytes-len(request.encoded); request.ctx.Err() == nil {
				batch, byteCount = append(batch, request), byteCount+len(request.encoded)
			}
		}
		b.queues[priority] = slices.Delete(queue, 0, takenCount)
	}
	return batch, byteCount
}

func (b *batcher) sendBatch(ctx context.Context, batch []*write, byteCount int, isAtTick bool) {
	part := &pb.WritePart{Commands: make([]byte, 0, byteCount)}
	for _, request := range batch {
		part.Commands = append(part.Commands, request.encoded...)
		addGuard(part, request.guard)
	}
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	var revision int64
	var isStored bool
	var err error
	if isAtTick {
		revision, isStored, err = b.store.writeThroughLeader(ctx, part)
	} else {
		revision, isStored, err = b.store.writeParts(ctx, part)
	}
	if err == nil {
		// Waiting here wakes each caller once, and slows the batches down if this controller falls behind the log.
		_ = b.store.replica.read(ctx, version{revision: revision}, func(*Snapshot) {}) // The callers wait for it too.
	}
	for _, request := range batch {
		switch {
		case errors.Is(err, context.DeadlineExceeded), err == nil && !isStored && request.guard.tagSpace == "":
			b.enqueue(request)
		case err != nil:
			request.handleResult(0, fmt.Errorf("append to the log: %w", err))
		default:
			request.handleResult(revision, nil)
		}
	}
}
