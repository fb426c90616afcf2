package explain

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// applies reports whether the wording of the trace follows rule. A running trace follows every rule.
func (w wording) applies(rule fact.Rule) bool {
	return w.trace.GetVerdict() == nil || rule.AppliesTo(w.trace.GetVerdict().GetFormatVersion())
}

// listExits returns the ports at which node delivered packets.
func listExits(node *pb.PathNode) []*pb.PathExit {
	if len(node.GetExits()) > 0 || node.GetDeliveredCount() == 0 {
		return node.GetExits()
	}
	return []*pb.PathExit{{Port: node.GetExitPort(), Link: node.GetExitLink(), DeliveredCount: node.GetDeliveredCount()}}
}

func hasExternalExit(node *pb.PathNode) bool {
	return slices.ContainsFunc(listExits(node), func(exit *pb.PathExit) bool { return exit.GetLink() == pb.Link_external_port })
}

// formatDestination returns "vm/eth0 on host-2", or "" if result does not say where the inventory had its destination.
func formatDestination(result *pb.DirectionResult) string {
	destination := result.GetDestination()
	if len(destination.GetPorts()) == 0 {
		return ""
	}
	return nameOrCount(destination.GetPorts(), "NIC") + prefixIfSet(" on ", nameOrCount(destination.GetSwitchIds(), "switch"))
}

// describeOtherExit says where the packets of cause, which has an exit_port, went in place of their destination. result may be nil.
func describeOtherExit(result *pb.DirectionResult, cause *pb.Uncertainty) string {
	hop, destination := cause.GetSwitchId(), formatDestination(result)
	switch {
	case cause.GetReason() == pb.InconclusiveReason_records_incomplete:
		return hop + " queued packets for " + cause.GetExitPort() + ", whose guest had stopped reading them"
	case cause.GetReason() == pb.InconclusiveReason_mark_lost:
		return hop + " sent packets for " + cmp.Or(destination, "a NIC's public address") + " to its external port, where their mark ends"
	case cause.GetExitPort() == agent.ExternalPortName && destination != "":
		return hop + " sent packets out of the cloud, but the inventory expects them at " + destination
	case cause.GetExitPort() == agent.ExternalPortName:
		return hop + " sent packets out of the cloud, and the inventory does not expect them there"
	case destination != "":
		return hop + " sent packets to " + cause.GetExitPort() + ", but the inventory expects them at " + destination
	default:
		return hop + " sent packets to " + cause.GetExitPort() + ", which the inventory does not have for their destination address"
	}
}

// suggestForOtherExit takes a cause with an exit_port.
func (w wording) suggestForOtherExit(result *pb.DirectionResult, cause *pb.Uncertainty) advice {
	hop, port := cause.GetSwitchId(), cause.GetExitPort()
	destinationIDs := result.GetDestination().GetSwitchIds()
	switch {
	case cause.GetReason() == pb.InconclusiveReason_records_incomplete:
		return advice{
			switchOwner, "Check whether the VM of " + port + " on " + hop + " is paused or hung.",
			"Check whether the VM of " + port + " on " + hop + " is paused or hung: nothing read its port for over 1 s. The packets wait there until the queue is full.",
		}
	case cause.GetReason() == pb.InconclusiveReason_mark_lost:
		return advice{
			supportTeam, "Trace the rest of the path from the receiving VM, with its public address and any source address.",
			"The packets were not lost up to the external port of " + hop + ", and may enter the cloud again without their marks. " +
				"Trace the rest from the receiving VM, with its public address as the destination and * as the source address. " +
				"If nothing matches there, check the network between the gateways, and the NAT rule of that address.",
		}
	case port == agent.ExternalPortName && result.GetIsFromOutside():
		return advice{
			switchOwner, "Check the NAT rule and the route for the destination address on " + hop + ".",
			"Check the NAT rule and the route for the destination address on " + hop + ": packets that had entered the cloud left it again. " +
				"If the address has moved, update the inventory.",
		}
	case port == agent.ExternalPortName && (!slices.Contains(destinationIDs, hop) || result.GetDestination().GetIsRouted()):
		return advice{
			switchOwner, "Check the route to the destination's subnet on " + hop + ", unless that subnet is a VLAN, which is not traced.",
			"Check the route to the destination's subnet on " + hop + ", and that its router has that subnet: a default route takes such packets out of the cloud. " +
				"A bridge also floods them there if the destination's port is down. If the subnet is a VLAN, that port is the right way, and the mark ends there. " +
				"If the address has moved or is not listed, update the inventory.",
		}
	case len(destinationIDs) > 0 && !slices.Contains(destinationIDs, hop):
		return advice{
			switchOwner, "Check whether " + port + " has a duplicate address or is an appliance, then why the packets reach " + hop + ".",
			"Check whether " + port + " has taken the destination's address, or is an appliance on its path. Otherwise check the destination's port, and the " +
				"neighbor, forwarding and route entries that lead to " + hop + ". If the address has moved, update the inventory.",
		}
	default:
		return advice{
			switchOwner, "Check the destination's port, and why " + hop + " chose " + port + ". If the address has moved, update the inventory.",
			"Check the destination's port, and why " + hop + " chose " + port + ": a bridge floods the packets for a port that is down, a mirror copies those that a rule refuses, " +
				"and a duplicate address or a wrong route attracts them. If the address has moved or is not listed, update the inventory.",
		}
	}
}

// staleEntryReasons are those for which a healthy switch drops the packets for a NIC that it does not have.
var staleEntryReasons = []pb.DropReason{
	pb.DropReason_drop_reason_unspecified, pb.DropReason_unknown, pb.DropReason_no_route, pb.DropReason_no_neighbor, pb.DropReason_port_down,
	pb.DropReason_forwarding_database, pb.DropReason_other_mac_address,
}

// mayBeMisdirected reports whether the fault of site may be that its packets were sent there at all.
func mayBeMisdirected(site *pb.LossSite) bool {
	return site.GetIsOffPath() && slices.Contains(staleEntryReasons, site.GetDrop().GetReason()) && site.GetDrop().GetTunnelPeer() == ""
}

// describeExpectedSwitch returns a sentence for a site that mayBeMisdirected, and otherwise "".
func describeExpectedSwitch(site *pb.LossSite, result *pb.DirectionResult) string {
	if !mayBeMisdirected(site) {
		return ""
	}
	return "The inventory has the destination " + cmp.Or(prefixIfSet("on ", nameOrCount(result.GetDestination().GetSwitchIds(), "switch")), "elsewhere") + "."
}

// suggestForMisdirection precedes ownStep, the step for the site itself.
func suggestForMisdirection(site *pb.LossSite, result *pb.DirectionResult, ownStep advice) advice {
	senderID, switchID := site.GetPreviousSwitchId(), site.GetSwitchId()
	return advice{
		switchOwner, "Check whether " + senderID + " has a stale forwarding entry or route: the inventory does not have " + switchID + " on this path.",
		joinSentences(describeExpectedSwitch(site, result), "It does not list "+switchID+" for this flow, so first check the forwarding entry or route by which "+
			senderID+" sends the packets there: it may be stale, as after a migration.", "If "+switchID+" is on the right path, the fault is there.", ownStep.text),
	}
}

// sharedAddressSpace is that of RFC 6598.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// findUntranslatedExit returns a switch at which the forward packets left for the internet with a source address to which no reply
// can return from there, if no reply came. Otherwise it returns "".
func (w wording) findUntranslatedExit() string {
	verdict := w.trace.GetVerdict()
	if !w.applies(fact.ExpectedExits) || verdict.GetProbe() || !hasNoReplies(findDirection(verdict, pb.Direction_reply)) {
		return ""
	}
	isInternal := func(address netip.Addr) bool { return address.IsPrivate() || sharedAddressSpace.Contains(address) }
	for _, node := range findDirection(verdict, pb.Direction_forward).GetNodes() {
		source, _ := netip.ParseAddr(node.GetFlowOut().GetSourceAddress()) // A hidden address is neither internal nor global.
		destination, _ := netip.ParseAddr(node.GetFlowOut().GetDestinationAddress())
		if hasExternalExit(node) && len(listExits(node)) == 1 && isInternal(source) && destination.IsGlobalUnicast() && !isInternal(destination) {
			return node.GetSwitchId()
		}
	}
	return ""
}

func suggestForUntranslatedExit(switchID string) advice {
	return advice{
		switchOwner, "Check the source NAT of " + switchID + ": the packets left with a private source address.",
		"Check the source NAT of " + switchID + ": the packets left for a public address with a private source address, and no reply came. " +
			"If a later device translates them, check the path outside the cloud, which was not traced.",
	}
}
