// Package apitest provides example traces and an in-memory API, for tests of the clients.
package apitest

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// HostileText tries to inject terminal escapes, HTML and Markdown.
const HostileText = "\x1b[2J\u009b31m\u202e<img src=x onerror=alert(1)>|[link](https://example.invalid)\n# `x` @all"

// route is a number of packets that crossed the same switches. They were delivered unless site or cause is set.
type route struct {
	packetCount uint32
	switchIDs   string
	site        *pb.LossSite
	cause       *pb.Uncertainty
}

func dropAt(switchID string, drop *pb.Drop) *pb.LossSite {
	return &pb.LossSite{Kind: pb.SiteKind_at_hop, SwitchId: switchID, Drop: drop}
}

// NewExamples returns one trace for each kind of result. Each has its name as its ID and as its VM.
func NewExamples() []*pb.Trace {
	const healthyPath, longPath = "host-1 router-4 host-2", "host-1 router-4 nat-17 router-9 gateway-2"
	denial := &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: "120", RuleGroup: "sg-web", RuleText: "deny tcp any any 443"}
	oversized := dropAt("nat-17", &pb.Drop{Reason: pb.DropReason_mtu_exceeded, Mtu: 1400})
	oversized.Sizes = &pb.SizeRange{MinBytes: 1450, MaxBytes: 1500}
	unreachable := &pb.Uncertainty{
		Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: "host-2", LastSeenSwitchId: "router-4", UnreachableDuration: durationpb.New(297 * time.Second),
	}
	loop := buildDirection(route{packetCount: 66, switchIDs: "host-1" + strings.Repeat(" router-4 router-5", 31),
		site: dropAt("router-5", &pb.Drop{Reason: pb.DropReason_ttl_expired})})
	loop.LoopSwitchIds = []string{"router-4", "router-5"}
	return append(newCountedExamples(),
		buildTrace("no-loss", buildDirection(route{packetCount: 150, switchIDs: healthyPath}),
			buildDirection(route{packetCount: 150, switchIDs: "host-2 router-4 host-1"})),
		buildTrace("no-replies", buildDirection(route{packetCount: 300, switchIDs: healthyPath}), buildIdleDirection("host-2")),
		buildTrace("left-cloud", buildDirection(route{packetCount: 300, switchIDs: longPath})),
		buildTrace("denied", buildDirection(route{packetCount: 66, switchIDs: healthyPath, site: dropAt("host-2", denial)})),
		buildTrace("reply-denied", buildDirection(route{packetCount: 150, switchIDs: healthyPath}), buildDirection(route{
			packetCount: 66, switchIDs: "host-2", site: dropAt("host-2", &pb.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: "sg-egress"})})),
		buildTrace("branches", buildDirection(
			route{packetCount: 140, switchIDs: healthyPath},
			route{packetCount: 60, switchIDs: "host-1 router-5 host-2"},
			route{packetCount: 88, switchIDs: "host-1 router-5 host-2", site: dropBetween("router-5", "host-2")},
			route{packetCount: 12, switchIDs: "host-1 router-4", site: dropAt("router-4", &pb.Drop{Reason: pb.DropReason_unknown})})),
		buildTrace("mtu", buildDirection(route{packetCount: 200, switchIDs: longPath},
			route{packetCount: 100, switchIDs: "host-1 router-4 nat-17", site: oversized})),
		buildTrace("loop", loop),
		buildTrace("unreachable", buildDirection(route{packetCount: 300, switchIDs: healthyPath, cause: unreachable})),
		buildTrace("no-traffic", buildIdleDirection("host-1")),
		buildHostileTrace(),
	)
}

// GetExample returns the result of NewExamples that has the ID name, or nil.
func GetExample(name string) *pb.Trace {
	for _, trace := range NewExamples() {
		if trace.GetId() == name {
			return trace
		}
	}
	return nil
}

func buildHostileTrace() *pb.Trace {
	drop := &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: HostileText, RuleGroup: HostileText, RuleText: HostileText}
	switchID := strings.ReplaceAll(HostileText, " ", "/")
	trace := buildTrace("hostile", buildDirection(
		route{packetCount: 9, switchIDs: switchID, site: dropAt(switchID, drop)},
		route{packetCount: 1, switchIDs: switchID + " host-2", cause: &pb.Uncertainty{
			Reason: pb.InconclusiveReason_hop_not_armed, SwitchId: "host-2", LastSeenSwitchId: switchID, Detail: HostileText}}))
	trace.Request.Note, trace.Request.Nic, trace.Tenant, trace.Submitter = HostileText, HostileText, HostileText, HostileText
	trace.LateRecordCount = 2
	trace.LateRecords = []*pb.LateRecords{{SwitchId: switchID, Batch: &pb.RecordBatch{
		Epoch: 7, PacketIds: []uint32{3, 4}, EventIndexes: []uint32{0, 0}, Events: []*pb.Event{{Kind: pb.EventKind_error, Drop: drop}},
	}}}
	return trace
}

func newFlow(sourceAddress string, sourcePort uint32) *pb.Flow {
	return &pb.Flow{Protocol: "tcp", SourceAddress: sourceAddress, SourcePort: &sourcePort, DestinationAddress: "10.0.2.9", DestinationPort: new(uint32(443))}
}

func buildTrace(name string, directions ...*pb.DirectionResult) *pb.Trace {
	deciding := directions[0]
	for index, result := range directions {
		if result.Direction = pb.Direction(index + 1); result.GetLostCount() > deciding.GetLostCount() {
			deciding = result
		}
	}
	submitTime := time.Date(2027, time.January, 8, 2, 0, 0, 0, time.UTC)
	return &pb.Trace{
		Id: name, Tenant: "acme", Submitter: "support",
		SubmitTime: timestamppb.New(submitTime), VerdictTime: timestamppb.New(submitTime.Add(12 * time.Second)),
		Request: &pb.TraceRequest{
			Vm: name, Nic: "eth0", Flow: newFlow("10.0.1.5", 51514), PacketCap: 300, MarksPerSecond: 30,
			Window: durationpb.New(time.Minute), Deadline: durationpb.New(5 * time.Minute), Directions: pb.Directions_both_directions,
		},
		Verdict: &pb.Verdict{
			Outcome: deciding.GetOutcome(), Reason: deciding.GetCause().GetReason(), Direction: deciding.GetDirection(), Directions: directions,
			EndCause: pb.EndCause_sample_complete, TransitBound: durationpb.New(time.Second),
		},
	}
}

func buildIdleDirection(switchID string) *pb.DirectionResult {
	return &pb.DirectionResult{
		Outcome: pb.Outcome_inconclusive, Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_no_traffic, SwitchId: switchID},
		Nodes: []*pb.PathNode{{SwitchId: switchID, State: pb.ArmState_armed}},
	}
}

// buildDirection takes loss sites in descending order of size.
func buildDirection(routes ...route) *pb.DirectionResult {
	result := &pb.DirectionResult{Outcome: pb.Outcome_no_loss}
	for _, current := range routes {
		for hopIndex, switchID := range strings.Split(current.switchIDs, " ") {
			if findNode(result, hopIndex, switchID) < 0 {
				result.Nodes = append(result.Nodes, &pb.PathNode{SwitchId: switchID, HopIndex: uint32(hopIndex), State: pb.ArmState_armed})
			}
		}
	}
	slices.SortStableFunc(result.Nodes, func(left, right *pb.PathNode) int { return cmp.Compare(left.HopIndex, right.HopIndex) })
	for _, current := range routes {
		addRoute(result, current)
	}
	switch {
	case len(result.LossSites) > 0 && result.LossSites[0].GetDrop().GetReason() == pb.DropReason_acl_deny:
		result.Outcome = pb.Outcome_denied
	case len(result.LossSites) > 0:
		result.Outcome = pb.Outcome_dropped
	case len(result.Uncertainties) > 0:
		result.Outcome, result.Cause = pb.Outcome_inconclusive, result.Uncertainties[0]
	default:
		result.ExcludedLossRate = 1 - math.Pow(0.05, 1/float64(result.DeliveredCount))
	}
	return result
}

func findNode(result *pb.DirectionResult, hopIndex int, switchID string) int {
	return slices.IndexFunc(result.Nodes, func(node *pb.PathNode) bool { return int(node.HopIndex) == hopIndex && node.SwitchId == switchID })
}

func addRoute(result *pb.DirectionResult, current route) {
	count, switchIDs := current.packetCount, strings.Split(current.switchIDs, " ")
	group := &pb.PacketGroup{Fate: pb.Fate_delivered}
	for offset := range count {
		group.PacketIds = packetset.Set(group.PacketIds).Add(int(result.MarkedCount + offset))
	}
	result.MarkedCount += count
	result.PacketGroups = append(result.PacketGroups, group)
	var node *pb.PathNode
	var edge *pb.PathEdge
	link := pb.Link_geneve
	for hopIndex, switchID := range switchIDs {
		nodeIndex := uint32(findNode(result, hopIndex, switchID))
		if node != nil {
			edge = findEdge(result, group.NodeIndexes[hopIndex-1], nodeIndex, link)
			node.LeftCount, edge.SentCount = node.LeftCount+count, edge.SentCount+count
		}
		node = result.Nodes[nodeIndex]
		if hopIndex == len(switchIDs)-1 && (current.cause != nil || current.site.GetKind() == pb.SiteKind_before_hop) {
			break
		}
		if edge != nil {
			edge.ArrivedCount += count
		} else {
			node.EntryPort = "vm-" + strings.TrimPrefix(switchID, "host-") + "/eth0"
		}
		node.ArrivedCount += count
		node.MeanResidence, node.MaxResidence = durationpb.New(12*time.Microsecond), durationpb.New(340*time.Microsecond)
		group.NodeIndexes = append(group.NodeIndexes, nodeIndex)
		if strings.HasPrefix(switchID, "nat-") {
			node.FlowIn, node.FlowOut, link = newFlow("10.0.1.5", 51514), newFlow("203.0.113.7", 40001), pb.Link_vxlan_gpe
		}
	}
	sizes := &pb.SizeRange{MinBytes: 60, MaxBytes: 1200}
	switch {
	case current.cause != nil:
		group.Fate, group.CauseIndex, current.cause.PacketCount = pb.Fate_unproven, uint32(len(result.Uncertainties)), count
		result.Uncertainties, result.UnprovenCount = append(result.Uncertainties, current.cause), result.UnprovenCount+count
		node.State = pb.ArmState_unreachable
	case current.site != nil:
		site := proto.CloneOf(current.site)
		site.PacketCount, site.PacketIds, site.Sizes = count, group.PacketIds, cmp.Or(site.Sizes, sizes)
		group.Fate, group.CauseIndex = pb.Fate_lost, uint32(len(result.LossSites))
		result.LossSites, result.LostCount = append(result.LossSites, site), result.LostCount+count
		if site.Kind == pb.SiteKind_before_hop {
			edge.LostCount += count
		} else {
			node.LostCount += count
		}
	default:
		result.DeliveredCount, result.DeliveredSizes = result.DeliveredCount+count, sizes
		node.LeftCount, node.DeliveredCount = node.LeftCount+count, node.DeliveredCount+count
		node.ExitPort, node.ExitLink = "vm-"+strings.TrimPrefix(node.SwitchId, "host-")+"/eth0", pb.Link_vm_port
		if strings.HasPrefix(node.SwitchId, "gateway-") {
			node.ExitPort, node.ExitLink = "external", pb.Link_external_port
		}
	}
}

func findEdge(result *pb.DirectionResult, from, to uint32, link pb.Link) *pb.PathEdge {
	for _, edge := range result.Edges {
		if edge.FromNodeIndex == from && edge.ToNodeIndex == to {
			return edge
		}
	}
	result.Edges = append(result.Edges, &pb.PathEdge{FromNodeIndex: from, ToNodeIndex: to, Link: link})
	return result.Edges[len(result.Edges)-1]
}
