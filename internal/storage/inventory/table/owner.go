package table

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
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

// AddressOwners is the NICs at which a packet for an address belongs.
type AddressOwners struct {
	NICs []*pb.NIC
	// Scope is owned_by_other_nic for the packet's own network, owned_in_other_network, owned_as_public_address or owned_by_no_nic.
	Scope pb.AddressOwner
}

// FindAddressOwners returns where a packet of network for address belongs: at the NICs of that network, else at those of its
// tenant's other networks, else at those with that public address. Without any, it belongs outside the cloud.
func (v *View) FindAddressOwners(ctx context.Context, network *pb.Network, address netip.Addr) (AddressOwners, error) {
	if nics, err := v.FindNICs(ctx, network.GetId(), address); err != nil || len(nics) > 0 {
		return AddressOwners{nics, pb.AddressOwner_owned_by_other_nic}, err
	}
	nics, err := v.FindTenantNICs(ctx, []string{network.GetTenant()}, address)
	// A NIC of a provider network has one address as both a private and a public one.
	nics = slices.DeleteFunc(nics, func(nic *pb.NIC) bool { return slices.Contains(nic.GetPublicAddresses(), address.String()) })
	if err != nil || len(nics) > 0 {
		return AddressOwners{nics, pb.AddressOwner_owned_in_other_network}, err
	}
	if nics, err = v.FindNICs(ctx, PublicNetwork, address); err != nil || len(nics) > 0 {
		return AddressOwners{nics, pb.AddressOwner_owned_as_public_address}, err
	}
	return AddressOwners{Scope: pb.AddressOwner_owned_by_no_nic}, nil
}

// LoadAddresses reads in one request what FindAddressOwners needs first for each of addresses in networkID.
func (v *View) LoadAddresses(ctx context.Context, networkID string, addresses []netip.Addr) error {
	var bucketIDs []BucketID
	for _, address := range addresses {
		bucketIDs = append(bucketIDs, computeAddressKey(networkID, address.String()).bucket, computeAddressKey(PublicNetwork, address.String()).bucket)
	}
	return v.loadBuckets(ctx, bucketIDs...)
}

// FindAddressOwner returns whether a packet of networkID for address belongs at the port with portName, or else where.
// A translated address may be one of any network, so the port's own NIC then decides.
func (v *View) FindAddressOwner(ctx context.Context, networkID, portName string, address netip.Addr, isTranslated bool) (pb.AddressOwner, error) {
	nic, err := v.FindPortNIC(ctx, portName)
	hasAddress := slices.Contains(slices.Concat(nic.GetAddresses(), nic.GetPublicAddresses()), address.String())
	if err != nil || hasAddress && (isTranslated || nic.GetNetworkId() == networkID) {
		return pb.AddressOwner_owned_by_port, err
	}
	network, err := v.GetNetwork(ctx, networkID)
	if err != nil {
		return pb.AddressOwner_address_owner_unspecified, err
	}
	owners, err := v.FindAddressOwners(ctx, cmp.Or(network, &pb.Network{Id: networkID}), address)
	isOwner := slices.ContainsFunc(owners.NICs, func(owner *pb.NIC) bool { return inventory.FormatPortName(owner) == portName })
	switch {
	case !hasAddress:
		return owners.Scope, err
	case isOwner || owners.Scope == pb.AddressOwner_owned_by_no_nic || owners.Scope == pb.AddressOwner_owned_as_public_address:
		// The networks of two tenants may be connected, if their addresses do not overlap.
		return pb.AddressOwner_owned_by_port, err
	default:
		return pb.AddressOwner_owned_by_other_nic, err
	}
}
