package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// gapIntervalCount is the number of intervals between two attempts to read lost positions.
	gapIntervalCount  = 30
	indexMergeTimeout = time.Hour
)

var errDiverged = errors.New("the index has other traces than the manifest, as after etcd was rolled back")

// indexer is the only writer of the index.
type indexer struct {
	*Archive
	gapRetryTime, foldRetryTime time.Time
}

func (a *Archive) runIndexer(ctx context.Context) {
	worker := &indexer{Archive: a}
	for {
		current, err := a.view.waitUntil(ctx, func(current *view) bool { return current.head != nil })
		if err != nil {
			return
		}
		stepContext, cancel := context.WithTimeout(ctx, rewriteTimeout)
		hasMore, err := worker.step(stepContext, current)
		cancel()
		switch {
		case err != nil && ctx.Err() == nil:
			if a.indexingError.Swap(&failure{err.Error(), time.Now()}) == nil {
				a.logger.Warn("indexing the archive failed, and is retried", "error", err)
			}
			contexttime.Sleep(ctx, a.config.Interval/4)
			continue
		case !hasMore:
			idleContext, cancel := context.WithTimeout(ctx, a.config.Interval)
			_, _ = a.view.waitUntil(idleContext, func(next *view) bool { return next.head != current.head }) // It fails at the timeout.
			cancel()
		}
		a.indexingError.Store(nil)
	}
}

func (w *indexer) step(ctx context.Context, current *view) (hasMore bool, err error) {
	head, state := current.head, w.index.State()
	if err := w.index.CheckIntact(); err != nil {
		w.logger.Error("the archive's index is corrupt, and is rebuilt", "error", err)
		return true, w.resetIndex(head)
	}
	if state.GetArchiveId() != head.GetArchiveId() || state.GetEndPosition() > head.GetEndPosition() {
		return true, w.resetIndex(head)
	}
	if state.TermPosition == nil { // The newest traces get theirs before the first read.
		if hasMore, err := w.addMissingTerms(ctx, current); hasMore || err != nil {
			return hasMore, err
		}
	}
	if state.GetEndPosition() <= head.GetStartPosition() {
		if state.GetEndPosition() < head.GetStartPosition() || state.GetTagChain() != head.GetStartTagChain() {
			return true, w.resetIndex(head)
		}
		w.coverage.set(state)
	} else if err := w.confirmCoverage(current); err != nil {
		w.logger.Warn("the archive's index is rebuilt", "reason", err)
		return true, w.resetIndex(head)
	}
	// Removing goes first, because it frees space.
	if err := w.index.RemoveExpired(head); err != nil {
		return false, err
	}
	if state.GetEndPosition() == head.GetEndPosition() {
		if err := w.fillGaps(ctx, current); err != nil {
			return false, err
		}
		return w.addMissingTerms(ctx, current)
	}
	if err := objects.CheckFreeBytes(w.config.Directory, 0, w.config.MinFreeBytes/4); err != nil {
		return false, err
	}
	end := head.GetEndPosition()
	if info := current.findSegment(state.GetEndPosition()); info != nil {
		end = info.GetEndPosition()
	}
	return true, w.extendIndex(ctx, current, end)
}

func (w *indexer) resetIndex(head *pb.ArchiveHead) error {
	w.coverage.set(nil)
	if err := w.index.Reset(); err != nil {
		return fmt.Errorf("empty the index: %w", err)
	}
	return w.index.Add(nil, &pb.IndexState{
		ArchiveId: head.GetArchiveId(), EndPosition: head.GetStartPosition(), TagChain: head.GetStartTagChain(), FoldedPosition: new(uint64), TermPosition: new(uint64),
	})
}

// confirmCoverage lets reads use the index if it ends with a segment, and has the same tags as the manifest up to there.
func (w *indexer) confirmCoverage(current *view) error {
	state := w.index.State()
	if last := current.findSegment(state.GetEndPosition() - 1); last.GetEndPosition() == state.GetEndPosition() {
		if last.GetTagChain() != state.GetTagChain() {
			return errDiverged
		}
		w.coverage.set(state)
	} else if last == nil && state.GetEndPosition() == current.head.GetEndPosition() { // The manifest has lost its last entry.
		w.coverage.set(state)
	}
	return nil
}

// extendIndex indexes the positions up to end - 1.
func (w *indexer) extendIndex(ctx context.Context, current *view, end uint64) error {
	addPart := func(first, partEnd uint64, traces []*pb.ArchivedTrace, gap *pb.Segment) error {
		state := proto.CloneOf(w.index.State())
		if state.GetEndPosition() != first {
			return fmt.Errorf("the positions from %d to %d expired while they were indexed", state.GetEndPosition(), first-1)
		}
		state.EndPosition = partEnd
		for _, trace := range traces {
			state.TagChain = extendTagChain(state.GetTagChain(), trace.GetTag())
		}
		if gap != nil {
			state.Gaps = append(state.Gaps, gap)
		}
		// The chain cannot be computed across a gap.
		if last := current.findSegment(partEnd - 1); last != nil && len(state.GetGaps()) > 0 && state.Gaps[len(state.Gaps)-1].GetEndPosition() >= last.GetFirstPosition() {
			state.TagChain = last.GetTagChain()
		}
		return w.addSummaries(ctx, current, current.summarizeTraces(first, traces), state)
	}
	return w.scanPositions(ctx, current, w.index.State().GetEndPosition(), end, func(reader *segment.Reader, first, end uint64) error {
		traces, err := readTraces(ctx, reader, first, end)
		if err != nil {
			return err
		}
		return addPart(first, end, traces, nil)
	}, func(first, end uint64) error {
		if err := w.confirmLoss(); err != nil {
			return err
		}
		info := current.findSegment(first)
		return addPart(first, end, nil, &pb.Segment{FirstPosition: first, EndPosition: end, MinTag: info.GetMinTag(), MaxTag: info.GetMaxTag()})
	})
}

// summarizeRequest takes an encoded pb.StoredTrace. After an error, the summary is that of a damaged trace.
func summarizeRequest(tag uint64, encoded []byte) (*index.Summary, error) {
	var stored pb.StoredTrace
	if err := layout.DecodeMessage(encoded, &stored); err != nil {
		return &index.Summary{Tag: tag, IsRequestDamaged: true}, err
	}
	return index.Summarize(tag, &stored), nil
}

// summarizeTrace indexes what it can decode of a damaged trace.
func summarizeTrace(trace *pb.ArchivedTrace) *index.Summary {
	var verdict *pb.Verdict
	if !trace.GetIsDamaged() {
		verdict, _ = index.DecodeOutline(trace.GetVerdict()) // It is nil after an error.
	}
	summary, _ := summarizeRequest(trace.GetTag(), trace.GetTrace()) // The summary records the damage.
	index.AddVerdict(summary, trace.GetVerdictTime().AsTime(), verdict)
	return summary
}

// summarizeTraces decodes only the traces that have left etcd.
func (v *view) summarizeTraces(firstPosition uint64, traces []*pb.ArchivedTrace) []*index.Summary {
	summaries := make([]*index.Summary, len(traces))
	for offset, trace := range traces {
		if known, found := v.traces.Get(trace.GetTag()); found && known.HasVerdict {
			summaries[offset] = new(*known)
		} else {
			summaries[offset] = summarizeTrace(trace)
		}
		summaries[offset].Position = firstPosition + uint64(offset)
	}
	return summaries
}

// addSummaries also merges the small runs, so that they do not accumulate during a long merge or a rebuild.
func (w *indexer) addSummaries(ctx context.Context, current *view, summaries []*index.Summary, state *pb.IndexState) error {
	if _, err := w.index.MergeRuns(ctx, 0, index.SmallMergeRowCount, 0); err != nil {
		return err
	}
	// A trace is archived again if its segment was lost while it was still in etcd.
	if err := w.index.Read(current.head, 0, func(indexed *index.View) error {
		isAdded := map[uint64]bool{}
		for _, summary := range summaries {
			if len(summary.Incidents) > 0 {
				summary.IsRepeated, isAdded[summary.Tag] = isAdded[summary.Tag] || indexed.FindTag(summary.Tag) != nil, true
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return w.index.Add(summaries, state)
}

// runIndexMerges does the merges that would delay the indexer.
func (a *Archive) runIndexMerges(ctx context.Context) {
	a.repeat(ctx, "merge the index", a.config.Interval, indexMergeTimeout, func(ctx context.Context, _ *view) (bool, error) {
		return a.index.MergeRuns(ctx, index.SmallMergeRowCount+1, index.MaxRunRowCount, a.config.MinFreeBytes)
	})
}

// fillGaps indexes lost positions that have a copy again, and forgets those that have expired.
func (w *indexer) fillGaps(ctx context.Context, current *view) error {
	if time.Now().Before(w.gapRetryTime) {
		return nil
	}
	w.gapRetryTime = time.Now().Add(gapIntervalCount * w.config.Interval)
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	// narrowGap stores that the gap which ends at gapEnd now starts at first.
	narrowGap := func(gapEnd, first uint64, summaries []*index.Summary) error {
		state := proto.CloneOf(w.index.State())
		state.Gaps = slices.DeleteFunc(state.Gaps, func(gap *pb.Segment) bool {
			if gap.GetEndPosition() == gapEnd {
				gap.FirstPosition = first
			}
			return gap.GetFirstPosition() >= gap.GetEndPosition()
		})
		return w.addSummaries(ctx, current, summaries, state)
	}
	for _, gap := range w.index.State().GetGaps() {
		var err error
		if gap.GetEndPosition() <= current.head.GetStartPosition() {
			err = narrowGap(gap.GetEndPosition(), gap.GetEndPosition(), nil)
		} else {
			err = w.scanPositions(ctx, current, gap.GetFirstPosition(), gap.GetEndPosition(), func(reader *segment.Reader, first, end uint64) error {
				traces, err := readTraces(ctx, reader, first, end)
				if err != nil {
					return err
				}
				w.lostSegments.set(segment.FormatName(reader.Info()), false)
				return narrowGap(gap.GetEndPosition(), end, current.summarizeTraces(first, traces))
			}, func(_, _ uint64) error { return objects.ErrLost })
		}
		if err != nil && !errors.Is(err, objects.ErrLost) && !errors.Is(err, objects.ErrUnavailable) {
			return err
		}
	}
	return nil
}
