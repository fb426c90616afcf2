package archive

import (
	"context"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/migrate"
)

const (
	// historyBytesPerTrace estimates what a removed trace leaves in etcd's history.
	historyBytesPerTrace = 8 << 10
	// The history is compacted when removed traces take maxHistoryBytes of it, or 1/historyQuotaDivisor of the quota.
	maxHistoryBytes     = 32 << 20
	historyQuotaDivisor = 16
	// A revision stays readable for historyIntervalCount intervals, which lets a reader's pin become known. Above
	// tightQuotaPercent it stays for tightIntervalCount, and above unpinnedQuotaPercent only the pin of a controller that is
	// loading holds it.
	historyIntervalCount = 3 * reportIntervalCount
	tightIntervalCount   = 1
	tightQuotaPercent    = 40
	unpinnedQuotaPercent = 65
	// While the archive has stalled, heartbeats and running traces still add to the history of a store above tightQuotaPercent.
	stalledIntervalCount = 15
	// The pin of a controller that is loading outlasts its liveness: the slower its load, the later its reports, and one
	// compaction between two of them starts the load again.
	loadingPinIntervalCount = 30
)

type historySample struct {
	time            time.Time
	revision        int64
	removedPosition uint64
}

// runCompactions frees the space of removed traces. etcd's own compaction goes by age alone, and at thousands of traces
// a second its history would exceed any quota.
func (a *Archive) runCompactions(ctx context.Context) {
	if !a.config.CompactsHistory {
		return
	}
	var samples []historySample
	var compacted historySample
	a.repeat(ctx, "compact etcd", a.config.Interval, rewriteTimeout, func(ctx context.Context, current *view) (bool, error) {
		if current.revision < compacted.revision || current.removedPosition < compacted.removedPosition { // The store was restored.
			samples, compacted = nil, historySample{}
		}
		samples = append(samples[max(len(samples)-2*historyIntervalCount, 0):], historySample{time.Now(), current.revision, current.removedPosition})
		if !a.isArchiver(current) || current.removedPosition == compacted.removedPosition && time.Since(compacted.time) < stalledIntervalCount*a.config.Interval {
			return false, nil
		}
		usage, err := a.store.GetUsage(ctx)
		if err != nil {
			return false, err
		}
		minAge, minBytes := historyIntervalCount*a.config.Interval, uint64(min(maxHistoryBytes, usage.QuotaBytes/historyQuotaDivisor))
		if usage.UsedBytes > usage.QuotaBytes/100*tightQuotaPercent {
			minAge, minBytes = tightIntervalCount*a.config.Interval, 0
		}
		oldCount := slices.IndexFunc(samples, func(sample historySample) bool { return time.Since(sample.time) < minAge })
		// A compaction reads every key, and slows down writes meanwhile, so each removes about as much history as it leaves.
		if oldCount <= 0 || samples[oldCount-1].time.Sub(compacted.time) < minAge*3/4 {
			return false, nil
		}
		// The newest sample that no controller needs.
		oldCount = min(oldCount, a.countUnpinned(current, samples, usage))
		if oldCount == 0 || samples[oldCount-1].revision <= compacted.revision {
			return false, nil
		}
		target := samples[oldCount-1]
		if (target.removedPosition-compacted.removedPosition)*historyBytesPerTrace < minBytes {
			return false, nil
		}
		if err = a.store.Compact(ctx, target.revision); err == nil {
			compacted = target
		}
		return false, err
	})
}

// countUnpinned returns the number of samples up to whose revisions etcd can be compacted without failing a read.
func (a *Archive) countUnpinned(current *view, samples []historySample, usage store.Usage) int {
	count := len(samples)
	for _, report := range current.nodes {
		maxUsedBytes, intervalCount := usage.QuotaBytes/100*unpinnedQuotaPercent, time.Duration(liveIntervalCount)
		if report.GetIsLoading() {
			maxUsedBytes, intervalCount = usage.QuotaBytes, loadingPinIntervalCount
		}
		if time.Since(report.receiveTime) >= intervalCount*a.config.Interval {
			continue
		}
		for pinned := report.GetPinnedRevision(); pinned > 0 && usage.UsedBytes < maxUsedBytes && count > 0 && samples[count-1].revision > pinned; {
			count--
		}
	}
	return count
}

// removeObsoleteKeys ends when the store has no keys of an earlier format left that nothing reads.
func (a *Archive) removeObsoleteKeys(ctx context.Context) {
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	a.repeat(ctx, "remove obsolete keys", a.config.Interval, stepTimeout, func(ctx context.Context, _ *view) (hasMore bool, err error) {
		if hasMore, err = migrate.RemoveObsoleteKeys(ctx, a.store.DB); !hasMore && err == nil {
			finish()
		}
		return hasMore, err
	})
}
