package kv

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// revisionPins has the revisions that long reads of this process use, once for each.
type revisionPins struct {
	mutex     sync.Mutex // Guards revisions.
	revisions []int64
}

// PinRevision asks the caller of Compact, on any controller, to keep revision until unpin is called. It is no
// guarantee: a store near its quota is compacted all the same.
func (db *DB) PinRevision(revision int64) (unpin func()) {
	pins := &db.pins
	pins.mutex.Lock()
	defer pins.mutex.Unlock()
	pins.revisions = append(pins.revisions, revision)
	return func() {
		pins.mutex.Lock()
		defer pins.mutex.Unlock()
		index := slices.Index(pins.revisions, revision)
		pins.revisions = slices.Delete(pins.revisions, index, index+1)
	}
}

// GetPinnedRevision returns the oldest revision that this process has pinned, or 0.
func (db *DB) GetPinnedRevision() int64 {
	db.pins.mutex.Lock()
	defer db.pins.mutex.Unlock()
	if len(db.pins.revisions) == 0 {
		return 0
	}
	return slices.Min(db.pins.revisions)
}

// Compact discards the history of etcd before revision. It returns when that is done, because each compaction reads every
// key, and further ones would queue.
func (db *DB) Compact(ctx context.Context, revision int64) error {
	if _, err := db.router.getRoute().endpoint.kv.Compact(ctx, revision, clientv3.WithCompactPhysical()); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return fmt.Errorf("%w: compact revision %d: %w", ErrUnavailable, revision, err)
	}
	return nil
}
