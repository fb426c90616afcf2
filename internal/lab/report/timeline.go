package report

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

// intervalLength is the resolution of a timeline.
const intervalLength = 20 * time.Second

// Interval scores the traces that were submitted in one intervalLength of a run, and gives the load in that time.
type Interval struct {
	// Start is counted from the first submission.
	Start               Seconds `json:"start_s"`
	TraceCount          int     `json:"trace_count"`
	UnacknowledgedCount int     `json:"unacknowledged_count"`
	MissCount           int     `json:"miss_count"`
	// MarkingTraceCount is that of the middle of the interval, and includes traces that were submitted earlier.
	MarkingTraceCount  int     `json:"marking_trace_count"`
	ExcessP99          Seconds `json:"excess_p99_s"`
	AcknowledgementP99 Seconds `json:"acknowledgement_p99_s"`
	CollectorCPUCores  float64 `json:"collector_cpu_cores"`
	ControllerCPUCores float64 `json:"controller_cpu_cores"`
	// RSSBytes is the peak of the collectors plus that of the controllers, and StoreSizeBytes the peak of etcd's database.
	RSSBytes       uint64 `json:"rss_bytes"`
	StoreSizeBytes uint64 `json:"store_size_bytes"`
}

// buildTimeline returns the intervals from the first submission to the last. samples is sorted by time.
func buildTimeline(traces []checker.TraceResult, samples []history.Usage, storeSizes []history.StoreSize) []Interval {
	submitted := slices.DeleteFunc(slices.Clone(traces), func(trace checker.TraceResult) bool { return trace.SubmitTime == 0 })
	slices.SortFunc(submitted, func(left, right checker.TraceResult) int { return int(left.SubmitTime - right.SubmitTime) })
	timeline := []Interval{}
	for remaining := submitted; len(remaining) > 0; {
		start := time.Duration(len(timeline)) * intervalLength
		span := history.Span{Start: submitted[0].SubmitTime.Add(start), End: submitted[0].SubmitTime.Add(start + intervalLength)}
		traceCount, _ := slices.BinarySearchFunc(remaining, span.End, func(trace checker.TraceResult, end ledger.Time) int { return int(trace.SubmitTime - end) })
		part := Report{Work: Work{OutcomeCounts: map[string]int{}}}
		for index := range traceCount {
			part.addTrace("", &remaining[index])
		}
		part.computeResults(remaining[:traceCount])
		interval := Interval{
			Start: Seconds(start), TraceCount: traceCount, UnacknowledgedCount: part.UnacknowledgedCount, MissCount: part.MissCount,
			ExcessP99: part.ExcessP99, AcknowledgementP99: part.AcknowledgementP99,
		}
		middle := span.Start.Add(intervalLength / 2)
		for index := range submitted {
			if marking := submitted[index].Marking; marking.Start <= middle && middle < marking.End {
				interval.MarkingTraceCount++
			}
		}
		interval.CollectorCPUCores, _ = measureRoles(samples, span, history.Collector)
		interval.ControllerCPUCores, _ = measureRoles(samples, span, history.Controller)
		intervalSamples := slices.DeleteFunc(slices.Clone(samples), func(sample history.Usage) bool { return !span.Contains(sample.Time) })
		for _, role := range []history.Role{history.Collector, history.Controller} {
			_, rssBytes := measureRoles(intervalSamples, span, role)
			interval.RSSBytes += rssBytes
		}
		for _, size := range storeSizes {
			if span.Contains(size.Time) {
				interval.StoreSizeBytes = max(interval.StoreSizeBytes, size.Bytes)
			}
		}
		timeline, remaining = append(timeline, interval), remaining[traceCount:]
	}
	return timeline
}

// WriteTimeline writes the timeline of r for a terminal.
func (r *Report) WriteTimeline(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "from\tsubmitted\tnot acknowledged\tmisses\tmarking\texcess p99\tacknowledgement p99\tcollector cores\tcontroller cores\tmemory\tetcd\t")
	for _, interval := range r.Timeline {
		fmt.Fprintf(table, "%.0f s\t%d\t%d\t%d\t%d\t%s\t%s\t%.2f\t%.2f\t%d MiB\t%d MiB\t\n", time.Duration(interval.Start).Seconds(), interval.TraceCount,
			interval.UnacknowledgedCount, interval.MissCount, interval.MarkingTraceCount, interval.ExcessP99, interval.AcknowledgementP99,
			interval.CollectorCPUCores, interval.ControllerCPUCores, interval.RSSBytes/mebibyte, interval.StoreSizeBytes/mebibyte)
	}
	return table.Flush()
}
