package evidence

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Fingerprints prove that marked packets were lost, but not that the link would have lost them without their marks. A
// middlebox may refuse the option, or the MTU may have fallen. From then on no mark crosses, and the other packets do.

// doubtFinalLoss withdraws the proofs of link if no marked packet got through after the first was lost, and nothing shows
// that it loses unmarked packets too.
func (s *summarizer) doubtFinalLoss(link *suspectLink) {
	hasRecovered := slices.ContainsFunc(link.vanished, func(mark passage) bool { return mark.packetID < link.lastCrossedID })
	if hasRecovered || link.hasCheck(pb.MarkCheck_marks_stripped) || (link.hasCheck(pb.MarkCheck_nothing_arrived) && !s.carriesOnlyUnmarked(link)) {
		return
	}
	if !slices.ContainsFunc(link.vanished, func(mark passage) bool { return mark.from.isProvenLost() }) || s.losesUnmarkedPackets(link) {
		return
	}
	for _, mark := range link.vanished {
		if mark.from.isProvenLost() {
			mark.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
		}
	}
}

// losesUnmarkedPackets reports whether the counts of link miss a packet that no trace has marked. The marks of a competing trace
// are among the flow's other packets, unless the sender counts all marks or the samplers bound their number.
func (s *summarizer) losesUnmarkedPackets(link *suspectLink) bool {
	if !s.hasCompetingTrace() {
		return s.missesUnmarkedAfterAnchor(link) || s.missesUnmarkedByRequest(link)
	}
	last := link.vanished[len(link.vanished)-1]
	sender, counterID := s.log.epochs[last.from.epochIndex], s.getRequestedCounterID(last)
	var sent []countPoint
	for _, value := range sender.requestedReadings {
		if value.isOf(link.receiverID, true, counterID) && value.MarkedCount != nil {
			sent = append(sent, newCountPoint(sender.clock, value.GetReadTime(), value.latestReadTime, int64(value.GetPacketCount()-value.GetMarkedCount())))
		}
	}
	if s.missesSentPackets(link, counterID, sent, func(_, _ countPoint) int64 { return 0 }) {
		return true
	}
	alteredCount, isKnown := s.countAllAlteredPackets(link.direction)
	// A sampler sees the competitors' marks only while it is open, which it was until the last mark.
	whileOpen := slices.DeleteFunc(slices.Clone(s.listRequestedCounts(sender, link.receiverID, true, counterID)), func(point countPoint) bool {
		return point.latest > s.findVisitStart(last)
	})
	return isKnown && slices.ContainsFunc([][]countPoint{whileOpen, s.listCountsAtMarks(link)}, func(sent []countPoint) bool {
		return s.missesSentPackets(link, counterID, sent, func(_, _ countPoint) int64 { return alteredCount })
	})
}

// countAllAlteredPackets returns the matches of the samplers of direction that any trace has marked, with their siblings. It is unknown
// if a watermark precedes a mark, if an origin is in no watermark, or if a sampler with competitors reports none of their marks, as that
// of a datapath without an offload never does.
func (s *summarizer) countAllAlteredPackets(direction pb.Direction) (count int64, isKnown bool) {
	isCounted := make([]bool, len(s.evidence.GetOrigins()))
	for _, epoch := range s.log.epochs {
		if epoch.Watermark().GetTime() < epoch.lastMarkTime {
			return 0, false
		}
		for _, sampler := range epoch.Watermark().GetSamplers() {
			if index := sampler.GetSamplerId(); index < uint64(len(isCounted)) && s.evidence.Origins[index].GetDirection() == direction {
				if sampler.GetCompetingTraceCount() > 0 && sampler.GetSiblingCount() == 0 {
					return 0, false
				}
				isCounted[index] = true
				count += int64(sampler.GetMarkedCount()) + int64(sampler.GetSiblingCount())
			}
		}
	}
	for index, origin := range s.evidence.GetOrigins() {
		if origin.GetDirection() == direction && !isCounted[index] {
			return 0, false
		}
	}
	return count, count > 0
}

// listCountsAtMarks returns the sender's flow counts at some of the vanished marks of link that share the counter of the last one.
func (s *summarizer) listCountsAtMarks(link *suspectLink) (points []countPoint) {
	const maxPointCount = 16
	last := link.vanished[len(link.vanished)-1]
	// The flow counter has packets that a filtered counter of the receiver leaves out.
	if link.isFiltered || last.from.counterNumber == 0 {
		return nil
	}
	marks := slices.DeleteFunc(slices.Clone(link.vanished), func(mark passage) bool { return mark.from.counterNumber != last.from.counterNumber })
	for chunk := range slices.Chunk(marks, len(marks)/maxPointCount+1) {
		mark := chunk[len(chunk)-1]
		points = append(points, countPoint{s.findVisitStart(mark), s.getLeaveTime(mark.from), subtractCounts(mark.from.flowCount, marks[0].from.flowCount)})
	}
	return points
}

// carriesOnlyUnmarked reports whether no mark has ever crossed link, and packets of the flow have arrived since the first was sent.
// A receiver that counted nothing while every packet was marked then does not show a dead link.
func (s *summarizer) carriesOnlyUnmarked(link *suspectLink) bool {
	if link.lastCrossedID >= 0 || s.evidence.GetProbe() {
		return false
	}
	first := link.vanished[0]
	return slices.ContainsFunc(s.log.epochs, func(receiver *Epoch) bool {
		if receiver.facts.GetSwitchId() != link.receiverID {
			return false
		}
		var earlierCount int64
		for _, point := range s.listRequestedCounts(receiver, link.senderID, false, s.getRequestedCounterID(first)) {
			if point.earliest <= s.getLeaveTime(first.from) {
				earlierCount = point.count
			} else if point.count > earlierCount {
				return true
			}
		}
		return false
	})
}

// missesUnmarkedAfterAnchor reports whether the receiver of link missed more packets of a connection than its marks, from
// the last mark that crossed to one that vanished.
func (s *summarizer) missesUnmarkedAfterAnchor(link *suspectLink) bool {
	for _, passages := range s.passages {
		// Only some passages of a counter are on the link if a standby has taken over the address.
		if !slices.ContainsFunc(passages, func(mark passage) bool { return s.isOnLink(mark.from, link) }) || s.getDirection(passages[0].packetID) != link.direction {
			continue
		}
		tailIndex := len(passages)
		for tailIndex > 0 && passages[tailIndex-1].to == nil {
			tailIndex--
		}
		if tailIndex == 0 {
			continue
		}
		anchor := passages[tailIndex-1]
		readings, clock := s.log.counters.get(anchor.to.counterNumber).readings, s.getClock(anchor.to)
		var alteredCount int64
		for _, mark := range passages[tailIndex:] {
			alteredCount += s.countAlteredPackets(mark)
			dueTime := s.getLeaveTime(mark.from) + s.evidence.GetTransitBound()
			index := slices.IndexFunc(readings, func(value reading) bool { return clock.Earliest(value.time) >= dueTime })
			if index >= 0 && subtractCounts(mark.from.flowCount, anchor.from.flowCount)-subtractCounts(readings[index].count, anchor.to.flowCount) > alteredCount {
				return true
			}
		}
	}
	return false
}

// missesUnmarkedByRequest reports whether the requested counters of link miss more packets than its marks between two readings.
func (s *summarizer) missesUnmarkedByRequest(link *suspectLink) bool {
	last := link.vanished[len(link.vanished)-1]
	counterID := s.getRequestedCounterID(last)
	sender := s.log.epochs[last.from.epochIndex]
	sent, hasMarks := s.listRequestedCounts(sender, link.receiverID, true, counterID), true
	if s.isLinkCounterShared(link) && sender.countsMarks() {
		// The receiver leaves out the 16-byte marks of other flows' traces.
		sent, hasMarks = sender.listUnmarkedCounts(link.receiverID, counterID), s.hasCompactMark(last)
	}
	return s.missesSentPackets(link, counterID, sent, func(start, end countPoint) int64 {
		if !hasMarks {
			return 0
		}
		return s.countMarksBetween(link, start, end)
	})
}

// missesSentPackets reports whether the receiver's counter with counterID misses more of sent between two of its points
// than countAltered allows for marks.
func (s *summarizer) missesSentPackets(link *suspectLink, counterID uint32, sent []countPoint, countAltered func(start, end countPoint) int64) bool {
	return slices.ContainsFunc(s.log.epochs, func(receiver *Epoch) bool {
		if receiver.facts.GetSwitchId() != link.receiverID || receiver.mayLackArrivals() {
			return false
		}
		received := s.listRequestedCounts(receiver, link.senderID, false, counterID)
		for startIndex, start := range sent {
			beforeIndex := slices.IndexFunc(received, func(point countPoint) bool { return point.latest > start.earliest }) - 1
			for _, end := range sent[startIndex+1:] {
				afterIndex := slices.IndexFunc(received, func(point countPoint) bool { return point.earliest >= end.latest+s.evidence.GetTransitBound() })
				if beforeIndex < 0 || afterIndex < 0 {
					continue
				}
				missingCount := end.count - start.count - (received[afterIndex].count - received[beforeIndex].count)
				if missingCount > 0 && missingCount > countAltered(start, end) {
					return true
				}
			}
		}
		return false
	})
}

// countAlteredPackets returns the number of packets whose outer headers the sender of mark has changed for it.
func (s *summarizer) countAlteredPackets(mark passage) int64 {
	return 1 + int64(s.log.events[mark.from.loggedEventIndex].GetSiblingCount())
}

// countMarksBetween returns how many vanished marks of link, with their siblings, the sender may have counted after start and until end.
func (s *summarizer) countMarksBetween(link *suspectLink, start, end countPoint) (count int64) {
	for _, mark := range link.vanished {
		if s.getLeaveTime(mark.from) >= start.earliest && s.findVisitStart(mark) <= end.latest {
			count += s.countAlteredPackets(mark)
		}
	}
	return count
}
