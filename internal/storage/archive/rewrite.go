package archive

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A segment of finalBytes is not merged again, and a merge ends at twice that.
	finalBytes = 64 << 20
	// Recent segments are merged when there are mergeCount of them, of which none has over 1/mergeGrowth of the bytes.
	mergeCount  = 16
	mergeGrowth = 4
	// The expiry of closed submissions, and the need for splits, are checked every slowIntervalCount intervals.
	slowIntervalCount = 10
	// After a merge has failed, none is tried for mergeRetryIntervalCount intervals.
	mergeRetryIntervalCount = 10
)

// rewriter merges and splits segments, and removes what has expired.
type rewriter struct {
	*Archive
	// slowTaskTime is when the tasks of slowIntervalCount were last complete.
	slowTaskTime   time.Time
	mergeRetryTime time.Time
}

func (a *Archive) runRewrites(ctx context.Context) {
	worker := &rewriter{Archive: a}
	a.repeat(ctx, "merge and expire segments", a.config.Interval, rewriteTimeout, func(ctx context.Context, current *view) (hasMore bool, err error) {
		if !a.isArchiver(current) {
			return false, nil
		}
		if current, err = worker.expireSegments(ctx, current); err != nil {
			return false, err
		}
		if time.Since(worker.slowTaskTime) > slowIntervalCount*a.config.Interval {
			if hasMore, err = worker.splitOverdueSegments(ctx, current); hasMore && err == nil {
				return true, nil
			}
			worker.slowTaskTime = time.Now()
			if err = errors.Join(err, a.store.RemoveClosedSubmissions(ctx, time.UnixMilli(a.clock.GetLatest()))); err != nil {
				return false, err
			}
		}
		sources, keepsEvidence := worker.planRewrite(current)
		if len(sources) == 0 {
			return false, nil
		}
		if len(sources) > 1 && time.Now().Before(worker.mergeRetryTime) {
			return false, nil
		}
		if err = worker.rewriteSegments(ctx, current, sources, keepsEvidence); err != nil {
			worker.mergeRetryTime = time.Now().Add(mergeRetryIntervalCount * a.config.Interval)
		}
		return true, err
	})
}

// planRewrite returns the adjacent segments that should become one.
func (w *rewriter) planRewrite(current *view) (sources []*pb.Segment, keepsEvidence bool) {
	segments := current.segments.Values()
	if w.config.EvidenceRetention < w.config.Retention {
		for _, info := range segments {
			if info.GetHasEvidence() && info.GetRetentionStart() < w.computeCutoff(info, w.config.EvidenceRetention) &&
				info.GetEndPosition() <= current.removedPosition && !w.lostSegments.has(info) {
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
			(info.WallTime == nil) != (group[0].WallTime == nil) || info.GetFirstPosition() != group[len(group)-1].GetEndPosition() ||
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
	space := requiredSpace{isSmaller: sources[0].GetHasEvidence() && !keepsEvidence}
	var err error
	if space.isSmaller {
		err = w.useSegment(ctx, current, sources[0].GetFirstPosition(), func(reader *segment.Reader) error {
			space.byteCount = reader.GetSizeWithoutEvidence()
			return nil
		})
	} else {
		for _, info := range sources {
			space.byteCount += info.GetSize()
		}
	}
	var info *pb.Segment
	if err == nil {
		info, err = w.storeRewritten(ctx, current, space, func(output io.Writer) (*pb.Segment, error) {
			return w.writeMerged(ctx, current, sources, keepsEvidence, output)
		})
	}
	if errors.Is(err, errExpired) {
		return nil
	}
	if err != nil {
		return err
	}
	operations := []clientv3.Op{newSegmentPut(info)}
	if len(sources) > 1 {
		operations = append(operations, layout.KeyRange{Start: formatSegmentKey(info.GetFirstPosition() + 1), End: formatSegmentKey(info.GetEndPosition())}.NewDelete())
	}
	return w.commitRewrite(ctx, current, info, operations)
}

func listStreams(hasEvidence bool) []segment.Stream {
	if hasEvidence {
		return []segment.Stream{segment.Traces, segment.Evidence}
	}
	return []segment.Stream{segment.Traces}
}

// writeMerged returns errExpired if a source has left the manifest.
func (w *rewriter) writeMerged(ctx context.Context, current *view, sources []*pb.Segment, keepsEvidence bool, output io.Writer) (*pb.Segment, error) {
	merged := proto.CloneOf(sources[0])
	for _, info := range sources {
		merged.EndPosition, merged.TagChain = info.GetEndPosition(), info.GetTagChain()
		extendBounds(merged, info.GetMinTag(), info.GetFirstRetentionStart(), info.GetWallTime())
		extendBounds(merged, info.GetMaxTag(), info.GetRetentionStart(), info.GetWallTime())
	}
	merged.RewriteNumber = current.head.GetRewriteCount() + 1
	writer := segment.NewWriter(output)
	for _, stream := range listStreams(keepsEvidence) {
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
	return writer.Finish(merged)
}
