package simulation

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// Addresses have a side, a subnet and a host number.
const (
	clientSide, serverSide = 0, 1
	clientHost             = 5
	firstNATHost           = 100
	firstServerHost        = 10
	virtualHost            = 200
	firstSourcePort        = 40000
	serverPort             = 443
	defaultDenyRule        = "default"
)

func (f *Flow) makeAddress(side, host int) netip.Addr {
	// The external port has one network for all tenants, so its flows need subnets of their own.
	var subnet byte
	if f.FromOutside || f.ToOutside {
		subnet = byte(f.ID)
	}
	if f.IPv6 {
		return netip.AddrFrom16([16]byte{0: 0xFD, 13: byte(side), 14: subnet, 15: byte(host)})
	}
	return netip.AddrFrom4([4]byte{10, byte(side), subnet, byte(host)})
}

// matchDestination matches the packets to host, or to any host of side if host is 0.
func (f *Flow) matchDestination(side, host int) vswitch.Match {
	address := f.makeAddress(side, host)
	if host == 0 {
		return vswitch.Match{Destination: netip.PrefixFrom(address, address.BitLen()-8)}
	}
	return vswitch.Match{Destination: netip.PrefixFrom(address, address.BitLen())}
}

func (f *Flow) hasLoadBalancer() bool { return len(f.Route[len(f.Route)-1].SwitchIDs) > 1 }

func (f *Flow) makeTuple() flow.Tuple {
	tuple := flow.Tuple{Source: f.makeAddress(clientSide, clientHost), Destination: f.makeAddress(serverSide, firstServerHost)}
	if f.hasLoadBalancer() {
		tuple.Destination = f.makeAddress(serverSide, virtualHost)
	}
	protocol, err := flow.ParseProtocol(f.Protocol)
	mustApply(err)
	tuple.Protocol = protocol
	if tuple.Protocol.HasPorts() {
		tuple.SourcePort, tuple.DestinationPort = firstSourcePort, serverPort
	}
	return tuple
}

func (f *Flow) getEntryPort() string {
	if f.FromOutside {
		return vswitch.ExternalPort
	}
	return fmt.Sprintf("client-%d/eth0", f.ID)
}

func (f *Flow) getExitPort(backendIndex int) string {
	if f.ToOutside {
		return vswitch.ExternalPort
	}
	return fmt.Sprintf("server-%d-%d/eth0", f.ID, backendIndex)
}

// flowRoute is one route of a flow. Each link of it has a network of its own, so it may visit a switch twice.
type flowRoute struct {
	*Flow
	stages      []Stage
	baseNetwork uint32
}

// listRoutes returns the first route of f, and the one after its change.
func (f *Flow) listRoutes() []flowRoute {
	routes := []flowRoute{{f, f.Route, uint32(f.ID) * 100}}
	if f.Change != nil {
		routes = append(routes, flowRoute{f, f.Change.Route, uint32(f.ID)*100 + 50})
	}
	return routes
}

// getNetwork returns the network in which forward packets reach stageIndex, or the exit port after the last stage.
func (r flowRoute) getNetwork(stageIndex int) uint32 {
	if (stageIndex == 0 && r.FromOutside) || (stageIndex == len(r.stages) && r.ToOutside) {
		return 0
	}
	// A port keeps its network when the route changes, and so its flow counters.
	switch stageIndex {
	case 0:
		return uint32(r.ID) * 100
	case len(r.stages):
		return uint32(r.ID)*100 + 99
	}
	return r.baseNetwork + uint32(stageIndex)
}

// buildNextHops returns the tunnels to switchIDs on the link that precedes stageIndex.
func (r flowRoute) buildNextHops(stageIndex int, switchIDs []string) []vswitch.NextHop {
	nextHops := make([]vswitch.NextHop, len(switchIDs))
	for index, switchID := range switchIDs {
		nextHops[index] = vswitch.NextHop{Peer: switchID, Link: r.stages[stageIndex-1].Link, Network: r.getNetwork(stageIndex)}
		if r.stages[stageIndex-1].HasNoHeadroom {
			nextHops[index].MTU = traffic.DefaultSize
		}
	}
	return nextHops
}

// buildTables returns the entries, apart from ports, of the switch with branchIndex at stageIndex.
func (r flowRoute) buildTables(stageIndex, branchIndex int) vswitch.Tables {
	stage, network, lastIndex := &r.stages[stageIndex], r.getNetwork(stageIndex), len(r.stages)-1
	toServer := r.matchDestination(serverSide, 0)
	var tables vswitch.Tables
	translation := vswitch.Translation{Network: network, Match: toServer}
	switch {
	case stageIndex == lastIndex:
		tables.Routes = []vswitch.Route{{Network: network, Match: toServer, NextHops: []vswitch.NextHop{{Port: r.getExitPort(branchIndex)}}}}
	case stageIndex == lastIndex-1 && r.hasLoadBalancer():
		for backendIndex, switchID := range r.stages[lastIndex].SwitchIDs {
			translation.Backends = append(translation.Backends, vswitch.Backend{Address: r.makeAddress(serverSide, firstServerHost+backendIndex)})
			tables.Routes = append(tables.Routes, vswitch.Route{
				Network: network, Match: r.matchDestination(serverSide, firstServerHost+backendIndex), NextHops: r.buildNextHops(lastIndex, []string{switchID}),
			})
		}
	default:
		tables.Routes = []vswitch.Route{{Network: network, Match: toServer, NextHops: r.buildNextHops(stageIndex+1, r.stages[stageIndex+1].SwitchIDs)}}
	}
	if stage.HasSourceNAT {
		translation.SourcePool = vswitch.SourcePool{Address: r.makeAddress(clientSide, firstNATHost+stageIndex), Ports: vswitch.PortRange{First: 20000, Last: 20999}}
	}
	if stage.HasSourceNAT || translation.Backends != nil {
		tables.Translations = []vswitch.Translation{translation}
	}

	replyHops := []vswitch.NextHop{{Port: r.getEntryPort()}}
	if stageIndex > 0 {
		replyHops = r.buildNextHops(stageIndex, r.stages[stageIndex-1].SwitchIDs)
	}
	// A reply that a translation has restored is routed in the network in which its request arrived.
	for _, replyNetwork := range slices.Compact([]uint32{network, r.getNetwork(stageIndex + 1)}) {
		tables.Routes = append(tables.Routes, vswitch.Route{Network: replyNetwork, Match: r.matchDestination(clientSide, 0), NextHops: replyHops})
	}
	if stage.DenyRule != "" && network != 0 {
		group := vswitch.ACLGroup{Name: fmt.Sprint("group-", network)}
		if stage.DenyRule != defaultDenyRule {
			group.Rules = []vswitch.ACLRule{{ID: stage.DenyRule, Match: toServer}, {ID: "allow-all", Allow: true}}
		}
		tables.ACLGroups, tables.NetworkACLs = []vswitch.ACLGroup{group}, []vswitch.NetworkACL{{Network: network, Groups: []string{group.Name}}}
	}
	return tables
}

// installRoute installs the tables of r, which carry no packets until its ports are attached.
func (w *world) installRoute(r flowRoute) {
	for stageIndex, stage := range r.stages {
		for branchIndex, switchID := range stage.SwitchIDs {
			mustApply(w.getNode(switchID).vswitch.Apply(r.buildTables(stageIndex, branchIndex)))
		}
		if stage.StandbyID != "" {
			mustApply(w.getNode(stage.StandbyID).vswitch.Apply(r.buildTables(stageIndex, 0)))
		}
		if stage.ResetsTTL && stageIndex+1 < len(r.stages) {
			w.resetTTL(r.ID, stage.SwitchIDs, r.stages[stageIndex+1].SwitchIDs)
			w.resetTTL(r.ID.Reply(), r.stages[stageIndex+1].SwitchIDs, stage.SwitchIDs)
		}
	}
}

// resetTTL makes the underlay reset the TTL of the packets of flowID from each of senderIDs to each of receiverIDs.
func (w *world) resetTTL(flowID packet.FlowID, senderIDs, receiverIDs []string) {
	for _, senderID := range senderIDs {
		for _, receiverID := range receiverIDs {
			mustApply(w.getNode(senderID).vswitch.InjectFault(vswitch.Fault{
				ID: fmt.Sprint("underlay-", flowID, "-", receiverID), Kind: vswitch.FaultResetTTL, OnLink: true, Probability: 1,
				Flows: []packet.FlowID{flowID}, NextHop: receiverID,
			}))
		}
	}
}

// attachPort puts port on switchID, and removes it from previousID if that is another switch.
func (w *world) attachPort(port vswitch.Port, switchID, previousID string) {
	if previousID != switchID {
		w.getNode(previousID).vswitch.Remove(vswitch.Tables{Ports: []vswitch.Port{port}})
	}
	n := w.getNode(switchID)
	if port.Name == vswitch.ExternalPort {
		n.externalFlows = append(n.externalFlows, port.Flows...)
		port.Flows = n.externalFlows
	}
	mustApply(n.vswitch.Apply(vswitch.Tables{Ports: []vswitch.Port{port}}))
}

// attachClient makes the client send on r in place of previous.
func (w *world) attachClient(r, previous flowRoute) {
	port := vswitch.Port{Name: r.getEntryPort(), Network: r.getNetwork(0), Flows: []vswitch.PortFlow{{Match: r.matchDestination(serverSide, 0), ID: r.ID}}}
	for index, switchID := range r.stages[0].SwitchIDs {
		w.attachPort(port, switchID, previous.stages[0].SwitchIDs[index])
		// Both routes of a flow have entries in the network of port.
		replaced := previous.buildTables(0, index)
		w.getNode(previous.stages[0].SwitchIDs[index]).vswitch.Remove(vswitch.Tables{Translations: replaced.Translations, NetworkACLs: replaced.NetworkACLs})
		mustApply(w.getNode(switchID).vswitch.Apply(r.buildTables(0, index)))
	}
}

// attachServers makes the servers receive and reply on r in place of previous.
func (w *world) attachServers(r, previous flowRoute) {
	for index, switchID := range r.stages[len(r.stages)-1].SwitchIDs {
		port := vswitch.Port{Name: r.getExitPort(index), Network: r.getNetwork(len(r.stages))}
		w.attachPort(port, switchID, previous.stages[len(previous.stages)-1].SwitchIDs[index])
		// Both routes of a flow have an entry for the replies in the network of port.
		mustApply(w.getNode(switchID).vswitch.Apply(vswitch.Tables{Routes: r.buildTables(len(r.stages)-1, index).Routes}))
		if standbyID := r.stages[len(r.stages)-1].StandbyID; standbyID != "" && index == 0 {
			w.attachPort(port, standbyID, standbyID)
		}
	}
}

// mustApply panics on an error, which only an invalid schedule can cause. Run reports the panic.
func mustApply(err error) {
	if err != nil {
		panic(fmt.Sprintf("invalid schedule: %v", err))
	}
}
