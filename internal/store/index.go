package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// progressRetryDelay is needed because etcd ignores a progress request while a watch is catching up.
const progressRetryDelay = 5 * time.Millisecond

// traceIndex answers the filters of lists from memory. Index keys in etcd cost five puts a trace, and two dense ones
// without a common trace took a second to intersect. See journal/trace-listing.md.
type traceIndex struct {
	store            *Store
	start            func()
	started          chan struct{}
	progressRequests chan struct{}

	mutex   sync.RWMutex // Guards the fields below.
	content *indexRows
	// content has every change up to revision, and may have some of eventRevision.
	revision, eventRevision int64
	// advanced is closed and replaced when revision changes.
	advanced chan struct{}
}

func newTraceIndex(s *Store) *traceIndex {
	started := make(chan struct{})
	return &traceIndex{
		store: s, start: sync.OnceFunc(func() { close(started) }), started: started,
		progressRequests: make(chan struct{}, 1), advanced: make(chan struct{}),
	}
}

// StartIndex starts to load the index for ListTraces in the background, which the first call would otherwise do.
func (s *Store) StartIndex() { s.index.start() }

// run follows the store from start until ctx ends.
func (x *traceIndex) run(ctx context.Context) {
	select {
	case <-x.started:
	case <-ctx.Done():
		return
	}
	// Follow returns only when the store is closed.
	_ = x.store.Follow(ctx, kv.Follower{
		Keys: layout.NewPrefixRange(layout.TraceAndOutcomePrefix), Load: x.load, Apply: x.applyEvent, Advance: x.advance, ProgressRequests: x.progressRequests,
	})
}

func (x *traceIndex) load(ctx context.Context, revision int64) error {
	response, err := x.store.Read(ctx, layout.NewTagRangeReads(kv.AtRevision(revision)...)...)
	if err != nil {
		return err
	}
	ranges, err := layout.DecodeTagRanges(response.Responses)
	if err != nil {
		return err
	}
	content := &indexRows{furtherSwitches: map[mark.Tag][]textHash{}}
	if err := x.store.scanTraces(ctx, ranges, revision, func(ctx context.Context, window layout.TagRange, traces []*mvccpb.KeyValue) error {
		outcomes, err := x.store.readOutcomes(ctx, window, revision, len(traces))
		for _, entry := range traces {
			x.store.logIndexError(layout.ParseTagKey(entry.Key), content.putTrace(layout.ParseTagKey(entry.Key), entry.Value))
		}
		for tag, value := range outcomes {
			x.store.logIndexError(tag, content.putOutcome(tag, value))
		}
		return err
	}); err != nil {
		return err
	}
	x.mutex.Lock()
	x.content, x.eventRevision, x.revision = content, revision, 0
	x.mutex.Unlock()
	x.advance(revision)
	return nil
}

// readOutcomes returns the encoded pb.StoredOutcome of each verdict in window, which has traceCount traces.
func (s *Store) readOutcomes(ctx context.Context, window layout.TagRange, revision int64, traceCount int) (map[mark.Tag][]byte, error) {
	outcomes, err := s.readWindow(ctx, layout.OutcomePrefix, window, revision)
	if err != nil || len(outcomes) == traceCount {
		return outcomes, err
	}
	verdicts, err := s.readWindow(ctx, layout.VerdictPrefix, window, revision)
	for tag, value := range verdicts {
		if _, found := outcomes[tag]; found {
			continue
		}
		var stored pb.StoredVerdict
		var verdict pb.Verdict
		s.logIndexError(tag, cmp.Or(layout.DecodeMessage(value, &stored), layout.DecompressMessage(stored.GetVerdict(), &verdict)))
		outcomes[tag] = []byte(layout.EncodeMessage(layout.NewStoredOutcome(verdict.GetOutcome(), layout.ListLossSites(&verdict))))
	}
	return outcomes, err
}

func isOutcomeKey(key []byte) bool { return bytes.HasPrefix(key, []byte(layout.OutcomePrefix)) }

func (x *traceIndex) applyEvent(event *clientv3.Event) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.eventRevision = event.Kv.ModRevision
	switch tag := layout.ParseTagKey(event.Kv.Key); {
	case event.Type == clientv3.EventTypeDelete:
		x.content.removeRow(tag)
	case isOutcomeKey(event.Kv.Key):
		x.store.logIndexError(tag, x.content.putOutcome(tag, event.Kv.Value))
	default:
		x.store.logIndexError(tag, x.content.putTrace(tag, event.Kv.Value))
	}
}

// logIndexError logs err unless it is nil. One damaged value must not keep the other traces from being listed.
func (s *Store) logIndexError(tag mark.Tag, err error) {
	if err != nil {
		s.logger.Error("could not index a trace", "trace", FormatTraceID(tag), "error", err)
	}
}

func (x *traceIndex) advance(revision int64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if revision > x.revision {
		close(x.advanced)
		x.revision, x.advanced = revision, make(chan struct{})
	}
}

// waitForRevision returns once the index has every change up to revision.
func (x *traceIndex) waitForRevision(ctx context.Context, revision int64) error {
	for {
		x.mutex.RLock()
		isCurrent, advanced := x.revision >= revision, x.advanced
		x.mutex.RUnlock()
		if isCurrent {
			return nil
		}
		select {
		case x.progressRequests <- struct{}{}:
		default:
		}
		select {
		case <-advanced:
		case <-time.After(progressRetryDelay):
		case <-ctx.Done():
			return fmt.Errorf("the index of traces is not loaded yet: %w", kv.WrapContextError(ctx))
		case <-x.store.Closed():
			return kv.ErrClosed
		}
	}
}

// findTags returns a page of the tags that match query, the Query.Before of the next page or 0, and a revision at
// which they can be read. The index must be loaded.
func (x *traceIndex) findTags(query Query) (tags []mark.Tag, next mark.Tag, revision int64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	tags, next = x.content.findTags(query)
	return tags, next, max(x.revision, x.eventRevision)
}
