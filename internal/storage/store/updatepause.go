package store

import (
	"context"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
)

// maxUpdatePause is for how long a writer leaves the inventory to an import. It honours each request once, so an import that has
// died needs no cleanup.
const maxUpdatePause = time.Second

// requestUpdatePause makes each controller pause after its next write of updates, until an import has ended.
func (s *Store) requestUpdatePause(ctx context.Context) error {
	_, err := s.Transact(ctx, kv.InteractiveWrite, clientv3.OpPut(layout.UpdatePauseKey, layout.EncodeUint64(rand.Uint64())))
	return err
}

// pauseForImport waits until an import has replaced the version since, for at most maxUpdatePause.
func (s *Store) pauseForImport(ctx context.Context, since InventoryVersion) {
	ctx, cancel := context.WithTimeout(ctx, maxUpdatePause)
	defer cancel()
	for _, extended := s.history.getLatest(); !s.ListInventoryChanges(since).IsUnbounded; _, extended = s.history.getLatest() {
		select {
		case <-extended:
		case <-ctx.Done():
			return
		}
	}
}
