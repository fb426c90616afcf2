package archive

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// foldTimeout bounds a read of old segments, for which new traces wait.
const foldTimeout = 5 * time.Second

// getFoldedPosition returns the position before which the traces of an index with state may lack their folded terms.
func getFoldedPosition(state *pb.IndexState) uint64 {
	if state != nil && state.FoldedPosition != nil {
		return state.GetFoldedPosition()
	}
	return state.GetEndPosition()
}

// getTermPosition is getFoldedPosition for the terms that release 0.3.0 did not write.
func getTermPosition(state *pb.IndexState) uint64 {
	if state != nil && state.TermPosition != nil {
		return state.GetTermPosition()
	}
	return state.GetEndPosition()
}

// addMissingTerms takes the newest traces that only an earlier release has indexed, and adds a second row for each that a filter
// could miss. Unlike a rebuild, that leaves the index in service.
func (w *indexer) addMissingTerms(ctx context.Context, current *view) (hasMore bool, err error) {
	state, start := proto.CloneOf(w.index.State()), current.head.GetStartPosition()
	end := getTermPosition(state)
	if end <= start || time.Now().Before(w.foldRetryTime) || objects.CheckFreeBytes(w.config.Directory, 0, w.config.MinFreeBytes) != nil {
		return false, nil
	}
	state.TermPosition = new(end - min(end-start, maxScanCount))
	state.FoldedPosition = new(min(getFoldedPosition(state), state.GetTermPosition()))
	var added []*index.Summary
	scanContext, cancel := context.WithTimeout(ctx, foldTimeout)
	defer cancel()
	err = w.scanPositions(scanContext, current, state.GetTermPosition(), end, func(reader *segment.Reader, first, end uint64) error {
		traces, err := readTraces(scanContext, reader, first, end)
		if err != nil {
			return err
		}
		for _, summary := range current.summarizeTraces(first, traces) {
			if summary.NeedsAddedTerms() && !summary.IsDamaged() {
				summary.IsRepeated, added = true, append(added, summary)
			}
		}
		return nil
	}, func(_, _ uint64) error { return nil })
	if err != nil {
		w.logger.Warn("cannot read old traces to add their terms to the index, and will try again", "error", err)
		w.foldRetryTime = time.Now().Add(gapIntervalCount * w.config.Interval)
		return false, nil
	}
	if _, err := w.index.MergeRuns(ctx, 0, index.SmallMergeRowCount, 0); err != nil {
		return false, err
	}
	return true, w.index.Add(added, state)
}
