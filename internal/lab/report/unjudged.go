package report

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

// rampDuration is how long after the first submission a run with unjudged traces counts as fully loaded.
const rampDuration = 10 * time.Second

// addUnjudged adds the traces of which only the outcome and the waits are known. The shares and percentiles that need the
// reference tracer stay those of the judged ones.
func (r *Report) addUnjudged(unjudged []history.UnjudgedTrace, judged []checker.TraceResult) {
	var acknowledgements []time.Duration
	for index := range judged {
		if judged[index].Acknowledged {
			acknowledgements = append(acknowledgements, judged[index].AcknowledgementDelay)
		}
	}
	for _, trace := range unjudged {
		if trace.AcknowledgementTime == 0 {
			r.UnacknowledgedCount++
			continue
		}
		if acknowledgements = append(acknowledgements, trace.AcknowledgementTime.Sub(trace.SubmitTime)); trace.VerdictTime != 0 {
			r.OutcomeCounts[trace.Outcome.String()]++
		}
	}
	r.TraceCount, r.UnjudgedCount, r.AcknowledgementP99 = r.TraceCount+len(unjudged), len(unjudged), computePercentile(acknowledgements, 99)
}

// findSubmissionSpan returns the time of full load where the marks of most traces are unknown: from rampDuration after
// the first submission until the last.
func findSubmissionSpan(unjudged []history.UnjudgedTrace) history.Span {
	submitTimes := make([]ledger.Time, len(unjudged))
	for index, trace := range unjudged {
		submitTimes[index] = trace.SubmitTime
	}
	return history.Span{Start: min(slices.Min(submitTimes).Add(rampDuration), slices.Max(submitTimes)), End: slices.Max(submitTimes)}
}
