package runner

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

func TestOnlyARefusalNearAFaultIsExcused(t *testing.T) {
	toTime := func(seconds int) ledger.Time { return ledger.Time(time.Duration(seconds) * time.Second) }
	for seconds, expectedCount := range map[int]int{99: 1, 101: 0, 115: 0, 121: 1} {
		run := &history.History{
			NodeFaults: []*history.NodeFault{{Span: history.Span{Start: toTime(100), End: toTime(110)}}},
			Traces: []*history.Trace{{Calls: []history.Call{
				{Method: history.CreateTrace, Status: history.StatusRefused, CallTime: toTime(seconds), ReturnTime: toTime(seconds)},
				{Method: history.CreateTrace, Status: history.StatusOK, CallTime: toTime(200), ReturnTime: toTime(200)},
			}}},
		}
		if refusals := listRefusalsWithoutFault(run); len(refusals) != expectedCount {
			t.Errorf("a refusal at %d s is reported %d times, expected %d", seconds, len(refusals), expectedCount)
		}
	}
}
