package checker

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var interruptionReasons = []pb.InconclusiveReason{
	pb.InconclusiveReason_hop_restarted, pb.InconclusiveReason_hop_stalled, pb.InconclusiveReason_hop_unreachable,
}

const (
	// commitAllowance is how long before a verdict is readable its evidence may have been closed.
	commitAllowance = 2 * time.Second
	// commitMargin is how long before the deadline a collector closes the evidence.
	commitMargin = 500 * time.Millisecond
	// A fault of the tracer that lasts up to minOutageDuration delays evidence no more than a slow switch does.
	minOutageDuration = 3 * time.Second
	// dialTimeout is how long a collector waits for a connection.
	dialTimeout = 5 * time.Second
	// lateArrivalMargin is how long beyond the transit bound a verdict waits for a packet that has vanished on a link.
	lateArrivalMargin = 4 * time.Second
	// certainRoundTrip is the longest round trip that cannot make two clocks uncertain.
	certainRoundTrip = 10 * time.Millisecond
)

// checkUncertainties checks each reason that direction gives for unproven packets or for having no sample.
func (c *traceCheck) checkUncertainties(direction *pb.DirectionResult) error {
	uncertainties := direction.GetUncertainties()
	if direction.GetOutcome() == pb.Outcome_inconclusive {
		if direction.GetCause() == nil {
			return errors.New("inconclusive without a cause")
		}
		uncertainties = append([]*pb.Uncertainty{direction.GetCause()}, uncertainties...)
	}
	for _, event := range []*pb.Interruption{direction.GetSampleRestart(), direction.GetSampleEnd()} {
		if event != nil {
			uncertainties = append(slices.Clip(uncertainties), &pb.Uncertainty{Reason: event.GetReason(), SwitchId: event.GetSwitchId()})
		}
	}
	for _, uncertainty := range uncertainties {
		switchIDs := []string{uncertainty.GetSwitchId()}
		if uncertainty.GetSwitchId() == "" {
			switchIDs = append(switchIDs, c.listSwitchIDs()...)
		}
		if !slices.ContainsFunc(switchIDs, func(switchID string) bool {
			hop := c.getHop(switchID)
			return c.isReasonTrue(uncertainty, hop, isReply(direction)) && !c.blamesOutageOnSwitch(uncertainty.GetReason(), hop)
		}) {
			return fmt.Errorf("the reason %s at %q is untrue", uncertainty.GetReason(), uncertainty.GetSwitchId())
		}
	}
	for _, interruption := range direction.GetInterruptions() {
		reason, switchID := interruption.GetReason(), interruption.GetSwitchId()
		if !slices.Contains(interruptionReasons, reason) ||
			!c.isReasonTrue(&pb.Uncertainty{Reason: reason}, c.getHop(switchID), isReply(direction)) {
			return fmt.Errorf("the interruption %s at %q is untrue", reason, switchID)
		}
	}
	return nil
}

// getCloseTime returns the earliest time at which the evidence may have been closed. That is at the deadline if the evidence
// says so, and a fault of the store or of a collector's connection to it can have held the verdict up since.
func (c *traceCheck) getCloseTime() ledger.Time {
	closeTime, deadline, evidence := c.readableTime.Add(-commitAllowance), c.submitTime.Add(c.limits.Deadline), c.trace.Final.GetEvidence()
	if time.Duration(evidence.GetCloseTime()-evidence.GetSubmitTime()) > c.limits.Deadline || !slices.ContainsFunc(c.index.ControlFaults, func(fault *history.NodeFault) bool {
		return fault.Effect != history.ControllerFault && fault.Start < deadline && convertEnd(fault.End) >= closeTime
	}) || evidence.GetCloseTime() == 0 {
		return closeTime
	}
	return min(closeTime, deadline.Add(-commitMargin))
}

// blamesOutageOnSwitch reports whether reason accuses hop of lacking evidence when nothing was wrong with it, and a
// fault of a collector or the store had lasted until the evidence was closed.
func (c *traceCheck) blamesOutageOnSwitch(reason pb.InconclusiveReason, hop *hopTruth) bool {
	closeTime := c.readableTime.Add(-commitAllowance)
	dueTime := c.getCloseTime()
	if !c.hasControlFault || c.isCutOff(hop.SwitchID, c.readableTime) || c.hasSwitchFault(hop.SwitchID, c.readableTime) ||
		!slices.ContainsFunc(c.index.ControlFaults, func(fault *history.NodeFault) bool {
			return fault.Overlaps(closeTime, c.readableTime) && convertEnd(fault.End).Sub(fault.Start) > minOutageDuration &&
				(fault.Effect == history.StoreFault || fault.Effect == history.CollectorFault && !c.wasDecidedWithout(fault.Node, closeTime))
		}) {
		return false
	}
	switch reason {
	case pb.InconclusiveReason_hop_not_armed:
		return !c.lacksProbeProtocol(hop) && !c.hasTracerFault(hop.SwitchID, c.readableTime, faults.SlowArming, faults.RefuseArming, faults.LimitBuffers) &&
			!hop.hadPendingRule(dueTime, c.readableTime) && !hop.wasStoppedUnarmed() && (!c.run.ArmAhead || hop.isArmed(c.submitTime, dueTime)) && !c.missedPacket(hop)
	case pb.InconclusiveReason_records_incomplete:
		return c.findDueWatermarkTime(hop) < dueTime && !c.hadDelayedReport(hop, dueTime) && !c.hasTracerFault(hop.SwitchID, c.readableTime, faults.DelayRecords, faults.HoldRecords, faults.ReorderRecords, faults.LoseRecords) &&
			!slices.ContainsFunc(hop.epochs, func(epoch *epochTruth) bool { return epoch.hasGapBetween(0, never) }) && !c.heldPacket(hop, dueTime) &&
			!c.discardedVisitsEarly(hop)
	default:
		return false
	}
}

// discardedVisitsEarly reports whether hop declared a claim incomplete within minOutageDuration of the first mark. No fault of a
// collector or the store had delayed that claim.
func (c *traceCheck) discardedVisitsEarly(hop *hopTruth) bool {
	return slices.ContainsFunc(hop.epochs, func(epoch *epochTruth) bool {
		return epoch.IncompleteClaimTime != 0 && !slices.ContainsFunc(c.packets, func(p packetTruth) bool {
			return p.mark != nil && epoch.IncompleteClaimTime.Sub(p.mark.time) > minOutageDuration
		})
	})
}

// hasRestartDoubt reports whether a compact mark from before a restart of hop could still be on the links that follow it at the submission.
func (c *traceCheck) hasRestartDoubt(hop *hopTruth) bool {
	linkCount := c.countLinksInDoubt(hop)
	if linkCount == 0 {
		return false
	}
	firstTime := c.submitTime.Add(-time.Duration(linkCount)*(c.run.TransitBound+lateArrivalMargin) - armingTolerance)
	return hop.findRestart(firstTime) <= c.getLatestEvidenceTime() || slices.ContainsFunc(c.index.ListSwitchFaults(hop.SwitchID), func(fault *history.NodeFault) bool {
		return (fault.Effect == history.SwitchRestart || fault.Effect == history.AgentOutage) && fault.Overlaps(firstTime, c.readableTime)
	})
}

// countLinksInDoubt returns the most links that a packet crossed from hop to the end of a link with the compact mark, or 0.
func (c *traceCheck) countLinksInDoubt(hop *hopTruth) (linkCount int) {
	for packetID := range c.packets {
		p := &c.packets[packetID]
		first := p.find(func(e *event) bool { return e.hop == hop })
		for index := range p.events {
			if sent := &p.events[index]; first != nil && sent.Action == ledger.Sent && sent.IsCompact {
				linkCount = max(linkCount, int(sent.HopIndex)-int(first.HopIndex)+1)
			}
		}
	}
	return linkCount
}

// hadDelayedReport reports whether hop had issued a watermark for the driver that decided by closeTime, and handed it
// or one of its records over only later. No fault of a collector or the store causes that.
func (c *traceCheck) hadDelayedReport(hop *hopTruth, closeTime ledger.Time) bool {
	index := slices.IndexFunc(hop.Drivers, func(driver ledger.Driver) bool { return driver.ID == c.trace.Final.GetEvidence().GetDriverId() })
	return index >= 0 && slices.ContainsFunc(hop.epochs, func(epoch *epochTruth) bool {
		return slices.ContainsFunc(epoch.Handovers, func(handover ledger.Handover) bool {
			return handover.Collector == hop.Drivers[index].Collector && handover.WatermarkTime >= hop.Drivers[index].StartTime && handover.WatermarkTime <= closeTime &&
				epoch.findPassedWatermark(handover.WatermarkTime, 0, closeTime) == nil
		})
	})
}

// wasDecidedWithout reports whether another collector than name gave the verdict, and had driven the trace since well
// before closeTime.
func (c *traceCheck) wasDecidedWithout(name string, closeTime ledger.Time) bool {
	return slices.ContainsFunc(c.hops, func(hop *hopTruth) bool {
		return slices.ContainsFunc(hop.Drivers, func(driver ledger.Driver) bool {
			return driver.ID == c.trace.Final.GetEvidence().GetDriverId() && driver.Collector != name && driver.StartTime < closeTime.Add(-commitAllowance)
		})
	})
}

// heldPacket reports whether a marked packet that had been sent to hop, or marked there, was still in it after closeTime.
func (c *traceCheck) heldPacket(hop *hopTruth, closeTime ledger.Time) bool {
	for packetID := range c.packets {
		if p := &c.packets[packetID]; p.has(func(e *event) bool { return e.hop == hop && e.time > closeTime }) && p.mark != nil && p.mark.time < closeTime {
			return true
		}
	}
	return false
}

// lacksProbeProtocol reports whether the trace has probes, and hop an agent that does not state their protocol type.
func (c *traceCheck) lacksProbeProtocol(hop *hopTruth) bool {
	return c.limits.Probe && c.hasTracerFault(hop.SwitchID, c.readableTime, faults.OmitCapabilities)
}

func (c *traceCheck) isReasonTrue(uncertainty *pb.Uncertainty, hop *hopTruth, reply bool) bool {
	switch uncertainty.GetReason() {
	case pb.InconclusiveReason_no_traffic:
		return c.hadNoTraffic(reply)
	case pb.InconclusiveReason_hop_not_armed:
		if strings.Contains(uncertainty.GetDetail(), "tunnel header of probes") {
			return c.lacksProbeProtocol(hop)
		}
		return c.wasNotArmed(hop) || c.wasNotConfirmed(hop) || c.hasOriginWithoutSampler(hop, reply) ||
			c.wasUnarmedForVanishedPacket(hop, uncertainty.GetAddressedSwitchId(), reply)
	case pb.InconclusiveReason_hop_restarted:
		if strings.Contains(uncertainty.GetDetail(), "with the compact mark may be of another trace") {
			return c.hasRestartDoubt(hop)
		}
		return hop.findRestart(c.submitTime) <= c.getLatestEvidenceTime() || len(hop.epochs) > 1 ||
			c.hasSwitchFault(hop.SwitchID, c.readableTime, history.SwitchRestart, history.AgentOutage)
	case pb.InconclusiveReason_hop_unreachable:
		return len(hop.Collectors) == 0 && !c.hasControlFault || c.isCutOff(hop.SwitchID, c.readableTime)
	case pb.InconclusiveReason_records_incomplete:
		return c.isCutOff(hop.SwitchID, c.readableTime) || c.hadIncompleteRecords(hop)
	case pb.InconclusiveReason_mark_lost:
		return c.lostMarks(reply)
	case pb.InconclusiveReason_mark_unverified:
		if strings.Contains(uncertainty.GetDetail(), "more equal packets arrived") {
			return c.mayHaveSurplusArrivals(uncertainty.GetLastSeenSwitchId(), reply)
		}
		return c.hadPacketVanishBefore(hop, reply)
	case pb.InconclusiveReason_cancelled:
		return c.isCancelled()
	case pb.InconclusiveReason_transit_bound_exceeded:
		return c.countPackets(false, c.exceedsTransitBound)+c.countPackets(true, c.exceedsTransitBound) > 0
	case pb.InconclusiveReason_nic_not_found:
		return c.trace.StaleInventory || c.hasSwitchFault(hop.SwitchID, c.readableTime, history.Migration)
	case pb.InconclusiveReason_delivered_elsewhere:
		if strings.Contains(uncertainty.GetDetail(), "the copy for the destination is unknown") {
			return c.countPackets(reply, func(p *packetTruth) bool { return p.hasDivergingCopies(hop) }) > 0
		}
		// No network of the lab floods or mirrors, and a NIC keeps its port name and addresses when it migrates.
		return strings.Contains(uncertainty.GetDetail(), "does not report floods") && c.hasTracerFault(hop.SwitchID, c.readableTime, faults.OmitCapabilities)
	case pb.InconclusiveReason_sample_incomplete:
		if strings.Contains(uncertainty.GetDetail(), "the probes may have filled") {
			return c.limits.Probe && c.hadQueueDrop(hop)
		}
		if strings.Contains(uncertainty.GetDetail(), "own packets enter at another first hop") {
			return c.limits.Probe && c.isBypassed(hop)
		}
		if strings.Contains(uncertainty.GetDetail(), "its marks are sparse") {
			return c.hadSparseMarksOnAWildcard()
		}
		if strings.Contains(uncertainty.GetDetail(), "connections without a mark") {
			return c.hadUnmarkedConnections(reply)
		}
		if strings.Contains(uncertainty.GetDetail(), "not counted at any port that delivered a mark") {
			return c.hadUnmarkedConnections(reply) && c.mayHaveMissedDeliveries(uncertainty.GetDetail(), reply)
		}
		return c.countMarks(reply) < c.limits.PacketCap || c.hadMarkingPause(reply) || c.hasOriginWithoutSampler(hop, reply) ||
			c.hadUnaccountedPackets(uncertainty, reply) || c.hadExhaustedSampler(reply) ||
			c.findDirection(reply).GetDiscoveryCount() > 0 && c.findDirection(reply).GetDeliveredCount() == 0
	case pb.InconclusiveReason_clock_uncertain:
		return slices.ContainsFunc(c.trace.Final.GetEvidence().GetEpochs(), hasSlowClockSamples) || c.missedPacket(hop)
	case pb.InconclusiveReason_store_restored:
		return slices.ContainsFunc(c.index.ControlFaults, func(fault *history.NodeFault) bool {
			return fault.MayBeRestore && fault.Overlaps(c.submitTime, c.readableTime)
		})
	case pb.InconclusiveReason_hop_stalled:
		return c.hasSwitchFault(hop.SwitchID, c.readableTime, history.DatapathStall, history.SwitchPause) || c.wasStarved(hop.SwitchID) || c.hadStandingQueue(hop.SwitchID)
	case pb.InconclusiveReason_tracer_unavailable:
		return c.mayHaveLackedOwner() || c.hadStarvedNode(uncertainty.GetPeriod())
	case pb.InconclusiveReason_unsampled_loss:
		return !c.isFlowCounted() && !c.limits.Probe || c.countFlowLossAt(uncertainty, reply) > 0
	default:
		return false
	}
}

// hasDivergingCopies reports whether hop duplicated p, sent one copy and dropped another. Its records are then those of a mirror.
func (p *packetTruth) hasDivergingCopies(hop *hopTruth) bool {
	return p.has(func(dropped *event) bool {
		return dropped.hop == hop && dropped.Action == ledger.Dropped && p.has(func(sent *event) bool {
			return sent.Action == ledger.Sent && sent.isAtSameVisit(dropped) && sent.hasSameFragment(dropped)
		})
	})
}

// hadSparseMarksOnAWildcard reports whether the trace asked for few marks on a wildcard, and its flow had enough unmarked
// packets for a loss.
func (c *traceCheck) hadSparseMarksOnAWildcard() bool {
	selector, err := flow.SelectorFromProto(c.trace.Request.GetFlow())
	isWildcard := c.hasSeveralConnections() || (err == nil && !selector.IsExact())
	isSparse := c.trace.Request.GetWaitForLoss() || c.limits.MarksPerSecond < 1
	enteredCount := c.index.ListFlowCounts(c.trace, false).Sum(history.CoverPeriods(c.submitTime, c.readableTime), ledger.Entered, "", "")
	return isWildcard && isSparse && !c.limits.Probe && (!c.isFlowCounted() || enteredCount >= c.countMarks(false)+minLossCount)
}

// isBypassed reports whether the flow had packets during the trace, and none entered at hop while that sampled.
func (c *traceCheck) isBypassed(hop *hopTruth) bool {
	flows := c.index.ListFlowCounts(c.trace, false)
	return len(c.trace.Flows) == 0 || !c.trace.Flows[0].IsCounted || flows.Sum(history.CoverPeriods(c.submitTime, c.readableTime), ledger.Entered, "", "") > 0 &&
		!slices.ContainsFunc(hop.listSampledSpans(c.readableTime), func(span history.Span) bool { return flows.Sum(span, ledger.Entered, hop.SwitchID, "") > 0 })
}

// hadQueueDrop reports whether a queue of hop dropped a marked packet. The ledger has only a total of the NIC's drops.
func (c *traceCheck) hadQueueDrop(hop *hopTruth) bool {
	return c.index.GetSwitch(hop.SwitchID).ReceiveDropCount > 0 && c.hadPacketVanishBefore(hop, false) || c.countPackets(false, func(p *packetTruth) bool {
		return p.has(func(e *event) bool { return e.hop == hop && e.Reason == pb.DropReason_queue_full })
	}) > 0
}

func (c *traceCheck) isCancelled() bool {
	call := c.trace.FindFirstCall(func(call *history.Call) bool { return call.Method == history.CancelTrace }, getCallTime)
	return call != nil && call.CallTime <= c.readableTime
}

// convertEnd returns never for the end time 0.
func convertEnd(endTime ledger.Time) ledger.Time {
	if endTime == 0 {
		return never
	}
	return endTime
}

// wasNotArmed reports whether hop had refused or not yet confirmed a rule, or was not armed for some packet.
func (c *traceCheck) wasNotArmed(hop *hopTruth) bool {
	// A full trace table disarms a standing rule. A limit on the records of a trace does not.
	if c.run.ArmAhead && slices.ContainsFunc(c.index.BuildPlan(hop.SwitchID).Faults, func(fault *faults.Fault) bool {
		return fault.Kind == faults.LimitBuffers && fault.MaxBufferBytes != 0
	}) && c.hasTracerFault(hop.SwitchID, c.readableTime, faults.LimitBuffers) {
		return true
	}
	closeTime := c.getCloseTime()
	return len(hop.epochs) == 0 || slices.ContainsFunc(hop.epochs, func(epoch *epochTruth) bool { return !epoch.isConfirmed(closeTime) }) ||
		slices.ContainsFunc(hop.Rules, func(rule ledger.Rule) bool { return rule.LiveTime == 0 || rule.LiveTime > closeTime }) ||
		!hop.isArmed(closeTime, closeTime) || hop.findRestart(c.submitTime) <= c.readableTime || c.missedPacket(hop)
}

// hadPendingRule reports whether a rule that had been requested by closeTime was not yet live then, or one that had been
// requested by readableTime was refused. A verdict can follow a refusal at once.
func (h *hopTruth) hadPendingRule(closeTime, readableTime ledger.Time) bool {
	return slices.ContainsFunc(h.Rules, func(rule ledger.Rule) bool {
		return rule.Refused && rule.RequestTime <= readableTime || rule.RequestTime <= closeTime && (rule.LiveTime == 0 || rule.LiveTime > closeTime)
	})
}

// wasStoppedUnarmed reports whether a sampler of h ended without having sampled, and a rule took minOutageDuration or more
// to become live.
func (h *hopTruth) wasStoppedUnarmed() bool {
	return slices.ContainsFunc(h.Rules, func(rule ledger.Rule) bool {
		return !rule.IsLogRule && !rule.IsCountRule && rule.EndTime != 0 && (rule.LiveTime == rule.EndTime || !h.isArmed(rule.EndTime, rule.EndTime))
	}) && slices.ContainsFunc(h.Rules, func(rule ledger.Rule) bool {
		return convertEnd(rule.LiveTime).Sub(rule.RequestTime) >= minOutageDuration
	})
}

// missedPacket reports whether a marked packet was sent to hop while it was not armed.
func (c *traceCheck) missedPacket(hop *hopTruth) bool {
	for packetID := range c.packets {
		if p := &c.packets[packetID]; p.has(func(e *event) bool {
			return (e.Action == ledger.Sent && e.Peer == hop.SwitchID && p.mark != nil && !hop.isArmed(p.mark.time.Add(-armingTolerance), e.time)) ||
				(e.Action == ledger.Arrived && e.hop == hop && e.Epoch == 0 && !e.MarkMissing)
		}) {
			return true
		}
	}
	return false
}

// wasUnarmedForVanishedPacket reports whether hop could not have logged a marked packet that vanished on its way to addressedID.
func (c *traceCheck) wasUnarmedForVanishedPacket(hop *hopTruth, addressedID string, reply bool) bool {
	return c.countPackets(reply, func(p *packetTruth) bool {
		return p.has(func(e *event) bool {
			return e.Peer == addressedID && p.vanishesAfter(e) && !hop.isArmed(p.mark.time.Add(-armingTolerance), e.time)
		})
	}) > 0
}

// wasNotConfirmed reports whether a fault kept the confirmation of hop from the collector that decided.
func (c *traceCheck) wasNotConfirmed(hop *hopTruth) bool {
	if !c.isCutOff(hop.SwitchID, c.readableTime) {
		return false
	}
	evidence := c.trace.Final.GetEvidence()
	return slices.ContainsFunc(evidence.GetHops(), func(seen *pb.HopEvidence) bool {
		return seen.GetSwitchId() == hop.SwitchID && (seen.GetState() != pb.ArmState_armed ||
			slices.ContainsFunc(seen.GetSamplers(), func(sampler *pb.SamplerStatus) bool { return sampler.GetWindowUsed() == 0 }))
	}) || !slices.ContainsFunc(evidence.GetEpochs(), func(epoch *pb.EpochEvidence) bool {
		return epoch.GetSwitchId() == hop.SwitchID && epoch.GetConfirmed()
	})
}

// hasOriginWithoutSampler reports whether the trace has more origins at hop than sample rules became live there.
func (c *traceCheck) hasOriginWithoutSampler(hop *hopTruth, reply bool) bool {
	missingCount, isOrigin := 0, false
	for _, origin := range c.trace.Final.GetEvidence().GetOrigins() {
		if origin.GetSwitchId() == hop.SwitchID {
			missingCount, isOrigin = missingCount+1, isOrigin || (origin.GetDirection() == pb.Direction_reply) == reply
		}
	}
	return isOrigin && missingCount > len(hop.listSampledSpans(c.getCloseTime()))
}

// findDueWatermarkTime returns the time that a watermark of hop must pass to cover every packet that could reach it.
func (c *traceCheck) findDueWatermarkTime(hop *hopTruth) ledger.Time {
	lastTime := c.submitTime
	for packetID := range c.packets {
		p := &c.packets[packetID]
		for index := range p.events {
			e := &p.events[index]
			isVanished, isToHop := p.vanishesAfter(e), e.Action == ledger.Sent && e.Peer == hop.SwitchID
			switch {
			case isVanished && isToHop:
				lastTime = max(lastTime, e.time.Add(c.run.TransitBound+lateArrivalMargin+armingTolerance))
			case isToHop, isVanished && e.hop != hop: // A standby could have received it.
				lastTime = max(lastTime, e.time.Add(c.run.TransitBound+armingTolerance))
			// The sender of a late packet with the compact mark must report that it sent no equal one meanwhile.
			case e.hop == hop, e.Action == ledger.Arrived && e.IsCompact && e.Peer == hop.SwitchID:
				lastTime = max(lastTime, e.time)
			}
		}
	}
	// The watermark must also show that each sampler has ended.
	for _, rule := range hop.Rules {
		if !rule.IsLogRule && !rule.IsCountRule {
			lastTime = max(lastTime, convertEnd(rule.EndTime))
		}
	}
	// A last hop's counters must be read after the packets that followed the last mark could have reached it.
	if slices.ContainsFunc(hop.Details, func(detail ledger.Detail) bool { return detail.Action == ledger.Delivered }) {
		lastTime = max(lastTime, c.findLastPacketDueTime())
	}
	return lastTime
}

// findLastPacketDueTime returns when an unmarked packet that entered as the last sampler ended can be called missing.
// It may take as long as any marked packet did. The late-arrival margin applies only if the flow lost, displaced, rerouted or
// delayed any. The counts end with the first reading that the sampler's switch handed over afterwards.
func (c *traceCheck) findLastPacketDueTime() (dueTime ledger.Time) {
	transitTime := c.run.TransitBound + c.measureLongestDelay()
	if countMissingCopies(slices.Concat(c.index.ListFlowCounts(c.trace, false), c.index.ListFlowCounts(c.trace, true)), c.getCountSpan()) > 0 ||
		c.findPathChange() != never || c.measureLongestDelay() > c.run.TransitBound {
		transitTime += lateArrivalMargin
	}
	for _, hop := range c.hops {
		for _, span := range hop.listSampledSpans(c.readableTime) {
			readTime := span.End
			for _, epoch := range hop.epochs {
				if watermark := epoch.findPassedWatermark(span.End, 0, c.readableTime); watermark != nil {
					readTime = max(readTime, watermark.Time)
				}
			}
			// A reading that an outage of the tracer put off excuses nothing.
			for _, fault := range c.index.ControlFaults {
				if fault.Effect == history.CollectorFault && fault.Overlaps(span.End, readTime) {
					readTime = max(span.End, fault.Start)
				}
			}
			dueTime = max(dueTime, readTime.Add(transitTime))
		}
	}
	return dueTime
}

// measureLongestDelay returns the longest time from the marking of a packet to its delivery.
func (t *truth) measureLongestDelay() (longest time.Duration) {
	for packetID := range t.packets {
		p := &t.packets[packetID]
		if delivery := p.find(func(e *event) bool { return e.Action == ledger.Delivered }); delivery != nil && p.mark != nil {
			longest = max(longest, delivery.time.Sub(p.mark.time))
		}
	}
	return longest
}

// hadIncompleteRecords reports whether hop had declared a gap or an incomplete claim, or had not handed the driver that decided a watermark
// past every packet that could reach it.
func (c *traceCheck) hadIncompleteRecords(hop *hopTruth) bool {
	lastTime := c.findDueWatermarkTime(hop)
	return len(hop.epochs) == 0 || slices.ContainsFunc(hop.epochs, func(epoch *epochTruth) bool {
		received := epoch
		if len(hop.Drivers) > 1 {
			received = epoch.filterHandovers(hop.Drivers, c.trace.Final.GetEvidence().GetDriverId())
		}
		return epoch.hasGapBetween(0, never) || epoch.IncompleteClaimTime != 0 || received.findPassedWatermark(lastTime, len(epoch.recordTimes), c.getCloseTime()) == nil
	})
}

// lostMarks reports whether a packet of the direction lost its mark, or a fault corrupted marks of the same flow.
func (c *traceCheck) lostMarks(reply bool) bool {
	if c.countPackets(reply, func(p *packetTruth) bool {
		return p.has(func(e *event) bool {
			return e.MarkMissing || e.Action == ledger.Withheld || c.isCompactMarkUnread(e) || p.arrivesWithoutMark(e)
		})
	}) > 0 {
		return true
	}
	switchIDs := c.trace.ListSwitchIDs()
	for _, hop := range c.hops {
		switchIDs = append(switchIDs, hop.SwitchID)
	}
	for _, switchID := range switchIDs {
		if slices.ContainsFunc(c.listNetworkFaults(switchID, reply), func(fault *history.NetworkFault) bool {
			return fault.Fault.Kind == vswitch.FaultCorruptMark && fault.Overlaps(c.submitTime, c.readableTime)
		}) {
			return true
		}
	}
	return false
}

func (c *traceCheck) listNetworkFaults(switchID string, reply bool) []*history.NetworkFault {
	var listed []*history.NetworkFault
	for _, flow := range c.trace.Flows {
		flowID := flow.ID
		if reply {
			flowID = flowID.Reply()
		}
		listed = append(listed, c.index.ListNetworkFaults(switchID, flowID)...)
	}
	return listed
}

// hadPacketVanishBefore reports whether a marked packet of the direction was sent to hop, and did not arrive with its mark.
func (c *traceCheck) hadPacketVanishBefore(hop *hopTruth, reply bool) bool {
	return c.countPackets(reply, func(p *packetTruth) bool {
		return p.has(func(e *event) bool { return e.hasPeer(hop.SwitchID) && p.vanishesAfter(e) })
	}) > 0
}

// vanishesAfter reports whether the event sent is a send after which its peer did not get the packet with its mark.
func (p *packetTruth) vanishesAfter(sent *event) bool {
	return sent.Action == ledger.Sent && (sent.Receiver != "" || p.isLostOnLink(sent) || p.arrivesWithoutMark(sent))
}

// arrivesWithoutMark reports whether the event sent is a send whose mark the link removed, or replaced by a false compact one.
func (p *packetTruth) arrivesWithoutMark(sent *event) bool {
	return sent.Action == ledger.Sent && p.has(func(arrival *event) bool {
		return arrival.receives(sent) && (arrival.MarkMissing || (arrival.IsCompact && !sent.IsCompact))
	})
}

func (c *traceCheck) exceedsTransitBound(p *packetTruth) bool {
	return p.has(func(sent *event) bool {
		return sent.Action == ledger.Sent && p.has(func(e *event) bool {
			return e.Action == ledger.Arrived && e.receives(sent) && e.time.Sub(sent.time) > c.run.TransitBound-c.run.ClockTolerance
		})
	})
}

// hasSlowClockSamples reports whether epoch has no clock samples, or one with a long round trip.
func hasSlowClockSamples(epoch *pb.EpochEvidence) bool {
	return len(epoch.GetClockSamples()) == 0 || slices.ContainsFunc(epoch.GetClockSamples(), func(sample *pb.ClockSample) bool {
		return time.Duration(sample.GetResponseTime()-sample.GetRequestTime()-(sample.GetReplyTime()-sample.GetReceiveTime())) > certainRoundTrip
	})
}

// isCutOff reports whether a fault delayed or lost requests to switchID or its statuses, from submission to endTime.
// A connection attempt that another trace began during a fault can still be waiting at submission.
func (c *traceCheck) isCutOff(switchID string, endTime ledger.Time) bool {
	earlier := *c
	earlier.submitTime = c.submitTime.Add(-dialTimeout)
	return earlier.hasSwitchFault(switchID, endTime, history.SwitchRestart, history.AgentOutage, history.SwitchPause) ||
		earlier.hasTracerFault(switchID, endTime, faults.Partition, faults.PartitionToCollectors, faults.PartitionFromCollectors,
			faults.LoseRequests, faults.DelayRequests, faults.ReorderRequests, faults.LoseStatuses, faults.DelayStatuses, faults.ReorderStatuses)
}
