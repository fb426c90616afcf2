package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

const smallTenantShare = 0.01

// Group scores a subset of the judged traces. The share and the waits are those of its live traces, whether or not the
// reference could answer them.
type Group struct {
	TraceCount   int `json:"trace_count"`
	RefusedCount int `json:"refused_count"`
	// SmallTenantRefusedCount is the part of RefusedCount from tenants with under smallTenantShare of the run's traces.
	SmallTenantRefusedCount int `json:"small_tenant_refused_count"`
	// FloodVerdictsPerSecond is the rate of verdicts in the minute in which the group submitted the most traces.
	FloodVerdictsPerSecond float64 `json:"flood_verdicts_per_second"`
	LiveCount              int     `json:"live_count"`
	ConclusiveShareOfLive  float64 `json:"conclusive_share_of_live"`
	WaitP50                Seconds `json:"wait_p50_s"`
	WaitP99                Seconds `json:"wait_p99_s"`
	// AllWaitP99 takes the time to the verdict of a miss too, where WaitP99 counts it as infinite.
	AllWaitP99         Seconds `json:"all_wait_p99_s"`
	AcknowledgementP99 Seconds `json:"acknowledgement_p99_s"`
}

// measureGroups sets the figures of each group of h.Traces, and the conclusive share of all live traces.
func (r *Report) measureGroups(h *history.History, traces []checker.TraceResult) {
	all, members := make([]*checker.TraceResult, len(traces)), map[string][]*checker.TraceResult{}
	tenantTraceCounts, smallTenantRefusedCounts := map[string]int{}, map[string]int{}
	for _, trace := range h.Traces {
		tenantTraceCounts[trace.Tenant]++
	}
	for index, trace := range h.Traces {
		all[index] = &traces[index]
		isSmallTenant := float64(tenantTraceCounts[trace.Tenant]) < smallTenantShare*float64(len(traces))
		for _, name := range trace.Groups {
			members[name] = append(members[name], &traces[index])
			if isSmallTenant && traces[index].HadRefusal {
				smallTenantRefusedCounts[name]++
			}
		}
	}
	r.ConclusiveShareOfLive, r.Groups = measureGroup(all).ConclusiveShareOfLive, map[string]Group{}
	for name, groupTraces := range members {
		group := measureGroup(groupTraces)
		group.SmallTenantRefusedCount, group.FloodVerdictsPerSecond = smallTenantRefusedCounts[name], measureFlood(groupTraces)
		r.Groups[name] = group
	}
}

// measureFlood returns the verdicts a second in the first of the minutes with the most submissions of traces.
func measureFlood(traces []*checker.TraceResult) float64 {
	submitTimes := make([]ledger.Time, len(traces))
	for index, trace := range traces {
		submitTimes[index] = trace.SubmitTime
	}
	slices.Sort(submitTimes)
	var flood history.Span
	peakCount, verdictCount := 0, 0
	for index, start := range submitTimes {
		if endIndex, _ := slices.BinarySearch(submitTimes, start.Add(time.Minute)); endIndex-index > peakCount {
			flood, peakCount = history.Span{Start: start, End: start.Add(time.Minute)}, endIndex-index
		}
	}
	for _, trace := range traces {
		if trace.VerdictDelay != checker.Infinite && flood.Contains(trace.SubmitTime.Add(trace.VerdictDelay)) {
			verdictCount++
		}
	}
	return float64(verdictCount) / time.Minute.Seconds()
}

func measureGroup(traces []*checker.TraceResult) Group {
	group, conclusiveCount := Group{TraceCount: len(traces)}, 0
	var waits, verdictDelays, acknowledgements []time.Duration
	for _, trace := range traces {
		if trace.HadRefusal {
			group.RefusedCount++
		}
		if trace.Acknowledged {
			acknowledgements = append(acknowledgements, trace.AcknowledgementDelay)
		}
		if !trace.IsLive() {
			continue
		}
		waits, verdictDelays = append(waits, trace.Wait), append(verdictDelays, trace.VerdictDelay)
		if trace.IsAnswered() {
			conclusiveCount++
		}
	}
	group.LiveCount, group.ConclusiveShareOfLive = len(waits), computeShare(conclusiveCount, len(waits))
	group.WaitP50, group.WaitP99 = computePercentile(waits, 50), computePercentile(waits, 99)
	group.AllWaitP99, group.AcknowledgementP99 = computePercentile(verdictDelays, 99), computePercentile(acknowledgements, 99)
	return group
}

// WriteGroups writes the groups of r for a terminal.
func (r *Report) WriteGroups(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "group\ttraces\trefused\tlive\tconclusive\twait p50\twait p99\tall waits p99\tacknowledgement p99\t")
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		group := r.Groups[name]
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.2f%%\t%s\t%s\t%s\t%s\t\n", escapeText(name), group.TraceCount, group.RefusedCount, group.LiveCount,
			100*group.ConclusiveShareOfLive, group.WaitP50, group.WaitP99, group.AllWaitP99, group.AcknowledgementP99)
	}
	return table.Flush()
}
