package controller

import (
	"context"
	"fmt"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store"
)

// Under overload, the batch traces of heavy tenants are refused first, then all batch traces, and interactive ones last.
// See journal/classes.md.
const (
	// Batch traces may fill batchPercent of each limit of running traces, and those of a heavy tenant heavyBatchPercent of the total.
	batchPercent      = 90
	heavyBatchPercent = 70
	// batchQuotaPercent of the store's quota is kept for interactive traces.
	batchQuotaPercent = 2
	// An interactive caller with floodPercent of the limit of running traces is refused for a backlog, as a batch caller is.
	floodPercent = 20
	// Light tenants are refused too if a trace would wait for maxStartWait at every collector, or one has waited for maxQueueAge at each.
	maxStartWait = 25 * time.Second
	maxQueueAge  = time.Minute
	// maxTagAttemptCount bounds the tags that a submission skips. It finds the only undelayed collector of 6 in 95% of cases.
	maxTagAttemptCount = 16
	// minBacklogCount is the number of queued traces that is no backlog, however few run.
	minBacklogCount = 64

	admissionRetryDelay  = 2 * time.Second
	submissionRetryDelay = time.Second
)

func (c *Controller) refuseSubmission(from submitter, cause error, minRetryDelay time.Duration) error {
	if from.isBatch {
		cause = fmt.Errorf("for traces of class batch, %w", cause)
	}
	return newOverloadError(cause, c.retries.scheduleRetry(time.Now(), from, minRetryDelay))
}

func computeShare(limit, percent int) int { return limit - limit*(100-percent)/100 }

// computeAdmissionLimits returns the limits of running traces that apply to from.
func (l Limits) computeAdmissionLimits(from submitter, isHeavyTenant bool) store.AdmissionLimits {
	totalPercent, tenantPercent := 100, 100
	if from.isBatch {
		if totalPercent, tenantPercent = batchPercent, batchPercent; isHeavyTenant {
			totalPercent = heavyBatchPercent
		}
	}
	return store.AdmissionLimits{TotalCount: computeShare(l.MaxRunningTraces, totalPercent), TenantCount: computeShare(l.MaxRunningTracesPerTenant, tenantPercent)}
}

// checkQuota returns the refusal of a submission for which the store has no space.
func (c *Controller) checkQuota(from submitter) error {
	var keptBytes int64
	if from.isBatch {
		keptBytes = max(0, c.store.GetRecentUsage().QuotaBytes) / 100 * batchQuotaPercent
	}
	if err := c.store.CheckQuota(keptBytes); err != nil {
		return c.refuseSubmission(from, err, quotaRetryDelay)
	}
	return nil
}

// beginSubmission makes the checks that need no tenant, and so no read of the inventory. Unless it returns a refusal,
// the caller must call c.submissions.release.
func (c *Controller) beginSubmission(from submitter) error {
	if err := c.checkQuota(from); err != nil {
		return err
	}
	if err := c.archive.CheckSpace(); err != nil {
		return newOverloadError(err, diskRetryDelay)
	}
	if err := c.running.CheckTotal(from.name, c.config.Limits.computeAdmissionLimits(from, false)); err != nil {
		return c.refuseSubmission(from, err, admissionRetryDelay)
	}
	backlog := c.commits.GetBacklog()
	if isLate := backlog.MinAge >= maxQueueAge || backlog.MinWait >= maxStartWait && backlog.QueuedCount > minBacklogCount; isLate && c.yieldsToBacklog(from) {
		wait := max(backlog.MinAge, backlog.MinWait).Round(time.Second)
		return c.refuseSubmission(from, fmt.Errorf("traces wait for %s or more at every collector", wait), admissionRetryDelay)
	}
	if err := c.submissions.acquire(time.Now(), from); err != nil {
		return c.refuseSubmission(from, err, submissionRetryDelay)
	}
	return nil
}

// reserveTag returns a tag whose owner has no long queue, if it finds one. A tag selects the collector, and unused ones cost nothing.
func (c *Controller) reserveTag(ctx context.Context) (store.ReservedTag, error) {
	backlog := c.commits.GetBacklog()
	for attemptCount := 1; ; attemptCount++ {
		reserved, err := c.store.ReserveTag(ctx)
		if err != nil || attemptCount == maxTagAttemptCount || !backlog.HasDelayedOwner(reserved.Tag) {
			return reserved, err
		}
	}
}

// yieldsToBacklog reports whether the submissions of from are refused while traces wait at the collectors.
func (c *Controller) yieldsToBacklog(from submitter) bool {
	return from.isBatch || c.running.CountOwned(store.TraceOwner{Submitter: from.name}).SubmitterCount >= computeShare(c.config.Limits.MaxRunningTraces, floodPercent)
}

// admitTenant returns a refusal, or the limits of running traces, after which the caller must call c.submissions.endWrite.
// A tenant is heavy only if its share of the cluster's running traces says so too, because a client may
// send all its submissions to one controller.
func (c *Controller) admitTenant(from submitter, tenant string) (store.AdmissionLimits, error) {
	running := c.running.CountOwned(store.TraceOwner{Tenant: tenant})
	isHeavy := c.tenantLoad.addSubmission(time.Now(), tenant) && float64(running.TenantCount) >= lightTenantShare*float64(running.TotalCount)
	limits := c.config.Limits.computeAdmissionLimits(from, isHeavy)
	// With half as many queued as running, a trace waits for half of its duration, and no collector runs out of work.
	backlog := c.commits.GetBacklog()
	hasBacklog := backlog.QueuedCount > max(minBacklogCount, backlog.RunningCount/2)
	if isHeavy && hasBacklog && c.yieldsToBacklog(from) {
		return limits, c.refuseSubmission(from, fmt.Errorf("%d traces are waiting at the collectors, and tenant %q has over %v%% of the load",
			backlog.QueuedCount, tenant, 100*lightTenantShare), admissionRetryDelay)
	}
	if err := c.submissions.beginWrite(from, isHeavy); err != nil {
		return limits, c.refuseSubmission(from, err, submissionRetryDelay)
	}
	return limits, nil
}
