package archive

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// parallelReadCount bounds the reads of segments for one list. Those of a bucket each take a round trip.
const parallelReadCount = 16

// Query selects the traces of a list.
type Query struct {
	index.Query
	// WaitingTags has running traces that pass the filter SwitchID although no verdict names that switch.
	WaitingTags []mark.Tag
	// Limit is the page size. It must be positive.
	Limit int
}

// ListTraces returns a page of traces in descending order of tag, and the BeforeTag of the next page, or 0 after the
// last one. A page before the last may be short. If it leaves out a trace that cannot be decoded or has no intact copy,
// it returns the rest and an *IncompleteError.
func (a *Archive) ListTraces(ctx context.Context, query Query) (traces []*pb.Trace, next mark.Tag, err error) {
	current, err := a.readView(ctx)
	if err != nil {
		return nil, 0, err
	}
	// The index has times in microseconds, so it selects a superset of the period.
	until := query.Until
	if !until.IsZero() {
		query.Until = until.Add(time.Microsecond - 1).Truncate(time.Microsecond)
	}
	page, damagedCount := current.selectTraces(&query)
	since := slices.MaxFunc([]time.Time{query.Since, query.VerdictSince}, time.Time.Compare)
	isStored := make(map[uint64]bool, len(page))
	for _, entry := range page {
		isStored[entry.Tag] = true
	}
	var state *pb.IndexState
	if !query.RunningOnly {
		query.FoldedPosition, query.TermPosition = getFoldedPosition(a.index.State()), getTermPosition(a.index.State())
		if current, state, err = a.readIndex(ctx, current, func(indexed *index.View) error {
			archived, err := indexed.List(ctx, &query.Query, query.Limit+1)
			var firstTag uint64
			if len(archived) > query.Limit {
				firstTag = archived[query.Limit].Tag + 1
			}
			damagedCount += indexed.CountDamaged(since, firstTag, query.BeforeTag-1)
			page = append(page, slices.DeleteFunc(archived, func(entry index.Entry) bool { return isStored[entry.Tag] })...)
			return err
		}); err != nil {
			return nil, 0, err
		}
	}
	slices.SortFunc(page, func(a, b index.Entry) int { return cmp.Compare(b.Tag, a.Tag) })
	if len(page) > query.Limit {
		page, next = page[:query.Limit], mark.Tag(page[query.Limit].Tag+1)
	}
	traces, omittedCount, err := a.readPage(ctx, current, &query.Query, page, isStored)
	if err != nil {
		return nil, 0, err
	}
	if len(traces) < len(page) {
		next = mark.Tag(page[len(traces)].Tag + 1)
	}
	// A filter cannot select a damaged trace, so readPage meets it only in a list without one.
	omittedCount = max(omittedCount, damagedCount) + current.countUnindexed(state, since, uint64(next), query.BeforeTag-1)
	traces = slices.DeleteFunc(traces, func(trace *pb.Trace) bool {
		submitTime := trace.GetSubmitTime().AsTime()
		return trace == nil || query.RunningOnly && trace.GetVerdict() != nil || submitTime.Before(query.Since) || !until.IsZero() && !submitTime.Before(until)
	})
	return traces, next, newIncompleteError(omittedCount)
}

// selectTraces returns the newest traces in etcd that match query, one more than its limit. They have no position.
// damagedCount is the number of damaged traces that it has passed.
func (v *view) selectTraces(query *Query) (entries []index.Entry, damagedCount uint64) {
	isWaiting := make(map[uint64]bool, len(query.WaitingTags))
	for _, tag := range query.WaitingTags {
		isWaiting[uint64(tag)] = true
	}
	anySwitch := query.Query
	anySwitch.SwitchID = ""
	v.traces.Descend(query.BeforeTag-1, func(tag uint64, summary *index.Summary) bool {
		if summary.IsDamaged() && (!query.RunningOnly || !summary.HasVerdict) {
			damagedCount++
		}
		if query.Matches(summary) || len(isWaiting) > 0 && isWaiting[tag] && !summary.HasVerdict && anySwitch.Matches(summary) {
			entries = append(entries, index.Entry{Tag: tag})
		}
		return len(entries) <= query.Limit
	})
	return entries, damagedCount
}

// readPage returns a trace, or nil, for each of page, and the number of damaged ones. It starts no read after half of the
// time until the deadline of ctx, and then returns only the first part of page: a slow bucket would fail every attempt.
func (a *Archive) readPage(ctx context.Context, current *view, query *index.Query, page []index.Entry, isStored map[uint64]bool) ([]*pb.Trace, uint64, error) {
	var storedTags []mark.Tag
	for _, entry := range page {
		if isStored[entry.Tag] {
			storedTags = append(storedTags, mark.Tag(entry.Tag))
		}
	}
	records := make(map[uint64]store.Record, len(storedTags))
	if err := a.store.ScanRecords(ctx, storedTags, false, func(record store.Record) bool {
		records[record.Trace.GetTag()] = record
		return true
	}); err != nil {
		return nil, 0, err
	}
	readTrace := func(ctx context.Context, entry index.Entry) (*pb.Trace, error) {
		record, found := records[entry.Tag]
		var err error
		if !found && isStored[entry.Tag] { // It has been removed from etcd since the view.
			return a.getArchivedTrace(ctx, mark.Tag(entry.Tag), false)
		} else if !found {
			if record, err = a.readRecord(ctx, current, entry, false); err != nil {
				return nil, err
			}
			if !query.Matches(summarizeTrace(record.Trace)) { // The index compares only hashes.
				return nil, nil
			}
		}
		return record.Decode()
	}
	traces := make([]*pb.Trace, len(page))
	var damagedCount atomic.Uint64
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelReadCount)
	startTime := time.Now()
	for offset, entry := range page {
		if deadline, isSet := ctx.Deadline(); isSet && offset > 0 && time.Until(deadline) < time.Since(startTime) {
			traces = traces[:offset]
			break
		}
		result := &traces[offset]
		group.Go(func() (err error) {
			if *result, err = readTrace(groupContext, entry); errors.Is(err, store.ErrDamaged) {
				damagedCount.Add(1)
				a.logger.Warn("a trace is left out of a list", "error", err)
			} else if !errors.Is(err, store.ErrNotFound) && !errors.Is(err, errExpired) {
				return err
			}
			return nil
		})
	}
	err := group.Wait()
	return traces, damagedCount.Load(), err
}

// ListIncidents groups the verdicts from since on, and returns the limit groups with the most traces. allowedTenants is
// as in index.Query. If the index lacks traces of the period, it returns the groups of the rest and an *IncompleteError.
func (a *Archive) ListIncidents(ctx context.Context, since time.Time, allowedTenants []string, limit int) ([]*pb.Incident, error) {
	return a.listIncidents(ctx, index.IncidentQuery{Since: since, AllowedTenants: allowedTenants, Limit: limit})
}

// ListGroupedIncidents is ListIncidents with index.IncidentQuery.GroupFindings, which may be called more than once.
func (a *Archive) ListGroupedIncidents(
	ctx context.Context, since time.Time, allowedTenants []string, groupFindings func([]*index.Finding) []index.Row,
) ([]*pb.Incident, error) {
	return a.listIncidents(ctx, index.IncidentQuery{Since: since, AllowedTenants: allowedTenants, GroupFindings: groupFindings})
}

// listIncidents sets the fields of query that describe the state of a.
func (a *Archive) listIncidents(ctx context.Context, query index.IncidentQuery) (incidents []*pb.Incident, err error) {
	release, err := kv.AcquireSlot(ctx, a.incidentSlots)
	if err != nil {
		return nil, err
	}
	defer release()
	current, err := a.readView(ctx)
	if err != nil {
		return nil, err
	}
	query.RemovedPosition = current.removedPosition
	query.IsFinished = func(tag uint64) bool {
		_, isFinished := current.finishedTags.Get(tag)
		return isFinished
	}
	query.FormatID = func(tag uint64) string { return a.store.FormatID(mark.Tag(tag)) }
	var damagedCount uint64
	current.traces.Reverse(func(_ uint64, summary *index.Summary) bool {
		if len(summary.Incidents) > 0 {
			query.Unarchived = append(query.Unarchived, summary)
		} else if summary.IsDamaged() {
			damagedCount++
		}
		return true
	})
	latest, state, err := a.readIndex(ctx, current, func(indexed *index.View) (err error) {
		damagedCount += indexed.CountDamaged(query.Since, 0, math.MaxUint64)
		incidents, err = indexed.ListIncidents(ctx, query)
		return err
	})
	if err != nil {
		return nil, err
	}
	return incidents, newIncompleteError(damagedCount + latest.countUnindexed(state, query.Since, 0, math.MaxUint64))
}
