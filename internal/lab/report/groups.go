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
)

// Group scores a subset of the judged traces. The share and the waits are those of its live traces, whether or not the
// reference could answer them.
type Group struct {
	TraceCount            int     `json:"trace_count"`
	RefusedCount          int     `json:"refused_count"`
	LiveCount             int     `json:"live_count"`
	ConclusiveShareOfLive float64 `json:"conclusive_share_of_live"`
	WaitP50               Seconds `json:"wait_p50_s"`
	WaitP99               Seconds `json:"wait_p99_s"`
	// AllWaitP99 takes the time to the verdict of a miss too, where WaitP99 counts it as infinite.
	AllWaitP99         Seconds `json:"all_wait_p99_s"`
	AcknowledgementP99 Seconds `json:"acknowledgement_p99_s"`
}

// measureGroups sets the figures of each group of h.Traces, and the conclusive share of all live traces.
func (r *Report) measureGroups(h *history.History, traces []checker.TraceResult) {
	all, members := make([]*checker.TraceResult, len(traces)), map[string][]*checker.TraceResult{}
	for index := range traces {
		all[index] = &traces[index]
		for _, name := range h.Traces[index].Groups {
			members[name] = append(members[name], &traces[index])
		}
	}
	r.ConclusiveShareOfLive, r.Groups = measureGroup(all).ConclusiveShareOfLive, map[string]Group{}
	for name, groupTraces := range members {
		r.Groups[name] = measureGroup(groupTraces)
	}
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
