package store

import (
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ActiveTrace is one version of a trace whose attachment has not finished.
type ActiveTrace = tracelog.ActiveTrace

// ActiveWatch receives the active traces and the controllers' heartbeats, in the order of their writes. Its functions are
// called as those of an Observer are, and all but HandleTrace may be nil.
type ActiveWatch struct {
	// HandleTrace receives each active trace and then each change, with nil when the trace is no longer active. After a
	// lost watch it receives the difference, so versions may be skipped. A restored trace is removed and then new.
	HandleTrace func(tag mark.Tag, trace *ActiveTrace)
	// HandleHeartbeat receives each stored heartbeat. One from a listing may be of any age.
	HandleHeartbeat func(heartbeat *pb.ControllerHeartbeat, isFromListing bool)
	// HandleListing is called after the traces and heartbeats of each listing.
	HandleListing func()
	// Advance and ProgressRequests are as in kv.Follower.
	Advance          func(revision int64)
	ProgressRequests <-chan struct{}
}

// activeWatcher is the Observer of an ActiveWatch.
type activeWatcher struct {
	ActiveWatch
	reported map[mark.Tag]*ActiveTrace
}

// WatchActiveTraces returns when ctx ends.
func (s *Store) WatchActiveTraces(ctx context.Context, watch ActiveWatch) error {
	w := &activeWatcher{ActiveWatch: watch, reported: map[mark.Tag]*ActiveTrace{}}
	if w.Advance == nil {
		w.Advance = func(int64) {}
	}
	return s.Observe(ctx, Observer{
		Load: w.load, Advance: w.Advance, ProgressRequests: w.ProgressRequests,
		HandleChange: func(change tracelog.Change) { w.reportTrace(change.Tag, change.Active) },
		HandleEvent: func(event *clientv3.Event) {
			if event.Type != clientv3.EventTypeDelete && strings.HasPrefix(string(event.Kv.Key), layout.HeartbeatPrefix) {
				w.reportHeartbeat(event.Kv.Value, false)
			}
		},
	})
}

func (w *activeWatcher) reportTrace(tag mark.Tag, trace *ActiveTrace) {
	if trace == nil && w.reported[tag] == nil {
		return
	}
	if w.reported[tag] = trace; trace == nil {
		delete(w.reported, tag)
	}
	w.HandleTrace(tag, trace)
}

func (w *activeWatcher) reportHeartbeat(value []byte, isFromListing bool) {
	if heartbeat := new(pb.ControllerHeartbeat); w.HandleHeartbeat != nil && layout.DecodeMessage(value, heartbeat) == nil {
		w.HandleHeartbeat(heartbeat, isFromListing)
	}
}

func (w *activeWatcher) load(ctx context.Context, snapshot *Snapshot) error {
	if err := snapshot.db.ScanRange(ctx, layout.NewPrefixRange(layout.HeartbeatPrefix), snapshot.Revision, func(stored *mvccpb.KeyValue) error {
		w.reportHeartbeat(stored.Value, true)
		return nil
	}); err != nil {
		return err
	}
	isSame := func(a, b *ActiveTrace) bool { return a != nil && a.Version == b.Version && a.WriteID == b.WriteID }
	for tag, earlier := range w.reported {
		trace, _ := snapshot.table.GetTrace(tag)
		if later := trace.Active; !isSame(later, earlier) &&
			(later == nil || later.Version <= earlier.Version || later.Version>>layout.RestoreVersionShift != earlier.Version>>layout.RestoreVersionShift) {
			w.reportTrace(tag, nil)
		}
	}
	for tag, trace := range snapshot.table.ListTraces() {
		if trace.Active != nil && !isSame(w.reported[tag], trace.Active) {
			w.reportTrace(tag, trace.Active)
		}
	}
	if w.HandleListing != nil {
		w.HandleListing()
	}
	return nil
}

// PutHeartbeat stores heartbeat outside any batch, so that a backlog of verdicts cannot make a controller look dead. It
// also removes the heartbeats of expiredRunIDs.
func (s *Store) PutHeartbeat(ctx context.Context, heartbeat *pb.ControllerHeartbeat, expiredRunIDs []uint64) error {
	_, _, err := s.writeThroughLeader(ctx, &pb.WritePart{
		Heartbeat:     &pb.BackupValue{Key: []byte(layout.FormatHeartbeatKey(heartbeat.GetRunId())), Value: layout.EncodeMessageBytes(heartbeat)},
		ExpiredRunIds: expiredRunIDs,
	})
	return err
}
