package ovn

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxFailoverGroupSize bounds the chassis that get one failover_group. Every trace that meets a group asks all its members.
const maxFailoverGroupSize = 16

// logicalTopology is how traffic from outside reaches the logical switches. Its keys are the IDs of datapaths.
type logicalTopology struct {
	*replica
	// neighbors has the routers of each switch.
	neighbors map[uuid][]uuid
	// gatewayIDs has the chassis that can have a gateway port of each router.
	gatewayIDs map[uuid][]string
	// hasLocalnet is set for a switch that each chassis reaches by itself, and hasGatewayPort for one that a router's gateway port joins.
	hasLocalnet, hasGatewayPort map[uuid]bool
	// standbys has the chassis of each gateway port.
	standbys [][]string
	// floatingIPs has the NAT rules of each router, by their logical address.
	floatingIPs map[uuid]map[string][]addressTranslation
}

// describeTopology ignores the chassis that switches lacks.
func (r *replica) describeTopology(switches map[string]*pb.Switch) *logicalTopology {
	t := &logicalTopology{
		replica: r, neighbors: map[uuid][]uuid{}, gatewayIDs: map[uuid][]string{}, floatingIPs: map[uuid]map[string][]addressTranslation{},
		hasLocalnet: map[uuid]bool{}, hasGatewayPort: map[uuid]bool{},
	}
	datapaths, isGatewayPort := map[string]uuid{}, map[string]bool{}
	for _, port := range r.ports {
		if port.Options["peer"] != "" {
			datapaths[port.LogicalPort] = port.Datapath.getFirst()
		}
		switch port.Type {
		case "chassisredirect":
			isGatewayPort[cmp.Or(port.Options["distributed-port"], strings.TrimPrefix(port.LogicalPort, "cr-"))] = true
		case "l3gateway":
			isGatewayPort[port.LogicalPort] = true
		}
	}
	for _, port := range r.ports {
		id := port.Datapath.getFirst()
		isAtRouter := r.datapaths[id].ExternalIDs["logical-router"] != ""
		if peer := datapaths[port.Options["peer"]]; peer != "" && !isAtRouter {
			t.neighbors[id] = append(t.neighbors[id], peer)
			t.hasGatewayPort[id] = t.hasGatewayPort[id] || isGatewayPort[port.Options["peer"]]
		}
		t.hasLocalnet[id] = t.hasLocalnet[id] || port.Type == "localnet"
		if isAtRouter && (port.Type == "chassisredirect" || port.Type == "l3gateway") {
			names := slices.DeleteFunc(r.listGatewayChassis(port), func(name string) bool { return switches[name] == nil })
			t.gatewayIDs[id], t.standbys = append(t.gatewayIDs[id], names...), append(t.standbys, names)
		}
	}
	for id, datapath := range r.datapaths {
		for _, ruleID := range r.routers[uuid(datapath.ExternalIDs["logical-router"])].Translations {
			if rule := r.translations[ruleID]; rule.Type == "dnat_and_snat" || rule.Type == "dnat" {
				if t.floatingIPs[id] == nil {
					t.floatingIPs[id] = map[string][]addressTranslation{}
				}
				address := normalizeAddress(rule.LogicalAddress)
				t.floatingIPs[id][address] = append(t.floatingIPs[id][address], rule)
			}
		}
	}
	return t
}

// listGatewayChassis returns the names of the chassis that can have port. ovn-northd converts the gateway chassis of a
// router's port to an HA chassis group.
func (r *replica) listGatewayChassis(port followedBinding) []string {
	names := []string{r.chassis[port.Chassis.getFirst()].Name, port.Options["l3gateway-chassis"]}
	for _, id := range r.standbyGroups[port.StandbyGroup.getFirst()].Members {
		names = append(names, r.chassis[r.standbyChassis[id].Chassis.getFirst()].Name)
	}
	return sortUnique(names)
}

func sortUnique(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}

// normalizeAddress returns "" unless text is one IP address.
func normalizeAddress(text string) string {
	if prefix, err := netip.ParsePrefix(text); err == nil && prefix.IsSingleIP() {
		return prefix.Addr().String()
	}
	if address, err := netip.ParseAddr(text); err == nil {
		return address.String()
	}
	return ""
}

// isProvider reports whether traffic from outside reaches a logical switch without a router. A tenant's VLAN has a localnet port
// too, but lies behind a router whose gateway port is elsewhere.
func (t *logicalTopology) isProvider(switchID uuid) bool {
	return t.hasLocalnet[switchID] && (t.hasGatewayPort[switchID] || len(t.listRouterGateways(switchID)) == 0)
}

// listGateways returns the chassis at which traffic from outside enters for a logical switch, unless that is a provider network.
func (t *logicalTopology) listGateways(switchID uuid) []string {
	if t.isProvider(switchID) {
		return nil
	}
	return t.listRouterGateways(switchID)
}

func (t *logicalTopology) listRouterGateways(switchID uuid) (names []string) {
	for _, routerID := range t.neighbors[switchID] {
		names = append(names, t.gatewayIDs[routerID]...)
	}
	return sortUnique(names)
}

// addPublicAddresses sets the public addresses of nic, which is port. If traffic from outside enters at the NIC's own chassis,
// it sets its gateways too.
func (t *logicalTopology) addPublicAddresses(nic *pb.NIC, port followedBinding) {
	switchID := port.Datapath.getFirst()
	var rules []addressTranslation
	for _, routerID := range t.neighbors[switchID] {
		for _, address := range nic.GetAddresses() {
			rules = append(rules, t.floatingIPs[routerID][address]...)
		}
	}
	addresses, hasCentralAddress, isOwnGateway := []string{normalizeAddress(port.ExternalIDs["neutron:port_fip"])}, false, t.isProvider(switchID)
	for _, rule := range rules {
		if cmp.Or(rule.LogicalPort.getFirst(), port.LogicalPort) == port.LogicalPort {
			isDistributed := len(rule.LogicalPort) > 0 && len(rule.HardwareAddress) > 0
			addresses = append(addresses, normalizeAddress(rule.ExternalAddress))
			hasCentralAddress, isOwnGateway = hasCentralAddress || !isDistributed, isOwnGateway || isDistributed
		}
	}
	// Tenants choose the private addresses of their VLANs, so only a gateway port shows that such an address is unique.
	for _, address := range nic.GetAddresses() {
		if t.isProvider(switchID) && (t.hasGatewayPort[switchID] || !netip.MustParseAddr(address).IsPrivate()) {
			addresses = append(addresses, address)
		}
	}
	nic.PublicAddresses = slices.DeleteFunc(sortUnique(addresses), func(address string) bool { return address == "" })
	if isOwnGateway {
		nic.GatewayIds = []string{nic.GetSwitchId()}
	}
	if isOwnGateway && hasCentralAddress {
		nic.GatewayIds = sortUnique(append(nic.GatewayIds, t.listRouterGateways(switchID)...))
	}
}

// setFailoverGroups gives one name to the chassis that share gateway ports, directly or through others. Those of a larger set
// than maxFailoverGroupSize get none, so the standbys of each are the other gateways of the traced network.
func (t *logicalTopology) setFailoverGroups(switches map[string]*pb.Switch) {
	groups := map[string]map[string]bool{}
	for _, names := range t.standbys {
		if len(names) == 0 || !slices.ContainsFunc(names, func(name string) bool { return !groups[names[0]][name] }) {
			continue
		}
		joined := map[string]bool{}
		for _, name := range names {
			joined[name] = true
			maps.Copy(joined, groups[name])
		}
		for name := range joined {
			groups[name] = joined
		}
	}
	for name, members := range groups {
		if len(members) <= maxFailoverGroupSize {
			switches[name].FailoverGroup = slices.Min(slices.Collect(maps.Keys(members)))
		}
	}
}

// hasGatewayPorts reports whether a router can have NAT rules.
func (r *replica) hasGatewayPorts() bool {
	for _, port := range r.ports {
		if port.Type == "chassisredirect" || port.Type == "l3gateway" {
			return true
		}
	}
	return false
}
