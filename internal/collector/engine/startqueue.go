package engine

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A running trace costs its collector and its switches CPU time in every second, and runs for longer when they are late.
// Starting every trace at once therefore lowers the throughput of an overloaded system. See journal/overload-collapse.md.
const (
	// A period is congested if the event loop never caught up, or if the fleet's round trip exceeds the least of the latest
	// baselinePeriodCount by maxQueueingDelay. A delay that lasts for all of those is the network's own.
	maxQueueingDelay    = 300 * time.Millisecond
	baselinePeriodCount = 30
	// From minCongestedCount congested periods in a row, each lowers the limit by one in limitDivisor running traces, down to
	// minRunningLimit. Each other period raises it as much, and removes it if no trace waits.
	minCongestedCount = 2
	limitDivisor      = 20
	minRunningLimit   = 64
	// A trace starts at the latest when its window and startMargin remain until its deadline.
	startMargin = time.Minute
)

// startQueue holds new traces back while the collector or its switches are overloaded.
type startQueue struct {
	// limit is the number of running traces from which new ones wait.
	limit int
	// waiting is in the order of assignment. An entry is outdated unless its isQueued is set.
	waiting      []*assignedTrace
	waitingCount atomic.Int64

	recentRoundTrips []time.Duration
	congestedCount   int
	// hasCaughtUp is set if an iteration of this period has left no work.
	hasCaughtUp bool
}

// endPeriod adjusts the limit. roundTrip is the fleet's, or 0 if too few switches have answered.
func (q *startQueue) endPeriod(roundTrip time.Duration, runningCount int) {
	isCongested := !q.hasCaughtUp
	if roundTrip > 0 {
		q.recentRoundTrips = append(q.recentRoundTrips[max(0, len(q.recentRoundTrips)+1-baselinePeriodCount):], roundTrip)
		isCongested = isCongested || roundTrip > slices.Min(q.recentRoundTrips)+maxQueueingDelay
	}
	q.hasCaughtUp = false
	switch {
	case isCongested:
		q.congestedCount++
		if q.congestedCount >= minCongestedCount {
			q.limit = max(minRunningLimit, min(q.limit, runningCount-runningCount/limitDivisor))
		}
	case q.waitingCount.Load() > 0:
		q.congestedCount, q.limit = 0, q.limit+q.limit/limitDivisor
	default:
		q.congestedCount, q.limit = 0, math.MaxInt
	}
}

// startTrace starts the driver of trace, which has none, or queues it.
func (e *Engine) startTrace(trace *assignedTrace) {
	q, now, state := &e.startQueue, e.config.Now(), trace.state
	latestTime := trace.submitTime + trace.plan.GetDeadline().AsDuration() - trace.plan.GetWindow().AsDuration() - startMargin
	mayWait := now < latestTime && len(state.GetGrants()) == 0 && !state.GetDecided() && state.GetRequestedEnd() == pb.EndCause_end_cause_unspecified
	isFull := q.waitingCount.Load() > 0 || e.CountRunningTraces() >= q.limit
	switch {
	case !mayWait || !isFull:
		e.startQueuedTrace(trace)
	case !trace.isQueued:
		trace.isQueued, trace.queueTime = true, now
		q.waiting = append(q.waiting, trace)
		q.waitingCount.Add(1)
		trace.startTimer = newTimer(func() { e.startQueuedTrace(trace) })
		e.loop.setTimer(trace.startTimer, latestTime)
	}
}

// startQueuedTrace starts the driver of trace, whether it is queued or not. The wait is no outage: it leaves time for the whole sample.
func (e *Engine) startQueuedTrace(trace *assignedTrace) {
	if trace.isQueued {
		trace.servedPeriods = append(slices.Clip(trace.servedPeriods), &pb.Interval{Start: int64(trace.queueTime), End: int64(e.config.Now())})
	}
	e.startQueue.remove(trace)
	trace.driver = startDriver(e, trace)
}

// remove takes trace, which may be nil, out of q if it is queued.
func (q *startQueue) remove(trace *assignedTrace) {
	if trace != nil && trace.isQueued {
		trace.isQueued = false
		trace.startTimer.stop()
		q.waitingCount.Add(-1)
	}
}

// startWaitingTraces starts as many queued traces as the limit allows.
func (e *Engine) startWaitingTraces() {
	for q := &e.startQueue; len(q.waiting) > 0 && (!q.waiting[0].isQueued || e.CountRunningTraces() < q.limit); {
		if trace := popFirst(&q.waiting); trace.isQueued {
			e.startQueuedTrace(trace)
		}
	}
}
