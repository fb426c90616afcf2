package store

import (
	"bytes"
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ActiveTrace is a trace whose attachment has not finished.
type ActiveTrace struct {
	// Plan is shared by all versions, and must not be modified.
	Plan  *pb.TracePlan
	State *pb.TraceState
	// Version grows with each update. It is positive.
	Version int64
	// IsFromSnapshot is set if the trace was found by a listing, so that its last change may be of any age.
	IsFromSnapshot bool
}

// activeCache avoids a read in UpdateTrace. A stale entry costs a round trip and never a wrong write. Only
// WatchActiveTraces adds entries, because only it learns when to remove them.
type activeCache struct {
	mutex  sync.Mutex // Guards values.
	values map[mark.Tag]layout.ActiveValue
}

func (c *activeCache) getValue(tag mark.Tag) layout.ActiveValue {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.values[tag]
}

// setValue removes the entry if value is nil.
func (c *activeCache) setValue(tag mark.Tag, value layout.ActiveValue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case value == nil:
		delete(c.values, tag)
	case c.values == nil:
		c.values = map[mark.Tag]layout.ActiveValue{tag: value}
	case value.GetVersion() >= c.values[tag].GetVersion():
		c.values[tag] = value
	}
}

func (c *activeCache) refreshValue(tag mark.Tag, value layout.ActiveValue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, found := c.values[tag]; found && value.GetVersion() > cached.GetVersion() {
		c.values[tag] = value
	}
}

// WatchActiveTraces calls handle for each active trace and then for each change, with a nil trace when it is no
// longer active. The calls are sequential, and handle owns the state. After a lost watch it reports the difference,
// so versions may be skipped. A restored trace is reported as removed and then as new. It returns when ctx ends.
func (s *Store) WatchActiveTraces(ctx context.Context, handle func(tag mark.Tag, trace *ActiveTrace)) error {
	type reportedTrace struct {
		value layout.ActiveValue
		plan  *pb.TracePlan
	}
	reported := map[mark.Tag]reportedTrace{}
	remove := func(tag mark.Tag) {
		if _, found := reported[tag]; found {
			delete(reported, tag)
			s.activeCache.setValue(tag, nil)
			handle(tag, nil)
		}
	}
	put := func(tag mark.Tag, value layout.ActiveValue, isFromSnapshot bool) {
		if bytes.Equal(reported[tag].value, value) {
			return
		}
		version, previousVersion := value.GetVersion(), reported[tag].value.GetVersion()
		if version <= previousVersion || version>>layout.RestoreVersionShift != previousVersion>>layout.RestoreVersionShift {
			remove(tag)
		}
		plan := reported[tag].plan
		trace, err := value.Decode()
		if err == nil && plan == nil {
			plan = &pb.TracePlan{}
			err = layout.DecodeMessage(trace.GetPlan(), plan)
		}
		if err != nil {
			s.logger.Error("skipped an active trace", "trace", FormatTraceID(tag), "error", err)
			return
		}
		reported[tag] = reportedTrace{value, plan}
		s.activeCache.setValue(tag, value)
		handle(tag, &ActiveTrace{Plan: plan, State: trace.GetState(), Version: version, IsFromSnapshot: isFromSnapshot})
	}
	defer func() {
		for tag := range reported {
			s.activeCache.setValue(tag, nil)
		}
	}()
	return s.Follow(ctx, kv.Follower{
		Keys: layout.NewPrefixRange(layout.ActivePrefix),
		Replace: func(snapshot []*mvccpb.KeyValue) {
			present := make(map[mark.Tag]bool, len(snapshot))
			for _, entry := range snapshot {
				present[layout.ParseTagKey(entry.Key)] = true
				put(layout.ParseTagKey(entry.Key), entry.Value, true)
			}
			for tag := range reported {
				if !present[tag] {
					remove(tag)
				}
			}
		},
		Apply: func(event *clientv3.Event) {
			if event.Type == clientv3.EventTypeDelete {
				remove(layout.ParseTagKey(event.Kv.Key))
			} else {
				put(layout.ParseTagKey(event.Kv.Key), event.Kv.Value, false)
			}
		},
	})
}

func (s *Store) readActiveValue(ctx context.Context, tag mark.Tag) (layout.ActiveValue, error) {
	response, err := s.Read(ctx, clientv3.OpGet(layout.FormatTagKey(layout.ActivePrefix, tag)))
	if err != nil {
		return nil, err
	}
	return kv.GetValue(response.Responses[0]), nil
}
