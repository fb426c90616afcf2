package runner

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

// maxExcerptGroupSize bounds the traces that an excerpt takes for each cause.
const maxExcerptGroupSize = 60

// selectWorstTraces returns traces with findings, live traces without an answer, and the slowest answered traces of each report group.
func selectWorstTraces(traces []*history.Trace, results []checker.TraceResult) []*history.Trace {
	indexes := make([]int, len(traces))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(results[right].VerdictDelay, results[left].VerdictDelay) })
	var selected []*history.Trace
	counts := map[[2]string]int{}
	for _, index := range indexes {
		var group string
		if groups := traces[index].Groups; len(groups) > 0 {
			group = groups[0]
		}
		var cause string
		switch result := &results[index]; {
		case len(result.Findings) > 0:
			cause = string(result.Findings[0].Gate)
		case !result.IsLive():
			cause = "not live"
		case !result.IsAnswered():
			cause = "not answered"
		}
		if counts[[2]string{group, cause}]++; counts[[2]string{group, cause}] <= maxExcerptGroupSize {
			selected = append(selected, traces[index])
		}
	}
	return selected
}

// buildExcerpt returns the history of the worst traces of judgement.
func (l *Lab) buildExcerpt(judgement *checker.Result) (*history.History, error) {
	traces := selectWorstTraces(l.history.Traces, judgement.Traces)
	if l.eventLogDirectories == nil {
		return l.history.BuildExcerpt(traces, l.history.Ledger), nil
	}
	source, err := eventlog.LoadLedgerPart(ledger.Part{Count: 1, Tags: history.ListTags(traces)}, l.eventLogDirectories)
	return l.history.BuildExcerpt(traces, source), err
}
