package redaction

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/inventory"
	"github.com/curiocloud/hoptrace/internal/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxPeerOwnerCount bounds what a trace stores. Beyond it, the traced NIC's switch counts as not searched.
const maxPeerOwnerCount = 256

// maxBackendAddressCount bounds the lookups of listBackendOwners.
const maxBackendAddressCount = 64

// sharedAddressSpace is that of RFC 6598, which networks use like private addresses.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// FindPeerOwners returns what Redact needs of the inventory at the submission of a resolved request. getSwitchIndex may return nil.
func FindPeerOwners(
	ctx context.Context, view *table.View, getSwitchIndex func(context.Context) (*table.SwitchIndex, error), request *pb.TraceRequest, isInbound bool,
) (*pb.PeerOwners, error) {
	o, peer, result := &owner{ctx: ctx, view: view}, getRequestedPeer(request, isInbound), &pb.PeerOwners{}
	near := o.findNIC(formatNearPort(request))
	result.NearSwitchId = near.GetSwitchId()
	if isInbound {
		result.Overlaps = append(o.listNearOverlaps(near, peer), o.listBackendOwners(near, getRequestedPeer(request, false))...)
	}
	addOwner := func(tenant, switchID string, address netip.Addr) {
		result.Owners = append(result.Owners, &pb.PeerOwner{Tenant: tenant, SwitchId: switchID, Address: address.String()})
	}
	if peer.IsSingleIP() {
		// An address of the traced network is not routed to another network.
		for _, networkID := range []string{near.GetNetworkId(), table.PublicNetwork} {
			nics := o.findNICs(networkID, peer.Addr())
			if len(nics) > maxPeerOwnerCount {
				return nil, o.err
			}
			for _, nic := range nics {
				addOwner(o.getNetwork(nic.GetNetworkId()).GetTenant(), nic.GetSwitchId(), peer.Addr())
			}
			if result.IsComplete = len(nics) > 0; result.IsComplete {
				return result, o.err
			}
		}
		result.IsComplete = peer.Addr().Is4() && !peer.Addr().IsPrivate() && !sharedAddressSpace.Contains(peer.Addr())
	}
	index, err := getSwitchIndex(ctx)
	if o.noteError(err); index == nil {
		return result, o.err
	}
	tenant := o.getNetwork(near.GetNetworkId()).GetTenant()
	for _, overlap := range index.OverlapsByTenant[tenant] {
		for _, other := range overlap.Tenants {
			if other != tenant && len(result.GetOverlaps()) < maxPeerOwnerCount {
				result.Overlaps = append(result.Overlaps, &pb.PeerOwner{Tenant: other, SwitchId: overlap.SwitchID, Address: overlap.Address.String()})
			}
		}
	}
	for _, entry := range index.AddressesBySwitchID[near.GetSwitchId()] {
		if peer.Contains(entry.Address) && entry.Tenant != tenant && len(o.findNICs(near.GetNetworkId(), entry.Address)) == 0 {
			if len(result.GetOwners()) == maxPeerOwnerCount {
				result.IsComplete = false
				return result, o.err
			}
			addOwner(entry.Tenant, near.GetSwitchId(), entry.Address)
		}
	}
	result.SearchedSwitchId = near.GetSwitchId()
	return result, o.err
}

// listNearOverlaps returns the private addresses of near that another tenant has on a switch whose rules an inbound trace from peer
// can show. It needs no switch index. An address of several other tenants has one entry, without a tenant.
func (o *owner) listNearOverlaps(near *pb.NIC, peer netip.Prefix) (overlaps []*pb.PeerOwner) {
	network := o.getNetwork(near.GetNetworkId())
	switchIDs := slices.Concat([]string{near.GetSwitchId()}, network.GetRouterIds(), network.GetGatewayIds())
	if peer.IsSingleIP() {
		for _, sender := range o.findNICs(network.GetId(), peer.Addr()) {
			switchIDs = append(switchIDs, sender.GetSwitchId())
		}
	}
	for _, switchID := range slices.Compact(slices.Sorted(slices.Values(switchIDs))) {
		for _, text := range near.GetAddresses() {
			if overlap := o.findOverlap(switchID, text, network.GetTenant()); overlap != nil {
				overlaps = append(overlaps, overlap)
			}
		}
	}
	return overlaps
}

// listBackendOwners returns an entry for each private address of the other NICs of near's tenant that have the public address
// destination: the overlap on that NIC's switch or, without one, the tenant itself.
func (o *owner) listBackendOwners(near *pb.NIC, destination netip.Prefix) (owners []*pb.PeerOwner) {
	if !destination.IsSingleIP() {
		return nil
	}
	tenant := o.getNetwork(near.GetNetworkId()).GetTenant()
	for _, nic := range o.findNICs(table.PublicNetwork, destination.Addr()) {
		if inventory.FormatPortName(nic) == inventory.FormatPortName(near) || o.getNetwork(nic.GetNetworkId()).GetTenant() != tenant {
			continue
		}
		for _, text := range nic.GetAddresses() {
			if len(owners) == maxBackendAddressCount {
				return owners
			}
			owners = append(owners, cmp.Or(o.findOverlap(nic.GetSwitchId(), text, tenant), &pb.PeerOwner{Tenant: tenant, SwitchId: nic.GetSwitchId(), Address: text}))
		}
	}
	return owners
}

// findOverlap returns who other than ownTenant has the private address addressText on a switch, or nil.
func (o *owner) findOverlap(switchID, addressText, ownTenant string) (overlap *pb.PeerOwner) {
	address, _ := netip.ParseAddr(addressText) // A stored address is valid.
	nics, err := o.view.FindSwitchNICs(o.ctx, switchID, address)
	o.noteError(err)
	for _, nic := range nics {
		switch tenant := o.getNetwork(nic.GetNetworkId()).GetTenant(); {
		case tenant == ownTenant:
		case overlap == nil:
			overlap = &pb.PeerOwner{Tenant: tenant, SwitchId: switchID, Address: addressText}
		case overlap.GetTenant() != tenant:
			overlap.Tenant = ""
		}
	}
	return overlap
}

// getRequestedPeer returns the far end of the flow of request, or an invalid prefix.
func getRequestedPeer(request *pb.TraceRequest, isInbound bool) netip.Prefix {
	selector, _ := flow.SelectorFromProto(request.GetFlow()) // An invalid prefix contains no address.
	if isInbound {
		return selector.Source
	}
	return selector.Destination
}

func formatNearPort(request *pb.TraceRequest) string {
	return inventory.FormatPortName(&pb.NIC{Vm: request.GetVm(), Name: request.GetNic()})
}
