package store

import (
	"context"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// combiningWindow is how long the leader waits for the writes that other controllers have started at the same tick.
	combiningWindow = 3 * time.Millisecond
	// It stops waiting once a tick has as many batches as any of the last recentTickCount had.
	recentTickCount = 8
	// combinedWriteTimeout is far above relayTimeout, after which no sender waits.
	combinedWriteTimeout = time.Second
)

// writeParts stores parts in one transaction, with one entry of the log for all their commands. isStored is false if the
// guard of any part had failed by revision.
func (s *Store) writeParts(ctx context.Context, parts ...*pb.WritePart) (revision int64, isStored bool, err error) {
	var partCommands [][]byte
	var operations []clientv3.Op
	for _, part := range parts {
		partCommands = append(partCommands, part.GetCommands())
		if heartbeat := part.GetHeartbeat(); heartbeat != nil {
			operations = append(operations, clientv3.OpPut(string(heartbeat.GetKey()), string(heartbeat.GetValue())))
		}
		for _, runID := range part.GetExpiredRunIds() {
			operations = append(operations, clientv3.OpDelete(layout.FormatHeartbeatKey(runID)))
		}
	}
	commands := slices.Concat(partCommands...)
	if len(commands) == 0 {
		response, err := s.Transact(ctx, kv.InteractiveWrite, kv.NestOperations(operations)...)
		if err != nil {
			return 0, false, err
		}
		return response.Header.Revision, true, nil
	}
	// A second copy must not move the entry to a later revision. After the entry's deletion, its commands are all rejected or harmless.
	key, put := newEntryPut(commands)
	response, err := s.Transact(ctx, kv.InteractiveWrite, clientv3.OpTxn(
		append(listGuards(parts), kv.CompareAbsent(key)), kv.NestOperations(append(operations, put)), []clientv3.Op{clientv3.OpGet(key, clientv3.WithCountOnly())}))
	if err != nil {
		return 0, false, err
	}
	result := response.Responses[0].GetResponseTxn()
	return response.Header.Revision, result.GetSucceeded() || result.Responses[0].GetResponseRange().GetCount() > 0, nil
}

// addGuard makes part conditional on added too.
func addGuard(part *pb.WritePart, added guard) {
	if added.tagSpace != "" && !slices.ContainsFunc(part.GetTagSpaces(), func(space []byte) bool { return string(space) == added.tagSpace }) {
		part.TagSpaces = append(part.TagSpaces, []byte(added.tagSpace))
	}
	if limit := added.removedLimit; limit != "" && (len(part.GetRemovedLimit()) == 0 || limit < string(part.GetRemovedLimit())) {
		part.RemovedLimit = []byte(limit)
	}
	if revision := added.inventoryRevision; revision != 0 && !slices.Contains(part.GetInventoryRevisions(), revision) {
		part.InventoryRevisions = append(part.InventoryRevisions, revision)
	}
}

// listGuards returns comparisons that hold only if the guards of all parts do.
func listGuards(parts []*pb.WritePart) (conditions []clientv3.Cmp) {
	var merged pb.WritePart
	for _, part := range parts {
		addGuard(&merged, guard{removedLimit: string(part.GetRemovedLimit())})
		for _, space := range part.GetTagSpaces() {
			addGuard(&merged, guard{tagSpace: string(space)})
		}
		for _, revision := range part.GetInventoryRevisions() {
			addGuard(&merged, guard{inventoryRevision: revision})
		}
	}
	for _, revision := range merged.GetInventoryRevisions() {
		conditions = append(conditions, kv.CompareUnchanged(layout.InventoryKey, revision))
	}
	for _, space := range merged.GetTagSpaces() {
		conditions = append(conditions, kv.CompareValue(layout.TagSpaceKey, string(space)))
	}
	if limit := merged.GetRemovedLimit(); len(limit) > 0 {
		conditions = append(conditions, clientv3.Compare(clientv3.Value(layout.RemovedPositionKey), "<", string(limit)))
	}
	return conditions
}

// combiner runs at etcd's leader. It turns the batches and heartbeats that all controllers start at one tick into one
// proposal. The stored form is that of a single controller's writes. See journal/one-writer.md.
type combiner struct {
	mutex sync.Mutex // Guards the fields below, and the parts and byteCount of open.
	// open takes further parts. It may be nil.
	open   *combinedWrite
	counts tickCounts
}

// tickCounts has the batches of the latest tick, and of the ticks before it that had any.
type tickCounts struct {
	tickTime     time.Time
	batchCount   int
	hasHeartbeat bool
	recentCounts [recentTickCount]int
}

// addPart reports whether part, which arrives at now, is probably the last of its tick. The number of heartbeats is not known.
func (c *tickCounts) addPart(now time.Time, part *pb.WritePart) (isLast bool) {
	// The clock of a sender may be a little ahead.
	if tickTime := kv.AlignTime(now.Add(combiningWindow), batchInterval); !tickTime.Equal(c.tickTime) {
		copy(c.recentCounts[1:], c.recentCounts[:])
		c.recentCounts[0], c.tickTime, c.batchCount, c.hasHeartbeat = c.batchCount, tickTime, 0, false
	}
	if len(part.GetCommands()) == 0 {
		c.hasHeartbeat = true
		return false
	}
	c.batchCount++
	expectedCount := slices.Max(c.recentCounts[:])
	return !c.hasHeartbeat && expectedCount > 1 && c.batchCount >= expectedCount
}

type combinedWrite struct {
	parts     []*pb.WritePart
	byteCount int
	timer     *time.Timer
	// done is closed when revision is set. That is 0 unless the parts are known to be stored.
	done     chan struct{}
	revision int64
}

// combinePart stores part together with those that arrive within combiningWindow of the first. It returns 0 unless that
// is known to have succeeded.
func (s *Store) combinePart(ctx context.Context, part *pb.WritePart) (revision int64) {
	c := &s.combiner
	c.mutex.Lock()
	if c.open == nil || c.open.byteCount+len(part.GetCommands()) > maxBatchBytes {
		opened := &combinedWrite{done: make(chan struct{})}
		c.open, opened.timer = opened, time.AfterFunc(combiningWindow, func() { s.finishCombinedWrite(opened) })
	}
	combined := c.open
	combined.parts, combined.byteCount = append(combined.parts, part), combined.byteCount+len(part.GetCommands())
	if c.counts.addPart(time.Now(), part) && combined.timer.Stop() {
		go s.finishCombinedWrite(combined)
	}
	c.mutex.Unlock()
	select {
	case <-combined.done:
		return combined.revision
	case <-ctx.Done():
		return 0
	}
}

func (s *Store) finishCombinedWrite(combined *combinedWrite) {
	defer close(combined.done)
	s.combiner.mutex.Lock()
	if s.combiner.open == combined {
		s.combiner.open = nil
	}
	s.combiner.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), combinedWriteTimeout) // Close ends the write too.
	defer cancel()
	if revision, isStored, err := s.writeParts(ctx, combined.parts...); err == nil && isStored {
		combined.revision = revision
	}
}
