package tracelog

import (
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A checkpoint is small, so that it delays the other writes of etcd little.
const (
	maxCheckpointBytes = 256 << 10
	maxOperationCount  = 512
	// maxRemovedCount traces take up to five deletions each.
	maxRemovedCount = 256
	// Every checkpoint repeats the rejections of the entries that it keeps, each with about rejectionOverheadBytes.
	maxRejectionBytes      = 64 << 10
	rejectionOverheadBytes = 12
)

// Checkpoint is one transaction.
type Checkpoint struct {
	// ModRevision must still be that of layout.CheckpointKey. No checkpoint is then planned without the effects of an earlier one.
	ModRevision int64
	// Operations is empty if there is nothing to do.
	Operations []clientv3.Op
	// HasMore is set if the limits of a transaction have ended it.
	HasMore bool

	byteCount int
	// isPlanned has the traces and isKeyPlanned the closures that Operations stores. etcd rejects two writes of one key.
	isPlanned    map[mark.Tag]bool
	isKeyPlanned map[string]bool
}

// reserve reports whether c has room for byteCount more. The first write always fits.
func (c *Checkpoint) reserve(byteCount int) bool {
	c.HasMore = c.HasMore || len(c.Operations) >= maxOperationCount || c.byteCount > 0 && c.byteCount+byteCount > maxCheckpointBytes
	c.byteCount += byteCount
	return !c.HasMore
}

// GetCheckpointModRevision returns the revision at which the last checkpoint was written.
func (t *Table) GetCheckpointModRevision() int64 { return t.checkpointModRevision }

// GetLogBytes returns the size of the log, as PlanCheckpoint counts it. While that is 0, no checkpoint has anything to do.
func (t *Table) GetLogBytes() int { return t.logBytes }

// PlanCheckpoint returns the next checkpoint for a Table that has every write up to revision. It deletes the oldest
// entries of which nothing remains. While the log has more than maxLogBytes, or too many rejections, it gives
// their traces keys for that.
func (t *Table) PlanCheckpoint(revision int64, maxLogBytes int) *Checkpoint {
	c := &Checkpoint{ModRevision: t.checkpointModRevision, isPlanned: map[mark.Tag]bool{}, isKeyPlanned: map[string]bool{}}
	// No entry goes before the keys of what it has removed.
	t.planDeletions(c)
	deletedCount, logBytes, rejectionBytes := 0, t.logBytes, t.rejectionBytes
	for _, oldest := range t.entries {
		if !c.reserve(0) || !t.planKeys(c, oldest, logBytes > maxLogBytes || rejectionBytes > maxRejectionBytes) {
			break
		}
		c.Operations = append(c.Operations, clientv3.OpDelete(oldest.key))
		deletedCount, logBytes, rejectionBytes = deletedCount+1, logBytes-oldest.byteCount, rejectionBytes-oldest.countRejectionBytes()
	}
	if len(c.Operations) == 0 {
		return c
	}
	stored := &pb.StoredCheckpoint{Revision: revision}
	for _, kept := range t.entries[deletedCount:] {
		if kept.rejections != nil {
			stored.Rejections = append(stored.Rejections, &pb.StoredRejections{Revision: kept.revision, Bitmap: kept.rejections})
		}
	}
	c.Operations = append(c.Operations, clientv3.OpPut(layout.CheckpointKey, layout.EncodeMessage(stored)))
	return c
}

func (e *appliedEntry) countRejectionBytes() int {
	if e.rejections == nil {
		return 0
	}
	return len(e.rejections) + rejectionOverheadBytes
}

func (t *Table) planDeletions(c *Checkpoint) {
	var tags []mark.Tag
	t.removedTags.Scan(func(tag mark.Tag) bool {
		tags = append(tags, tag)
		return len(tags) < maxRemovedCount
	})
	for key := range t.expiredKeys {
		if c.reserve(0) {
			c.Operations = append(c.Operations, clientv3.OpDelete(key))
		}
	}
	c.Operations = append(c.Operations, layout.NewTraceDeletes(tags)...)
	c.HasMore = c.HasMore || t.removedTags.Len() > len(tags)
}

// planKeys reports whether oldest can be deleted after c. It adds the keys of traces only if isDue is set.
func (t *Table) planKeys(c *Checkpoint, oldest *appliedEntry, isDue bool) bool {
	for _, tag := range oldest.tags {
		if trace := t.traces[tag]; trace != nil && !c.isPlanned[tag] && trace.needsEntry(oldest.revision) && (!isDue || !c.planTrace(tag, trace)) {
			return false
		}
	}
	for _, key := range oldest.closedKeys {
		if closed, isClosed := t.closures[key]; isClosed && !closed.isStored && !c.isKeyPlanned[key] {
			if !c.reserve(len(key)) {
				return false
			}
			c.Operations, c.isKeyPlanned[key] = append(c.Operations, clientv3.OpPut(key, layout.EncodeUint64(closed.time))), true
		}
	}
	return true
}

// needsEntry reports whether a part of t is only in the entries up to revision.
func (t *Trace) needsEntry(revision int64) bool {
	return len(t.Values) > 0 && t.Values[0].revision <= revision || !t.isActiveStored() && t.activeRevision <= revision
}

// planTrace reports whether all of trace fits. Its first key and its active key go together, because the one without the
// other is a finished trace.
func (c *Checkpoint) planTrace(tag mark.Tag, trace *Trace) bool {
	var operations []clientv3.Op
	byteCount, values := 0, trace.Values
	if !trace.HasKeys {
		operations, byteCount, values = append(operations, clientv3.OpPut(string(values[0].Key), string(values[0].Value))), len(values[0].Value), values[1:]
	}
	if activeKey := layout.FormatTagKey(layout.ActivePrefix, tag); !trace.isActiveStored() && trace.Active == nil {
		operations = append(operations, clientv3.OpDelete(activeKey))
	} else if !trace.isActiveStored() {
		value := trace.Active.Encode()
		operations, byteCount = append(operations, clientv3.OpPut(activeKey, string(value))), byteCount+len(value)
	}
	if !c.reserve(byteCount) {
		return false
	}
	c.Operations, c.isPlanned[tag] = append(c.Operations, operations...), true
	for _, value := range values {
		if !c.reserve(len(value.Value)) {
			return false
		}
		c.Operations = append(c.Operations, clientv3.OpPut(string(value.Key), compressValue(value)))
	}
	return true
}

// compressValue compresses what layout.CompressMessage has left to the batch, so that etcd holds more traces while the archive stalls.
func compressValue(value Value) string {
	var stored pb.StoredVerdict
	switch prefix, _ := layout.SplitTagKey(value.Key); {
	case prefix == layout.LatePrefix:
		return string(layout.CompressRawFrame(value.Value))
	case prefix == layout.VerdictPrefix && layout.DecodeMessage(value.Value, &stored) == nil:
		stored.Verdict, stored.Evidence = layout.CompressRawFrame(stored.GetVerdict()), layout.CompressRawFrame(stored.GetEvidence())
		stored.Wording = layout.CompressRawFrame(stored.GetWording())
		return layout.EncodeMessage(&stored)
	}
	return string(value.Value)
}
