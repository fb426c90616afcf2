package explain

import (
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestCountsTellGrantedIDsFromMarkedPackets(t *testing.T) {
	result := &pb.DirectionResult{Outcome: pb.Outcome_inconclusive, MarkedCount: 3, DeliveredCount: 1, UnprovenCount: 49}
	if actual, expected := describeCounts(result), "3 marked, 1 delivered, 0 lost, 2 unproven, up to 47 more marked and unproven"; actual != expected {
		t.Errorf("describeCounts = %q, expected %q", actual, expected)
	}
}

func TestTotalLossOnALinkDoesNotReadAsPartial(t *testing.T) {
	const prefix = "48 of 66 marked packets dropped between a and b: sent by a, not seen by b in time; "
	for _, test := range []struct {
		senderID       string
		packetCount    uint32
		expectedSuffix string
	}{
		{"a", 18, "the other 18 vanished there too, before a counter could rule out lost marks."},
		{"a", 15, "15 more vanished between a and b, before a counter could rule out lost marks; 3 unproven."},
		{"c", 18, "mark_unverified: packets vanished on the way to b before a counter could tell lost packets from lost marks; 18 packets unproven, last seen at c."},
	} {
		trace := buildTrace(&pb.DirectionResult{
			Outcome: pb.Outcome_dropped, MarkedCount: 66, LostCount: 48, UnprovenCount: 18,
			LossSites: []*pb.LossSite{{Kind: pb.SiteKind_before_hop, PreviousSwitchId: "a", SwitchId: "b", PacketCount: 48}},
			Uncertainties: []*pb.Uncertainty{
				{Reason: pb.InconclusiveReason_mark_unverified, LastSeenSwitchId: test.senderID, SwitchId: "b", PacketCount: test.packetCount},
			},
		})
		if actual, expected := FormatSummary(trace), prefix+test.expectedSuffix; actual != expected {
			t.Errorf("FormatSummary = %q, expected %q", actual, expected)
		}
	}
}

func buildTwoWayTrace(outcome pb.Outcome, decidingDirection pb.Direction, forward, reply *pb.DirectionResult) *pb.Trace {
	forward.Direction, reply.Direction = pb.Direction_forward, pb.Direction_reply
	return &pb.Trace{Verdict: &pb.Verdict{Outcome: outcome, Direction: decidingDirection, Directions: []*pb.DirectionResult{forward, reply}}}
}

func TestNextStepCoversTheLossOfEachDirection(t *testing.T) {
	newResult := func(reason pb.DropReason) *pb.DirectionResult {
		return &pb.DirectionResult{LossSites: []*pb.LossSite{{Kind: pb.SiteKind_at_hop, SwitchId: "a", Drop: &pb.Drop{Reason: reason, RuleId: "31"}}}}
	}
	const replyStep = "If this traffic should pass, change rule 31, which a enforces."
	for forwardReason, expected := range map[pb.DropReason]string{
		pb.DropReason_tunnel_error: replyStep + " Check the tunnel configuration of a.",
		pb.DropReason_acl_deny:     replyStep,
	} {
		trace := buildTwoWayTrace(pb.Outcome_denied, pb.Direction_reply, newResult(forwardReason), newResult(pb.DropReason_acl_deny))
		if actual := FormatNextStep(trace); actual != expected {
			t.Errorf("FormatNextStep = %q, expected %q", actual, expected)
		}
	}
}

func TestNoLossDisclosesARestart(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		trace := buildTrace(&pb.DirectionResult{Outcome: pb.Outcome_no_loss, Nodes: []*pb.PathNode{{SwitchId: "a"}, {SwitchId: "b", Restarted: hasRestarted}}})
		if nextStep := FormatNextStep(trace); strings.HasPrefix(nextStep, "Check why b restarted") != hasRestarted {
			t.Errorf("restarted = %t: next step is %q", hasRestarted, nextStep)
		}
	}
}

func TestHeadlineOmitsOnlyTheOutcomeOfTheVerdict(t *testing.T) {
	trace := buildTwoWayTrace(pb.Outcome_inconclusive, pb.Direction_forward,
		&pb.DirectionResult{Outcome: pb.Outcome_inconclusive, DeliveredCount: 40, Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_not_armed, SwitchId: "a"}},
		&pb.DirectionResult{Outcome: pb.Outcome_no_loss, DeliveredCount: 9})
	const expectedPrefix = "Forward: hop_not_armed: a was not confirmed armed; 40 delivered, none proven lost. Reply: no loss: all 9"
	if actual := FormatHeadline(trace); !strings.HasPrefix(actual, expectedPrefix) {
		t.Errorf("FormatHeadline = %q, expected the prefix %q", actual, expectedPrefix)
	}
}
