package runner

import (
	"runtime"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

// maxPartBytes bounds the event logs of the traces that are judged together. Their ledger takes about 6 times that much memory.
const maxPartBytes = 1 << 30

// judgeHistory leaves only the last part of a large ledger in the history, unless options.KeepsLedger is set.
func (l *Lab) judgeHistory() (*checker.Result, error) {
	if l.eventLogDirectories == nil {
		return checker.Check(&l.history), nil
	}
	part := ledger.Part{Count: 1}
	if len(l.history.Unjudged) > 0 {
		part.Tags = history.ListTags(l.history.Traces)
	}
	if !l.options.KeepsLedger {
		logBytes, err := eventlog.MeasureFiles(l.eventLogDirectories)
		if err != nil {
			return nil, err
		}
		judgedCount := int64(len(l.history.Traces))
		part.Count += int(logBytes * judgedCount / max(1, judgedCount+int64(len(l.history.Unjudged))) / maxPartBytes)
	}
	result := &checker.Result{Traces: make([]checker.TraceResult, len(l.history.Traces))}
	for ; part.Index < part.Count; part.Index++ {
		if part.Count > 1 {
			l.logf("judging part %d of %d", part.Index+1, part.Count)
		}
		var err error
		l.history.Ledger = ledger.Ledger{}
		runtime.GC() // Frees the previous part before the next is built.
		if l.history.Ledger, err = eventlog.LoadLedgerPart(part, l.eventLogDirectories); err != nil {
			return nil, err
		}
		result.AddPart(&l.history, part)
	}
	return result, nil
}
