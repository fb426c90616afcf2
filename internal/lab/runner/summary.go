package runner

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

const (
	slowTraceCount  = 5
	maxProblemCount = 20
	maxFailureCount = 200
	// minTimelineLength is the number of intervals from which a summary shows the groups, the phases and the timeline.
	minTimelineLength = 3
	// maxLabDelay is the lag of the stand-in network above which it distorts the waits.
	maxLabDelay = 500 * time.Millisecond
	// maxSocketLossShare is the share of its datagrams that it may lose in full sockets without doing so.
	maxSocketLossShare = 0.001
	// maxSkippedShare is the share of their packets that the guests may skip without a warning.
	maxSkippedShare = 0.001
)

// WriteSummary writes the report, the slowest traces and the problems of r for a terminal.
func (r *Result) WriteSummary(writer io.Writer) error {
	var text strings.Builder
	if err := r.Report.WriteText(&text); err != nil {
		return err
	}
	r.writeFurtherFailures(&text)
	if len(r.Report.Timeline) >= minTimelineLength {
		for _, writeTable := range []func(io.Writer) error{r.Report.WriteGroups, r.Report.WritePhases, r.Report.WriteTimeline} {
			text.WriteString("\n")
			if err := writeTable(&text); err != nil {
				return err
			}
		}
	}
	if len(r.Report.Targets) > 0 {
		text.WriteString("\n")
		if err := r.Report.WriteTargets(&text); err != nil {
			return err
		}
	}
	var indexes []int
	for index, judged := range r.Judgement.Traces {
		if judged.Answerable && judged.Miss == "" && r.History.Traces[index].Final.GetVerdict() != nil {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(r.Judgement.Traces[b].Excess, r.Judgement.Traces[a].Excess) })
	if len(indexes) > 0 {
		text.WriteString("\nlargest excess over the reference tracer:\n")
	}
	for _, index := range indexes[:min(len(indexes), slowTraceCount)] {
		trace, judged := r.History.Traces[index], &r.Judgement.Traces[index]
		note := ""
		if judged.Affected {
			note = ", affected by a tracer fault"
		}
		fmt.Fprintf(&text, "  %7.2fs of %6.2fs  %s (%s): %s, %s%s\n", judged.Excess.Seconds(), judged.Wait.Seconds(),
			trace.Name, trace.Final.GetId(), trace.Final.GetVerdict().GetOutcome(), explain.FormatFinding(trace.Final), note)
	}

	stats := &r.SwitchStats
	if r.GuestTotals != nil {
		fmt.Fprintf(&text, "\ncaptures: %s\n", r.GuestTotals)
		for _, line := range r.GuestTotals.Diagnostics {
			fmt.Fprintf(&text, "  %s\n", line)
		}
	} else {
		fmt.Fprintf(&text, "\nstand-in network: %d datagrams, %d lost in full sockets, %.1f s of CPU; guests lagged by at most %s, skipped %d packets, and left out %d for thin_after\n",
			stats.SentDatagramCount, stats.ReceiveDropCount, stats.CPUTime.Seconds(), stats.MaxSendLag.Round(time.Millisecond), stats.SkippedPacketCount, stats.ThinnedPacketCount)
	}
	hasPausedProcess := slices.ContainsFunc(r.History.NodeFaults, func(fault *history.NodeFault) bool { return fault.Effect == history.SwitchPause })
	if (stats.MaxSendLag > maxLabDelay || float64(stats.ReceiveDropCount) > maxSocketLossShare*float64(stats.SentDatagramCount)) && !hasPausedProcess {
		text.WriteString("warning: the switch processes fell behind, so the waits above include the lab's own delays\n")
	}
	if scheduledCount := stats.SkippedPacketCount + stats.Guests.SentCount; float64(stats.SkippedPacketCount) > maxSkippedShare*float64(scheduledCount) {
		fmt.Fprintf(&text, "warning: the guests skipped %d of %d packets, so the run had less traffic than its scenario\n", stats.SkippedPacketCount, scheduledCount)
	}
	for _, problem := range r.Problems[:min(len(r.Problems), maxProblemCount)] {
		fmt.Fprintf(&text, "problem: %s\n", explain.Sanitize(problem))
	}
	if omittedCount := len(r.Problems) - maxProblemCount; omittedCount > 0 {
		fmt.Fprintf(&text, "and %d more problems\n", omittedCount)
	}
	_, err := io.WriteString(writer, text.String())
	return err
}

// writeFurtherFailures lists the wrong verdicts, and then the misses, that the report's examples leave out.
func (r *Result) writeFurtherFailures(text *strings.Builder) {
	var wrongVerdicts, misses []string
	addLine := func(lines *[]string, examples []string, trace *history.Trace, label, cause string) {
		name := fmt.Sprintf("%s (%s)", trace.Name, trace.Final.GetId())
		if !slices.ContainsFunc(examples, func(example string) bool {
			return strings.HasPrefix(example, name) && strings.HasSuffix(example, cause)
		}) {
			*lines = append(*lines, explain.Sanitize(label+": "+name+": "+cause)+"\n")
		}
	}
	for index, judged := range r.Judgement.Traces {
		for _, finding := range judged.Findings {
			if finding.Gate == checker.WrongVerdict {
				addLine(&wrongVerdicts, r.Report.Findings, r.History.Traces[index], "wrong verdict", finding.Cause)
			}
		}
		if judged.Miss != "" {
			addLine(&misses, r.Report.Misses, r.History.Traces[index], "miss", judged.Miss)
		}
	}
	lines := slices.Concat(wrongVerdicts, misses)
	if len(lines) > 0 {
		fmt.Fprintf(text, "\n%d further wrong verdicts and %d further misses (at most %d are listed):\n  %s",
			len(wrongVerdicts), len(misses), maxFailureCount, strings.Join(lines[:min(len(lines), maxFailureCount)], "  "))
	}
}
