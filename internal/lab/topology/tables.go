package topology

import (
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

var natPorts = vswitch.PortRange{First: 20000, Last: 29999}

// TableSet holds table entries by switch ID.
type TableSet map[string]*vswitch.Tables

func (s TableSet) ensureTables(switchID string) *vswitch.Tables {
	if s[switchID] == nil {
		s[switchID] = &vswitch.Tables{}
	}
	return s[switchID]
}

// mergeTables adds the entries of added to target. The two have no key in common, except the external port.
func mergeTables(target, added *vswitch.Tables) {
	for _, port := range added.Ports {
		if port.Name == vswitch.ExternalPort {
			external := ensureExternalPort(target)
			external.Flows = append(external.Flows, port.Flows...)
		} else {
			target.Ports = append(target.Ports, port)
		}
	}
	target.Routes = append(target.Routes, added.Routes...)
	target.Translations = append(target.Translations, added.Translations...)
	target.ACLGroups = append(target.ACLGroups, added.ACLGroups...)
}

func ensureExternalPort(tables *vswitch.Tables) *vswitch.Port {
	index := slices.IndexFunc(tables.Ports, func(port vswitch.Port) bool { return port.Name == vswitch.ExternalPort })
	if index < 0 {
		index = len(tables.Ports)
		tables.Ports = append(tables.Ports, vswitch.Port{Name: vswitch.ExternalPort})
	}
	return &tables.Ports[index]
}

// getPortName returns the port of guest, or the external port if guest is nil.
func getPortName(guest *vm) string {
	if guest == nil {
		return vswitch.ExternalPort
	}
	return guest.getPortName()
}

// matchAddresses matches on the source too. Each flow has addresses of its own, so the entries of two flows never
// conflict, and a reply from a backend on the client's own switch still returns through the load balancer.
func matchAddresses(source, destination netip.Addr) vswitch.Match {
	return vswitch.Match{
		Source:      netip.PrefixFrom(source, source.BitLen()),
		Destination: netip.PrefixFrom(destination, destination.BitLen()),
	}
}

// buildTables returns the entries that carry the packets of r. Probes get flowID.
func (r *route) buildTables(flowID packet.FlowID) TableSet {
	set := TableSet{}
	for index, hop := range r.hops {
		for branch, switchID := range hop.Switches {
			tables := set.ensureTables(switchID)
			r.addPorts(tables, index, branch, flowID)
			r.addTranslations(tables, index)
			tables.Routes = append(tables.Routes, r.buildForwardRoutes(index)...)
			if *r.group.Traffic.Replies {
				tables.Routes = append(tables.Routes, r.buildReplyRoutes(index, branch)...)
			}
		}
	}
	return set
}

func (r *route) addPorts(tables *vswitch.Tables, index, branch int, flowID packet.FlowID) {
	hop := &r.hops[index]
	addVMPort := func(guest *vm) *vswitch.Port {
		tables.Ports = append(tables.Ports,
			vswitch.Port{Name: guest.getPortName(), Network: r.network.number, Addresses: []netip.Addr{guest.address}, SpoofCheck: true})
		return &tables.Ports[len(tables.Ports)-1]
	}
	if index == 0 {
		var entry *vswitch.Port
		if r.source == nil {
			entry = ensureExternalPort(tables)
		} else {
			entry = addVMPort(r.source)
			entry.IngressGroups = r.addACLGroup(tables, r.source, hop.ACL)
		}
		// A user can probe from any VM, and the flow's faults must then apply. The external port has too many flows for that.
		if r.source != nil || *r.group.Trace.Probe {
			entry.Flows = append(entry.Flows, vswitch.PortFlow{Match: matchAddresses(hop.in.source, hop.in.destinations[0]), ID: flowID})
		}
	}
	switch {
	case index < len(r.hops)-1:
	case r.path.IsToOutside():
		ensureExternalPort(tables)
	default:
		addVMPort(r.destinations[branch]).EgressGroups = r.addACLGroup(tables, r.destinations[branch], hop.ACL)
	}
}

// addACLGroup returns the name of the group that it adds for guest, or nothing if rules is nil.
func (r *route) addACLGroup(tables *vswitch.Tables, guest *vm, rules []scenario.ACLRule) []string {
	if rules == nil {
		return nil
	}
	group := vswitch.ACLGroup{Name: "sg-" + guest.name}
	for _, rule := range rules {
		match := vswitch.Match{DestinationPorts: vswitch.PortRange{First: rule.DestinationPort, Last: rule.DestinationPort}}
		if rule.Protocol != "" {
			match.Protocol = getProtocol(rule.Protocol, r.group.IPVersion)
		}
		group.Rules = append(group.Rules, vswitch.ACLRule{ID: rule.ID, Allow: rule.Action == scenario.Allow, Match: match})
	}
	tables.ACLGroups = append(tables.ACLGroups, group)
	return []string{group.Name}
}

func getProtocol(name string, ipVersion int) flow.Protocol {
	if name == "icmp" && ipVersion == 6 {
		return flow.ICMPv6
	}
	return map[string]flow.Protocol{"tcp": flow.TCP, "udp": flow.UDP, "icmp": flow.ICMP}[name]
}

func (r *route) addTranslations(tables *vswitch.Tables, index int) {
	hop := &r.hops[index]
	translation := vswitch.Translation{Network: r.network.number}
	if index == 0 && r.source == nil {
		translation.Network, translation.NewNetwork = 0, r.network.number
	}
	if hop.out.source != hop.in.source {
		translation.SourcePool = vswitch.SourcePool{Address: hop.out.source, Ports: natPorts}
	}
	if !slices.Equal(hop.out.destinations, hop.in.destinations) {
		for _, backend := range hop.out.destinations {
			translation.Backends = append(translation.Backends, vswitch.Backend{Address: backend})
		}
	} else if hop.out.source == hop.in.source {
		return
	}
	for _, destination := range hop.in.destinations {
		translation.Match = matchAddresses(hop.in.source, destination)
		tables.Translations = append(tables.Translations, translation)
	}
}

// buildNextHops returns the tunnels to peers on the link from hop linkIndex to the next.
func (r *route) buildNextHops(linkIndex int, peers []string) []vswitch.NextHop {
	nextHops := make([]vswitch.NextHop, len(peers))
	for index, peer := range peers {
		nextHops[index] = vswitch.NextHop{Peer: peer, Link: r.hops[linkIndex].getLink(), MTU: r.hops[linkIndex].MTU}
	}
	return nextHops
}

func (r *route) buildForwardRoutes(index int) []vswitch.Route {
	lastIndex := len(r.hops) - 1
	var routes []vswitch.Route
	for branch, destination := range r.hops[index].out.destinations {
		entry := vswitch.Route{Network: r.network.number, Match: matchAddresses(r.hops[index].out.source, destination)}
		switch {
		case index == lastIndex && !r.path.IsToOutside():
			continue // A port's addresses need no route.
		case index == lastIndex:
			entry.NextHops = []vswitch.NextHop{{Port: vswitch.ExternalPort}}
		case index == lastIndex-1 && !r.path.IsToOutside():
			entry.NextHops = r.buildNextHops(index, r.hops[lastIndex].Switches[branch:branch+1])
		default:
			entry.NextHops = r.buildNextHops(index, r.hops[index+1].Switches)
		}
		routes = append(routes, entry)
	}
	return routes
}

// buildReplyRoutes returns the routes of the switch with index branch of hop index, or of any if branch is negative.
func (r *route) buildReplyRoutes(index, branch int) []vswitch.Route {
	hop, isLast := &r.hops[index], index == len(r.hops)-1
	replySources := hop.in.destinations
	if isLast && !r.path.IsToOutside() && branch >= 0 {
		replySources = replySources[branch : branch+1]
	}
	var routes []vswitch.Route
	for _, replySource := range replySources {
		entry := vswitch.Route{Network: r.network.number, Match: matchAddresses(replySource, hop.in.source)}
		switch {
		case index == 0 && r.source != nil:
			continue
		case index == 0:
			entry.Network, entry.NextHops = 0, []vswitch.NextHop{{Port: vswitch.ExternalPort}}
		default:
			entry.NextHops = r.buildNextHops(index-1, r.hops[index-1].Switches)
		}
		routes = append(routes, entry)
		if isLast && r.path.IsToOutside() && hop.Role != scenario.NAT {
			// Without a session, the reply from outside is still in network 0.
			entry.Network, entry.NextHops = 0, slices.Clone(entry.NextHops)
			for nextHopIndex := range entry.NextHops {
				entry.NextHops[nextHopIndex].Network = r.network.number
			}
			routes = append(routes, entry)
		}
	}
	return routes
}
