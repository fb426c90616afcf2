package store

import (
	"context"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// barrier shares one linearizable read of etcd among the callers that arrive while the last one is in flight. A flood of
// reads then adds nothing to the work of etcd.
type barrier struct {
	requested chan struct{}

	mutex sync.Mutex // Guards next and latest.
	// latest is the last round that has succeeded, or nil.
	latest *barrierRound
	// next is nil unless a caller waits for a read that has not started.
	next *barrierRound
}

type barrierRound struct {
	// done is closed when version and err are set.
	done    chan struct{}
	version version
	err     error
	// inventoryRevision is that of the inventory's last change.
	inventoryRevision int64
	// version has every write that returned before startTime.
	startTime time.Time
}

// maxSharedRoundAge bounds the age of a finished round that a caller uses, because a restore makes its version unreachable.
const maxSharedRoundAge = time.Second

type callStartKey struct{}

// WithCallStart returns a context for the reads of a call that began at startTime. They are linearizable within that
// call, so a call that has waited needs no quorum round of its own.
func WithCallStart(ctx context.Context, startTime time.Time) context.Context {
	return context.WithValue(ctx, callStartKey{}, startTime)
}

// findFinishedRound returns a recent round that started after the call of ctx did, or nil.
func (b *barrier) findFinishedRound(ctx context.Context) *barrierRound {
	callStart, isSet := ctx.Value(callStartKey{}).(time.Time)
	if !isSet {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.latest == nil || !b.latest.startTime.After(callStart) || time.Since(b.latest.startTime) > maxSharedRoundAge {
		return nil
	}
	return b.latest
}

func (s *Store) runBarrier(ctx context.Context) {
	b := &s.barrier
	for {
		select {
		case <-b.requested:
		case <-ctx.Done():
			return
		}
		b.mutex.Lock()
		round := b.next
		b.next, round.startTime = nil, time.Now()
		b.mutex.Unlock()
		// Read repeats its request by itself. With a timeout, a member whose rounds take longer would answer no caller.
		response, err := s.Read(ctx, clientv3.OpGet(layout.TagSpaceKey), clientv3.OpGet(layout.InventoryKey, clientv3.WithKeysOnly()))
		if round.err = err; err == nil {
			round.version = version{response.Header.Revision, string(kv.GetValue(response.Responses[0]))}
			round.inventoryRevision = kv.GetKeyValue(response.Responses[1]).GetModRevision()
			b.mutex.Lock()
			b.latest = round
			b.mutex.Unlock()
		}
		close(round.done)
	}
}

// readVersion returns a version with every write that returned before the call, or before the time of WithCallStart. It retries until ctx ends.
func (s *Store) readVersion(ctx context.Context) (version, error) {
	round, err := s.waitForRound(ctx)
	if err != nil {
		return version{}, err
	}
	return round.version, nil
}

// ReadSharedInventory is ReadInventory for frequent callers, who share their quorum rounds.
func (s *Store) ReadSharedInventory(ctx context.Context) (*Inventory, error) {
	round, err := s.waitForRound(ctx)
	if err != nil {
		return nil, err
	}
	if recent, err := s.ReadRecentInventory(ctx); err == nil && recent.headModRevision >= round.inventoryRevision {
		return recent, nil
	}
	return s.ReadInventory(ctx)
}

func (s *Store) waitForRound(ctx context.Context) (*barrierRound, error) {
	b := &s.barrier
	if round := b.findFinishedRound(ctx); round != nil {
		return round, nil
	}
	b.mutex.Lock()
	if b.next == nil {
		b.next = &barrierRound{done: make(chan struct{})}
		signal(b.requested)
	}
	round := b.next
	b.mutex.Unlock()
	select {
	case <-round.done:
		return round, round.err
	case <-ctx.Done():
		return nil, kv.WrapContextError(ctx)
	case <-s.Closed():
		return nil, kv.ErrClosed
	}
}

// ReadRevision returns a revision with every write that returned before the call.
func (s *Store) ReadRevision(ctx context.Context) (int64, error) {
	current, err := s.readVersion(ctx)
	return current.revision, err
}

// readCurrent is replica.read for a linearizable read.
func (s *Store) readCurrent(ctx context.Context, use func(*Snapshot)) error {
	current, err := s.readVersion(ctx)
	if err != nil {
		return err
	}
	return s.replica.read(ctx, current, use)
}
