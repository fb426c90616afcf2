package checker

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// no_loss is wrong for a flow that lost maxCleanLossShare of its packets, and at least minLossCount.
	maxCleanLossShare = 0.01
	minLossCount      = 3
	// Without complete counts, it is wrong only if a uniform sample misses that loss with less than minMissProbability.
	minMissProbability = 1e-4
	// periodTolerance is how far a time that a verdict counts from the submission may be off.
	periodTolerance = 500 * time.Millisecond
	// countLeadTime is how long before the submission a packet that a flow counter includes may have entered.
	countLeadTime = 10 * time.Second
)

// emptySpan selects no packet. The zero Span has no end.
var emptySpan = history.Span{Start: 1, End: 1}

// isFlowCounted reports whether the ledger counts the packets that the trace samples.
func (c *traceCheck) isFlowCounted() bool {
	return !c.limits.Probe && slices.ContainsFunc(c.trace.Flows, func(flow traffic.Flow) bool { return flow.IsCounted })
}

// convertPeriod returns the lab times of period, each moved outward by margin and by the uncertainty of the submission's
// time. A negative margin moves them inward.
func (c *traceCheck) convertPeriod(period *pb.Period, margin time.Duration) history.Span {
	startOrigin, endOrigin := c.submitTime, c.storeTime
	if margin < 0 {
		startOrigin, endOrigin = endOrigin, startOrigin
	}
	return history.Span{Start: startOrigin.Add(period.GetStart().AsDuration() - margin), End: endOrigin.Add(period.GetEnd().AsDuration() + margin)}
}

// findSampleSpan returns the interval that direction covers: at least from the first to the last mark of its sample.
func (c *traceCheck) findSampleSpan(direction *pb.DirectionResult) history.Span {
	span := history.Span{Start: never}
	for packetID := range c.packets {
		if packet := c.getPacket(packetID, isReply(direction)); packet != nil && !c.isOutsideSample(direction, packetID) {
			span = history.Span{Start: min(span.Start, packet.mark.time), End: max(span.End, packet.mark.time)}
		}
	}
	switch period := direction.GetSamplePeriod(); {
	case period != nil:
		declared := c.convertPeriod(period, -periodTolerance)
		span = history.Span{Start: min(span.Start, declared.Start), End: max(span.End, min(declared.End, c.readableTime))}
	case period == nil && span.End != 0 && c.countMarks(false)+c.countMarks(true) < c.limits.PacketCap:
		// A sample that states no period and did not reach its cap stands for the window.
		span.End = max(span.End, min(span.Start.Add(c.limits.Window), c.readableTime.Add(-commitAllowance)))
	}
	return span
}

// listCoveredSpans returns span without the agent restarts of a first or last hop that direction discloses.
func (c *traceCheck) listCoveredSpans(direction *pb.DirectionResult, span history.Span) []history.Span {
	var excluded, covered []history.Span
	for _, interruption := range direction.GetInterruptions() {
		if interruption.GetReason() == pb.InconclusiveReason_hop_restarted && c.isEndOfPath(interruption.GetSwitchId()) && !c.wasStopped(interruption.GetSwitchId(), span) {
			excluded = append(excluded, c.convertPeriod(interruption.GetPeriod(), periodTolerance))
		}
	}
	slices.SortFunc(excluded, func(left, right history.Span) int { return cmp.Compare(left.Start, right.Start) })
	for _, gap := range excluded {
		covered = append(covered, history.Span{Start: span.Start, End: min(span.End, gap.Start)})
		span.Start = max(span.Start, gap.End)
	}
	return slices.DeleteFunc(append(covered, span), func(part history.Span) bool { return part.End <= part.Start })
}

// wasStopped reports whether switchID forwarded nothing at some time of span.
func (c *traceCheck) wasStopped(switchID string, span history.Span) bool {
	return slices.ContainsFunc(c.index.BuildPlan(switchID).Faults, func(fault *faults.Fault) bool {
		return fault.Kind == faults.StopSwitch && c.run.ConvertFaultSpan(fault).Overlaps(span.Start, span.End)
	})
}

func (c *traceCheck) isEndOfPath(switchID string) bool {
	return slices.ContainsFunc(c.trace.Paths, func(path history.Path) bool {
		return len(path.SwitchIDs) > 0 && (path.SwitchIDs[0] == switchID || path.SwitchIDs[len(path.SwitchIDs)-1] == switchID)
	})
}

// measureFlowLoss returns a lower bound on the packets that the flow lost in spans, and an upper bound on those it sent.
func (c *traceCheck) measureFlowLoss(reply bool, spans []history.Span) (lostCount, enteredCount int) {
	flows := c.index.ListFlowCounts(c.trace, reply).ExcludeFiltered()
	for _, span := range spans {
		lostCount += flows.CountUndelivered(span)
		enteredCount += flows.Sum(history.CoverPeriods(span.Start, span.End), ledger.Entered, "", "")
	}
	return lostCount, enteredCount
}

// checkFlowHadNoLoss checks a claim of no_loss in span against all packets of the flow in direction.
func (c *traceCheck) checkFlowHadNoLoss(direction *pb.DirectionResult, span history.Span) error {
	lostCount, enteredCount := c.measureFlowLoss(isReply(direction), c.listCoveredSpans(direction, span))
	// The delivered sample is part of the flow, even if it was marked just outside span.
	enteredCount = max(enteredCount, lostCount+int(direction.GetDeliveredCount()))
	lostShare := float64(lostCount) / float64(max(1, enteredCount))
	if !c.isFlowCounted() || lostCount < minLossCount || lostShare < maxCleanLossShare {
		return nil
	}
	if counts := direction.GetFlowCounts(); counts != nil && counts.GetCoverage() != pb.CountCoverage_counts_complete &&
		math.Pow(1-lostShare, float64(direction.GetDeliveredCount())) >= minMissProbability {
		return nil
	}
	return fmt.Errorf("no_loss, but the flow lost %d of %d packets from %s to %s after the submission", lostCount, enteredCount,
		span.Start.Sub(c.submitTime).Round(time.Millisecond), span.End.Sub(c.submitTime).Round(time.Millisecond))
}

// getCountSpan selects every packet that a flow counter of the trace can include.
func (c *traceCheck) getCountSpan() history.Span {
	return history.CoverPeriods(c.submitTime.Add(-countLeadTime), c.readableTime)
}

// checkFlowCounts checks that no count of the path, a hop or a link exceeds the ledger's. A packet is missing if it was
// lost there, or displaced at either end of the count, where no counter can tell the two apart. The edges are valid.
func (c *traceCheck) checkFlowCounts(direction *pb.DirectionResult) error {
	if !c.isFlowCounted() {
		return nil
	}
	flows, span, nodes := c.index.ListFlowCounts(c.trace, isReply(direction)), c.getCountSpan(), direction.GetNodes()
	probeCount := c.countUnmarkedProbes()
	innerSpan := c.findInnerSpan(direction)
	// Partial counts can begin and end at any mark.
	selectInnerSpan := func(counts *pb.FlowCounts) history.Span {
		if counts.GetCoverage() != pb.CountCoverage_counts_complete {
			return emptySpan
		}
		return innerSpan
	}
	enteredCount := flows.Sum(span, ledger.Entered, "", "")
	lostCount := countMissingCopies(flows, span) - flows.Sum(selectInnerSpan(direction.GetFlowCounts()), ledger.Displaced, "", "")
	errs := []error{compareFlowCounts("the path", direction.GetFlowCounts(), enteredCount, lostCount)}
	timeline := &pb.FlowCounts{}
	for _, period := range direction.GetTimeline() {
		timeline.EnteredCount += period.GetFlowEnteredCount()
		timeline.MissingCount += period.GetFlowMissingCount()
	}
	errs = append(errs, compareFlowCounts("the timeline", timeline, enteredCount, lostCount))
	for _, node := range nodes {
		switchID := node.GetSwitchId()
		errs = append(errs, compareFlowCounts(switchID, node.GetFlowCounts(),
			flows.CountReceived(span, switchID)+probeCount, countMissingAtHop(flows, span, switchID)+flows.CountPossiblyDisplaced(span, switchID, "")+probeCount-
				flows.CountDisplaced(selectInnerSpan(node.GetFlowCounts()), switchID, "")))
	}
	for _, edge := range direction.GetEdges() {
		fromID, toID := nodes[edge.GetFromNodeIndex()].GetSwitchId(), nodes[edge.GetToNodeIndex()].GetSwitchId()
		receiverID := toID
		if c.hasTakeover(fromID, isReply(direction)) {
			receiverID = "" // The sender counts the packets for the standby under the address that it took over.
		}
		// The two ends' counts are collected one after the other, so a packet that is still under way can hide a lost one.
		lostMarkCount := c.countPackets(isReply(direction), func(p *packetTruth) bool {
			return p.mark.time <= c.readableTime && p.isLostAt(toID, fromID) && !p.isEverDelivered()
		})
		errs = append(errs, compareFlowCounts("the link from "+fromID+" to "+toID, edge.GetFlowCounts(),
			flows.Sum(span, ledger.Sent, fromID, receiverID)+probeCount,
			max(lostMarkCount, flows.CountLostOnLink(span, fromID, receiverID))+flows.CountDisplaced(span, fromID, toID)+
				flows.CountPossiblyDisplaced(span, fromID, toID)+probeCount-flows.CountDisplaced(selectInnerSpan(edge.GetFlowCounts()), fromID, toID)))
	}
	return cmp.Or(errs...)
}

// findInnerSpan selects the packets that entered too long after the first delivered mark of direction, and too long before
// the last, to change places with either. It is empty if a loop or a takeover can have diverted them, or if the flow has
// several connections, each with a first and a last mark of its own. It is also empty on a real network, whose ledger alone
// has PossiblyDisplaced, because no fault bounds a kernel's delays.
func (c *traceCheck) findInnerSpan(direction *pb.DirectionResult) history.Span {
	maxDelay := c.run.TransitBound + c.measureLongestDelay()
	for _, switchID := range c.listSwitchIDs() {
		for _, injected := range c.listNetworkFaults(switchID, isReply(direction)) {
			if injected.Fault.Kind == vswitch.FaultLoop || injected.Fault.Kind == vswitch.FaultTakeover {
				return emptySpan
			}
			maxDelay += injected.Fault.Delay + injected.Fault.Jitter
		}
	}
	firstTime, lastTime := never, ledger.Time(0)
	for _, group := range direction.GetPacketGroups() {
		for packetID := range packetset.Set(group.GetPacketIds()).All() {
			if packet := c.getPacket(packetID, isReply(direction)); packet != nil && group.GetFate() == pb.Fate_delivered {
				firstTime, lastTime = min(firstTime, packet.mark.time), max(lastTime, packet.mark.time)
			}
		}
	}
	if lastTime.Sub(firstTime) <= 2*maxDelay || c.hasSeveralConnections() ||
		c.index.ListFlowCounts(c.trace, isReply(direction)).Sum(c.getCountSpan(), ledger.PossiblyDisplaced, "", "") > 0 {
		return emptySpan
	}
	return history.Span{Start: firstTime.Add(maxDelay), End: lastTime.Add(-maxDelay)}
}

func (c *traceCheck) hasSeveralConnections() bool {
	return len(c.trace.Flows) > 1 || c.trace.Flows[0].SourcePortCount > 1
}

func (c *traceCheck) hasTakeover(senderID string, reply bool) bool {
	return slices.ContainsFunc(c.listNetworkFaults(senderID, reply), func(fault *history.NetworkFault) bool { return fault.Fault.Kind == vswitch.FaultTakeover })
}

func compareFlowCounts(position string, counts *pb.FlowCounts, enteredCount, lostCount int) error {
	if err := errors.Join(
		checkCount("entered_count", counts.GetEnteredCount(), enteredCount), checkCount("missing_count", counts.GetMissingCount(), max(0, lostCount)),
	); err != nil {
		return fmt.Errorf("flow counts of %s: %w", position, err)
	}
	return nil
}

// countFlowLossAt returns the copies of the flow's packets that were lost at the position of cause: in its switch, or
// between its two switches, which need not be neighbors.
func (c *traceCheck) countFlowLossAt(cause *pb.Uncertainty, reply bool) int {
	flows, span := c.index.ListFlowCounts(c.trace, reply), c.getCountSpan()
	fromID, toID := cause.GetLastSeenSwitchId(), cause.GetSwitchId()
	if toID == "" {
		return flows.CountLostCopies(span)
	}
	lostCount := max(0, flows.CountLostOnLink(span, fromID, toID))
	if fromID == "" || fromID == toID {
		lostCount = flows.CountLostAtHop(span, toID)
		// The packets that a hop sends into a loop are lost anywhere in it.
		if flows.CountDisplaced(span, toID, "") > 0 && slices.ContainsFunc(c.trace.ListSwitchIDs(), func(switchID string) bool {
			return slices.ContainsFunc(c.listNetworkFaults(switchID, reply), func(fault *history.NetworkFault) bool { return fault.Fault.Kind == vswitch.FaultLoop })
		}) {
			lostCount = flows.CountLostCopies(span)
		}
	}
	for _, path := range c.listPathsWithStandbys(reply) {
		firstIndex, lastIndex := slices.Index(path.SwitchIDs, fromID), len(path.SwitchIDs)-1
		if path.Reply != reply || firstIndex < 0 {
			continue
		}
		for lastIndex >= 0 && path.SwitchIDs[lastIndex] != toID { // A path may visit a switch twice.
			lastIndex--
		}
		pathLostCount := 0
		for index := firstIndex; index < lastIndex; index++ {
			if pathLostCount += max(0, flows.CountLostOnLink(span, path.SwitchIDs[index], path.SwitchIDs[index+1])); index > firstIndex {
				pathLostCount += flows.CountLostAtHop(span, path.SwitchIDs[index])
			}
		}
		lostCount = max(lostCount, pathLostCount)
	}
	return lostCount
}

// listPathsWithStandbys returns the paths of the trace, and those on which a standby has taken the place of a switch.
func (c *traceCheck) listPathsWithStandbys(reply bool) []history.Path {
	paths := slices.Clone(c.trace.Paths)
	for pathIndex := 0; pathIndex < len(paths); pathIndex++ {
		for index := 1; index < len(paths[pathIndex].SwitchIDs); index++ {
			path := paths[pathIndex]
			for _, injected := range c.listNetworkFaults(path.SwitchIDs[index-1], reply) {
				if injected.Fault.Kind == vswitch.FaultTakeover && injected.Fault.NextHop == paths[pathIndex].SwitchIDs[index] {
					path.SwitchIDs = slices.Clone(path.SwitchIDs)
					path.SwitchIDs[index] = injected.Fault.Receiver
					paths = append(paths, path)
				}
			}
		}
	}
	return paths
}

// countUnmarkedProbes returns the most probes of the flow's traces that one switch got without their marks. Its counters
// take them for the tenant's packets.
func (c *traceCheck) countUnmarkedProbes() (probeCount int) {
	for _, other := range c.index.ListFlowTraces(c.trace.Flows[0].ID) {
		largestCount := 0
		for _, hop := range c.index.ListHops(mark.Tag(other.Final.GetTag())) {
			count := 0
			for _, entry := range hop.Events {
				if detail := &hop.Details[entry.DetailIndex]; other.Request.GetProbe() && detail.Action == ledger.Arrived && detail.MarkMissing {
					count++
				}
			}
			largestCount = max(largestCount, count)
		}
		probeCount += largestCount
	}
	return probeCount
}

func countMissingCopies(flows history.FlowLedger, span history.Span) int {
	return max(0, flows.CountLostCopies(span)) + flows.Sum(span, ledger.Displaced, "", "")
}

func countMissingAtHop(flows history.FlowLedger, span history.Span, switchID string) int {
	return flows.CountLostAtHop(span, switchID) + flows.CountDisplaced(span, switchID, "")
}

// hadUnaccountedPackets reports whether cause says that counted packets were lost, late or rerouted, and some were.
func (c *traceCheck) hadUnaccountedPackets(cause *pb.Uncertainty, reply bool) bool {
	flows, span := c.index.ListFlowCounts(c.trace, reply), c.getCountSpan()
	if strings.Contains(cause.GetDetail(), "lost or late") {
		return countMissingCopies(flows, span) > 0 || (strings.Contains(cause.GetDetail(), "took another route") && c.findPathChange() != never)
	}
	return strings.Contains(cause.GetDetail(), "dropped or rerouted") && (countMissingAtHop(flows, span, cause.GetSwitchId()) > 0 || c.findPathChange() != never)
}
