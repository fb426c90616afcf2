package checker

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

// markPeriodsPerSecond is the resolution of the one-second window over which the marks at a switch are counted.
const markPeriodsPerSecond = 10

// addMarkLoad counts the marked packets that arrived at the switches of hops, from ports and from tunnels.
func (r *Result) addMarkLoad(hops []*ledger.Hop) {
	if r.markCounts == nil {
		r.markCounts = map[string]*ledger.FlowCounts{}
	}
	for _, hop := range hops {
		counts := r.markCounts[hop.SwitchID]
		if counts == nil {
			counts = &ledger.FlowCounts{PeriodLength: time.Second / markPeriodsPerSecond}
			r.markCounts[hop.SwitchID] = counts
		}
		for _, entry := range hop.Events {
			if arrival := (event{Detail: &hop.Details[entry.DetailIndex]}); arrival.isArrival() && !arrival.MarkMissing {
				counts.Add(uint32(time.Duration(entry.Time)/counts.PeriodLength), 1)
			}
		}
	}
}

// FindBusiestSwitch returns the switch at which the most marked packets arrived within one second, and their number.
func (r *Result) FindBusiestSwitch() (switchID string, marksPerSecond int) {
	for candidateID, counts := range r.markCounts {
		windowCount := 0
		for index, count := range counts.Counts {
			if windowCount += int(count); index >= markPeriodsPerSecond {
				windowCount -= int(counts.Counts[index-markPeriodsPerSecond])
			}
			if windowCount > marksPerSecond || windowCount == marksPerSecond && candidateID < switchID {
				switchID, marksPerSecond = candidateID, windowCount
			}
		}
	}
	return switchID, marksPerSecond
}
