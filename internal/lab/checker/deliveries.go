package checker

import (
	"fmt"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

// counterArmingDelay is how long after the start of a sample a delivery counter may take to start.
const counterArmingDelay = 500 * time.Millisecond

// hadUnmarkedConnections reports whether the trace is of a wildcard that had enough unmarked packets for a loss. Replies depend on the requests too.
func (c *traceCheck) hadUnmarkedConnections(reply bool) bool {
	selector, err := flow.SelectorFromProto(c.trace.Request.GetFlow())
	hasUnmarkedPackets := func(reply bool) bool {
		return c.index.ListFlowCounts(c.trace, reply).Sum(history.CoverPeriods(c.submitTime, c.readableTime), ledger.Entered, "", "") >= c.countMarks(reply)+minLossCount
	}
	return (c.hasSeveralConnections() || err != nil || !selector.IsExact()) && !c.limits.Probe && (!c.isFlowCounted() || hasUnmarkedPackets(reply) || hasUnmarkedPackets(false))
}

// mayHaveMissedDeliveries reports whether packets of the flow were lost, changed their path, or had several ports to go to.
// It is also true if the number in detail had entered before the delivery counters can be expected to run, as a first burst does.
func (c *traceCheck) mayHaveMissedDeliveries(detail string, reply bool) bool {
	flows, span := c.index.ListFlowCounts(c.trace, reply), c.getCountSpan()
	armedTime := c.submitTime.Add(c.findDirection(reply).GetSamplePeriod().GetStart().AsDuration() + counterArmingDelay)
	var uncountedCount int
	if _, err := fmt.Sscanf(detail, "about %d of", &uncountedCount); err == nil &&
		uncountedCount <= flows.Sum(history.CoverPeriods(c.submitTime, armedTime), ledger.Entered, "", "") {
		return true
	}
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
