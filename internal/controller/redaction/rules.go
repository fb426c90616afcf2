package redaction

import (
	"net/netip"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// redactRules hides each rule and shaper of result unless its commit has recorded only tenants of the caller. A provisional result and a
// verdict of 0.3.0 or earlier have no such record.
func (r *redactor) redactRules(result *pb.DirectionResult, isCommitted bool) {
	for siteIndex, site := range result.GetLossSites() {
		isOwn := isCommitted && slices.ContainsFunc(r.trace.GetRuleOwners(), func(recorded *pb.RuleOwner) bool {
			return recorded.GetDirection() == result.GetDirection() && int(recorded.GetSiteIndex()) == siteIndex &&
				!slices.ContainsFunc(recorded.GetTenants(), func(tenant string) bool { return !slices.Contains(r.tenants, tenant) })
		})
		switch {
		case isOwn:
			r.shownDrops = append(r.shownDrops, site.GetDrop())
		case HasRule(site.GetDrop()):
			site.Drop, r.trace.IsRedacted = HideRule(site.GetDrop()), true
		case hasShaper(site.GetDrop()):
			site.Drop.Detail, site.RefusedPacket, r.trace.IsRedacted = "", nil, true
		}
	}
}

// getDestination returns the address for which packet was bound when it was refused.
func getDestination(packet *pb.RefusedPacket) netip.Addr {
	if address, err := netip.ParseAddr(packet.GetTranslatedDestinationAddress()); err == nil {
		return address
	}
	return listAddresses(packet.GetFlow())[1]
}

// redactRefusedPackets removes those of result that have a hidden rule, port or address.
func (r *redactor) redactRefusedPackets(result *pb.DirectionResult) {
	for _, site := range result.GetLossSites() {
		packet := site.GetRefusedPacket()
		if packet == nil {
			continue
		}
		address := getDestination(packet)
		isVisible := site.GetDrop().GetRuleId() != Placeholder && r.isPortVisible(packet.GetEntryPort()) && r.isPortVisible(packet.GetExitPort()) &&
			r.isFlowVisible(result.GetDirection(), packet.GetFlow()) && (r.knownAddresses[address] || len(r.listOwnNICs(address)) > 0)
		if !isVisible {
			site.RefusedPacket, r.trace.IsRedacted = nil, true
		}
	}
}

// HasRule reports whether drop tells of a rule or a group of rules.
func HasRule(drop *pb.Drop) bool {
	return drop.GetRuleId()+drop.GetRuleGroup()+drop.GetRuleText()+drop.GetRuleName()+drop.GetAllowGroups() != "" || drop.GetIsDefaultDeny()
}

// hasShaper reports whether the detail of drop is the rate limit of a port.
func hasShaper(drop *pb.Drop) bool {
	return drop.GetReason() == pb.DropReason_queue_full && drop.GetDetail() != ""
}

// HideRule returns drop without its rule.
func HideRule(drop *pb.Drop) *pb.Drop {
	return &pb.Drop{Reason: drop.GetReason(), RuleId: Placeholder, Queue: drop.GetQueue(), Mtu: drop.GetMtu()}
}
