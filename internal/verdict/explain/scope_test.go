package explain

import (
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestSummarySaysThatOnlyTheOutsideWasWatched(t *testing.T) {
	for _, result := range []*pb.DirectionResult{
		{Outcome: pb.Outcome_no_loss, MarkedCount: 9, DeliveredCount: 9},
		{Outcome: pb.Outcome_inconclusive, Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_no_traffic, SwitchId: "gateway-1"}},
	} {
		for _, result.IsFromOutside = range []bool{false, true} {
			result.Direction = pb.Direction_forward
			if summary := FormatSummary(buildTrace(result)); strings.Contains(summary, "from outside the cloud were watched") != result.IsFromOutside {
				t.Errorf("with is_from_outside = %t, the summary is %q", result.IsFromOutside, summary)
			}
		}
	}
}

func TestStandbyWithoutEvidenceIsNotCalledTheReceiver(t *testing.T) {
	cause := &pb.Uncertainty{
		Reason: pb.InconclusiveReason_records_incomplete, SwitchId: "standby-1", LastSeenSwitchId: "router-1", AddressedSwitchId: "gateway-1", PacketCount: 9,
	}
	trace := buildTrace(&pb.DirectionResult{Outcome: pb.Outcome_inconclusive, MarkedCount: 9, UnprovenCount: 9, Cause: cause, Uncertainties: []*pb.Uncertainty{cause}})
	const expected = "9 packets left router-1 for gateway-1 and did not arrive there, but standby-1 may have taken over its address"
	if summary := FormatSummary(trace); !strings.Contains(summary, expected) {
		t.Errorf("the summary is %q, expected %q", summary, expected)
	}
}

func TestSummaryNamesTheFirstHopsThatTheInventoryChose(t *testing.T) {
	result := &pb.DirectionResult{Direction: pb.Direction_forward, Outcome: pb.Outcome_no_loss, MarkedCount: 9, DeliveredCount: 9, IsFromOutside: true}
	result.Nodes = []*pb.PathNode{{SwitchId: "gateway-1", EntryPort: "external"}, {SwitchId: "host-1", HopIndex: 1}}
	trace := buildTrace(result)
	if summary, expected := FormatSummary(trace), "covers gateway-1, and no gateway that the inventory lacks"; !strings.Contains(summary, expected) {
		t.Errorf("the summary is %q, expected %q", summary, expected)
	}
	result.Nodes[0], result.IsFromOutside, trace.Verdict.Probe = &pb.PathNode{SwitchId: "host-3", EntryPort: "vm-3/eth0"}, false, true
	for _, trace.Inbound = range []bool{false, true} {
		if summary := FormatSummary(trace); strings.Contains(summary, "started at vm-3/eth0, where the inventory") != trace.GetInbound() {
			t.Errorf("with inbound = %t, the summary is %q", trace.GetInbound(), summary)
		}
	}
}
