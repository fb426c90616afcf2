package store

import (
	"bytes"
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/internal/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ActiveTrace is one version of a trace whose attachment has not finished. It is never modified.
type ActiveTrace struct {
	// Plan is shared by all versions.
	Plan  *pb.TracePlan
	State *pb.TraceState
	// Version grows with each update, and is replaced by a restore. It is positive.
	Version int64
	// WriteID identifies the write of this version.
	WriteID uint64
	// Stored has State, and Plan in encoded form.
	Stored *pb.StoredActiveTrace

	value layout.ActiveValue
}

// decodeActiveTrace takes the plan from earlier, another version of the trace, unless that is nil.
func decodeActiveTrace(value layout.ActiveValue, earlier *ActiveTrace) (*ActiveTrace, error) {
	stored, err := value.Decode()
	if err != nil {
		return nil, err
	}
	trace := &ActiveTrace{State: stored.GetState(), Version: value.GetVersion(), WriteID: value.GetWriteID(), Stored: stored, value: value}
	if earlier != nil {
		trace.Plan = earlier.Plan
		return trace, nil
	}
	trace.Plan = &pb.TracePlan{}
	return trace, layout.DecodeMessage(stored.GetPlan(), trace.Plan)
}

// ActiveWatch receives the active traces and the controllers' heartbeats, in the order of their writes. Its functions are
// called sequentially, and all but HandleTrace may be nil.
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

// WatchActiveTraces returns when ctx ends. A damaged value is logged, and counts as absent.
func (s *Store) WatchActiveTraces(ctx context.Context, watch ActiveWatch) error {
	reported := map[mark.Tag]*ActiveTrace{}
	remove := func(tag mark.Tag) {
		if reported[tag] != nil {
			delete(reported, tag)
			watch.HandleTrace(tag, nil)
		}
	}
	put := func(entry *mvccpb.KeyValue, isFromListing bool) {
		tag, isTrace := layout.ParseActiveKey(entry.Key)
		if !isTrace {
			if heartbeat := new(pb.ControllerHeartbeat); watch.HandleHeartbeat != nil && layout.DecodeMessage(entry.Value, heartbeat) == nil {
				watch.HandleHeartbeat(heartbeat, isFromListing)
			}
			return
		}
		if earlier, version := reported[tag], layout.ActiveValue(entry.Value).GetVersion(); earlier != nil {
			if bytes.Equal(earlier.value, entry.Value) {
				return
			}
			if version <= earlier.Version || version>>layout.RestoreVersionShift != earlier.Version>>layout.RestoreVersionShift {
				remove(tag)
			}
		}
		trace, err := decodeActiveTrace(entry.Value, reported[tag])
		if err != nil {
			s.logger.Error("skipped an active trace", "trace", traceid.Format(tag), "error", err)
			remove(tag)
			return
		}
		reported[tag] = trace
		watch.HandleTrace(tag, trace)
	}
	return s.Follow(ctx, kv.Follower{
		Keys: layout.NewActiveRange(), Advance: watch.Advance, ProgressRequests: watch.ProgressRequests,
		Replace: func(listing []*mvccpb.KeyValue) {
			isListed := make(map[mark.Tag]bool, len(listing))
			for _, entry := range listing {
				tag, _ := layout.ParseActiveKey(entry.Key)
				isListed[tag] = true
				put(entry, true)
			}
			for tag := range reported {
				if !isListed[tag] {
					remove(tag)
				}
			}
			if watch.HandleListing != nil {
				watch.HandleListing()
			}
		},
		Apply: func(event *clientv3.Event) {
			if event.Type != clientv3.EventTypeDelete {
				put(event.Kv, false)
			} else if tag, isTrace := layout.ParseActiveKey(event.Kv.Key); isTrace {
				remove(tag)
			}
		},
	})
}

// PutHeartbeat stores heartbeat outside any batch, so that a backlog of verdicts cannot make a controller look dead. It
// also removes the heartbeats of expiredRunIDs.
func (s *Store) PutHeartbeat(ctx context.Context, heartbeat *pb.ControllerHeartbeat, expiredRunIDs []uint64) error {
	operations := []clientv3.Op{clientv3.OpPut(layout.FormatHeartbeatKey(heartbeat.GetRunId()), layout.EncodeMessage(heartbeat))}
	for _, runID := range expiredRunIDs {
		operations = append(operations, clientv3.OpDelete(layout.FormatHeartbeatKey(runID)))
	}
	_, err := s.Transact(ctx, kv.InteractiveWrite, kv.NestOperations(operations)...)
	return err
}
