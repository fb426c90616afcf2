package controller

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	cleanupInterval = time.Minute
	// The archive frees the quota within seconds once it runs again, but a full disk needs an operator or an expiry.
	quotaRetryDelay = 5 * time.Second
	diskRetryDelay  = time.Minute
)

// runCleanup removes unused inventory generations. Every controller does so, at its own times; the removals are
// idempotent, so no leader is needed.
func (c *Controller) runCleanup(ctx context.Context) {
	var idleRevision int64
	for contexttime.Sleep(ctx, cleanupInterval+rand.N(cleanupInterval/2)) {
		var err error
		if idleRevision, err = c.store.RemoveUnusedGenerations(ctx, idleRevision); err != nil && ctx.Err() == nil {
			c.config.Logger.Warn("cleanup failed", "error", err)
		}
	}
}
