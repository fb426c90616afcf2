package store

import (
	"context"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller/ruleowner"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ruleOwnerTimeout bounds the time for which a verdict waits for the inventory.
const ruleOwnerTimeout = 5 * time.Second

// findRuleOwners returns the owners of the rules in the verdict of change. Without the inventory it returns none, so that the
// verdict is stored, and its rules are hidden from callers who are limited to tenants.
func (s *Store) findRuleOwners(ctx context.Context, change *traceChange) (owners []*pb.RuleOwner) {
	readContext, cancel := context.WithTimeout(ctx, ruleOwnerTimeout)
	defer cancel()
	current, err := s.ReadRecentInventory(readContext)
	if err == nil {
		defer current.BorrowBuffers()()
		owners, err = ruleowner.Find(readContext, current.View, change.previous.GetPlanWithoutHints(), change.decided)
	}
	if err != nil && ctx.Err() == nil {
		s.logger.Warn("cannot find the owners of a verdict's rules", "trace", traceid.Format(change.tag), "error", err)
	}
	return owners
}
