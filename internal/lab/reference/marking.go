package reference

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/draw"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
)

// source is the packets of one flow in one direction that a first hop can mark.
type source struct {
	flow     *traffic.Flow
	reply    bool
	schedule traffic.Schedule
	// afterMark is schedule as it stood after the previous mark, if there was one.
	afterMark    *traffic.Schedule
	origin       *origin
	isUnfiltered bool
}

// origin is the rate limit of one first hop and direction: a token bucket that holds two marks.
type origin struct {
	hop      *hop
	reply    bool
	slotTime time.Duration
	isUsed   bool
}

// takeSample marks up to packetCap packets from startTime on, and follows each.
func (c *calculation) takeSample(startTime time.Duration, packetCap int) *sample {
	taken := &sample{Result: Result{LostCounts: map[Site]float64{}}, allProvenProbability: 1, noLossProbability: 1}
	sources, origins := c.buildSources(startTime)
	for _, first := range origins {
		if !first.reply {
			c.noteReached(taken, first.hop, startTime)
		}
	}
	markInterval := time.Duration(float64(time.Second) / c.limits.MarksPerSecond)
	endTime := startTime + c.limits.Window
	for taken.ForwardMarkCount+taken.ReplyMarkCount < packetCap {
		next := findNextSource(sources, endTime)
		if next == nil {
			break
		}
		emission, _ := next.schedule.Next()
		if !next.selects(&emission) || c.isTakenByCompetitor(next.flow, emission, emission.Time-startTime) {
			continue
		}
		chosen := emission
		if next.afterMark != nil && taken.ForwardMarkCount+taken.ReplyMarkCount < packetCap-1 { // The last mark keeps the sample's length.
			chosen = c.choosePacket(next, *next.afterMark, emission)
		}
		if !c.markPacket(taken, next, chosen) {
			continue
		}
		next.afterMark = new(next.schedule)
		next.origin.slotTime, next.origin.isUsed = max(next.origin.slotTime+markInterval, emission.Time), true
		if taken.ForwardMarkCount+taken.ReplyMarkCount == packetCap {
			endTime = emission.Time
		}
	}
	for _, from := range sources {
		if !from.isUnfiltered && from.flow.Filter == (traffic.Filter{}) {
			flowDuration := min(endTime, cmp.Or(from.flow.End, never)) - max(startTime, from.flow.Start)
			taken.unmarkedCount += int(max(0, flowDuration.Seconds()) * from.flow.PacketsPerSecond)
		}
	}
	taken.unmarkedCount -= taken.ForwardMarkCount
	// Granted IDs stay unproven until the watermark of their epoch shows which were used.
	for _, first := range origins {
		if first.reply && !first.isUsed {
			continue
		}
		c.noteDeadTimes(taken, first.hop, endTime)
		if slices.ContainsFunc(first.hop.stalls, func(stall interval) bool { return min(stall.end, endTime)-max(stall.start, startTime) > maxCleanStall }) {
			taken.noteUnproven(1, first.hop.switchID, "is stalled")
		}
		if reportTime := first.hop.computeReportTime(startTime, endTime, -1); reportTime <= c.latestTime {
			taken.proofTime = max(taken.proofTime, reportTime)
		} else {
			taken.proofTime = max(taken.proofTime, endTime)
			taken.noteUnproven(1, first.hop.switchID, "does not report which packets it marked")
		}
	}
	return taken
}

func (c *calculation) buildSources(startTime time.Duration) ([]*source, []*origin) {
	var sources []*source
	var origins []*origin
	addSource := func(flow *traffic.Flow, reply bool, scheduled *traffic.Flow) {
		first := c.findFirstHop(flow, reply, startTime)
		if first == nil {
			return
		}
		added := &source{flow: flow, reply: reply, isUnfiltered: reply || c.limits.Probe, schedule: traffic.NewSchedule(c.index.Run.Seed, scheduled)}
		for _, existing := range origins {
			if existing.hop == first && existing.reply == reply {
				added.origin = existing
			}
		}
		if added.origin == nil {
			added.origin = &origin{hop: first, reply: reply, slotTime: startTime}
			origins = append(origins, added.origin)
		}
		sources = append(sources, added)
	}
	for index := range c.trace.Flows {
		flow := &c.trace.Flows[index]
		if c.limits.Probe {
			// Probes follow the rate limit, so the schedule only has to offer one at any time.
			addSource(flow, false, &traffic.Flow{Pattern: traffic.Steady, PacketsPerSecond: 100 * c.limits.MarksPerSecond, Start: startTime})
			continue
		}
		addSource(flow, false, flow)
		if c.limits.TracesReplies && flow.Reply {
			addSource(flow, true, flow)
		}
	}
	return sources, origins
}

// findFirstHop returns the first hop of the first route of flow in the direction that is in use at instant, or nil.
func (c *calculation) findFirstHop(flow *traffic.Flow, reply bool, instant time.Duration) *hop {
	for _, candidate := range c.routes {
		if candidate.carries(flow, reply, instant) {
			return candidate.steps[0].hop
		}
	}
	return nil
}

// findNextSource returns the source with the first packet that its rate limit allows before endTime, or nil.
func findNextSource(sources []*source, endTime time.Duration) *source {
	var next *source
	for _, candidate := range sources {
		candidate.schedule.SkipTo(candidate.origin.slotTime)
		if sendTime, found := candidate.schedule.PeekTime(); found && sendTime < endTime {
			next, endTime = candidate, sendTime
		}
	}
	return next
}

// markPacket adds emission to taken, and reports whether it could be marked.
func (c *calculation) markPacket(taken *sample, from *source, emission traffic.Emission) bool {
	first := from.origin.hop
	if c.findFirstHop(from.flow, from.reply, emission.Time) != first {
		taken.noteUnproven(1, first.switchID, "loses the NIC before the sample is complete")
		return false
	}
	if from.reply {
		// There is a reply only if the request was delivered.
		request := c.followPacket(&sample{Result: Result{LostCounts: map[Site]float64{}}}, from.flow, false, emission)
		if draw.Key(c.tag).WithNumber(uint64(emission.Sequence)).Uniform() >= request.deliveredShare {
			return false
		}
		c.noteReached(taken, first, emission.Time)
	}
	if !first.isSampling(emission.Time) {
		return false
	}
	fate := c.followPacket(taken, from.flow, from.reply, emission)
	taken.noLossProbability *= 1 - min(1, fate.provenLostShare)
	if from.reply {
		taken.ReplyMarkCount++
	} else {
		taken.ForwardMarkCount++
	}
	return true
}

// noteReached records that taken needs the hop reached at instant.
func (c *calculation) noteReached(taken *sample, reached *hop, instant time.Duration) {
	if confirmTime := reached.getFirstConfirmTime(); confirmTime > taken.armedTime {
		taken.armedTime, taken.slowestHop = confirmTime, reached.switchID
	}
	c.noteDeadTimes(taken, reached, instant)
}

// noteDeadTimes records that taken needs a dead switch if reached is dead at some time from the submission until instant.
func (c *calculation) noteDeadTimes(taken *sample, reached *hop, instant time.Duration) {
	for _, dead := range reached.deadTimes {
		if dead.start <= instant && dead.end > c.submitTime && taken.DeadSwitchID == "" {
			taken.DeadSwitchID, taken.DeadTime = reached.switchID, c.index.Run.StartTime.Add(dead.start)
		}
	}
}

// choosePacket returns a uniform choice among the packets after previous up to emission, which one mark stands for.
// The first packet after each slot would be in phase with a periodic loss.
func (c *calculation) choosePacket(from *source, previous traffic.Schedule, emission traffic.Emission) traffic.Emission {
	firstTime, _ := previous.PeekTime()
	position := draw.Key(c.tag).WithText("position").WithNumber(uint64(emission.Sequence)).Uniform()
	previous.SkipTo(firstTime + time.Duration(position*float64(emission.Time-firstTime)))
	chosen, _ := previous.Next()
	if first := from.origin.hop; from.selects(&chosen) && first.isSampling(chosen.Time) && c.findFirstHop(from.flow, from.reply, chosen.Time) == first {
		return chosen
	}
	return emission
}

// selects reports whether the trace's filter, which applies to forward packets only, selects emission.
func (s *source) selects(emission *traffic.Emission) bool {
	return s.isUnfiltered || s.flow.Filter.Matches(emission)
}

// isSampling reports whether h can mark a packet at instant.
func (h *hop) isSampling(instant time.Duration) bool {
	return h.findEpoch(instant) != nil && skipIntervals(h.stalls, instant) == instant
}
