package evidence

import (
	"cmp"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A link may drop packets because of their mark: its MTU has no room for it, or a device refuses the option. Tracing then
// causes the loss, so marking must stop, and the link must not be named.

// A link loses only marked packets if ordinary loss would spare the others with at most maxLossProbability.
const maxLossProbability = 1e-7

// minMarkedLossCount marks vanish in a row with less than maxLossProbability on a link that delivers three packets in four.
const minMarkedLossCount = 12

// findMarkedLoss sets only_marked_lost on the marks that vanished on each link which loses no other packets. The marks of
// a filter, and probes, are no fair sample of the counted packets.
func (s *summarizer) findMarkedLoss(links []*suspectLink) {
	if s.evidence.GetProbe() {
		return
	}
	for _, link := range links {
		if link.isFiltered || len(link.vanished) < minMarkedLossCount || link.hasCheck(pb.MarkCheck_marks_stripped) {
			continue
		}
		if (link.lastCrossedID < 0 && s.showsMarkedLossByRequest(link)) || s.showsMarkedLossByAnchors(link) {
			link.setMarkChecks(pb.MarkCheck_only_marked_lost)
		}
	}
}

// showsMarkedLossByAnchors reports whether the packets that went missing between the marks that crossed link are exactly
// the marks that vanished, and too many of them for chance.
func (s *summarizer) showsMarkedLossByAnchors(link *suspectLink) bool {
	probability, vanishedCount := 1.0, int64(0)
	for number, passages := range s.passages {
		if len(passages) == 0 || !s.isOnLink(passages[0].from, link) || s.getDirection(passages[0].packetID) != link.direction {
			continue
		}
		for _, run := range s.listCopyRuns(uint16(number)) {
			between := run.passages[1 : run.lastIndex+1]
			if run.showsReordering() || run.deficit != countVanished(between) {
				return false
			}
			vanishedCount += run.deficit
			startIndex := 0
			for index, current := range run.passages[:run.lastIndex+1] {
				if current.to != nil {
					probability, startIndex = probability*computeSparingProbability(run.passages[startIndex:index+1]), index
				}
			}
		}
	}
	return vanishedCount >= minMarkedLossCount && probability <= maxLossProbability
}

// listCopyRuns divides the marks that left at one counter into runs. A mark of which no copy is missing is an anchor.
// The runs are valid until the next call.
func (s *summarizer) listCopyRuns(counterNumber uint16) []anchoredRun {
	s.copyPassages = append(s.copyPassages[:0], s.passages[counterNumber]...)
	for index := range s.copyPassages {
		s.copyPassages[index].to = s.copyPassages[index].anyCopy
	}
	return splitRuns(s.copyPassages)
}

// computeSparingProbability returns the probability that loss takes the marks between two anchors, the first and the last
// of interval, and no other packet. One outage takes a whole run of marks, so only unmarked packets among them make that
// unlikely, and those around them only decide where it falls.
func computeSparingProbability(interval []passage) float64 {
	markCount := int64(len(interval) - 2)
	if markCount <= 0 {
		return 1
	}
	countPackets := func(first, last passage) int64 { return subtractCounts(last.from.flowCount, first.from.flowCount) + 1 }
	spanCount := max(markCount, countPackets(interval[1], interval[markCount]))
	probability := 1 / float64(max(1, countPackets(interval[0], interval[markCount+1])-1-spanCount))
	// The first and the last packet of the span are marks in any case.
	for index := int64(2); index < markCount; index++ {
		probability *= float64(markCount-index) / float64(spanCount-index)
	}
	return probability
}

// showsMarkedLossByRequest reports whether the requested counters of link, which no mark has crossed, show that its
// unmarked packets arrived and its marked ones did not.
func (s *summarizer) showsMarkedLossByRequest(link *suspectLink) bool {
	sender := s.log.epochs[link.vanished[len(link.vanished)-1].from.epochIndex]
	marks := map[uint32][]passage{}
	for _, mark := range link.vanished {
		if mark.from.epochIndex == sender.index && s.log.traits[mark.from.eventIndex].fragmentOffset == 0 {
			counterID := s.getRequestedCounterID(mark)
			marks[counterID] = append(marks[counterID], mark)
		}
	}
	for counterID, counted := range marks {
		slices.SortFunc(counted, func(left, right passage) int { return cmp.Compare(left.from.time, right.from.time) })
		times, alteredSums := make([]int64, len(counted)), make([]int64, len(counted)+1)
		for index, mark := range counted {
			times[index], alteredSums[index+1] = sender.clock.Latest(mark.from.time), alteredSums[index]+s.countAlteredPackets(mark)
		}
		for _, receiver := range s.log.epochs {
			if receiver.facts.GetSwitchId() == link.receiverID && !receiver.mayLackArrivals() && s.arrivesOnlyUnmarked(link, times, alteredSums,
				s.listRequestedCounts(sender, link.receiverID, true, counterID), s.listRequestedCounts(receiver, link.senderID, false, counterID)) {
				return true
			}
		}
	}
	return false
}

// arrivesOnlyUnmarked compares the packets that arrived between two readings of the receiver with those that were sent,
// of which the ones at markTimes were marked. alteredSums[n] counts the first n of those with their siblings.
// Both readings lie within the time of those marks.
func (s *summarizer) arrivesOnlyUnmarked(link *suspectLink, markTimes, alteredSums []int64, sent, received []countPoint) bool {
	findFirstAfter := func(time int64) int {
		return slices.IndexFunc(sent, func(point countPoint) bool { return point.earliest >= time })
	}
	findLastBefore := func(time int64) int {
		return len(slices.DeleteFunc(slices.Clone(sent), func(point countPoint) bool { return point.latest > time })) - 1
	}
	countSent := func(firstIndex, lastIndex int) (packetCount, markCount, alteredCount int64) {
		firstMark, lastMark := countUntil(markTimes, sent[firstIndex].latest), countUntil(markTimes, sent[lastIndex].latest)
		return sent[lastIndex].count - sent[firstIndex].count, int64(lastMark - firstMark), alteredSums[lastMark] - alteredSums[firstMark]
	}
	startIndex := slices.IndexFunc(received, func(point countPoint) bool {
		return point.earliest >= markTimes[0] && findLastBefore(point.earliest) >= 0
	})
	if startIndex < 0 {
		return false
	}
	start, isShared, unmarkedShare := received[startIndex], s.isLinkCounterShared(link), s.estimateUnmarkedShare(link.direction)
	for _, end := range received[startIndex+1:] {
		vanishedCount := countUntil(markTimes, end.earliest-s.evidence.GetTransitBound()) - countUntil(markTimes, start.latest)
		if end.latest > markTimes[len(markTimes)-1] || vanishedCount < minMarkedLossCount || findFirstAfter(end.latest) < 0 {
			continue
		}
		arrivedCount := end.count - start.count
		maxSentCount, _, maxAlteredCount := countSent(findLastBefore(start.earliest), findFirstAfter(end.latest))
		minSentCount, minMarkCount, minAlteredCount := countSent(findFirstAfter(start.latest), findLastBefore(end.earliest))
		// The arrivals must include the flow's own unmarked packets, even if all those of other flows are among them.
		ownCount := max(0, int64(unmarkedShare*float64(minMarkCount))-(minAlteredCount-minMarkCount))
		if isShared && arrivedCount-max(0, maxSentCount-maxAlteredCount-ownCount) < max(minMarkedLossCount, ownCount/2) {
			continue
		}
		// Packets that lose only their mark would arrive too.
		if arrivedCount >= max(minMarkedLossCount, 3*(maxSentCount-maxAlteredCount)/4) && arrivedCount <= minSentCount-minAlteredCount/2 {
			return true
		}
	}
	return false
}
