package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// counterArmingDelay is how long after the first delivery a delivery counter may take to start where the ledger has no rule for it,
// as on a real network.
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
// It is also true if the number in detail fits in a burst that entered before the delivery counters were live.
func (c *traceCheck) mayHaveMissedDeliveries(detail string, reply bool) bool {
	flows, span := c.index.ListFlowCounts(c.trace, reply), c.getCountSpan()
	var uncountedCount int
	if _, err := fmt.Sscanf(detail, "about %d of", &uncountedCount); err == nil && uncountedCount <= c.countEarlyBurst(reply) {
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

// countEarlyBurst returns the packets that entered from the first mark until the delivery counters were live, beyond the lower quartile of
// the sample's periods, which is the steady part of a flow with frequent bursts too. The rate of a counter accounts for that part.
func (c *traceCheck) countEarlyBurst(reply bool) (burstCount int) {
	firstTime, lastTime, deliveryTimes := never, ledger.Time(0), map[*hopTruth]ledger.Time{}
	for _, p := range c.packets {
		if p.mark == nil || p.mark.Reply != reply {
			continue
		}
		firstTime, lastTime = min(firstTime, p.mark.time), max(lastTime, p.mark.time)
		for _, e := range p.events {
			if earlierTime, found := deliveryTimes[e.hop]; e.Action == ledger.Delivered && (!found || e.time < earlierTime) {
				deliveryTimes[e.hop] = e.time
			}
		}
	}
	if len(deliveryTimes) == 0 {
		return 0
	}
	var liveTime ledger.Time
	for hop, deliveryTime := range deliveryTimes {
		liveTime = max(liveTime, hop.findDeliveryCounterTime(deliveryTime))
	}
	flows, firstStart := c.index.ListFlowCounts(c.trace, reply), firstTime-firstTime%ledger.Time(vswitch.CountPeriod)
	var counts []int
	for start := firstStart; start <= max(lastTime, liveTime); start = start.Add(vswitch.CountPeriod) {
		counts = append(counts, flows.Sum(history.Span{Start: start, End: start.Add(vswitch.CountPeriod)}, ledger.Entered, "", ""))
	}
	steadyCount := slices.Sorted(slices.Values(counts))[(len(counts)-1)/4]
	for _, count := range counts[:liveTime.Sub(firstStart)/vswitch.CountPeriod+1] {
		burstCount += max(0, count-steadyCount)
	}
	return burstCount
}

// findDeliveryCounterTime returns when the first delivery counter that h was asked for after deliveryTime became live.
func (h *hopTruth) findDeliveryCounterTime(deliveryTime ledger.Time) ledger.Time {
	for _, rule := range h.Rules {
		if rule.IsPortRule && rule.RequestTime >= deliveryTime && rule.LiveTime != 0 {
			return rule.LiveTime
		}
	}
	return deliveryTime.Add(counterArmingDelay)
}
