package evidence

import (
	"net/netip"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findOtherPorts sets isAtOtherPort on each delivery or drop of a copy that says nothing about the packet's fate. A bridge
// floods a packet for a missing NIC, and a mirror copies one that is then denied.
func (s *summarizer) findOtherPorts() {
	for _, direction := range []pb.Direction{pb.Direction_forward, pb.Direction_reply} {
		var destination *pb.Destination
		for _, listed := range s.evidence.GetDestinations() {
			if listed.GetDirection() == direction {
				destination = listed
			}
		}
		isUnlisted := make([]bool, len(s.log.events))
		for index, event := range s.log.events {
			isAtPort := s.log.traits[index].isDelivery || (event.GetKind() == pb.EventKind_error && event.GetPeer() != "")
			isUnlisted[index] = isAtPort && !slices.Contains(destination.GetPorts(), event.GetPeer())
		}
		if !slices.Contains(isUnlisted, true) {
			continue
		}
		addresses := map[netip.Addr]bool{}
		for _, text := range destination.GetAddresses() {
			if address, err := netip.ParseAddr(text); err == nil {
				addresses[address] = true
			}
		}
		for packetID, grant := range s.listPackets {
			if s.getOrigin(grant).GetDirection() != direction {
				continue
			}
			for index := range s.packets[packetID] {
				if held := &s.packets[packetID][index]; isUnlisted[held.eventIndex] {
					s.checkUnlistedPort(s.packets[packetID], held, addresses)
				}
			}
		}
	}
}

// checkUnlistedPort decides about held, one of records at a port that is not listed for the NICs with addresses.
func (s *summarizer) checkUnlistedPort(records []record, held *record, addresses map[netip.Addr]bool) {
	event, address := s.log.events[held.eventIndex], s.log.tuples[held.flowIndex].Destination
	// A switch that has no name "<vm>/<nic>" for a port reports its interface, which the inventory does not know.
	isNamed := event.GetLink() == pb.Link_external_port || event.GetPeer() == agent.ExternalPortName || strings.Contains(event.GetPeer(), "/")
	held.isAtOtherPort, held.mayBeDestination = isNamed && addresses[address], false
	// Any copy of a multicast packet is a delivery.
	if !held.isAtOtherPort && !address.IsMulticast() && s.hasDivergentCopy(records, held) {
		held.isAtOtherPort, held.mayBeDestination = true, event.GetKind() == pb.EventKind_leave
	}
}

// hasDivergentCopy reports whether the hop of held, one of records, copied the packet, and a copy has another outcome than
// held: another drop, or for a delivery a drop or a leave to a tunnel.
func (s *summarizer) hasDivergentCopy(records []record, held *record) bool {
	own, addedCount, isDivergent := s.log.events[held.eventIndex], 0, false
	for index := range records {
		switch other := s.log.events[records[index].eventIndex]; {
		case other.GetHopIndex() != own.GetHopIndex() || !proof.CoversOffset(other, own.GetFragmentOffset()):
		case other.GetKind() == pb.EventKind_arrive:
			addedCount--
		case other.GetKind() == pb.EventKind_error:
			addedCount, isDivergent = addedCount+1, isDivergent || (other != own && !proto.Equal(other.GetDrop(), own.GetDrop()))
		default:
			addedCount, isDivergent = addedCount+1, isDivergent || (proof.IsTunnel(other.GetLink()) && own.GetKind() == pb.EventKind_leave)
		}
	}
	return isDivergent && addedCount > 0
}
