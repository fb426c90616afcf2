package evidence

import (
	"net/netip"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findOtherPorts sets isAtOtherPort on each delivery or drop of a copy that says nothing about the packet's fate. A bridge
// floods a packet for a missing NIC, and a mirror copies one that is then denied.
func (s *summarizer) findOtherPorts() {
	clear(s.log.Owners.questions)
	for _, direction := range []pb.Direction{pb.Direction_forward, pb.Direction_reply} {
		destination := s.getDestination(direction)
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
		senders := s.listSenders()
		s.checkShapes(func(packetID int, grant *pb.Grant) bool {
			isRegular := true
			for index := range s.packets[packetID] {
				if held := &s.packets[packetID][index]; isUnlisted[held.eventIndex] && s.getOrigin(grant).GetDirection() == direction {
					s.checkUnlistedPort(s.packets[packetID], held, addresses, senders)
					isRegular = isRegular && !held.isAtOtherPort
				}
			}
			return isRegular
		})
	}
}

// portAddress is an address behind a port.
type portAddress struct {
	port    string
	address netip.Addr
}

// listSenders returns the ports at which packets were marked, with their source addresses.
func (s *summarizer) listSenders() map[portAddress]bool {
	senders := map[portAddress]bool{}
	s.checkShapes(func(packetID int, _ *pb.Grant) bool {
		for _, held := range s.packets[packetID] {
			if event := s.log.events[held.eventIndex]; event.GetKind() == pb.EventKind_arrive && !proof.IsTunnel(event.GetLink()) {
				senders[portAddress{event.GetPeer(), s.log.tuples[held.flowIndex].Source}] = true
			}
		}
		return true
	})
	return senders
}

// checkUnlistedPort decides about held, one of records at a port that is not listed for the NICs with addresses.
func (s *summarizer) checkUnlistedPort(records []record, held *record, addresses map[netip.Addr]bool, senders map[portAddress]bool) {
	event, address := s.log.events[held.eventIndex], s.log.tuples[held.flowIndex].Destination
	isExternal, isLeave := event.GetLink() == pb.Link_external_port || event.GetPeer() == agent.ExternalPortName, event.GetKind() == pb.EventKind_leave
	switch {
	case addresses[address]:
		// A switch that has no name "<vm>/<nic>" for a port reports its interface, which may be that of any NIC.
		held.isAtOtherPort, held.mayBeDestination = true, isLeave && !isExternal && !strings.Contains(event.GetPeer(), "/")
	case address.IsMulticast() || address == netip.AddrFrom4([4]byte{255, 255, 255, 255}):
		// Any copy is a delivery.
		held.isAtOtherPort, held.mayBeDestination = false, false
	default:
		held.isAtOtherPort = !s.isAtDestination(records, held, senders, isExternal)
		held.mayBeDestination = held.isAtOtherPort && isLeave
	}
}

// isAtDestination reports whether held, one of records, decides the fate of a packet for an address that the plan lacks.
// A flood to one port has the records of a delivery, so only a reply or the inventory proves one.
func (s *summarizer) isAtDestination(records []record, held *record, senders map[portAddress]bool, isExternal bool) bool {
	event := s.log.events[held.eventIndex]
	key, isLeave := portAddress{event.GetPeer(), s.log.tuples[held.flowIndex].Destination}, event.GetKind() == pb.EventKind_leave
	isDivergent := s.hasDivergentCopy(records, held) || (isExternal && isLeave && (s.isFloodedBesideDownNIC(records) || s.isFloodedWithoutNextHop(records)))
	mayLeaveCloud := isExternal && (!key.address.IsPrivate() || !s.hasDeliveryAtAnotherPort(records, event))
	if !isDivergent && (senders[key] || (mayLeaveCloud && s.isKnownOutside(key.address))) {
		return true
	}
	switch owner, isKnown := s.log.Owners.findOwner(key, !isDivergent); {
	case owner == pb.AddressOwner_owned_by_port:
		return true
	case isDivergent || owner == pb.AddressOwner_owned_by_other_nic:
		return false
	case !isLeave:
		return true
	case isKnown:
		return mayLeaveCloud
	}
	s.evidence.HasUnverifiedPorts = !s.log.Owners.IsProvisional
	return s.log.Owners.IsProvisional
}

// isKnownOutside reports whether the request names address, so that the plan would list a NIC that has it.
func (s *summarizer) isKnownOutside(address netip.Addr) bool {
	selector, err := flow.SelectorFromProto(s.evidence.Origins[0].GetSelector())
	single := netip.PrefixFrom(address, address.BitLen())
	return err == nil && (selector.Source == single || selector.Destination == single)
}

// hasDeliveryAtAnotherPort reports whether one of records delivers the bytes of own at another port, as a flood does.
func (s *summarizer) hasDeliveryAtAnotherPort(records []record, own *pb.Event) bool {
	return slices.ContainsFunc(records, func(held record) bool {
		other := s.log.events[held.eventIndex]
		return s.log.traits[held.eventIndex].isDelivery && other.GetPeer() != own.GetPeer() && proof.CoversOffset(other, own.GetFragmentOffset())
	})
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
		case other.GetKind() == pb.EventKind_error && own.GetKind() == pb.EventKind_leave && other.GetPeer() == own.GetPeer():
			// The port has dropped a duplicate.
			addedCount++
		case other.GetKind() == pb.EventKind_error && own.GetPeer() == agent.ExternalPortName && strings.Contains(other.GetPeer(), "/") &&
			(own.GetKind() == pb.EventKind_error || other.GetDrop().GetReason() == pb.DropReason_port_down):
			// A switch may flood every packet for a provider network, also to NICs that refuse it or are down.
			addedCount++
		case other.GetKind() == pb.EventKind_error:
			addedCount, isDivergent = addedCount+1, isDivergent || (other != own && !proto.Equal(other.GetDrop(), own.GetDrop()))
		default:
			addedCount, isDivergent = addedCount+1, isDivergent || (proof.IsTunnel(other.GetLink()) && own.GetKind() == pb.EventKind_leave)
		}
	}
	return isDivergent && addedCount > 0
}
