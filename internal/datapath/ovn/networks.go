package ovn

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// networkNames derives the inventory's networks from logical switches. A network has one tenant and one address space, so
// logical switches of one name are kept apart, and one with the ports of several tenants is divided.
type networkNames struct {
	names map[uuid]string
	// tenants has the distinct tenants that the ports of each logical switch state.
	tenants map[uuid][]string
}

func (b *portBinding) getTenant() string {
	return cmp.Or(b.ExternalIDs["hoptrace-tenant"], b.ExternalIDs["neutron:project_id"])
}

func (r *replica) nameNetworks() networkNames {
	n, counts := networkNames{map[uuid]string{}, map[uuid][]string{}}, map[string]int{}
	for _, port := range r.ports {
		id := port.Datapath.getFirst()
		if _, isNamed := n.names[id]; !isNamed && port.Type == "" {
			n.names[id] = cmp.Or(r.datapaths[id].ExternalIDs["name"], r.datapaths[id].ExternalIDs["logical-switch"])
			counts[n.names[id]]++
		}
		if tenant := port.getTenant(); port.Type == "" && tenant != "" && !slices.Contains(n.tenants[id], tenant) {
			n.tenants[id] = append(n.tenants[id], tenant)
		}
	}
	for id, name := range n.names {
		if name != "" && counts[name] > 1 {
			n.names[id] = name + "-" + cmp.Or(r.datapaths[id].ExternalIDs["logical-switch"], string(id))
		}
	}
	return n
}

// getNetwork returns the network of port, or nil if its logical switch has no name.
func (n networkNames) getNetwork(port portBinding) *pb.Network {
	name, tenants := n.names[port.Datapath.getFirst()], n.tenants[port.Datapath.getFirst()]
	switch {
	case name == "":
		return nil
	case len(tenants) == 0:
		return &pb.Network{Id: name, Tenant: name}
	case len(tenants) == 1:
		return &pb.Network{Id: name, Tenant: tenants[0]}
	}
	tenant := cmp.Or(port.getTenant(), name)
	return &pb.Network{Id: name + inventory.SharedNetworkSeparator + tenant, Tenant: tenant}
}
