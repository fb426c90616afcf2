package store

import (
	"context"
	"sync"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/mark"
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

// NewRunningTraces returns a RunningTraces that is empty until Run is called. s reserves space for the traces that it counts.
func (s *Store) NewRunningTraces() *RunningTraces {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	s.space.running = &RunningTraces{
		store: s, loaded: make(chan struct{}), traces: map[mark.Tag]runningTrace{},
		subscriptions: map[mark.Tag]map[*Subscription]bool{},
	}
	return s.space.running
}

// Run follows the store until ctx ends, and passes what it receives on to watch. It must be called once.
func (r *RunningTraces) Run(ctx context.Context, watch ActiveWatch) error {
	markLoaded, handleTrace := sync.OnceFunc(func() { close(r.loaded) }), watch.HandleTrace
	watch.HandleTrace = func(tag mark.Tag, trace *ActiveTrace) {
		r.applyChange(tag, trace)
		if handleTrace != nil {
			handleTrace(tag, trace)
		}
	}
	handleListing := watch.HandleListing
	watch.HandleListing = func() {
		r.removeUnobserved()
		if markLoaded(); handleListing != nil {
			handleListing()
		}
	}
	return r.store.WatchActiveTraces(ctx, watch)
}

func (r *RunningTraces) applyChange(tag mark.Tag, trace *ActiveTrace) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if trace == nil || trace.State.GetDecided() {
		r.removeLocked(tag)
		r.notifyLocked(tag)
	} else if !r.traces[tag].observed {
		r.putLocked(tag, runningTrace{owner: TraceOwner{trace.Tenant, trace.Submitter}, observed: true})
	}
}

// removeUnobserved follows a listing, before which a trace may have been created and finished unseen.
func (r *RunningTraces) removeUnobserved() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for tag, trace := range r.traces {
		if !trace.observed {
			r.removeLocked(tag)
		}
	}
	for tag := range r.subscriptions {
		if !r.traces[tag].observed {
			r.notifyLocked(tag)
		}
	}
}

// Count returns the number of running traces.
func (r *RunningTraces) Count() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.traces)
}

// OwnedCounts are numbers of running traces: all, those of one tenant, and those of one submitter.
type OwnedCounts struct{ TotalCount, TenantCount, SubmitterCount int }

// CountOwned returns the counts for the tenant and for the submitter of owner.
func (r *RunningTraces) CountOwned(owner TraceOwner) OwnedCounts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return OwnedCounts{r.counts.total.count, r.counts.poolsByTenant[owner.Tenant].count, r.counts.total.countsBySubmitter[owner.Submitter]}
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
	if err := r.WaitUntilLoaded(ctx); err != nil {
		return err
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

// WaitUntilLoaded returns nil once r has the traces that ran when it started.
func (r *RunningTraces) WaitUntilLoaded(ctx context.Context) error {
	select {
	case <-r.loaded:
		return nil
	case <-ctx.Done():
		return kv.WrapContextError(ctx)
	}
}
