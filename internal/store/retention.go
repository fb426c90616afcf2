package store

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxRetentionWindowWidth bounds the keys of one read, when a window that widened over removed traces reaches the
	// stored ones.
	maxRetentionWindowWidth = 1 << 16
	tracesPerDelete         = 32
)

// retentionCursor lets each pass skip the tags that earlier passes found free.
type retentionCursor struct {
	mutex sync.Mutex // Guards the fields below, and is held during a pass.
	// base identifies the lifetime of the store in which no trace has a tag below start.
	base, start mark.Tag
}

// RemoveExpiredTraces removes the traces that are no longer active, and whose submission and verdict are both older
// than retention at now. It returns the number removed, also with an error.
func (s *Store) RemoveExpiredTraces(ctx context.Context, now time.Time, retention time.Duration) (removedCount int, err error) {
	return s.runRetentionPass(ctx, &retentionPass{now: now, cutoff: now.Add(-retention), remainingBytes: math.MaxInt64})
}

func (s *Store) runRetentionPass(ctx context.Context, pass *retentionPass) (removedCount int, err error) {
	cursor := &s.retention
	cursor.mutex.Lock()
	defer cursor.mutex.Unlock()
	ranges, _, err := s.readTagRanges(ctx)
	if err != nil {
		return 0, err
	}
	if cursor.base != ranges.GetCurrent().Start {
		cursor.base, cursor.start = ranges.GetCurrent().Start, 0
	}
	pass.store = s
	for _, tags := range ranges {
		width := mark.Tag(initialWindowWidth)
		for start := max(tags.Start, cursor.start); start < tags.End && !pass.finished && err == nil; {
			window := layout.TagRange{Start: start, End: min(start+width, tags.End)}
			var isEmpty bool
			if isEmpty, err = pass.visitWindow(ctx, window); isEmpty {
				width = min(width*windowGrowthFactor, maxRetentionWindowWidth)
			} else {
				width = initialWindowWidth
			}
			start = window.End
		}
	}
	if err != nil {
		return pass.removedCount, fmt.Errorf("remove expired traces: %w", err)
	}
	// A controller may still create a trace with a tag just below the first that is stored.
	if pass.firstTag > cursor.start+maxRetentionWindowWidth {
		cursor.start = pass.firstTag - maxRetentionWindowWidth
	}
	return pass.removedCount, nil
}

type retentionPass struct {
	store        *Store
	now, cutoff  time.Time
	firstTag     mark.Tag // The lowest tag that the pass found.
	removedCount int
	finished     bool
	// remainingBytes is how much the pass may still remove.
	remainingBytes int64
	// extraWrites are part of each request that removes traces.
	extraWrites []clientv3.Op
}

func (p *retentionPass) visitWindow(ctx context.Context, window layout.TagRange) (isEmpty bool, err error) {
	response, err := p.store.Transact(ctx, kv.BulkRead, layout.NewTagRange(layout.TracePrefix, window).NewGet(clientv3.WithKeysOnly()))
	if err != nil {
		return false, err
	}
	var tags []mark.Tag
	for _, entry := range slices.Backward(kv.GetKeyValues(response.Responses[0])) {
		tags = append(tags, layout.ParseTagKey(entry.Key))
	}
	if p.firstTag == 0 && len(tags) > 0 {
		p.firstTag = tags[0]
	}
	for group := range slices.Chunk(tags, tracesPerDelete) {
		if err := p.visitTraces(ctx, group); err != nil || p.finished {
			return false, err
		}
	}
	return len(tags) == 0, nil
}

func (p *retentionPass) visitTraces(ctx context.Context, tags []mark.Tag) error {
	var reads, deletes []clientv3.Op
	for _, tag := range tags {
		reads = append(reads, newTraceReads(tag)...)
	}
	response, err := p.store.Transact(ctx, kv.BulkRead, reads...)
	if err != nil {
		return err
	}
	expiredCount := 0
	for index, tag := range tags {
		responses := response.Responses[index*readsPerTrace:]
		if kv.GetKeyValue(responses[0]) == nil { // Another controller removed it.
			continue
		}
		record, err := decodeBackupTrace(tag, kv.GetValue(responses[0]), kv.GetValue(responses[1]), nil)
		if err != nil {
			return err
		}
		// A submission time in the future comes from a wrong clock, and says nothing about the traces after it.
		submitTime := record.GetTrace().GetSubmitTime().AsTime()
		if submitTime.After(p.cutoff) && submitTime.Before(p.now.Add(submitTimeTolerance)) {
			p.finished = true
		}
		isActive := responses[2].GetResponseRange().GetCount() > 0
		if isActive || submitTime.After(p.cutoff) || record.GetVerdict().GetVerdictTime().AsTime().After(p.cutoff) {
			continue
		}
		operations, byteCount, err := newTraceDeletes(record)
		if err != nil {
			return err
		}
		// The condition keeps a repeated request from removing an idempotency key that a new trace has taken.
		exists := clientv3.Compare(clientv3.CreateRevision(layout.FormatTagKey(layout.TracePrefix, tag)), ">", 0)
		deletes = append(deletes, clientv3.OpTxn([]clientv3.Cmp{exists}, operations, nil))
		expiredCount++
		if p.remainingBytes -= byteCount; p.remainingBytes <= 0 {
			p.finished = true
			break
		}
	}
	if expiredCount > 0 {
		if _, err := p.store.Transact(ctx, kv.BulkWrite, append(deletes, p.extraWrites...)...); err != nil {
			return err
		}
	}
	p.removedCount += expiredCount
	return nil
}

// newTraceDeletes also returns the stored size of record, without its late records.
func newTraceDeletes(record *pb.BackupTrace) (operations []clientv3.Op, byteCount int64, err error) {
	values, err := listPermanentValues(record)
	for _, prefix := range []string{layout.EvidencePrefix, layout.LatePrefix} {
		operations = append(operations, layout.NewPrefixRange(layout.FormatTagKey(prefix, mark.Tag(record.GetTag()))).NewDelete())
	}
	byteCount = int64(record.GetVerdict().GetEvidencePartBytes())
	for _, entry := range values {
		operations = append(operations, clientv3.OpDelete(entry.Key))
		byteCount += int64(len(entry.Key) + len(entry.Value) + storedKeyOverheadBytes)
	}
	return operations, byteCount, err
}
