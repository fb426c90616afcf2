package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A request waits up to indexTimeout for the index, and not at all for one that lacks over maxAwaitedTraceCount traces.
	// The client then uses another controller.
	indexTimeout         = 2 * time.Second
	maxAwaitedTraceCount = 50_000
)

// hasRemovedTraces reports whether an index with state has every trace that is not in etcd at v.
func (v *view) hasRemovedTraces(state *pb.IndexState) bool {
	return state.GetArchiveId() == v.head.GetArchiveId() && state.GetEndPosition() >= v.removedPosition
}

// waitForIndex returns the state of the index once that completes current.
func (a *Archive) waitForIndex(ctx context.Context, current *view) (*pb.IndexState, error) {
	if state, _ := a.coverage.get(); state != nil && current.hasRemovedTraces(state) {
		return state, nil
	}
	countMissing := func() uint64 {
		return current.removedPosition - min(max(a.index.State().GetEndPosition(), current.head.GetStartPosition()), current.removedPosition)
	}
	if countMissing() <= maxAwaitedTraceCount {
		ctx, cancel := context.WithTimeout(ctx, indexTimeout)
		defer cancel()
		if state, err := a.coverage.waitUntil(ctx, current.hasRemovedTraces); err == nil {
			return state, nil
		}
	}
	return nil, fmt.Errorf("%w: controller %s is indexing the archive, with %d traces to go", store.ErrUnavailable, a.config.Name, countMissing())
}

// readIndex calls use with an index that has at least the traces that are not in etcd at current. It returns a view
// that has the segments of those in the index.
func (a *Archive) readIndex(ctx context.Context, current *view, use func(*index.View) error) (*view, *pb.IndexState, error) {
	state, err := a.waitForIndex(ctx, current)
	if err != nil {
		return nil, nil, err
	}
	if err := a.index.Read(current.head, state.GetEndPosition(), func(indexed *index.View) error {
		if len(state.GetGaps()) > 0 { // Some may have been filled since.
			state = &pb.IndexState{ArchiveId: state.GetArchiveId(), EndPosition: state.GetEndPosition(), Gaps: indexed.Gaps}
		}
		return use(indexed)
	}); err != nil {
		return nil, nil, convertError(err)
	}
	latest, err := a.waitForRevision(ctx, 0)
	return latest, state, err
}

// convertError reduces the errors of the archive's parts to those of package store.
func convertError(err error) error {
	switch {
	case errors.Is(err, objects.ErrLost):
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	case errors.Is(err, objects.ErrUnavailable), errors.Is(err, index.ErrStale), errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w: %w", store.ErrUnavailable, err)
	}
	return err
}

// CheckReady returns nil if the store and the index can serve, and this controller has its copies of the segments.
func (a *Archive) CheckReady(ctx context.Context) error {
	current, err := a.readView(ctx)
	if err == nil {
		_, err = a.waitForIndex(ctx, current)
	}
	return cmp.Or(err, a.checkCopies())
}

// getRecentView returns a view whose removed traces are all in the index, or nil, as when the quorum is lost. An archived
// trace never changes, so a read that finds one there need not wait for etcd. Any other result proves nothing.
func (a *Archive) getRecentView() *view {
	current, _ := a.view.get()
	state, _ := a.coverage.get()
	if current == nil || current.head == nil || state == nil || !current.hasRemovedTraces(state) || !a.store.HasRecentQuorum() {
		return nil
	}
	return current
}

// GetTrace is store.Store.GetTrace for all traces.
func (a *Archive) GetTrace(ctx context.Context, tag mark.Tag, includeEvidence bool) (*pb.Trace, error) {
	if current := a.getRecentView(); current != nil && !current.mayHaveTrace(tag) {
		if trace, err := a.getIndexedTrace(ctx, current, tag, includeEvidence); err == nil {
			return trace, nil
		}
	}
	if trace, err := a.store.GetTrace(ctx, tag, includeEvidence); !errors.Is(err, store.ErrNotFound) {
		return trace, err
	}
	return a.getArchivedTrace(ctx, tag, includeEvidence)
}

// mayHaveTrace is a guess. It is true for the traces of v, and for tags that are newer than the last segment.
func (v *view) mayHaveTrace(tag mark.Tag) bool {
	if _, found := v.traces.Get(uint64(tag)); found {
		return true
	}
	_, last, found := v.segments.Max()
	return !found || uint64(tag) > last.GetMaxTag()
}

// getArchivedTrace returns store.ErrNotFound rightly only after a read that did not find tag in etcd.
func (a *Archive) getArchivedTrace(ctx context.Context, tag mark.Tag, includeEvidence bool) (*pb.Trace, error) {
	var current *view
	var err error
	// The traces in memory are at least as recent as that read, so no second quorum round is needed.
	if revision := a.store.GetAppliedRevision(); revision > 0 {
		current, err = a.waitForRevision(ctx, revision)
	} else {
		current, err = a.readView(ctx)
	}
	if err != nil {
		return nil, err
	}
	return a.getIndexedTrace(ctx, current, tag, includeEvidence)
}

func (a *Archive) getIndexedTrace(ctx context.Context, current *view, tag mark.Tag, includeEvidence bool) (*pb.Trace, error) {
	var entry *index.Entry
	current, state, err := a.readIndex(ctx, current, func(indexed *index.View) error {
		entry = indexed.FindTag(uint64(tag))
		return nil
	})
	if err != nil {
		return nil, err
	}
	if entry != nil {
		if record, err := a.readRecord(ctx, current, *entry, includeEvidence); err == nil {
			return record.DecodeForCall(ctx)
		} else if !errors.Is(err, errExpired) {
			return nil, err
		}
	}
	id := traceid.Format(tag)
	switch {
	case slices.ContainsFunc(state.GetGaps(), func(gap *pb.Segment) bool { return gap.GetMinTag() <= uint64(tag) && uint64(tag) <= gap.GetMaxTag() }):
		return nil, fmt.Errorf("%w: trace %s may be in a segment of the archive that has no intact copy", store.ErrDamaged, id)
	case entry != nil || current.head.GetMinExpiredTag() <= uint64(tag) && uint64(tag) <= current.head.GetMaxExpiredTag():
		return nil, fmt.Errorf("trace %s has expired, because verdicts are kept for %s: %w", id, formatRetention(a.config.Retention), store.ErrNotFound)
	}
	return nil, fmt.Errorf("trace %s: %w", id, store.ErrNotFound)
}

func formatRetention(retention time.Duration) string {
	const day = 24 * time.Hour
	if retention > day && retention%day == 0 {
		return fmt.Sprintf("%d days", retention/day)
	}
	return retention.String()
}

// readRecord returns errExpired for a trace that has just expired.
func (a *Archive) readRecord(ctx context.Context, current *view, entry index.Entry, includeEvidence bool) (found store.Record, err error) {
	position := entry.Position
	err = a.useSegment(ctx, current, position, func(reader *segment.Reader) error {
		found.IsEvidenceExpired = !reader.Info().GetHasEvidence()
		if includeEvidence && !found.IsEvidenceExpired {
			return scanRecords(ctx, reader, position, position+1, func(_ uint64, record store.Record) error {
				found = record
				return nil
			})
		}
		traces, err := readTraces(ctx, reader, position, position+1)
		if err == nil {
			found.Trace = traces[0]
		}
		return err
	})
	if err == nil && found.Trace.GetTag() != entry.Tag {
		err = fmt.Errorf("%w: position %d has tag %d", index.ErrStale, position, found.Trace.GetTag())
	}
	if err != nil {
		return found, fmt.Errorf("trace %s: %w", traceid.Format(mark.Tag(entry.Tag)), convertError(err))
	}
	return found, nil
}
