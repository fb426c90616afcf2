package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	// progressRequestDelay is the wait for a revision before etcd is asked for progress. Only writes outside layout.RootPrefix need that.
	progressRequestDelay = 20 * time.Millisecond
	observerRetryDelay   = 200 * time.Millisecond
)

// Observer receives the changes of the store, in the order of their writes. The functions of all observers are called
// sequentially. They must not wait for a read or a write of a trace.
type Observer struct {
	// Load is called first, and again whenever changes were missed. snapshot is valid until it returns.
	Load func(ctx context.Context, snapshot *Snapshot) error
	// HandleChange receives each later change of a trace, and HandleEvent each of a key that is not a part of the log or its checkpoint.
	HandleChange func(change tracelog.Change)
	HandleEvent  func(event *clientv3.Event)
	// Advance and ProgressRequests are as in kv.Follower.
	Advance          func(revision int64)
	ProgressRequests <-chan struct{}
}

// replica follows the store through one watch.
type replica struct {
	store            *Store
	progressRequests chan struct{}
	// events has those of the watch's current response.
	events  []*clientv3.Event
	changes []tracelog.Change

	observerMutex sync.Mutex // Guards observers. It is held while current changes, and until the observers have been told.
	observers     []*Observer

	mutex sync.RWMutex // Guards the fields below, and the content of current.
	// current is nil while it is being loaded.
	current *Snapshot
	// changed is closed and replaced when current changes.
	changed chan struct{}
}

func (r *replica) run(ctx context.Context) {
	// Follow returns only when ctx ends or the store is closed.
	_ = r.store.Follow(ctx, kv.Follower{
		Keys: layout.NewPrefixRange(layout.RootPrefix), Load: r.load, Advance: r.advance, ProgressRequests: r.progressRequests,
		Apply:       func(event *clientv3.Event) { r.events = append(r.events, event) },
		NeedsReload: func() bool { return r.current == nil },
	})
}

// change calls apply with the exclusive lock, and wakes the callers that wait for a revision.
func (r *replica) change(apply func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	apply()
	close(r.changed)
	r.changed = make(chan struct{})
}

func (r *replica) load(ctx context.Context, revision int64) error {
	r.observerMutex.Lock()
	defer r.observerMutex.Unlock()
	r.change(func() { r.current = nil })
	// A restored trace that reached a collector before its switches would find them unreachable. Any other error is that of a
	// damaged inventory, which followSwitches reports.
	if err := r.store.loadSwitches(ctx); errors.Is(err, ErrUnavailable) || errors.Is(err, ErrRestoreIncomplete) {
		return err
	}
	snapshot, err := r.store.ReadSnapshot(ctx, revision)
	for index := 0; index < len(r.observers) && err == nil; index++ {
		err = r.observers[index].Load(ctx, snapshot)
	}
	if err == nil {
		r.change(func() { r.current = snapshot })
	}
	return err
}

// advance applies the events of one response together, so that no reader sees a part of a transaction.
func (r *replica) advance(revision int64) {
	r.observerMutex.Lock()
	defer r.observerMutex.Unlock()
	defer func() {
		r.events, r.changes = slices.Delete(r.events, 0, len(r.events)), slices.Delete(r.changes, 0, len(r.changes))
	}()
	// A restore changes the format key first and last, and writes keys that no checkpoint would. The next load reports err.
	entries, err := r.decodeEntries()
	if err != nil || slices.ContainsFunc(r.events, func(event *clientv3.Event) bool { return string(event.Kv.Key) == layout.FormatKey }) {
		r.change(func() { r.current = nil })
		return
	}
	// Each of otherEvents follows the changes up to its element of changeCounts.
	var otherEvents []*clientv3.Event
	var changeCounts []int
	r.change(func() {
		for index, event := range r.events {
			if isNewEntry(event) {
				earlierCount := len(r.changes)
				r.changes = r.current.table.ApplyEntry(r.changes, entries[index])
				for added := earlierCount; added < len(r.changes); added++ {
					r.changes[added].Revision = event.Kv.ModRevision
				}
			} else if !r.current.table.NoteCheckpointWrite(event.Kv, event.Type == clientv3.EventTypeDelete) {
				otherEvents, changeCounts = append(otherEvents, event), append(changeCounts, len(r.changes))
			}
		}
		r.current.Revision = revision
	})
	for _, observer := range r.observers {
		for index, nextEvent := 0, 0; index <= len(r.changes); index++ {
			for ; nextEvent < len(otherEvents) && changeCounts[nextEvent] == index; nextEvent++ {
				observer.HandleEvent(otherEvents[nextEvent])
			}
			if index < len(r.changes) {
				observer.HandleChange(r.changes[index])
			}
		}
		observer.Advance(revision)
	}
}

func isNewEntry(event *clientv3.Event) bool {
	return event.Type == clientv3.EventTypePut && bytes.HasPrefix(event.Kv.Key, []byte(layout.LogPrefix))
}

// decodeEntries returns an element for each of events. Decoding is most of the work on an entry, and needs no lock.
func (r *replica) decodeEntries() (entries []tracelog.Entry, err error) {
	entries = make([]tracelog.Entry, len(r.events))
	for index := 0; index < len(entries) && err == nil; index++ {
		if isNewEntry(r.events[index]) {
			entries[index], err = r.store.decodeEntry(r.events[index].Kv)
		}
	}
	return entries, err
}

// Observe calls observer until ctx ends or s is closed, and not after it returns.
func (s *Store) Observe(ctx context.Context, observer Observer) error {
	r := &s.replica
	for err := r.addObserver(ctx, &observer); err != nil; err = r.addObserver(ctx, &observer) {
		if ctx.Err() == nil {
			s.logger.Warn("store listing failed", "error", err)
		}
		if !contexttime.Sleep(ctx, observerRetryDelay) {
			return ctx.Err()
		}
	}
	defer func() {
		r.observerMutex.Lock()
		defer r.observerMutex.Unlock()
		r.observers = slices.DeleteFunc(r.observers, func(other *Observer) bool { return other == &observer })
	}()
	for {
		select {
		case <-observer.ProgressRequests:
			signal(r.progressRequests)
		case <-ctx.Done():
			return ctx.Err()
		case <-s.Closed():
			return kv.ErrClosed
		}
	}
}

func (r *replica) addObserver(ctx context.Context, observer *Observer) error {
	r.observerMutex.Lock()
	defer r.observerMutex.Unlock()
	if r.current != nil {
		if err := observer.Load(ctx, r.current); err != nil {
			return err
		}
	}
	r.observers = append(r.observers, observer)
	return nil
}

// version is a point in the history of the store. Revisions start again with another tagSpace, which is empty if it is not known.
type version struct {
	revision int64
	tagSpace string
}

// readLoaded is read without any wait. It does not call use while the traces are being loaded.
func (r *replica) readLoaded(use func(*Snapshot)) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.current != nil {
		use(r.current)
	}
}

// GetAppliedRevision returns the revision of the traces in memory, or 0 while they are being loaded.
func (s *Store) GetAppliedRevision() (revision int64) {
	s.replica.readLoaded(func(current *Snapshot) { revision = current.Revision })
	return revision
}

// read calls use with the traces once they have every write up to minimum. use must not block, or keep the snapshot.
func (r *replica) read(ctx context.Context, minimum version, use func(*Snapshot)) error {
	var progressTicks <-chan time.Time
	for {
		r.mutex.RLock()
		current, changed := r.current, r.changed
		isCurrent := current != nil && current.Revision >= minimum.revision && (minimum.tagSpace == "" || minimum.tagSpace == current.tagSpace)
		if isCurrent {
			use(current)
		}
		if r.mutex.RUnlock(); isCurrent {
			return nil
		}
		if progressTicks == nil {
			progressTicks = time.Tick(progressRequestDelay)
		}
		select {
		case <-changed:
		case <-progressTicks:
			signal(r.progressRequests)
		case <-ctx.Done():
			return kv.WrapContextError(ctx)
		case <-r.store.Closed():
			return kv.ErrClosed
		}
	}
}
