package simulation

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestProbesNameNoGatewayThatTheConnectionBypasses(t *testing.T) {
	traceWithFault := func(traffic, gatewayID string) *pb.Verdict {
		result, _ := runScript(t, "settings seed=1 arm_ahead\nflow from_outside "+traffic+"\n stage switch_ids=g1,g2\n stage switch_ids=b\n"+
			"trace tag=1 submit_time=6s packet_cap=100 marks_per_second=30 window=20s probe\n"+
			"network-fault kind=drop id=route reason=no_route switch_id="+gatewayID)
		return result
	}
	for _, traffic := range []string{"packets_per_second=50", "packets_per_second=50 source_port_count=40"} {
		outcomeCounts := map[pb.Outcome]int{}
		for _, gatewayID := range []string{"g1", "g2"} {
			result := traceWithFault(traffic, gatewayID)
			if outcomeCounts[result.GetOutcome()]++; result.GetOutcome() == pb.Outcome_inconclusive && result.GetDirections()[0].GetCause().GetDetail() != proof.BypassedOriginDetail {
				t.Errorf("%s: the cause is {%v}, expected a bypassed origin", traffic, result.GetDirections()[0].GetCause())
			}
		}
		if outcomeCounts[pb.Outcome_dropped] != 1 || outcomeCounts[pb.Outcome_inconclusive] != 1 {
			t.Errorf("%s: outcomes = %v, expected dropped only for the gateway of the connection", traffic, outcomeCounts)
		}
	}
	for _, gatewayID := range []string{"g1", "g2"} {
		idle := traceWithFault("pattern=idle", gatewayID)
		if summary := explain.FormatSummary(&pb.Trace{Verdict: idle}); idle.GetOutcome() != pb.Outcome_dropped || !strings.Contains(summary, "only for traffic that enters at "+gatewayID) {
			t.Errorf("an idle flow gives %q, expected a drop of the traffic that enters at %s", summary, gatewayID)
		}
	}
}

func TestProbesNameEachGatewayThatAWildcardUses(t *testing.T) {
	for _, gatewayID := range []string{"g1", "g2"} {
		result, _ := runScript(t, "settings seed=1 arm_ahead\nflow from_outside packets_per_second=50 source_port_count=40\n stage switch_ids=g1,g2\n stage switch_ids=b\n"+
			"reroute time=7s\n stage switch_ids=g2,g1\n stage switch_ids=b\ntrace tag=1 submit_time=6s packet_cap=100 marks_per_second=30 window=20s probe\n"+
			"network-fault kind=drop id=route reason=no_route switch_id="+gatewayID)
		if result.GetOutcome() != pb.Outcome_dropped {
			t.Errorf("outcome = %s with a fault at %s, expected dropped", result.GetOutcome(), gatewayID)
		}
	}
}
