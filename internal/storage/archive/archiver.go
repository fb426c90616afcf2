package archive

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxRemovalCount bounds the size of one write to etcd, which has 8 bytes for each trace.
const maxRemovalCount = 16384

// listedTrace is a trace that the manifest lists, and that is still in etcd.
type listedTrace struct {
	position uint64
	// tag is 0 if the segment is lost. The trace then stays in etcd, and is archived again.
	tag mark.Tag
	// removalTime leaves the controllers time to index the trace, so that no request has to wait for that.
	removalTime time.Time
}

// archiver either appends segments or removes their traces from etcd. It has no state that the store lacks.
type archiver struct {
	*Archive
	archiveID uint64
	// listed has the positions from the removed one on, up to listedEnd - 1.
	listed    []listedTrace
	listedEnd uint64
	// unlisted is a segment that could not be stored or committed. Retrying it leaves no further file behind.
	unlisted *segmentFile
}

func (a *Archive) runArchiver(ctx context.Context) {
	worker := &archiver{Archive: a}
	a.repeat(ctx, "archive finished traces", a.config.Interval, stepTimeout, func(ctx context.Context, current *view) (hasMore bool, err error) {
		if !a.isArchiver(current) {
			*worker = archiver{Archive: a}
			return false, nil
		}
		if hasMore, err = worker.appendSegment(ctx, current); err != nil {
			a.failedPosition.Store(current.head.GetEndPosition())
			a.archivingFailure.Store(&failure{err.Error(), time.Now()})
		} else {
			a.archivingFailure.Store(nil)
		}
		return hasMore, err
	})
}

// runRemovals has a goroutine of its own, so that it continues while no segment can be stored.
func (a *Archive) runRemovals(ctx context.Context) {
	worker := &archiver{Archive: a}
	a.repeat(ctx, "remove archived traces from etcd", a.config.Interval/4, stepTimeout, func(ctx context.Context, current *view) (bool, error) {
		if !a.isArchiver(current) {
			*worker = archiver{Archive: a}
			return false, nil
		}
		if err := worker.readListed(ctx, current); err != nil {
			return false, err
		}
		return worker.removeListed(ctx)
	})
}

func (w *archiver) appendSegment(ctx context.Context, current *view) (hasMore bool, err error) {
	if err = w.readListed(ctx, current); err == nil && w.unlisted == nil {
		w.unlisted, hasMore, err = w.buildSegment(ctx, current)
	}
	if err != nil || w.unlisted == nil {
		return false, err
	}
	if err := w.checkBucketIdentity(ctx, current); err != nil {
		return false, err
	}
	if err := w.unlisted.put(ctx, w.config.Objects); err != nil {
		return false, err
	}
	info := w.unlisted.info
	if current, err = w.changeManifest(ctx, current, func(_ *view, head *pb.ArchiveHead) []clientv3.Op {
		if head.GetEndPosition() != info.GetFirstPosition() {
			return nil
		}
		head.EndPosition, head.TagChain = info.GetEndPosition(), info.GetTagChain()
		w.recordBucket(head)
		return []clientv3.Op{newSegmentPut(info)}
	}); err != nil {
		return false, err
	}
	return hasMore, w.readListed(ctx, current)
}

// readListed brings listed and unlisted up to date with current.
func (w *archiver) readListed(ctx context.Context, current *view) error {
	if w.archiveID != current.head.GetArchiveId() || w.listedEnd > current.head.GetEndPosition() {
		*w = archiver{Archive: w.Archive, archiveID: current.head.GetArchiveId()}
	}
	if w.unlisted != nil && w.unlisted.info.GetFirstPosition() != current.head.GetEndPosition() {
		w.unlisted = nil
	}
	w.listed = slices.DeleteFunc(w.listed, func(trace listedTrace) bool { return trace.position < current.removedPosition })
	w.listedEnd = max(w.listedEnd, current.removedPosition)
	removalTime := time.Now().Add(w.config.Interval)
	addTrace := func(tag uint64) {
		w.listed = append(w.listed, listedTrace{w.listedEnd, mark.Tag(tag), removalTime})
		w.listedEnd++
	}
	return w.scanPositions(ctx, current, w.listedEnd, current.head.GetEndPosition(), func(reader *segment.Reader, first, end uint64) error {
		traces, err := readTraces(ctx, reader, first, end)
		if err != nil {
			return err
		}
		w.listedEnd = first
		for _, trace := range traces {
			addTrace(trace.GetTag())
		}
		return nil
	}, func(first, end uint64) error {
		err := w.confirmLoss()
		for w.listedEnd = first; w.listedEnd < end && err == nil; {
			addTrace(0)
		}
		return err
	})
}

// removeListed removes the traces that are due from etcd, and waits until the view shows that.
func (w *archiver) removeListed(ctx context.Context) (hasMore bool, err error) {
	due, now := w.listed[:min(len(w.listed), maxRemovalCount)], time.Now()
	if count := slices.IndexFunc(due, func(trace listedTrace) bool { return now.Before(trace.removalTime) }); count >= 0 {
		due = due[:count]
	}
	if len(due) == 0 {
		return false, nil
	}
	var tags []mark.Tag
	for _, trace := range due {
		if trace.tag != 0 {
			tags = append(tags, trace.tag)
		}
	}
	revision, err := w.store.RemoveTraces(ctx, tags,
		layout.EncodeRemovedPosition(due[0].position, w.archiveID), layout.EncodeRemovedPosition(due[len(due)-1].position+1, w.archiveID))
	if err == nil {
		_, err = w.waitForRevision(ctx, revision)
	}
	return len(due) == maxRemovalCount, err
}

// buildSegment returns the oldest finished traces that the manifest does not list, or nil if there are none.
func (w *archiver) buildSegment(ctx context.Context, current *view) (file *segmentFile, hasMore bool, err error) {
	isListed := make(map[mark.Tag]bool, len(w.listed))
	for _, trace := range w.listed {
		isListed[trace.tag] = true
	}
	var tags []mark.Tag
	current.finishedTags.Scan(func(tag uint64, _ struct{}) bool {
		if !isListed[mark.Tag(tag)] {
			tags = append(tags, mark.Tag(tag))
		}
		return len(tags) < 2*maxScanCount
	})
	if len(tags) == 0 {
		return nil, false, nil
	}
	reading, err := w.getClockReading(ctx)
	if err != nil {
		return nil, false, err
	}
	records, isFull := w.newBatch(current.head), false
	if err := w.store.ScanRecords(ctx, tags, true, func(record store.Record) bool {
		verdictTime, isKnown := current.verdictTimes.Get(record.Trace.GetTag())
		if !isKnown {
			verdictTime = time.Now()
		}
		isFull = !record.IsActive && !records.add(record, reading.Convert(verdictTime))
		return !isFull
	}); err != nil || len(records.traces) == 0 {
		return nil, false, err
	}
	file, err = records.encode()
	return file, isFull || len(tags) == 2*maxScanCount, err
}
