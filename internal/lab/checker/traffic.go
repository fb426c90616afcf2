package checker

import (
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// minStallDuration is the shortest stall of a first hop that a verdict must report. An agent reports those of 1 s.
	minStallDuration = 2 * time.Second
	// minReplyWatchDuration is the shortest time in which no reply must have flowed for a claim that none was seen.
	minReplyWatchDuration = time.Second
	// A sampler that can mark leaves fewer than pauseIntervalCount intervals of its rate limit between two marks.
	pauseIntervalCount = 4
	// no_loss allows an uncovered share of up to maxUncoveredShare that its marks miss with minUncoveredMissProbability.
	// The checker's estimate of that share may be too low by a factor of skippedShareTolerance.
	maxUncoveredShare           = 0.1
	minUncoveredMissProbability = 1e-3
	skippedShareTolerance       = 2
)

// hadNoTraffic reports whether the first hops of the direction watched for packets, were not stalled, and had none.
func (c *traceCheck) hadNoTraffic(reply bool) bool {
	switch {
	case c.countMarks(reply) > 0:
		return false
	case slices.ContainsFunc(c.listFirstHopIDs(reply), func(switchID string) bool {
		return slices.ContainsFunc(c.listWatchedSpans(c.getHop(switchID)), func(span history.Span) bool {
			// A sampler from before the first mark is that of the forward direction.
			return c.wasStalled(switchID, span) && (!reply || span.Start > c.firstMarkTime && !c.samplesOnlyForward(switchID))
		})
	}):
		return false
	case reply:
		return !c.hadAnsweredMarks() && !c.hadReplies()
	case !slices.ContainsFunc(c.hops, func(hop *hopTruth) bool { return len(hop.listSampledSpans(c.readableTime)) > 0 }):
		return false
	case c.isFlowCounted(): // The schedule is no truth here: a guest on a busy machine falls behind it.
		return !c.hadForwardPackets()
	default:
		return !c.hadScheduledPackets()
	}
}

// samplesOnlyForward reports whether switchID is an origin of the trace, but none of replies.
func (c *traceCheck) samplesOnlyForward(switchID string) bool {
	origins := slices.DeleteFunc(slices.Clone(c.trace.Final.GetEvidence().GetOrigins()), func(origin *pb.Origin) bool { return origin.GetSwitchId() != switchID })
	return len(origins) > 0 && !slices.ContainsFunc(origins, func(origin *pb.Origin) bool { return origin.GetDirection() == pb.Direction_reply })
}

// listFirstHopIDs returns the switches at which packets of the direction enter, or would enter.
func (c *traceCheck) listFirstHopIDs(reply bool) []string {
	var switchIDs []string
	for _, path := range c.trace.Paths {
		switch {
		case path.Reply || len(path.SwitchIDs) == 0 || convertEnd(path.End) < c.submitTime:
		case !reply:
			switchIDs = append(switchIDs, path.SwitchIDs[0])
		case !path.EndsInDrop:
			switchIDs = append(switchIDs, path.SwitchIDs[len(path.SwitchIDs)-1])
		}
	}
	slices.Sort(switchIDs)
	return slices.Compact(switchIDs)
}

// wasStalled reports whether switchID processed nothing for minStallDuration of span.
func (c *traceCheck) wasStalled(switchID string, span history.Span) bool {
	return slices.ContainsFunc(c.index.ListSwitchFaults(switchID), func(fault *history.NodeFault) bool {
		return (fault.Effect == history.DatapathStall || fault.Effect == history.SwitchPause) &&
			min(convertEnd(fault.End), span.End).Sub(max(fault.Start, span.Start)) >= minStallDuration
	})
}

// listWatchedSpans returns the sampled spans of hop, within one window from the first and before the evidence was closed.
func (c *traceCheck) listWatchedSpans(hop *hopTruth) []history.Span {
	spans := hop.listSampledSpans(c.readableTime)
	for index := range spans {
		spans[index].End = min(spans[index].End, spans[0].Start.Add(c.limits.Window), c.readableTime.Add(-commitAllowance))
	}
	return spans
}

// hasEntered reports whether a packet that the trace selects entered at switchID well inside span. An empty ID matches any.
func (c *traceCheck) hasEntered(reply bool, switchID string, span history.Span) bool {
	inner := history.Span{Start: span.Start.Add(armingTolerance), End: span.End.Add(-armingTolerance)}
	return c.isFlowCounted() && c.index.ListFlowCounts(c.trace, reply).ExcludeFiltered().Sum(inner, ledger.Entered, switchID, "") > 0
}

// hadMarkingPause reports whether packets of the direction kept entering unmarked for pauseIntervalCount times the
// interval of the rate limit, between two marks.
func (c *traceCheck) hadMarkingPause(reply bool) bool {
	var markTimes []ledger.Time
	for packetID := range c.packets {
		if packet := c.getPacket(packetID, reply); packet != nil {
			markTimes = append(markTimes, packet.mark.time)
		}
	}
	slices.Sort(markTimes)
	for index := 1; index < len(markTimes); index++ {
		gap := history.Span{Start: markTimes[index-1], End: markTimes[index]}
		duration, counted, markCount := gap.End.Sub(gap.Start), gap, 0
		if duration < 2*vswitch.CountPeriod {
			// No period of the ledger need lie inside the gap.
			counted, markCount = history.CoverPeriods(gap.Start, gap.End), 2
		}
		// Nothing marks from a migration until the NIC's new switch does.
		if slices.ContainsFunc(c.listFirstHopIDs(reply), func(switchID string) bool {
			return gap.Start <= c.findMigration(switchID) && c.findMigration(switchID) <= gap.End
		}) || duration.Seconds()*c.limits.MarksPerSecond >= pauseIntervalCount &&
			(!c.isFlowCounted() || c.wasFirstHopStopped(reply, gap) || c.index.ListFlowCounts(c.trace, reply).Sum(counted, ledger.Entered, "", "") > markCount) {
			return true
		}
	}
	return false
}

// hadExhaustedSampler reports whether the samplers of the direction skipped so much of the flow, while they had reached
// their limits, that no_loss may be withheld. Such a pause may be too short for hadMarkingPause, but can take most of a burst.
func (c *traceCheck) hadExhaustedSampler(reply bool) bool {
	type samplerKey struct {
		originIndex uint32
		epoch       uint64
	}
	marksBySampler := map[samplerKey][]*event{}
	for _, grant := range c.trace.Final.GetEvidence().GetGrants() {
		key := samplerKey{grant.GetOriginIndex(), grant.GetEpoch()}
		for offset := range grant.GetPacketIds().GetCount() {
			if packet := c.getPacket(int(grant.GetPacketIds().GetFirst()+offset), reply); packet != nil && packet.mark.getGrantEpoch() == key.epoch {
				marksBySampler[key] = append(marksBySampler[key], packet.mark)
			}
		}
	}
	counts, interval := c.index.ListFlowCounts(c.trace, reply), 1/c.limits.MarksPerSecond
	minShare := min(maxUncoveredShare, 1-math.Pow(minUncoveredMissProbability, 1/float64(c.countMarks(reply)))) / skippedShareTolerance
	for key, marks := range marksBySampler {
		var skippedCount int
		var skippedSeconds float64
		for index, previous := range marks[:len(marks)-1] {
			// A request may lower the limit between the two marks.
			if slices.ContainsFunc(previous.hop.SamplerRequests, func(request ledger.SamplerRequest) bool {
				return request.Time < marks[index+1].time && previous.hop.CountAllowedMarks(uint64(key.originIndex), key.epoch, max(request.Time, previous.time)) <= index+1
			}) {
				skippedCount += max(0, counts.Sum(history.CoverPeriods(previous.time, marks[index+1].time), ledger.Entered, "", "")-2)
				if seconds := marks[index+1].time.Sub(previous.time).Seconds(); seconds > interval {
					skippedSeconds += seconds
				}
			}
		}
		// The ledger's periods are longer than most pauses, so the share must hold for the time too.
		enteredCount := counts.Sum(history.Span{Start: marks[0].time, End: marks[len(marks)-1].time}, ledger.Entered, marks[0].hop.SwitchID, "")
		if skippedCount > 0 && float64(skippedCount) >= minShare*float64(enteredCount) && skippedSeconds >= minShare*(skippedSeconds+float64(len(marks))*interval) {
			return true
		}
	}
	return false
}

// wasFirstHopStopped reports whether a first hop of the direction was paused or stalled in span. Packets then wait, and do not enter.
func (c *traceCheck) wasFirstHopStopped(reply bool, span history.Span) bool {
	return slices.ContainsFunc(c.listFirstHopIDs(reply), func(switchID string) bool {
		return slices.ContainsFunc(c.index.ListSwitchFaults(switchID), func(fault *history.NodeFault) bool {
			return (fault.Effect == history.DatapathStall || fault.Effect == history.SwitchPause) && fault.Overlaps(span.Start, span.End)
		})
	})
}

// hadForwardPackets reports whether a packet entered while its first hop watched, or at any time of a trace whose first
// hop did not watch for a whole window.
func (c *traceCheck) hadForwardPackets() bool {
	switchIDs := c.listFirstHopIDs(false)
	// The first hops of a VM that migrates share one window.
	hasMigrated := slices.ContainsFunc(switchIDs, func(switchID string) bool { return c.findMigration(switchID) != never })
	for _, switchID := range switchIDs {
		hop := c.getHop(switchID)
		var sampledDuration time.Duration
		for _, otherID := range switchIDs {
			for _, span := range c.getHop(otherID).listSampledSpans(c.readableTime) {
				if otherID == switchID || hasMigrated {
					sampledDuration += span.End.Sub(span.Start)
				}
			}
		}
		spans := c.listWatchedSpans(hop)
		if sampledDuration < c.limits.Window-periodTolerance {
			spans = []history.Span{{Start: c.storeTime, End: min(c.readableTime.Add(-commitAllowance), c.findPathChange())}}
		}
		if slices.ContainsFunc(spans, func(span history.Span) bool { return c.hasEntered(false, switchID, span) }) {
			return true
		}
	}
	return false
}

// hadReplies reports whether replies flowed while forward packets were marked and no hop ever watched for them, or flowed
// after their first hop had begun to watch.
func (c *traceCheck) hadReplies() bool {
	var spans []history.Span
	for _, switchID := range c.listFirstHopIDs(true) {
		sampled := c.getHop(switchID).listSampledSpans(c.readableTime)
		if slices.Contains(c.listFirstHopIDs(false), switchID) {
			sampled = sampled[max(min(1, len(sampled)), len(sampled)-1):] // The others may be those of the forward direction.
		}
		spans = append(spans, sampled...)
	}
	if len(spans) == 0 {
		return c.hasEntered(true, "", history.Span{Start: c.firstMarkTime, End: c.readableTime})
	}
	// After a migration, the replies may have another tuple.
	if len(c.trace.Flows) != 1 {
		return false
	}
	start := min(spans[0].Start, c.readableTime.Add(-minReplyWatchDuration))
	end := max(spans[len(spans)-1].End, c.lastMarkTime)
	end = max(start.Add(minReplyWatchDuration), min(end, c.readableTime.Add(-commitAllowance)))
	return c.hasEntered(true, "", history.Span{Start: start, End: min(end, start.Add(c.limits.Window), c.readableTime, c.findPathChange())})
}

// hadScheduledPackets reports whether a flow's schedule has a packet well inside the time for which its sampler was live.
func (c *traceCheck) hadScheduledPackets() bool {
	return slices.ContainsFunc(c.hops, func(hop *hopTruth) bool {
		return !c.hasSwitchFault(hop.SwitchID, c.readableTime) && slices.ContainsFunc(hop.listSampledSpans(c.readableTime), func(span history.Span) bool {
			return c.isScheduledDuring(hop.SwitchID, history.Span{Start: span.Start.Add(time.Second), End: span.End.Add(-commitAllowance)})
		})
	})
}

// isScheduledDuring reports whether a guest at switchID is due to send a packet that the trace selects in span.
func (c *traceCheck) isScheduledDuring(switchID string, span history.Span) bool {
	return slices.ContainsFunc(c.trace.Flows, func(flow traffic.Flow) bool {
		schedule := traffic.NewSchedule(c.run.Seed, &flow)
		schedule.SkipTo(span.Start.Sub(c.run.StartTime))
		for flow.Switch == switchID {
			emission, found := schedule.Next()
			if !found || c.run.StartTime.Add(emission.Time) >= span.End {
				return false
			}
			if flow.Filter.Matches(&emission) {
				return true
			}
		}
		return false
	})
}

// wasStarved reports whether the thread of switchID stalled during the trace without a fault, as on a busy machine.
func (c *traceCheck) wasStarved(switchID string) bool {
	return slices.ContainsFunc(c.index.GetSwitch(switchID).Stalls, func(stall ledger.Stall) bool {
		return stall.Start < c.readableTime && stall.End > c.submitTime
	})
}

// hadStandingQueue reports whether a fault let the receive queue of switchID hold packets for a second or more during the trace.
func (c *traceCheck) hadStandingQueue(switchID string) bool {
	return slices.ContainsFunc(c.index.NetworkFaults, func(fault *history.NetworkFault) bool {
		limit := fault.Fault.QueueLimit
		return fault.SwitchID == switchID && fault.Fault.Kind == vswitch.FaultExhaustQueue && fault.Fault.Queue == pb.Queue_receive && fault.Overlaps(c.submitTime, c.readableTime) &&
			float64(limit.Capacity) >= limit.PacketsPerSecond
	})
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

// hadAnsweredMarks reports whether a marked packet of a flow with one tuple was answered while its last hop was sampling.
func (c *traceCheck) hadAnsweredMarks() bool {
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
