package checker

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/curiocloud/hoptrace/internal/lab/history"
)

// checkCalls applies the gates that concern what clients saw.
func (c *traceCheck) checkCalls(listed []history.ListedTrace) {
	traceIDs, digests := map[string]bool{}, map[string]bool{}
	for _, call := range c.trace.Calls {
		if call.Status == history.StatusOK {
			traceIDs[call.TraceID], digests[call.VerdictDigest] = true, true
		}
	}
	isListedWithoutVerdict := false
	for _, entry := range listed {
		traceIDs[entry.TraceID] = true
		isListedWithoutVerdict = isListedWithoutVerdict || !entry.HasVerdict
	}
	traceIDs[c.trace.Final.GetId()], digests[history.DigestVerdict(c.verdict)] = true, true
	delete(traceIDs, "")
	delete(digests, "")

	if len(traceIDs) > 1 {
		c.addFinding(DuplicateTrace, len(traceIDs)-1, "one idempotency key has the traces %v", slices.Sorted(maps.Keys(traceIDs)))
	}
	switch {
	case len(digests) > 1:
		c.addFinding(ChangedVerdict, 1, "clients read %d different verdicts", len(digests))
	case len(digests) == 1 && c.verdict == nil:
		c.addFinding(ChangedVerdict, 1, "a client read a verdict, and the last read has none")
	case c.verdict == nil && (c.result.Acknowledged || isListedWithoutVerdict):
		c.addFinding(MissingVerdict, 1, "the trace has no verdict %s after its submission", c.run.EndTime.Sub(c.submitTime))
	case c.result.Acknowledged && len(c.index.Listed) > 0 && len(listed) == 0 && (c.run.Retention == 0 || c.submitTime.Add(c.run.Retention) > c.run.EndTime):
		c.addFinding(MissingVerdict, 1, "the acknowledged trace is not in the final list")
	}
	if !isLinearizable(c.trace.Calls) {
		c.addFinding(NotLinearizable, 1, "no order of the %d calls explains their replies", len(c.trace.Calls))
	}
}

// storedTrace is the state of one idempotency key. A trace exists once traceID is set.
type storedTrace struct {
	// isSubmitted is set once a submission without a reply may have stored the trace.
	isSubmitted            bool
	traceID, verdictDigest string
}

// traceModel is the sequential specification: a submission stores the trace once, and its verdict appears at any
// later time and then never changes.
var traceModel = porcupine.Model{
	Init: func() any { return storedTrace{} },
	Step: func(state, input, _ any) (bool, any) {
		stored, call := state.(storedTrace), input.(*history.Call)
		switch call.Status {
		case history.StatusUnknown:
			stored.isSubmitted = true
			return true, stored
		case history.StatusNotFound:
			return stored.traceID == "", stored
		}
		exists := stored.traceID != "" || stored.isSubmitted || call.Method == history.CreateTrace
		next := storedTrace{traceID: cmp.Or(stored.traceID, call.TraceID), verdictDigest: cmp.Or(stored.verdictDigest, call.VerdictDigest)}
		// The reply to a repeated submission need not be a current read of the verdict.
		isCurrent := next.verdictDigest == call.VerdictDigest || (call.Method == history.CreateTrace && call.VerdictDigest == "")
		return exists && next.traceID == call.TraceID && isCurrent, next
	},
}

func isLinearizable(calls []history.Call) bool {
	var operations []porcupine.Operation
	unanswered := -1
	for index := range calls {
		switch call := &calls[index]; {
		case call.Status == history.StatusOK || (call.Status == history.StatusNotFound && call.Method != history.CreateTrace):
			operations = append(operations, porcupine.Operation{Input: call, Call: int64(call.CallTime), Return: int64(call.ReturnTime)})
		case call.Status == history.StatusUnknown && call.Method == history.CreateTrace && (unanswered < 0 || call.CallTime < calls[unanswered].CallTime):
			unanswered = index
		}
	}
	// Submissions are idempotent, so the first one without a reply stands for all. It may take effect at any later time.
	if unanswered >= 0 {
		operations = append(operations, porcupine.Operation{Input: &calls[unanswered], Call: int64(calls[unanswered].CallTime), Return: math.MaxInt64})
	}
	return porcupine.CheckOperations(traceModel, operations)
}
