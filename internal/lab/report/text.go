package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode"
)

const mebibyte = 1 << 20

// WriteText writes a summary of r for a terminal.
func (r *Report) WriteText(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "scenario\t%s, seed %d, scale %g, %s arming\n", r.Scenario, r.Seed, r.Scale, r.Arming)
	fmt.Fprintf(table, "fleet\t%d switches, %d VMs, %d processes, %d machines\n", r.SwitchCount, r.VMCount, r.ProcessCount, r.MachineCount)
	fmt.Fprintf(table, "traces\t%d, of which %d answerable and %d not acknowledged; at peak %d marking and %d records waiting\n",
		r.TraceCount, r.AnswerableCount, r.UnacknowledgedCount, r.PeakMarkingTraceCount, r.PeakLateRecordCount)
	if r.UnjudgedCount > 0 {
		fmt.Fprintf(table, "not judged\t%d of them, which count only in the outcomes, the acknowledgements, all waits and the full load\n", r.UnjudgedCount)
	}
	var outcomes []string
	for _, outcome := range slices.Sorted(maps.Keys(r.OutcomeCounts)) {
		outcomes = append(outcomes, fmt.Sprintf("%d %s", r.OutcomeCounts[outcome], outcome))
	}
	fmt.Fprintf(table, "outcomes\t%s\n", strings.Join(outcomes, ", "))
	fmt.Fprintf(table, "conclusive\t%.2f%% of answerable (%d misses), %.2f%% of live, %.2f%% of all; %d that the reference could not answer\n",
		100*r.ConclusiveShare, r.MissCount, 100*r.ConclusiveShareOfLive, 100*r.ConclusiveShareOfAll, r.UnanswerableConclusiveCount)
	fmt.Fprintf(table, "wrong verdicts\t%d; a timer tracer would give %d, or %d if hops sent records at once\n",
		r.WrongVerdictCount, r.TimerTracerWrongVerdictCount, r.StreamingTimerTracerWrongVerdictCount)
	fmt.Fprintf(table, "wait\tp50 %s, p99 %s; reference p50 %s, p99 %s\n", r.WaitP50, r.WaitP99, r.ReferenceWaitP50, r.ReferenceWaitP99)
	fmt.Fprintf(table, "excess\tp50 %s, p99 %s\n", r.ExcessP50, r.ExcessP99)
	fmt.Fprintf(table, "all waits\tp99 %s, answerable or not\n", r.AllWaitP99)
	if r.LossCount > 0 {
		fmt.Fprintf(table, "loss of 10%% or more\t%d traces, wait p50 %s, p99 %s\n", r.LossCount, r.LossWaitP50, r.LossWaitP99)
	}
	if r.DeadSwitchTraceCount > 0 {
		fmt.Fprintf(table, "dead switches\t%d traces, wait p99 %s; shown in incidents after %s\n", r.DeadSwitchTraceCount, r.DeadSwitchWaitP99, r.DeadSwitchNotice)
	}
	switch {
	case r.ZoneNotice == 0:
	case r.IncidentRowCount == nil:
		fmt.Fprintln(table, "zone loss\tnever shown in incidents")
	default:
		fmt.Fprintf(table, "zone loss\tshown in incidents after %s, in at most %d rows\n", r.ZoneNotice, *r.IncidentRowCount)
	}
	if r.AffectedCount > 0 {
		fmt.Fprintf(table, "affected\t%d traces, excess p99 %s, maximum %s; the others p99 %s\n",
			r.AffectedCount, r.AffectedExcessP99, r.AffectedExcessMax, r.UnaffectedExcessP99)
	}
	if r.TotalLossCount > 0 {
		fmt.Fprintf(table, "total loss\t%d traces, wait p50 %s; reference p50 %s\n", r.TotalLossCount, r.TotalLossWaitP50, r.TotalLossReferenceWaitP50)
	}
	fmt.Fprintf(table, "acknowledgement\tp99 %s\n", r.AcknowledgementP99)
	fmt.Fprintf(table, "at full load\tat least %.0f verdicts a second, %.2f ms of CPU each\n", r.SustainedTracesPerSecond, 1000*r.CPUSecondsPerTrace)
	if r.BusiestSwitchID != "" {
		fmt.Fprintf(table, "busiest switch\t%s, %d marked packets in one second\n", escapeText(r.BusiestSwitchID), r.BusiestSwitchMarksPerSecond)
	}
	fmt.Fprintf(table, "collectors\t%.2f cores, %d MiB\n", r.CollectorCPUCores, r.CollectorPeakRSSBytes/mebibyte)
	fmt.Fprintf(table, "controllers\t%.2f cores, %d MiB\n", r.ControllerCPUCores, r.ControllerPeakRSSBytes/mebibyte)
	fmt.Fprintf(table, "both at peak\t%.2f cores, %d MiB\n", r.PeakCPUCores, r.PeakRSSBytes/mebibyte)
	fmt.Fprintf(table, "agent buffers\t%.1f MiB in all, %.1f MiB at the busiest\n",
		float64(r.AgentPeakBufferBytes)/mebibyte, float64(r.BusiestAgentPeakBufferBytes)/mebibyte)
	for _, miss := range r.Misses {
		fmt.Fprintf(table, "miss\t%s\n", escapeText(miss))
	}
	for _, finding := range r.Findings {
		fmt.Fprintf(table, "finding\t%s\n", escapeText(finding))
	}
	var failedGates []string
	for _, counter := range r.listCounters() {
		if *counter.count > 0 {
			failedGates = append(failedGates, fmt.Sprintf("%s is %d", counter.gate, *counter.count))
		}
	}
	if r.Passed() {
		fmt.Fprintln(table, "gates\tpassed: all are zero")
	} else {
		fmt.Fprintf(table, "gates\tFAILED: %s\n", strings.Join(failedGates, ", "))
	}
	return table.Flush()
}

// escapeText replaces the control characters of text, which may hold names from a scenario, with spaces.
func escapeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}
