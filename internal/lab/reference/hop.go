package reference

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/mark"
)

const (
	// A packet makes recordsPerPacket records at a hop. A trace needs traceBufferBytes and recordBytes for each record.
	recordsPerPacket = 2
	recordBytes      = 16
	traceBufferBytes = 2048
)

// hop is the reference tracer's view of one switch.
type hop struct {
	switchID string
	tag      mark.Tag
	plan     faults.Plan
	// gaps are the times without forwarding, outages those without an agent, and refusals those with a full rule table.
	gaps, outages, pauses, refusals []interval
	// stalls are the times for which packets wait, pauses included.
	stalls []interval
	// deadTimes are the times of DeadSwitchDuration or more for which the switch is unreachable.
	deadTimes []interval
	// ruleKind is the kind of rule that it is slowest to install.
	ruleKind agent.RuleKind
	epochs   []epoch
	// recordDelay applies to every record if plan has no faults.
	recordDelay time.Duration
}

// epoch is one lifetime of the log rule.
type epoch struct {
	interval
	confirmTime time.Duration
	// packetCapacity is the number of packets whose records fit into the buffer.
	packetCapacity int
}

// The faults that lose or reorder the messages of each class.
var (
	lossKinds    = [...]faults.Kind{faults.Records: faults.LoseRecords, faults.Statuses: faults.LoseStatuses, faults.Requests: faults.LoseRequests}
	reorderKinds = [...]faults.Kind{faults.Records: faults.ReorderRecords, faults.Statuses: faults.ReorderStatuses, faults.Requests: faults.ReorderRequests}
)

func (c *calculation) getHop(switchID string) *hop {
	if found := c.hops[switchID]; found != nil {
		return found
	}
	h := &hop{switchID: switchID, tag: c.tag, plan: c.index.BuildPlan(switchID), ruleKind: agent.LogRule}
	if c.isOrigin(switchID) {
		h.ruleKind = agent.SampleRule
	}
	c.hops[switchID] = h
	if len(h.plan.Faults) == 0 {
		h.recordDelay = h.plan.ComputeArrival(faults.Records, c.tag, "", 0)
	}
	for _, fault := range c.index.ListSwitchFaults(switchID) {
		span := c.convertSpan(fault.Span)
		switch fault.Effect {
		case history.SwitchRestart:
			h.gaps, h.outages = append(h.gaps, span), append(h.outages, span)
		case history.AgentOutage:
			h.outages = append(h.outages, span)
		case history.SwitchPause:
			h.pauses, h.stalls = append(h.pauses, span), append(h.stalls, span)
		case history.DatapathStall:
			h.stalls = append(h.stalls, span)
		case history.RuleTableFull:
			h.refusals = append(h.refusals, span)
		}
	}
	h.deadTimes = slices.Concat(h.outages, h.pauses)
	for _, fault := range h.plan.Faults {
		if fault.BlocksAllCollectors() {
			h.deadTimes = append(h.deadTimes, interval{fault.Start, fault.EndTime()})
		}
	}
	h.deadTimes = slices.DeleteFunc(h.deadTimes, func(span interval) bool { return span.end-span.start < DeadSwitchDuration })
	slices.SortFunc(h.outages, func(left, right interval) int { return cmp.Compare(left.start, right.start) })
	var agentStart time.Duration
	for _, outage := range h.outages {
		c.addEpoch(h, interval{agentStart, outage.start})
		agentStart = max(agentStart, outage.end)
	}
	c.addEpoch(h, interval{agentStart, never})
	return h
}

// isOrigin reports whether switchID is a first hop of a traced direction.
func (c *calculation) isOrigin(switchID string) bool {
	return c.trace != nil && slices.ContainsFunc(c.trace.Paths, func(path history.Path) bool {
		return len(path.SwitchIDs) > 0 && path.SwitchIDs[0] == switchID && (!path.Reply || c.limits.TracesReplies)
	})
}

// addEpoch arms h during one lifetime of its agent, if that lasts long enough.
func (c *calculation) addEpoch(h *hop, lifetime interval) {
	if lifetime.end <= max(c.submitTime, lifetime.start) {
		return
	}
	liveTime := h.installRule(h.computeArrival(faults.Requests, max(c.submitTime, lifetime.start)))
	armed := epoch{interval: interval{liveTime, lifetime.end}, confirmTime: h.computeArrival(faults.Statuses, liveTime), packetCapacity: math.MaxInt}
	settings := h.plan.ComputeAgentSettings(lifetime.start)
	if settings.MaxTraceRecordCount != 0 {
		armed.packetCapacity = settings.MaxTraceRecordCount / recordsPerPacket
	}
	if settings.MaxBufferBytes != 0 {
		// Every trace that crosses the switch in the run gets an equal share.
		traceBytes := settings.MaxBufferBytes/max(1, c.index.CountTraces(h.switchID)) - traceBufferBytes
		armed.packetCapacity = min(armed.packetCapacity, traceBytes/(recordsPerPacket*recordBytes))
	}
	if armed.confirmTime < lifetime.end {
		h.epochs = append(h.epochs, armed)
	}
}

// installRule returns when the rule that is first requested at requestTime becomes live. It is requested again
// when a refusal ends.
func (h *hop) installRule(requestTime time.Duration) time.Duration {
	for requestTime = skipIntervals(h.refusals, requestTime); requestTime != never; {
		delay, refusal := h.plan.DrawInstallation(h.ruleKind, h.tag, requestTime)
		if refusal == nil {
			return skipIntervals(h.pauses, requestTime+delay)
		}
		requestTime = skipIntervals(h.refusals, max(requestTime+delay, refusal.EndTime()))
	}
	return never
}

// skipIntervals returns the first time from instant on that lies in none of intervals.
func skipIntervals(intervals []interval, instant time.Duration) time.Duration {
	for index := 0; index < len(intervals); index++ {
		if intervals[index].contains(instant) {
			instant, index = intervals[index].end, -1
		}
	}
	return instant
}

// computeArrival returns when a message of class that is ready at readyTime arrives. A loss of every message blocks
// until it ends, a loss of some costs nothing, and reordering costs its median delay.
func (h *hop) computeArrival(class faults.Class, readyTime time.Duration) time.Duration {
	readyTime = skipIntervals(h.pauses, readyTime)
	if class == faults.Records && len(h.plan.Faults) == 0 {
		return skipIntervals(h.pauses, addDelay(readyTime, h.recordDelay))
	}
	var reorderDelay time.Duration
	for index := 0; index < len(h.plan.Faults) && readyTime != never; index++ {
		fault := h.plan.Faults[index]
		if !fault.IsActive(readyTime) || len(fault.Collectors) > 0 {
			continue
		}
		switch {
		case fault.Kind == reorderKinds[class]:
			reorderDelay = max(reorderDelay, fault.Delay.ComputeQuantile(0.5))
		case fault.Kind == lossKinds[class] && cmp.Or(fault.Probability, 1) == 1,
			// Only a subscriber gets records, so they need a connection that works in both directions.
			fault.Kind == faults.PartitionFromCollectors:
			readyTime, index = skipIntervals(h.pauses, fault.EndTime()), -1
		}
	}
	if readyTime == never {
		return never
	}
	return skipIntervals(h.pauses, addDelay(h.plan.ComputeArrival(class, h.tag, "", readyTime), reorderDelay))
}

// hasCompactMarks reports whether the agent that h runs at instant sends and accepts the compact mark.
func (h *hop) hasCompactMarks(instant time.Duration) bool {
	var agentStart time.Duration
	for _, outage := range h.outages {
		if outage.end <= instant {
			agentStart = max(agentStart, outage.end)
		}
	}
	settings := h.plan.ComputeAgentSettings(agentStart)
	return !settings.OmitsCapabilities && !settings.OmitsCompactMarks
}

// findEpoch returns the epoch in which h is armed at instant, or nil.
func (h *hop) findEpoch(instant time.Duration) *epoch {
	for index := range h.epochs {
		if h.epochs[index].contains(instant) {
			return &h.epochs[index]
		}
	}
	return nil
}

// getFirstConfirmTime returns when the reference first knows that h is armed.
func (h *hop) getFirstConfirmTime() time.Duration {
	if len(h.epochs) == 0 {
		return never
	}
	return h.epochs[0].confirmTime
}

// computeReportTime returns when the reference holds the records and a watermark of h for the time from firstTime to
// lastTime, which concern the packet with packetIndex. It is never unless one epoch covers that time and their way.
func (h *hop) computeReportTime(firstTime, lastTime time.Duration, packetIndex int) time.Duration {
	armed := h.findEpoch(firstTime)
	if armed == nil || packetIndex >= armed.packetCapacity {
		return never
	}
	if reportTime := max(armed.confirmTime, h.computeArrival(faults.Records, skipIntervals(h.stalls, lastTime))); reportTime < armed.end {
		return reportTime
	}
	return never
}

// computeRecoveryTime returns when the reference gets the record that h made at recordTime from the record file, after the
// restart that ended its epoch. It is never if that restart loses the file, or another comes first. Such a record has no watermark.
func (h *hop) computeRecoveryTime(recordTime time.Duration, packetIndex int) time.Duration {
	ended := h.findEpoch(recordTime)
	if ended == nil || skipIntervals(h.outages, ended.end) == never || packetIndex >= ended.packetCapacity {
		return never
	}
	recoveryTime := h.computeAnswerTime(skipIntervals(h.outages, ended.end))
	for _, outage := range h.outages {
		if recordTime <= outage.start && outage.start <= recoveryTime && (outage.start != ended.end ||
			!slices.ContainsFunc(h.plan.Faults, func(fault *faults.Fault) bool { return fault.KeepsRecords && fault.Start == outage.start })) {
			return never
		}
	}
	return recoveryTime
}
