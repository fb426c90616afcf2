package evidence

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Silence cannot tell a lost packet from a lost mark, and counts can. This file sets the pb.MarkCheck of each mark that
// vanished on a link, and finds the links that strip marks. Counters only withhold: no packet is named on their word.

const (
	// It takes minUncountedMarkCount marks to show that the connections on a link have no other packets.
	minUncountedMarkCount = 20
	// On a link where a mark takes longer than maxOrderedDelay, a deficit that overtaking can explain proves no loss.
	maxOrderedDelay = int64(100 * time.Millisecond)
)

// suspectLink is a link on which marks of one direction vanished.
type suspectLink struct {
	direction            pb.Direction
	senderID, receiverID string
	vanished             []passage
	// The marks that crossed have IDs from firstCrossedID to lastCrossedID, which is -1 if none did.
	firstCrossedID, lastCrossedID int
	// firstLeave and lastLeave are the sender's first and last records of such marks, or nil.
	firstLeave, lastLeave *record
	// hasCounts is set if both ends counted such a mark, and hasDuplicates if more copies arrived than left.
	hasCounts, hasDuplicates bool
	isStripping              bool
	// isFiltered is set if only some of the flow's packets are marked.
	isFiltered bool
}

func (s *summarizer) checkMarks(vanished []passage) {
	for _, link := range s.findSuspectLinks(vanished) {
		s.findCrossings(link)
		var compared []uint16
		for _, mark := range link.vanished {
			if number := mark.from.counterNumber; number != 0 && !slices.Contains(compared, number) {
				compared = append(compared, number)
				for _, run := range splitRuns(s.passages[number]) {
					s.checkBetweenAnchors(link, &run)
					s.checkAfterAnchors(link, &run)
				}
			}
		}
		s.checkRequestedCounters(link)
		s.checkUncountedMarks(link)
		if link.isStripping {
			s.evidence.StrippingLinks = addLink(s.evidence.StrippingLinks, link.senderID, link.receiverID, 0)
		}
	}
}

// checkUncountedMarks takes the marks that no counter covers for lost packets, if other marks crossed link and its
// counts do not speak against that.
func (s *summarizer) checkUncountedMarks(link *suspectLink) {
	isUncounted := func(mark passage) bool {
		return !mark.from.isCompared && (link.isBetweenCrossings(mark) || !link.hasCounts)
	}
	if link.lastCrossedID < 0 || !slices.ContainsFunc(link.vanished, isUncounted) || (link.hasCounts && !s.agreesWithLoss(link)) {
		return
	}
	for _, mark := range link.vanished {
		if isUncounted(mark) {
			mark.from.setMarkCheck(pb.MarkCheck_link_carries_marks)
		}
	}
}

// agreesWithLoss reports whether the counts of all connections on link show that it loses packets, or are too few to
// show it. If its connections have no other packets than the marked ones, only the marks speak.
func (s *summarizer) agreesWithLoss(link *suspectLink) bool {
	if slices.ContainsFunc(link.vanished, func(mark passage) bool {
		return pb.MarkCheck(mark.from.markCheck) != pb.MarkCheck_marks_unchecked
	}) {
		return true
	}
	// All but markCount are of the packets after a first anchor.
	var markCount, unmarkedCount, vanishedCount, missingCount int64
	for _, passages := range s.passages {
		if len(passages) == 0 || s.log.traits[passages[0].from.eventIndex].getKind() != pb.EventKind_leave || !s.isOnLink(passages[0].from, link) {
			continue
		}
		markCount += int64(len(passages))
		for _, run := range splitRuns(passages) {
			unmarkedCount += subtractCounts(run.getLastAnchor().from.flowCount, run.passages[0].from.flowCount) - int64(run.lastIndex)
			vanishedCount += countVanished(run.passages[:run.lastIndex])
			laterSentCount, laterMissingCount := s.countAfterAnchor(run.getLastAnchor())
			unmarkedCount += max(0, laterSentCount-int64(len(run.passages)-1-run.lastIndex))
			missingCount += max(0, run.deficit+laterMissingCount-2*run.noise-s.countOvertaken(&run))
		}
	}
	// Loss at the rate of the marks would have taken less than one of the unmarked packets.
	isUninformative := vanishedCount == 0 && markCount >= minUncountedMarkCount && (link.isFiltered || unmarkedCount*int64(len(link.vanished)) < markCount)
	return isUninformative || missingCount >= max(1, vanishedCount)
}

// countAfterAnchor returns how many packets left after anchor, and how many of them provably did not arrive in time.
// Later packets hide a loss, so it shows mostly on a connection that has ended.
func (s *summarizer) countAfterAnchor(anchor passage) (sentCount, missingCount int64) {
	received := s.log.counters.get(anchor.to.counterNumber).readings
	for _, sent := range s.log.counters.get(anchor.from.counterNumber).readings {
		sentCount = max(sentCount, subtractCounts(sent.count, anchor.from.flowCount))
		dueTime := s.getClock(anchor.from).Latest(sent.readTime) + s.evidence.GetTransitBound()
		if last := len(received) - 1; last >= 0 && s.getClock(anchor.to).Earliest(received[last].time) >= dueTime {
			missingCount = max(missingCount, sentCount-max(0, subtractCounts(received[last].count, anchor.to.flowCount)))
		}
	}
	return sentCount, missingCount
}

// isBetweenCrossings reports whether marks crossed l both before and after mark. The order of IDs stands in for that of
// the leaves only across epochs: an earlier hop may have reordered the packets.
func (l *suspectLink) isBetweenCrossings(mark passage) bool {
	return l.firstCrossedID <= mark.packetID && mark.packetID <= l.lastCrossedID && !mark.from.precedes(l.firstLeave) && !l.lastLeave.precedes(mark.from)
}

// precedes reports whether one epoch logged r before other. Either may be nil.
func (r *record) precedes(other *record) bool {
	return r != nil && other != nil && r.epochIndex == other.epochIndex && r.time < other.time
}

func (r *record) setMarkCheck(check pb.MarkCheck) { r.markCheck, r.isCompared = uint8(check), true }

func (s *summarizer) findSuspectLinks(vanished []passage) (links []*suspectLink) {
	for _, mark := range vanished {
		origin := s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), mark.packetID))
		direction := origin.GetDirection()
		index := slices.IndexFunc(links, func(link *suspectLink) bool { return link.direction == direction && s.isOnLink(mark.from, link) })
		if index < 0 {
			index, links = len(links), append(links, &suspectLink{
				direction: direction, senderID: s.log.epochs[mark.from.epochIndex].facts.GetSwitchId(), receiverID: s.log.events[mark.from.eventIndex].GetPeer(),
				firstCrossedID: len(s.packets), lastCrossedID: -1,
			})
		}
		links[index].vanished = append(links[index].vanished, mark)
		links[index].isFiltered = origin.GetFilter() != nil
	}
	return links
}

func (s *summarizer) isOnLink(leave *record, link *suspectLink) bool {
	return s.log.events[leave.eventIndex].GetPeer() == link.receiverID && s.log.epochs[leave.epochIndex].facts.GetSwitchId() == link.senderID
}

// findCrossings notes the marks that the receiver of link logged. Only first fragments count, because a link may strip
// the marks of large packets only.
func (s *summarizer) findCrossings(link *suspectLink) {
	for packetID, grant := range s.listPackets {
		records := s.packets[packetID]
		for index := 0; index < len(records) && s.getOrigin(grant).GetDirection() == link.direction; index++ {
			traits := s.log.traits[records[index].eventIndex]
			if traits.getKind() != pb.EventKind_arrive || traits.fragmentOffset != 0 || s.log.events[records[index].eventIndex].GetPeer() != link.senderID ||
				s.log.epochs[records[index].epochIndex].facts.GetSwitchId() != link.receiverID {
				continue
			}
			link.firstCrossedID, link.lastCrossedID = min(link.firstCrossedID, packetID), max(link.lastCrossedID, packetID)
			// The sender may not have been armed yet for the marks that crossed.
			link.hasCounts = link.hasCounts || (records[index].counterNumber != 0 && link.vanished[0].from.counterNumber != 0)
			if leaveIndex := s.findPreviousIndex(records, index); leaveIndex != index {
				_, leaveCount, arriveCount := s.findNextRecord(records, leaveIndex)
				leave := &records[leaveIndex]
				if link.firstLeave == nil || leave.precedes(link.firstLeave) {
					link.firstLeave = leave
				}
				if !leave.precedes(link.lastLeave) {
					link.lastLeave = leave
				}
				link.hasCounts = link.hasCounts || (records[leaveIndex].counterNumber != 0 && records[index].counterNumber != 0)
				link.hasDuplicates = link.hasDuplicates || arriveCount > leaveCount
			}
		}
	}
}

func countVanished(passages []passage) (count int64) {
	for _, mark := range passages {
		if mark.from.hasVanished {
			count++
		}
	}
	return count
}

// isSilenceReal reports whether every mark that the hop of arrive had logged by then is held.
func (s *summarizer) isSilenceReal(arrive *record) bool {
	epoch := s.log.epochs[arrive.epochIndex]
	return len(epoch.facts.GetGaps()) == 0 && epoch.Watermark() != nil && epoch.Watermark().GetTime() >= arrive.time
}

// checkBetweenAnchors compares the missing marks with the missing packets between each two anchors of run.
func (s *summarizer) checkBetweenAnchors(link *suspectLink, run *anchoredRun) {
	if link.hasDuplicates {
		// A surplus makes the balance unknown.
		return
	}
	var anchorIndexes []int
	for index, mark := range run.passages {
		if mark.to != nil {
			anchorIndexes = append(anchorIndexes, index)
		}
	}
	// measure returns the missing packets and marks between two anchors.
	measure := func(first, last int) (packetCount, markCount int64) {
		between := run.passages[anchorIndexes[max(first, 0)] : anchorIndexes[min(last, len(anchorIndexes)-1)]+1]
		return computeDeficit(between[0], between[len(between)-1]), countVanished(between)
	}
	// With reordering, the deficit of a short interval says little.
	_, totalMarkCount := measure(0, len(anchorIndexes))
	balancesInTotal := run.showsReordering() && run.deficit > 2*run.noise+s.countOvertaken(run) && run.deficit+run.noise >= totalMarkCount
	// Packets that take long may have changed places although no anchors have.
	isOrdered := !run.showsReordering() && (s.measureLongestDelay(run) <= maxPromptDelay || 2*run.deficit+fact.MinCountedLoss <= totalMarkCount)
	mayBeReordered := run.showsReordering() || (s.measureLongestDelay(run) > maxOrderedDelay && run.deficit <= s.countOvertaken(run))
	if run.noise > 0 && run.deficit+2*run.noise < totalMarkCount {
		link.isStripping = link.isStripping || s.isSilenceReal(run.getLastAnchor().to)
	}
	for index := 1; index < len(anchorIndexes); index++ {
		check := pb.MarkCheck_counts_balance
		if packetCount, markCount := measure(index-1, index); markCount == 0 {
			continue
		} else if (packetCount < markCount || mayBeReordered) && !balancesInTotal {
			// One packet that overtakes an anchor moves a loss to the next interval, so the neighbours are included.
			widePacketCount, wideMarkCount := measure(index-2, index+1)
			closing := run.passages[anchorIndexes[min(index+1, len(anchorIndexes)-1)]].to
			link.isStripping = link.isStripping || (isOrdered && widePacketCount < wideMarkCount && s.isSilenceReal(closing))
			check = pb.MarkCheck_marks_unchecked
		}
		for _, mark := range run.passages[anchorIndexes[index-1]:anchorIndexes[index]] {
			if mark.from.hasVanished {
				mark.from.setMarkCheck(check)
			}
		}
	}
}

// checkAfterAnchors uses the readings of the counters for the marks that vanished after the last anchor of run.
func (s *summarizer) checkAfterAnchors(link *suspectLink, run *anchoredRun) {
	anchor, later := run.getLastAnchor(), run.passages[run.lastIndex+1:]
	if countVanished(later) == 0 {
		return
	}
	senderClock, receiverClock := s.getClock(anchor.from), s.getClock(anchor.to)
	comparison := countComparison{transitBound: s.evidence.GetTransitBound(), allowance: 2 * run.noise, isFiltered: link.isFiltered}
	for _, value := range s.log.counters.get(anchor.to.counterNumber).readings {
		if count := subtractCounts(value.count, anchor.to.flowCount); value.time >= anchor.to.time && count >= 0 {
			comparison.received = append(comparison.received, newCountPoint(receiverClock, value.time, value.readTime, count))
		}
	}
	for _, mark := range later {
		point := newCountPoint(senderClock, mark.from.time, mark.from.time, subtractCounts(mark.from.flowCount, anchor.from.flowCount))
		if comparison.sent = append(comparison.sent, point); !mark.from.hasVanished {
			continue
		}
		comparison.vanishTimes = append(comparison.vanishTimes, point.latest)
		// The packets before the first of these marks may have arrived, and so may those before an earlier reading.
		arrivedCount := comparison.sent[0].count - 1
		for _, received := range comparison.received {
			if received.latest <= point.earliest {
				arrivedCount = max(arrivedCount, received.count)
			}
		}
		if slices.ContainsFunc(comparison.received, func(received countPoint) bool {
			return received.count <= arrivedCount && received.earliest >= point.latest+comparison.transitBound
		}) {
			mark.from.setMarkCheck(pb.MarkCheck_nothing_arrived)
		}
	}
	for _, value := range s.log.counters.get(anchor.from.counterNumber).readings {
		if count := subtractCounts(value.count, anchor.from.flowCount); count >= 0 {
			comparison.sent = append(comparison.sent, newCountPoint(senderClock, value.time, value.readTime, count))
		}
	}
	isUnbroken := countVanished(later) == int64(len(later)) && !link.hasDuplicates
	link.isStripping = link.isStripping || (isUnbroken && s.isSilenceReal(anchor.to) && comparison.showsStripping())
}

// checkRequestedCounters uses the counters that the collector asked for. They need no mark to start.
func (s *summarizer) checkRequestedCounters(link *suspectLink) {
	for _, receiver := range s.log.epochs {
		if receiver.facts.GetSwitchId() != link.receiverID || len(receiver.requestedReadings) == 0 {
			continue
		}
		marksByCounter := map[uint32][]*record{}
		for _, mark := range link.vanished {
			if s.wouldCount(receiver, mark) {
				_, counterID := BuildCounter(s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), mark.packetID)), s.log.tuples[mark.from.flowIndex])
				if marksByCounter[counterID] = append(marksByCounter[counterID], mark.from); !mark.from.isCompared && s.hasCountedNothing(receiver, link, counterID, mark) {
					mark.from.setMarkCheck(pb.MarkCheck_nothing_arrived)
				}
			}
		}
		for counterID, marks := range marksByCounter {
			link.isStripping = link.isStripping || (link.lastCrossedID < 0 && s.compareRequestedCounters(receiver, link, counterID, marks))
		}
	}
}

// hasCountedNothing reports whether the counter of receiver was live before mark reached the sender, and still 0 the
// transit bound after it left.
func (s *summarizer) hasCountedNothing(receiver *Epoch, link *suspectLink, counterID uint32, mark passage) bool {
	clock, firstTime := s.getClock(mark.from), mark.from.time
	for _, held := range s.packets[mark.packetID] {
		if held.epochIndex == mark.from.epochIndex && s.log.traits[held.eventIndex].getHopIndex() == s.log.traits[mark.from.eventIndex].getHopIndex() {
			firstTime = min(firstTime, held.time)
		}
	}
	from, until := clock.Earliest(firstTime), clock.Latest(mark.from.time)+s.evidence.GetTransitBound()
	for _, value := range slices.Backward(receiver.requestedReadings) {
		if value.GetPacketCount() == 0 && value.isOf(link.senderID, false, counterID) {
			return receiver.clock.Latest(value.GetArmedSince()) <= from && receiver.clock.Earliest(value.GetReadTime()) >= until
		}
	}
	return false
}

func (r requestedReading) isOf(peer string, isSent bool, counterID uint32) bool {
	return r.GetCounterId() == counterID && r.GetSent() == isSent && r.GetPeer() == peer
}

func (e *Epoch) listRequestedCounts(peer string, isSent bool, counterID uint32) (points []countPoint) {
	for _, value := range e.requestedReadings {
		if value.isOf(peer, isSent, counterID) {
			points = append(points, newCountPoint(e.clock, value.GetReadTime(), value.latestReadTime, int64(value.GetPacketCount())))
		}
	}
	return points
}

// compareRequestedCounters reports whether the counters with counterID show that a link which no mark has crossed strips marks.
func (s *summarizer) compareRequestedCounters(receiver *Epoch, link *suspectLink, counterID uint32, marks []*record) bool {
	sender, transitBound := s.log.epochs[marks[len(marks)-1].epochIndex], s.evidence.GetTransitBound()
	sent, received := sender.listRequestedCounts(link.receiverID, true, counterID), receiver.listRequestedCounts(link.senderID, false, counterID)
	if len(sent) == 0 || sender.appliesCounterFilters() != receiver.appliesCounterFilters() || len(receiver.facts.GetGaps()) > 0 {
		return false
	}
	// Packets that may have been sent before the link failed, or before the sender counted, are left out.
	startTime := max(s.getClock(marks[0]).Latest(marks[0].time)+transitBound, sent[0].latest)
	receivedIndex := slices.IndexFunc(received, func(point countPoint) bool { return point.earliest >= startTime })
	if receivedIndex < 0 {
		return false
	}
	for len(sent) > 1 && sent[1].latest <= received[receivedIndex].earliest {
		sent = sent[1:]
	}
	// These counters leave out marked arrivals, so a mark that is still under way cannot distort them.
	comparison := countComparison{sent: subtractFirst(sent), received: subtractFirst(received[receivedIndex:]), isFiltered: link.isFiltered}
	for _, mark := range marks {
		if clock := s.getClock(mark); clock.Earliest(mark.time) >= received[receivedIndex].latest {
			comparison.vanishTimes = append(comparison.vanishTimes, clock.Latest(mark.time))
		}
	}
	return comparison.showsStripping()
}
