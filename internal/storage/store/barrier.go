package store

import (
	"context"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// barrier shares one linearizable read of etcd among the callers that arrive while the last one is in flight. A flood of
// reads then adds nothing to the work of etcd.
type barrier struct {
	requested chan struct{}

	mutex sync.Mutex // Guards next.
	// next is nil unless a caller waits for a read that has not started.
	next *barrierRound
}

type barrierRound struct {
	// done is closed when version and err are set.
	done    chan struct{}
	version version
	err     error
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
		b.next = nil
		b.mutex.Unlock()
		// Read repeats its request by itself. With a timeout, a member whose rounds take longer would answer no caller.
		response, err := s.Read(ctx, clientv3.OpGet(layout.TagSpaceKey))
		if round.err = err; err == nil {
			round.version = version{response.Header.Revision, string(kv.GetValue(response.Responses[0]))}
		}
		close(round.done)
	}
}

// readVersion returns a version with every write that returned before the call. It retries until ctx ends.
func (s *Store) readVersion(ctx context.Context) (version, error) {
	b := &s.barrier
	b.mutex.Lock()
	if b.next == nil {
		b.next = &barrierRound{done: make(chan struct{})}
		signal(b.requested)
	}
	round := b.next
	b.mutex.Unlock()
	select {
	case <-round.done:
		return round.version, round.err
	case <-ctx.Done():
		return version{}, kv.WrapContextError(ctx)
	case <-s.Closed():
		return version{}, kv.ErrClosed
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
