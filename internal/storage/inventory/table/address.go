package table

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MaxAddressMatchCount is the most NICs that a refusal of an ambiguous address lists.
const MaxAddressMatchCount = 8

// AddressScope narrows a search by address. An empty field matches all.
type AddressScope struct{ Tenant, NetworkID string }

// AddressMatch is a NIC that has an address.
type AddressMatch struct {
	NIC *pb.NIC
	// Network is nil if the NIC's network has left the inventory.
	Network *pb.Network
	// IsPublic is set if the address is one of the NIC's public addresses.
	IsPublic bool
}

// FindNICsByAddress returns the NICs in scope that have address, ordered by port name. It returns at most
// MaxAddressMatchCount + 1, so that the caller can tell that there are more than it lists. Networks overlap, so private
// addresses are searched only if scope or RestrictToTenants selects networks.
func (v *View) FindNICsByAddress(ctx context.Context, address netip.Addr, scope AddressScope) ([]AddressMatch, error) {
	tenants := v.tenants
	if scope.Tenant != "" {
		if tenants != nil && !slices.Contains(tenants, scope.Tenant) {
			return nil, nil
		}
		tenants = []string{scope.Tenant}
	}
	networkIDs := []string{scope.NetworkID}
	if scope.NetworkID == "" {
		var err error
		if networkIDs, err = v.listNetworkIDs(ctx, tenants); err != nil {
			return nil, err
		}
	}
	networkIDs, address = append([]string{PublicNetwork}, networkIDs...), address.Unmap()
	if err := v.loadAddressBuckets(ctx, networkIDs, address); err != nil {
		return nil, err
	}
	matchesByPort := map[string]AddressMatch{}
	for _, networkID := range networkIDs {
		if len(matchesByPort) > MaxAddressMatchCount {
			break
		}
		if err := v.visitNICs(ctx, networkID, address, func(nic *pb.NIC) (bool, error) {
			network, err := v.GetNetwork(ctx, nic.GetNetworkId())
			isInScope := (scope.NetworkID == "" || nic.GetNetworkId() == scope.NetworkID) && (tenants == nil || slices.Contains(tenants, network.GetTenant()))
			if portName := inventory.FormatPortName(nic); isInScope && matchesByPort[portName].NIC == nil {
				matchesByPort[portName] = AddressMatch{NIC: nic, Network: network, IsPublic: networkID == PublicNetwork}
			}
			return len(matchesByPort) > MaxAddressMatchCount, err
		}); err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(matchesByPort), func(a, b AddressMatch) int {
		return strings.Compare(inventory.FormatPortName(a.NIC), inventory.FormatPortName(b.NIC))
	}), nil
}

// loadAddressBuckets reads the buckets that would have address in each of networkIDs, in one request.
func (v *View) loadAddressBuckets(ctx context.Context, networkIDs []string, address netip.Addr) error {
	bucketIDs := make([]BucketID, len(networkIDs))
	for index, networkID := range networkIDs {
		bucketIDs[index] = computeAddressKey(networkID, address.String()).bucket
	}
	return v.loadBuckets(ctx, bucketIDs...)
}

func (v *View) listNetworkIDs(ctx context.Context, tenants []string) ([]string, error) {
	if len(tenants) == 0 {
		return nil, nil
	}
	return v.source.ListNetworkIDs(ctx, tenants)
}
