// Package ruleowner decides whose rules a verdict names. It is called once, at the verdict's commit, so no later change of the
// inventory shows or hides a rule.
package ruleowner

import (
	"context"
	"net/netip"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// sharedAddressSpace is that of RFC 6598, which networks use like private addresses.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// receiverRuleGroup has the rules that OVN applies for a receiving port. That port may have an address that the inventory lacks.
const receiverRuleGroup = "OVN to-lport"

// unknownTenant stands for the tenant of a port or an address that the inventory does not decide.
const unknownTenant = ""

// HasRefusedPacket reports whether Find may return an owner for verdict.
func HasRefusedPacket(verdict *pb.Verdict) bool {
	return slices.ContainsFunc(verdict.GetDirections(), func(result *pb.DirectionResult) bool {
		return slices.ContainsFunc(result.GetLossSites(), func(site *pb.LossSite) bool { return site.GetRefusedPacket() != nil })
	})
}

// Find returns an entry for each site of verdict at which the rule can only be that of known tenants. A rule belongs to an
// end of the packet that it refused, or to that end's network. view must not be restricted to tenants.
func Find(ctx context.Context, view *table.View, plan *pb.TracePlan, verdict *pb.Verdict) (owners []*pb.RuleOwner, _ error) {
	f := &finder{ctx: ctx, view: view, plan: plan}
	for _, result := range verdict.GetDirections() {
		for siteIndex, site := range result.GetLossSites() {
			if site.GetRefusedPacket() == nil {
				continue
			}
			if tenants := f.listTenants(result, site); !slices.Contains(tenants, unknownTenant) {
				slices.Sort(tenants)
				owners = append(owners, &pb.RuleOwner{Direction: result.GetDirection(), SiteIndex: uint32(siteIndex), Tenants: slices.Compact(tenants)})
			}
		}
	}
	if f.err != nil {
		return nil, f.err
	}
	return owners, nil
}

// finder keeps the first error of its reads.
type finder struct {
	ctx  context.Context
	view *table.View
	plan *pb.TracePlan
	err  error
}

func (f *finder) noteError(err error) {
	if f.err == nil {
		f.err = err
	}
}

// listTenants returns the tenants whose rule may have refused the packet of site. The result is not empty.
func (f *finder) listTenants(result *pb.DirectionResult, site *pb.LossSite) (tenants []string) {
	packet := site.GetRefusedPacket()
	isAtFirstHop := slices.ContainsFunc(result.GetNodes(), func(node *pb.PathNode) bool {
		return node.GetHopIndex() == 0 && node.GetSwitchId() == site.GetSwitchId()
	})
	hasReceiverPort := packet.GetExitPort() != "" && packet.GetExitPort() != agent.ExternalPortName
	if packet.GetEntryPort() != agent.ExternalPortName && (isAtFirstHop || !hasReceiverPort) {
		tenants = append(tenants, f.getPortTenant(packet.GetEntryPort()))
	}
	if hasReceiverPort {
		return append(tenants, f.getPortTenant(packet.GetExitPort()))
	}
	network := f.getNetwork(f.plan.GetNetworkId())
	// Tenants share private addresses, so a translated one names no receiver. Neither does one of a network that several share.
	if packet.GetTranslatedDestinationAddress() != "" || strings.Contains(network.GetId(), inventory.SharedNetworkSeparator) {
		return []string{unknownTenant}
	}
	tenants = append(tenants, network.GetTenant())
	if receiverTenants := f.listReceiverTenants(result.GetDirection(), packet); len(receiverTenants) > 0 {
		return append(tenants, receiverTenants...)
	}
	isAtOwnSwitch := slices.Contains(slices.Concat(network.GetRouterIds(), network.GetGatewayIds()), site.GetSwitchId()) ||
		isAtFirstHop && packet.GetEntryPort() != agent.ExternalPortName
	if !isAtOwnSwitch || site.GetDrop().GetRuleGroup() == receiverRuleGroup || !f.isBoundOutside(result.GetDirection(), packet) {
		return []string{unknownTenant}
	}
	return tenants
}

// listReceiverTenants returns the tenants of the NICs that have the destination of packet, and of those that the submission
// expected to receive it. The result is empty if no NIC has or had it.
func (f *finder) listReceiverTenants(direction pb.Direction, packet *pb.RefusedPacket) (tenants []string) {
	address, _ := netip.ParseAddr(packet.GetFlow().GetDestinationAddress()) // No NIC has an invalid address.
	// An address of the traced network is not routed to another network.
	for _, networkID := range []string{f.plan.GetNetworkId(), table.PublicNetwork} {
		if len(tenants) == 0 {
			nics, err := f.view.FindNICs(f.ctx, networkID, address)
			f.noteError(err)
			for _, nic := range nics {
				tenants = append(tenants, f.getNetwork(nic.GetNetworkId()).GetTenant())
			}
		}
	}
	for _, destination := range f.plan.GetDestinations() {
		if destination.GetDirection() != direction {
			continue
		}
		if len(tenants) == 0 {
			return []string{unknownTenant}
		}
		for _, portName := range destination.GetPorts() {
			tenants = append(tenants, f.getPortTenant(portName))
		}
	}
	return tenants
}

// isBoundOutside reports whether packet, whose destination no NIC has, is known to be for no tenant. That holds if the switch
// reported so, or for a public IPv4 address that the submission looked up too.
func (f *finder) isBoundOutside(direction pb.Direction, packet *pb.RefusedPacket) bool {
	if packet.GetExitPort() == agent.ExternalPortName {
		return true
	}
	address, _ := netip.ParseAddr(packet.GetFlow().GetDestinationAddress())
	wasLookedUp := slices.ContainsFunc(f.plan.GetOrigins(), func(origin *pb.Origin) bool {
		if direction == pb.Direction_reply {
			return origin.GetSelector().GetSourceAddress() == address.String()
		}
		return origin.GetSelector().GetDestinationAddress() == address.String()
	})
	return wasLookedUp && address.Is4() && !address.IsPrivate() && !sharedAddressSpace.Contains(address)
}

// getPortTenant returns the tenant of the NIC with the port name "<vm>/<nic>", or unknownTenant.
func (f *finder) getPortTenant(portName string) string {
	nic, err := f.view.FindPortNIC(f.ctx, portName)
	f.noteError(err)
	return f.getNetwork(nic.GetNetworkId()).GetTenant()
}

func (f *finder) getNetwork(networkID string) *pb.Network {
	network, err := f.view.GetNetwork(f.ctx, networkID)
	f.noteError(err)
	return network
}
