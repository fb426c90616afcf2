package evidence

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The surplus of a link is the unmarked packets that arrived, minus those that were sent. A stripped mark adds one, and a
// lost mark adds none. Marked packets are left out at both ends, so it does not matter how they are reordered or copied.

const (
	// On a link where a mark takes longer than maxOrderedDelay, packets may have changed places although no anchors have.
	maxOrderedDelay = int64(100 * time.Millisecond)
	// Up to maxEvidentDelay, the next mark does not overtake one that was stripped.
	maxEvidentDelay = int64(20 * time.Millisecond)
	// Missing packets are lost, whatever their age, if they are minDeviationCount standard deviations of a balanced link.
	minDeviationCount = 3
	// minAnchorCount anchors are many.
	minAnchorCount = 20
)

// markInterval is the marks from one anchor until the next.
type markInterval struct {
	marks []passage
	// closing is the next anchor.
	closing                           passage
	sentCount, vanishedCount, surplus int64
}

// listCopyRuns divides the marks that left at one counter into runs. A mark of which no copy is missing is an anchor.
// The runs are valid until the next call.
func (s *summarizer) listCopyRuns(counterNumber uint16) []anchoredRun {
	s.copyPassages = append(s.copyPassages[:0], s.passages[counterNumber]...)
	passages := s.copyPassages
	for index := range passages {
		passages[index].to = passages[index].anyCopy
	}
	return splitRuns(passages)
}

// countUnmarkedArrivals returns a value that grows by one with each unmarked packet at the counter of arrive.
func (s *summarizer) countUnmarkedArrivals(arrive *record) uint32 {
	markCount, _ := slices.BinarySearchFunc(s.passages[arrive.counterNumber], passage{from: arrive}, comparePassages)
	return arrive.flowCount - uint32(markCount)
}

// listIntervals returns a list that is valid until the next call.
func (s *summarizer) listIntervals(run *anchoredRun) []markInterval {
	intervals := s.intervals[:0]
	startIndex := 0
	for index := 1; index <= run.lastIndex; index++ {
		if opening, closing := run.passages[startIndex], run.passages[index]; closing.to != nil {
			marks, sentCount := run.passages[startIndex:index], subtractCounts(closing.from.flowCount, opening.from.flowCount)
			arrivedCount := subtractCounts(s.countUnmarkedArrivals(closing.to), s.countUnmarkedArrivals(opening.to))
			intervals = append(intervals, markInterval{marks, closing, sentCount, countVanished(marks), arrivedCount - (sentCount - int64(len(marks)))})
			startIndex = index
		}
	}
	s.intervals = intervals
	return intervals
}

// checkBetweenAnchors adds run to the balance of link. Its vanished marks count as lost packets if their interval has no
// surplus, provided that the whole balance shows loss.
func (s *summarizer) checkBetweenAnchors(link *suspectLink, run *anchoredRun) {
	b := &link.balance
	b.anchorCount, b.overtakenCount = b.anchorCount+1, b.overtakenCount+s.countOvertaken(run)
	longestDelay := s.measureLongestDelay(run)
	b.hasInversion = b.hasInversion || run.hasInversion
	b.mayBeReordered = b.mayBeReordered || run.hasInversion || longestDelay > maxOrderedDelay
	// lateCount packets went missing until lateTime, and may still arrive.
	var lateCount, lateTime int64
	isPrompt := true
	for _, interval := range s.listIntervals(run) {
		if interval.marks[0].from.time > lateTime+s.evidence.GetTransitBound() {
			lateCount = 0
		}
		newSurplus := interval.surplus - lateCount
		if lateCount = max(0, -newSurplus); interval.surplus < 0 {
			lateTime = interval.closing.from.time
		}
		check := pb.MarkCheck_counts_balance
		if interval.surplus > 0 {
			check = pb.MarkCheck_marks_unchecked
		}
		for _, mark := range interval.marks {
			if mark.from.hasVanished {
				mark.from.setMarkCheck(check)
			}
		}
		missingCount := interval.vanishedCount - interval.surplus
		b.sentCount, b.vanishedCount, b.irregularCount = b.sentCount+interval.sentCount, b.vanishedCount+interval.vanishedCount, b.irregularCount+max(missingCount, -missingCount)
		b.markCount += int64(len(interval.marks))
		b.hasEvidentLoss = b.hasEvidentLoss || (interval.vanishedCount > interval.sentCount-int64(len(interval.marks)) && longestDelay <= maxEvidentDelay)
		// In a loop, or as copies, one packet makes many anchors.
		if interval.closing.packetID != interval.marks[0].packetID {
			b.anchorCount++
		}
		b.gainedCount, b.shortCount = b.gainedCount+max(0, interval.surplus), b.shortCount+max(0, -interval.surplus)
		b.hasOldLoss = b.hasOldLoss || (missingCount > 0 && interval.closing.from.time+s.evidence.GetTransitBound() <= run.getLastAnchor().from.time)
		if first, opening := link.firstLeave, interval.marks[0].from; first != nil && first.epochIndex == opening.epochIndex {
			startTime, endTime := opening.time, interval.closing.from.time
			initialDuration := max(0, min(endTime, first.time+s.evidence.GetTransitBound())-startTime)
			b.initialCount += (max(0, missingCount)*initialDuration + max(0, endTime-startTime-1)) / max(1, endTime-startTime)
		}
		// Behind a delayed anchor, a surplus may be packets that overtook it.
		if s.isSilenceReal(interval.closing.to) && s.measureDelay(interval.closing) <= maxOrderedDelay {
			b.replacedCount += max(0, min(interval.surplus, interval.vanishedCount))
			b.strippedCount += max(0, min(newSurplus, interval.vanishedCount))
		}
		// A later loss or delay, as in a stall of the receiver, must not hide what the link did before.
		isPrompt = isPrompt && s.measureDelay(interval.closing) <= maxEvidentDelay
		link.isStripping = link.isStripping || (isPrompt && b.strippedCount > 0 && computeLossProbability(b.sentCount, b.irregularCount, int(b.strippedCount)) <= maxWrongLinkProbability)
	}
	b.hasOldLoss = b.hasOldLoss || s.countMissingAfter(run.getLastAnchor()) > max(0, -run.deficit)
}

// countMissingAfter returns how many of the packets that left after anchor provably did not arrive in time.
// Later packets hide a loss, so it shows mostly on a connection that has ended.
func (s *summarizer) countMissingAfter(anchor passage) (missingCount int64) {
	received := s.log.counters.get(anchor.to.counterNumber).readings
	for _, sent := range s.log.counters.get(anchor.from.counterNumber).readings {
		sentCount := subtractCounts(sent.count, anchor.from.flowCount)
		dueTime := s.getClock(anchor.from).Latest(sent.readTime) + s.evidence.GetTransitBound() + int64(proof.LateArrivalMargin)
		if last := len(received) - 1; last >= 0 && s.getClock(anchor.to).Earliest(received[last].time) >= dueTime {
			missingCount = max(missingCount, sentCount-max(0, subtractCounts(received[last].count, anchor.to.flowCount)))
		}
	}
	return missingCount
}

// linkBalance sums the intervals of all connections on a link.
type linkBalance struct {
	sentCount, markCount, vanishedCount, anchorCount int64
	// initialCount is the packets that went missing in the first transit bound after a mark crossed the link.
	initialCount int64
	// gainedCount sums the surpluses, and shortCount the negative ones.
	gainedCount, shortCount int64
	// replacedCount counts the vanished marks for which an unmarked packet arrived, and irregularCount the packets by
	// which the two ends differ.
	replacedCount, irregularCount int64
	// strippedCount is replacedCount without the arrivals that may be late packets of an earlier interval.
	strippedCount int64
	// overtakenCount bounds the packets that changed places with a first or last anchor.
	overtakenCount int64
	// hasOldLoss is set if a packet went missing the transit bound or more before its connection was last compared.
	// hasEvidentLoss is set if more marks vanished between two prompt anchors than unmarked packets were sent.
	hasOldLoss, hasEvidentLoss, hasInversion, mayBeReordered bool
}

// showsLoss reports whether the link loses packets. One that only strips marks and delays packets is short of some while
// they are under way, but gains as many when they arrive. It takes many anchors to be sure of seeing that, unless there
// are few unmarked packets to delay.
func (b *linkBalance) showsLoss() bool {
	missingCount := b.vanishedCount + b.shortCount - b.gainedCount
	hasManyAnchors, netCount := b.anchorCount >= minAnchorCount, missingCount-b.overtakenCount
	if !hasManyAnchors {
		netCount -= b.initialCount
	}
	if netCount > 0 && (hasManyAnchors || b.gainedCount == 0) && netCount*netCount >= minDeviationCount*minDeviationCount*max(netCount, b.shortCount+b.gainedCount) {
		return b.explainsMarks()
	}
	return b.gainedCount == 0 && (hasManyAnchors || b.sentCount < 2*b.markCount) &&
		((b.hasOldLoss && (hasManyAnchors || b.shortCount == 0 || !b.mayBeReordered)) || b.hasEvidentLoss || (hasManyAnchors && b.vanishedCount > 0 && !b.mayBeReordered))
}

// explainsMarks reports whether a link that loses packets has lost the marks too. It may strip some if fewer packets than
// marks are missing, or if its gains come mostly where marks vanished.
func (b *linkBalance) explainsMarks() bool {
	return b.vanishedCount == 0 || (10*(b.vanishedCount+b.shortCount-b.gainedCount) >= 9*b.vanishedCount && 2*b.replacedCount <= b.gainedCount+b.vanishedCount/5)
}

// showsStripping reports whether the link is too regular to have lost those marks, and copied or reordered a packet for each.
func (b *linkBalance) showsStripping() bool {
	limit := maxCoincidenceProbability
	if b.anchorCount < minAnchorCount {
		// So few may all have escaped a link's copies and delays.
		limit *= maxCoincidenceProbability
	}
	return !b.mayBeReordered && computeLossProbability(b.sentCount, b.irregularCount, int(b.strippedCount)) <= limit
}
