package explain

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func checkText(t *testing.T, text, phrase string, isExpected bool) {
	t.Helper()
	if strings.Contains(text, phrase) != isExpected {
		t.Errorf("the text is %q; expected it to contain %q: %t", text, phrase, isExpected)
	}
}

func buildInconclusiveResult(direction pb.Direction, cause *pb.Uncertainty) *pb.DirectionResult {
	return &pb.DirectionResult{Direction: direction, Outcome: pb.Outcome_inconclusive, Cause: cause}
}

func TestEarlyEndAccusesNoAgent(t *testing.T) {
	forward := &pb.DirectionResult{
		Direction: pb.Direction_forward, Outcome: pb.Outcome_dropped, MarkedCount: 66, LostCount: 20, DeliveredCount: 46,
		LossSites: []*pb.LossSite{{Kind: pb.SiteKind_at_hop, SwitchId: "router-1", PacketCount: 20}},
	}
	reply := buildInconclusiveResult(pb.Direction_reply, &pb.Uncertainty{Reason: pb.InconclusiveReason_sample_incomplete, SwitchId: "host-2"})
	reply.MarkedCount, reply.MatchedCount, reply.DeliveredCount = 40, 40, 40
	for _, cause := range []pb.EndCause{pb.EndCause_lasting_loss, pb.EndCause_total_loss, pb.EndCause_awaited_loss, pb.EndCause_deadline_reached} {
		trace := buildTrace(forward)
		trace.Verdict.Directions, trace.Verdict.EndCause = []*pb.DirectionResult{forward, reply}, cause
		for _, phrase := range []string{"--deadline", "host-2"} {
			checkText(t, FormatSummary(trace)+FormatNextStep(trace), phrase, cause == pb.EndCause_deadline_reached)
		}
	}
}

func TestCountedLossLeadsTheAdviceOnLostMarks(t *testing.T) {
	for _, missingCount := range []uint64{0, 31} {
		cause := &pb.Uncertainty{Reason: pb.InconclusiveReason_mark_lost, SwitchId: "host-1", LastSeenSwitchId: "host-1", PacketCount: 9}
		result := buildInconclusiveResult(pb.Direction_forward, cause)
		result.Uncertainties, result.MarkedCount, result.DeliveredCount = []*pb.Uncertainty{cause}, 29, 20
		result.FlowCounts = &pb.FlowCounts{Coverage: pb.CountCoverage_counts_complete, EnteredCount: 100, MissingCount: missingCount}
		result.Nodes = []*pb.PathNode{{SwitchId: "host-1"}, {SwitchId: "host-2"}}
		result.Edges = []*pb.PathEdge{{ToNodeIndex: 1, FlowCounts: result.FlowCounts}}
		checkText(t, FormatSummary(buildTrace(result)), "31 of 100 packets (31%) missing, most between host-1 and host-2", missingCount > 0)
		checkText(t, "^"+FormatNextStep(buildTrace(result)), "^Look first between host-1 and host-2", missingCount > 0)
	}
}

func TestNoNeighborPointsToTheNextHop(t *testing.T) {
	site := &pb.LossSite{Kind: pb.SiteKind_at_hop, SwitchId: "nat-1", Drop: &pb.Drop{Reason: pb.DropReason_no_neighbor}}
	checkText(t, wording{}.suggestForSite(site, nil).text, "neighbor discovery on nat-1", true)
	checkText(t, FormatSite(site), "destination", false)
}

func TestNoTrafficAdvisesOnlyWhatCanHelp(t *testing.T) {
	for _, test := range []struct {
		source, destination    string
		port                   *uint32
		isInbound, allowsProbe bool
	}{
		{"10.0.1.5", "10.0.2.9", new(uint32(443)), true, true},
		{"10.0.1.5", "10.0.2.9", nil, false, false},
		{"10.0.1.5", "10.0.2.0/24", new(uint32(443)), false, false},
		{"0.0.0.0/0", "10.0.2.9", new(uint32(443)), true, false},
	} {
		for _, sourcePort := range []*uint32{nil, new(uint32(51514))} {
			trace := buildTrace(buildInconclusiveResult(pb.Direction_forward, &pb.Uncertainty{Reason: pb.InconclusiveReason_no_traffic, SwitchId: "host-1"}))
			trace.Inbound, trace.Request = test.isInbound, &pb.TraceRequest{Flow: &pb.Flow{
				Protocol: "tcp", SourceAddress: test.source, SourcePort: sourcePort, DestinationAddress: test.destination, DestinationPort: test.port,
			}}
			checkText(t, FormatNextStep(trace), "--probe", test.allowsProbe)
			checkText(t, FormatNextStep(trace), "load balancer", test.isInbound)
		}
	}
}

func TestUnreportedMatchesAskForAnUpgrade(t *testing.T) {
	cause := &pb.Uncertainty{Reason: pb.InconclusiveReason_sample_incomplete, SwitchId: "host-1", Detail: proof.UnreportedMatchesPrefix}
	nextStep := FormatNextStep(buildTrace(buildInconclusiveResult(pb.Direction_forward, cause)))
	checkText(t, nextStep, "Upgrade the agent of host-1", true)
	checkText(t, nextStep, "--deadline", false)
}
