package archive

import (
	"context"
	"errors"
	"io"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// computeMaxDelay returns how long after period a trace or its evidence may expire.
func computeMaxDelay(period time.Duration) time.Duration { return max(period/spanDivisor, time.Minute) }

// splitOverdueSegments splits the segments that were merged under a longer retention, and whose first traces would
// therefore expire too late.
func (w *rewriter) splitOverdueSegments(ctx context.Context, current *view) (isSplit bool, err error) {
	for _, period := range []time.Duration{w.config.Retention, w.config.EvidenceRetention} {
		maxDelay := computeMaxDelay(period)
		for _, info := range current.segments.Values() {
			cutoff := w.computeCutoff(info, period)
			isOverdue := info.GetRetentionStart()-info.GetFirstRetentionStart() > maxDelay.Milliseconds() &&
				info.GetFirstRetentionStart() < cutoff-maxDelay.Milliseconds()/2 && info.GetRetentionStart() >= cutoff
			if !isOverdue || period < w.config.Retention && !info.GetHasEvidence() || w.lostSegments.has(info) {
				continue
			}
			if isSplit, err = w.splitSegment(ctx, current, info, cutoff); isSplit || err != nil {
				return isSplit, err
			}
		}
	}
	return false, nil
}

// splitSegment replaces info by a segment with its leading traces that age from before cutoff, and one with the others.
func (w *rewriter) splitSegment(ctx context.Context, current *view, info *pb.Segment, cutoff int64) (isSplit bool, err error) {
	var parts []*pb.Segment
	err = w.useSegment(ctx, current, info.GetFirstPosition(), func(reader *segment.Reader) (err error) {
		if reader.Info().GetChecksum() != info.GetChecksum() {
			return errExpired
		}
		if parts, err = describeParts(ctx, current, reader, cutoff); len(parts) < 2 || err != nil {
			return err
		}
		for index := 0; index < len(parts) && err == nil; index++ {
			parts[index], err = w.storeRewritten(ctx, current, requiredSpace{byteCount: info.GetSize()}, func(output io.Writer) (*pb.Segment, error) { return writePart(ctx, reader, parts[index], output) })
		}
		return err
	})
	if errors.Is(err, errExpired) {
		return false, nil
	}
	if len(parts) < 2 || err != nil {
		return false, err
	}
	return true, w.commitRewrite(ctx, current, parts[0], []clientv3.Op{newSegmentPut(parts[0]), newSegmentPut(parts[1])})
}

// describeParts returns fewer than two parts if the first trace is not before cutoff, or all are.
func describeParts(ctx context.Context, current *view, reader *segment.Reader, cutoff int64) (parts []*pb.Segment, err error) {
	info, tagChain := reader.Info(), current.head.GetStartTagChain()
	if info.GetFirstPosition() > current.head.GetStartPosition() {
		previous := current.findSegment(info.GetFirstPosition() - 1)
		if previous == nil {
			return nil, nil
		}
		tagChain = previous.GetTagChain()
	}
	err = reader.Scan(ctx, segment.Traces, info.GetFirstPosition(), info.GetEndPosition(), func(position uint64, record []byte) error {
		var trace pb.ArchivedTrace
		if err := layout.DecodeMessage(record, &trace); err != nil {
			return err
		}
		tag, start := trace.GetTag(), getRetentionStart(&trace, info)
		if len(parts) == 0 || len(parts) == 1 && parts[0].GetRetentionStart() < cutoff && start >= cutoff {
			part := proto.CloneOf(info)
			part.FirstPosition, part.RewriteNumber, part.MinTag, part.MaxTag = position, current.head.GetRewriteCount()+1, tag, tag
			if part.FirstRetentionStart, part.RetentionStart = start, start; part.WallTime != nil {
				part.WallTime = new(getWallTime(&trace))
			}
			parts = append(parts, part)
		}
		part := parts[len(parts)-1]
		tagChain = extendTagChain(tagChain, tag)
		part.EndPosition, part.TagChain = position+1, tagChain
		extendBounds(part, tag, start, getWallTime(&trace))
		return nil
	})
	return parts, err
}

func writePart(ctx context.Context, reader *segment.Reader, part *pb.Segment, output io.Writer) (*pb.Segment, error) {
	writer := segment.NewWriter(output)
	for _, stream := range listStreams(part.GetHasEvidence()) {
		if err := reader.Scan(ctx, stream, part.GetFirstPosition(), part.GetEndPosition(), func(_ uint64, record []byte) error {
			writer.Append(stream, record)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return writer.Finish(part)
}
