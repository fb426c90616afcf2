// Package report summarizes the judgement of a lab run as JSON and as text.
package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FormatVersion is the version of the JSON form.
const FormatVersion = 1

// maxExampleCount bounds the findings and the misses that a report lists.
const maxExampleCount = 20

// Report is the score of a run. internal/lab/checker/README.md defines the keys.
type Report struct {
	FormatVersion int    `json:"format_version"`
	Scenario      string `json:"scenario"`
	Seed          uint64 `json:"seed"`
	Arming        string `json:"arming"`
	Gates
	// FailedGateCount is the number of Gates that are not zero.
	FailedGateCount int `json:"failed_gate_count"`
	Work
	Results
	Cost
	Groups  map[string]Group `json:"groups"`
	Targets []TargetResult   `json:"targets,omitempty"`
	// Findings and Misses are the first few, each as the trace's name and the cause.
	Findings []string `json:"findings"`
	Misses   []string `json:"misses"`
	// Timeline shows at which load or fault the waits grow.
	Timeline []Interval `json:"timeline"`
	// Phases show what the traces wait for.
	Phases []Phase `json:"phases"`
}

// Gates must all be zero.
type Gates struct {
	WrongVerdictCount             int `json:"wrong_verdict_count"`
	MissingVerdictCount           int `json:"missing_verdict_count"`
	ChangedVerdictCount           int `json:"changed_verdict_count"`
	DuplicateTraceCount           int `json:"duplicate_trace_count"`
	LinearizabilityViolationCount int `json:"linearizability_violation_count"`
	UnattachedLateRecordCount     int `json:"unattached_late_record_count"`
	CapViolationCount             int `json:"cap_violation_count"`
	UnmarkedPacketsLostToTracing  int `json:"unmarked_packets_lost_to_tracing"`
	LeakedRuleCount               int `json:"leaked_rule_count"`
}

// Work is the size of the run.
type Work struct {
	TraceCount                  int            `json:"trace_count"`
	UnjudgedCount               int            `json:"unjudged_count"`
	UnacknowledgedCount         int            `json:"unacknowledged_count"`
	AnswerableCount             int            `json:"answerable_count"`
	OutcomeCounts               map[string]int `json:"outcome_counts"`
	PeakMarkingTraceCount       int            `json:"peak_marking_trace_count"`
	PeakLateRecordCount         int            `json:"peak_late_record_count"`
	BusiestSwitchID             string         `json:"busiest_switch_id"`
	BusiestSwitchMarksPerSecond int            `json:"busiest_switch_marks_per_second"`
	SocketDropCount             int            `json:"socket_drop_count"`
	SparsePacketCap             int            `json:"sparse_packet_cap"`
	SwitchCount                 int            `json:"switch_count"`
	VMCount                     int            `json:"vm_count"`
	ProcessCount                int            `json:"process_count"`
	MachineCount                int            `json:"machine_count"`
	Scale                       float64        `json:"scale"`
}

// Results are the conclusiveness and the waits. A percentile of no traces is 0.
type Results struct {
	ConclusiveShare                       float64 `json:"conclusive_share"`
	ConclusiveShareOfAll                  float64 `json:"conclusive_share_of_all"`
	ConclusiveShareOfLive                 float64 `json:"conclusive_share_of_live"`
	MissCount                             int     `json:"miss_count"`
	UnanswerableConclusiveCount           int     `json:"unanswerable_conclusive_count"`
	WaitP50                               Seconds `json:"wait_p50_s"`
	WaitP99                               Seconds `json:"wait_p99_s"`
	AllWaitP99                            Seconds `json:"all_wait_p99_s"`
	LossCount                             int     `json:"loss_count"`
	LossWaitP50                           Seconds `json:"loss_wait_p50_s"`
	LossWaitP99                           Seconds `json:"loss_wait_p99_s"`
	DeadSwitchTraceCount                  int     `json:"dead_switch_trace_count"`
	DeadSwitchNotice                      Seconds `json:"dead_switch_notice_s"`
	DeadSwitchWaitP99                     Seconds `json:"dead_switch_wait_p99_s"`
	ZoneNotice                            Seconds `json:"zone_notice_s"`
	IncidentRowCount                      *int    `json:"incident_row_count"`
	SustainedTracesPerSecond              float64 `json:"sustained_traces_per_second"`
	ReferenceWaitP50                      Seconds `json:"reference_wait_p50_s"`
	ReferenceWaitP99                      Seconds `json:"reference_wait_p99_s"`
	ExcessP50                             Seconds `json:"excess_p50_s"`
	ExcessP99                             Seconds `json:"excess_p99_s"`
	UnaffectedExcessP99                   Seconds `json:"unaffected_excess_p99_s"`
	AffectedCount                         int     `json:"affected_count"`
	AffectedExcessP99                     Seconds `json:"affected_excess_p99_s"`
	AffectedExcessMax                     Seconds `json:"affected_excess_max_s"`
	AcknowledgementP99                    Seconds `json:"acknowledgement_p99_s"`
	TotalLossCount                        int     `json:"total_loss_count"`
	TotalLossWaitP50                      Seconds `json:"total_loss_wait_p50_s"`
	TotalLossReferenceWaitP50             Seconds `json:"total_loss_reference_wait_p50_s"`
	TimerTracerWrongVerdictCount          int     `json:"timer_tracer_wrong_verdict_count"`
	StreamingTimerTracerWrongVerdictCount int     `json:"streaming_timer_tracer_wrong_verdict_count"`
}

// Seconds is a duration that is a number of seconds in JSON, or null if it is checker.Infinite.
type Seconds time.Duration

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if time.Duration(s) == checker.Infinite {
		return []byte("null"), nil
	}
	return json.Marshal(time.Duration(s).Seconds())
}

func (s Seconds) String() string {
	if time.Duration(s) == checker.Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%.3f s", time.Duration(s).Seconds())
}

// Build summarizes result, which is checker.Check(h).
func Build(h *history.History, result *checker.Result) *Report {
	r := &Report{
		FormatVersion: FormatVersion, Scenario: h.Run.Scenario, Seed: h.Run.Seed, Arming: "per-trace", Findings: []string{}, Misses: []string{},
		Work: Work{
			TraceCount: len(h.Traces), OutcomeCounts: map[string]int{}, SwitchCount: h.Run.SwitchCount, VMCount: h.Run.VMCount,
			ProcessCount: h.Run.ProcessCount, MachineCount: h.Run.MachineCount, Scale: h.Run.Scale,
		},
	}
	if h.Run.ArmAhead {
		r.Arming = "ahead"
	}
	for _, outcome := range []pb.Outcome{pb.Outcome_denied, pb.Outcome_dropped, pb.Outcome_no_loss, pb.Outcome_inconclusive} {
		r.OutcomeCounts[outcome.String()] = 0
	}
	r.addFindings("run", result.Findings)
	for index := range result.Traces {
		r.addTrace(describeTrace(h.Traces[index]), &result.Traces[index])
	}
	for _, counter := range r.listCounters() {
		r.FailedGateCount += min(1, *counter.count)
	}
	r.computeResults(result.Traces)
	r.addUnjudged(h.Unjudged, result.Traces)
	var fullLoad history.Span
	r.PeakMarkingTraceCount, fullLoad = measureMarking(result.Traces)
	if len(h.Unjudged) > 0 {
		fullLoad = findSubmissionSpan(h.Unjudged)
	}
	r.PeakLateRecordCount = measureLateRecords(result.Traces)
	samples := slices.SortedFunc(slices.Values(h.Usage), func(left, right history.Usage) int { return cmp.Compare(left.Time, right.Time) })
	r.Cost, r.Timeline = measureCost(h, samples, fullLoad), buildTimeline(result.Traces, samples, h.StoreSizes)
	r.BusiestSwitchID, r.BusiestSwitchMarksPerSecond = result.FindBusiestSwitch()
	r.Phases = measurePhases(result.Traces)
	r.measureGroups(h, result.Traces)
	r.measureAllWaits(result.Traces, h)
	r.measureThroughput(result.Traces, h.Unjudged, fullLoad)
	return r
}

// describeTrace returns the name of trace, and its ID if a client learned it.
func describeTrace(trace *history.Trace) string {
	if traceID := trace.Final.GetId(); traceID != "" && traceID != trace.Name {
		return trace.Name + " (" + traceID + ")"
	}
	return trace.Name
}

// Passed reports whether every gate is zero.
func (r *Report) Passed() bool { return r.Gates == Gates{} }

// WriteJSON writes r as an indented JSON object.
func (r *Report) WriteJSON(writer io.Writer) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

type gateCounter struct {
	gate  checker.Gate
	count *int
}

func (g *Gates) listCounters() []gateCounter {
	return []gateCounter{
		{checker.WrongVerdict, &g.WrongVerdictCount}, {checker.MissingVerdict, &g.MissingVerdictCount},
		{checker.ChangedVerdict, &g.ChangedVerdictCount}, {checker.DuplicateTrace, &g.DuplicateTraceCount},
		{checker.NotLinearizable, &g.LinearizabilityViolationCount}, {checker.UnattachedRecord, &g.UnattachedLateRecordCount},
		{checker.CapViolation, &g.CapViolationCount}, {checker.UnmarkedPacketLost, &g.UnmarkedPacketsLostToTracing},
		{checker.LeakedRule, &g.LeakedRuleCount},
	}
}

func (r *Report) addFindings(name string, findings []checker.Finding) {
	for _, finding := range findings {
		counters := r.listCounters()
		count := counters[slices.IndexFunc(counters, func(counter gateCounter) bool { return counter.gate == finding.Gate })].count
		// The first finding of each gate is always listed.
		if *count == 0 || len(r.Findings) < maxExampleCount {
			r.Findings = append(r.Findings, fmt.Sprintf("%s: %s: %s", name, finding.Gate, finding.Cause))
		}
		*count += finding.Count
	}
}

func (r *Report) addTrace(name string, trace *checker.TraceResult) {
	r.addFindings(name, trace.Findings)
	if trace.Outcome != pb.Outcome_outcome_unspecified {
		r.OutcomeCounts[trace.Outcome.String()]++
	}
	if !trace.Acknowledged {
		r.UnacknowledgedCount++
	}
	if !trace.Reference.Answerable && trace.Outcome != pb.Outcome_outcome_unspecified && trace.Outcome != pb.Outcome_inconclusive {
		r.UnanswerableConclusiveCount++
	}
	if trace.TimerTracerWrong {
		r.TimerTracerWrongVerdictCount++
	}
	if trace.StreamingTimerTracerWrong {
		r.StreamingTimerTracerWrongVerdictCount++
	}
	if trace.Miss != "" {
		if r.MissCount++; len(r.Misses) < maxExampleCount {
			r.Misses = append(r.Misses, name+": "+trace.Miss)
		}
	}
}

func (r *Report) computeResults(traces []checker.TraceResult) {
	var waits, referenceWaits, excesses, affected, unaffected, acknowledgements, totalLoss, totalLossReference []time.Duration
	for index := range traces {
		trace := &traces[index]
		if trace.Acknowledged {
			acknowledgements = append(acknowledgements, trace.AcknowledgementDelay)
		}
		if !trace.Answerable {
			continue
		}
		waits, referenceWaits, excesses = append(waits, trace.Wait), append(referenceWaits, trace.Reference.Wait), append(excesses, trace.Excess)
		if trace.Affected {
			affected = append(affected, trace.Excess)
		} else {
			unaffected = append(unaffected, trace.Excess)
		}
		if trace.Reference.IsTotalLoss {
			totalLoss, totalLossReference = append(totalLoss, trace.Wait), append(totalLossReference, trace.Reference.Wait)
		}
	}
	r.AnswerableCount, r.AffectedCount, r.TotalLossCount = len(waits), len(affected), len(totalLoss)
	r.ConclusiveShare = computeShare(r.AnswerableCount-r.MissCount, r.AnswerableCount)
	r.ConclusiveShareOfAll = computeShare(r.OutcomeCounts[pb.Outcome_denied.String()]+r.OutcomeCounts[pb.Outcome_dropped.String()]+
		r.OutcomeCounts[pb.Outcome_no_loss.String()], r.TraceCount)
	r.WaitP50, r.WaitP99 = computePercentile(waits, 50), computePercentile(waits, 99)
	r.ReferenceWaitP50, r.ReferenceWaitP99 = computePercentile(referenceWaits, 50), computePercentile(referenceWaits, 99)
	r.ExcessP50, r.ExcessP99, r.UnaffectedExcessP99 = computePercentile(excesses, 50), computePercentile(excesses, 99), computePercentile(unaffected, 99)
	r.AffectedExcessP99, r.AffectedExcessMax = computePercentile(affected, 99), computePercentile(affected, 100)
	r.AcknowledgementP99 = computePercentile(acknowledgements, 99)
	r.TotalLossWaitP50, r.TotalLossReferenceWaitP50 = computePercentile(totalLoss, 50), computePercentile(totalLossReference, 50)
}

// computeShare returns count / totalCount, or 0 if totalCount is 0.
func computeShare(count, totalCount int) float64 { return float64(count) / float64(max(1, totalCount)) }

// computePercentile sorts durations and returns their nearest-rank percentile.
func computePercentile(durations []time.Duration, percent float64) Seconds {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return Seconds(durations[int(math.Ceil(percent*float64(len(durations))/100))-1])
}
