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

// isAddressed reports whether a mark was sent to the switch of epoch.
func (s *summarizer) isAddressed(epoch *Epoch) bool {
	return slices.ContainsFunc(s.log.events, func(event *pb.Event) bool {
		return event.GetKind() == pb.EventKind_leave && event.GetPeer() == epoch.facts.GetSwitchId()
	})
}

// mayHaveLostAddress reports whether the receiver of anchor has a standby, and nothing shows where the packets that it
// has missed since have gone: it has stopped counting, and no later hop was read after it.
func (s *summarizer) mayHaveLostAddress(anchor passage) bool {
	receiver, received := s.log.epochs[anchor.to.epochIndex], s.log.counters.get(anchor.to.counterNumber).readings
	if len(received) == 0 || !slices.ContainsFunc(s.evidence.GetHops(), func(hop *pb.HopEvidence) bool {
		return hop.GetSwitchId() == receiver.facts.GetSwitchId() && hop.GetFailoverGroupMask() != 0
	}) {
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
