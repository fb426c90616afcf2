package controller

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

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
	}
	slices.Sort(destination.SwitchIds)
	destination.SwitchIds = slices.Compact(destination.SwitchIds)
	slices.Sort(destination.Addresses)
	slices.Sort(destination.Ports)
	destination.Addresses, destination.Ports = slices.Compact(destination.Addresses), slices.Compact(destination.Ports)
}
