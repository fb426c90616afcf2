package redaction

import (
	"context"
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// owner answers what belongs to the caller's tenants. After a failed read it answers no, and keeps the error.
type owner struct {
	ctx     context.Context
	view    *table.View
	tenants []string
	err     error
	// ownNICs caches listOwnNICs, which can read a bucket for each network of the tenants.
	ownNICs map[netip.Addr][]*pb.NIC
}

func (o *owner) noteError(err error) {
	if o.err == nil {
		o.err = err
	}
}

// findNIC returns the caller's NIC with the port name "<vm>/<nic>", or nil.
func (o *owner) findNIC(portName string) *pb.NIC {
	nic, err := o.view.FindPortNIC(o.ctx, portName)
	o.noteError(err)
	return nic
}

func (o *owner) getNetwork(networkID string) *pb.Network {
	network, err := o.view.GetNetwork(o.ctx, networkID)
	o.noteError(err)
	return network
}

// listOwnNICs returns the caller's NICs that have address, in any of its networks.
func (o *owner) listOwnNICs(address netip.Addr) []*pb.NIC {
	nics, isCached := o.ownNICs[address]
	if isCached {
		return nics
	}
	nics, err := o.view.FindTenantNICs(o.ctx, o.tenants, address)
	if o.noteError(err); err == nil {
		o.ownNICs[address] = nics
	}
	return nics
}

func (o *owner) findNICs(networkID string, address netip.Addr) []*pb.NIC {
	nics, err := o.view.FindNICs(o.ctx, networkID, address)
	o.noteError(err)
	return nics
}

// listForeignNICs returns the NICs of other tenants that have the public address.
func (o *owner) listForeignNICs(address netip.Addr) []*pb.NIC {
	return slices.DeleteFunc(o.findNICs(table.PublicNetwork, address), o.ownsNIC)
}

func (o *owner) ownsNIC(nic *pb.NIC) bool {
	return slices.Contains(o.tenants, o.getNetwork(nic.GetNetworkId()).GetTenant())
}
