package engine

const (
	minRunningLimit = 64
	// While no trace waits, a limit is twice the running traces and at least minIdleLimit. It then doubles in each period until
	// the first congestion, so that a collector that starts or takes over finds its capacity before it has started a whole backlog.
	minIdleLimit = 2048
	// After that a limit changes by minLimitStep. That of batch traces doubles its step while it keeps its direction, up to
	// maxBatchLimitStep: a flood must give way within seconds, and regain its rate after a short congestion.
	minLimitStep      = 0.05
	maxBatchLimitStep = 0.5
	maxLimit          = 1 << 30
)

// runningLimit is the number of running traces from which new ones wait.
type runningLimit struct {
	count int
	// step is the latest relative change, which is negative for a fall.
	step, maxStep float64
}

func (l *runningLimit) reset(runningCount int) {
	l.count, l.step = max(minIdleLimit, 2*runningCount), 1
}

func (l *runningLimit) lower(runningCount int) {
	l.step = -min(max(-2*l.step, minLimitStep), l.maxStep)
	l.count = max(minRunningLimit, min(l.count, runningCount+int(l.step*float64(runningCount))))
}

// raise starts from runningCount if that is higher, because those traces have just run without congestion.
func (l *runningLimit) raise(runningCount int) {
	l.count = max(l.count, runningCount)
	if l.step < l.maxStep {
		l.step = min(max(2*l.step, minLimitStep), l.maxStep)
	}
	l.count = min(l.count+int(l.step*float64(l.count)), maxLimit)
}
