package report

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/reference"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func expectValues(t *testing.T, h *history.History, traces []checker.TraceResult, expectedValues map[string]string) {
	t.Helper()
	for h.Traces = nil; len(h.Traces) < len(traces); {
		h.Traces = append(h.Traces, &history.Trace{})
	}
	values := encodeReport(t, Build(h, &checker.Result{Traces: traces}))
	for key, expected := range expectedValues {
		if actual := string(values[key]); actual != expected {
			t.Errorf("%s = %s, expected %s", key, actual, expected)
		}
	}
}

func TestWaitsOfAllLossyAndDeadSwitchTraces(t *testing.T) {
	dead := reference.Result{DeadSwitchID: "router", DeadTime: at(10)}
	traces := []checker.TraceResult{
		{Acknowledged: true, Answerable: true, VerdictDelay: 9 * time.Second, Wait: 9 * time.Second, Reference: reference.Result{IsLossy: true}},
		{Acknowledged: true, Answerable: true, VerdictDelay: 8 * time.Second, Wait: checker.Infinite, Reference: reference.Result{IsLossy: true}},
		{Acknowledged: true, VerdictDelay: 50 * time.Second},
		{Acknowledged: true, VerdictDelay: 90 * time.Second, IsIdle: true},
		{VerdictDelay: checker.Infinite},
		// The switch has been down for 60 s at second 70.
		{Acknowledged: true, SubmitTime: at(12), VerdictDelay: 65 * time.Second, Reference: dead},
		{Acknowledged: true, SubmitTime: at(100), VerdictDelay: 6 * time.Second, Reference: dead},
	}
	h := &history.History{}
	expectValues(t, h, traces, map[string]string{
		"all_wait_p99_s": "50", "loss_wait_p50_s": "9", "loss_wait_p99_s": "null", "dead_switch_wait_p99_s": "7", "dead_switch_notice_s": "null",
	})
	h.Notices = []history.Notice{{Time: at(11), SwitchID: "other"}, {Time: at(16), SwitchID: "router"}}
	expectValues(t, h, traces, map[string]string{"dead_switch_notice_s": "4"})
}

func TestThroughputIsThatOfTheWorstMinute(t *testing.T) {
	// Full load lasts 200 s with 2 cores. There are 2 verdicts in each second, but none from second 101 to 130.
	h := &history.History{Usage: []history.Usage{{Time: at(1), Role: history.Collector}, {Time: at(201), Role: history.Collector, CPUSeconds: 400}}}
	var traces []checker.TraceResult
	for second := 1; second <= 200; second++ {
		if trace := (checker.TraceResult{SubmitTime: at(second), Marking: history.Span{Start: at(1), End: at(201) - 1}}); second <= 100 || second > 130 {
			traces = append(traces, trace, trace)
		}
	}
	expectValues(t, h, traces, map[string]string{"sustained_traces_per_second": "1", "cpu_seconds_per_trace": "1.1764705882352942"})
}

func TestUnjudgedTracesCountInTheLoadAndTheWaits(t *testing.T) {
	h := &history.History{Unjudged: []history.UnjudgedTrace{{SubmitTime: at(1)}}}
	for second := 1; second <= 100; second++ {
		trace := history.UnjudgedTrace{SubmitTime: at(second), AcknowledgementTime: at(second + 1), VerdictTime: at(second + 3), Outcome: pb.Outcome_no_loss}
		h.Unjudged = append(h.Unjudged, trace, trace)
	}
	expectValues(t, h, nil, map[string]string{
		"trace_count": "201", "unjudged_count": "201", "unacknowledged_count": "1", "acknowledgement_p99_s": "1", "all_wait_p99_s": "3", "sustained_traces_per_second": "2",
	})
}
