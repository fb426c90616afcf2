package report

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func at(second int) ledger.Time { return ledger.Time(time.Duration(second) * time.Second) }

// buildRun returns 100 answerable traces with waits of 1 s to 100 s, of which the last missCount are misses. Trace i
// marks from i+1 s to i+10 s.
func buildRun(missCount int) (*history.History, *checker.Result) {
	h, result := &history.History{}, &checker.Result{}
	for index := range 100 {
		trace := checker.TraceResult{
			Acknowledged: true, Answerable: true, Outcome: pb.Outcome_no_loss, Wait: time.Duration(index+1) * time.Second,
			Marking: history.Span{Start: at(index + 1), End: at(index + 10)}, LateRecords: []int32{5, 0, -5},
		}
		trace.Reference.Answerable = true
		if index >= 100-missCount {
			trace.Outcome, trace.Miss, trace.Wait, trace.Excess, trace.Affected = pb.Outcome_inconclusive, "inconclusive", checker.Infinite, checker.Infinite, true
		}
		h.Traces, result.Traces = append(h.Traces, &history.Trace{Name: "trace\x1b[2J"}), append(result.Traces, trace)
	}
	return h, result
}

func encodeReport(t *testing.T, r *Report) map[string]json.RawMessage {
	t.Helper()
	var encoded bytes.Buffer
	var values map[string]json.RawMessage
	if err := r.WriteJSON(&encoded); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(encoded.Bytes(), &values); err != nil {
		t.Fatal(err)
	}
	return values
}

func TestReportHasEveryKey(t *testing.T) {
	values := encodeReport(t, Build(&history.History{}, &checker.Result{}))
	for key := range strings.FieldsSeq(`wrong_verdict_count missing_verdict_count changed_verdict_count duplicate_trace_count
		unattached_late_record_count cap_violation_count unmarked_packets_lost_to_tracing leaked_rule_count trace_count answerable_count
		outcome_counts peak_marking_trace_count peak_late_record_count switch_count vm_count process_count machine_count scale
		conclusive_share conclusive_share_of_all wait_p50_s wait_p99_s excess_p99_s affected_count affected_excess_p99_s
		affected_excess_max_s acknowledgement_p99_s collector_cpu_cores controller_cpu_cores collector_peak_rss_bytes
		controller_peak_rss_bytes agent_peak_buffer_bytes busiest_agent_peak_buffer_bytes timer_tracer_wrong_verdict_count
		total_loss_wait_p50_s total_loss_reference_wait_p50_s all_wait_p99_s loss_wait_p50_s loss_wait_p99_s dead_switch_notice_s
		dead_switch_wait_p99_s sustained_traces_per_second cpu_seconds_per_trace conclusive_share_of_live groups busiest_switch_marks_per_second`) {
		if values[key] == nil {
			t.Errorf("the report has no key %s", key)
		}
	}
}

func TestReportCountsMissesAsInfinite(t *testing.T) {
	for missCount, expectedValues := range []map[string]string{
		{"wait_p50_s": "50", "wait_p99_s": "99", "conclusive_share": "1", "affected_excess_max_s": "0", "peak_marking_trace_count": "10", "peak_late_record_count": "10"},
		{"wait_p99_s": "99", "excess_p99_s": "0", "conclusive_share": "0.99", "affected_excess_max_s": "null", "affected_count": "1"},
		{"wait_p99_s": "null", "excess_p99_s": "null", "conclusive_share_of_all": "0.98", "unaffected_excess_p99_s": "0"},
	} {
		values := encodeReport(t, Build(buildRun(missCount)))
		for key, expected := range expectedValues {
			if string(values[key]) != expected {
				t.Errorf("with %d misses, %s = %s, expected %s", missCount, key, values[key], expected)
			}
		}
	}
}

func TestReportCountsAnswersBeyondTheReference(t *testing.T) {
	h, result := buildRun(1)
	for _, index := range []int{0, 99} {
		result.Traces[index].Answerable, result.Traces[index].Reference.Answerable = false, false
	}
	if count := Build(h, result).UnanswerableConclusiveCount; count != 1 {
		t.Errorf("UnanswerableConclusiveCount = %d, expected 1: the other trace is inconclusive", count)
	}
}

func TestEachGateFailsTheRun(t *testing.T) {
	if !Build(buildRun(1)).Passed() {
		t.Fatal("Passed = false without findings, expected true")
	}
	for _, counter := range (&Gates{}).listCounters() {
		h, result := buildRun(0)
		result.Traces[3].Findings = []checker.Finding{{Gate: counter.gate, Count: 2, Cause: "the cause"}}
		r := Build(h, result)
		var text strings.Builder
		if err := r.WriteText(&text); err != nil {
			t.Fatal(err)
		}
		if value := string(encodeReport(t, r)[string(counter.gate)]); r.Passed() || value != "2" {
			t.Errorf("%s = %s and Passed = %t, expected 2 and false", counter.gate, value, r.Passed())
		}
		if summary := text.String(); !strings.Contains(summary, "FAILED: "+string(counter.gate)) || !strings.Contains(summary, "the cause") || strings.Contains(summary, "\x1b") {
			t.Errorf("summary = %q, expected the gate and its cause, and no escape character", summary)
		}
	}
}

func TestCostIsMeasuredAtFullLoad(t *testing.T) {
	h, result := buildRun(0)
	// Each collector is idle outside the full load, which lasts from 9 s to 102 s, and the second one restarts.
	for _, sample := range []history.Usage{
		{Time: at(1), Node: "one", RSSBytes: 1}, {Time: at(9), Node: "one"}, {Time: at(102), Node: "one", CPUSeconds: 93, RSSBytes: 30},
		{Time: at(200), Node: "one", CPUSeconds: 93, RSSBytes: 40},
		{Time: at(9), Node: "two", CPUSeconds: 500}, {Time: at(102), Node: "two", CPUSeconds: 46.5, RSSBytes: 20},
	} {
		sample.Role = history.Collector
		h.Usage = append(h.Usage, sample)
	}
	h.Ledger.Switches = []*ledger.Switch{{PeakBufferBytes: 3}, {PeakBufferBytes: 4}}
	cost := Build(h, result).Cost
	if math.Abs(cost.CollectorCPUCores-1.5) > 0.001 || cost.CollectorPeakRSSBytes != 50 || cost.ControllerCPUCores != 0 ||
		cost.AgentPeakBufferBytes != 7 || cost.BusiestAgentPeakBufferBytes != 4 {
		t.Errorf("cost = %+v, expected 1.5 cores and 50 bytes for collectors, and buffers of 7 and 4 bytes", cost)
	}
}

func TestTimelineGroupsTracesBySubmission(t *testing.T) {
	h, result := buildRun(1)
	for index := range result.Traces {
		result.Traces[index].SubmitTime = at(index + 1)
	}
	result.Traces[20].Acknowledged = false
	h.Usage = []history.Usage{{Time: at(21), Role: history.Collector}, {Time: at(41), Role: history.Collector, CPUSeconds: 40}}
	timeline := Build(h, result).Timeline
	second := Interval{Start: Seconds(20 * time.Second), TraceCount: 20, UnacknowledgedCount: 1, MarkingTraceCount: 9, CollectorCPUCores: 2}
	last := Interval{Start: Seconds(80 * time.Second), TraceCount: 20, MissCount: 1, MarkingTraceCount: 9, ExcessP99: Seconds(checker.Infinite)}
	if len(timeline) != 5 || timeline[1] != second || timeline[4] != last {
		t.Errorf("timeline = %+v, expected 5 intervals with the second %+v and the last %+v", timeline, second, last)
	}
}
