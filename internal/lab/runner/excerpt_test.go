package runner

import (
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
)

func TestExcerptHasEachFailureAndTheSlowestTraces(t *testing.T) {
	var traces []*history.Trace
	var results []checker.TraceResult
	for index := range 3 * maxExcerptGroupSize {
		traces = append(traces, &history.Trace{})
		results = append(results, checker.TraceResult{Acknowledged: true, Answerable: true, VerdictDelay: time.Duration(index)})
	}
	results[0].Findings, results[1].Miss = []checker.Finding{{Gate: checker.WrongVerdict}}, "inconclusive"
	expected := slices.Concat(traces[:2], traces[2*maxExcerptGroupSize:])
	slices.Reverse(expected)
	if selected := selectWorstTraces(traces, results); !slices.Equal(selected, expected) {
		t.Errorf("selected %d traces, expected the wrong one, the miss and the %d slowest", len(selected), maxExcerptGroupSize)
	}
}
