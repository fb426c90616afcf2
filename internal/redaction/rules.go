package redaction

import (
	"slices"
	"strings"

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

// ownsRule reports whether every rule that can have refused the packets of site at node is the caller's.
func (r *redactor) ownsRule(direction pb.Direction, site *pb.LossSite, node *pb.PathNode) bool {
	switchID, peer := node.GetSwitchId(), r.getPeer(direction, node.GetFlowIn())
	// A node has the tuple of one of its packets. With a prefix, the site's packets may have had other peers.
	isPeerOfSite := r.requestedPeer.IsSingleIP() || site.GetPacketCount() == node.GetArrivedCount()
	switch {
	case r.isNearAddressLost:
		return false
	case r.trace.GetInbound() && direction == pb.Direction_forward:
		// The packets were marked at a NIC of the traced network, or at its gateway for an address that only it has.
		return true
	case !r.isPortVisible(node.GetEntryPort()) || !r.isPortVisible(node.GetExitPort()):
		return false
	case isPeerOfSite && r.isOwnPeer(peer, switchID):
		return true
	case slices.Contains(r.nearSwitchIDs, switchID):
		return !strings.Contains(r.network.GetId(), inventory.SharedNetworkSeparator) && r.isUntranslated(peer) && r.excludesForeignPeer(node, isPeerOfSite)
	}
	return len(r.foreignPeers) == 0 && r.isUntranslated(peer) &&
		(slices.Contains(r.network.GetRouterIds(), switchID) || slices.Contains(r.network.GetGatewayIds(), switchID))
}

// excludesForeignPeer reports whether the far end of the refused packets is known not to be another tenant's NIC on the switch of node.
func (r *redactor) excludesForeignPeer(node *pb.PathNode, isPeerOfSite bool) bool {
	switchID, recorded := node.GetSwitchId(), r.trace.GetPeerOwners()
	switch {
	case slices.ContainsFunc(r.foreignPeers, func(nic *pb.NIC) bool { return nic.GetSwitchId() == switchID }):
		return false
	case recorded.GetIsComplete() || recorded.GetSearchedSwitchId() == switchID:
		return isPeerOfSite || len(r.listForeignOwners()) == 0
	}
	// Packets of a single peer that came from a tunnel, or left for one, show it to be on another switch.
	return r.requestedPeer.IsSingleIP() && (node.GetEntryPort() == r.getNearPort() && node.GetLeftCount() > node.GetDeliveredCount() ||
		node.GetExitPort() == r.getNearPort() && node.GetHopIndex() > 0)
}

// HasRule reports whether drop tells of a rule or a group of rules.
func HasRule(drop *pb.Drop) bool {
	return drop.GetRuleId() != "" || drop.GetRuleGroup() != "" || drop.GetRuleText() != ""
}

// HideRule returns drop without its rule.
func HideRule(drop *pb.Drop) *pb.Drop {
	return &pb.Drop{Reason: drop.GetReason(), RuleId: Placeholder, Queue: drop.GetQueue(), Mtu: drop.GetMtu()}
}
