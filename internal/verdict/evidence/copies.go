package evidence

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// switchPort is a port of one switch. A migrating NIC has a port on two.
type switchPort struct{ switchID, port string }

// findCopies sets isCopy on the outcomes of each hop that copied a packet to several ports or switches, and relates the
// records of such a packet to its destination. It follows findOtherPorts.
func (s *summarizer) findCopies() {
	s.findUnlistedSwitches()
	var firstMarks map[switchPort]*record
	floods := floodFinder{summarizer: s}
	s.checkShapes(func(packetID int, grant *pb.Grant) bool {
		records, destination := s.packets[packetID], s.getDestination(s.getOrigin(grant).GetDirection())
		if destination == nil && s.isFloodedOnlyToGateway(records) {
			destination = &pb.Destination{SwitchIds: []string{s.evidence.GetSoleGatewayId()}}
		}
		if !s.flagCopies(records) && !s.flagFloodedCopy(records, destination, &floods) {
			return true
		}
		if firstMarks == nil {
			firstMarks = s.listFirstMarks()
		}
		for index := range records {
			records[index].hasCopies = true
			s.relateToDestination(records, &records[index], destination, firstMarks)
		}
		return false
	})
}

// getDestination returns nil if the plan has no NIC for direction.
func (s *summarizer) getDestination(direction pb.Direction) *pb.Destination {
	for _, listed := range s.evidence.GetDestinations() {
		if listed.GetDirection() == direction {
			return listed
		}
	}
	return nil
}

func (s *summarizer) getLoggingSwitchID(held *record) string {
	return s.log.epochs[held.epochIndex].facts.GetSwitchId()
}

// flagCopies sets isCopy on each of records whose visit has more outcomes than arrivals, for several peers. It reports
// whether there is one.
func (s *summarizer) flagCopies(records []record) (hasCopy bool) {
	for start, end := 0, 0; start < len(records); start = end {
		hopIndex := s.log.traits[records[start].eventIndex].getHopIndex()
		for end < len(records) && s.log.traits[records[end].eventIndex].getHopIndex() == hopIndex {
			end++
		}
		if end-start < 2 || s.log.traits[records[end-2].eventIndex].getKind() == pb.EventKind_arrive {
			continue
		}
		for index := start; index < end; index++ {
			records[index].isCopy = s.isCopy(records[start:end], &records[index])
			hasCopy = hasCopy || records[index].isCopy
		}
	}
	return hasCopy
}

// isCopy decides about held, one of records, which have one hop index.
func (s *summarizer) isCopy(records []record, held *record) bool {
	own, addedCount, hasOtherPeer := s.log.events[held.eventIndex], 0, false
	if own.GetKind() == pb.EventKind_arrive {
		return false
	}
	for index := range records {
		switch other := s.log.events[records[index].eventIndex]; {
		case records[index].epochIndex != held.epochIndex || !proof.CoversOffset(other, own.GetFragmentOffset()):
		case other.GetKind() == pb.EventKind_arrive:
			addedCount--
		default:
			addedCount, hasOtherPeer = addedCount+1, hasOtherPeer || other.GetPeer() != own.GetPeer()
		}
	}
	return hasOtherPeer && addedCount > 0
}

// flagFloodedCopy reports whether the packet of records may have been flooded to one switch. Its leave gets isCopy if that
// may be a flood and the packet was not delivered, or if it is from the destination's switch and the packet ends at another port.
func (s *summarizer) flagFloodedCopy(records []record, destination *pb.Destination, floods *floodFinder) bool {
	last := &records[len(records)-1]
	if last.isAtOtherPort || !s.log.traits[last.eventIndex].isDelivery {
		if floodIndex := floods.findFlood(records, destination); floodIndex >= 0 {
			records[floodIndex].isCopy = true
			return true
		}
	}
	if slices.Contains(destination.GetSwitchIds(), s.getLoggingSwitchID(last)) {
		return false
	}
	index := slices.IndexFunc(records, func(held record) bool {
		return s.log.traits[held.eventIndex].carriesMark && slices.Contains(destination.GetSwitchIds(), s.getLoggingSwitchID(&held))
	})
	if index >= 0 {
		records[index].isCopy = last.isAtOtherPort
	}
	return index >= 0
}

// isFloodedOnlyToGateway reports whether records are those of a packet for a public address that no NIC has, of which a flood
// sent the only copy to the network's only gateway. A NIC that is down may be the real next hop, a private address may be an unlisted one
// of any NIC, and a copy for a NIC shows that the gateway's switch need not have taken the packet as one for the outside.
func (s *summarizer) isFloodedOnlyToGateway(records []record) (isFlooded bool) {
	gatewayID := s.evidence.GetSoleGatewayId()
	for index := range records {
		held := &records[index]
		switch event := s.log.events[held.eventIndex]; {
		case event.GetKind() == pb.EventKind_arrive:
		case event.GetIsFlooded() && event.GetPeer() == gatewayID:
			tuple := &s.log.tuples[held.flowIndex]
			// A guest can give itself any address of its subnet, whose length is unknown for IPv4. The prefix is invalid for IPv4.
			isOnLink := netip.PrefixFrom(tuple.Source, 64).Contains(tuple.Destination) || tuple.Source.Is4() && !tuple.Source.IsPrivate()
			isFlooded = tuple.Destination.IsGlobalUnicast() && !tuple.Destination.IsPrivate() && !isOnLink && s.isKnownOutside(tuple.Destination)
		case s.getLoggingSwitchID(held) == gatewayID:
			if held.isAtOtherPort || (event.GetPeer() != "" && event.GetPeer() != agent.ExternalPortName) {
				return false
			}
		default:
			return false
		}
	}
	return isFlooded && !s.isFloodedWithoutNextHop(records)
}

// isFloodedWithoutNextHop reports whether a hop of records flooded the packet, and no later one knew the frame's destination.
// That may be a next hop whose port was deleted, such as a tenant's firewall, and any copy is then for nobody.
func (s *summarizer) isFloodedWithoutNextHop(records []record) bool {
	return slices.ContainsFunc(records, func(held record) bool {
		flood := s.log.events[held.eventIndex]
		return flood.GetIsFlooded() && !slices.ContainsFunc(records, func(later record) bool {
			arrival := s.log.events[later.eventIndex]
			return arrival.GetIsAddressed() && arrival.GetHopIndex() > flood.GetHopIndex()
		})
	})
}

// isFloodedBesideDownNIC reports whether a hop of records flooded the packet while the port of a NIC was down.
// That NIC may be the destination or the next hop, whose port is the reason for the flood.
func (s *summarizer) isFloodedBesideDownNIC(records []record) bool {
	return slices.ContainsFunc(records, func(held record) bool {
		event := s.log.events[held.eventIndex]
		return event.GetDrop().GetReason() == pb.DropReason_port_down && strings.Contains(event.GetPeer(), "/") &&
			slices.ContainsFunc(records, func(other record) bool {
				return other.epochIndex == held.epochIndex && s.log.events[other.eventIndex].GetIsFlooded()
			})
	})
}

// listFirstMarks returns the first record of the first packet that was marked at each port.
func (s *summarizer) listFirstMarks() map[switchPort]*record {
	firstMarks := map[switchPort]*record{}
	for packetID := range s.listPackets {
		first := &s.packets[packetID][0]
		event := s.log.events[first.eventIndex]
		if key := (switchPort{s.getLoggingSwitchID(first), event.GetPeer()}); event.GetKind() == pb.EventKind_arrive && !proof.IsTunnel(event.GetLink()) && firstMarks[key] == nil {
			firstMarks[key] = first
		}
	}
	return firstMarks
}

// relateToDestination sets isAtDestinationSwitch and isAtDestinationPort of held, one of records.
func (s *summarizer) relateToDestination(records []record, held *record, destination *pb.Destination, firstMarks map[switchPort]*record) {
	event, switchID := s.log.events[held.eventIndex], s.getLoggingSwitchID(held)
	if event.GetKind() == pb.EventKind_leave && proof.IsTunnel(event.GetLink()) {
		held.isAtDestinationSwitch = slices.Contains(destination.GetSwitchIds(), event.GetPeer())
		return
	}
	held.isAtDestinationSwitch = slices.Contains(destination.GetSwitchIds(), switchID)
	if event.GetKind() == pb.EventKind_arrive || event.GetPeer() == "" || held.isAtOtherPort {
		return
	}
	if held.isAtDestinationPort = slices.Contains(destination.GetPorts(), event.GetPeer()); !held.isAtDestinationPort {
		owner, _ := s.log.Owners.findOwner(s.newOwnerQuestion(records, held), false)
		held.isAtDestinationPort = owner == pb.AddressOwner_owned_by_port
	}
	// A VM that has sent a packet at this port runs here, whatever the inventory says.
	if sent := firstMarks[switchPort{switchID, event.GetPeer()}]; held.isAtDestinationPort && sent != nil && sent.epochIndex == held.epochIndex && sent.time < held.time {
		held.isAtDestinationSwitch = true
	}
}
