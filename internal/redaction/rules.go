package redaction

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func (r *redactor) redactRules(result *pb.DirectionResult) {
	for _, site := range result.GetLossSites() {
		if !HasRule(site.GetDrop()) {
			continue
		}
		isAtSite := func(node *pb.PathNode) bool { return node.GetSwitchId() == site.GetSwitchId() }
		if slices.ContainsFunc(result.GetNodes(), isAtSite) && !slices.ContainsFunc(result.GetNodes(), func(node *pb.PathNode) bool {
			return isAtSite(node) && !r.ownsRule(result.GetDirection(), site, node)
		}) {
			r.shownDrops = append(r.shownDrops, site.GetDrop())
		} else {
			site.Drop, r.trace.IsRedacted = HideRule(site.GetDrop()), true
		}
	}
}

// ownsRule reports whether the rule of site at node is the caller's. It is if it has refused one packet to which no rule of another
// tenant applies there.
func (r *redactor) ownsRule(direction pb.Direction, site *pb.LossSite, node *pb.PathNode) bool {
	packet := site.GetRefusedPacket()
	if packet == nil {
		packet = r.inferRefusedPacket(direction, site, node)
	}
	switch {
	case r.isNearEndLost || packet == nil:
		return false
	case !r.isPortVisible(node.GetEntryPort()) || !r.isPortVisible(node.GetExitPort()) || !r.isPortVisible(packet.GetExitPort()):
		return false
	case r.isSenderLost:
		return direction == pb.Direction_forward && r.isRefusedAtTracedNIC(packet, node)
	case r.findNIC(packet.GetExitPort()) != nil && r.isPortVisible(packet.GetEntryPort()):
		return true
	case (direction == pb.Direction_forward) == r.trace.GetInbound():
		return r.ownsInwardRule(packet, node)
	}
	return r.isPortVisible(packet.GetEntryPort()) && r.ownsOutwardRule(packet, node)
}

// inferRefusedPacket stands in for the field that a verdict of 0.2.0 lacks. It returns nil unless the packets of site had the
// addresses of node, and arrived there for a NIC of the traced network. The switch may have translated any other address.
func (r *redactor) inferRefusedPacket(direction pb.Direction, site *pb.LossSite, node *pb.PathNode) *pb.RefusedPacket {
	destination := listAddresses(node.GetFlowIn())[1]
	hasOnePeer := !r.trace.GetInbound() && r.requestedPeer.IsSingleIP() && r.requestedPeer.Addr() == r.getPeer(direction, node.GetFlowIn())
	if !hasOnePeer && site.GetPacketCount() != node.GetArrivedCount() || len(r.findNICs(r.network.GetId(), destination)) == 0 {
		return nil
	}
	packet := &pb.RefusedPacket{EntryPort: node.GetEntryPort(), Flow: node.GetFlowIn()}
	if !r.knownAddresses[destination] {
		packet.TranslatedDestinationAddress = destination.String()
	}
	return packet
}

// ownsInwardRule is ownsRule for a packet from the far end.
func (r *redactor) ownsInwardRule(packet *pb.RefusedPacket, node *pb.PathNode) bool {
	switchID, isFromOwnNIC := node.GetSwitchId(), r.findNIC(packet.GetEntryPort()) != nil
	address, isTranslated := getDestination(packet)
	// The address of an inbound flow may lead to another tenant's backend. A reply returns to the NIC that opened the connection.
	if isTranslated && r.trace.GetInbound() && r.hasOverlap(switchID, address) {
		return false
	}
	if isTranslated && !r.isOwnReceiver(address, listAddresses(packet.GetFlow())[1], switchID) {
		isInTransit := r.isNetworkSwitch(switchID) || node.GetHopIndex() == 0
		if !isInTransit || !r.isNearAddress(address) || r.hasOverlap(switchID, address) {
			return false
		}
	}
	switch {
	case r.trace.GetInbound() || isFromOwnNIC:
		return true
	case slices.Contains(r.nearSwitchIDs, switchID):
		return !r.isNetworkShared() && (node.GetHopIndex() > 0 || packet.GetEntryPort() == agent.ExternalPortName)
	}
	return r.isNetworkSwitch(switchID) && r.isPortVisible(packet.GetEntryPort()) && len(r.foreignPeers) == 0
}

// ownsOutwardRule is ownsRule for a packet of the caller to the far end.
func (r *redactor) ownsOutwardRule(packet *pb.RefusedPacket, node *pb.PathNode) bool {
	switchID := node.GetSwitchId()
	peer, isTranslated := getDestination(packet)
	switch {
	case r.isOwnPeer(peer, switchID):
		return true
	case slices.Contains(r.nearSwitchIDs, switchID):
		return !r.isNetworkShared() && !isTranslated && r.excludesForeignPeer(node)
	}
	return len(r.foreignPeers) == 0 && r.knownAddresses[peer] && r.isNetworkSwitch(switchID)
}

// getDestination returns the address for which packet was bound when it was refused.
func getDestination(packet *pb.RefusedPacket) (address netip.Addr, isTranslated bool) {
	if address, err := netip.ParseAddr(packet.GetTranslatedDestinationAddress()); err == nil {
		return address, true
	}
	return listAddresses(packet.GetFlow())[1], false
}

func (r *redactor) isNetworkSwitch(switchID string) bool {
	return slices.Contains(r.network.GetRouterIds(), switchID) || slices.Contains(r.network.GetGatewayIds(), switchID)
}

func (r *redactor) isNetworkShared() bool {
	return strings.Contains(r.network.GetId(), inventory.SharedNetworkSeparator)
}

// excludesForeignPeer reports whether the untranslated far end is known not to be another tenant's NIC on the switch of node.
func (r *redactor) excludesForeignPeer(node *pb.PathNode) bool {
	switchID, recorded := node.GetSwitchId(), r.trace.GetPeerOwners()
	switch {
	case slices.ContainsFunc(r.foreignPeers, func(nic *pb.NIC) bool { return nic.GetSwitchId() == switchID }):
		return false
	case recorded.GetIsComplete() || recorded.GetSearchedSwitchId() == switchID:
		return true
	}
	// Packets of a single peer that left for a tunnel show it to be on another switch.
	return r.requestedPeer.IsSingleIP() && node.GetEntryPort() == r.getNearPort() && node.GetLeftCount() > node.GetDeliveredCount()
}

// redactRefusedPackets removes those of result that have a hidden rule, port or address.
func (r *redactor) redactRefusedPackets(result *pb.DirectionResult) {
	for _, site := range result.GetLossSites() {
		if packet := site.GetRefusedPacket(); packet != nil {
			address, _ := getDestination(packet)
			if site.GetDrop().GetRuleId() == Placeholder || !r.isPortVisible(packet.GetEntryPort()) ||
				!r.isFlowVisible(result.GetDirection(), packet.GetFlow()) || !r.knownAddresses[address] && len(r.listOwnNICs(address)) == 0 {
				site.RefusedPacket, r.trace.IsRedacted = nil, true
			}
		}
	}
}

// HasRule reports whether drop tells of a rule or a group of rules.
func HasRule(drop *pb.Drop) bool {
	return drop.GetRuleId() != "" || drop.GetRuleGroup() != "" || drop.GetRuleText() != ""
}

// HideRule returns drop without its rule.
func HideRule(drop *pb.Drop) *pb.Drop {
	return &pb.Drop{Reason: drop.GetReason(), RuleId: Placeholder, Queue: drop.GetQueue(), Mtu: drop.GetMtu()}
}
