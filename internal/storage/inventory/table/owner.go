package table

import (
	"context"
	"net/netip"
	"slices"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// GetPortVM returns the VM of the port name "<vm>/<nic>", or "" for another name.
func GetPortVM(portName string) string {
	return portName[:max(0, strings.LastIndexByte(portName, '/'))]
}

// FindPortNIC returns the NIC with the port name "<vm>/<nic>", or nil.
func (v *View) FindPortNIC(ctx context.Context, portName string) (*pb.NIC, error) {
	separator := strings.LastIndexByte(portName, '/')
	if separator < 0 {
		return nil, nil
	}
	nics, err := v.ListNICs(ctx, portName[:separator])
	if index := slices.IndexFunc(nics, func(nic *pb.NIC) bool { return nic.GetName() == portName[separator+1:] }); index >= 0 {
		return nics[index], err
	}
	return nil, err
}

// FindAddressOwner returns whether the NIC with portName has address, or else another NIC of networkID.
func (v *View) FindAddressOwner(ctx context.Context, networkID, portName string, address netip.Addr) (pb.AddressOwner, error) {
	if nic, err := v.FindPortNIC(ctx, portName); err != nil || slices.Contains(slices.Concat(nic.GetAddresses(), nic.GetPublicAddresses()), address.String()) {
		return pb.AddressOwner_owned_by_port, err
	}
	if nics, err := v.FindNICs(ctx, networkID, address); err != nil || len(nics) > 0 {
		return pb.AddressOwner_owned_by_other_nic, err
	}
	return pb.AddressOwner_owned_by_no_nic, nil
}
