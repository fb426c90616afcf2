package table

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FirstVMBucket and all later buckets are those of VMs.
const FirstVMBucket = BucketCount - vmBucketCount

// The numbers of pb.NIC.switch_id and pb.NIC.gateway_ids.
const nicSwitchField, nicGatewayField = 3, 146

// SwitchHash is short, because an index has one for each NIC. A collision only makes a search read further buckets.
type SwitchHash uint16

// HashSwitch returns the hash of switchID.
func HashSwitch(switchID []byte) SwitchHash { return SwitchHash(xxhash.Sum64(switchID)) }

// ListSwitchHashes returns the hash of each switch that a NIC of vmBucket names.
func ListSwitchHashes(vmBucket []byte) (hashes []SwitchHash) {
	for _, nic := range iterateRecords(vmBucket) {
		for number, _, size := protowire.ConsumeField(nic); size > 0; number, _, size = protowire.ConsumeField(nic) {
			if number == nicSwitchField || number == nicGatewayField {
				switchID, _ := protowire.ConsumeBytes(nic[protowire.SizeTag(number):])
				hashes = append(hashes, HashSwitch(switchID))
			}
			nic = nic[size:]
		}
	}
	return slices.Clone(hashes)
}

// ListSwitchTenants returns the tenants that depend on switchID, within those of RestrictToTenants. vmBucketIDs must include
// every bucket with a NIC that names the switch.
func (v *View) ListSwitchTenants(ctx context.Context, switchID string, vmBucketIDs []BucketID) ([]*pb.SwitchTenant, error) {
	networkBucketIDs := listNetworkBuckets()
	if err := v.loadBuckets(ctx, slices.Concat(networkBucketIDs, vmBucketIDs)...); err != nil {
		return nil, err
	}
	tenants := map[string]*pb.SwitchTenant{}
	getTenant := func(name string) *pb.SwitchTenant {
		if tenants[name] == nil {
			tenants[name] = &pb.SwitchTenant{Tenant: name}
		}
		return tenants[name]
	}
	// The substring search avoids decoding most entries.
	encodedID := protowire.AppendString(nil, switchID)
	mayNameSwitch := func(_, value []byte) bool { return bytes.Contains(value, encodedID) }
	for _, id := range networkBucketIDs {
		networks, err := findMessages[pb.Network](ctx, v, id, mayNameSwitch)
		if err != nil {
			return nil, err
		}
		for _, network := range networks {
			if slices.Contains(network.GetRouterIds(), switchID) || slices.Contains(network.GetGatewayIds(), switchID) {
				tenant := getTenant(network.GetTenant())
				tenant.RoutedNetworkIds = append(tenant.RoutedNetworkIds, network.GetId())
			}
		}
	}
	for _, id := range vmBucketIDs {
		nics, err := findMessages[pb.NIC](ctx, v, id, mayNameSwitch)
		if err != nil {
			return nil, err
		}
		for _, nic := range nics {
			network, err := v.GetNetwork(ctx, nic.GetNetworkId())
			if err != nil {
				return nil, err
			}
			if nic.GetSwitchId() == switchID || slices.Contains(nic.GetGatewayIds(), switchID) {
				tenant := getTenant(network.GetTenant())
				tenant.Nics = append(tenant.Nics, nic)
			}
		}
	}
	maps.DeleteFunc(tenants, func(name string, _ *pb.SwitchTenant) bool {
		return v.tenants != nil && !slices.Contains(v.tenants, name)
	})
	for _, tenant := range tenants {
		slices.Sort(tenant.RoutedNetworkIds)
		slices.SortFunc(tenant.Nics, func(a, b *pb.NIC) int {
			return cmp.Or(cmp.Compare(a.GetVm(), b.GetVm()), cmp.Compare(a.GetName(), b.GetName()))
		})
	}
	return slices.SortedFunc(maps.Values(tenants), func(a, b *pb.SwitchTenant) int { return cmp.Compare(a.GetTenant(), b.GetTenant()) }), nil
}

func listNetworkBuckets() []BucketID {
	ids := make([]BucketID, networkBucketCount)
	for index := range ids {
		ids[index] = networkTable.firstBucket + BucketID(index)
	}
	return ids
}
