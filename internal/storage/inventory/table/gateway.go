package table

import (
	"bytes"
	"context"
	"net/netip"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// networkBatchCount is how many networks are searched with one read. In overlapping networks the first batch has a match.
const networkBatchCount = 128

// IsAddressSharedAtGateways reports whether a packet for address that enters at a gateway of own may belong to another
// network. If the address isPublic in own, only another tenant's public address competes with it. Otherwise any public
// address does, and so does the same private address in another network of those gateways.
func (v *View) IsAddressSharedAtGateways(ctx context.Context, own *pb.Network, address netip.Addr, isPublic bool) (isShared bool, err error) {
	search := func(networkID string, competes func(other *pb.Network) bool) error {
		return v.visitNICs(ctx, networkID, address, func(nic *pb.NIC) (bool, error) {
			other, err := v.GetNetwork(ctx, nic.GetNetworkId())
			isShared = other.GetId() != own.GetId() && competes(other)
			return isShared, err
		})
	}
	err = search(PublicNetwork, func(other *pb.Network) bool { return !isPublic || other.GetTenant() != own.GetTenant() })
	if isShared || isPublic || err != nil {
		return isShared, err
	}
	candidateIDs, err := v.listGatewayCandidates(ctx, own)
	for index := 0; index < len(candidateIDs) && !isShared && err == nil; index++ {
		if index%networkBatchCount == 0 {
			if err := v.loadAddressBuckets(ctx, candidateIDs[index:min(index+networkBatchCount, len(candidateIDs))], address); err != nil {
				return false, err
			}
		}
		err = search(candidateIDs[index], func(other *pb.Network) bool {
			return slices.ContainsFunc(other.GetGatewayIds(), func(id string) bool { return slices.Contains(own.GetGatewayIds(), id) })
		})
	}
	return isShared, err
}

// listGatewayCandidates returns the networks whose encoding contains the ID of a gateway of own.
func (v *View) listGatewayCandidates(ctx context.Context, own *pb.Network) (networkIDs []string, err error) {
	buckets, err := v.source.ReadBuckets(ctx, listNetworkBuckets()...)
	for _, bucket := range buckets {
		for networkID, encoded := range iterateRecords(bucket) {
			if slices.ContainsFunc(own.GetGatewayIds(), func(id string) bool { return bytes.Contains(encoded, []byte(id)) }) {
				networkIDs = append(networkIDs, string(networkID))
			}
		}
	}
	return networkIDs, err
}
