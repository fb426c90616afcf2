package evidence

import (
	"net/netip"
	"slices"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findOtherPorts sets isAtOtherPort on each delivery of a packet for a known NIC to another port. A bridge floods a packet
// for a missing NIC, and a mirror copies one that is then denied.
func (s *summarizer) findOtherPorts() {
	for _, destination := range s.evidence.GetDestinations() {
		isOtherPort := make([]bool, len(s.log.events))
		for index, event := range s.log.events {
			// A switch that has no name "<vm>/<nic>" for a port reports its interface, which the inventory does not know.
			isNamed := event.GetLink() == pb.Link_external_port || strings.Contains(event.GetPeer(), "/")
			isOtherPort[index] = s.log.traits[index].isDelivery && isNamed && !slices.Contains(destination.GetPorts(), event.GetPeer())
		}
		if !slices.Contains(isOtherPort, true) {
			continue
		}
		addresses := map[netip.Addr]bool{}
		for _, text := range destination.GetAddresses() {
			if address, err := netip.ParseAddr(text); err == nil {
				addresses[address] = true
			}
		}
		for packetID, grant := range s.listPackets {
			if s.getOrigin(grant).GetDirection() != destination.GetDirection() {
				continue
			}
			for index := range s.packets[packetID] {
				held := &s.packets[packetID][index]
				held.isAtOtherPort = isOtherPort[held.eventIndex] && addresses[s.log.tuples[held.flowIndex].Destination]
			}
		}
	}
}
