package runner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/report"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestEachExpectationCanFail(t *testing.T) {
	trace := &history.Trace{Name: "replies", Final: &pb.Trace{Verdict: &pb.Verdict{
		Outcome: pb.Outcome_dropped, Direction: pb.Direction_reply,
		Directions: []*pb.DirectionResult{
			{Direction: pb.Direction_forward, Outcome: pb.Outcome_no_loss},
			{
				Direction: pb.Direction_reply, Outcome: pb.Outcome_dropped, MarkedCount: 10, LostCount: 5, FlowCounts: &pb.FlowCounts{EnteredCount: 28, MissingCount: 7},
				Edges: []*pb.PathEdge{{ToNodeIndex: 2, FlowCounts: &pb.FlowCounts{MissingCount: 7}}},
				Nodes: []*pb.PathNode{{SwitchId: "b"}, {SwitchId: "r2", HopIndex: 1}, {SwitchId: "r1", HopIndex: 1}},
				LossSites: []*pb.LossSite{
					{Kind: pb.SiteKind_before_hop, PreviousSwitchId: "b", SwitchId: "r1", Drop: &pb.Drop{Reason: pb.DropReason_unknown}},
				},
			},
		},
	}}}
	met := scenario.Expectation{
		Outcome: "dropped", Reason: "unknown", Direction: "reply", Before: "r1", From: "b", RuleID: scenario.NoRule, SiteCount: 1,
		Path: []string{"b", "r1", "r2"}, Forward: "no_loss", Reply: "dropped", ExcludedOutcome: "no_loss", Coverage: "counts_absent",
		MissingBefore: "r1", MinMissingCount: 7, MinLostShare: 0.5, MaxLostShare: 0.5, MinMissingShare: 0.25, MaxMissingShare: 0.25, MaxWait: time.Minute,
	}
	if problems := checkExpectation(&met, trace, time.Minute); len(problems) > 0 {
		t.Errorf("problems = %q, expected none", problems)
	}
	if problems := checkExpectation(&scenario.Expectation{Outcome: "denied", Alternative: &met}, trace, time.Minute); len(problems) > 0 {
		t.Errorf("with an alternative that is met, problems = %q, expected none", problems)
	}
	for key, unmet := range map[string]scenario.Expectation{
		`expected "denied"`: {Outcome: "denied", Alternative: &scenario.Expectation{Outcome: "no_loss"}},

		"outcome is": {Outcome: "denied"}, "reason is": {Reason: "no_route"}, "direction is": {Direction: "forward"},
		"at is": {At: "r1"}, "before is": {Before: "r2"}, "from is": {From: "r1"}, "rule_id is": {RuleID: "0"},
		"rule_group is": {RuleGroup: "g"}, "mtu is": {MTU: 1400}, "site_count is": {SiteCount: 2}, "path is": {Path: []string{"b", "r1"}},
		"loop is": {Loop: []string{"r1", "r2"}}, "forward is": {Forward: "dropped"}, "reply is": {Reply: "no_loss"},
		"no late record": {LateRecords: true}, "outcome is the excluded": {ExcludedOutcome: "dropped"}, "reason is the excluded": {ExcludedReason: "unknown"},
		"end_cause is": {EndCause: "total_loss"}, "coverage is": {Coverage: "counts_complete"}, "missing_at is": {MissingAt: "r1"},
		"missing_before is": {MissingBefore: "r2"}, "missing_count is": {MinMissingCount: 8}, "expected 0.6 to 1": {MinLostShare: 0.6},
		"expected 0.3 to 1": {MinMissingShare: 0.3}, "expected 0 to 0.2": {MaxMissingShare: 0.2},
		"expected 0 to 0.4": {MaxLostShare: 0.4}, "do not match": {Mentions: "stall"}, "the wait is": {MaxWait: time.Second},
	} {
		if problems := checkExpectation(&unmet, trace, time.Minute); len(problems) != 1 || !strings.Contains(problems[0], key) {
			t.Errorf("expectation %+v: problems = %q, expected one with %q", unmet, problems, key)
		}
	}
	if problems := checkExpectation(&met, &history.Trace{}, 0); len(problems) != 1 {
		t.Errorf("without a verdict, problems = %q, expected one", problems)
	}
}

func TestSummaryNamesEachWrongVerdictAndMissOnce(t *testing.T) {
	const traceCount = 50
	result := Result{History: &history.History{}, Judgement: &checker.Result{}}
	for index := range traceCount {
		result.History.Traces = append(result.History.Traces, &history.Trace{Name: "flow", Final: &pb.Trace{Id: fmt.Sprint("id", index)}})
		result.Judgement.Traces = append(result.Judgement.Traces, checker.TraceResult{
			Acknowledged: true, Answerable: true, Miss: "inconclusive", Findings: []checker.Finding{{Gate: checker.WrongVerdict, Count: 1, Cause: "untrue"}},
		})
	}
	result.Report = report.Build(result.History, result.Judgement)
	var summary strings.Builder
	if err := result.WriteSummary(&summary); err != nil {
		t.Fatal(err)
	}
	for index := range traceCount {
		if count := strings.Count(summary.String(), fmt.Sprintf("(id%d)", index)); count != 2 {
			t.Fatalf("the summary names id%d %d times, expected 2:\n%s", index, count, &summary)
		}
	}
}

func TestTimeoutsExtendOverOutagesThatEnd(t *testing.T) {
	collectors, switches := &scenario.Fault{Collector: scenario.All}, &scenario.Fault{Kind: scenario.FillRuleTable}
	for _, test := range []struct {
		name            string
		actions         []*topology.Action
		expectedEndTime time.Duration
	}{
		{"no fault", nil, 110},
		{"long outage", []*topology.Action{{Fault: collectors, Start: 20, End: 500}}, 600},
		{"outage during the extension", []*topology.Action{{Fault: collectors, Start: 550, End: 900}, {Fault: collectors, Start: 20, End: 500}}, 1000},
		{"earlier and later outages", []*topology.Action{{Fault: collectors, Start: 1, End: 9}, {Fault: collectors, Start: 200, End: 500}}, 110},
		{"outage without an end", []*topology.Action{{Fault: collectors, Start: 20}}, 110},
		{"fault of a switch", []*topology.Action{{Fault: switches, Start: 20, End: 500}}, 110},
	} {
		if endTime := extendOverOutages(test.actions, 10, 100); endTime != test.expectedEndTime {
			t.Errorf("%s: end time = %d, expected %d", test.name, endTime, test.expectedEndTime)
		}
	}
}
