package table

import (
	"context"
	"net/netip"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// NetworkAddress is a private or public address of a NIC, and the NIC's network.
type NetworkAddress struct {
	NetworkID string
	Address   netip.Addr
}

// SwitchIndex maps a switch ID to the addresses of its NICs. It is derived, and not stored.
type SwitchIndex map[string][]NetworkAddress

// BuildSwitchIndex reads all NICs of source.
func BuildSwitchIndex(ctx context.Context, source BucketSource) (SwitchIndex, error) {
	index := SwitchIndex{}
	return index, source.ScanBuckets(ctx, vmTable.firstBucket, vmTable.firstBucket+vmTable.bucketCount, func(_ BucketID, bucket []byte) error {
		nics, err := appendMessages([]*pb.NIC(nil), bucket)
		for _, nic := range nics {
			for _, text := range slices.Concat(nic.GetAddresses(), nic.GetPublicAddresses()) {
				address, _ := netip.ParseAddr(text) // A stored address is valid.
				index[nic.GetSwitchId()] = append(index[nic.GetSwitchId()], NetworkAddress{nic.GetNetworkId(), address})
			}
		}
		return err
	})
}
