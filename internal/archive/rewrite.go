package archive

import (
	"bufio"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/archive/objects"
	"github.com/curiocloud/hoptrace/internal/archive/segment"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A segment of finalBytes is not merged again, and a merge ends at twice that.
	finalBytes = 64 << 20
	// Recent segments are merged when there are mergeCount of them, of which none has over 1/mergeGrowth of the bytes.
	mergeCount  = 16
	mergeGrowth = 4
	// maxClockInterval is the longest time between two steps of the retention clock.
	maxClockInterval = time.Minute
)

// rewriter merges segments, and removes what has expired.
type rewriter struct {
	*Archive
	// now is the retention clock, which was last advanced at advanceTime.
	now, advanceTime time.Time
}

func (a *Archive) runRewrites(ctx context.Context) {
	worker := &rewriter{Archive: a, advanceTime: time.Now()}
	a.repeat(ctx, "merge and expire segments", a.config.Interval, rewriteTimeout, func(ctx context.Context, current *view) (hasMore bool, err error) {
		if !a.isArchiver(current) {
			worker.now = time.Time{}
			return false, nil
		}
		if current, err = worker.expireSegments(ctx, current); err != nil {
			return false, err
		}
		sources, keepsEvidence := worker.planRewrite(current)
		if len(sources) == 0 {
			return false, nil
		}
		return true, worker.rewriteSegments(ctx, current, sources, keepsEvidence)
	})
}

func (w *rewriter) expireSegments(ctx context.Context, current *view) (*view, error) {
	wallTime := time.Now()
	elapsed := wallTime.Sub(w.advanceTime)
	if !w.now.IsZero() && elapsed < min(maxClockInterval, w.config.EvidenceRetention/spanDivisor) {
		return current, nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	// Another controller has advanced the clock while this one did not.
	now, err := w.store.AdvanceRetentionClock(ctx, wallTime, min(elapsed, 2*maxClockInterval))
	if err != nil {
		return nil, err
	}
	w.now, w.advanceTime = now, wallTime
	if err := w.store.RemoveClosedSubmissions(ctx, now); err != nil {
		return nil, err
	}
	var expiredCount uint64
	current, err = w.changeManifest(ctx, current, func(current *view, head *pb.ArchiveHead) []clientv3.Op {
		current.segments.Scan(func(_ uint64, info *pb.Segment) bool {
			if info.GetEndPosition() > current.removedPosition || info.GetRetentionStart() >= now.Add(-w.config.Retention).UnixMilli() {
				return false
			}
			if head.GetMinExpiredTag() == 0 || info.GetMinTag() < head.GetMinExpiredTag() {
				head.MinExpiredTag = info.GetMinTag()
			}
			head.StartPosition, head.StartTagChain = info.GetEndPosition(), info.GetTagChain()
			head.MaxExpiredTag, head.ExpiredTime = max(head.GetMaxExpiredTag(), info.GetMaxTag()), max(head.GetExpiredTime(), info.GetRetentionStart())
			return true
		})
		if head.GetStartPosition() == current.head.GetStartPosition() {
			return nil
		}
		expiredCount = head.GetStartPosition() - current.head.GetStartPosition()
		return []clientv3.Op{layout.KeyRange{Start: formatSegmentKey(0), End: formatSegmentKey(head.GetStartPosition())}.NewDelete()}
	})
	if err == nil {
		w.metrics.expiredTraces.Add(float64(expiredCount))
	}
	return current, err
}

// planRewrite returns the adjacent segments that should become one.
func (w *rewriter) planRewrite(current *view) (sources []*pb.Segment, keepsEvidence bool) {
	segments := current.segments.Values()
	if w.config.EvidenceRetention < w.config.Retention {
		cutoff := w.now.Add(-w.config.EvidenceRetention).UnixMilli()
		for _, info := range segments {
			if info.GetHasEvidence() && info.GetRetentionStart() < cutoff && info.GetEndPosition() <= current.removedPosition && !w.lostSegments.has(info) {
				return []*pb.Segment{info}, false
			}
		}
	}
	sources = planMerge(segments, w.getMaxSpan(), w.lostSegments.has)
	return sources, len(sources) > 0 && sources[0].GetHasEvidence()
}

// planMerge keeps the number of segments small, and rewrites a byte only when its segment grows several times over or
// becomes final. The result spans at most maxSpan.
func planMerge(segments []*pb.Segment, maxSpan int64, isLost func(*pb.Segment) bool) []*pb.Segment {
	var group []*pb.Segment
	var groupBytes, groupStart, groupEnd int64
	for _, info := range segments {
		isFinal := info.GetSize() >= finalBytes || info.GetRetentionStart()-info.GetFirstRetentionStart() > maxSpan/2 || isLost(info)
		if len(group) > 0 && (isFinal || groupBytes >= 2*finalBytes || info.GetHasEvidence() != group[0].GetHasEvidence() ||
			info.GetFirstPosition() != group[len(group)-1].GetEndPosition() ||
			max(groupEnd, info.GetRetentionStart())-min(groupStart, info.GetFirstRetentionStart()) > maxSpan) {
			if len(group) > 1 {
				return group
			}
			group = nil
		}
		if len(group) == 0 {
			groupBytes, groupStart, groupEnd = 0, info.GetFirstRetentionStart(), info.GetRetentionStart()
		}
		if !isFinal {
			group, groupBytes = append(group, info), groupBytes+info.GetSize()
			groupStart, groupEnd = min(groupStart, info.GetFirstRetentionStart()), max(groupEnd, info.GetRetentionStart())
		}
	}
	var suffix []*pb.Segment
	var suffixBytes, largestBytes int64
	for index, info := range slices.Backward(group) {
		suffixBytes, largestBytes = suffixBytes+info.GetSize(), max(largestBytes, info.GetSize())
		if len(group)-index >= mergeCount && largestBytes*mergeGrowth <= suffixBytes {
			suffix = group[index:]
		}
	}
	return suffix
}

// rewriteSegments replaces sources by one segment, unless the manifest has another rewrite or an expiry first.
func (w *rewriter) rewriteSegments(ctx context.Context, current *view, sources []*pb.Segment, keepsEvidence bool) error {
	path := filepath.Join(w.config.Directory, "rewrite.tmp")
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(path); err != nil { // A crash then leaves nothing behind.
		return err
	}
	info, err := w.writeMerged(ctx, current, sources, keepsEvidence, file)
	if errors.Is(err, errExpired) {
		return nil
	}
	if err == nil {
		err = w.config.Objects.Put(ctx, segment.FormatName(info), file, info.GetSize())
	}
	if err != nil {
		return err
	}
	_, err = w.changeManifest(ctx, current, func(_ *view, head *pb.ArchiveHead) []clientv3.Op {
		if head.RewriteCount++; head.GetRewriteCount() != info.GetRewriteNumber() || head.GetStartPosition() > info.GetFirstPosition() {
			return nil
		}
		if len(sources) == 1 {
			return []clientv3.Op{newSegmentPut(info)}
		}
		replaced := layout.KeyRange{Start: formatSegmentKey(info.GetFirstPosition() + 1), End: formatSegmentKey(info.GetEndPosition())}
		return []clientv3.Op{newSegmentPut(info), replaced.NewDelete()}
	})
	return err
}

// writeMerged returns errExpired if a source has left the manifest.
func (w *rewriter) writeMerged(ctx context.Context, current *view, sources []*pb.Segment, keepsEvidence bool, file *os.File) (*pb.Segment, error) {
	merged, totalBytes := proto.CloneOf(sources[0]), int64(0)
	for _, info := range sources {
		merged.EndPosition, merged.TagChain, totalBytes = info.GetEndPosition(), info.GetTagChain(), totalBytes+info.GetSize()
		merged.MinTag, merged.MaxTag = min(merged.GetMinTag(), info.GetMinTag()), max(merged.GetMaxTag(), info.GetMaxTag())
		merged.FirstRetentionStart = min(merged.GetFirstRetentionStart(), info.GetFirstRetentionStart())
		merged.RetentionStart = max(merged.GetRetentionStart(), info.GetRetentionStart())
	}
	merged.RewriteNumber = current.head.GetRewriteCount() + 1
	if err := objects.CheckFreeBytes(w.config.Directory, totalBytes, w.config.MinFreeBytes/2); err != nil {
		return nil, err
	}
	buffer := bufio.NewWriterSize(file, 256<<10)
	writer, streams := segment.NewWriter(buffer), []segment.Stream{segment.Traces}
	if keepsEvidence {
		streams = append(streams, segment.Evidence)
	}
	for _, stream := range streams {
		for _, info := range sources {
			if err := w.useSegment(ctx, current, info.GetFirstPosition(), func(reader *segment.Reader) error {
				if reader.Info().GetChecksum() != info.GetChecksum() {
					return errExpired
				}
				return reader.AppendStream(ctx, stream, writer)
			}); err != nil {
				return nil, err
			}
		}
	}
	merged, err := writer.Finish(merged)
	return merged, errors.Join(err, buffer.Flush())
}
