package redaction

import (
	"context"
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// IsTransferred reports whether view gives a NIC or an address for which plan marks packets to another tenant than tenant.
// One that nobody has is not transferred. view must not be restricted to tenants.
func IsTransferred(ctx context.Context, view *table.View, tenant string, plan *pb.TracePlan) (bool, error) {
	o := &owner{ctx: ctx, view: view, tenants: []string{tenant}, ownNICs: map[netip.Addr][]*pb.NIC{}}
	isTransferred := slices.ContainsFunc(plan.GetOrigins(), func(origin *pb.Origin) bool {
		if origin.GetPort() == agent.ExternalPortName {
			return o.isForeignAtGateway(plan, origin)
		}
		return o.isForeignPort(origin.GetPort()) || (plan.GetTraceReplies() && o.hasTransferredReceiver(plan, origin))
	})
	return isTransferred && o.err == nil, o.err
}

func (o *owner) isForeignPort(portName string) bool {
	nic := o.findNIC(portName)
	return nic != nil && o.getNetwork(nic.GetNetworkId()) != nil && !o.ownsNIC(nic)
}

// hasTransferredReceiver reports whether the NIC at which plan marks replies is another tenant's, although origin sends to
// an address that the NIC had in the traced network.
func (o *owner) hasTransferredReceiver(plan *pb.TracePlan, origin *pb.Origin) bool {
	address := listAddresses(origin.GetSelector())[1]
	return slices.ContainsFunc(plan.GetDestinations(), func(destination *pb.Destination) bool {
		return slices.Contains(destination.GetAddresses(), address.String()) && slices.ContainsFunc(destination.GetPorts(), func(portName string) bool {
			return o.isForeignPort(portName) && !slices.Contains(o.findNIC(portName).GetPublicAddresses(), address.String())
		})
	})
}

// isForeignAtGateway reports whether the packets that origin of plan marks are another tenant's.
func (o *owner) isForeignAtGateway(plan *pb.TracePlan, origin *pb.Origin) bool {
	address := listAddresses(origin.GetSelector())[1]
	if len(o.listForeignNICs(address)) > 0 {
		return true
	}
	// The search for a routed address reads all networks, so it is left out while the caller has the address.
	if len(o.listOwnNICs(address)) > 0 {
		return false
	}
	isShared, err := o.view.IsAddressSharedAtGateways(o.ctx, &pb.Network{GatewayIds: []string{origin.GetSwitchId()}}, address, false)
	o.noteError(err)
	return isShared || slices.ContainsFunc(plan.GetDestinations(), func(destination *pb.Destination) bool {
		return slices.ContainsFunc(destination.GetPorts(), o.isForeignPort)
	})
}
