package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/reference"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A verdict must name each site that took requiredSiteShare of the reference's sample.
	requiredSiteShare = 0.1
	// A no_loss verdict must rest on requiredSampleShare of the reference's sample.
	requiredSampleShare = 0.8
)

// sampleFaultKinds are the tracer faults that can shorten a sample. A repeated message or a clock offset cannot.
var sampleFaultKinds = slices.DeleteFunc(slices.Clone(faults.Kinds), func(kind faults.Kind) bool {
	return slices.Contains([]faults.Kind{
		faults.DuplicateRecords, faults.DuplicateStatuses, faults.DuplicateRequests, faults.ReplayRecords, faults.ReplayStatuses, faults.ReplayRequests, faults.SkewClock,
		faults.OmitCapabilities, faults.UseOffload, faults.OmitCompactMarks,
	}, kind)
})

// affectingFaultKinds are the tracer faults that make a trace affected. An offload is normal operation.
var affectingFaultKinds = slices.DeleteFunc(slices.Clone(faults.Kinds), func(kind faults.Kind) bool { return kind == faults.UseOffload })

// score compares the verdict with that of the reference tracer.
func (c *traceCheck) score() {
	result := &c.result
	result.Affected = c.isHitByFault(affectingFaultKinds...)
	result.IsIdle = !c.limits.Probe && !slices.ContainsFunc(c.trace.Flows, func(flow traffic.Flow) bool { return flow.Pattern != traffic.Idle })
	result.Reference = reference.Calculate(c.index, c.trace, c.submitTime)
	result.Answerable = result.Reference.Answerable && !c.trace.IsRefused() && !c.isCancelled()
	if result.VerdictDelay = c.readableTime.Sub(c.submitTime); c.verdict == nil {
		result.VerdictDelay = Infinite
	}
	result.Wait = result.VerdictDelay
	if result.Answerable {
		result.Miss = c.findMiss()
		result.Excess = max(0, result.Wait-result.Reference.Wait)
	}
	if result.Miss != "" {
		result.Wait, result.Excess = Infinite, Infinite
	}
}

// findMiss returns why the verdict of an answerable trace does not answer it, or "".
func (c *traceCheck) findMiss() string {
	expected := &c.result.Reference
	switch {
	case c.verdict == nil:
		return "no verdict"
	case c.verdict.GetOutcome() == pb.Outcome_inconclusive && !c.locatesSmallLoss():
		cause := c.findDirection(c.verdict.GetDirection() == pb.Direction_reply).GetCause()
		return fmt.Sprintf("inconclusive: %s at %q", c.verdict.GetReason(), cause.GetSwitchId())
	}
	for _, site := range slices.SortedFunc(maps.Keys(expected.LostCounts), func(left, right reference.Site) int {
		return cmp.Or(cmp.Compare(left.SwitchID, right.SwitchID), cmp.Compare(left.PreviousSwitchID, right.PreviousSwitchID))
	}) {
		if c.omitsSite(site) {
			return fmt.Sprintf("the verdict omits the site %+v, which took %.0f packets of the reference's sample%s", site, expected.LostCounts[site], c.describeLateSite(site))
		}
	}
	sampleCount := int(c.findDirection(false).GetDeliveredCount() + c.findDirection(true).GetDeliveredCount())
	expectedCount := expected.ForwardMarkCount + expected.ReplyMarkCount
	if c.verdict.GetOutcome() == pb.Outcome_no_loss && float64(sampleCount) < requiredSampleShare*float64(expectedCount) &&
		!c.isHitByFault(sampleFaultKinds...) && c.findPathChange() == never {
		return fmt.Sprintf("no_loss on %d packets, where the reference has %d", sampleCount, expectedCount)
	}
	return ""
}

// describeLateSite returns a clause if no sample that ended with the trace's could have shown site, and otherwise "".
func (c *traceCheck) describeLateSite(site reference.Site) string {
	flows, span := c.index.ListFlowCounts(c.trace, site.Reply), history.CoverPeriods(c.firstMarkTime, c.lastMarkTime)
	lostCount := flows.CountLostAtHop(span, site.SwitchID)
	if site.PreviousSwitchID != "" {
		lostCount = flows.CountLostOnLink(span, site.PreviousSwitchID, site.SwitchID)
	}
	if lostCount > 0 || c.countPackets(site.Reply, func(p *packetTruth) bool { return p.isLostAt(site.SwitchID, site.PreviousSwitchID) }) > 0 {
		return ""
	}
	return ", and none of the flow until marking ended"
}

// locatesSmallLoss reports whether the verdict is unsampled_loss at a position that lost packets, for a flow that lost
// too few for a sample to be sure of one.
func (c *traceCheck) locatesSmallLoss() bool {
	reply := c.verdict.GetDirection() == pb.Direction_reply
	direction := c.findDirection(reply)
	if c.verdict.GetReason() != pb.InconclusiveReason_unsampled_loss || direction.GetCause().GetSwitchId() == "" {
		return false
	}
	lostCount, enteredCount := c.measureFlowLoss(reply, []history.Span{c.findSampleSpan(direction)})
	return lostCount > 0 && float64(lostCount) < reference.MaxUnsampledLossShare*float64(enteredCount) && c.countFlowLossAt(direction.GetCause(), reply) > 0
}

// findPathChange returns when the first path began between the submission and the verdict, or never.
func (c *traceCheck) findPathChange() ledger.Time {
	changeTime := never
	for _, path := range c.trace.Paths {
		if path.Start > c.submitTime && path.Start < c.readableTime {
			changeTime = min(changeTime, path.Start)
		}
	}
	return changeTime
}

// omitsSite reports whether site took a required share of the reference's sample and is not in the verdict.
func (c *traceCheck) omitsSite(site reference.Site) bool {
	expectedCount := c.result.Reference.ForwardMarkCount
	if site.Reply {
		expectedCount = c.result.Reference.ReplyMarkCount
	}
	if c.result.Reference.LostCounts[site] < requiredSiteShare*float64(expectedCount) {
		return false
	}
	direction := c.findDirection(site.Reply)
	if slices.ContainsFunc(direction.GetLossSites(), func(named *pb.LossSite) bool {
		if named.GetKind() == pb.SiteKind_before_hop {
			return named.GetSwitchId() == site.SwitchID && named.GetPreviousSwitchId() == site.PreviousSwitchID
		}
		// Packets that a hop sends into a loop expire at either switch of the loop.
		return site.PreviousSwitchID == "" && (named.GetSwitchId() == site.SwitchID || slices.Contains(direction.GetLoopSwitchIds(), site.SwitchID))
	}) {
		return false
	}
	// The reference takes expected shares. A sample of about its size in which the site lost nothing is not at fault.
	return float64(c.countMarks(site.Reply)) < requiredSampleShare*float64(expectedCount) && !c.endsOnTotalLoss() ||
		c.countPackets(site.Reply, func(p *packetTruth) bool {
			return p.isLostAt(site.SwitchID, site.PreviousSwitchID) && !p.isEverDelivered()
		}) > 0
}

// endsOnTotalLoss reports whether the trace ended early with a sample that the design accepts: earlyEndPacketCount
// packets, all lost at one site.
func (c *traceCheck) endsOnTotalLoss() bool {
	sites := c.findDirection(false).GetLossSites()
	if c.verdict.GetEndCause() != pb.EndCause_total_loss || len(sites) != 1 {
		return false
	}
	// The packets that a link lost before its counters were live are in the ledger, and unproven in the verdict.
	return sites[0].GetPacketCount() >= earlyEndPacketCount || (sites[0].GetKind() == pb.SiteKind_before_hop &&
		c.countPackets(false, func(p *packetTruth) bool { return p.isLostAt(sites[0].GetSwitchId(), sites[0].GetPreviousSwitchId()) }) >= earlyEndPacketCount)
}

// earlyEndPacketCount packets show a second site that takes 10% with a probability of 99.9%.
const earlyEndPacketCount = 66

// measureLoad fills in Marking and LateRecords.
func (c *traceCheck) measureLoad() {
	c.result.Marking = history.Span{Start: c.firstMarkTime, End: c.lastMarkTime}
	addChange := func(changeTime ledger.Time, change int32) {
		second := max(0, int(changeTime.Sub(c.firstMarkTime)/time.Second))
		if missingCount := second + 1 - len(c.result.LateRecords); missingCount > 0 {
			c.result.LateRecords = append(c.result.LateRecords, make([]int32, missingCount)...)
		}
		c.result.LateRecords[second] += change
	}
	for _, hop := range c.hops {
		for _, epoch := range hop.epochs {
			for sequence, recordTime := range epoch.recordTimes {
				if handoverTime := epoch.getHandoverTime(sequence); handoverTime != never && c.firstMarkTime != 0 && !epoch.isGap(sequence) {
					addChange(recordTime, 1)
					addChange(handoverTime, -1)
				}
			}
		}
	}
}
