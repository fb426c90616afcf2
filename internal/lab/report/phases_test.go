package report

import (
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

func TestPhasesSplitTheWaitsOfAnsweredTraces(t *testing.T) {
	buildTrace := func(firstMark, lastMark, wait time.Duration) checker.TraceResult {
		submitTime := ledger.Time(time.Minute)
		return checker.TraceResult{
			Answerable: true, SubmitTime: submitTime, AcknowledgementDelay: time.Second, Wait: wait,
			Marking: history.Span{Start: submitTime.Add(firstMark), End: submitTime.Add(lastMark)},
		}
	}
	phases := measurePhases([]checker.TraceResult{
		buildTrace(9*time.Second, 10*time.Second, 12*time.Second),
		buildTrace(2*time.Second, 30*time.Second, 35*time.Second),
		buildTrace(20*time.Second, 90*time.Second, checker.Infinite),
	})
	buildPhase := func(name string, median, maximum, tailMean Seconds) Phase {
		const second = Seconds(time.Second)
		return Phase{name, median * second, maximum * second, maximum * second, maximum * second, tailMean * second}
	}
	expected := []Phase{
		buildPhase("acknowledgement", 1, 1, 1), buildPhase("arming", 1, 8, 1), buildPhase("marking", 1, 28, 28),
		buildPhase("proof", 2, 5, 5), buildPhase("wait", 12, 35, 35),
	}
	if !slices.Equal(phases[:len(expected)], expected) {
		t.Errorf("phases = %v, expected %v", phases, expected)
	}
}
