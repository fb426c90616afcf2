package admin

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	// A backup or a restore fails after quorumTimeout without a quorum and without progress.
	quorumTimeout       = 15 * time.Second
	quorumCheckInterval = time.Second
)

func (s *Service) checkQuorum(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := s.archive.CheckQuorum(ctx)
		if err == nil {
			return nil
		}
		if !contexttime.Sleep(ctx, quorumCheckInterval/10) {
			return fmt.Errorf("%w: this controller has reached no quorum for %s: %s", store.ErrUnavailable, timeout, err.Error())
		}
	}
}

// runTransfer calls transfer, which may take hours, and returns its result as a Connect error. The store retries until a
// context ends, so it ends that of transfer once the quorum is lost, unless transfer calls noteProgress meanwhile.
func (s *Service) runTransfer(ctx context.Context, transfer func(ctx context.Context, noteProgress func()) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var hasProgress atomic.Bool
	var watcher sync.WaitGroup
	var outage error
	watcher.Go(func() {
		for contexttime.Sleep(ctx, quorumCheckInterval) {
			hasProgress.Store(false)
			if err := s.checkQuorum(ctx, quorumTimeout); err != nil && ctx.Err() == nil && !hasProgress.Load() {
				outage = err
				cancel()
			}
		}
	})
	err := transfer(ctx, func() { hasProgress.Store(true) })
	cancel()
	if watcher.Wait(); err != nil && outage != nil {
		err = fmt.Errorf("%w: %s", outage, err.Error())
	}
	return convertStoreError(err)
}
