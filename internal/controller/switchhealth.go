package controller

import (
	"context"

	"github.com/curiocloud/hoptrace/internal/controller/commitservice"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// listWaitedSwitches returns the unreachable switches on which traces wait that the caller may see.
func (c *Controller) listWaitedSwitches(ctx context.Context) []commitservice.WaitedSwitch {
	caller, _ := auth.FromContext(ctx)
	return c.commits.ListWaitedSwitches(caller.CanAccessTenant)
}

// listUnreachableSwitches returns at most limit switches.
func (c *Controller) listUnreachableSwitches(ctx context.Context, limit int) (switches []*pb.UnreachableSwitch) {
	waited := c.listWaitedSwitches(ctx)
	for _, entry := range waited[:min(limit, len(waited))] {
		switches = append(switches, entry.ToMessage(c.store.FormatID))
	}
	return switches
}

// addNotices names, in each of traces that has no verdict, the unreachable switches on its path.
func (c *Controller) addNotices(traces ...*pb.Trace) {
	for _, trace := range traces {
		if trace.GetVerdict() == nil {
			trace.Notices = c.commits.ListNotices(mark.Tag(trace.GetTag()))
		}
	}
}
