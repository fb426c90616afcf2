package topology

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// route is a path of the scenario with its switches, VMs and addresses chosen.
type route struct {
	group   *scenario.FlowGroup
	path    scenario.Path
	network *network
	hops    []routeHop
	// source is nil for a flow from outside. destinations is empty for a flow to outside, and otherwise has the VM
	// of each switch of the last hop.
	source       *vm
	destinations []*vm
}

// routeHop is one hop of a route. Its Switches are never empty.
type routeHop struct {
	scenario.Hop
	// in and out are the addresses of a forward packet before and after the hop's translation.
	in, out addressPair
}

// addressPair has several destinations after a load balancer.
type addressPair struct {
	source       netip.Addr
	destinations []netip.Addr
}

func (h *routeHop) getLink() pb.Link { return pb.Link(pb.Link_value[h.Link]) }

func (r *route) listSwitchIDs() []string {
	var ids []string
	for _, hop := range r.hops {
		ids = append(ids, hop.Switches...)
	}
	return ids
}

// getEntryPort returns the name of the port at which forward packets enter.
func (r *route) getEntryPort() string { return getPortName(r.source) }

func (p *Plan) drawRoute(group *scenario.FlowGroup, path scenario.Path, arrival time.Duration) route {
	drawn := route{group: group, path: path}
	if group.Tenant == "" && path.UsesFleet() {
		drawn.network = p.fleet.networks[p.fleet.tenantRanks.drawRank(p.random)]
	} else {
		drawn.network = p.ensureNetwork(cmp.Or(group.Tenant, group.Name))
	}
	for _, hop := range path.GetSwitchHops() {
		if links := group.Overlay.Links; len(links) > 0 {
			hop.Link = links[p.random.IntN(len(links))]
		}
		hop.MTU = cmp.Or(group.Overlay.MTU, hop.MTU)
		drawn.hops = append(drawn.hops, routeHop{Hop: hop})
	}
	for index := range drawn.hops {
		p.drawHopSwitches(&drawn, index)
	}
	if entry := &drawn.hops[0]; path.IsFromOutside() {
		entry.Switches = []string{p.chooseEntryGateway(entry.Switches[0], arrival)}
	} else {
		drawn.source = p.allocateVM(drawn.network, drawn.hops[0].Switches[0], group.IPVersion)
	}
	if !path.IsToOutside() {
		for _, switchID := range drawn.hops[len(drawn.hops)-1].Switches {
			drawn.destinations = append(drawn.destinations, p.allocateVM(drawn.network, switchID, group.IPVersion))
		}
	}
	p.assignAddresses(&drawn)
	return drawn
}

// drawHopSwitches completes the switches of hop index, and lists them in the inventory.
func (p *Plan) drawHopSwitches(drawn *route, index int) {
	hop := &drawn.hops[index]
	if hop.SameAsFirst {
		hop.Switches = drawn.hops[0].Switches
	}
	for len(hop.Switches) < hop.BranchCount {
		id := p.drawSwitch(drawn.network, hop.Role, drawn.listSwitchIDs(), drawn.group.Name+"-"+switchNamePrefixes[hop.Role])
		hop.Switches = append(hop.Switches, id)
	}
	isEntry := index == 0 && drawn.path.IsFromOutside()
	for _, id := range hop.Switches {
		member := p.ensureSwitch(id, hop.Role)
		if isEntry {
			ensureExternalPort(&member.Tables)
		}
		isAssigned := slices.Contains(drawn.network.switchIDs[hop.Role], id)
		if isEntry || hop.Role != scenario.Hypervisor && !isAssigned && !drawn.group.Unlisted {
			for _, listedID := range p.addPartners([]string{id}) {
				drawn.network.listSwitch(listedID, isEntry || hop.Role == scenario.Gateway)
			}
		}
	}
	if isEntry {
		hop.Switches = hop.Switches[:1] // The other gateways are origins at which nothing arrives.
	}
}

func (p *Plan) assignAddresses(drawn *route) {
	ipVersion := drawn.group.IPVersion
	var vmAddresses []netip.Addr
	for _, destination := range drawn.destinations {
		vmAddresses = append(vmAddresses, destination.address)
	}
	insideDestinations := vmAddresses
	switch {
	case drawn.path.IsToOutside():
		insideDestinations = []netip.Addr{p.allocateAddress(outsideAddresses, ipVersion)}
	case drawn.path.HasRole(scenario.LoadBalancer):
		insideDestinations = []netip.Addr{p.allocateAddress(virtualAddresses, ipVersion)}
	}
	var current addressPair
	if drawn.source != nil {
		current = addressPair{drawn.source.address, insideDestinations}
	} else {
		drawn.destinations[0].publicAddress = p.allocateAddress(publicAddresses, ipVersion)
		current = addressPair{p.allocateAddress(outsideAddresses, ipVersion), []netip.Addr{drawn.destinations[0].publicAddress}}
	}
	for index := range drawn.hops {
		hop := &drawn.hops[index]
		hop.in = current
		if index == 0 {
			current.destinations = insideDestinations
		}
		switch hop.Role {
		case scenario.NAT:
			current.source = p.allocateAddress(publicAddresses, ipVersion)
		case scenario.LoadBalancer:
			current.destinations = vmAddresses
		}
		hop.out = current
	}
}
