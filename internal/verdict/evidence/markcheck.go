package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Silence cannot tell a lost packet from a lost mark. This file sets the pb.MarkCheck of each mark that vanished on a link,
// from what the two ends saw of unmarked packets. Those only withhold: no packet is named on their word alone.

// suspectLink is a link on which marks of one direction vanished.
type suspectLink struct {
	direction            pb.Direction
	senderID, receiverID string
	vanished             []passage
	// lastCrossedID is the highest ID of a mark that crossed, or -1 if none did.
	lastCrossedID int
	// isFiltered is set if only some of the flow's packets are marked.
	isFiltered bool
}

func (s *summarizer) checkMarks(links []*suspectLink) {
	s.counterIDs, s.requestedCounts = map[leaveKey]uint32{}, map[requestedCounterKey][]countPoint{}
	for _, link := range links {
		s.findLastCrossing(link)
		for _, receiver := range s.log.epochs {
			if receiver.facts.GetSwitchId() == link.receiverID {
				s.checkSilence(link, receiver)
				s.checkFingerprints(link, receiver)
			}
		}
		link.doubtEqualPackets()
		s.doubtFinalLoss(link)
		s.doubtUncountedLoss(link)
		link.extendStripping()
		if !link.hasCheck(pb.MarkCheck_marks_stripped) && s.hasUnmarkedStandby(link) {
			link.setMarkChecks(pb.MarkCheck_marks_unchecked)
		}
		s.doubtMarksBeforeStandbyCounters(link)
		s.doubtUnclaimedStandbys(link)
		s.awaitEqualMarks(link)
	}
}

// markCheckOrder has the results of the checks from the weakest to the strongest.
var markCheckOrder = []pb.MarkCheck{
	pb.MarkCheck_marks_unchecked, pb.MarkCheck_fingerprint_awaited, pb.MarkCheck_marks_stripped,
	pb.MarkCheck_equal_packet_missing, pb.MarkCheck_no_equal_packet_arrived, pb.MarkCheck_nothing_arrived,
}

// raiseMarkCheck keeps the stronger of check and the result so far.
func (r *record) raiseMarkCheck(check pb.MarkCheck) {
	if slices.Index(markCheckOrder, check) > slices.Index(markCheckOrder, r.getMarkCheck()) {
		r.setMarkCheck(check)
	}
}

func (r *record) getMarkCheck() pb.MarkCheck { return pb.MarkCheck(r.markCheck) }

// isProvenLost reports whether a check excludes that only the mark of r was lost.
func (r *record) isProvenLost() bool {
	return slices.Index(markCheckOrder, r.getMarkCheck()) >= slices.Index(markCheckOrder, pb.MarkCheck_equal_packet_missing)
}

func (l *suspectLink) hasCheck(check pb.MarkCheck) bool {
	return slices.ContainsFunc(l.vanished, func(mark passage) bool { return mark.from.getMarkCheck() == check })
}

func (l *suspectLink) setMarkChecks(check pb.MarkCheck) {
	for _, mark := range l.vanished {
		mark.from.setMarkCheck(check)
	}
}

// doubtEqualPackets withdraws the proofs by deficit if l strips marks. The missing packet may be an unmarked equal.
func (l *suspectLink) doubtEqualPackets() {
	if !l.hasCheck(pb.MarkCheck_marks_stripped) {
		return
	}
	for _, mark := range l.vanished {
		if mark.from.getMarkCheck() == pb.MarkCheck_equal_packet_missing {
			mark.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
		}
	}
}

// extendStripping gives the marks that no ring covers the reason of the others, if l strips marks and is not known to lose
// any packet. They stay unproven either way.
func (l *suspectLink) extendStripping() {
	if !l.hasCheck(pb.MarkCheck_marks_stripped) || slices.ContainsFunc(l.vanished, func(mark passage) bool { return mark.from.isProvenLost() }) {
		return
	}
	for _, mark := range l.vanished {
		if mark.from.getMarkCheck() == pb.MarkCheck_marks_unchecked {
			mark.from.setMarkCheck(pb.MarkCheck_marks_stripped)
		}
	}
}

// getLeaveTime returns a time on the collector's clock by which leave had been sent.
func (s *summarizer) getLeaveTime(leave *record) int64 { return s.getClock(leave).Latest(leave.time) }

// getMaxDelay returns the longest time that a link may take to deliver a packet.
func (s *summarizer) getMaxDelay() int64 { return computeMaxDelay(s.evidence) }

func computeMaxDelay(evidence *pb.Evidence) int64 {
	return evidence.GetTransitBound() + int64(proof.LateArrivalMargin)
}

func (s *summarizer) getDirection(packetID int) pb.Direction {
	return s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), packetID)).GetDirection()
}

func (r *record) setMarkCheck(check pb.MarkCheck) { r.markCheck = uint8(check) }

func (s *summarizer) findSuspectLinks(vanished []passage) (links []*suspectLink) {
	for _, mark := range vanished {
		origin := s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), mark.packetID))
		direction := origin.GetDirection()
		index := slices.IndexFunc(links, func(link *suspectLink) bool { return link.direction == direction && s.isOnLink(mark.from, link) })
		if index < 0 {
			index, links = len(links), append(links, &suspectLink{
				direction: direction, senderID: s.log.epochs[mark.from.epochIndex].facts.GetSwitchId(), receiverID: s.log.events[mark.from.eventIndex].GetPeer(),
				lastCrossedID: -1,
			})
		}
		links[index].vanished = append(links[index].vanished, mark)
		links[index].isFiltered = origin.GetFilter() != nil
	}
	return links
}

func (s *summarizer) isOnLink(leave *record, link *suspectLink) bool {
	event := s.log.events[leave.eventIndex]
	return event.GetKind() == pb.EventKind_leave && event.GetPeer() == link.receiverID && s.log.epochs[leave.epochIndex].facts.GetSwitchId() == link.senderID
}

// findLastCrossing sets link.lastCrossedID. Only first fragments count, because a link may strip the marks of large packets only.
func (s *summarizer) findLastCrossing(link *suspectLink) {
	hasCrossed := func(held record) bool {
		traits := s.log.traits[held.eventIndex]
		isArrival := traits.getKind() == pb.EventKind_arrive && traits.fragmentOffset == 0
		return isArrival && s.log.events[held.eventIndex].GetPeer() == link.senderID && s.getLoggingSwitchID(&held) == link.receiverID
	}
	for _, granted := range slices.Backward(s.grantedRanges) {
		for packetID := granted.end - 1; granted.direction == link.direction && packetID >= granted.first && packetID > link.lastCrossedID; packetID-- {
			if slices.ContainsFunc(s.packets[packetID], hasCrossed) {
				link.lastCrossedID = packetID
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
