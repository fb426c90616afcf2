package store

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// A quorum round costs the controllers six messages. The reads of this file take the log's next batch for their proof that the inventory
// is current. See journal/reads-without-rounds.md.

// minUnchangedPeriod is how long the inventory must have been unchanged before a creation relies on that. Each wrong prediction repeats
// the batches of one tick, so this keeps their share below one in a hundred.
const minUnchangedPeriod = 200 * batchInterval

func (s *Store) noteInventoryChange() {
	s.inventoryChangeCount.Add(1)
	s.inventoryChangeTime.Store(new(time.Now()))
}

// ReadInventoryOptimistically is ReadSharedInventory, except that it skips the quorum round while the inventory rarely changes. The
// result then has an UnconfirmedRevision, and may lack an update that has returned. The caller must pass that revision to CreateTrace,
// or call ConfirmInventory, before it relies on what it has read.
func (s *Store) ReadInventoryOptimistically(ctx context.Context) (*Inventory, error) {
	if changeTime := s.inventoryChangeTime.Load(); changeTime != nil && time.Since(*changeTime) >= minUnchangedPeriod {
		if recent, err := s.ReadRecentInventory(ctx); err == nil && recent.headModRevision != 0 {
			recent.UnconfirmedRevision = recent.headModRevision
			return recent, nil
		}
	}
	return s.ReadSharedInventory(ctx)
}

// ConfirmInventory returns ErrInventoryChanged if read may lack an update that had returned before it was read.
func (s *Store) ConfirmInventory(ctx context.Context, read *Inventory) error {
	hasChanged, err := s.hasInventoryChanged(ctx, read.UnconfirmedRevision)
	if hasChanged {
		return ErrInventoryChanged
	}
	return err
}

// hasInventoryChanged is false for the unconfirmedRevision 0.
func (s *Store) hasInventoryChanged(ctx context.Context, unconfirmedRevision int64) (bool, error) {
	if unconfirmedRevision == 0 {
		return false, nil
	}
	round, err := s.waitForRound(ctx)
	if err != nil || round.inventoryRevision == unconfirmedRevision {
		return false, err
	}
	s.noteInventoryChange() // The watch may lag.
	return true, nil
}

// ReadInventoryAfterBatch is ReadInventory for a caller that can wait for a tick. While batches follow each other, it needs no quorum
// round, because a batch that starts after the call follows every update that has returned.
func (s *Store) ReadInventoryAfterBatch(ctx context.Context) (*Inventory, error) {
	if !s.batcher.isPaced(time.Now()) {
		return s.ReadSharedInventory(ctx)
	}
	if revision, err := s.batcher.commit(ctx, &write{priority: updatePriority}); err == nil {
		if head, err := s.readHead(ctx, clientv3.WithSerializable()); err == nil && head.revision >= revision {
			return s.openInventory(ctx, head)
		}
	}
	return s.ReadSharedInventory(ctx)
}
