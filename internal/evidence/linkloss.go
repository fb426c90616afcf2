package evidence

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A link is named only if no lossless link could have given its counts. Unmarked packets have no identity, and a
// vanished mark may have become one. If each arrives within a delay D, then for every interval
//
//	vanished marks + unmarked packets sent in [t0, t1]  <=  unmarked arrivals in [t0, t1 + D]
//
// Copies only raise the right side. If no interval violates this, a lossless link has the same records.

const (
	// A lossless link passes a test that rests on the randomness of the sample with at most maxWrongLinkProbability.
	maxWrongLinkProbability = 1e-5
	// The tail of a link counts as lost if at most one in tailArrivalDivisor of its packets arrived.
	tailArrivalDivisor = 10
	backlogResolution  = int64(250 * time.Millisecond)
)

// deficit is a number of packets that had been under way for longer than some delay at time.
type deficit struct{ time, count int64 }

// listDeficits returns the violations of the inequality for maxDelay, in order of time. It considers the intervals that
// start by lastStart.
func (c linkCounts) listDeficits(maxDelay, lastStart int64) (deficits []deficit) {
	byEarliest, byLatest := c.byEarliest, c.byLatest
	// offset is the best start of an interval so far: the arrivals before it, less the departures.
	offset := int64(math.MinInt64 / 2)
	for _, point := range c.sent {
		index := sort.Search(len(byEarliest), func(index int) bool { return byEarliest[index].earliest >= point.latest+maxDelay })
		if index < len(byEarliest) && point.count+offset > byEarliest[index].count {
			deficits = append(deficits, deficit{point.latest, point.count + offset - byEarliest[index].count})
		}
		if index = sort.Search(len(byLatest), func(index int) bool { return byLatest[index].latest > point.earliest }); index > 0 && point.earliest <= lastStart {
			offset = max(offset, byLatest[index-1].count-point.count-point.uncertainCount)
		}
	}
	return deficits
}

// countDelayed returns how many packets must have taken longer than delay, if none took longer than maxDelay or was lost.
func (c linkCounts) countDelayed(delay, maxDelay, lastStart int64) (packetCount int64) {
	// Deficits that are maxDelay apart consist of different packets.
	nextTime := int64(math.MaxInt64)
	for _, found := range slices.Backward(c.listDeficits(delay, lastStart)) {
		if found.time <= nextTime {
			packetCount, nextTime = packetCount+found.count, found.time-maxDelay
		}
	}
	return packetCount
}

// provesLoss reports whether link loses packets. The inequality shows that only of a loss share above D divided by the
// duration of the counts. A smaller one is proven by the delays of the marks, which are a random sample of the packets.
func (s *summarizer) provesLoss(link *suspectLink) bool {
	if s.computeFragmentProbability(link) <= maxWrongLinkProbability {
		link.isLossyAtAnyDelay = true
		return true
	}
	// A loss that began after the marks vanished says nothing about them. Without flow counters no count need be that early.
	transitBound, lastStart, lastEnd := s.evidence.GetTransitBound(), fact.DistantFuture, fact.DistantFuture
	_, lastVanishTime := s.findLeaveTimes(link.vanished)
	if link.hasCounts {
		lastStart = lastVanishTime
	}
	if link.longestDelay > transitBound {
		// The receiver has stalled, and its queue may have overflowed later.
		lastEnd = lastVanishTime
	}
	link.requestedCounts = s.listRequestedLinkCounts(link)
	allCounts := slices.Concat(link.flowCounts, link.requestedCounts)
	link.isLossyAtAnyDelay = slices.ContainsFunc(allCounts, func(counts linkCounts) bool {
		return len(counts.limitSent(fact.DistantPast, lastEnd).listDeficits(s.getMaxDelay(), lastStart)) > 0
	})
	if link.isLossyAtAnyDelay || s.computeSpanProbability(link) <= maxWrongLinkProbability {
		return true
	}
	if s.provesLossAmongCrossings(link, timeRange{fact.DistantPast, fact.DistantFuture}, lastStart) {
		return true
	}
	link.backlogDuration = measureBacklog(allCounts, s.getMaxDelay(), lastStart)
	return false
}

// measureBacklog returns the longest delay up to maxDelay that a lossless link must have had to give allCounts.
func measureBacklog(allCounts []linkCounts, maxDelay, lastStart int64) (delay int64) {
	for _, counts := range allCounts {
		for delay < maxDelay && len(counts.listDeficits(delay+backlogResolution, lastStart)) > 0 {
			delay += backlogResolution
		}
	}
	return delay
}

// provesLossAmongCrossings applies the tests that rest on the delays of the marks to the packets that link was given in
// period. They end at the last mark that crossed, after which nothing would show that the link has become slow.
func (s *summarizer) provesLossAmongCrossings(link *suspectLink, period timeRange, lastStart int64) bool {
	if link.lastLeave == nil {
		return false
	}
	period.end = min(period.end, s.getLeaveTime(link.lastLeave))
	for _, counts := range slices.Concat(link.flowCounts, link.spanCounts, link.requestedCounts) {
		if len(counts.limitSent(period.start, period.end).listDeficits(s.evidence.GetTransitBound(), lastStart)) > 0 {
			return true
		}
	}
	sampled := timeRange{max(period.start, s.getLeaveTime(link.firstLeave)), period.end}
	return min(s.computeDelayProbability(link.flowCounts, period, lastStart), s.computeDelayProbability(link.spanCounts, period, lastStart),
		s.computeDelayProbability(link.requestedCounts, sampled, lastStart)) <= maxWrongLinkProbability
}

// computeDelayProbability returns the probability that the marks of period missed all the packets which a lossless link
// with allCounts has delayed by more than any mark.
func (s *summarizer) computeDelayProbability(allCounts []linkCounts, period timeRange, lastStart int64) float64 {
	var delayedCount, sentCount, crossedCount int64
	for _, counts := range allCounts {
		if counts = counts.limitSent(period.start, period.end); len(counts.sent) == 0 {
			continue
		}
		delayedCount, sentCount = delayedCount+counts.countDelayed(counts.delay, s.evidence.GetTransitBound(), lastStart), sentCount+counts.countSent()
		crossedCount += int64(countUntil(counts.crossedTimes, counts.sent[len(counts.sent)-1].latest) - countUntil(counts.crossedTimes, counts.sent[0].latest))
	}
	return computeMissProbability(sentCount, crossedCount, delayedCount)
}

// computeMissProbability returns the probability that markCount marks, drawn at random from themselves and unmarkedCount
// other packets, include none of packetCount given ones.
func computeMissProbability(unmarkedCount, markCount, packetCount int64) float64 {
	probability := 1.0
	for index := int64(0); index < min(packetCount, unmarkedCount) && markCount > 0 && probability > maxWrongLinkProbability; index++ {
		probability *= float64(unmarkedCount-index) / float64(unmarkedCount+markCount-index)
	}
	return probability
}

// isOrdered reports whether packets went missing on l, and its marks and counts show that none is ever overtaken.
func (l *suspectLink) isOrdered() bool {
	b := &l.balance
	if b.gainedCount > 0 || b.mayBeReordered || b.overtakenCount > 0 || l.crossedCount < minAnchorCount {
		return false
	}
	return (b.vanishedCount > 0 && b.hasOldLoss) || (l.hasRequestedDeficit && l.longestDelay <= maxOrderedDelay)
}

// withdrawUnprovenLoss leaves only those marks as lost packets whose loss the silence of the receiver proves.
func (l *suspectLink) withdrawUnprovenLoss() {
	for _, mark := range l.vanished {
		if pb.MarkCheck(mark.from.markCheck) != pb.MarkCheck_nothing_arrived {
			mark.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
		}
	}
}

// checkFailedTail takes the marks after the last anchor of run for lost packets if all of them vanished, and the receiver
// has since counted no more than were under way before the first. On a link that reorders, that is not 0.
func (s *summarizer) checkFailedTail(run *anchoredRun) {
	anchor, later := run.getLastAnchor(), run.passages[run.lastIndex+1:]
	if len(later) == 0 || countVanished(later) < int64(len(later)) {
		return
	}
	firstIndex, delay := run.lastIndex, s.measureLongestDelay(run)
	for firstIndex > 0 && run.passages[firstIndex].from.time > anchor.from.time-2*delay {
		firstIndex--
	}
	earlierCount := subtractCounts(later[0].from.flowCount, run.passages[firstIndex].from.flowCount) - 1
	senderClock, receiverClock := s.getClock(anchor.from), s.getClock(anchor.to)
	for _, value := range s.log.counters.get(anchor.to.counterNumber).readings {
		arrivedCount := subtractCounts(value.count, anchor.to.flowCount)
		dueCount := sort.Search(len(later), func(index int) bool {
			return senderClock.Latest(later[index].from.time)+s.evidence.GetTransitBound() > receiverClock.Earliest(value.time)
		})
		if dueCount == 0 || arrivedCount > earlierCount ||
			arrivedCount*tailArrivalDivisor > subtractCounts(later[dueCount-1].from.flowCount, later[0].from.flowCount) ||
			senderClock.Latest(later[0].from.time)+s.getMaxDelay() > receiverClock.Earliest(value.time) {
			continue
		}
		for _, mark := range later[:dueCount] {
			// Those that left while the anchor was under way may have overtaken it.
			if pb.MarkCheck(mark.from.markCheck) == pb.MarkCheck_marks_unchecked && mark.from.time >= anchor.from.time+s.measureDelay(anchor) {
				mark.from.setMarkCheck(pb.MarkCheck_counts_balance)
			}
		}
	}
}
