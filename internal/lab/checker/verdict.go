package checker

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// An unproven group of more than dominanceFactor times the proven losses makes the outcome inconclusive.
const dominanceFactor = 10

// checkVerdict returns the first claim of the verdict that the ledger contradicts.
func (c *traceCheck) checkVerdict() error {
	if c.verdict.GetProbe() != c.limits.Probe {
		return fmt.Errorf("probe is %t, expected %t", c.verdict.GetProbe(), c.limits.Probe)
	}
	for _, direction := range c.verdict.GetDirections() {
		if err := c.checkDirection(direction); err != nil {
			return fmt.Errorf("%s: %w", direction.GetDirection(), err)
		}
	}
	if err := c.checkOverallOutcome(); err != nil {
		return err
	}
	return c.checkWording()
}

func isReply(direction *pb.DirectionResult) bool {
	return direction.GetDirection() == pb.Direction_reply
}

// findDirection returns the verdict's result for the direction, or nil.
func (c *traceCheck) findDirection(reply bool) *pb.DirectionResult {
	for _, direction := range c.verdict.GetDirections() {
		if isReply(direction) == reply {
			return direction
		}
	}
	return nil
}

func (c *traceCheck) checkOverallOutcome() error {
	forward, reply, outcome := c.findDirection(false), c.findDirection(true), c.verdict.GetOutcome()
	sites := slices.Concat(forward.GetLossSites(), reply.GetLossSites())
	switch {
	case forward == nil:
		return errors.New("the verdict has no forward direction")
	case len(sites) > 0 || outcome == pb.Outcome_denied || outcome == pb.Outcome_dropped:
		return checkLossOutcome(outcome, sites, slices.Concat(listUnprovenGroups(forward), listUnprovenGroups(reply)))
	case outcome == pb.Outcome_no_loss:
		hasNoReplies := c.countMarks(true) == 0
		if forward.GetOutcome() != pb.Outcome_no_loss || (reply.GetOutcome() != pb.Outcome_no_loss && !hasNoReplies) {
			return fmt.Errorf("outcome is no_loss, but forward is %s and reply is %s with %d marked replies",
				forward.GetOutcome(), reply.GetOutcome(), c.countMarks(true))
		}
		// A reply direction without a sample says why it has none, and that reason is checked.
		if c.limits.TracesReplies && reply == nil {
			if err := c.checkFlowHadNoLoss(&pb.DirectionResult{Direction: pb.Direction_reply}, c.findSampleSpan(forward)); err != nil {
				return fmt.Errorf("reply: %w", err)
			}
		}
	case outcome != pb.Outcome_inconclusive:
		return fmt.Errorf("outcome is %s", outcome)
	case c.verdict.GetReason() == pb.InconclusiveReason_inconclusive_reason_unspecified,
		c.verdict.GetReason() != forward.GetCause().GetReason() && c.verdict.GetReason() != reply.GetCause().GetReason():
		return fmt.Errorf("reason is %s, which is the cause of no direction", c.verdict.GetReason())
	}
	return nil
}

// listUnprovenGroups returns the uncertainties of direction that concern packets which a hop logged, and which did not
// vanish on a link that is a loss site anyway. The IDs of the others may be unused.
func listUnprovenGroups(direction *pb.DirectionResult) []*pb.Uncertainty {
	return slices.DeleteFunc(slices.Clone(direction.GetUncertainties()), func(uncertainty *pb.Uncertainty) bool {
		return uncertainty.GetLastSeenSwitchId() == "" ||
			slices.ContainsFunc(direction.GetLossSites(), func(site *pb.LossSite) bool { return isUnverifiedAt(uncertainty, site) })
	})
}

// isUnverifiedAt reports whether the packets of uncertainty vanished on the link of site.
func isUnverifiedAt(uncertainty *pb.Uncertainty, site *pb.LossSite) bool {
	return uncertainty.GetReason() == pb.InconclusiveReason_mark_unverified && site.GetKind() == pb.SiteKind_before_hop &&
		site.GetSwitchId() == uncertainty.GetSwitchId() && site.GetPreviousSwitchId() == uncertainty.GetLastSeenSwitchId()
}

// checkLossOutcome checks that outcome is that of a largest of sites, or inconclusive if all of them together are under
// a tenth of one of uncertainties.
func checkLossOutcome(outcome pb.Outcome, sites []*pb.LossSite, uncertainties []*pb.Uncertainty) error {
	var largestCount, lostCount, unprovenCount uint32
	for _, site := range sites {
		largestCount, lostCount = max(largestCount, site.GetPacketCount()), lostCount+site.GetPacketCount()
	}
	for _, uncertainty := range uncertainties {
		unprovenCount = max(unprovenCount, uncertainty.GetPacketCount())
	}
	if len(sites) > 0 && dominanceFactor*lostCount < unprovenCount {
		if outcome != pb.Outcome_inconclusive {
			return fmt.Errorf("outcome is %s, but %d packets are proven lost and one group of %d is unproven", outcome, lostCount, unprovenCount)
		}
		return nil
	}
	for _, site := range sites {
		siteOutcome := pb.Outcome_dropped
		if site.GetDrop().GetReason() == pb.DropReason_acl_deny {
			siteOutcome = pb.Outcome_denied
		}
		if site.GetPacketCount() == largestCount && siteOutcome == outcome {
			return nil
		}
	}
	return fmt.Errorf("outcome is %s, which is not that of the largest of %d loss sites", outcome, len(sites))
}

func (c *traceCheck) checkDirection(direction *pb.DirectionResult) error {
	reply := isReply(direction)
	var lostIDs packetset.Set
	for _, site := range direction.GetLossSites() {
		if err := c.checkSite(site, reply); err != nil {
			return fmt.Errorf("site %s: %w", formatSite(site), err)
		}
		lostIDs = lostIDs.Union(site.GetPacketIds())
	}
	if err := c.checkLostFlows(direction); err != nil {
		return err
	}
	idsByState := map[pb.Fate]packetset.Set{}
	var unusedIDs packetset.Set
	for _, group := range direction.GetPacketGroups() {
		if group.GetMayBeUnused() && group.GetFate() == pb.Fate_discovery {
			unusedIDs = unusedIDs.Union(group.GetPacketIds())
		}
		idsByState[group.GetFate()] = idsByState[group.GetFate()].Union(group.GetPacketIds())
	}
	for packetID := range unusedIDs.All() {
		if c.hasRecordInEvidence(packetID, reply) {
			return fmt.Errorf("packet %d has may_be_unused, but the evidence has a record of it", packetID)
		}
	}
	for packetID := range idsByState[pb.Fate_lost].All() {
		if !lostIDs.Contains(packetID) {
			return fmt.Errorf("packet %d has the state lost and is in no loss site", packetID)
		}
	}
	if err := c.checkEachPacket(idsByState[pb.Fate_delivered], func(packetID int) error {
		if err := c.checkDelivered(packetID, reply); err != nil {
			return fmt.Errorf("packet %d is reported as delivered, but %w", packetID, err)
		}
		return nil
	}); err != nil {
		return err
	}
	for packetID := range idsByState[pb.Fate_discovery].All() {
		if err := c.checkDiscovery(direction, packetID); err != nil {
			return fmt.Errorf("packet %d is reported as a discovery packet, but %w", packetID, err)
		}
	}
	err := errors.Join(
		checkCount("marked_count", direction.GetMarkedCount(), c.countMarks(reply)),
		checkCount("delivered_count", direction.GetDeliveredCount(), idsByState[pb.Fate_delivered].Count()),
		checkCount("lost_count", direction.GetLostCount(), lostIDs.Count()),
		checkCount("discovery_count", direction.GetDiscoveryCount(), idsByState[pb.Fate_discovery].Count()-unusedIDs.Count()),
		c.checkGraph(direction), c.checkUncertainties(direction))
	if err == nil {
		err = c.checkFlowCounts(direction)
	}
	switch outcome := direction.GetOutcome(); {
	case err != nil:
		return err
	case len(direction.GetLossSites()) > 0 || outcome == pb.Outcome_denied || outcome == pb.Outcome_dropped:
		return checkLossOutcome(outcome, direction.GetLossSites(), listUnprovenGroups(direction))
	case outcome == pb.Outcome_no_loss:
		return c.checkNoLoss(direction, idsByState[pb.Fate_delivered].Union(idsByState[pb.Fate_discovery]))
	}
	return nil
}

// hasRecordInEvidence reports whether the evidence lists the sequence number that the ledger has for a record of packetID.
func (c *traceCheck) hasRecordInEvidence(packetID int, reply bool) bool {
	packet := c.getPacket(packetID, reply)
	return packet != nil && packet.has(func(e *event) bool {
		if e.Epoch == 0 {
			return false
		}
		sequence := e.hop.findEpoch(e.Epoch).findSequence(packetID, e.HopIndex, e.Action.GetRecordKind())
		return slices.ContainsFunc(c.trace.Final.GetEvidence().GetEpochs(), func(epoch *pb.EpochEvidence) bool {
			return epoch.GetSwitchId() == e.hop.SwitchID && epoch.GetEpoch() == e.Epoch && slices.ContainsFunc(epoch.GetSequences(), func(stored *pb.Range) bool {
				return int(stored.GetFirst()) <= sequence && sequence < int(stored.GetFirst())+int(stored.GetCount())
			})
		})
	})
}

func checkCount[Count uint32 | uint64](field string, reportedCount Count, trueCount int) error {
	if uint64(reportedCount) > uint64(trueCount) {
		return fmt.Errorf("%s is %d, expected at most %d", field, reportedCount, trueCount)
	}
	return nil
}

func (c *traceCheck) checkDelivered(packetID int, reply bool) error {
	switch packet := c.getPacket(packetID, reply); {
	case packet == nil:
		return errors.New("it was not marked in this direction")
	case !packet.isEverDelivered():
		return errors.New("it was lost")
	case !packet.isDelivered(func(e *event) bool { return e.getHandoverTime(packetID) <= c.getLatestEvidenceTime() }):
		return errors.New("no record of its delivery had been handed over")
	}
	return nil
}

// checkNoLoss checks that accountedIDs, the delivered and discovery packets, are all that were marked, and that the
// claim holds for the flow.
func (c *traceCheck) checkNoLoss(direction *pb.DirectionResult, accountedIDs packetset.Set) error {
	if direction.GetDeliveredCount() == 0 || direction.GetUnprovenCount() > 0 {
		return fmt.Errorf("no_loss with delivered_count %d and unproven_count %d", direction.GetDeliveredCount(), direction.GetUnprovenCount())
	}
	for packetID := range c.packets {
		if c.getPacket(packetID, isReply(direction)) != nil && !accountedIDs.Contains(packetID) {
			return fmt.Errorf("no_loss omits packet %d, which was marked", packetID)
		}
	}
	span := c.findSampleSpan(direction)
	for _, switchID := range c.listFirstHopIDs(isReply(direction)) {
		// A switch stops being a first hop when its VM moves away, and can notice a stall only while its sampler is live.
		if slices.ContainsFunc(c.getHop(switchID).listSampledSpans(c.readableTime), func(sampled history.Span) bool {
			end := min(span.End, c.getHop(switchID).findRestart(sampled.Start), c.findMigration(switchID))
			// The sample went on at another gateway, or with a later sampler.
			if c.lastMarkTime > sampled.End || slices.ContainsFunc(c.getHop(switchID).listSampledSpans(c.readableTime), func(later history.Span) bool { return later.Start > sampled.End }) {
				end = min(end, sampled.End)
			}
			return slices.ContainsFunc(c.listCoveredSpans(direction, history.Span{Start: max(span.Start, sampled.Start), End: end}), func(covered history.Span) bool {
				return c.wasStalled(switchID, covered)
			})
		}) &&
			!slices.ContainsFunc(direction.GetInterruptions(), func(interruption *pb.Interruption) bool { return interruption.GetSwitchId() == switchID }) {
			return fmt.Errorf("no_loss omits that the first hop %s was stalled", switchID)
		}
	}
	return c.checkFlowHadNoLoss(direction, span)
}

// checkGraph compares the counts of the nodes and edges, and the loop, with the ledger.
func (c *traceCheck) checkGraph(direction *pb.DirectionResult) error {
	reply, nodes := isReply(direction), direction.GetNodes()
	countAt := func(node *pb.PathNode, isMatch func(*packetTruth, *event) bool) int {
		hop := c.getHop(node.GetSwitchId())
		count := 0
		for packetID := range c.packets {
			if c.getPacket(packetID, reply) != nil && c.isMatchWithDuplicates(packetID, func(packet *packetTruth) bool {
				return packet.has(func(e *event) bool {
					return e.hop == hop && uint32(e.HopIndex) == node.GetHopIndex() && isMatch(packet, e)
				})
			}) {
				count++
			}
		}
		return count
	}
	for _, node := range nodes {
		if err := errors.Join(
			checkCount("arrived_count", node.GetArrivedCount(), countAt(node, func(_ *packetTruth, e *event) bool { return e.isArrival() })),
			checkCount("left_count", node.GetLeftCount(), countAt(node, func(_ *packetTruth, e *event) bool { return e.Action.GetRecordKind() == pb.EventKind_leave })),
			checkCount("lost_count", node.GetLostCount(), countAt(node, func(_ *packetTruth, e *event) bool { return e.Action == ledger.Dropped })),
			checkCount("delivered_count", node.GetDeliveredCount(), countAt(node, func(_ *packetTruth, e *event) bool { return e.Action == ledger.Delivered })),
		); err != nil {
			return fmt.Errorf("node %s at hop index %d: %w", node.GetSwitchId(), node.GetHopIndex(), err)
		}
	}
	for _, edge := range direction.GetEdges() {
		if int(max(edge.GetFromNodeIndex(), edge.GetToNodeIndex())) >= len(nodes) {
			return fmt.Errorf("an edge joins nodes %d and %d of %d", edge.GetFromNodeIndex(), edge.GetToNodeIndex(), len(nodes))
		}
		from, to := nodes[edge.GetFromNodeIndex()], nodes[edge.GetToNodeIndex()]
		if err := errors.Join(
			checkCount("sent_count", edge.GetSentCount(), countAt(from, func(_ *packetTruth, e *event) bool {
				return e.hasPeer(to.GetSwitchId()) && e.Action.GetRecordKind() == pb.EventKind_leave
			})),
			checkCount("arrived_count", edge.GetArrivedCount(), countAt(to, func(_ *packetTruth, e *event) bool { return e.isArrival() && e.Peer == from.GetSwitchId() })),
			checkCount("lost_count", edge.GetLostCount(), countAt(from, func(p *packetTruth, e *event) bool {
				return e.hasPeer(to.GetSwitchId()) && (p.isLostOnLink(e) || p.isLostUnmarkedOnSameLink(e) || c.mayStandForLostRetransmission(p, e))
			})),
		); err != nil {
			return fmt.Errorf("edge from %s to %s: %w", from.GetSwitchId(), to.GetSwitchId(), err)
		}
	}
	for _, switchID := range direction.GetLoopSwitchIds() {
		if c.countPackets(reply, func(packet *packetTruth) bool { return packet.expiresAfterRevisiting(switchID) }) == 0 {
			return fmt.Errorf("%s is reported in a loop, but no packet that passed it twice expired", switchID)
		}
	}
	return nil
}

func (p *packetTruth) expiresAfterRevisiting(switchID string) bool {
	first := p.find(func(e *event) bool { return e.hop.SwitchID == switchID })
	return first != nil && p.has(func(e *event) bool { return e.hop == first.hop && e.HopIndex > first.HopIndex }) &&
		p.has(func(e *event) bool { return e.Reason == pb.DropReason_ttl_expired })
}
