package explain

import (
	"cmp"
	"net/netip"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// tunnelDropWording has the meaning of each reason for a packet that the hop had encapsulated. %s is the tunnel's peer.
var tunnelDropWording = map[pb.DropReason]string{
	pb.DropReason_no_neighbor:     "the underlay's next hop toward %s did not answer",
	pb.DropReason_no_route:        "no underlay route to %s",
	pb.DropReason_blackhole_route: "the underlay route to %s is a blackhole",
	pb.DropReason_port_down:       "the uplink toward %s was down",
}

// describeTunnelDrop returns "" unless drop has the peer that its hop could not reach.
func describeTunnelDrop(drop *pb.Drop) string {
	if drop.GetTunnelPeer() == "" {
		return ""
	}
	return strings.Replace(tunnelDropWording[drop.GetReason()], "%s", drop.GetTunnelPeer(), 1)
}

// isTunnelDrop reports whether the hop of drop could not reach a tunnel's peer. An agent of 0.4.0 says so only in the detail.
func (w wording) isTunnelDrop(drop *pb.Drop) bool {
	return describeTunnelDrop(drop) != "" ||
		w.applies(fact.ObservedCauses) && drop.GetReason() == pb.DropReason_no_neighbor && strings.HasSuffix(drop.GetDetail(), "for the tunnel packet")
}

func suggestForTunnelDrop(switchID string, drop *pb.Drop) advice {
	peer := cmp.Or(drop.GetTunnelPeer(), "the tunnel's peer")
	switch drop.GetReason() {
	case pb.DropReason_no_neighbor:
		return advice{
			underlayTeam, "Check whether " + peer + " and its uplink are up, then the underlay from " + switchID + ".",
			"Check whether " + peer + " and its uplink are up, then the underlay from " + switchID + ": its ARP or neighbor discovery got no answer " +
				"from that peer, or from the router that leads there. The evidence does not show that " + switchID + " is faulty.",
		}
	case pb.DropReason_port_down:
		return advice{owner: switchOwner, text: "Check the uplink of " + switchID + "."}
	default:
		return advice{owner: switchOwner, text: "Check the underlay route from " + switchID + " to " + peer + "."}
	}
}

// findUnlistedPeer returns the tunnel address for which the packets of cause left without their marks, if it is no switch's. result may be nil.
func (w wording) findUnlistedPeer(result *pb.DirectionResult, cause *pb.Uncertainty) netip.Addr {
	if !w.applies(fact.ObservedCauses) || cause.GetReason() != pb.InconclusiveReason_mark_lost || cause.GetSwitchId() != cause.GetLastSeenSwitchId() {
		return netip.Addr{}
	}
	for _, node := range result.GetNodes() {
		// An agent names a peer by its address if it has no ID for it. A switch whose ID is an address has answered.
		address, err := netip.ParseAddr(node.GetSwitchId())
		if edge := findEdge(result, cause.GetSwitchId(), node.GetSwitchId()); err == nil && edge != nil && edge.GetArrivedCount() == 0 && node.GetState() != pb.ArmState_armed {
			return address
		}
	}
	return netip.Addr{}
}

func describeUnlistedPeer(switchID string, address netip.Addr) string {
	if address.IsMulticast() {
		return switchID + " flooded the packets to the multicast group " + address.String() + ", where they get no mark"
	}
	return switchID + " sent the packets to " + address.String() + ", which is no known tunnel address"
}

func suggestForUnlistedPeer(switchID string, address netip.Addr) advice {
	if address.IsMulticast() {
		return advice{
			switchOwner, "Check why the forwarding database of " + switchID + " lacks the destination, and that the group reaches its host.",
			"Check why the forwarding database of " + switchID + " lacks the destination, and that the underlay forwards the group " + address.String() +
				" to its host. Packets for a group are not traced.",
		}
	}
	return advice{
		switchOwner, "Check the forwarding entry or route by which " + switchID + " chose that address.",
		"Check the forwarding entry or route by which " + switchID + " chose " + address.String() + ". If that address is right, add it to the agent's --peers-file.",
	}
}
