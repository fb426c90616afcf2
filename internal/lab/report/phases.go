package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
)

// Phase is the time that the answered traces spent in one step from submission to verdict.
type Phase struct {
	Name string  `json:"name"`
	P50  Seconds `json:"p50_s"`
	P90  Seconds `json:"p90_s"`
	P99  Seconds `json:"p99_s"`
	Max  Seconds `json:"max_s"`
	// TailMean is the mean over the 1% of the traces that waited longest.
	TailMean Seconds `json:"tail_mean_s"`
}

// phaseMeasures has the four phases, which add up to the wait, and then the totals.
var phaseMeasures = []struct {
	name    string
	measure func(*checker.TraceResult) time.Duration
}{
	{"acknowledgement", func(trace *checker.TraceResult) time.Duration { return trace.AcknowledgementDelay }},
	{"arming", func(trace *checker.TraceResult) time.Duration {
		return trace.Marking.Start.Sub(trace.SubmitTime) - trace.AcknowledgementDelay
	}},
	{"marking", func(trace *checker.TraceResult) time.Duration { return trace.Marking.End.Sub(trace.Marking.Start) }},
	{"proof", func(trace *checker.TraceResult) time.Duration {
		return trace.Wait - trace.Marking.End.Sub(trace.SubmitTime)
	}},
	{"wait", func(trace *checker.TraceResult) time.Duration { return trace.Wait }},
	{"reference", func(trace *checker.TraceResult) time.Duration { return trace.Reference.Wait }},
	{"excess", func(trace *checker.TraceResult) time.Duration { return trace.Excess }},
}

// measurePhases covers the answerable traces that marked a packet and are no miss. It is empty if there is none.
func measurePhases(traces []checker.TraceResult) []Phase {
	var answered []*checker.TraceResult
	for index := range traces {
		if trace := &traces[index]; trace.Answerable && trace.Wait != checker.Infinite && trace.Marking.End != 0 {
			answered = append(answered, trace)
		}
	}
	phases := []Phase{}
	if len(answered) == 0 {
		return phases
	}
	slices.SortStableFunc(answered, func(left, right *checker.TraceResult) int { return cmp.Compare(right.Wait, left.Wait) })
	tailCount := (len(answered) + 99) / 100
	durations := make([]time.Duration, len(answered))
	for _, phase := range phaseMeasures {
		var tailSum time.Duration
		for index, trace := range answered {
			durations[index] = phase.measure(trace)
			if index < tailCount {
				tailSum += durations[index]
			}
		}
		phases = append(phases, Phase{
			Name: phase.name, P50: computePercentile(durations, 50), P90: computePercentile(durations, 90), P99: computePercentile(durations, 99),
			Max: computePercentile(durations, 100), TailMean: Seconds(tailSum / time.Duration(tailCount)),
		})
	}
	return phases
}

// WritePhases writes the phases of r for a terminal.
func (r *Report) WritePhases(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "phase\tp50\tp90\tp99\tmaximum\tmean of the slowest 1%\t")
	for _, phase := range r.Phases {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t\n", phase.Name, phase.P50, phase.P90, phase.P99, phase.Max, phase.TailMean)
	}
	return table.Flush()
}
