package archive

import (
	"context"
	"errors"
	"io"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A substitute is a file that the manifest does not list, and that has the positions of a missing segment. After the store
// has been rolled back, as by vouching for an old disk, the manifest lists segments that have since been merged into one.

var errOtherTraces = errors.New("the file has other traces at these positions")

// listSubstitutes returns the substitutes for info that rebuildSegment has not rejected.
func (a *Archive) listSubstitutes(ctx context.Context, info *pb.Segment) (substitutes []objects.Object, err error) {
	files, err := a.listFiles(ctx)
	name := segment.FormatName(info)
	for _, file := range files {
		if file.Name == name {
			continue
		}
		if named, isValid := segment.ParseName(file.Name); isValid && named.GetArchiveId() == info.GetArchiveId() &&
			named.GetFirstPosition() <= info.GetFirstPosition() && named.GetEndPosition() >= info.GetEndPosition() {
			if _, isRejected := a.rejectedSubstitutes.Load(substitution{name, file}); !isRejected {
				substitutes = append(substitutes, file)
			}
		}
	}
	return substitutes, err
}

type substitution struct {
	segmentName string
	file        objects.Object
}

// runRebuilds runs on every controller, because only the one that has read a segment knows that it is missing.
func (a *Archive) runRebuilds(ctx context.Context) {
	a.repeat(ctx, "rebuild missing segments", a.config.Interval/4, rewriteTimeout, func(ctx context.Context, current *view) (hasMore bool, err error) {
		for _, name := range a.replaceableSegments.list() {
			if named, _ := segment.ParseName(name); current.hasSegment(named) {
				return true, a.rebuildSegment(ctx, current, current.findSegment(named.GetFirstPosition()))
			}
			a.replaceableSegments.set(name, false)
		}
		return false, nil
	})
}

// rebuildSegment replaces info by its part of the first substitute, or rejects that.
func (a *Archive) rebuildSegment(ctx context.Context, current *view, info *pb.Segment) error {
	name := segment.FormatName(info)
	files, err := a.listSubstitutes(ctx, info)
	if err != nil || len(files) == 0 {
		a.replaceableSegments.set(name, err != nil)
		return err
	}
	reader, err := segment.OpenUnlisted(ctx, a.files, files[0].Name, files[0].Size)
	var rebuilt *pb.Segment
	if err == nil {
		rebuilt, err = a.storeRewritten(ctx, current, requiredSpace{byteCount: info.GetSize()}, func(output io.Writer) (*pb.Segment, error) {
			if err := verifySubstitute(ctx, current, info, reader); err != nil {
				return nil, err
			}
			part := proto.CloneOf(info)
			part.RewriteNumber, part.HasEvidence = current.head.GetRewriteCount()+1, info.GetHasEvidence() && reader.Info().GetHasEvidence()
			return writePart(ctx, reader, part, output)
		})
	}
	if errors.Is(err, errOtherTraces) || isUnreadable(err) {
		a.rejectedSubstitutes.Store(substitution{name, files[0]}, nil)
		return nil
	}
	if err != nil {
		return err
	}
	a.logger.Warn("a missing segment is rebuilt", "segment", name, "source", files[0].Name)
	return a.commitRewrite(ctx, current, rebuilt, []clientv3.Op{newSegmentPut(rebuilt)})
}

// isUnreadable reports whether err shows that a part of a file has no intact copy.
func isUnreadable(err error) bool {
	return errors.Is(err, objects.ErrLost) || errors.Is(err, segment.ErrCorrupt) && !errors.Is(err, objects.ErrUnavailable)
}

// verifySubstitute returns errOtherTraces unless reader has the traces of info at its positions. A file from before a
// rollback may have the same tags for earlier traces.
func verifySubstitute(ctx context.Context, current *view, info *pb.Segment, reader *segment.Reader) error {
	first, end, chain := info.GetFirstPosition(), info.GetEndPosition(), current.head.GetStartTagChain()
	if previous := current.findSegment(first - 1); previous != nil {
		chain = previous.GetTagChain()
	}
	var retentionStart int64
	if err := reader.Scan(ctx, segment.Traces, first, end, func(_ uint64, record []byte) error {
		var trace pb.ArchivedTrace
		if proto.Unmarshal(record, &trace) != nil {
			return errOtherTraces
		}
		chain, retentionStart = extendTagChain(chain, trace.GetTag()), max(retentionStart, getRetentionStart(&trace, info))
		return nil
	}); err != nil {
		return err
	}
	if chain != info.GetTagChain() || retentionStart != info.GetRetentionStart() {
		return errOtherTraces
	}
	return nil
}
