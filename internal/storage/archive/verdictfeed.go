package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	maxFeedPageSize = 256
	// FeedIdleInterval is the longest time for which VerdictFeed.ReadPage waits for a verdict.
	FeedIdleInterval = time.Second
)

// ErrForeignCursor is returned for a cursor of another cluster, or from before a restore or a vouch.
var ErrForeignCursor = errors.New("it is from another cluster, or from before a restore or a vouch")

// VerdictCursor is a point in the order of verdicts, which every controller can continue from. The reader has had each
// verdict that was stored up to Revision, and each of a trace before Position of the archive.
type VerdictCursor struct {
	ArchiveID, VouchCount, Position uint64
	Revision                        int64
}

// VerdictPage has decided traces, and the cursor after them.
type VerdictPage struct {
	Traces []*pb.Trace
	Cursor VerdictCursor
	// OmittedCount bounds the verdicts that are left out, because they have expired or have no intact copy.
	OmittedCount uint64
}

// VerdictFeed returns each verdict after a cursor at least once. While the controller's recentVerdicts reach back to the cursor,
// it repeats at most those of one entry of the log. Otherwise it reads the archive from the cursor's position, and then all decided
// traces in etcd, which repeats those that were not archived at the cursor. See journal/bulk-api.md.
type VerdictFeed struct {
	archive *Archive
	query   index.Query
	cursor  VerdictCursor
	// target is the view that the current pass reaches, or nil between passes.
	target *view
	// A pass reads the positions up to scanEnd, and then the traces of pending.
	scanEnd uint64
	pending []recentVerdict
	// quorumTime is when the last linearizable read started.
	quorumTime time.Time
}

// OpenVerdictFeed returns the feed of the verdicts after cursor, or after the call if that is nil. Of query it uses Tenant,
// Submitter and AllowedTenants.
func (a *Archive) OpenVerdictFeed(ctx context.Context, cursor *VerdictCursor, query index.Query) (*VerdictFeed, error) {
	feed := &VerdictFeed{archive: a, quorumTime: time.Now(), query: index.Query{Tenant: query.Tenant, Submitter: query.Submitter, AllowedTenants: query.AllowedTenants}}
	current, err := a.readView(ctx)
	if err != nil {
		return nil, err
	}
	vouchCount, err := a.store.ReadVouchCount(ctx)
	if err != nil {
		return nil, err
	}
	if feed.cursor = current.getCursor(vouchCount); cursor != nil {
		feed.cursor = *cursor
	}
	if feed.cursor.VouchCount != vouchCount {
		return nil, ErrForeignCursor
	}
	return feed, feed.startPass(current)
}

func (v *view) getCursor(vouchCount uint64) VerdictCursor {
	return VerdictCursor{ArchiveID: v.head.GetArchiveId(), VouchCount: vouchCount, Position: v.removedPosition, Revision: v.revision}
}

// startPass lists what lies between the cursor and target.
func (f *VerdictFeed) startPass(target *view) error {
	if f.cursor.ArchiveID != target.head.GetArchiveId() || f.cursor.Position > target.removedPosition || f.cursor.Revision > target.revision {
		return ErrForeignCursor
	}
	f.target, f.scanEnd, f.pending = target, f.cursor.Position, nil
	if entries, isComplete := target.recentVerdicts.listAfter(f.cursor.Revision); isComplete {
		for _, entry := range entries {
			if f.query.MatchesOwner(entry.tenant.Value(), entry.submitter.Value()) {
				f.pending = append(f.pending, entry)
			}
		}
		return nil
	}
	f.scanEnd = target.removedPosition
	target.traces.Scan(func(tag uint64, summary *index.Summary) bool {
		if summary.HasVerdict && (summary.IsRequestDamaged || f.query.MatchesOwner(summary.Tenant, summary.Submitter)) {
			f.pending = append(f.pending, recentVerdict{tag: tag})
		}
		return true
	})
	return nil
}

// ReadPage returns the next verdicts. The page may be empty; the first one never waits. Without a quorum it fails when ctx
// ends. After an error, the feed must not be used.
func (f *VerdictFeed) ReadPage(ctx context.Context) (page VerdictPage, err error) {
	if f.target == nil {
		err = f.waitForVerdicts(ctx)
	}
	switch {
	case err != nil:
	case f.cursor.Position < f.scanEnd:
		page, err = f.readArchived(ctx)
	case len(f.pending) > 0:
		page, err = f.readPending(ctx)
	}
	if err != nil {
		return VerdictPage{}, convertError(err)
	}
	if f.cursor.Position >= f.scanEnd && len(f.pending) == 0 {
		f.cursor, f.target = f.target.getCursor(f.cursor.VouchCount), nil
	}
	page.Cursor = f.cursor
	return page, nil
}

// waitForVerdicts starts the next pass once there is a new verdict. Once in FeedIdleInterval it reads a quorum's revision
// instead, so that a controller which is cut off does not look idle.
func (f *VerdictFeed) waitForVerdicts(ctx context.Context) error {
	waitContext, cancel := context.WithDeadline(ctx, f.quorumTime.Add(FeedIdleInterval))
	defer cancel()
	target, err := f.archive.view.waitUntil(waitContext, func(current *view) bool {
		entries, isComplete := current.recentVerdicts.listAfter(f.cursor.Revision)
		return current.head != nil && (len(entries) > 0 || !isComplete)
	})
	if err != nil {
		f.quorumTime = time.Now()
		if target, err = f.archive.readView(ctx); err != nil {
			return err
		}
	}
	return f.startPass(target)
}

func (f *VerdictFeed) readPending(ctx context.Context) (page VerdictPage, err error) {
	entries := make([]index.Entry, min(len(f.pending), maxFeedPageSize))
	isStored := make(map[uint64]bool, len(entries))
	for offset := range entries {
		entries[offset].Tag, isStored[f.pending[offset].tag] = f.pending[offset].tag, true
	}
	// The table in memory has these verdicts already, so the read may share an earlier quorum round.
	traces, _, err := f.archive.readPage(store.WithCallStart(ctx, f.quorumTime), f.target, &f.query, entries, isStored)
	if err != nil {
		return page, err
	}
	if f.pending = f.pending[len(traces):]; len(f.pending) > 0 {
		f.cursor.Revision = max(f.cursor.Revision, f.pending[0].revision-1)
	}
	for _, trace := range traces {
		if trace == nil {
			page.OmittedCount++
		} else if f.query.MatchesOwner(trace.GetTenant(), trace.GetSubmitter()) {
			page.Traces = append(page.Traces, trace)
		}
	}
	return page, nil
}

func (f *VerdictFeed) readArchived(ctx context.Context) (page VerdictPage, err error) {
	current, err := f.archive.waitForRevision(ctx, f.target.revision)
	if err != nil {
		return page, err
	}
	first := max(f.cursor.Position, min(current.head.GetStartPosition(), f.scanEnd))
	end := min(first+maxFeedPageSize, f.scanEnd)
	// A part may be passed twice, and an expired or lost one not at all.
	archived := make([]store.Record, end-first)
	if err := f.archive.scanPositions(ctx, current, first, end, func(reader *segment.Reader, partFirst, partEnd uint64) error {
		traces, err := readTraces(ctx, reader, partFirst, partEnd)
		for offset := 0; offset < len(traces) && err == nil; offset++ {
			archived[partFirst-first+uint64(offset)] = store.Record{Trace: traces[offset], IsEvidenceExpired: !reader.Info().GetHasEvidence()}
		}
		return err
	}, func(_, _ uint64) error {
		if f.archive.confirmLoss() != nil {
			return fmt.Errorf("%w: %w", store.ErrUnavailable, errLossUnconfirmed)
		}
		return nil
	}); err != nil {
		return page, fmt.Errorf("read the archive from position %d: %w", first, err)
	}
	archived = slices.DeleteFunc(archived, func(record store.Record) bool { return record.Trace == nil })
	page.OmittedCount, f.cursor.Position = end-f.cursor.Position-uint64(len(archived)), end
	for _, record := range archived {
		if trace, err := record.Decode(); err != nil {
			page.OmittedCount++
		} else if f.query.MatchesOwner(trace.GetTenant(), trace.GetSubmitter()) {
			page.Traces = append(page.Traces, trace)
		}
	}
	return page, nil
}
