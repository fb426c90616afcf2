package checker

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
)

func TestTraceIsLiveUnlessASwitchOfItsPathDiesEarlyInIt(t *testing.T) {
	for name, test := range map[string]struct {
		switchID           string
		start, end         time.Duration
		readableSecond     float64
		isExpectedToBeLive bool
	}{
		"before the verdict":           {"b", 8 * time.Second, 0, 9, false},
		"after the verdict":            {"b", 10 * time.Second, 0, 9, true},
		"when the verdict is overdue":  {"b", 27 * time.Second, 0, 50, true},
		"for less than a minute":       {"b", 8 * time.Second, 30 * time.Second, 9, true},
		"a switch that is not on path": {"other", 8 * time.Second, 0, 9, true},
	} {
		f := newFixture(delivered)
		f.TracerFaults = []*faults.Fault{{Kind: faults.StopSwitch, Switches: []string{test.switchID}, Start: test.start, End: test.end}}
		f.trace.Calls[1].ReturnTime = at(test.readableSecond)
		if result, _ := f.check(); result.IsLive() != test.isExpectedToBeLive || !result.Answerable {
			t.Errorf("%s: IsLive = %t and Answerable = %t, expected %t and true", name, result.IsLive(), result.Answerable, test.isExpectedToBeLive)
		}
	}
}
