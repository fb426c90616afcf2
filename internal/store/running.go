package store

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/store/kv"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// RunningTraces follows the traces that have no verdict, through one watch. It counts them for admission, and wakes
// the callers that wait for a verdict.
type RunningTraces struct {
	store  *Store
	loaded chan struct{} // Closed after the first snapshot.

	mutex         sync.Mutex // Guards the fields below.
	traces        map[mark.Tag]runningTrace
	counts        admissionCounts
	subscriptions map[mark.Tag]map[*Subscription]bool
}

type runningTrace struct {
	owner TraceOwner
	// observed is false from admission until the watch reports the trace.
	observed bool
}

// NewRunningTraces returns a RunningTraces that is empty until Run is called.
func (s *Store) NewRunningTraces() *RunningTraces {
	return &RunningTraces{
		store: s, loaded: make(chan struct{}), traces: map[mark.Tag]runningTrace{},
		subscriptions: map[mark.Tag]map[*Subscription]bool{},
	}
}

// Run follows the store until ctx ends. It must be called once.
func (r *RunningTraces) Run(ctx context.Context) error {
	markLoaded := sync.OnceFunc(func() { close(r.loaded) })
	return r.store.Follow(ctx, kv.Follower{
		Keys: layout.NewPrefixRange(layout.TraceAndOutcomePrefix),
		Load: func(ctx context.Context, revision int64) error {
			err := r.load(ctx, revision)
			if err == nil {
				markLoaded()
			}
			return err
		},
		Apply: func(event *clientv3.Event) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			tag := layout.ParseTagKey(event.Kv.Key)
			if event.Type == clientv3.EventTypeDelete || isOutcomeKey(event.Kv.Key) {
				r.removeLocked(tag)
				r.notifyLocked(tag)
				return
			}
			var trace pb.StoredTrace
			_ = layout.DecodeMessage(event.Kv.Value, &trace) // The index logs a damaged value. The trace then counts for no tenant.
			r.putLocked(tag, runningTrace{owner: TraceOwner{trace.GetTenant(), trace.GetSubmitter()}, observed: true})
		},
	})
}

func (r *RunningTraces) load(ctx context.Context, revision int64) error {
	owners := map[mark.Tag]TraceOwner{}
	if err := r.store.ScanRange(ctx, layout.NewPrefixRange(layout.ActivePrefix), revision, func(entry *mvccpb.KeyValue) error {
		// A collector logs and skips a damaged value, so it is not running.
		if trace, err := layout.ActiveValue(entry.Value).Decode(); err == nil && !trace.GetState().GetDecided() {
			owners[layout.ParseTagKey(entry.Key)] = TraceOwner{trace.GetTenant(), trace.GetSubmitter()}
		}
		return nil
	}); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.traces)
	r.counts = admissionCounts{}
	for tag, owner := range owners {
		r.putLocked(tag, runningTrace{owner: owner, observed: true})
	}
	for tag := range r.subscriptions {
		if !r.traces[tag].observed {
			r.notifyLocked(tag)
		}
	}
	return nil
}

// Count returns the number of running traces.
func (r *RunningTraces) Count() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.traces)
}

// CheckTotal returns the *AdmissionError that Admit would return at the limit for all tenants.
func (r *RunningTraces) CheckTotal(submitter string, limits AdmissionLimits) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts.checkTotal(submitter, limits)
}

// Admit counts tag as running, or returns an *AdmissionError. The caller must create the trace or call Withdraw.
// Traces that other controllers are creating at this moment are not counted.
func (r *RunningTraces) Admit(ctx context.Context, tag mark.Tag, owner TraceOwner, limits AdmissionLimits) error {
	select {
	case <-r.loaded:
	case <-ctx.Done():
		return kv.WrapContextError(ctx)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.counts.check(owner, limits); err != nil {
		return err
	}
	r.putLocked(tag, runningTrace{owner: owner})
	return nil
}

// Withdraw undoes Admit. If the trace was created after all, the watch counts it.
func (r *RunningTraces) Withdraw(tag mark.Tag) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.traces[tag].observed {
		r.removeLocked(tag)
	}
}

// Subscription tells its owner when to read a trace again.
type Subscription struct {
	// Changed receives a value when the trace may have got its verdict.
	Changed chan struct{}
	// Outage is closed when the store has stopped answering, so that Changed may be silent although a verdict exists.
	Outage <-chan struct{}
	// WasRunning is true if the trace was known to exist without a verdict, so that Changed will follow its verdict.
	WasRunning bool
}

// Subscribe misses no verdict that is committed after it returns. The caller must call unsubscribe.
func (r *RunningTraces) Subscribe(tag mark.Tag) (subscription *Subscription, unsubscribe func()) {
	subscription = &Subscription{Changed: make(chan struct{}, 1), Outage: r.store.GetOutageSignal()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.subscriptions[tag] == nil {
		r.subscriptions[tag] = map[*Subscription]bool{}
	}
	r.subscriptions[tag][subscription] = true
	subscription.WasRunning = r.traces[tag].observed
	return subscription, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if delete(r.subscriptions[tag], subscription); len(r.subscriptions[tag]) == 0 {
			delete(r.subscriptions, tag)
		}
	}
}

func (r *RunningTraces) notifyLocked(tag mark.Tag) {
	for subscription := range r.subscriptions[tag] {
		select {
		case subscription.Changed <- struct{}{}:
		default:
		}
	}
}

func (r *RunningTraces) putLocked(tag mark.Tag, trace runningTrace) {
	r.removeLocked(tag)
	r.traces[tag] = trace
	r.counts.add(trace.owner, 1)
}

func (r *RunningTraces) removeLocked(tag mark.Tag) {
	if trace, found := r.traces[tag]; found {
		delete(r.traces, tag)
		r.counts.add(trace.owner, -1)
	}
}
