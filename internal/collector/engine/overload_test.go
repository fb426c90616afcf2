package engine

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLateAgentGetsOneRequestForEachRoundTrip(t *testing.T) {
	const roundTrip, duration = 6 * time.Second, time.Minute
	w := newTestWorld(t, "host-1")
	agent := w.agents["host-1"]
	agent.isAcknowledging, agent.statusDelay = true, roundTrip
	w.connectController().assign(1, nil)
	w.runFor(3 * roundTrip)
	agent.messageCount = 0
	w.runFor(duration)
	if maxCount := int(duration / roundTrip); agent.messageCount == 0 || agent.messageCount > maxCount {
		t.Errorf("the agent got %d requests in %s, expected 1 to %d", agent.messageCount, duration, maxCount)
	}
}

// assignTraces assigns new traces with the tags from firstTag up to endTag.
func (c *testController) assignTraces(firstTag, endTag uint64) {
	for tag := firstTag; tag < endTag; tag++ {
		c.send(&pb.ControllerMessage{Assignments: []*pb.Assignment{newTaggedAssignment(tag, 1, nil, c.world.now)}})
	}
}

// startOverloadedWorld returns a collector that drives the traces 1 to 100, and has queued 101 to 120.
func startOverloadedWorld(t *testing.T) (*testWorld, *testController) {
	w := newTestWorld(t, "host-1")
	controller := w.connectController()
	controller.assignTraces(1, 101)
	w.isOverloaded = true
	w.runFor(3 * fleetSamplePeriod)
	controller.assignTraces(101, 121)
	w.runFor(fleetSamplePeriod)
	w.expectRunningCount(100)
	return w, controller
}

func (w *testWorld) expectRunningCount(expected int) {
	w.t.Helper()
	if count := w.CountRunningTraces(); count != expected {
		w.t.Fatalf("%d traces are running, expected %d", count, expected)
	}
}

func TestQueuedTracesStartInOrderAfterAnOverload(t *testing.T) {
	w, _ := startOverloadedWorld(t)
	w.isOverloaded = false
	for range 10 {
		w.runFor(fleetSamplePeriod)
		for tag := range mark.Tag(120) {
			if isStarted := w.traces[tag+1].driver != nil; isStarted != (int(tag) < w.CountRunningTraces()) {
				t.Fatalf("trace %d has a driver: %t, with %d running; expected a start in order", tag+1, isStarted, w.CountRunningTraces())
			}
		}
	}
	w.expectRunningCount(120)
}

func TestQueuedTraceStartsWhenCancelledOrDue(t *testing.T) {
	w, controller := startOverloadedWorld(t)
	controller.send(&pb.ControllerMessage{
		Assignments: []*pb.Assignment{newTaggedAssignment(110, 2, &pb.TraceState{RequestedEnd: pb.EndCause_cancel_requested}, w.now)},
		Removals:    []*pb.Removal{{Tag: 111, IsReassigned: true}},
	})
	w.expectRunningCount(101)
	// The deadline is 300 s and the window 30 s.
	w.runFor(200 * time.Second)
	w.expectRunningCount(101)
	w.runFor(10 * time.Second)
	w.expectRunningCount(119)
}

// runSaturatedPeriods ends count periods in which q has started all that its limit allows, and a fifth of those traces have ended.
func runSaturatedPeriods(q *startQueue, count int, roundTrip time.Duration) {
	q.waitingCount.Store(1)
	for range count {
		q.hasCaughtUp, q.enteredCount = true, q.limit.count+q.limit.count/5
		q.endPeriod(roundTrip, q.limit.count)
	}
}

func TestLastingNetworkDelayIsNoCongestion(t *testing.T) {
	q := &startQueue{limit: runningLimit{count: 1000}}
	runSaturatedPeriods(q, 1, 10*time.Millisecond)
	if runSaturatedPeriods(q, baselinePeriodCount-1, time.Second); q.limit.count >= 500 {
		t.Errorf("limit = %d after a rise of the round trip, expected less than 500", q.limit.count)
	}
	if runSaturatedPeriods(q, 2*baselinePeriodCount, time.Second); q.limit.count <= 1000 {
		t.Errorf("limit = %d after a lasting delay, expected more than 1000", q.limit.count)
	}
}

// Each trace needs one unit of the collector's work, markingPeriodCount periods after its start.
func TestFloodKeepsTheCollectorBusyAndItsBacklogShort(t *testing.T) {
	const capacity, settlingCount, measuredCount = 300, 300, 300
	for _, markingPeriodCount := range []int{1, 4, 15} {
		q := &startQueue{limit: runningLimit{count: 2 * capacity * markingPeriodCount}}
		q.waitingCount.Store(1)
		startCounts, runningCount, backlogCount := make([]int, markingPeriodCount), 0, 0
		endedSum, backlogSum := 0, 0
		for period := range settlingCount + measuredCount {
			slot := &startCounts[period%markingPeriodCount]
			endedCount := min(capacity, backlogCount+*slot)
			backlogCount, runningCount = backlogCount+*slot-endedCount, runningCount-endedCount
			*slot = max(0, q.limit.count-runningCount)
			runningCount, q.enteredCount = runningCount+*slot, q.enteredCount+*slot
			q.hasCaughtUp = fleetSamplePeriod*time.Duration(backlogCount)/capacity < maxQueueingDelay
			if q.endPeriod(0, runningCount); period >= settlingCount {
				endedSum, backlogSum = endedSum+endedCount, backlogSum+backlogCount
			}
		}
		if 100*endedSum < 90*capacity*measuredCount || backlogSum > 2*capacity*measuredCount {
			t.Errorf("marking for %d periods: %d traces end and %d wait in a mean period, expected at least 90%% of %d and at most twice that",
				markingPeriodCount, endedSum/measuredCount, backlogSum/measuredCount, capacity)
		}
	}
}

func TestOverloadedControllersDoNotCauseOneChangeOfThePrimaryAfterAnother(t *testing.T) {
	const tickInterval, subscriptionTime = 200 * time.Millisecond, 3 * time.Second
	w := newTestWorld(t)
	primary, other, changeCount := w.connectController(), w.connectController(), 0
	// A controller sends nothing for subscriptionTime after it has become the primary.
	for endTime := w.now + time.Minute; w.now < endTime; w.runFor(tickInterval) {
		if w.now >= w.controllers.switchTime+subscriptionTime {
			primary.sendTick(false)
		}
		if other.sendTick(false); primary.isClosed {
			primary, other, changeCount = other, w.connectController(), changeCount+1
		}
	}
	if changeCount > 1+maxBackoffCount {
		t.Errorf("the primary changed %d times, expected at most %d", changeCount, 1+maxBackoffCount)
	}
	primary.sendTick(false)
	w.runFor(maxPrimarySilence)
	if other.sendTick(false); !primary.isClosed {
		t.Errorf("a settled primary is kept after a silence of %s", maxPrimarySilence)
	}
}

func TestSlowCommitsLowerTheLimitAndAnOutageOfTheStoreKeepsIt(t *testing.T) {
	q := &startQueue{limit: runningLimit{count: 1000}}
	runPeriods := func(latency time.Duration) {
		for range 5 {
			if q.commits.isAwaited = true; latency > 0 {
				q.commits.noteAnswer(latency)
			}
			runSaturatedPeriods(q, 1, 0)
		}
	}
	runPeriods(10 * time.Millisecond)
	previousCount := q.limit.count
	if runPeriods(0); q.limit.count != previousCount {
		t.Errorf("limit = %d after periods without an answer, expected %d", q.limit.count, previousCount)
	}
	if runPeriods(2 * maxCommitDelay); q.limit.count >= previousCount {
		t.Errorf("limit = %d after slow commits, expected less than %d", q.limit.count, previousCount)
	}
}
