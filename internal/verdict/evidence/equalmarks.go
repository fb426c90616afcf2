package evidence

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// One trace may give the compact mark to several equal packets: a retransmission, a stream with a constant payload, or one
// packet in a loop. No receiver can tell them apart, and neither can the tenant. This file matches their arrivals to their leaves one to one, so the
// number of those that vanished is exact. Order and time decide which of them did.

// noLeave is the leave index of an arrival that no known leave can have caused.
const noLeave = -1

// timedRecord is a record of the log with the bounds of its time on the collector's clock.
type timedRecord struct {
	*storedRecord
	epoch *Epoch
	timeRange
	// minArrivalTime is set on a leave. No arrival of it, or of a later equal leave, is earlier.
	minArrivalTime int64
	// An arrival has waited in its hop for a time between these two.
	minReceiveDelay, maxReceiveDelay int64
}

// setReceiveDelays sets the delays of r to those that arrive discloses.
func (r *timedRecord) setReceiveDelays(arrive *pb.Event) {
	if r.maxReceiveDelay = computeMaxReceiveDelay(arrive); r.maxReceiveDelay != fact.DistantFuture {
		r.minReceiveDelay = r.maxReceiveDelay / 2
	}
}

// getLatestReachTime returns a time at which the arrival r had reached its hop.
func (r timedRecord) getLatestReachTime() int64 { return r.end - r.minReceiveDelay }

func (r timedRecord) getEstimate() int64 { return r.start + (r.end-r.start)/2 }

func (r timedRecord) measureDistance(other timedRecord) int64 {
	return max(r.getEstimate()-other.getEstimate(), other.getEstimate()-r.getEstimate())
}

func (r timedRecord) getVisitID() visitID { return visitID{r.epoch, r.visitNumber} }

// mayFollow reports whether the clocks allow that the arrival r is of leave.
func (r timedRecord) mayFollow(leave timedRecord) bool {
	return r.getLatestReachTime() >= leave.minArrivalTime
}

// equalMarksKey identifies the packets with one linkKey that were sent to peer.
type equalMarksKey struct {
	linkKey
	peer string
}

// markedLink is the leaves of one equalMarksKey and hop limit, and the arrivals that have joined them. Both are ordered by time.
type markedLink struct {
	key              equalMarksKey
	leaves, arrivals []timedRecord
	// leaveIndexes has the index of the leave of each arrival, or noLeave.
	leaveIndexes []int
	// isCertain is false if the times do not show which leaves have no arrival.
	isCertain bool
	// The first knownLeaveCount leaves are known to have a packet ID.
	knownLeaveCount int
	// successors are the links on which the packets of arrivals left.
	successors []*markedLink
}

// matchInOrder returns the index of the leave of each arrival. As many leaves as the clocks allow get one, in order, and with the
// least sum of distances in time. The remaining arrivals are duplicates.
func matchInOrder(leaves, arrivals []timedRecord) (indexes []int, isCertain bool) {
	indexes, isCertain = make([]int, len(arrivals)), true
	var choices []leaveChoice
	for index, arrival := range arrivals {
		nearest, isClear := findNearestLeave(leaves, arrival)
		if indexes[index], isCertain = nearest, isCertain && isClear; len(choices) < len(leaves) && arrival.mayFollow(leaves[len(choices)]) {
			choices = append(choices, leaveChoice{arrivalIndex: index, minIndex: nearest, maxIndex: nearest})
		}
	}
	isForced := len(leaves) == 1 || (len(choices) == len(leaves) && len(choices) == len(arrivals))
	// The first copies of a duplicated packet must not take the leaves that have arrivals of their own.
	if countMatchedLeaves(indexes) == len(choices) {
		return indexes, isCertain || isForced
	}
	// Arrivals with the same nearest leave displace each other. The best result lies between moving all of them back and all forward.
	for index := range choices {
		front, back := &choices[index], &choices[len(choices)-1-index]
		if index > 0 {
			front.maxIndex, back.minIndex = max(front.maxIndex, choices[index-1].maxIndex+1), min(back.minIndex, choices[len(choices)-index].minIndex-1)
		}
		front.maxIndex, back.minIndex = min(front.maxIndex, len(leaves)-len(choices)+index), max(back.minIndex, len(choices)-1-index)
	}
	previous := &leaveChoice{minIndex: noLeave, maxIndex: noLeave, costs: []int64{0}}
	for index := range choices {
		choices[index].computeCosts(leaves, arrivals[choices[index].arrivalIndex], previous)
		previous = &choices[index]
	}
	nextIndex := len(leaves)
	for _, choice := range slices.Backward(choices) {
		nextIndex = choice.minIndex + slices.Index(choice.costs, choice.getCostBefore(nextIndex))
		isCertain = isCertain && indexes[choice.arrivalIndex] == nextIndex
		indexes[choice.arrivalIndex] = nextIndex
	}
	return indexes, isCertain || isForced
}

// countMatchedLeaves returns the number of distinct leaves among indexes.
func countMatchedLeaves(indexes []int) int {
	return len(slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(indexes))), func(index int) bool { return index == noLeave }))
}

// leaveChoice is the leaves from minIndex to maxIndex, of which the arrival at arrivalIndex gets one.
type leaveChoice struct {
	arrivalIndex, minIndex, maxIndex int
	// costs has, for each of them, the least sum of distances up to this arrival if it gets that leave or an earlier one.
	costs []int64
}

// getCostBefore returns the least sum of distances if the arrival of c gets a leave before leaveIndex, which is above minIndex.
func (c *leaveChoice) getCostBefore(leaveIndex int) int64 {
	return c.costs[min(leaveIndex-1, c.maxIndex)-c.minIndex]
}

func (c *leaveChoice) computeCosts(leaves []timedRecord, arrival timedRecord, previous *leaveChoice) {
	cost := fact.DistantFuture
	for index := c.minIndex; index <= c.maxIndex; index++ {
		if arrival.mayFollow(leaves[index]) {
			cost = min(cost, previous.getCostBefore(index)+arrival.measureDistance(leaves[index]))
		}
		c.costs = append(c.costs, cost)
	}
}

// findNearestLeave returns the index of the leave that arrival may follow and that is nearest to it in time, or noLeave.
// isClear is set if the clocks allow no other.
func findNearestLeave(leaves []timedRecord, arrival timedRecord) (nearest int, isClear bool) {
	possibleCount, _ := slices.BinarySearchFunc(leaves, arrival.getLatestReachTime()+1, func(leave timedRecord, target int64) int { return cmp.Compare(leave.minArrivalTime, target) })
	if leaves = leaves[:possibleCount]; len(leaves) == 0 {
		return noLeave, true
	}
	after, _ := slices.BinarySearchFunc(leaves, arrival.getEstimate(), func(leave timedRecord, target int64) int { return cmp.Compare(leave.getEstimate(), target) })
	measureDistance := func(index int) int64 { return arrival.measureDistance(leaves[index]) }
	nearest = min(after, len(leaves)-1)
	if nearest > 0 && measureDistance(nearest-1) < measureDistance(nearest) {
		nearest--
	}
	bound := 2*measureDistance(nearest) + arrival.end - arrival.start + leaves[nearest].end - leaves[nearest].start
	return nearest, (nearest == 0 || measureDistance(nearest-1) > bound) && (nearest == len(leaves)-1 || measureDistance(nearest+1) > bound)
}

// leaveSpan is the equal marks that may have vanished in place of one of them.
type leaveSpan struct {
	// firstTime and lastTime are those of their leaves, on the sender's clock. startTime is the result of findVisitStart for the first.
	firstTime, lastTime, startTime int64
}

// findLeaveSpan returns the span of mark, which vanished. At least as many marks vanished in it as the matching says, because
// each arrival that it gave to an earlier leave precedes the span.
func (s *summarizer) findLeaveSpan(mark passage) leaveSpan {
	own := leaveSpan{mark.from.time, mark.from.time, s.findVisitStart(mark)}
	if !s.log.join.hasEqualMarks {
		return own
	}
	key := s.log.makeLinkKey(s.getLoggingSwitchID(mark.from), mark.from.flowIndex, mark.from.fingerprint)
	for _, link := range s.log.join.links[equalMarksKey{key, s.getAddressedID(mark.from)}] {
		if len(link.arrivals) > 0 && slices.ContainsFunc(link.leaves, func(leave timedRecord) bool {
			return leave.time == mark.from.time && int(leave.packetID) == mark.packetID
		}) {
			return link.widenSpan(own, mark.from.epochIndex)
		}
	}
	return own
}

// widenSpan returns the span of the leave of own, which the epoch with epochIndex has logged.
func (l *markedLink) widenSpan(own leaveSpan, epochIndex uint16) leaveSpan {
	leaveTime := own.firstTime
	minArrivalTime, arrivalIndex := fact.DistantFuture, len(l.arrivals)-1
	for index, leave := range slices.Backward(l.leaves) {
		if leave.epoch.index != epochIndex {
			continue
		}
		for arrivalIndex >= 0 && l.leaveIndexes[arrivalIndex] > index {
			arrivalIndex--
		}
		if leave.time < leaveTime && (arrivalIndex < 0 || l.arrivals[arrivalIndex].end < minArrivalTime) {
			break
		}
		own.firstTime, own.lastTime, minArrivalTime = min(own.firstTime, leave.time), max(own.lastTime, leave.time), leave.minArrivalTime
		if leave.time < leaveTime {
			own.startTime = min(own.startTime, minArrivalTime)
		}
	}
	return own
}

// awaitEqualMarks keeps each mark of link from counting as lost while a later equal one may be under way. All those in between
// may be late instead, each by the time to the next.
func (s *summarizer) awaitEqualMarks(link *suspectLink) {
	if !s.log.join.hasEqualMarks {
		return
	}
	receiver := s.log.FindEpoch(link.receiverID, s.findHop(link.receiverID).GetCurrentEpoch())
	dueTimes := map[linkKey]int64{}
	for _, vanished := range link.vanished {
		key := s.log.makeLinkKey(link.senderID, vanished.from.flowIndex, vanished.from.fingerprint)
		leaves := s.log.findLeaves(key)
		if !vanished.from.isProvenLost() || len(leaves) < 2 || !hasArrival(leaves) {
			continue
		}
		if _, isKnown := dueTimes[key]; !isKnown {
			dueTimes[key] = s.log.findLastLeaveTime(leaves) + s.getMaxDelay()
		}
		switch {
		case receiver == nil || receiver.clock.Latest(receiver.facts.GetArmedSince()) > s.log.findLeaveTime(leaves[0]).start:
			// An earlier epoch may have had some of the arrivals.
			vanished.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
		case !receiver.hasWatermarkBounds || receiver.watermarkBounds.start < dueTimes[key]:
			vanished.from.setMarkCheck(pb.MarkCheck_fingerprint_awaited)
			receiver.queries.dueTime = max(receiver.queries.dueTime, dueTimes[key])
		}
	}
}

func (l *Log) findLastLeaveTime(leaves []*compactLeave) int64 {
	lastTime := fact.DistantPast
	for _, leave := range leaves {
		lastTime = max(lastTime, l.findLeaveTime(leave).end)
	}
	return lastTime
}
