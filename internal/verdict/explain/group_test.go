package explain

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// assertInOrder checks that text has expectedParts, one after the other.
func assertInOrder(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	rest := text
	for _, part := range expectedParts {
		var isFound bool
		if _, rest, isFound = strings.Cut(rest, part); !isFound {
			t.Errorf("%q lacks %q, expected %q in that order", text, part, expectedParts)
			return
		}
	}
}

func newDenial(switchID, ruleID string, packetCount uint32) *pb.LossSite {
	return &pb.LossSite{Kind: pb.SiteKind_at_hop, SwitchId: switchID, PacketCount: packetCount, Drop: &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: ruleID}}
}

func newUnreachable(senderID string, packetCount uint32) *pb.Uncertainty {
	return &pb.Uncertainty{Reason: pb.InconclusiveReason_hop_unreachable, SwitchId: "dead", LastSeenSwitchId: senderID, PacketCount: packetCount}
}

func TestTheLargestGroupLeadsProvenOrNot(t *testing.T) {
	trace := buildTrace(&pb.DirectionResult{
		Outcome: pb.Outcome_denied, MarkedCount: 300, LostCount: 120, UnprovenCount: 180, LossSites: []*pb.LossSite{newDenial("host-2", "7", 120)},
		Uncertainties: []*pb.Uncertainty{newUnreachable("b", 90), newUnreachable("a", 85), {Reason: pb.InconclusiveReason_hop_restarted, SwitchId: "minor", PacketCount: 5}},
	})
	assertInOrder(t, FormatSummary(trace), "hop_unreachable: 175 packets left a and b for dead", "120 of 300 marked packets denied at host-2: rule 7", "; 5 unproven.")
	assertInOrder(t, FormatNextStep(trace), "Check whether dead is up", "change rule 7")
	if actual, expected := FormatFinding(trace), "hop_unreachable: dead (175 unproven); 120/300 at host-2 (rule 7)"; actual != expected {
		t.Errorf("FormatFinding = %q, expected %q", actual, expected)
	}
}

func TestTheLargestGroupLeadsInEitherDirection(t *testing.T) {
	trace := buildTwoWayTrace(pb.Outcome_denied, pb.Direction_forward,
		&pb.DirectionResult{Outcome: pb.Outcome_denied, MarkedCount: 150, LossSites: []*pb.LossSite{newDenial("host-2", "7", 20)}},
		&pb.DirectionResult{Outcome: pb.Outcome_inconclusive, Cause: newUnreachable("a", 130), Uncertainties: []*pb.Uncertainty{newUnreachable("a", 130)}})
	assertInOrder(t, FormatSummary(trace), "Reply: inconclusive, hop_unreachable: 130", "Forward: 20 of 150")
	assertInOrder(t, FormatNextStep(trace), "dead", "rule 7")
	assertInOrder(t, FormatFinding(trace), "reply: hop_unreachable: dead", "20/150")
}

func TestACancelledTraceNamesTheSwitchThatDidNotAnswer(t *testing.T) {
	trace := buildTrace(&pb.DirectionResult{
		Outcome: pb.Outcome_inconclusive, Cause: &pb.Uncertainty{Reason: pb.InconclusiveReason_cancelled}, Uncertainties: []*pb.Uncertainty{newUnreachable("a", 66)},
	})
	assertInOrder(t, FormatSummary(trace), "66 packets left a for dead", "cancelled")
}

func TestEverySiteGetsItsRuleAndNextStep(t *testing.T) {
	result := &pb.DirectionResult{Outcome: pb.Outcome_denied, MarkedCount: 300}
	for index, packetCount := range []uint32{100, 60, 50, 40, 2, 1} {
		switchID := fmt.Sprint("host-", index)
		result.LossSites = append(result.LossSites, newDenial(switchID, fmt.Sprint("r", index), packetCount))
		result.Nodes = append(result.Nodes, &pb.PathNode{SwitchId: switchID, LostCount: packetCount})
	}
	trace := buildTrace(result)
	assertInOrder(t, FormatSummary(trace), "rule r0", "rule r1", "rule r2", "rule r3", "2 more loss sites")
	assertInOrder(t, FormatText(trace, Style{}), "change rule r0", "change rule r1", "change rule r2", "change rule r3", "change rule r4", "change rule r5")
}

func TestEveryUnprovenGroupHasItsSwitchInTheHeadlineAndTheNextStep(t *testing.T) {
	for number := range pb.InconclusiveReason_name {
		reason := pb.InconclusiveReason(number)
		if reason <= pb.InconclusiveReason_no_traffic || reason == pb.InconclusiveReason_store_restored || reason == pb.InconclusiveReason_tracer_unavailable {
			continue
		}
		cause := &pb.Uncertainty{Reason: reason, SwitchId: "host-2", LastSeenSwitchId: "router-4", PacketCount: 3}
		trace := buildTrace(&pb.DirectionResult{Outcome: pb.Outcome_inconclusive, Cause: cause, Uncertainties: []*pb.Uncertainty{cause}})
		for _, text := range []string{FormatSummary(trace), FormatNextStep(trace), FormatFinding(trace)} {
			assertInOrder(t, text, "host-2")
		}
		if nextStep := FormatNextStepWith(trace, FormLabels); strings.Contains(nextStep, "--") {
			t.Errorf("%s: the page's next step %q has a flag", reason, nextStep)
		}
	}
}

func TestTheNICIsTheFirstSuspectOnlyIfSeveralLinksIntoItLose(t *testing.T) {
	newSite := func(senderID string) *pb.LossSite {
		return &pb.LossSite{Kind: pb.SiteKind_before_hop, PreviousSwitchId: senderID, SwitchId: "b", ReceiverNicDropped: true, PacketCount: 9}
	}
	result := &pb.DirectionResult{Outcome: pb.Outcome_dropped, LossSites: []*pb.LossSite{newSite("a")}}
	assertInOrder(t, FormatNextStep(buildTrace(result)), "Check the underlay from a to b, then the NIC of b")
	result.LossSites = append(result.LossSites, newSite("c"))
	assertInOrder(t, FormatNextStep(buildTrace(result)), "Check the NIC of b first")
}

func TestNextStepNamesWhatLimitedTheSample(t *testing.T) {
	trace := apitest.GetExample("counted")
	for limit, expectedParts := range map[pb.SampleLimit][]string{
		pb.SampleLimit_limited_by_cap:         {"The cap of 300 packets", "a larger “Packet cap”"},
		pb.SampleLimit_limited_by_window:      {"The window of 60 s", "a longer “Window” or a higher “Marks per second”"},
		pb.SampleLimit_limited_by_competition: {"Competing traces"},
	} {
		trace.Verdict.Directions[0].SampleLimit = limit
		assertInOrder(t, FormatNextStepWith(trace, FormLabels), expectedParts...)
	}
	trace.Request.Directions = pb.Directions_forward_only
	assertInOrder(t, FormatNextStep(trace), "--direction both")
}

func TestNoLossDisclosesAbsentCountsUnlessTheVerdictPredatesThem(t *testing.T) {
	trace := apitest.GetExample("counted")
	trace.Verdict.Directions[0].FlowCounts = nil
	assertInOrder(t, FormatSummary(trace), "flow counts are absent")
	if text := FormatText(apitest.GetExample("no-loss"), Style{}); strings.Contains(text, "counts") || strings.Contains(text, "counted") {
		t.Errorf("a verdict without the fields of flow counters mentions them:\n%s", text)
	}
}

func TestADelayStandsOutOnlyBeyondItsUncertainty(t *testing.T) {
	for _, test := range []struct {
		mean, longest, uncertainty time.Duration
		isOutlier                  bool
	}{
		{30 * time.Millisecond, 40 * time.Millisecond, time.Millisecond, true},
		{30 * time.Millisecond, 40 * time.Millisecond, 25 * time.Millisecond, false},
		{3 * time.Second, 3 * time.Second, 4 * time.Second, false},
		{5 * time.Millisecond, 900 * time.Millisecond, 0, false},
	} {
		trace := apitest.GetExample("counted")
		edge := trace.Verdict.Directions[0].Edges[0]
		edge.MeanTransit, edge.MaxTransit, edge.TransitUncertainty = durationpb.New(test.mean), durationpb.New(test.longest), durationpb.New(test.uncertainty)
		if summary := FormatSummary(trace); strings.HasPrefix(summary, "Delay: packets between host-1 and router-4 took") != test.isOutlier {
			t.Errorf("%+v: summary is %q", test, summary)
		}
	}
}

func TestATimeWithinItsUncertaintyIsAnUpperBound(t *testing.T) {
	trace := apitest.GetExample("counted")
	trace.Verdict.Directions[0].Edges[0].TransitUncertainty = durationpb.New(18 * time.Millisecond)
	assertInOrder(t, FormatText(trace, Style{}), "took under 18 ms\n", "took 420 µs ± 150 µs, max 900 µs\n")
}

func TestARestartSaysWhenItHappenedAndWhatWasProven(t *testing.T) {
	trace := apitest.GetExample("unreachable")
	result := trace.Verdict.Directions[0]
	result.DeliveredCount, result.Cause.Reason = 40, pb.InconclusiveReason_hop_restarted
	result.Cause.Period = &pb.Period{Start: durationpb.New(3500 * time.Millisecond), End: durationpb.New(8200 * time.Millisecond)}
	assertInOrder(t, FormatSummary(trace), "host-2 restarted or lost its trace rule from 02:00:03 to 02:00:09 UTC", "40 delivered, none proven lost")
}

func TestNoticesAreProvisional(t *testing.T) {
	silence := newUnreachable("router-1", 66)
	silence.UnreachableDuration = durationpb.New(12 * time.Second)
	update := &pb.WatchTraceResponse{Progress: &pb.Progress{Notices: []*pb.Uncertainty{silence, {Reason: pb.InconclusiveReason_no_traffic, SwitchId: "host-1"}}}}
	update.Progress.Directions = []*pb.DirectionResult{{Direction: pb.Direction_forward, CanProbe: true}}
	assertInOrder(t, FormatProgressText(update, Style{}), "provisional: 66 packets left router-1 for dead, which has not answered for 12 s; none reached the destination.",
		"provisional: No packet has matched the flow at host-1 yet.", "--probe")
}

func TestOnlyPacketsThatWereSentToAnUnreachableSwitchLeftForIt(t *testing.T) {
	result := &pb.DirectionResult{
		Outcome: pb.Outcome_inconclusive, Cause: newUnreachable("next", 297), Uncertainties: []*pb.Uncertainty{newUnreachable("next", 297)},
		Nodes: []*pb.PathNode{{SwitchId: "a"}, {SwitchId: "dead"}, {SwitchId: "next"}}, Edges: []*pb.PathEdge{{ToNodeIndex: 1}, {FromNodeIndex: 1, ToNodeIndex: 2}},
	}
	assertInOrder(t, FormatSummary(buildTrace(result)), "dead did not answer; 297 packets unproven, last seen at next")
	result.Uncertainties = append(result.Uncertainties, newUnreachable("a", 61), newUnreachable("", 99), newUnreachable("dead", 4))
	assertInOrder(t, FormatSummary(buildTrace(result)), ": 61 packets left a for dead, which did not answer; up to 400 more unproven")
}

func TestOutageIsNotAttributedToCollectorsAlone(t *testing.T) {
	cause := &pb.Uncertainty{Reason: pb.InconclusiveReason_tracer_unavailable}
	trace := buildTrace(&pb.DirectionResult{Outcome: pb.Outcome_inconclusive, Cause: cause, Uncertainties: []*pb.Uncertainty{cause}})
	assertInOrder(t, FormatSummary(trace), "no collector", "or no quorum")
}
