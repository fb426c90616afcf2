package controller

import (
	"context"
	"errors"
	"sync"

	"github.com/curiocloud/hoptrace/internal/storage/store"
)

// runWithQuorum calls run, which may take minutes. The store retries until a context ends, so it ends that of run once a probe of
// the store has failed and the store is silent for another storeTimeout. An election alone does not take that long.
func (c *Controller) runWithQuorum(ctx context.Context, run func(context.Context) error) error {
	runContext, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for runContext.Err() == nil {
			select {
			case <-runContext.Done():
			case <-c.store.GetOutageSignal():
				checkContext, cancelCheck := context.WithTimeout(runContext, storeTimeout)
				if err := c.store.CheckReady(checkContext); errors.Is(err, store.ErrUnavailable) {
					cancel(err)
				}
				cancelCheck()
			}
		}
	})
	err := run(runContext)
	cancel(nil)
	watcher.Wait()
	if cause := context.Cause(runContext); err != nil && errors.Is(cause, store.ErrUnavailable) {
		return cause
	}
	return err
}
