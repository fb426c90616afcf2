package checker

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// commitAllowance is how long before a verdict is readable its evidence may have been closed.
	commitAllowance = 2 * time.Second
	// dialTimeout is how long a collector waits for a connection.
	dialTimeout = 5 * time.Second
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
	for _, uncertainty := range uncertainties {
		switchIDs := []string{uncertainty.GetSwitchId()}
		if uncertainty.GetSwitchId() == "" {
			switchIDs = append(switchIDs, c.listSwitchIDs()...)
		}
		if !slices.ContainsFunc(switchIDs, func(switchID string) bool {
			return c.isReasonTrue(uncertainty.GetReason(), c.getHop(switchID), isReply(direction))
		}) {
			return fmt.Errorf("the reason %s at %q is untrue", uncertainty.GetReason(), uncertainty.GetSwitchId())
		}
	}
	return nil
}

func (c *traceCheck) isReasonTrue(reason pb.InconclusiveReason, hop *hopTruth, reply bool) bool {
	switch reason {
	case pb.InconclusiveReason_no_traffic:
		return c.hadNoTraffic(reply)
	case pb.InconclusiveReason_hop_not_armed:
		return c.wasNotArmed(hop) || c.wasNotConfirmed(hop) || c.hasOriginWithoutSampler(hop, reply)
	case pb.InconclusiveReason_hop_restarted:
		return hop.findRestart(c.submitTime) <= c.getLatestEvidenceTime() || len(hop.epochs) > 1 ||
			c.hasSwitchFault(hop.SwitchID, c.readableTime, history.SwitchRestart, history.AgentOutage)
	case pb.InconclusiveReason_hop_unreachable:
		return len(hop.Collectors) == 0 || c.hasControlFault || c.isCutOff(hop.SwitchID, c.readableTime)
	case pb.InconclusiveReason_records_incomplete:
		return c.hasControlFault || c.isCutOff(hop.SwitchID, c.readableTime) || c.hadIncompleteRecords(hop)
	case pb.InconclusiveReason_mark_lost:
		// If a link loses every marked packet and then lets unmarked ones pass, that cannot be told from lost marks.
		return c.lostMarks(reply) || slices.ContainsFunc(c.listSilentLinks(hop, reply), func(senderID string) bool {
			return slices.ContainsFunc(hop.Rules, func(rule ledger.Rule) bool { return rule.IsCountRule }) && !c.isLinkDown(senderID, hop.SwitchID, reply)
		})
	case pb.InconclusiveReason_mark_unverified:
		return len(c.listSilentLinks(hop, reply)) > 0
	case pb.InconclusiveReason_cancelled:
		return c.isCancelled()
	case pb.InconclusiveReason_transit_bound_exceeded:
		return c.countPackets(false, c.exceedsTransitBound)+c.countPackets(true, c.exceedsTransitBound) > 0
	case pb.InconclusiveReason_nic_not_found:
		return c.trace.StaleInventory || c.hasSwitchFault(hop.SwitchID, c.readableTime, history.Migration)
	case pb.InconclusiveReason_sample_incomplete:
		return c.countMarks(reply) < c.limits.PacketCap
	case pb.InconclusiveReason_clock_uncertain:
		return c.hasControlFault || slices.ContainsFunc(c.trace.Final.GetEvidence().GetEpochs(), hasSlowClockSamples) || c.wasNotArmed(hop)
	case pb.InconclusiveReason_store_restored:
		return slices.ContainsFunc(c.index.ControlFaults, func(fault *history.NodeFault) bool {
			return fault.Effect == history.StoreFault && fault.Overlaps(c.submitTime, c.readableTime)
		})
	case pb.InconclusiveReason_hop_stalled:
		return c.hasSwitchFault(hop.SwitchID, c.readableTime, history.DatapathStall, history.SwitchPause)
	case pb.InconclusiveReason_tracer_unavailable:
		return c.hasControlFault
	case pb.InconclusiveReason_unsampled_loss:
		return c.index.ListFlowCounts(c.trace, reply).CountLostCopies(history.CoverPeriods(c.submitTime, c.readableTime)) > 0
	default:
		return false
	}
}

func (c *traceCheck) isCancelled() bool {
	call := c.trace.FindFirstCall(func(call *history.Call) bool { return call.Method == history.CancelTrace }, getCallTime)
	return call != nil && call.CallTime <= c.readableTime
}

// hadNoTraffic reports whether a sampler of the direction was live and no packet passed it.
func (c *traceCheck) hadNoTraffic(reply bool) bool {
	if c.countMarks(reply) > 0 {
		return false
	}
	if reply {
		return !c.hadReplies()
	}
	wasSampled := false
	for _, hop := range c.hops {
		for _, span := range hop.listSampledSpans(c.readableTime) {
			wasSampled = true
			if !c.hasSwitchFault(hop.SwitchID, c.readableTime) && slices.ContainsFunc(c.trace.Flows, func(flow traffic.Flow) bool {
				return flow.Switch == hop.SwitchID && c.sendsDuring(&flow, span)
			}) {
				return false
			}
		}
	}
	return wasSampled
}

// listSampledSpans returns the times before endTime for which the hop had both a log rule and a sample rule.
func (h *hopTruth) listSampledSpans(endTime ledger.Time) []history.Span {
	var spans []history.Span
	for _, rule := range h.Rules {
		for _, armed := range h.armedSpans {
			span := history.Span{Start: max(rule.LiveTime, armed.Start), End: min(endTime, convertEnd(rule.EndTime), convertEnd(armed.End))}
			if !rule.IsLogRule && !rule.IsCountRule && rule.LiveTime != 0 && span.Start < span.End {
				spans = append(spans, span)
			}
		}
	}
	return spans
}

// convertEnd returns never for the end time 0.
func convertEnd(endTime ledger.Time) ledger.Time {
	if endTime == 0 {
		return never
	}
	return endTime
}

// sendsDuring reports whether flow sends a packet well inside span.
func (c *traceCheck) sendsDuring(flow *traffic.Flow, span history.Span) bool {
	schedule := traffic.NewSchedule(c.run.Seed, flow)
	schedule.SkipTo(span.Start.Sub(c.run.StartTime) + time.Second)
	sendTime, found := schedule.PeekTime()
	return found && c.run.StartTime.Add(sendTime+commitAllowance) < span.End
}

// hadReplies reports whether a marked packet of a flow with one tuple was answered while its last hop was sampling.
func (c *traceCheck) hadReplies() bool {
	if len(c.trace.Flows) != 1 || !c.trace.Flows[0].Reply || c.trace.Flows[0].SourcePortCount > 1 {
		return false
	}
	// After a change of path, replies may pass another switch or have another tuple.
	changeTime := c.findPathChange()
	return c.countPackets(false, func(p *packetTruth) bool {
		return p.isEverDelivered() && p.has(func(e *event) bool {
			return e.Action == ledger.Delivered && e.hop != p.mark.hop && e.FragmentOffset == 0 && e.FragmentLength == 0 &&
				slices.ContainsFunc(e.hop.listSampledSpans(c.readableTime), func(span history.Span) bool {
					return span.Start.Add(time.Second) < e.time && e.time.Add(commitAllowance) < min(span.End, changeTime)
				})
		})
	}) > 0
}

// wasNotArmed reports whether hop had refused or not yet confirmed a rule, or was not armed for some packet.
func (c *traceCheck) wasNotArmed(hop *hopTruth) bool {
	// A full trace table disarms a standing rule. A limit on the records of a trace does not.
	if c.run.ArmAhead && slices.ContainsFunc(c.index.BuildPlan(hop.SwitchID).Faults, func(fault *faults.Fault) bool {
		return fault.Kind == faults.LimitBuffers && fault.MaxBufferBytes != 0
	}) && c.hasTracerFault(hop.SwitchID, c.readableTime, faults.LimitBuffers) {
		return true
	}
	closeTime := c.readableTime.Add(-commitAllowance)
	if len(hop.epochs) == 0 || slices.ContainsFunc(hop.epochs, func(epoch *epochTruth) bool { return !epoch.isConfirmed(closeTime) }) ||
		slices.ContainsFunc(hop.Rules, func(rule ledger.Rule) bool { return rule.LiveTime == 0 || rule.LiveTime > closeTime }) ||
		!hop.isArmed(closeTime, closeTime) || hop.findRestart(c.submitTime) <= c.readableTime {
		return true
	}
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

// wasNotConfirmed reports whether a fault kept the confirmation of hop from the collector that decided.
func (c *traceCheck) wasNotConfirmed(hop *hopTruth) bool {
	if !c.hasControlFault && !c.isCutOff(hop.SwitchID, c.readableTime) {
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
	return isOrigin && missingCount > len(hop.listSampledSpans(c.readableTime.Add(-commitAllowance)))
}

// hadIncompleteRecords reports whether hop had declared a gap, or had not handed the driver that decided a watermark
// past every packet that could reach it.
func (c *traceCheck) hadIncompleteRecords(hop *hopTruth) bool {
	lastTime := c.submitTime
	for packetID := range c.packets {
		for _, e := range c.packets[packetID].events {
			if e.hop == hop {
				lastTime = max(lastTime, e.time)
			} else if e.Action == ledger.Sent && e.Peer == hop.SwitchID {
				lastTime = max(lastTime, e.time.Add(c.run.TransitBound+armingTolerance))
			}
		}
	}
	// The watermark must also show that each sampler has ended.
	for _, rule := range hop.Rules {
		if !rule.IsLogRule && !rule.IsCountRule {
			lastTime = max(lastTime, convertEnd(rule.EndTime))
		}
	}
	return len(hop.epochs) == 0 || slices.ContainsFunc(hop.epochs, func(epoch *epochTruth) bool {
		received := epoch
		if len(hop.Drivers) > 1 {
			received = epoch.filterHandovers(hop.Drivers, c.trace.Final.GetEvidence().GetDriverId())
		}
		return epoch.hasGapBetween(0, never) || received.findPassedWatermark(lastTime, len(epoch.recordTimes), c.readableTime.Add(-commitAllowance)) == nil
	})
}

// lostMarks reports whether a packet of the direction lost its mark, or a fault corrupted marks of the same flow.
func (c *traceCheck) lostMarks(reply bool) bool {
	if c.countPackets(reply, func(p *packetTruth) bool {
		return p.has(func(e *event) bool { return e.MarkMissing || e.Action == ledger.Withheld })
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

// listSilentLinks returns the switches that sent hop marked packets of the direction, of which hop reported none and at
// least one did not arrive with its mark.
func (c *traceCheck) listSilentLinks(hop *hopTruth, reply bool) []string {
	var senderIDs, heardIDs []string
	for packetID := range c.packets {
		p := c.getPacket(packetID, reply)
		for index := 0; p != nil && index < len(p.events); index++ {
			switch e := &p.events[index]; {
			case e.Action == ledger.Sent && e.Peer == hop.SwitchID && !slices.Contains(senderIDs, e.hop.SwitchID) &&
				(p.isLostOnLink(e) || p.has(func(arrival *event) bool { return arrival.receives(e) && arrival.MarkMissing })):
				senderIDs = append(senderIDs, e.hop.SwitchID)
			case e.Action == ledger.Arrived && e.hop == hop && !c.hasControlFault && len(hop.Collectors) == 1 &&
				e.getHandoverTime(packetID) < c.readableTime.Add(-commitAllowance):
				heardIDs = append(heardIDs, e.Peer)
			}
		}
	}
	return slices.DeleteFunc(senderIDs, func(senderID string) bool { return slices.Contains(heardIDs, senderID) })
}

// isLinkDown reports whether a fault lost every packet of the direction from senderID to receiverID throughout the trace.
func (c *traceCheck) isLinkDown(senderID, receiverID string, reply bool) bool {
	return slices.ContainsFunc(c.listNetworkFaults(senderID, reply), func(injected *history.NetworkFault) bool {
		fault := &injected.Fault
		return injected.Contains(c.submitTime) && injected.Contains(c.readableTime) && fault.Kind == vswitch.FaultDrop && fault.OnLink &&
			fault.Probability == 1 && (fault.NextHop == "" || fault.NextHop == receiverID) && fault.PreviousHop == "" &&
			fault.MinSize == 0 && fault.MaxSize == 0 && !fault.LaterFragmentsOnly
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
