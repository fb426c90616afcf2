package controller

import (
	"context"
	"net/netip"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// findSources returns the NICs at which the packets from source to the traced NIC's destinations are marked. Without any, they are
// marked at the gateways.
func (r *resolver) findSources(ctx context.Context, source netip.Prefix, destinations []netip.Prefix) ([]*pb.NIC, error) {
	if !source.IsSingleIP() {
		return nil, nil
	}
	owners, err := r.view.FindAddressOwners(ctx, r.network, source.Addr())
	switch {
	case err != nil:
		return nil, err
	case owners.Scope == pb.AddressOwner_owned_in_other_network:
		return r.selectRoutedSources(ctx, source.Addr(), owners.NICs, destinations)
	case owners.Scope != pb.AddressOwner_owned_by_other_nic:
		return nil, nil
	}
	return owners.NICs, nil
}

// selectRoutedSources returns those of candidates, which have source in other networks of the tenant, whose packets for destinations
// can be for the traced NIC, or none if those packets enter at its gateways. It refuses the request if they are in several networks.
func (r *resolver) selectRoutedSources(ctx context.Context, source netip.Addr, candidates []*pb.NIC, destinations []netip.Prefix) (sources []*pb.NIC, err error) {
	for _, candidate := range candidates {
		// An address of the sender's own network is not routed.
		isRouted := true
		for _, destination := range destinations {
			neighbors, err := r.view.FindNICs(ctx, candidate.GetNetworkId(), destination.Addr())
			if err != nil {
				return nil, err
			}
			isRouted = isRouted && len(neighbors) == 0
		}
		if isRouted {
			sources = append(sources, candidate)
		}
	}
	if len(sources) == 0 {
		return nil, nil
	}
	if isExternal, err := r.isRoutedExternally(ctx, sources, source, destinations); err != nil || isExternal {
		return nil, err
	}
	if !hasOneNetwork(sources) {
		var ports []string
		for _, nic := range sources[:min(len(sources), table.MaxAddressMatchCount)] {
			ports = append(ports, inventory.FormatPortName(nic))
		}
		return nil, newInvalidArgument("flow.source_address is %s, which NICs in several networks of tenant %q have; expected the sending one as vm, such as %s",
			source, r.network.GetTenant(), strings.Join(ports, ", "))
	}
	sourceNetwork, err := r.view.GetNetwork(ctx, sources[0].GetNetworkId())
	r.network = proto.CloneOf(r.network)
	r.network.RouterIds = sortUnique(slices.Concat(r.network.GetRouterIds(), sourceNetwork.GetRouterIds()))
	r.network.GatewayIds = sortUnique(slices.Concat(r.network.GetGatewayIds(), sourceNetwork.GetGatewayIds()))
	return sources, err
}

// isRoutedExternally reports whether the packets of sources for destinations are expected at the traced NIC's gateways, with their
// addresses unchanged: each source's network has gateways, and shares no gateway and no router with the traced one.
func (r *resolver) isRoutedExternally(ctx context.Context, sources []*pb.NIC, source netip.Addr, destinations []netip.Prefix) (bool, error) {
	// The gateways of r.network may be the NIC's own.
	network, err := r.view.GetNetwork(ctx, r.network.GetId())
	if err != nil || len(r.network.GetGatewayIds()) == 0 {
		return false, err
	}
	switchIDs := slices.Concat(network.GetRouterIds(), network.GetGatewayIds())
	isShared := func(switchID string) bool { return slices.Contains(switchIDs, switchID) }
	for _, nic := range sources {
		other, err := r.view.GetNetwork(ctx, nic.GetNetworkId())
		if err != nil || len(other.GetGatewayIds()) == 0 || slices.ContainsFunc(slices.Concat(other.GetRouterIds(), other.GetGatewayIds()), isShared) {
			return false, err
		}
	}
	for _, destination := range destinations {
		if source.IsPrivate() && !destination.Addr().IsPrivate() && len(destinations) == 1 {
			return false, nil // A source NAT replaces source.
		}
		if isAmbiguous, err := r.isSharedAtGateways(ctx, destination.Addr()); err != nil || isAmbiguous {
			return false, err
		}
	}
	return true, nil
}

func (r *resolver) addGatewayOrigins(ctx context.Context, selector flow.Selector) error {
	var gatewayIDs []string
	for _, gatewayID := range r.network.GetGatewayIds() {
		if !slices.Contains(gatewayIDs, gatewayID) {
			gatewayIDs = append(gatewayIDs, gatewayID)
		}
	}
	destinations, err := r.listExternalAddresses(ctx, selector.Destination, min(maxOriginCount, int(r.plan.GetPacketCap()))/len(gatewayIDs))
	if err != nil {
		return err
	}
	// The origins that move with the NIC come last, because a collector follows the latest origin of each port and selector.
	ownIndex := slices.Index(gatewayIDs, r.nic.GetSwitchId())
	isOwnGateway := ownIndex >= 0 && len(r.nic.GetGatewayIds()) > 0
	if isOwnGateway {
		gatewayIDs = append(slices.Delete(gatewayIDs, ownIndex, ownIndex+1), r.nic.GetSwitchId())
	}
	for _, gatewayID := range gatewayIDs {
		for _, selector.Destination = range destinations {
			if r.addOrigin(gatewayID, agent.ExternalPortName, selector); isOwnGateway && gatewayID == r.nic.GetSwitchId() {
				r.plan.Origins[len(r.plan.Origins)-1].FollowedPort = inventory.FormatPortName(r.nic)
			}
		}
	}
	return nil
}

// listExternalAddresses returns the destinations that packets for the NIC's addresses in requested can have at a gateway: its
// public addresses, and the requested private ones, as from a VPN. Beside a public one, a private address is left out if it
// does not identify the network, for probes, or beyond maxCount. The verdict lists those that were watched.
func (r *resolver) listExternalAddresses(ctx context.Context, requested netip.Prefix, maxCount int) ([]netip.Prefix, error) {
	addresses := filterAddresses(r.nic.GetPublicAddresses(), requested)
	if len(addresses) == 0 {
		addresses = filterAddresses(r.nic.GetPublicAddresses(), getFamily(requested))
	}
	optional := slices.DeleteFunc(filterAddresses(r.nic.GetAddresses(), requested), func(address netip.Prefix) bool { return slices.Contains(addresses, address) })
	if len(addresses) == 0 {
		addresses, optional = optional, nil
	}
	for _, address := range addresses {
		if isShared, err := r.isSharedAtGateways(ctx, address.Addr()); err != nil {
			return nil, err
		} else if isShared {
			return nil, newInvalidArgument("packets from outside to %s cannot be attributed to network %q, because its gateways serve other networks; "+
				"expected a source_address of one of its NICs, or an entry in public_addresses of nic %q that only its tenant has",
				address.Addr(), r.network.GetId(), inventory.FormatPortName(r.nic))
		}
	}
	for _, address := range optional {
		if r.plan.GetProbe() || len(addresses) >= maxCount {
			break
		}
		if isShared, err := r.isSharedAtGateways(ctx, address.Addr()); err != nil {
			return nil, err
		} else if !isShared {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// isSharedAtGateways reports whether the packets for address at the gateways may be another network's. A packet from outside
// has no network yet, so its destination address alone must identify the traced one.
func (r *resolver) isSharedAtGateways(ctx context.Context, address netip.Addr) (bool, error) {
	return r.view.IsAddressSharedAtGateways(ctx, r.network, address, slices.Contains(r.nic.GetPublicAddresses(), address.String()))
}
