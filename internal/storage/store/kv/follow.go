package kv

import (
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

// progressInterval is how often a live watch receives a response, so that silence means a stall.
const progressInterval = 500 * time.Millisecond

// watchStallTimeout is how long a watch may be silent although its endpoint answers probes. A paused or cut-off
// endpoint is left much sooner, by the probes.
const watchStallTimeout = 4 * progressInterval

// Follower receives the content of a key range. Its methods are called sequentially.
type Follower struct {
	Keys layout.KeyRange
	// Replace receives the whole range: first, and again whenever changes were missed.
	Replace func(snapshot []*mvccpb.KeyValue)
	// Load is called instead of Replace, if it is set, to read the state at revision by itself.
	Load func(ctx context.Context, revision int64) error
	// Apply receives each later change, in the order of revisions.
	Apply func(event *clientv3.Event)
	// Advance, if it is set, receives a revision up to which Apply has had every change. A value in ProgressRequests
	// asks for the current one.
	Advance          func(revision int64)
	ProgressRequests <-chan struct{}
	// NeedsReload, if it is set, is asked after Advance whether to start again with the whole range.
	NeedsReload func() bool
}

// Follow runs until ctx ends or the store is closed.
func (db *DB) Follow(ctx context.Context, target Follower) error {
	for {
		lifetimeCount := db.router.getRoute().lifetimeCount
		revision, err := db.sendSnapshot(ctx, target)
		if errors.Is(err, rpctypes.ErrCompacted) {
			db.logger.Warn("etcd was compacted during a listing, which starts again", "prefix", target.Keys.Start)
		} else if err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrRestoreIncomplete) {
			db.logger.Warn("store listing failed", "prefix", target.Keys.Start, "error", err)
			contexttime.Sleep(ctx, SlowHedgeDelay)
		}
		for resumable := err == nil; resumable; {
			route := db.router.getRoute()
			if route.lifetimeCount != lifetimeCount || db.router.ctx.Err() != nil || ctx.Err() != nil {
				break
			}
			revision, resumable = db.sendChanges(ctx, route, target, revision)
		}
		if !contexttime.Sleep(ctx, errorRetryDelay) {
			return ctx.Err()
		}
		if db.router.ctx.Err() != nil {
			return ErrClosed
		}
	}
}

func (db *DB) sendSnapshot(ctx context.Context, target Follower) (revision int64, err error) {
	response, err := db.Read(ctx)
	if err != nil {
		return 0, err
	}
	defer db.PinRevision(response.Header.Revision)()
	if target.Load != nil {
		return response.Header.Revision, target.Load(ctx, response.Header.Revision)
	}
	var snapshot []*mvccpb.KeyValue
	if err := db.ScanRange(ctx, target.Keys, response.Header.Revision, func(entry *mvccpb.KeyValue) error {
		snapshot = append(snapshot, entry)
		return nil
	}); err != nil {
		return 0, err
	}
	target.Replace(snapshot)
	return response.Header.Revision, nil
}

// sendChanges watches on route until that fails or is replaced. It returns the revision up to which target has all
// changes, and whether another watch can resume from there.
func (db *DB) sendChanges(ctx context.Context, route *route, target Follower, revision int64) (int64, bool) {
	// Each watch has its own Watcher, and so its own stream. On a shared stream, a progress notification that was computed
	// before this watch existed can reach it ahead of its events, and a resumption would skip those. Also, a progress
	// request that meets the end of its stream opens a new one, which only Close ends.
	watcher := clientv3.NewWatchFromWatchClient(route.endpoint.watchClient, db.router.client)
	defer watcher.Close()
	ctx, cancel := context.WithCancel(ctx)
	var requester sync.WaitGroup
	defer requester.Wait()
	defer cancel()
	defer context.AfterFunc(route.ctx, cancel)()
	stallTimer := time.AfterFunc(watchStallTimeout, func() {
		db.router.failOver(route.endpoint, db.router.getNextEndpoint(route.endpoint))
		cancel()
	})
	defer stallTimer.Stop()
	// An old etcd sends progress ahead of events. Each revision has an event, so a watch of all keys needs no progress.
	keys, hasOrderedProgress := target.Keys, route.endpoint.hasOrderedProgress(ctx)
	if !hasOrderedProgress {
		keys = layout.KeyRange{Start: "\x00", End: "\x00"}
	}
	// The watch starts at revision and not after it: etcd sends no progress to a watch that starts in the future.
	responses := watcher.Watch(ctx, keys.Start, clientv3.WithRange(keys.End), clientv3.WithRev(revision))
	requester.Go(func() {
		for ticks := time.Tick(progressInterval); ; {
			select {
			case <-ticks:
			case <-target.ProgressRequests:
			case <-ctx.Done():
				return
			}
			_ = watcher.RequestProgress(ctx) // A failure shows as a stall.
		}
	})
	for response := range responses {
		if response.CompactRevision != 0 {
			return revision, false
		}
		stallTimer.Stop()
		if err := response.Err(); err != nil && !hasOrderedProgress && ctx.Err() == nil {
			db.logger.Error("cannot watch all keys, which is necessary with etcd before 3.4.31 or 3.5.13", "error", err)
			contexttime.Sleep(ctx, SlowHedgeDelay)
		}
		events, nextRevision, isContiguous := selectEvents(response.Events, target.Keys, revision)
		if !hasOrderedProgress && !isContiguous { // clientv3 has reconnected, and resumed after a progress notification.
			break
		}
		events, err := db.verifyEvents(ctx, events, revision)
		if err != nil {
			return revision, false
		}
		for _, event := range events {
			target.Apply(event)
		}
		if revision = nextRevision; response.IsProgressNotify() && hasOrderedProgress {
			revision = max(revision, response.Header.GetRevision())
		}
		if target.Advance != nil {
			target.Advance(revision)
		}
		if target.NeedsReload != nil && target.NeedsReload() {
			return revision, false
		}
		stallTimer.Reset(watchStallTimeout)
	}
	contexttime.Sleep(ctx, errorRetryDelay) // Returns at once unless the watch itself failed.
	return revision, true
}

// selectEvents returns the events of keys, the highest of revision and those of all events, and whether each revision up
// to that has an event.
func selectEvents(events []*clientv3.Event, keys layout.KeyRange, revision int64) (selected []*clientv3.Event, nextRevision int64, isContiguous bool) {
	nextRevision, isContiguous = revision, true
	for _, event := range events {
		isContiguous = isContiguous && event.Kv.ModRevision <= nextRevision+1
		nextRevision = max(nextRevision, event.Kv.ModRevision)
		if string(event.Kv.Key) >= keys.Start && string(event.Kv.Key) < keys.End {
			selected = append(selected, event)
		}
	}
	return selected, nextRevision, isContiguous
}
