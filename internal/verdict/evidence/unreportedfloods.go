package evidence

import (
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// nextHop is a peer to which a switch sent packets for an address.
type nextHop struct {
	switchID, peerID string
	network          uint32
	address          netip.Addr
}

// floodFinder tells which leaves may have been floods to a switch that is not on the packet's path.
type floodFinder struct {
	*summarizer
	// deliveringHops has the next hops by which a packet was delivered. It is nil until it is needed.
	deliveringHops map[nextHop]bool
}

// findFlood returns the index of the first of records that is a flood to a tunnel or may be one, or -1.
func (f *floodFinder) findFlood(records []record, destination *pb.Destination) int {
	for index := range records {
		event := f.log.events[records[index].eventIndex]
		if event.GetIsFlooded() || (proof.IsUnexplainedLeave(event) && !f.isPeerOnPath(records[index:], destination)) {
			return index
		}
	}
	return -1
}

// isPeerOnPath reports whether the peer of the first of records, a leave, is known to lead to the packet's destination. The
// inventory's switches do, unless the packet has already reached that of its destination.
func (f *floodFinder) isPeerOnPath(records []record, destination *pb.Destination) bool {
	leave, destinationIDs := f.getNextHop(&records[0]), destination.GetSwitchIds()
	isFirstHop := func(origin *pb.Origin) bool {
		return origin.GetDirection() == pb.Direction_forward && origin.GetSwitchId() == leave.peerID
	}
	isListed := slices.Contains(f.log.ListedSwitchIDs, leave.peerID) || slices.ContainsFunc(f.evidence.GetOrigins(), isFirstHop)
	if slices.Contains(destinationIDs, leave.peerID) || (isListed && !slices.Contains(destinationIDs, leave.switchID)) {
		return true
	}
	isRoutedLater := slices.ContainsFunc(records, func(later record) bool { return f.log.events[later.eventIndex].GetIsRouted() })
	return isRoutedLater || f.listDeliveringHops()[leave]
}

func (f *floodFinder) getNextHop(leave *record) nextHop {
	tuple := &f.log.tuples[leave.flowIndex]
	return nextHop{f.getLoggingSwitchID(leave), f.log.events[leave.eventIndex].GetPeer(), tuple.Network, tuple.Destination}
}

func (f *floodFinder) listDeliveringHops() map[nextHop]bool {
	if f.deliveringHops != nil {
		return f.deliveringHops
	}
	f.deliveringHops = map[nextHop]bool{}
	for packetID := range f.listPackets {
		records := f.packets[packetID]
		if last := &records[len(records)-1]; !f.log.traits[last.eventIndex].isDelivery || last.isAtOtherPort {
			continue
		}
		for index := range records {
			if leave := &records[index]; f.log.traits[leave.eventIndex].carriesMark && !f.isCopy(records, leave) {
				f.deliveringHops[f.getNextHop(leave)] = true
			}
		}
	}
	return f.deliveringHops
}
