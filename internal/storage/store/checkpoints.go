package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/kv"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	"github.com/curiocloud/hoptrace/internal/storage/store/tracelog"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	checkpointInterval = 500 * time.Millisecond
	checkpointTimeout  = 10 * time.Second
	quotaInterval      = time.Minute
	// A controller that has loaded a damaged key leaves the checkpoints to the others for damageDelay, in which the
	// corruption check replaces its database if only that has the damage.
	damageDelay = 10 * time.Minute
	// maxLogBytes bounds the replay at a start, and the verdicts in memory. Above minLogBytes, the log also takes at most
	// 1/logQuotaDivisor of the quota.
	minLogBytes     = 64 << 10
	maxLogBytes     = 48 << 20
	logQuotaDivisor = 16
)

// checkpointer keeps the log short. Every controller has one, but none acts while another has just done so.
type checkpointer struct {
	*Store
	// seenRevision is that of the last checkpoint, as of the last attempt.
	seenRevision int64
	// logBytes is the limit that the quota gave at quotaTime.
	logBytes  int
	quotaTime time.Time
}

func (s *Store) runCheckpoints(ctx context.Context) {
	c := &checkpointer{Store: s, logBytes: maxLogBytes}
	for isFailing := false; contexttime.Sleep(ctx, checkpointInterval+rand.N(checkpointInterval/4)); {
		attemptContext, cancel := context.WithTimeout(ctx, checkpointTimeout)
		err := c.writeDueCheckpoints(attemptContext)
		cancel()
		if err != nil && !isFailing && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrRestoreIncomplete) {
			s.logger.Warn("a checkpoint failed, and is retried", "error", err)
		}
		isFailing = err != nil
	}
}

func (c *checkpointer) writeDueCheckpoints(ctx context.Context) error {
	previousRevision, usedBytes, mayBeDamaged := c.seenRevision, 0, false
	if err := c.replica.read(ctx, version{}, func(current *Snapshot) {
		c.seenRevision, usedBytes = current.table.GetCheckpointModRevision(), current.table.GetLogBytes()
		mayBeDamaged = time.Since(current.damageTime) < damageDelay
	}); err != nil || c.seenRevision != previousRevision || usedBytes == 0 || mayBeDamaged {
		return err
	}
	if usedBytes > minLogBytes && time.Since(c.quotaTime) > quotaInterval {
		usage, err := c.GetUsage(ctx)
		if err != nil {
			return err
		}
		c.logBytes, c.quotaTime = int(min(cmp.Or(usage.QuotaBytes/logQuotaDivisor, maxLogBytes), maxLogBytes)), time.Now()
	}
	for minimum := (version{}); ; {
		plan, isApplied, err := c.writeCheckpoint(ctx, &minimum, c.logBytes)
		if isApplied {
			c.seenRevision = minimum.revision
		}
		if !isApplied || !plan.HasMore {
			return err
		}
	}
}

// Checkpoint gives every trace its own keys, and empties the log.
func (s *Store) Checkpoint(ctx context.Context) error {
	minimum, err := s.readVersion(ctx)
	for isDone := false; err == nil && !isDone; {
		var plan *tracelog.Checkpoint
		plan, _, err = s.writeCheckpoint(ctx, &minimum, -1)
		isDone = err == nil && len(plan.Operations) == 0
	}
	return err
}

// writeCheckpoint plans a checkpoint at minimum or later, and raises minimum to the revision of its write.
func (s *Store) writeCheckpoint(ctx context.Context, minimum *version, logBytes int) (plan *tracelog.Checkpoint, isApplied bool, err error) {
	var tagSpace string
	if err := s.replica.read(ctx, *minimum, func(current *Snapshot) {
		plan, tagSpace = current.table.PlanCheckpoint(current.Revision, logBytes), current.tagSpace
	}); err != nil || len(plan.Operations) == 0 {
		return plan, false, err
	}
	conditions := []clientv3.Cmp{kv.CompareUnchanged(layout.CheckpointKey, plan.ModRevision), kv.CompareValue(layout.TagSpaceKey, tagSpace)}
	response, err := s.Transact(ctx, kv.BulkWrite, clientv3.OpTxn(conditions, kv.NestOperations(plan.Operations), nil))
	if err != nil {
		return nil, false, fmt.Errorf("write a checkpoint: %w", err)
	}
	minimum.revision = response.Header.Revision
	return plan, response.Responses[0].GetResponseTxn().GetSucceeded(), nil
}
