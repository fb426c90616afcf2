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
			isUnlisted[index] = isAtPort && (event.GetIsUnread() || !slices.Contains(destination.GetPorts(), event.GetPeer()))
		}
		if !slices.Contains(isUnlisted, true) {
			continue
		}
		expected := newExpectedExit(direction, destination)
		senders := s.listSenders()
		s.checkShapes(func(packetID int, grant *pb.Grant) bool {
			isRegular := true
			for index := range s.packets[packetID] {
				if held := &s.packets[packetID][index]; isUnlisted[held.eventIndex] && s.getOrigin(grant).GetDirection() == direction {
					s.checkUnlistedPort(s.packets[packetID], held, expected, senders)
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

// expectedExit is what the plan says about the end of one direction.
type expectedExit struct {
	direction pb.Direction
	// endsAtNIC is set if the packets belong at a listed NIC, whatever their address has become. isRouted is as in pb.Destination.
	endsAtNIC, isRouted        bool
	ports                      []string
	addresses, publicAddresses map[netip.Addr]bool
}

// newExpectedExit takes a destination that may be nil.
func newExpectedExit(direction pb.Direction, destination *pb.Destination) *expectedExit {
	parseAddresses := func(texts []string) map[netip.Addr]bool {
		addresses := map[netip.Addr]bool{}
		for _, text := range texts {
			if address, err := netip.ParseAddr(text); err == nil {
				addresses[address] = true
			}
		}
		return addresses
	}
	return &expectedExit{
		direction: direction, endsAtNIC: destination != nil && !destination.GetIsRouted(), isRouted: destination.GetIsRouted(), ports: destination.GetPorts(),
		addresses: parseAddresses(destination.GetAddresses()), publicAddresses: parseAddresses(destination.GetPublicAddresses()),
	}
}

// checkUnlistedPort decides about held, one of records at a port that the plan does not list for their destination.
func (s *summarizer) checkUnlistedPort(records []record, held *record, expected *expectedExit, senders map[portAddress]bool) {
	event, address := s.log.events[held.eventIndex], s.log.tuples[held.flowIndex].Destination
	isExternal, isLeave := event.GetLink() == pb.Link_external_port || event.GetPeer() == agent.ExternalPortName, event.GetKind() == pb.EventKind_leave
	firstAddress := s.log.tuples[records[0].flowIndex].Destination
	switch {
	case event.GetIsUnread():
		// The packet waits at the port, which may be its destination's.
		held.isAtOtherPort = true
		held.mayBeDestination = slices.Contains(expected.ports, event.GetPeer()) || !expected.endsAtNIC && !s.isForOtherNIC(records, held)
	case address.IsMulticast() || address == netip.AddrFrom4([4]byte{255, 255, 255, 255}):
		// Any copy is a delivery.
		held.isAtOtherPort, held.mayBeDestination = false, false
	case expected.endsAtNIC && (expected.addresses[address] || isExternal && isLeave):
		// A switch that has no name "<vm>/<nic>" for a port reports its interface, which may be that of any NIC.
		held.isAtOtherPort, held.mayBeDestination = true, isLeave && !isExternal && !strings.Contains(event.GetPeer(), "/")
		held.mayReenter = isExternal && isLeave && expected.publicAddresses[address] && !s.isTurnedBack(records, held)
	case expected.endsAtNIC && isLeave && strings.Contains(event.GetPeer(), "/") && firstAddress != address && expected.publicAddresses[firstAddress] &&
		!s.sharesPublicAddress(event.GetPeer(), firstAddress):
		// A NAT rule has translated the destination's public address to another NIC, whose replies prove nothing.
		held.isAtOtherPort, held.mayBeDestination = true, false
	default:
		isAtDestination, owner := s.isAtDestination(records, held, expected, senders, isExternal)
		held.isAtOtherPort, held.mayBeDestination = !isAtDestination, !isAtDestination && isLeave
		held.mayReenter = held.mayBeDestination && isExternal && (owner == pb.AddressOwner_owned_as_public_address || expected.publicAddresses[address])
	}
}

// isForOtherNIC reports whether the inventory has the destination of held, one of records, at another NIC than that of its port.
func (s *summarizer) isForOtherNIC(records []record, held *record) bool {
	question := s.newOwnerQuestion(records, held)
	owner, _ := s.log.Owners.findOwner(question, false)
	return owner == pb.AddressOwner_owned_by_other_nic && strings.Contains(question.port, "/")
}

// sharesPublicAddress reports whether the NIC of port lists address too, as the backends of a load balancer do.
func (s *summarizer) sharesPublicAddress(port string, address netip.Addr) bool {
	owner, isKnown := s.log.Owners.findOwner(ownerQuestion{portAddress{port, address}, true}, true)
	if !isKnown {
		s.evidence.HasUnverifiedPorts = !s.log.Owners.IsProvisional
		return s.log.Owners.IsProvisional
	}
	return owner == pb.AddressOwner_owned_by_port
}

// isTurnedBack reports whether the packet of records entered at an external port with the destination address that it has at held.
func (s *summarizer) isTurnedBack(records []record, held *record) bool {
	first := s.log.events[records[0].eventIndex]
	return first.GetKind() == pb.EventKind_arrive && first.GetLink() == pb.Link_external_port && !s.newOwnerQuestion(records, held).isTranslated
}

// newOwnerQuestion returns the question about the port of held, one of records.
func (s *summarizer) newOwnerQuestion(records []record, held *record) ownerQuestion {
	address := s.log.tuples[held.flowIndex].Destination
	return ownerQuestion{portAddress{s.log.events[held.eventIndex].GetPeer(), address}, s.log.tuples[records[0].flowIndex].Destination != address}
}

// isAtDestination reports whether held, one of records, decides the fate of a packet for an address that the plan lacks, and
// returns the inventory's answer if it was needed. A flood to one port has the records of a delivery, so only the inventory proves
// one, or a reply for an address that no NIC of the packet's network has.
func (s *summarizer) isAtDestination(records []record, held *record, expected *expectedExit, senders map[portAddress]bool, isExternal bool) (bool, pb.AddressOwner) {
	event, question := s.log.events[held.eventIndex], s.newOwnerQuestion(records, held)
	isLeave, hasReplied := event.GetKind() == pb.EventKind_leave, senders[question.portAddress]
	isDivergent := s.hasDivergentCopy(records, held) || (isExternal && isLeave && (s.isFloodedBesideDownNIC(records) || s.isFloodedWithoutNextHop(records)))
	mayLeaveCloud := isExternal && (!question.address.IsPrivate() || !s.hasDeliveryAtAnotherPort(records, event))
	// The inventory knows no network for a translated address, nor a NIC for an unnamed port. A reply ends where its request was marked.
	isProvenByReply := hasReplied && (expected.direction == pb.Direction_reply || !isLeave ||
		!isExternal && (question.isTranslated || !strings.Contains(question.port, "/")))
	isOutside := (hasReplied && isExternal || mayLeaveCloud) && s.isKnownOutside(question.address) && (!isLeave || !expected.isRouted)
	if !isDivergent && (isProvenByReply || isOutside) {
		return true, pb.AddressOwner_address_owner_unspecified
	}
	owner, isKnown := s.log.Owners.findOwner(question, !isDivergent)
	switch {
	case owner == pb.AddressOwner_owned_by_port:
		return true, owner
	case isDivergent || owner == pb.AddressOwner_owned_by_other_nic:
		return false, owner
	case !isLeave:
		return true, owner
	case owner == pb.AddressOwner_owned_as_public_address && isExternal:
		return false, owner
	case isKnown:
		return hasReplied || mayLeaveCloud && owner == pb.AddressOwner_owned_by_no_nic, owner
	}
	s.evidence.HasUnverifiedPorts = !s.log.Owners.IsProvisional
	return s.log.Owners.IsProvisional, owner
}

// isKnownOutside reports whether the request names address, so that the plan would list a NIC that has it.
func (s *summarizer) isKnownOutside(address netip.Addr) bool {
	selector, err := flow.SelectorFromProto(s.evidence.Origins[0].GetSelector())
	single := netip.PrefixFrom(address, address.BitLen())
	return err == nil && (selector.Source == single || selector.Destination == single)
}

// findUnlistedSwitches sets the evidence's unlisted_switch_ids.
func (s *summarizer) findUnlistedSwitches() {
	s.evidence.UnlistedSwitchIds = nil
	s.checkShapes(func(packetID int, grant *pb.Grant) bool {
		last, destination := &s.packets[packetID][len(s.packets[packetID])-1], s.getDestination(s.getOrigin(grant).GetDirection())
		event, switchID := s.log.events[last.eventIndex], s.getLoggingSwitchID(last)
		if event.GetKind() == pb.EventKind_leave {
			switchID = event.GetPeer()
		}
		isListed := func(origin *pb.Origin) bool { return origin.GetSwitchId() == switchID }
		if len(destination.GetSwitchIds()) > 0 && !s.log.traits[last.eventIndex].isDelivery && !slices.Contains(destination.GetSwitchIds(), switchID) &&
			!slices.Contains(s.log.ListedSwitchIDs, switchID) && !slices.ContainsFunc(s.evidence.GetOrigins(), isListed) && !slices.Contains(s.evidence.GetUnlistedSwitchIds(), switchID) {
			s.evidence.UnlistedSwitchIds = append(s.evidence.UnlistedSwitchIds, switchID)
		}
		return true
	})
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
