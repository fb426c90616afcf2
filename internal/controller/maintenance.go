package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/curiocloud/hoptrace/internal/contexttime"
	"github.com/curiocloud/hoptrace/internal/store"
)

const (
	usageInterval   = 500 * time.Millisecond
	cleanupInterval = time.Minute
	// etcdDefaultQuotaBytes is assumed for an etcd that does not report its quota.
	etcdDefaultQuotaBytes = 2 << 30
	// Admission ends at quotaPercent of the quota. Each running trace counts as reservedBytesPerTrace until its verdict.
	quotaPercent          = 85
	reservedBytesPerTrace = 16 << 10
	quotaRetryDelay       = time.Minute
)

func (c *Controller) getUsage() store.Usage {
	usage := *cmp.Or(c.usage.Load(), &store.Usage{})
	if usage.QuotaBytes == 0 {
		usage.QuotaBytes = etcdDefaultQuotaBytes
	}
	return usage
}

// checkQuota refuses a write of addedBytes unless the running traces would still have space to finish.
func (c *Controller) checkQuota(addedBytes int64) error {
	usage := c.getUsage()
	if usage.OutOfSpace {
		return newOverloadError(errors.New("the store has exceeded its quota; shorten the retention or raise the quota"), quotaRetryDelay)
	}
	neededBytes := addedBytes + int64(c.running.Count())*reservedBytesPerTrace
	if usage.QuotaBytes > 0 && usage.UsedBytes+neededBytes > usage.QuotaBytes/100*quotaPercent {
		return newOverloadError(fmt.Errorf("the store is near its quota of %d bytes, with %d used and %d needed; shorten --min-retention or raise the quota",
			usage.QuotaBytes, usage.UsedBytes, neededBytes), quotaRetryDelay)
	}
	return nil
}

func (c *Controller) runUsageReadings(ctx context.Context) {
	ticker := time.NewTicker(usageInterval)
	defer ticker.Stop()
	for {
		readContext, cancel := context.WithTimeout(ctx, storeTimeout)
		if usage, err := c.store.GetUsage(readContext); err == nil { // The store logs its own outages.
			c.usage.Store(&usage)
		}
		cancel()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// runCleanup removes expired traces and unused inventory generations. Every controller does so, at its own times; the
// removals are idempotent, so no leader is needed.
func (c *Controller) runCleanup(ctx context.Context) {
	lastAdvanceTime := time.Now()
	var idleRevision int64
	for contexttime.Sleep(ctx, cleanupInterval+rand.N(cleanupInterval/2)) {
		wallTime := time.Now()
		clockContext, cancel := context.WithTimeout(ctx, storeTimeout) // A store over its quota refuses the write.
		now, clockErr := c.store.AdvanceRetentionClock(clockContext, wallTime, wallTime.Sub(lastAdvanceTime))
		cancel()
		if clockErr == nil {
			lastAdvanceTime = wallTime
		} else if now.IsZero() { // The store logs its own outages.
			continue
		}
		removedCount, retentionErr := c.store.RemoveExpiredTraces(ctx, now, c.config.Retention)
		c.metrics.expiredTraces.Add(float64(removedCount))
		var generationErr error
		idleRevision, generationErr = c.store.RemoveUnusedGenerations(ctx, idleRevision)
		if err := errors.Join(clockErr, retentionErr, generationErr, c.store.RemoveClosedSubmissions(ctx, now), c.expireEarly(ctx, now)); err != nil && ctx.Err() == nil {
			c.config.Logger.Warn("cleanup failed", "error", err)
		}
	}
}
