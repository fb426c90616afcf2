package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// floodTraceCount traces cross one gateway. All but the last are batch traces.
const floodTraceCount = 48

// buildFloodScript returns a script in which every third flow is healthy, and the others lose packets behind the gateway.
func buildFloodScript(settings, traceWords string) string {
	var flows, traces, faults strings.Builder
	for id := 1; id <= floodTraceCount; id++ {
		fmt.Fprintf(&flows, "flow id=%d packets_per_second=40 reply\n stage switch_ids=a%d\n stage switch_ids=gateway\n stage switch_ids=b%d\n", id, id, id)
		words, submitTime := " is_batch "+traceWords, time.Second+time.Duration(id)*20*time.Millisecond
		if id == floodTraceCount {
			words, submitTime = "", 8*time.Second
		}
		fmt.Fprintf(&traces, "trace tag=%d flow_id=%d submit_time=%s packet_cap=90 marks_per_second=20 window=1m deadline=5m hint_switch_ids=b%d,gateway%s\n", id, id, submitTime, id, words)
		if kind := []string{"", "reason=acl_deny rule_id=7", "on_link probability=0.3"}[id%3]; kind != "" {
			fmt.Fprintf(&faults, "network-fault kind=drop id=fault-%d switch_id=b%d %s\n", id, id, kind)
		}
	}
	return "settings seed=1 collector_count=2 " + settings + "\n" + flows.String() + traces.String() + faults.String()
}

func TestBatchTracesKeepASwitchWithinItsBudgetAndGetTheSameVerdicts(t *testing.T) {
	const budget = 400
	for _, test := range []struct{ settings, traceWords string }{{"arm_ahead", ""}, {"arm_ahead", "trace_replies"}, {"", ""}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			run := func(settings string) Outcome {
				script, err := ReadScript(strings.NewReader(buildFloodScript(test.settings+settings, test.traceWords)))
				testrequire.NoError(t, err)
				outcome := Run(script.Schedule)
				if len(outcome.Failures) > 0 {
					t.Fatalf("failures = %v, expected none", outcome.Failures)
				}
				return outcome
			}
			unlimited, limited := run(""), run(fmt.Sprint(" switch_mark_budget=", budget))
			_, unlimitedRate := unlimited.Result.FindBusiestSwitch()
			_, limitedRate := limited.Result.FindBusiestSwitch()
			if t.Log(unlimitedRate, limitedRate); unlimitedRate < 3*budget/2 || limitedRate > budget || limitedRate < budget/2 {
				t.Errorf("the busiest switch got %d marks a second, and %d without a budget; expected at most %d and far more", limitedRate, unlimitedRate, budget)
			}
			for index, trace := range limited.History.Traces {
				actual, expected := trace.Final.GetVerdict().GetOutcome(), unlimited.History.Traces[index].Final.GetVerdict().GetOutcome()
				if actual != expected || actual == pb.Outcome_inconclusive {
					t.Errorf("trace %d: %s; expected the conclusive outcome without a budget, %s", index+1, trace.Final.GetSummary(), expected)
				}
			}
			last := floodTraceCount - 1
			if delay, expected := limited.Result.Traces[last].VerdictDelay, unlimited.Result.Traces[last].VerdictDelay; delay > expected+time.Second/2 {
				t.Errorf("the interactive trace took %s, and %s without a budget", delay, expected)
			}
		})
	}
}

func TestHeldTracesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		schedule := Series{Situation: "competing_traces"}.Generate(seed)
		for index := range schedule.Traces {
			trace := &schedule.Traces[index]
			// One trace at a time fits the share of a collector.
			trace.IsBatch, schedule.SwitchMarkBudget = true, max(schedule.SwitchMarkBudget, 2.3*trace.MarksPerSecond*float64(schedule.CollectorCount))
		}
		if failures := Run(schedule).Failures; len(failures) > 0 {
			t.Errorf("seed %d: failures = %v, expected none", seed, failures)
		}
	}
}

func TestTraceThatIsHeldUntilItsDeadlineGivesNoAllClear(t *testing.T) {
	t.Parallel()
	text := strings.ReplaceAll(buildFloodScript("arm_ahead switch_mark_budget=100", ""), "window=1m deadline=5m", "window=20s deadline=40s")
	script, err := ReadScript(strings.NewReader(text))
	testrequire.NoError(t, err)
	outcome, incompleteCount := Run(script.Schedule), 0
	for index, trace := range outcome.History.Traces {
		verdict := trace.Final.GetVerdict()
		incompleteCount += countIf(verdict.GetReason() == pb.InconclusiveReason_sample_incomplete)
		if verdict.GetOutcome() == pb.Outcome_no_loss && verdict.GetDirections()[0].GetMarkedCount() != 90 {
			t.Errorf("trace %d: %s; expected no_loss only for a whole sample", index+1, trace.Final.GetSummary())
		}
	}
	if len(outcome.Failures) > 0 || incompleteCount == 0 {
		t.Errorf("failures = %v with %d incomplete samples, expected none with some", outcome.Failures, incompleteCount)
	}
}

func TestTraceThatEndsWhileItWaitsForABudgetHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	text := "settings seed=1 collector_count=1 arm_ahead switch_mark_budget=100\n"
	for index, words := range []string{"submit_time=1s marks_per_second=50 window=4m deadline=5m", "submit_time=10s marks_per_second=50 window=10s deadline=25s",
		"submit_time=50s marks_per_second=10 window=30s deadline=2m"} {
		text += fmt.Sprintf("flow id=%[1]d packets_per_second=%[2]d\n stage switch_ids=a%[1]d\n stage switch_ids=gateway\n stage switch_ids=b%[1]d\n", index+1, 1+59*min(index, 1))
		text += fmt.Sprintf("trace tag=%[1]d flow_id=%[1]d is_batch packet_cap=300 hint_switch_ids=b%[1]d,gateway %[2]s\n", index+1, words)
	}
	script, err := ReadScript(strings.NewReader(text))
	testrequire.NoError(t, err)
	if last := Run(script.Schedule).History.Traces[2].Final; last.GetVerdict().GetOutcome() != pb.Outcome_no_loss {
		t.Errorf("the last trace: %s; expected no_loss", last.GetSummary())
	}
}
