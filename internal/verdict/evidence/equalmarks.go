package evidence

import (
	"cmp"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// One trace may give the compact mark to several equal packets: a retransmission, or a stream with a constant payload. No
// receiver can tell them apart, and neither can the tenant. This file matches their arrivals to their leaves one to one, so the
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

// matchEqualMarks corrects the packet IDs of the joined visits, one hop after the other.
func (l *Log) matchEqualMarks() {
	if !l.join.hasEqualMarks {
		return
	}
	var maxHopIndex uint32
	for _, traits := range l.traits {
		maxHopIndex = max(maxHopIndex, traits.getHopIndex())
	}
	for hopIndex := range maxHopIndex {
		for _, packets := range l.collectEqualPackets(hopIndex) {
			l.matchByPeer(packets)
		}
		for _, run := range l.runs {
			for index := range run.records {
				if held := &run.records[index]; held.visitNumber != 0 && l.traits[held.eventIndex].getHopIndex() == hopIndex+1 {
					visit := l.epochs[run.epochIndex].visits.joined[held.visitNumber]
					held.packetID, held.isInterchangeable = visit.packetID, visit.isInterchangeable
				}
			}
		}
	}
}

// collectEqualPackets returns the compact leaves with hopIndex, and the arrivals that have joined them.
func (l *Log) collectEqualPackets(hopIndex uint32) map[linkKey]equalPackets {
	byKey := map[linkKey]equalPackets{}
	for _, run := range l.runs {
		epoch := l.epochs[run.epochIndex]
		for index := range run.records {
			held := &run.records[index]
			event := l.events[held.eventIndex]
			isLeave := event.GetHasCompactMark() && event.GetHopIndex() == hopIndex
			isArrival := held.visitNumber != 0 && event.GetKind() == pb.EventKind_arrive && event.GetHopIndex() == hopIndex+1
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
	return byKey
}

// matchByPeer matches the leaves to each switch with the arrivals there. A switch to which none was sent has taken over the
// address of the first.
func (l *Log) matchByPeer(packets equalPackets) {
	if len(packets.leaves) == 0 {
		return
	}
	compareTimes := func(left, right timedRecord) int { return cmp.Compare(left.estimate, right.estimate) }
	slices.SortStableFunc(packets.leaves, compareTimes)
	slices.SortStableFunc(packets.arrivals, compareTimes)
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
		indexes, isCertain := matchInOrder(leaves, arrivals)
		for index, arrival := range arrivals {
			leave, visit := leaves[indexes[index]], arrival.epoch.visits.joined[arrival.visitNumber]
			visit.packetID, visit.isInterchangeable = leave.packetID, leave.isInterchangeable || !isCertain
			arrival.epoch.visits.joined[arrival.visitNumber] = visit
		}
	}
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
