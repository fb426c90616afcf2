package migrate

import (
	"context"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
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

// AddMissingChecksums ends when no long-lived value of an earlier format is left. The values of traces and heartbeats
// leave etcd by themselves, and an entry of the log must keep its revision. isBelowQuota reports whether the
// store uses at most percent of its quota.
func AddMissingChecksums(ctx context.Context, db *kv.DB, isBelowQuota func(percent int64) bool) {
	var ranges []layout.KeyRange
	for _, prefix := range []string{layout.SegmentPrefix, layout.InventoryKey, layout.GenerationPrefix, layout.EnrolmentPrefix, layout.BucketPrefix} {
		ranges = append(ranges, layout.NewPrefixRange(prefix))
	}
	step := func() (isDelayed bool) {
		ctx, cancel := context.WithTimeout(ctx, upgradeStepTimeout)
		defer cancel()
		// The store logs its own outages.
		if isUpgraded, err := wasConverted(ctx, db); err != nil {
			return true
		} else if !isUpgraded {
			ranges = nil
			return false
		}
		if !isBelowQuota(upgradeQuotaPercent) {
			return true
		}
		rest, hasMore, err := rewriteFirstValues(ctx, db, ranges[0])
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

// rewriteFirstValues rewrites the first values of keys that an earlier format has left without a checksum. It returns
// the rest of keys, or false when it has reached their end.
func rewriteFirstValues(ctx context.Context, db *kv.DB, keys layout.KeyRange) (rest layout.KeyRange, hasMore bool, err error) {
	response, err := db.Transact(ctx, kv.BulkRead, keys.NewGet(clientv3.WithLimit(kv.ScanPageSize)))
	if err != nil {
		return keys, true, err
	}
	var rewrites []clientv3.Op
	entries, byteCount := kv.GetKeyValues(response.Responses[0]), 0
	for rest = keys; len(entries) > 0 && len(rewrites) < kv.MaxNestedOperationCount; entries = entries[1:] {
		if entry := entries[0]; entry.ModRevision < db.GetChecksumRevision() {
			if byteCount += len(entry.Value); byteCount > kv.BulkWriteBytes && len(rewrites) > 0 {
				break
			}
			rewrites = append(rewrites, kv.NewRewrite(entry))
		}
		rest.Start = string(slices.Concat(entries[0].Key, []byte{0}))
	}
	if len(rewrites) > 0 {
		if _, err := db.Transact(ctx, kv.BulkWrite, rewrites...); err != nil {
			return keys, true, err
		}
	}
	return rest, len(entries) > 0 || response.Responses[0].GetResponseRange().GetMore(), nil
}

// wasConverted reports whether the store had an earlier format, so that values may lack a checksum.
func wasConverted(ctx context.Context, db *kv.DB) (bool, error) {
	response, err := db.Read(ctx, clientv3.OpGet(layout.FormatKey))
	if err != nil {
		return false, err
	}
	return kv.GetKeyValue(response.Responses[0]).GetCreateRevision() < db.GetChecksumRevision(), nil
}
