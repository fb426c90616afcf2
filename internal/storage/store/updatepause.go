package store

import (
	"context"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// A writer leaves the inventory to an import for between minUpdatePause and maxUpdatePause, which is below the timeout of an update.
// It honours each request once, so an import that has died needs no cleanup.
const (
	minUpdatePause = time.Second
	maxUpdatePause = 4 * time.Second
)

// requestUpdatePause makes each controller pause after its next write of updates, until an import has ended or duration has passed.
func (s *Store) requestUpdatePause(ctx context.Context, duration time.Duration) error {
	_, err := s.Transact(ctx, kv.InteractiveWrite, clientv3.OpPut(layout.UpdatePauseKey, layout.EncodeIDs([]uint64{rand.Uint64(), uint64(duration)})))
	return err
}

// pauseForImport waits until an import has replaced the version since, for at most the duration in request.
func (s *Store) pauseForImport(ctx context.Context, since InventoryVersion, request string) {
	duration := minUpdatePause
	if fields := layout.DecodeIDs([]byte(request)); len(fields) > 1 {
		duration = min(max(time.Duration(fields[1]), minUpdatePause), maxUpdatePause)
	}
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	for _, extended := s.history.getLatest(); !s.ListInventoryChanges(since).IsUnbounded; _, extended = s.history.getLatest() {
		select {
		case <-extended:
		case <-ctx.Done():
			return
		}
	}
}
