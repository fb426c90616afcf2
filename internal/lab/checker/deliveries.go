package checker

import (
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

// hadUnmarkedConnections reports whether the trace is of a wildcard that had enough unmarked packets for a loss. Replies depend on the requests too.
func (c *traceCheck) hadUnmarkedConnections(reply bool) bool {
	selector, err := flow.SelectorFromProto(c.trace.Request.GetFlow())
	hasUnmarkedPackets := func(reply bool) bool {
		return c.index.ListFlowCounts(c.trace, reply).Sum(history.CoverPeriods(c.submitTime, c.readableTime), ledger.Entered, "", "") >= c.countMarks(reply)+minLossCount
	}
	return (c.hasSeveralConnections() || err != nil || !selector.IsExact()) && !c.limits.Probe && (!c.isFlowCounted() || hasUnmarkedPackets(reply) || hasUnmarkedPackets(false))
}

// mayHaveMissedDeliveries reports whether packets of the flow were lost, changed their path, or had several ports to go to.
func (c *traceCheck) mayHaveMissedDeliveries(reply bool) bool {
	flows, span := c.index.ListFlowCounts(c.trace, reply), c.getCountSpan()
	if !c.isFlowCounted() || countMissingCopies(flows, span) > 0 || c.findPathChange() != never {
		return true
	}
	deliveredCount := flows.Sum(span, ledger.Delivered, "", "")
	for _, node := range c.findDirection(reply).GetNodes() {
		if count := flows.Sum(span, ledger.Delivered, node.GetSwitchId(), ""); node.GetDeliveredCount() > 0 && count == deliveredCount {
			return false
		}
	}
	return true
}
