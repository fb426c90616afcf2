package evidence

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A standby that has taken over the address of a link's receiver logs nothing if it gets no intact mark. Only counters show it.

// hasUnmarkedStandby reports whether a switch without records may have got the marks that vanished on link as unmarked
// packets: it counts packets from the sender, which addressed few or none to it.
func (s *summarizer) hasUnmarkedStandby(link *suspectLink) bool {
	sender := s.log.epochs[link.vanished[len(link.vanished)-1].from.epochIndex]
	for _, standby := range s.log.epochs {
		for _, value := range standby.requestedReadings {
			counterID := value.GetCounterId()
			if len(standby.accounted) > 0 || value.GetPacketCount() == 0 || !value.isOf(link.senderID, false, counterID) || GetCounterDirection(counterID) != link.direction ||
				s.isAddressed(standby) {
				continue
			}
			isRerouted := slices.ContainsFunc(s.listRequestedCounts(sender, standby.facts.GetSwitchId(), true, counterID), func(sent countPoint) bool {
				return 2*sent.count >= int64(value.GetPacketCount())
			})
			if !isRerouted && !slices.ContainsFunc(link.vanished, func(mark passage) bool {
				return s.getRequestedCounterID(mark) == counterID && s.hasCountedNothing(standby, link, counterID, mark)
			}) {
				return true
			}
		}
	}
	return false
}

// doubtMarksBeforeStandbyCounters withdraws the loss of each mark that vanished on link, unless every standby of the receiver counted
// from before the mark left, and counted nothing until the transit bound after. It may have got an unmarked packet otherwise.
func (s *summarizer) doubtMarksBeforeStandbyCounters(link *suspectLink) {
	groupMask := s.findHop(link.receiverID).GetFailoverGroupMask()
	for _, standby := range s.evidence.GetHops() {
		standbyID := standby.GetSwitchId()
		if standby.GetFailoverGroupMask()&groupMask == 0 || standbyID == link.senderID || standbyID == link.receiverID {
			continue
		}
		if standby.GetState() == pb.ArmState_unreachable && s.isSilentStandby(link, standbyID) {
			continue
		}
		keepsRing := slices.Contains(s.log.WatchedStandbyIDs, standbyID) && s.log.FindEpoch(standbyID, standby.GetCurrentEpoch()).keepsFingerprints()
		if keepsRing || s.hasSentMarks(link.senderID, standbyID) {
			s.checkStandbyRings(link, standbyID)
			continue
		}
		// The proof itself waits for a hint that has never answered, and names it as the cause.
		if standby.GetIsHint() && standby.GetCurrentEpoch() == 0 && standby.GetState() == pb.ArmState_unreachable {
			continue
		}
		for _, mark := range link.vanished {
			check := pb.MarkCheck(mark.from.markCheck)
			mayBeLost := check != pb.MarkCheck_marks_unchecked && check != pb.MarkCheck_marks_stripped
			if mayBeLost && !s.isCleared(standbyID, link, mark) && !s.isExcludedByEchoes(standbyID, link, mark) {
				mark.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
			}
		}
	}
}

// keepsFingerprints is false if e is nil.
func (e *Epoch) keepsFingerprints() bool { return e != nil && e.hasFingerprints }

// checkStandbyRings withdraws the loss of each mark that vanished on link, unless the rings of standbyID lack its
// fingerprint. That also holds for a parallel branch, whose counters do not stay at zero.
func (s *summarizer) checkStandbyRings(link *suspectLink, standbyID string) {
	for _, mark := range link.vanished {
		// The standby is asked together with the receiver.
		if !mark.from.isProvenLost() && mark.from.getMarkCheck() != pb.MarkCheck_fingerprint_awaited || s.isExcludedByEchoes(standbyID, link, mark) {
			continue
		}
		check := pb.MarkCheck_marks_unchecked
		for _, standby := range s.log.epochs {
			if standby.facts.GetSwitchId() != standbyID || mark.from.fingerprint == 0 {
				continue
			}
			switch query := s.askForArrivals(link, standby, mark); {
			case query == nil:
			case query.answer == nil && check == pb.MarkCheck_marks_unchecked && s.mayStillAnswer(standbyID):
				check = pb.MarkCheck_fingerprint_awaited
			case query.answer != nil && query.getMaxCount() == 0 && query.isComplete(query.message.GetStart()):
				check = mark.from.getMarkCheck()
			}
		}
		mark.from.setMarkCheck(check)
	}
}

// isCleared reports whether a counter shows that standbyID did not get the packet of mark without its mark.
func (s *summarizer) isCleared(standbyID string, link *suspectLink, mark passage) bool {
	return slices.ContainsFunc(s.log.epochs, func(standby *Epoch) bool {
		return standby.facts.GetSwitchId() == standbyID && s.wouldCount(standby, mark) && s.hasCountedNothing(standby, link, s.getRequestedCounterID(mark), mark)
	})
}

// hasSentMarks reports whether senderID has addressed a mark to receiverID. The counters of that link do not stay at zero.
func (s *summarizer) hasSentMarks(senderID, receiverID string) bool {
	link := &suspectLink{senderID: senderID, receiverID: receiverID}
	if !slices.ContainsFunc(s.log.events, func(event *pb.Event) bool {
		return event.GetKind() == pb.EventKind_leave && event.GetPeer() == receiverID
	}) {
		return false
	}
	for packetID := range s.listPackets {
		for index := range s.packets[packetID] {
			if s.isOnLink(&s.packets[packetID][index], link) {
				return true
			}
		}
	}
	return false
}

// isAddressed reports whether a mark was sent to the switch of epoch.
func (s *summarizer) isAddressed(epoch *Epoch) bool {
	return slices.ContainsFunc(s.log.events, func(event *pb.Event) bool {
		return event.GetKind() == pb.EventKind_leave && event.GetPeer() == epoch.facts.GetSwitchId()
	})
}

// doubtBypassedLinks withdraws the counted loss of each link to a switch with a standby, as far as it reappears at another
// hop. The standby may have forwarded those packets, and they may as well be lost, with copies of others in their place.
func (s *summarizer) doubtBypassedLinks(suspects []*suspectLink) {
	var pathMissingCounts [pb.Direction_reply + 1]uint64
	for _, balance := range s.evidence.GetBalances() {
		if balance.GetScope() == pb.CountScope_path_scope {
			pathMissingCounts[balance.GetDirection()] += balance.GetMissingCount()
		}
	}
	for _, balance := range s.evidence.GetBalances() {
		direction, receiverID := balance.GetDirection(), s.log.epochs[balance.GetToEpochIndex()].facts.GetSwitchId()
		if balance.GetScope() != pb.CountScope_link_scope || balance.GetMissingCount() <= pathMissingCounts[direction] ||
			!s.imbalances[direction].hasSurplus || s.findHop(receiverID).GetFailoverGroupMask() == 0 ||
			slices.ContainsFunc(suspects, func(link *suspectLink) bool { return link.direction == direction && link.receiverID == receiverID }) {
			continue
		}
		balance.UnaccountedCount += balance.GetMissingCount() - pathMissingCounts[direction]
		balance.MissingCount, balance.RecentCount, balance.IsPartial = pathMissingCounts[direction], min(balance.GetRecentCount(), pathMissingCounts[direction]), true
	}
}

// mayHaveLostAddress reports whether the receiver of anchor has a standby, and nothing shows where the packets that it
// has missed since have gone: it has stopped counting, and no later hop was read after it.
func (s *summarizer) mayHaveLostAddress(anchor passage) bool {
	receiver, received := s.log.epochs[anchor.to.epochIndex], s.log.counters.get(anchor.to.counterNumber).readings
	if len(received) == 0 || !s.hasStandby(receiver.facts.GetSwitchId()) {
		return false
	}
	closeTime, _, _ := s.findCloseTime(anchor.packetID)
	if slices.ContainsFunc(received, func(value reading) bool {
		return receiver.clock.Latest(value.time) >= closeTime && value.count != received[len(received)-1].count
	}) {
		return false
	}
	records := s.packets[anchor.packetID]
	last := &records[len(records)-1]
	return last.epochIndex == anchor.to.epochIndex || last.counterNumber == 0 ||
		!slices.ContainsFunc(s.log.counters.get(last.counterNumber).readings, func(value reading) bool { return s.getClock(last).Latest(value.time) >= closeTime })
}

// findHop returns the hop of the evidence with switchID, or nil.
func (s *summarizer) findHop(switchID string) *pb.HopEvidence {
	for _, hop := range s.evidence.GetHops() {
		if hop.GetSwitchId() == switchID {
			return hop
		}
	}
	return nil
}
