package evidence

import (
	"cmp"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// linkCounts is the packets without a mark that crossed, at both ends of a link. Each list has its own origin.
type linkCounts struct {
	// sent is ordered by count, and then by time.
	sent []sentPoint
	// A point of received includes every packet that arrived before earliest, and none that arrived after latest.
	// sortReceived derives byEarliest and byLatest from it.
	received, byEarliest, byLatest []countPoint
	sender, receiver               *Epoch
	// crossedTimes has, in order, by when the marks that crossed had left.
	crossedTimes []int64
	// delay is the longest time that a mark provably took between the two counters, up to the transit bound.
	delay int64
	// start, unless it is nil, is the receiver's count at a first anchor that was too prompt to be overtaken, dated at its leave.
	start *countPoint
}

// sentPoint is a count of the sender that may omit up to uncertainCount marks, which left just as it was read.
type sentPoint struct {
	countPoint
	uncertainCount int64
}

// limitSent returns c without the counts of the sender before startTime and after endTime.
func (c linkCounts) limitSent(startTime, endTime int64) linkCounts {
	isOutside := func(point sentPoint) bool { return point.latest < startTime || point.latest > endTime }
	for len(c.sent) > 0 && isOutside(c.sent[0]) {
		c.sent = c.sent[1:]
	}
	for len(c.sent) > 0 && isOutside(c.sent[len(c.sent)-1]) {
		c.sent = c.sent[:len(c.sent)-1]
	}
	if slices.ContainsFunc(c.sent, isOutside) {
		c.sent = slices.DeleteFunc(slices.Clone(c.sent), isOutside)
	}
	return c
}

func (c linkCounts) countSent() int64 {
	if len(c.sent) == 0 {
		return 0
	}
	last := c.sent[len(c.sent)-1]
	return last.count + last.uncertainCount - c.sent[0].count
}

// listFlowCounts returns the counts of the two flow counters of run. If no later run follows, they include the readings of the sender.
func (s *summarizer) listFlowCounts(run *anchoredRun, delay int64, isLastRun bool) (counts linkCounts) {
	first := run.passages[0]
	senderClock, receiverClock := s.getClock(first.from), s.getClock(first.to)
	counts.sender, counts.receiver, counts.delay = s.log.epochs[first.from.epochIndex], s.log.epochs[first.to.epochIndex], min(delay, s.evidence.GetTransitBound())
	sentReadings, receivedReadings, markCount := s.log.counters.get(first.from.counterNumber).readings, s.log.counters.get(first.to.counterNumber).readings, len(run.passages)
	arrivalCounts, crossedCounts := make([]int64, 0, markCount), make([]int64, 0, markCount)
	counts.sent, counts.received = make([]sentPoint, 0, markCount+int(countVanished(run.passages))+len(sentReadings)), make([]countPoint, 0, markCount+len(receivedReadings))
	for _, mark := range run.passages {
		if mark.to != nil {
			arrivalCounts = append(arrivalCounts, subtractCounts(mark.to.flowCount, first.to.flowCount))
		}
		if !mark.from.hasVanished {
			counts.crossedTimes = append(counts.crossedTimes, senderClock.Latest(mark.from.time))
			crossedCounts = append(crossedCounts, subtractCounts(mark.from.flowCount, first.from.flowCount))
		}
		point := newCountPoint(senderClock, mark.from.time, mark.from.time, subtractCounts(mark.from.flowCount, first.from.flowCount)-int64(len(crossedCounts)))
		if mark.from.hasVanished {
			counts.sent = append(counts.sent, sentPoint{countPoint: countPoint{point.earliest, point.latest, point.count - 1}})
		}
		counts.sent = append(counts.sent, sentPoint{countPoint: point})
	}
	slices.Sort(arrivalCounts)
	slices.Sort(counts.crossedTimes)
	countUnmarked := func(flowCount uint32) int64 {
		count := subtractCounts(flowCount, first.to.flowCount)
		return count - int64(countUntil(arrivalCounts, count))
	}
	for _, mark := range run.passages {
		if mark.to != nil {
			// The mark queues behind whatever had reached the receiver when it left, however long the receiver stalls.
			counts.received = append(counts.received, countPoint{senderClock.Earliest(mark.from.time), receiverClock.Latest(mark.to.time), countUnmarked(mark.to.flowCount)})
		}
	}
	if leaveTime := senderClock.Earliest(first.from.time); s.measureDelay(first) <= maxPromptDelay && !run.hasInversion {
		counts.start = &countPoint{leaveTime, leaveTime, countUnmarked(first.to.flowCount)}
	}
	for _, value := range receivedReadings {
		counts.received = append(counts.received, newCountPoint(receiverClock, value.time, value.readTime, countUnmarked(value.count)))
	}
	for _, value := range sentReadings {
		if count := subtractCounts(value.count, first.from.flowCount); count >= 0 && isLastRun {
			counts.sent = append(counts.sent, sentPoint{countPoint: newCountPoint(senderClock, value.time, value.readTime, count-int64(countUntil(crossedCounts, count)))})
		}
	}
	counts.sortSent()
	counts.sortReceived()
	return counts
}

func (c *linkCounts) sortReceived() {
	c.byEarliest = sortPoints(c.received, func(left, right countPoint) int { return cmp.Compare(left.earliest, right.earliest) })
	c.byLatest = sortPoints(c.received, func(left, right countPoint) int { return cmp.Compare(left.latest, right.latest) })
}

// sortPoints does not change points, and returns a copy only if they are out of order.
func sortPoints(points []countPoint, compare func(left, right countPoint) int) []countPoint {
	if !slices.IsSortedFunc(points, compare) {
		points = slices.Clone(points)
		slices.SortFunc(points, compare)
	}
	return points
}

func (c linkCounts) sortSent() {
	slices.SortFunc(c.sent, func(left, right sentPoint) int {
		return cmp.Or(cmp.Compare(left.count, right.count), cmp.Compare(left.earliest, right.earliest))
	})
}

// listRequestedLinkCounts returns the counts of each pair of requested counters on link.
func (s *summarizer) listRequestedLinkCounts(link *suspectLink) (pairs []linkCounts) {
	sender := s.log.epochs[link.vanished[len(link.vanished)-1].from.epochIndex]
	for _, receiver := range s.log.epochs {
		if receiver.facts.GetSwitchId() != link.receiverID || !s.areCountersComparable(sender, receiver) {
			continue
		}
		for counterID := range s.groupByRequestedCounter(receiver, link) {
			markTimes, vanishTimes := s.listLeaveTimes(sender, link, counterID)
			counts := linkCounts{
				sent: s.listSentCounts(sender, link, counterID, markTimes, vanishTimes), received: s.listRequestedCounts(receiver, link.senderID, false, counterID),
				sender: sender, receiver: receiver, delay: min(link.longestDelay, s.evidence.GetTransitBound()),
			}
			for _, markTime := range markTimes {
				if len(vanishTimes) > 0 && vanishTimes[0] == markTime {
					vanishTimes = vanishTimes[1:]
				} else {
					counts.crossedTimes = append(counts.crossedTimes, markTime)
				}
			}
			counts.sortReceived()
			pairs = append(pairs, counts)
		}
	}
	return pairs
}

// listSentCounts returns the unmarked packets and the vanished marks in each reading of a requested counter of sender.
func (s *summarizer) listSentCounts(sender *Epoch, link *suspectLink, counterID uint32, markTimes, vanishTimes []int64) (points []sentPoint) {
	for _, value := range sender.requestedReadings {
		if !value.isOf(link.receiverID, true, counterID) {
			continue
		}
		// A packet is not counted and logged at the same instant.
		startTime, endTime := sender.clock.Latest(value.earliestReadTime), sender.clock.Latest(value.latestReadTime)+maxPromptDelay
		vanishedCount := int64(countUntil(vanishTimes, startTime-maxPromptDelay))
		point := sentPoint{
			newCountPoint(sender.clock, value.earliestReadTime, value.latestReadTime, int64(value.GetPacketCount()-value.GetMarkedCount())+vanishedCount),
			int64(countUntil(vanishTimes, endTime)) - vanishedCount,
		}
		if value.MarkedCount == nil {
			markCount := int64(countUntil(markTimes, endTime))
			point.count, point.uncertainCount = point.count-markCount, point.uncertainCount+markCount-int64(countUntil(markTimes, startTime-maxPromptDelay))
		}
		points = append(points, point)
	}
	return points
}

// areCountersComparable reports whether the requested counters of sender and receiver count the same packets. The
// receiver leaves out the marks of other traces.
func (s *summarizer) areCountersComparable(sender, receiver *Epoch) bool {
	countsMarks := slices.ContainsFunc(sender.requestedReadings, func(value requestedReading) bool { return value.MarkedCount != nil })
	return sender.appliesCounterFilters() == receiver.appliesCounterFilters() && (countsMarks || !s.hasCompetingTrace())
}

func (s *summarizer) hasCompetingTrace() bool {
	return slices.ContainsFunc(s.log.epochs, func(epoch *Epoch) bool {
		return slices.ContainsFunc(epoch.Watermark().GetSamplers(), func(sampler *pb.SamplerStatus) bool { return sampler.GetCompetingTraceCount() > 0 })
	})
}
