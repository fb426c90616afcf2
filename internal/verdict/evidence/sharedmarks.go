package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// voidSharedMarks removes the records of each packet ID that different packets have carried, which leaves it unproven. Open
// vSwitch without the agent's flows gives later packets the mark of an earlier one, also those of another flow or tenant.
func (s *summarizer) voidSharedMarks() {
	s.checkShapes(func(packetID int, _ *pb.Grant) bool {
		records := s.packets[packetID]
		isShared, isEverySendLogged := s.hasSharedMark(records)
		if isShared {
			s.withholdEpochCompleteness(records[0].epochIndex)
			s.log.noteForeignPacket(packetID, records[0].flowIndex)
			s.packets[packetID] = nil
		}
		return isEverySendLogged
	})
}

// hasSharedMark reports whether a switch that logged no leave has sent the mark of records on another packet.
func (s *summarizer) hasSharedMark(records []record) (isShared, isEverySendLogged bool) {
	isEverySendLogged = true
	for index := range records {
		arrive := &records[index]
		if s.log.traits[arrive.eventIndex].getKind() != pb.EventKind_arrive || s.isSendLogged(records[:index], arrive) {
			continue
		}
		isEverySendLogged = false
		if slices.ContainsFunc(records, func(other record) bool {
			return s.hasSameMarkAtSender(&other, arrive) && s.isOtherPacket(&other, arrive)
		}) {
			return true, false
		}
	}
	return false, isEverySendLogged
}

// isSendLogged reports whether arrive is from a port, or one of earlier is its leave.
func (s *summarizer) isSendLogged(earlier []record, arrive *record) bool {
	arrival := s.log.events[arrive.eventIndex]
	for index := len(earlier) - 1; index >= 0; index-- {
		traits := s.log.traits[earlier[index].eventIndex]
		if traits.carriesMark && traits.getHopIndex()+1 == arrival.GetHopIndex() && s.getLoggingSwitchID(&earlier[index]) == arrival.GetPeer() {
			return true
		}
	}
	return !proof.IsTunnel(arrival.GetLink())
}

// hasSameMarkAtSender reports whether other had the mark of arrive, with its hop index, on a link to or from the switch that
// sent arrive. A switch that forwards a mark without incrementing it has not read it.
func (s *summarizer) hasSameMarkAtSender(other, arrive *record) bool {
	arrival, traits := s.log.events[arrive.eventIndex], s.log.traits[other.eventIndex]
	isFromSender := traits.getKind() == pb.EventKind_arrive && traits.getHopIndex() == arrival.GetHopIndex()
	isToSender := traits.carriesMark && traits.getHopIndex()+1 == arrival.GetHopIndex()
	return (isFromSender || isToSender) && s.log.events[other.eventIndex].GetPeer() == arrival.GetPeer()
}

// isOtherPacket reports whether two records cannot be of one packet, its duplicates or its fragments.
func (s *summarizer) isOtherPacket(left, right *record) bool {
	leftEvent, rightEvent := s.log.events[left.eventIndex], s.log.events[right.eventIndex]
	if leftEvent.GetFragmentOffset() == rightEvent.GetFragmentOffset() && leftEvent.GetFragmentLength() == rightEvent.GetFragmentLength() {
		haveFingerprints := left.fingerprint != 0 && right.fingerprint != 0
		return left.flowIndex != right.flowIndex || left.size != right.size || (haveFingerprints && left.fingerprint != right.fingerprint)
	}
	leftTuple, rightTuple := &s.log.tuples[left.flowIndex], &s.log.tuples[right.flowIndex]
	return leftTuple.Network != rightTuple.Network || leftTuple.Source != rightTuple.Source || leftTuple.Destination != rightTuple.Destination
}
