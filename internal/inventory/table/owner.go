package table

import (
	"context"
	"net/netip"
	"slices"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FindAddressOwner returns whether the NIC with portName has address, or else another NIC of networkID.
func (v *View) FindAddressOwner(ctx context.Context, networkID, portName string, address netip.Addr) (pb.AddressOwner, error) {
	if index := strings.LastIndex(portName, "/"); index >= 0 {
		nics, err := v.ListNICs(ctx, portName[:index])
		if err != nil || slices.ContainsFunc(nics, func(nic *pb.NIC) bool {
			return nic.GetName() == portName[index+1:] && slices.Contains(slices.Concat(nic.GetAddresses(), nic.GetPublicAddresses()), address.String())
		}) {
			return pb.AddressOwner_owned_by_port, err
		}
	}
	if nics, err := v.FindNICs(ctx, networkID, address); err != nil || len(nics) > 0 {
		return pb.AddressOwner_owned_by_other_nic, err
	}
	return pb.AddressOwner_owned_by_no_nic, nil
}
