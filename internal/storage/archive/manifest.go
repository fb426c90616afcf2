package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func formatSegmentKey(position uint64) string {
	return layout.SegmentPrefix + layout.EncodeUint64(position)
}

func newSegmentPut(info *pb.Segment) clientv3.Op {
	return clientv3.OpPut(formatSegmentKey(info.GetFirstPosition()), layout.EncodeMessage(info))
}

// extendTagChain returns the pb.Segment.TagChain of a log after tag is appended to it.
func extendTagChain(chain, tag uint64) uint64 {
	var encoded [16]byte
	binary.BigEndian.PutUint64(encoded[:], chain)
	binary.BigEndian.PutUint64(encoded[8:], tag)
	return xxhash.Sum64(encoded[:])
}

// newManifestPuts returns the writes of a manifest whose traces are all removed from etcd, apart from its segments.
func newManifestPuts(head *pb.ArchiveHead) []clientv3.Op {
	return []clientv3.Op{
		clientv3.OpPut(layout.ArchiveHeadKey, layout.EncodeMessage(head)),
		clientv3.OpPut(layout.RemovedPositionKey, layout.EncodeRemovedPosition(head.GetEndPosition(), head.GetArchiveId())),
	}
}

// initializeManifest gives a new store, or one from before the archive, an empty manifest.
func (a *Archive) initializeManifest(ctx context.Context) error {
	response, err := a.store.Read(ctx, clientv3.OpGet(layout.TagSpaceKey))
	if err != nil {
		return err
	}
	encodedSpace, space := kv.GetValue(response.Responses[0]), &pb.StoredTagSpace{}
	if err := layout.DecodeMessage(encodedSpace, space); err != nil {
		return err
	}
	_, err = a.store.WriteIf(ctx, kv.InteractiveWrite,
		[]clientv3.Cmp{kv.CompareAbsent(layout.ArchiveHeadKey), kv.CompareValue(layout.TagSpaceKey, string(encodedSpace))},
		newManifestPuts(&pb.ArchiveHead{ArchiveId: space.GetBase()}))
	return err
}

// changeManifest commits the operations and the head that change makes from a view and a copy of its head, and
// returns a later view. change returns nil if it no longer applies, as when another copy of the request was committed.
func (a *Archive) changeManifest(ctx context.Context, current *view, change func(*view, *pb.ArchiveHead) []clientv3.Op) (*view, error) {
	for archiveID := current.head.GetArchiveId(); current.head.GetArchiveId() == archiveID; {
		head := proto.CloneOf(current.head)
		operations := change(current, head)
		if operations == nil {
			break
		}
		operations = append(operations, clientv3.OpPut(layout.ArchiveHeadKey, layout.EncodeMessage(head)))
		response, err := a.store.Transact(ctx, kv.InteractiveWrite, clientv3.OpTxn([]clientv3.Cmp{current.compareHead()}, operations, nil))
		if err == nil {
			current, err = a.waitForRevision(ctx, response.Header.Revision)
		}
		if err != nil || response.Responses[0].GetResponseTxn().GetSucceeded() {
			return current, err
		}
	}
	return current, nil
}

// compareHead holds while the manifest is that of v. No value of the head recurs, even across restores.
func (v *view) compareHead() clientv3.Cmp {
	return kv.CompareValue(layout.ArchiveHeadKey, v.encodedHead)
}

// isGarbage reports whether name is a file of this archive that no manifest from v on can list. sweeper decides whether it
// can be removed. Files of other archives are left to survivorExpirer: a restore may need them.
func (v *view) isGarbage(name string) bool {
	file, isValid := segment.ParseName(name)
	if !isValid || file.GetArchiveId() != v.head.GetArchiveId() || v.hasSegment(file) {
		return false
	}
	if !v.coversPositions(file) { // The entry that lists it may have been lost.
		return false
	}
	if file.GetRewriteNumber() > 0 {
		return file.GetRewriteNumber() <= v.head.GetRewriteCount()
	}
	return file.GetFirstPosition() < v.head.GetEndPosition()
}

// coversPositions reports whether each position of file has expired, is in a segment of v, or does not exist yet.
func (v *view) coversPositions(file *pb.Segment) bool {
	for position := max(file.GetFirstPosition(), v.head.GetStartPosition()); position < min(file.GetEndPosition(), v.head.GetEndPosition()); {
		info := v.findSegment(position)
		if info == nil {
			return false
		}
		position = info.GetEndPosition()
	}
	return true
}

func (v *view) hasSegment(file *pb.Segment) bool {
	info := v.findSegment(file.GetFirstPosition())
	return info != nil && segment.FormatName(info) == segment.FormatName(file)
}

var errExpired = errors.New("the position has expired")

// confirmLoss returns objects.ErrLost until reads have found no intact copy for lossIntervalCount intervals. Until then
// the controller rather serves nothing than do without traces whose file may be copied back.
func (a *Archive) confirmLoss() error {
	now, timeout := time.Now(), lossIntervalCount*a.config.Interval
	a.lossMutex.Lock()
	defer a.lossMutex.Unlock()
	if now.Sub(a.lastLossTime) > timeout {
		a.firstLossTime = now
	}
	if a.lastLossTime = now; now.Sub(a.firstLossTime) < timeout {
		return fmt.Errorf("a segment is not found: %w", objects.ErrLost)
	}
	return nil
}

// useSegment calls use with the segment that has position. If that fails and the segment has been rewritten meanwhile,
// it calls use again with the new one. It returns errExpired if there is none, and objects.ErrLost only for a segment
// that the manifest still lists, and whose loss checkLoss confirms.
func (a *Archive) useSegment(ctx context.Context, current *view, position uint64, use func(*segment.Reader) error) error {
	_, err := a.useLatestSegment(ctx, current, position, use)
	return err
}

// useLatestSegment is useSegment that also returns the view to which errExpired or objects.ErrLost applies.
func (a *Archive) useLatestSegment(ctx context.Context, current *view, position uint64, use func(*segment.Reader) error) (*view, error) {
	for archiveID := current.head.GetArchiveId(); ; {
		info := current.findSegment(position)
		switch {
		case current.head.GetArchiveId() != archiveID:
			return current, fmt.Errorf("%w: it was restored during the read", kv.ErrUnavailable)
		case position < current.head.GetStartPosition():
			return current, errExpired
		case info == nil:
			return current, fmt.Errorf("%w: the manifest has no segment for position %d", objects.ErrLost, position)
		}
		name := segment.FormatName(info)
		reader, err := a.openSegment(ctx, name, info)
		if err == nil {
			err = use(reader)
		}
		if !errors.Is(err, objects.ErrLost) && !errors.Is(err, objects.ErrUnavailable) {
			return current, err
		}
		var readErr error
		if current, readErr = a.readView(ctx); readErr != nil {
			return current, readErr
		}
		if !current.hasSegment(info) {
			continue
		}
		if errors.Is(err, objects.ErrLost) {
			if err := a.checkLoss(ctx, current, info); err != nil {
				return current, err
			}
			if a.lostSegments.set(name, true) {
				a.logger.Error("a segment of the archive has no intact copy", "segment", name, "error", err)
			}
		}
		return current, err
	}
}

func (a *Archive) openSegment(ctx context.Context, name string, info *pb.Segment) (*segment.Reader, error) {
	if reader, isCached := a.readers.Get(name); isCached {
		return reader, nil
	}
	reader, err := segment.Open(ctx, lossRecorder{a}, info)
	if err == nil {
		a.readers.Add(name, reader)
	}
	return reader, err
}

// scanPositions calls scan for consecutive parts of the positions from first to end - 1, each within one segment and of
// at most maxScanCount positions. A part that fails may be passed again. It skips expired positions, and passes those
// without an intact copy to skipLost.
func (a *Archive) scanPositions(
	ctx context.Context, current *view, first, end uint64, scan func(reader *segment.Reader, first, end uint64) error, skipLost func(first, end uint64) error,
) error {
	// narrowEnd is the end of a part that had a lost block. Up to there, a part is one block.
	for narrowEnd := first; first < end; {
		partEnd, isOpen := current.findPartEnd(first, end), false
		usedView, err := a.useLatestSegment(ctx, current, first, func(reader *segment.Reader) error {
			if isOpen, partEnd = true, min(partEnd, first+maxScanCount, reader.Info().GetEndPosition()); first < narrowEnd {
				partEnd = min(partEnd, reader.GetBlockEnd(segment.Traces, first))
			}
			return scan(reader, first, partEnd)
		})
		if usedView != nil { // After a split, an expiry or a loss applies only to the part that has first.
			partEnd = usedView.findPartEnd(first, partEnd)
		}
		switch {
		case errors.Is(err, objects.ErrLost) && isOpen && first >= narrowEnd:
			narrowEnd = partEnd
			continue
		case errors.Is(err, objects.ErrLost):
			err = skipLost(first, partEnd)
		case errors.Is(err, errExpired):
			err = nil
		}
		if err != nil {
			return err
		}
		if latest, _ := a.view.get(); latest != nil && latest.revision > current.revision && latest.head.GetArchiveId() == current.head.GetArchiveId() {
			current = latest
		}
		first = partEnd
	}
	return nil
}

// findPartEnd returns the end, at most maxEnd, of the segment, the expired positions or the gap in the manifest that has position.
func (v *view) findPartEnd(position, maxEnd uint64) uint64 {
	if position < v.head.GetStartPosition() {
		return min(maxEnd, v.head.GetStartPosition())
	}
	if info := v.findSegment(position); info != nil {
		return min(maxEnd, info.GetEndPosition())
	}
	v.segments.Ascend(position, func(next uint64, _ *pb.Segment) bool {
		maxEnd = min(maxEnd, next)
		return false
	})
	return maxEnd
}

// maxScanCount bounds the traces that a sequential read holds in memory.
const maxScanCount = 4096

// readTraces returns the records of the positions from first to end - 1.
func readTraces(ctx context.Context, reader *segment.Reader, first, end uint64) (traces []*pb.ArchivedTrace, err error) {
	err = reader.Scan(ctx, segment.Traces, first, end, func(_ uint64, record []byte) error {
		traces = append(traces, &pb.ArchivedTrace{})
		return layout.DecodeMessage(record, traces[len(traces)-1])
	})
	return traces, err
}
