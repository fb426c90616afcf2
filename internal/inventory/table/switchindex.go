package table

import (
	"context"
	"net/netip"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// TenantAddress is a private or public address of a NIC, and the NIC's tenant.
type TenantAddress struct {
	Tenant  string
	Address netip.Addr
}

// SwitchIndex has the addresses of the NICs of each switch. It is derived, and not stored.
type SwitchIndex struct {
	AddressesBySwitchID map[string][]TenantAddress
	OverlapsByTenant    map[string][]Overlap
}

// Overlap is an address that NICs of all Tenants have on one switch.
type Overlap struct {
	SwitchID string
	Address  netip.Addr
	Tenants  []string
}

// BuildSwitchIndex reads all NICs of source.
func BuildSwitchIndex(ctx context.Context, source BucketSource) (*SwitchIndex, error) {
	tenantIndex, err := BuildTenantIndex(ctx, source)
	if err != nil {
		return nil, err
	}
	addresses, tenantsByNetworkID := map[string][]TenantAddress{}, map[string]string{}
	for tenant, networkIDs := range tenantIndex {
		for _, networkID := range networkIDs {
			tenantsByNetworkID[networkID] = tenant
		}
	}
	err = source.ScanBuckets(ctx, vmTable.firstBucket, vmTable.firstBucket+vmTable.bucketCount, func(_ BucketID, bucket []byte) error {
		nics, err := appendMessages([]*pb.NIC(nil), bucket)
		for _, nic := range nics {
			for _, text := range slices.Concat(nic.GetAddresses(), nic.GetPublicAddresses()) {
				address, _ := netip.ParseAddr(text) // A stored address is valid.
				addresses[nic.GetSwitchId()] = append(addresses[nic.GetSwitchId()], TenantAddress{tenantsByNetworkID[nic.GetNetworkId()], address})
			}
		}
		return err
	})
	index := &SwitchIndex{AddressesBySwitchID: addresses, OverlapsByTenant: map[string][]Overlap{}}
	for switchID, entries := range addresses {
		index.addOverlaps(switchID, entries)
	}
	return index, err
}

func (i *SwitchIndex) addOverlaps(switchID string, entries []TenantAddress) {
	tenantsByAddress := map[netip.Addr][]string{}
	for _, entry := range entries {
		tenantsByAddress[entry.Address] = append(tenantsByAddress[entry.Address], entry.Tenant)
	}
	for address, tenants := range tenantsByAddress {
		slices.Sort(tenants)
		if tenants = slices.Compact(tenants); len(tenants) > 1 {
			for _, tenant := range tenants {
				i.OverlapsByTenant[tenant] = append(i.OverlapsByTenant[tenant], Overlap{switchID, address, tenants})
			}
		}
	}
}
