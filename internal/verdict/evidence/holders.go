package evidence

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A sender logs the switch under whose name it knows an address. If its echoes show that this switch does not run and a standby
// has the address, the link ends at that standby.

// nameAddressHolders gives each leave that such a period covers the holder as its peer.
func (s *summarizer) nameAddressHolders() {
	for _, sender := range s.log.epochs {
		for _, period := range sender.Watermark().GetAddressPeriods() {
			if period.GetPeer() == period.GetSilentSwitchId() && s.findHop(period.GetPeer()).GetFailoverGroupMask()&s.findHop(period.GetHolderSwitchId()).GetFailoverGroupMask() != 0 {
				s.nameAddressHolder(sender, period)
			}
		}
	}
	s.evidence.Events = s.log.events
}

func (s *summarizer) nameAddressHolder(sender *Epoch, period *pb.AddressPeriod) {
	renamedIndexes := map[uint16]uint16{}
	for held := range s.listRecords {
		event := s.log.events[held.eventIndex]
		isLeave := held.epochIndex == sender.index && s.log.traits[held.eventIndex].carriesMark && event.GetPeer() == period.GetPeer()
		if !isLeave || held.time < period.GetStart() || held.time > period.GetEnd() || !fact.IsAnswered(period, held.time, held.time) || len(s.log.events) >= maxTableSize {
			continue
		}
		if _, isKnown := renamedIndexes[held.eventIndex]; !isKnown {
			renamed := proto.CloneOf(event)
			renamed.Peer, renamed.AddressedSwitchId = period.GetHolderSwitchId(), period.GetPeer()
			renamedIndexes[held.eventIndex] = s.log.internEvent(renamed)
		}
		held.eventIndex = renamedIndexes[held.eventIndex]
	}
}

// listRecords yields the records of all packets. The rest of storage may have those of another trace.
func (t *packetTable) listRecords(yield func(*record) bool) {
	for _, records := range t.packets {
		for index := range records {
			if !yield(&records[index]) {
				return
			}
		}
	}
}

// getAddressedID returns the name that the sender of leave has for its receiver.
func (s *summarizer) getAddressedID(leave *record) string {
	event := s.log.events[leave.eventIndex]
	if event.GetAddressedSwitchId() != "" {
		return event.GetAddressedSwitchId()
	}
	return event.GetPeer()
}

// isSilentStandby reports whether the echoes of the sender of link show that standbyID did not run when any of its marks left. The
// proof checks that for each mark.
func (s *summarizer) isSilentStandby(link *suspectLink, standbyID string) bool {
	for _, mark := range link.vanished {
		if fact.ExcludesStandby(fact.FormatVersion, s.log.epochs[mark.from.epochIndex].Watermark(), link.receiverID, standbyID, mark.from.time, mark.from.time-int64(fact.MinEchoSilence)) {
			return true
		}
	}
	return false
}

// isExcludedByEchoes reports whether the echoes of the sender of link show that standbyID did not run when mark left.
func (s *summarizer) isExcludedByEchoes(standbyID string, link *suspectLink, mark passage) bool {
	return fact.ExcludesStandby(fact.FormatVersion, s.log.epochs[mark.from.epochIndex].Watermark(), link.receiverID, standbyID, mark.from.time, mark.from.time)
}

// maxStandbyWait is for how long a query waits for an unreachable standby. The proof charges that wait to the receiver, so the
// standby's being down would not end it.
const maxStandbyWait = time.Minute

func (s *summarizer) mayStillAnswer(standbyID string) bool {
	standby := s.findHop(standbyID)
	return standby.GetState() != pb.ArmState_unreachable || time.Duration(standby.GetUnreachableDuration()) < maxStandbyWait
}
