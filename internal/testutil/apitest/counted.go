package apitest

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// flowPacketsPerMark is the ratio of all packets to marked ones in the examples with flow counts.
	flowPacketsPerMark = 100
	marksPerPeriod     = 10
	// periodDuration makes 300 marks last 15 s.
	periodDuration = 500 * time.Millisecond
)

func newPeriod(start, end time.Duration) *pb.Period {
	return &pb.Period{Start: durationpb.New(start), End: durationpb.New(end)}
}

func dropBetween(previousSwitchID, switchID string) *pb.LossSite {
	return &pb.LossSite{Kind: pb.SiteKind_before_hop, PreviousSwitchId: previousSwitchID, SwitchId: switchID, Drop: &pb.Drop{Reason: pb.DropReason_unknown}}
}

// newCountedExamples returns the examples that have flow counts, transit times and a timeline.
func newCountedExamples() []*pb.Trace {
	const path = "host-1 router-4 host-2"
	healthyRoute := route{packetCount: 300, switchIDs: path}

	interrupted := buildCountedDirection(healthyRoute)
	interrupted.FlowCounts.Coverage, interrupted.Nodes[0].FlowCounts.Coverage = pb.CountCoverage_counts_partial, pb.CountCoverage_counts_partial
	interrupted.Nodes[1].FlowCounts, interrupted.Nodes[0].Restarted = nil, true
	interrupted.SampleLimit, interrupted.CompetingTraceCount = pb.SampleLimit_limited_by_competition, 12
	interrupted.Interruptions = []*pb.Interruption{{Reason: pb.InconclusiveReason_hop_restarted, SwitchId: "host-1", Period: newPeriod(3*time.Second, 5*time.Second)}}

	unsampled := buildCountedDirection(healthyRoute)
	unsampled.Outcome, unsampled.Cause = pb.Outcome_inconclusive, &pb.Uncertainty{Reason: pb.InconclusiveReason_unsampled_loss, LastSeenSwitchId: "router-4", SwitchId: "host-2"}
	unsampled.FlowCounts.MissingCount, unsampled.Edges[1].FlowCounts.MissingCount, unsampled.Timeline[8].FlowMissingCount = 31, 31, 31

	slowHop := buildCountedDirection(healthyRoute)
	slowHop.Nodes[1].MeanResidence, slowHop.Nodes[1].MaxResidence = durationpb.New(250*time.Millisecond), durationpb.New(262*time.Millisecond)

	slowLink := buildCountedDirection(route{packetCount: 120, switchIDs: path}, route{packetCount: 180, switchIDs: path, cause: &pb.Uncertainty{
		Reason: pb.InconclusiveReason_transit_bound_exceeded, LastSeenSwitchId: "router-4", SwitchId: "host-2"}})
	slowLink.Edges[1].MeanTransit, slowLink.Edges[1].MaxTransit, slowLink.Nodes[2].State = durationpb.New(6*time.Second), durationpb.New(6*time.Second), pb.ArmState_armed

	deadRouter := buildCountedDirection(route{packetCount: 2, switchIDs: "host-1 router-1", site: dropBetween("host-1", "router-1")},
		route{packetCount: 298, switchIDs: "host-1 router-1 router-11", cause: &pb.Uncertainty{
			Reason: pb.InconclusiveReason_hop_unreachable, LastSeenSwitchId: "router-1", SwitchId: "router-11", UnreachableDuration: durationpb.New(61 * time.Second)}})
	deadRouter.Outcome, deadRouter.Cause = pb.Outcome_inconclusive, deadRouter.Uncertainties[0]
	deadRouter.FlowCounts, deadRouter.Nodes[2].FlowCounts, deadRouter.Edges[1].FlowCounts = nil, nil, nil

	const longPath = "hypervisor-0001 vrouter-west-01 nat-gateway-001 vrouter-core-07 vrouter-core-08 loadbalancer-02 vrouter-east-11 hypervisor-0002"
	return []*pb.Trace{
		buildTrace("counted", buildCountedDirection(healthyRoute)),
		buildTrace("interrupted", interrupted),
		buildTrace("unsampled", unsampled),
		buildTrace("slow-hop", slowHop),
		buildTrace("slow-link", slowLink),
		buildTrace("dead-router", deadRouter),
		buildTrace("crossing", buildCountedDirection(
			route{packetCount: 70, switchIDs: "host-1 router-1 router-4 host-2"}, route{packetCount: 40, switchIDs: "host-1 router-1 router-5 host-2"},
			route{packetCount: 37, switchIDs: "host-1 router-1 router-5", site: dropBetween("router-1", "router-5")},
			route{packetCount: 81, switchIDs: "host-1 router-2 router-4 host-2"}, route{packetCount: 72, switchIDs: "host-1 router-2 router-5 host-2"})),
		buildTrace("eight-hops", buildCountedDirection(route{packetCount: 100, switchIDs: longPath},
			route{packetCount: 60, switchIDs: longPath, site: dropAt("hypervisor-0002", &pb.Drop{Reason: pb.DropReason_queue_full, Queue: pb.Queue_vm_nic})},
			route{packetCount: 120, switchIDs: longPath}, route{packetCount: 20, switchIDs: longPath, site: dropBetween("vrouter-east-11", "hypervisor-0002")})),
	}
}

// buildCountedDirection is buildDirection for a flow whose unmarked packets fare as the marked ones.
func buildCountedDirection(routes ...route) *pb.DirectionResult {
	newCounts := func(markedCount, lostCount uint32) *pb.FlowCounts {
		return &pb.FlowCounts{
			Coverage: pb.CountCoverage_counts_complete, EnteredCount: uint64(markedCount) * flowPacketsPerMark, MissingCount: uint64(lostCount) * flowPacketsPerMark,
		}
	}
	result := buildDirection(routes...)
	result.FlowCounts, result.MatchedCount = newCounts(result.MarkedCount, result.LostCount), uint64(result.MarkedCount)*flowPacketsPerMark
	for _, node := range result.Nodes {
		node.FlowCounts = newCounts(node.ArrivedCount, node.LostCount)
	}
	for _, edge := range result.Edges {
		if edge.FlowCounts = newCounts(edge.SentCount, edge.LostCount); edge.ArrivedCount > 0 {
			edge.MeanTransit, edge.MaxTransit = durationpb.New(420*time.Microsecond), durationpb.New(900*time.Microsecond)
			edge.TransitUncertainty = durationpb.New(150 * time.Microsecond)
		}
	}
	var lostPackets packetset.Set
	for _, site := range result.LossSites {
		lostPackets = lostPackets.Union(site.PacketIds)
	}
	start := time.Second
	for firstID := uint32(0); firstID < result.MarkedCount; firstID += marksPerPeriod {
		period := &pb.TimelinePeriod{Period: newPeriod(start, start+periodDuration), PacketIds: []*pb.Range{{First: firstID, Count: marksPerPeriod}}}
		for offset := range marksPerPeriod {
			if lostPackets.Contains(int(firstID) + offset) {
				period.LostCount++
			}
		}
		period.FlowEnteredCount, period.FlowMissingCount = marksPerPeriod*flowPacketsPerMark, uint64(period.LostCount)*flowPacketsPerMark
		result.Timeline, start = append(result.Timeline, period), start+periodDuration
	}
	result.SamplePeriod, result.SampleLimit = newPeriod(time.Second, start), pb.SampleLimit_limited_by_cap
	return result
}
