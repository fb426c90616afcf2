package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// progressRetryDelay is needed because etcd ignores a progress request while a watch is catching up.
const progressRetryDelay = 5 * time.Millisecond

// traceTreeDegree is small because each entry of the log copies the nodes that it changes.
const traceTreeDegree = 8

// view is the manifest and a summary of the traces in etcd, at one revision. A published view is immutable.
type view struct {
	revision int64
	// head is nil until the archive is initialized.
	head            *pb.ArchiveHead
	encodedHead     string
	removedPosition uint64
	// segments is keyed by first position, and traces by tag.
	segments *btree.Map[uint64, *pb.Segment]
	traces   *btree.Map[uint64, *index.Summary]
	// finishedTags has the tags of traces that are not active.
	finishedTags *btree.Map[uint64, struct{}]
	// verdictTimes has the time, on the monotonic clock, at which this controller first saw the verdict of each trace.
	verdictTimes   *btree.Map[uint64, time.Time]
	recentVerdicts recentVerdicts
	nodes          map[string]nodeReport
	// damagedRequestCount is the number of traces with IsRequestDamaged.
	damagedRequestCount uint64
}

type nodeReport struct {
	*pb.ArchiveNode
	// receiveTime is on this controller's clock.
	receiveTime time.Time
}

// findSegment returns nil if position has expired or does not exist yet.
func (v *view) findSegment(position uint64) (found *pb.Segment) {
	v.segments.Descend(position, func(_ uint64, info *pb.Segment) bool {
		if position < info.GetEndPosition() {
			found = info
		}
		return false
	})
	return found
}

// follower builds views from one watch.
type follower struct {
	archive *Archive
	// next is the unpublished view.
	next view
	// isChanged is set if the trees of next differ from the published ones.
	isChanged bool
}

func (a *Archive) followStore(ctx context.Context) {
	f := &follower{archive: a}
	// Observe returns only when ctx ends or the store is closed.
	_ = a.store.Observe(ctx, store.Observer{
		Load: f.load, HandleChange: f.applyChange, Advance: f.publish, ProgressRequests: a.progressRequests,
		HandleEvent: func(event *clientv3.Event) { f.apply(event.Kv, event.Type == clientv3.EventTypeDelete) },
	})
}

func (f *follower) load(ctx context.Context, snapshot *store.Snapshot) error {
	db, revision := f.archive.store.DB, snapshot.Revision
	f.archive.view.set(nil) // After a restore, the revisions start again.
	defer db.PinRevision(revision)()
	f.next = view{
		segments: &btree.Map[uint64, *pb.Segment]{}, traces: btree.NewMap[uint64, *index.Summary](traceTreeDegree), finishedTags: btree.NewMap[uint64, struct{}](traceTreeDegree),
		verdictTimes: btree.NewMap[uint64, time.Time](traceTreeDegree), nodes: map[string]nodeReport{},
	}
	apply := func(entry *mvccpb.KeyValue) error {
		// Without this value, a read could not tell whether the index has the traces that have left etcd.
		if string(entry.Key) == layout.RemovedPositionKey && string(entry.Value) == layout.LostValue {
			return fmt.Errorf("%w: key %q has no intact copy", store.ErrDamaged, entry.Key)
		}
		f.apply(entry, false)
		return nil
	}
	if err := db.ScanRange(ctx, layout.NewPrefixRange(layout.ArchivePrefix), revision, apply); err != nil {
		return err
	}
	if err := snapshot.ScanValues(ctx, []string{layout.VerdictPrefix, layout.ActivePrefix}, apply); err != nil {
		return err
	}
	f.next.recentVerdicts = recentVerdicts{startRevision: revision}
	f.archive.expireOldReports(f.next.nodes)
	if f.next.head == nil {
		if err := f.archive.initializeManifest(ctx); err != nil {
			return err
		}
	}
	f.isChanged = true
	f.publish(revision)
	return nil
}

// publish shares the trees with next, which copies a node when it first changes it.
func (f *follower) publish(revision int64) {
	published, _ := f.archive.view.get()
	if f.isChanged {
		published = new(f.next)
		f.next.segments, f.next.traces, f.next.finishedTags = published.segments.Copy(), published.traces.Copy(), published.finishedTags.Copy()
		f.next.verdictTimes = published.verdictTimes.Copy()
	} else {
		published = new(*published)
	}
	published.revision, f.isChanged = revision, false
	f.archive.view.set(published)
}

// apply ignores a damaged value, so that it keeps no other trace from being listed.
func (f *follower) apply(entry *mvccpb.KeyValue, isDeleted bool) {
	key := string(entry.Key)
	var err error
	if strings.HasPrefix(key, layout.ArchivePrefix) {
		f.isChanged, err = true, f.applyManifest(entry, isDeleted)
	} else if prefix, tag := layout.SplitTagKey(entry.Key); prefix != "" {
		err = f.applyTrace(prefix, uint64(tag), entry.Value, isDeleted)
	}
	if err != nil {
		f.archive.logger.Error("a stored value is damaged", "key", fmt.Sprintf("%q", key), "error", err)
	}
}

// applyChange takes change as the writes of the trace's keys that it stands for.
func (f *follower) applyChange(change tracelog.Change) {
	var err error
	if tag := uint64(change.Tag); change.Request != nil || change.IsRemoved {
		err = f.applyTrace(layout.TracePrefix, tag, change.Request, change.IsRemoved)
	} else if change.Verdict != nil {
		err = f.applyTrace(layout.VerdictPrefix, tag, change.Verdict, false)
		if summary, isKnown := f.next.traces.Get(tag); isKnown {
			f.next.recentVerdicts.add(tag, change.Revision, summary.Tenant, summary.Submitter)
		}
	}
	if change.Request != nil || change.Active == nil && !change.IsRemoved {
		err = errors.Join(err, f.applyTrace(layout.ActivePrefix, uint64(change.Tag), nil, change.Active == nil))
	}
	if err != nil {
		f.archive.logger.Error("a stored value is damaged", "error", err)
	}
}

func (f *follower) applyManifest(entry *mvccpb.KeyValue, isDeleted bool) error {
	switch key := string(entry.Key); {
	case key == layout.ArchiveHeadKey:
		f.next.head, f.next.encodedHead = nil, string(entry.Value)
		if head := new(pb.ArchiveHead); !isDeleted {
			if err := layout.DecodeMessage(entry.Value, head); err != nil {
				return err
			}
			f.next.head = head
		}
	case key == layout.RemovedPositionKey && len(entry.Value) >= 8:
		f.next.removedPosition = binary.BigEndian.Uint64(entry.Value)
	case strings.HasPrefix(key, layout.SegmentPrefix) && len(key) == len(layout.SegmentPrefix)+8:
		position, info := binary.BigEndian.Uint64(entry.Key[len(layout.SegmentPrefix):]), &pb.Segment{}
		if previous, wasListed := f.next.segments.Delete(position); wasListed {
			f.archive.retiredNames.Add(segment.FormatName(previous), struct{}{})
		}
		if !isDeleted {
			if err := layout.DecodeMessage(entry.Value, info); err != nil {
				return err
			}
			f.next.segments.Set(position, info)
		}
	case strings.HasPrefix(key, layout.ArchiveNodePrefix):
		name, report := key[len(layout.ArchiveNodePrefix):], nodeReport{&pb.ArchiveNode{}, time.Now()}
		f.next.nodes = maps.Clone(f.next.nodes)
		if delete(f.next.nodes, name); !isDeleted {
			f.next.nodes[name] = report
			return layout.DecodeMessage(entry.Value, report.ArchiveNode)
		}
	}
	return nil
}

// applyTrace relies on the order of a trace's keys, in a creation and in load: that under layout.TracePrefix is first.
func (f *follower) applyTrace(prefix string, tag uint64, value []byte, isDeleted bool) (err error) {
	switch {
	case prefix == layout.TracePrefix && isDeleted:
		if removed, isKnown := f.next.traces.Delete(tag); isKnown && removed.IsRequestDamaged {
			f.next.damagedRequestCount--
		}
		f.next.verdictTimes.Delete(tag)
		f.next.finishedTags.Delete(tag)
	case prefix == layout.TracePrefix:
		var summary *index.Summary
		summary, err = summarizeRequest(tag, value)
		if _, isKnown := f.next.traces.Get(tag); !isKnown {
			f.next.traces.Set(tag, summary)
			f.next.finishedTags.Set(tag, struct{}{})
			if summary.IsRequestDamaged {
				f.next.damagedRequestCount++
			}
		}
	case prefix == layout.ActivePrefix && isDeleted:
		if _, isKnown := f.next.traces.Get(tag); isKnown {
			f.next.finishedTags.Set(tag, struct{}{})
		}
	case prefix == layout.ActivePrefix:
		if _, isFinished := f.next.finishedTags.Get(tag); !isFinished {
			return nil
		}
		f.next.finishedTags.Delete(tag)
	case prefix == layout.VerdictPrefix && !isDeleted:
		running, isKnown := f.next.traces.Get(tag)
		if !isKnown || running.HasVerdict {
			return nil
		}
		var stored *pb.StoredVerdict
		var encoded []byte
		var verdict *pb.Verdict
		if stored, err = layout.DecodeStoredVerdict(value); err == nil {
			if encoded, err = layout.Decompress(stored.GetVerdict()); err == nil {
				verdict, err = index.DecodeOutline(encoded)
			}
		}
		summary := new(*running)
		index.AddVerdict(summary, stored.GetVerdictTime().AsTime(), verdict)
		f.next.traces.Set(tag, summary)
		f.next.verdictTimes.Set(tag, time.Now())
	default:
		return nil
	}
	if f.isChanged = true; err != nil {
		return fmt.Errorf("trace %s: %w", traceid.Format(mark.Tag(tag)), err)
	}
	return nil
}

// waitForRevision returns a view with every change up to revision.
func (a *Archive) waitForRevision(ctx context.Context, revision int64) (*view, error) {
	for {
		current, changed := a.view.get()
		if current != nil && current.head != nil && current.revision >= revision {
			return current, nil
		}
		select {
		case a.progressRequests <- struct{}{}:
		default:
		}
		select {
		case <-changed:
		case <-time.After(progressRetryDelay):
		case <-ctx.Done():
			return nil, fmt.Errorf("the list of traces is not loaded yet: %w", kv.WrapContextError(ctx))
		case <-a.store.Closed():
			return nil, kv.ErrClosed
		}
	}
}

// readView returns a view with every write that returned before the call.
func (a *Archive) readView(ctx context.Context) (*view, error) {
	revision, err := a.store.ReadRevision(ctx)
	if err != nil {
		return nil, err
	}
	return a.waitForRevision(ctx, revision)
}
