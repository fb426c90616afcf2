package engine

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/classqueue"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A running trace costs its collector and its switches CPU time in every second, and runs for longer when they are late.
// Starting every trace at once therefore lowers the throughput of an overloaded system. See journal/overload-collapse.md.
const (
	// A period is congested if drivers always waited for maxQueueingDelay in the event loop, or if the fleet's round trip exceeds the least of the latest
	// baselinePeriodCount by maxQueueingDelay. A delay that lasts for all of those is the network's own.
	maxQueueingDelay    = 300 * time.Millisecond
	baselinePeriodCount = 30
	// It is also congested if its fastest commit exceeds the least of those periods by maxCommitDelay.
	maxCommitDelay = time.Second
	// From minCongestedCount congested periods in a row, each lowers the limit. Each other period in which traces wait raises it.
	minCongestedCount = 2
	// A trace starts at the latest when its window and startMargin remain until its deadline.
	startMargin = time.Minute
	// The rate of starts is that of the latest ratePeriodCount periods. A short pause says little, so the expected wait is at most
	// maxAgeFactor times the wait so far.
	ratePeriodCount = 8
	maxAgeFactor    = 4
)

// startQueue holds new traces back while the collector or its switches are overloaded.
type startQueue struct {
	// limit applies to the running interactive traces for the start of one, and otherwise to all. Dormant ones do not count.
	limit runningLimit
	// enteredCount is the traces that ran at the beginning of the period, or have started since.
	enteredCount int
	// waiting is in the order of assignment within each class. An entry is outdated unless its isQueued is set.
	waiting      classqueue.Queue[assignedTrace]
	waitingCount atomic.Int64
	// firstQueueTime is the queueTime of the trace that starts next.
	firstQueueTime atomic.Int64
	// startedCounts has the starts of the latest periods, since the last that left no trace waiting. startedCount is the current one's.
	startedCounts []int
	startedCount  int
	// startInterval is the mean time between those starts.
	startInterval atomic.Int64

	roundTrips     delayBaseline
	commits        commitLatencies
	congestedCount int
	// hasCaughtUp is set if an iteration of this period has left no input, and drivers waited for less than maxQueueingDelay.
	hasCaughtUp bool
}

// delayBaseline has a duration for each of the latest baselinePeriodCount periods that had one.
type delayBaseline []time.Duration

// measureExcess adds duration, unless it is 0, and returns by how much it exceeds the least.
func (b *delayBaseline) measureExcess(duration time.Duration) time.Duration {
	if duration == 0 {
		return 0
	}
	*b = append((*b)[max(0, len(*b)+1-baselinePeriodCount):], duration)
	return duration - slices.Min(*b)
}

// commitLatencies shows whether the controllers keep up with the running traces.
type commitLatencies struct {
	// minLatency is that of the current period, or 0. isAwaited is set if a commit has begun since the last answer.
	minLatency time.Duration
	isAwaited  bool
	baseline   delayBaseline
}

func (c *commitLatencies) noteAnswer(latency time.Duration) {
	c.minLatency, c.isAwaited = max(1, min(cmp.Or(c.minLatency, latency), latency)), false
}

// endPeriod returns isUnknown if no commit was answered. That may be an outage of the store, after which a low limit would only delay the traces.
func (c *commitLatencies) endPeriod() (isSlow, isUnknown bool) {
	isSlow, isUnknown = c.baseline.measureExcess(c.minLatency) > maxCommitDelay, c.isAwaited && c.minLatency == 0
	c.minLatency = 0
	return isSlow, isUnknown
}

// endPeriod adjusts the limit. roundTrip is the fleet's, or 0 if too few switches have answered.
func (q *startQueue) endPeriod(roundTrip time.Duration, runningCount int) {
	q.measureStartInterval()
	delay := q.roundTrips.measureExcess(roundTrip)
	hasSlowCommits, lacksCommits := q.commits.endPeriod()
	isCongested := !q.hasCaughtUp || delay > maxQueueingDelay || hasSlowCommits
	q.hasCaughtUp = false
	if isCongested {
		q.congestedCount++
	} else if !lacksCommits {
		q.congestedCount = 0
	}
	endedCount := max(0, q.enteredCount-runningCount)
	switch q.enteredCount = runningCount; {
	case isCongested && q.congestedCount >= minCongestedCount:
		q.limit.lower(runningCount, endedCount, delay)
	case isCongested, lacksCommits:
	case q.waitingCount.Load() == 0:
		q.limit.reset(runningCount)
	default:
		q.limit.raise(runningCount, endedCount)
	}
}

func (q *startQueue) measureStartInterval() {
	q.startedCounts, q.startedCount = append(q.startedCounts[max(0, len(q.startedCounts)+1-ratePeriodCount):], q.startedCount), 0
	totalCount := 0
	for _, count := range q.startedCounts {
		totalCount += count
	}
	q.startInterval.Store(int64(fleetSamplePeriod) * int64(len(q.startedCounts)) / int64(max(1, totalCount)))
	if q.waitingCount.Load() == 0 {
		q.startedCounts = q.startedCounts[:0]
	}
}

// EstimateStartWait returns for how long a new batch trace would wait for its start. It is safe for concurrent use.
func (e *Engine) EstimateStartWait() time.Duration {
	q := &e.startQueue
	age := e.config.Now() - time.Duration(q.firstQueueTime.Load())
	return min(time.Duration(q.waitingCount.Load()*q.startInterval.Load()), maxAgeFactor*max(0, age))
}

// MeasureQueue returns the number of traces that wait for their start or for the budget of a switch, and for how long the
// first has waited. The wait for a budget delays only the traces through that switch, so it counts only once such traces are most of
// the collector's, and at least minHeldBacklogCount. It is safe for concurrent use.
func (e *Engine) MeasureQueue() (queuedCount int, age time.Duration) {
	const minHeldBacklogCount = 256
	startCount, heldCount := e.startQueue.waitingCount.Load(), e.budgets.waitCount.Load()
	if startCount > 0 {
		age = e.config.Now() - time.Duration(e.startQueue.firstQueueTime.Load())
	}
	if heldCount >= max(minHeldBacklogCount, e.runningCount.Load()/2) {
		age = max(age, e.config.Now()-time.Duration(e.budgets.firstWaitTime.Load()))
	}
	return int(startCount + heldCount), age
}

// hasRoomFor reports whether the limit allows trace to start.
func (e *Engine) hasRoomFor(trace *assignedTrace) bool {
	if !e.hasSocketsFor(trace.plan.GetIsBatch()) {
		return false
	}
	if trace.plan.GetIsBatch() {
		return e.countActiveTraces() < e.startQueue.limit.count
	}
	return e.interactiveCount-e.dormant.interactiveCount < e.startQueue.limit.count
}

// countActiveTraces returns the running traces that are not dormant.
func (e *Engine) countActiveTraces() int { return int(e.runningCount.Load() - e.dormant.count.Load()) }

// startTrace starts the driver of trace, which has none, or queues it.
func (e *Engine) startTrace(trace *assignedTrace) {
	q, now, state := &e.startQueue, e.config.Now(), trace.state
	latestTime := trace.submitTime + trace.plan.GetDeadline().AsDuration() - trace.plan.GetWindow().AsDuration() - startMargin
	mayWait := now < latestTime && len(state.GetGrants()) == 0 && !state.GetDecided() && state.GetRequestedEnd() == pb.EndCause_end_cause_unspecified
	if !mayWait || e.hasFailedOrigins(trace) && e.hasSocketsFor(true) {
		e.startQueuedTrace(trace)
		return
	}
	if !trace.isQueued {
		trace.isQueued, trace.queueTime = true, now
		q.waiting.Push(trace, trace.plan.GetIsBatch())
		q.waitingCount.Add(1)
	}
	if e.startWaitingTraces(); trace.isQueued && trace.startTimer == nil {
		trace.startTimer = newTimer(func() { e.startQueuedTrace(trace) })
		e.loop.setTimer(trace.startTimer, latestTime)
	}
}

// startQueuedTrace starts the driver of trace, whether it is queued or not. The wait is no outage: it leaves time for the whole sample.
func (e *Engine) startQueuedTrace(trace *assignedTrace) {
	if trace.startTimer != nil {
		trace.servedPeriods = append(slices.Clip(trace.servedPeriods), &pb.Interval{Start: int64(trace.queueTime), End: int64(e.config.Now())})
	}
	e.startQueue.remove(trace)
	if trace.driver = startDriver(e, trace); !trace.state.GetDecided() && !trace.driver.dormancy.isDormant {
		e.startQueue.enteredCount++
		e.startQueue.startedCount++
	}
}

// remove takes trace, which may be nil, out of q if it is queued.
func (q *startQueue) remove(trace *assignedTrace) {
	if trace == nil || !trace.isQueued {
		return
	}
	if trace.startTimer != nil {
		trace.startTimer.stop()
	}
	trace.isQueued, trace.startTimer = false, nil
	q.waitingCount.Add(-1)
}

// startWaitingTraces starts as many queued traces as the limit allows.
func (e *Engine) startWaitingTraces() {
	for q := &e.startQueue; q.waiting.Len() > 0; q.waiting.Pop() {
		trace := q.waiting.Peek()
		if !trace.isQueued {
			continue
		}
		if q.firstQueueTime.Store(int64(trace.queueTime)); !e.hasRoomFor(trace) {
			return
		}
		e.startQueuedTrace(trace)
	}
}
