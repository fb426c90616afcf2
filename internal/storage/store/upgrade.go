package store

import (
	"context"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	upgradeStepInterval = 100 * time.Millisecond
	upgradeRetryDelay   = 5 * time.Second
	upgradeStepTimeout  = 20 * time.Second
	// A rewritten value takes its space twice until the next compaction, so none is rewritten above upgradeQuotaPercent.
	upgradeQuotaPercent = 80
)

// addMissingChecksums ends when no long-lived value of an earlier format is left. The values of traces and heartbeats
// leave etcd by themselves, and an entry of the log must keep its revision.
func (s *Store) addMissingChecksums(ctx context.Context) {
	var ranges []layout.KeyRange
	for _, prefix := range []string{layout.SegmentPrefix, layout.InventoryKey, layout.GenerationPrefix, layout.EnrolmentPrefix, layout.BucketPrefix} {
		ranges = append(ranges, layout.NewPrefixRange(prefix))
	}
	step := func() (isDelayed bool) {
		ctx, cancel := context.WithTimeout(ctx, upgradeStepTimeout)
		defer cancel()
		// The store logs its own outages.
		if isUpgraded, err := s.HasEarlierFormat(ctx); err != nil {
			return true
		} else if !isUpgraded {
			ranges = nil
			return false
		}
		if s.space.check(0, upgradeQuotaPercent) != nil {
			return true
		}
		rest, hasMore, err := s.AddMissingChecksums(ctx, ranges[0])
		if ranges[0] = rest; !hasMore {
			ranges = ranges[1:]
		}
		return err != nil
	}
	for delay := time.Duration(0); len(ranges) > 0 && contexttime.Sleep(ctx, delay); {
		if delay = upgradeStepInterval; step() {
			delay = upgradeRetryDelay
		}
	}
}
