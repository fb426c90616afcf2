package engine

import "time"

// A trace costs most at its end, so a change of the limit shows only seconds later. The limit therefore follows the traces that
// end: fixed shares of the limit stopped all starts, and left the collector idle afterwards. See journal/start-limit.md.
const (
	minRunningLimit = 64
	// While no trace waits, the limit is twice the running traces and at least minIdleLimit. It then doubles in each period until
	// the first congestion, so that a collector that starts or takes over finds its capacity before it has started a whole backlog.
	minIdleLimit = 2048
	maxLimit     = 1 << 30
	// After that it falls by endedShare of the traces that end. A late switch also costs answers, so it does that for each
	// maxQueueingDelay of the switches' delay, up to maxFallShare.
	endedShare   = 0.25
	maxFallShare = 0.75
	// It rises by endedShare of them too, and by at least one in minRiseDivisor. Once turnoverCount times the limit have ended
	// without congestion, it rises by all of them.
	minRiseDivisor = 32
	turnoverCount  = 3
)

// runningLimit is the number of running traces from which new ones wait.
type runningLimit struct {
	count      int
	isDoubling bool
	// endedCount is the traces that have ended since the last fall.
	endedCount int
}

func (l *runningLimit) reset(runningCount int) {
	*l = runningLimit{count: max(minIdleLimit, 2*runningCount), isDoubling: true}
}

// lower follows a congested period in which endedCount traces have ended, and the switches' answers were late by delay.
func (l *runningLimit) lower(runningCount, endedCount int, delay time.Duration) {
	share := min(endedShare*max(1, float64(delay)/float64(maxQueueingDelay)), maxFallShare)
	*l = runningLimit{count: max(minRunningLimit, min(l.count, runningCount)-int(share*float64(endedCount)))}
}

// raise follows a period without congestion. It starts from runningCount if that is higher.
func (l *runningLimit) raise(runningCount, endedCount int) {
	l.count, l.endedCount = max(l.count, runningCount), l.endedCount+endedCount
	rise := int(endedShare * float64(endedCount))
	if l.isDoubling {
		rise = l.count
	} else if l.endedCount > turnoverCount*l.count {
		rise = endedCount
	}
	l.count = min(l.count+max(rise, l.count/minRiseDivisor), maxLimit)
}
