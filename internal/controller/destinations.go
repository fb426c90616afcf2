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
	if err != nil || owners.Scope != pb.AddressOwner_owned_in_other_network {
		r.addDestinationHints(owners.NICs)
		return err
	}
	if hasOneNetwork(owners.NICs) {
		r.addDestinationHints(owners.NICs)
	} else {
		// Networks with equal addresses do not take them over from each other, so their switches are no failover group.
		r.addDestinations(pb.Direction_forward, owners.NICs[:min(len(owners.NICs), maxRoutedDestinationCount)]...)
	}
	r.plan.Destinations[len(r.plan.Destinations)-1].IsRouted = true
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
