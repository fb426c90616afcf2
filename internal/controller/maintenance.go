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
	// The archive frees the quota within seconds once it runs again, but a full disk needs an operator or an expiry.
	quotaRetryDelay = 5 * time.Second
	diskRetryDelay  = time.Minute
)

func (c *Controller) getUsage() store.Usage {
	usage := *cmp.Or(c.usage.Load(), &store.Usage{})
	if usage.QuotaBytes == 0 {
		usage.QuotaBytes = etcdDefaultQuotaBytes
	}
	return usage
}

// checkQuota returns an error for a write of addedBytes unless the running traces would still have space to finish.
func (c *Controller) checkQuota(addedBytes int64) error {
	usage := c.getUsage()
	if usage.OutOfSpace {
		return errors.New("the store has exceeded its quota; see in hoptrace status whether the archive has stalled, or raise the quota")
	}
	neededBytes := addedBytes + int64(c.running.Count())*reservedBytesPerTrace
	if usage.QuotaBytes > 0 && usage.UsedBytes+neededBytes > usage.QuotaBytes/100*quotaPercent {
		return fmt.Errorf("the store is near its quota of %d bytes, with %d used and %d needed; see in hoptrace status whether the archive has stalled, or raise the quota",
			usage.QuotaBytes, usage.UsedBytes, neededBytes)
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
