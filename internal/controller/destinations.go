package controller

import (
	"context"
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxRoutedDestinationCount bounds the NICs that a plan lists for an address which many networks of a tenant have. The collector
// looks up any other port.
const maxRoutedDestinationCount = 8

// resolveDestination adds the NICs at which the packets of the traced network for address belong.
func (r *resolver) resolveDestination(ctx context.Context, address netip.Addr) error {
	owners, err := r.view.FindAddressOwners(ctx, r.network, address)
	if err != nil {
		return err
	}
	if owners.Scope != pb.AddressOwner_owned_in_other_network {
		r.addDestinationHints(owners.NICs)
		return r.addTransitHints(ctx, owners.NICs)
	}
	if hasOneNetwork(owners.NICs) {
		r.addDestinationHints(owners.NICs)
	} else {
		// Networks with equal addresses do not take them over from each other, so their switches are no failover group.
		r.addDestinations(pb.Direction_forward, owners.NICs[:min(len(owners.NICs), maxRoutedDestinationCount)]...)
	}
	r.plan.Destinations[len(r.plan.Destinations)-1].IsRouted = true
	r.allowReentry(address)
	return r.addTransitHints(ctx, owners.NICs)
}

// allowReentry lists address, which the forward destination has in another network than the source's, as public unless it is
// in a private range. The route to it may then leave at one external port and enter at another.
func (r *resolver) allowReentry(address netip.Addr) {
	for _, destination := range r.plan.GetDestinations() {
		if destination.GetDirection() == pb.Direction_forward && !address.IsPrivate() {
			destination.PublicAddresses = sortUnique(append(destination.PublicAddresses, address.String()))
		}
	}
}

// addTransitHints adds the routers and gateways through which packets reach those of nics that are not in the traced network.
func (r *resolver) addTransitHints(ctx context.Context, nics []*pb.NIC) error {
	for _, nic := range nics[:min(len(nics), maxRoutedDestinationCount)] {
		if nic.GetNetworkId() == r.network.GetId() {
			continue
		}
		network, err := r.view.GetNetwork(ctx, nic.GetNetworkId())
		if err != nil {
			return err
		}
		r.addHints(network.GetRouterIds())
		r.addHints(network.GetGatewayIds())
		r.addHints(nic.GetGatewayIds())
	}
	return nil
}

func hasOneNetwork(nics []*pb.NIC) bool {
	return !slices.ContainsFunc(nics, func(nic *pb.NIC) bool { return nic.GetNetworkId() != nics[0].GetNetworkId() })
}

// addDestinations adds nics to those at which the packets of direction are expected.
func (r *resolver) addDestinations(direction pb.Direction, nics ...*pb.NIC) {
	if len(nics) == 0 || (direction == pb.Direction_reply && !r.plan.GetTraceReplies()) {
		return
	}
	index := slices.IndexFunc(r.plan.Destinations, func(destination *pb.Destination) bool { return destination.GetDirection() == direction })
	if index < 0 {
		index, r.plan.Destinations = len(r.plan.Destinations), append(r.plan.Destinations, &pb.Destination{Direction: direction})
	}
	destination := r.plan.Destinations[index]
	for _, nic := range nics {
		destination.Addresses, destination.Ports = append(destination.Addresses, nic.GetAddresses()...), append(destination.Ports, inventory.FormatPortName(nic))
		destination.SwitchIds = append(destination.SwitchIds, nic.GetSwitchId())
		destination.PublicAddresses = sortUnique(append(destination.PublicAddresses, nic.GetPublicAddresses()...))
	}
	slices.Sort(destination.SwitchIds)
	destination.SwitchIds = slices.Compact(destination.SwitchIds)
	slices.Sort(destination.Addresses)
	slices.Sort(destination.Ports)
	destination.Addresses, destination.Ports = slices.Compact(destination.Addresses), slices.Compact(destination.Ports)
}
