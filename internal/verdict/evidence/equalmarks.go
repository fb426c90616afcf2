package evidence

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// One trace may give the compact mark to several equal packets: a retransmission, a stream with a constant payload, or one
// packet in a loop. No receiver can tell them apart, and neither can the tenant. This file matches their arrivals to their leaves one to one, so the
// number of those that vanished is exact. Order and time decide which of them did.

// timedRecord is a record of the log with its estimated time on the collector's clock.
type timedRecord struct {
	*storedRecord
	epoch *Epoch
	// uncertainty is the width of the bounds on estimate.
	estimate, uncertainty int64
}

// equalPackets is the records of one linkKey at both ends of the links from its sender.
type equalPackets struct{ leaves, arrivals []timedRecord }

// matchFunction returns the index of the leave of each arrival, and whether no other would do. Both lists are ordered by time.
type matchFunction func(leaves, arrivals []timedRecord) (indexes []int, isCertain bool)

// visitID identifies a joined visit.
type visitID struct {
	epoch  *Epoch
	number mark.PacketID
}

// visitMatch is the leave that the arrival of a visit is matched to.
type visitMatch struct {
	leave                  timedRecord
	isCertain              bool
	isVisiting, isResolved bool
}

// matchEqualMarks corrects the packet IDs and hop indexes of the joined visits.
func (l *Log) matchEqualMarks() {
	if !l.join.hasEqualMarks {
		return
	}
	byKey := l.collectEqualPackets()
	// A packet in a loop passes a link again sooner than the clocks can tell, and the times may then make an arrival follow its own leave.
	for _, match := range []matchFunction{matchInOrder, matchByPosition} {
		matches := map[visitID]*visitMatch{}
		for _, packets := range byKey {
			l.matchByPeer(packets, match, matches)
		}
		l.join.hasCycle = false
		for _, run := range l.runs {
			for index := range run.records {
				l.resolveVisit(visitID{l.epochs[run.epochIndex], run.records[index].visitNumber}, matches)
			}
		}
		if !l.join.hasCycle {
			break
		}
	}
	for _, run := range l.runs {
		for index := range run.records {
			if held := &run.records[index]; held.visitNumber != 0 {
				l.relabelRecord(held, l.epochs[run.epochIndex].visits.joined[held.visitNumber])
			}
		}
	}
}

// relabelRecord gives held the packet ID and the hop index of visit.
func (l *Log) relabelRecord(held *storedRecord, visit joinedVisit) {
	held.packetID, held.isInterchangeable = visit.packetID, visit.isInterchangeable
	if event := l.events[held.eventIndex]; event.GetHopIndex() != visit.hopIndex {
		if len(l.events)+2 > maxTableSize {
			l.join.hasStaleHopIndexes = true
			return
		}
		event = proto.CloneOf(event)
		event.HopIndex = visit.hopIndex
		held.eventIndex = l.internEvent(event)
	}
}

// resolveVisit derives the packet ID and the hop index of a visit from its matched leave, and first those of that leave's visit.
func (l *Log) resolveVisit(id visitID, matches map[visitID]*visitMatch) {
	match := matches[id]
	if match == nil || match.isResolved {
		return
	}
	if match.isVisiting {
		l.join.hasCycle = true
		return
	}
	match.isVisiting = true
	leave := match.leave
	previous := joinedVisit{packetID: leave.packetID, hopIndex: l.traits[leave.eventIndex].getHopIndex()}
	if leave.visitNumber != 0 {
		l.resolveVisit(visitID{leave.epoch, leave.visitNumber}, matches)
		previous = leave.epoch.visits.joined[leave.visitNumber]
	}
	visit := id.epoch.visits.joined[id.number]
	visit.packetID, visit.hopIndex = previous.packetID, min(previous.hopIndex+1, mark.MaxHopIndex)
	visit.isInterchangeable = previous.isInterchangeable || !match.isCertain
	id.epoch.visits.joined[id.number], match.isResolved = visit, true
}

// collectEqualPackets returns the compact leaves, and the arrivals that have joined them, ordered by time.
func (l *Log) collectEqualPackets() map[linkKey]equalPackets {
	byKey := map[linkKey]equalPackets{}
	for _, run := range l.runs {
		epoch := l.epochs[run.epochIndex]
		for index := range run.records {
			held := &run.records[index]
			event := l.events[held.eventIndex]
			isLeave, isArrival := event.GetHasCompactMark(), held.visitNumber != 0 && event.GetKind() == pb.EventKind_arrive
			if (!isLeave && !isArrival) || !epoch.clock.IsKnown() {
				continue
			}
			earliest, latest := epoch.clock.Earliest(held.time), epoch.clock.Latest(held.time)
			timed, key := timedRecord{held, epoch, (earliest + latest) / 2, latest - earliest}, l.makeLinkKey(event.GetPeer(), held.flowIndex, held.fingerprint)
			if isLeave {
				key.senderID = epoch.facts.GetSwitchId()
			}
			packets := byKey[key]
			if isLeave {
				packets.leaves = append(packets.leaves, timed)
			} else {
				packets.arrivals = append(packets.arrivals, timed)
			}
			byKey[key] = packets
		}
	}
	compareTimes := func(left, right timedRecord) int {
		return cmp.Or(cmp.Compare(left.estimate, right.estimate), cmp.Compare(left.visitNumber, right.visitNumber))
	}
	for _, packets := range byKey {
		slices.SortStableFunc(packets.leaves, compareTimes)
		slices.SortStableFunc(packets.arrivals, compareTimes)
	}
	return byKey
}

// matchByPeer adds to matches the arrivals at each switch, matched with the leaves to it. A switch to which none was sent has taken
// over the address of the first.
func (l *Log) matchByPeer(packets equalPackets, match matchFunction, matches map[visitID]*visitMatch) {
	if len(packets.leaves) == 0 {
		return
	}
	leavesByPeer, arrivalsByPeer := map[string][]timedRecord{}, map[string][]timedRecord{}
	for _, leave := range packets.leaves {
		peer := l.events[leave.eventIndex].GetPeer()
		leavesByPeer[peer] = append(leavesByPeer[peer], leave)
	}
	for _, arrival := range packets.arrivals {
		peer := arrival.epoch.facts.GetSwitchId()
		if leavesByPeer[peer] == nil {
			peer = l.events[packets.leaves[0].eventIndex].GetPeer()
		}
		arrivalsByPeer[peer] = append(arrivalsByPeer[peer], arrival)
	}
	for peer, arrivals := range arrivalsByPeer {
		leaves := leavesByPeer[peer]
		indexes, isCertain := match(leaves, arrivals)
		for index, arrival := range arrivals {
			matches[visitID{arrival.epoch, arrival.visitNumber}] = &visitMatch{leave: leaves[indexes[index]], isCertain: isCertain}
		}
	}
}

// matchByPosition gives the first arrival the first leave, and so on. Unless records are missing, no arrival then precedes its leave.
func matchByPosition(leaves, arrivals []timedRecord) (indexes []int, isCertain bool) {
	indexes = make([]int, len(arrivals))
	for index := range indexes {
		indexes[index] = min(index, len(leaves)-1)
	}
	return indexes, len(arrivals) == len(leaves) || len(leaves) == 1
}

// matchInOrder returns the index of the leave of each arrival. Both lists are ordered by time, and the result keeps that order.
// Each arrival gets the nearest leave that the others can spare. Arrivals beyond the number of leaves are duplicates.
// isCertain is false if the times do not show which leaves have no arrival.
func matchInOrder(leaves, arrivals []timedRecord) (indexes []int, isCertain bool) {
	indexes, isCertain = make([]int, len(arrivals)), true
	nextIndex := len(leaves)
	for index, arrival := range slices.Backward(arrivals) {
		nearest, isClear := findNearestLeave(leaves, arrival)
		if len(arrivals) > len(leaves) {
			nextIndex = nearest + 1
		}
		indexes[index] = min(nearest, nextIndex-1)
		if len(arrivals) <= len(leaves) {
			indexes[index] = max(indexes[index], index)
		}
		nextIndex, isCertain = indexes[index], isCertain && isClear && indexes[index] == nearest
	}
	if len(arrivals) > len(leaves) {
		coverAllLeaves(indexes, len(leaves))
	}
	return indexes, isCertain || len(arrivals) == len(leaves) || len(leaves) == 1
}

// coverAllLeaves changes the ascending indexes, of which there are more than leaveCount, so that they skip no leave.
func coverAllLeaves(indexes []int, leaveCount int) {
	previous := -1
	for index := range indexes {
		remainingCount := len(indexes) - index
		indexes[index] = max(min(indexes[index], previous+1), leaveCount-remainingCount, previous)
		previous = indexes[index]
	}
}

// findNearestLeave returns the index of the leave that is nearest to arrival in time, and whether the clocks allow no other.
func findNearestLeave(leaves []timedRecord, arrival timedRecord) (nearest int, isClear bool) {
	after, _ := slices.BinarySearchFunc(leaves, arrival.estimate, func(leave timedRecord, target int64) int { return cmp.Compare(leave.estimate, target) })
	measureDistance := func(index int) int64 {
		return max(leaves[index].estimate-arrival.estimate, arrival.estimate-leaves[index].estimate)
	}
	nearest = min(after, len(leaves)-1)
	if nearest > 0 && measureDistance(nearest-1) < measureDistance(nearest) {
		nearest--
	}
	bound := 2*measureDistance(nearest) + arrival.uncertainty + leaves[nearest].uncertainty
	return nearest, (nearest == 0 || measureDistance(nearest-1) > bound) && (nearest == len(leaves)-1 || measureDistance(nearest+1) > bound)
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
		leaves := s.log.join.leaves[key]
		if !vanished.from.isProvenLost() || leaves == nil || len(leaves.list) < 2 || !leaves.hasArrival {
			continue
		}
		if _, isKnown := dueTimes[key]; !isKnown {
			dueTimes[key] = findLastLeaveTime(leaves.list) + s.getMaxDelay()
		}
		switch {
		case receiver == nil || receiver.clock.Latest(receiver.facts.GetArmedSince()) > leaves.list[0].findEarliestTime():
			// An earlier epoch may have had some of the arrivals.
			vanished.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
		case !receiver.hasWatermarkBounds || receiver.watermarkBounds.start < dueTimes[key]:
			vanished.from.setMarkCheck(pb.MarkCheck_fingerprint_awaited)
			receiver.queries.dueTime = max(receiver.queries.dueTime, dueTimes[key])
		}
	}
}

func findLastLeaveTime(leaves []compactLeave) int64 {
	lastTime := leaves[0].epoch.clock.Latest(leaves[0].time)
	for _, leave := range leaves {
		lastTime = max(lastTime, leave.epoch.clock.Latest(leave.time))
	}
	return lastTime
}

func (c compactLeave) findEarliestTime() int64 { return c.epoch.clock.Earliest(c.time) }
