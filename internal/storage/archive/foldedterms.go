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

// addFoldedTerms takes the newest traces that only release 0.2.0 has indexed, and adds a second row for each that a filter
// could miss. Unlike a rebuild, that leaves the index in service.
func (w *indexer) addFoldedTerms(ctx context.Context, current *view) (hasMore bool, err error) {
	state, start := proto.CloneOf(w.index.State()), current.head.GetStartPosition()
	end := getFoldedPosition(state)
	if end <= start || time.Now().Before(w.foldRetryTime) || objects.CheckFreeBytes(w.config.Directory, 0, w.config.MinFreeBytes) != nil {
		return false, nil
	}
	state.FoldedPosition = new(end - min(end-start, maxScanCount))
	var added []*index.Summary
	scanContext, cancel := context.WithTimeout(ctx, foldTimeout)
	defer cancel()
	err = w.scanPositions(scanContext, current, state.GetFoldedPosition(), end, func(reader *segment.Reader, first, end uint64) error {
		traces, err := readTraces(scanContext, reader, first, end)
		if err != nil {
			return err
		}
		for _, summary := range current.summarizeTraces(first, traces) {
			if summary.NeedsFoldedTerms() && !summary.IsDamaged() {
				summary.IsRepeated, added = true, append(added, summary)
			}
		}
		return nil
	}, func(_, _ uint64) error { return nil })
	if err != nil {
		w.logger.Warn("cannot read old traces to index their names in any letter case, and will try again", "error", err)
		w.foldRetryTime = time.Now().Add(gapIntervalCount * w.config.Interval)
		return false, nil
	}
	if _, err := w.index.MergeRuns(ctx, 0, index.SmallMergeRowCount, 0); err != nil {
		return false, err
	}
	return true, w.index.Add(added, state)
}
