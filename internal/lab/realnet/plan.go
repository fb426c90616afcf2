package realnet

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// faultLeadTime is how long before its first trace the injection of a tenant's faults begins.
const faultLeadTime = 500 * time.Millisecond

// BuildInventory returns the switches, the networks and the guests' NICs.
func (n *Network) BuildInventory() *pb.InventoryEntries {
	entries := &pb.InventoryEntries{}
	var routerIDs []string
	for _, h := range n.hops {
		entry := &pb.Switch{Id: h.ID, AgentAddress: h.agentProxyAddress}
		if h.Role != scenario.Hypervisor {
			// No hop can take over the address of another.
			routerIDs, entry.FailoverGroup = append(routerIDs, h.ID), h.ID
		}
		entries.Switches = append(entries.Switches, entry)
	}
	for _, t := range n.tenants {
		entries.Networks = append(entries.Networks, &pb.Network{Id: t.Name, Tenant: t.Name, RouterIds: routerIDs})
		for _, g := range t.listGuests() {
			if g.hop == nil {
				continue
			}
			nic := &pb.NIC{Vm: g.name, Name: nicName, SwitchId: g.hop.ID, NetworkId: t.Name}
			for _, address := range g.addresses {
				nic.Addresses = append(nic.Addresses, address.String())
			}
			entries.Nics = append(entries.Nics, nic)
		}
	}
	return entries
}

// ListTraces returns one trace for each flow, in order of submission. startTime is the lab time of the scenario's
// time 0. The flows have the programs' nominal rate, which is all that the reference tracer knows of them.
func (n *Network) ListTraces(startTime time.Duration) []*topology.Trace {
	var traces []*topology.Trace
	for _, t := range n.tenants {
		group := &scenario.FlowGroup{Name: t.Name, Trace: t.Trace, Expect: t.Expect}
		for index, f := range t.flows {
			request := &pb.TraceRequest{
				Vm: t.client.name, Nic: nicName, Flow: f.tuple.Selector().Proto(), Note: f.name, Directions: pb.Directions_forward_only,
				PacketCap: uint32(t.Trace.PacketCap), MarksPerSecond: t.Trace.MarksPerSecond,
				Window: durationpb.New(t.Trace.Window), Deadline: durationpb.New(t.Trace.Deadline),
			}
			if t.Trace.Directions == scenario.BothDirections {
				request.Directions = pb.Directions_both_directions
			}
			nominal := traffic.Flow{
				ID: f.id, IsCounted: true, Switch: t.client.hop.ID, Port: t.client.getPortName(), Tuple: f.tuple,
				Pattern: traffic.Steady, PacketsPerSecond: packetsPerSecond, Reply: t.Program != scenario.Iperf3UDP,
			}
			traces = append(traces, &topology.Trace{
				Name: f.name, Request: request, SubmitTime: startTime + t.Start + faultLeadTime + time.Duration(index)*t.Trace.Interval,
				Flow: &topology.Flow{Name: f.name, Tenant: t.Name, Group: group, Traffic: []traffic.Flow{nominal}, Paths: n.listPaths(t, nominal.Reply)},
			})
		}
	}
	slices.SortStableFunc(traces, func(left, right *topology.Trace) int { return cmp.Compare(left.SubmitTime, right.SubmitTime) })
	return traces
}

// listHops returns the hops in the order in which packets of the direction pass them.
func (n *Network) listHops(isReply bool) []*hop {
	hops := slices.Clone(n.hops)
	if isReply {
		slices.Reverse(hops)
	}
	return hops
}

func (n *Network) listPaths(t *tenant, hasReplies bool) []history.Path {
	paths := []history.Path{{}, {Reply: true}}
	for index := range paths {
		for _, h := range n.listHops(paths[index].Reply) {
			paths[index].SwitchIDs = append(paths[index].SwitchIDs, h.ID)
		}
	}
	if t.VXLANServer {
		paths[0].SwitchIDs, paths[0].LosesMarkAfter = append(paths[0].SwitchIDs, t.getVXLANPeerID()), n.hops[len(n.hops)-1].ID
	}
	if t.VXLANServer || !hasReplies {
		return paths[:1]
	}
	return paths
}
