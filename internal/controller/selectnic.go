package controller

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// selectNIC takes the NIC that the request names. Without a name it takes the VM's only NIC, or else the only one
// that has an address of the flow. Without a VM it finds the NIC by the flow's addresses.
func selectNIC(ctx context.Context, view *table.View, request *pb.TraceRequest, selector flow.Selector) (*pb.NIC, error) {
	vm, nicName := request.GetVm(), request.GetNic()
	if vm == "" {
		return findNICByAddress(ctx, view, request, selector)
	}
	// A rerun has the NIC that was looked up in a named VM. Its address may have moved, so it only decides among several matches.
	var earlierName string
	if defaulted := request.GetDefaultedFields(); slices.Contains(defaulted, "nic") && !slices.Contains(defaulted, "vm") {
		earlierName, nicName = nicName, ""
	}
	nics, err := view.ListNICs(ctx, vm)
	// A VM's ID may contain a slash, and a NIC's name may not.
	if index := strings.LastIndex(vm, "/"); err == nil && len(nics) == 0 && index > 0 && (nicName == "" || nicName == vm[index+1:]) {
		vm, nicName = vm[:index], vm[index+1:]
		nics, err = view.ListNICs(ctx, vm)
	}
	if err != nil {
		return nil, err
	}
	if len(nics) == 0 {
		return nil, newInvalidArgument("vm is %q, which is not in the inventory", request.GetVm())
	}
	var names []string
	isWholeNIC := request.GetFlow() == nil
	var candidates []*pb.NIC
	for _, nic := range nics {
		names = append(names, nic.GetName())
		if nic.GetName() == nicName || nicName == "" && (len(nics) == 1 || isWholeNIC || hasAddress(nic, selector.Source) || hasAddress(nic, selector.Destination)) {
			candidates = append(candidates, nic)
		}
	}
	if len(candidates) > 1 && request.GetNetwork() != "" {
		candidates = slices.DeleteFunc(candidates, func(nic *pb.NIC) bool { return nic.GetNetworkId() != request.GetNetwork() })
	}
	if len(candidates) > 1 && isWholeNIC {
		return nil, newInvalidArgument("vm %q has %d NICs, and a trace covers one; expected one of these as nic: %.1000s", vm, len(nics), strings.Join(names, ", "))
	}
	if len(candidates) > 1 { // A wildcard contains an address of every NIC.
		candidates = slices.DeleteFunc(candidates, func(nic *pb.NIC) bool {
			return !slices.ContainsFunc([]netip.Prefix{selector.Source, selector.Destination}, func(prefix netip.Prefix) bool { return prefix.Bits() > 0 && hasAddress(nic, prefix) })
		})
	}
	if index := slices.IndexFunc(candidates, func(nic *pb.NIC) bool { return nic.GetName() == earlierName }); index >= 0 {
		return candidates[index], nil
	}
	if len(candidates) != 1 {
		return nil, newInvalidArgument("nic is %q, expected one of the NICs of vm %q: %.1000s", nicName, vm, strings.Join(names, ", "))
	}
	return candidates[0], nil
}

// findNICByAddress takes the one NIC that has the flow's source address or, if none has, its destination address.
func findNICByAddress(ctx context.Context, view *table.View, request *pb.TraceRequest, selector flow.Selector) (*pb.NIC, error) {
	scope := table.AddressScope{Tenant: request.GetTenant(), NetworkID: request.GetNetwork()}
	var addresses []string
	for _, prefix := range []netip.Prefix{selector.Source, selector.Destination} {
		if !prefix.IsSingleIP() {
			continue
		}
		addresses = append(addresses, prefix.Addr().String())
		matches, err := view.FindNICsByAddress(ctx, prefix.Addr(), scope)
		if err != nil {
			return nil, err
		}
		// A list that was cut short may have more NICs of that name.
		if request.GetNic() != "" && len(matches) <= table.MaxAddressMatchCount {
			matches = slices.DeleteFunc(matches, func(match table.AddressMatch) bool { return match.NIC.GetName() != request.GetNic() })
		}
		if len(matches) == 1 {
			return matches[0].NIC, nil
		}
		if len(matches) > 1 {
			return nil, newInvalidArgument("vm is empty, and several NICs have the address %s; expected one of these as vm: %s", prefix.Addr(), formatMatches(matches))
		}
	}
	switch {
	case len(addresses) == 0:
		return nil, newInvalidArgument("vm is empty, and the flow %q has no single address; expected a vm, or one address at either end", selector)
	case scope == table.AddressScope{}:
		return nil, newInvalidArgument("vm is empty, and no NIC has the public address %s; expected a vm, or a tenant or a network for a private address",
			strings.Join(addresses, " or "))
	default:
		return nil, newInvalidArgument("vm is empty, and no NIC has the address %s with tenant %q, network %q and nic %q",
			strings.Join(addresses, " or "), scope.Tenant, scope.NetworkID, request.GetNic())
	}
}

func formatMatches(matches []table.AddressMatch) string {
	var texts []string
	for _, match := range matches[:min(len(matches), table.MaxAddressMatchCount)] {
		texts = append(texts, fmt.Sprintf("%s (network %s, tenant %s)", inventory.FormatPortName(match.NIC), match.NIC.GetNetworkId(), match.Network.GetTenant()))
	}
	if len(matches) > len(texts) {
		texts = append(texts, "and more")
	}
	return strings.Join(texts, ", ")
}

// validateScope checks that network, which has nic, is the network and of the tenant that request may name.
func validateScope(request *pb.TraceRequest, nic *pb.NIC, network *pb.Network) error {
	switch {
	case request.GetNetwork() != "" && request.GetNetwork() != network.GetId():
		return newInvalidArgument("network is %q, but nic %q is in network %q", request.GetNetwork(), inventory.FormatPortName(nic), network.GetId())
	case request.GetTenant() != "" && request.GetTenant() != network.GetTenant():
		return newInvalidArgument("tenant is %q, but nic %q belongs to tenant %q", request.GetTenant(), inventory.FormatPortName(nic), network.GetTenant())
	default:
		return nil
	}
}
