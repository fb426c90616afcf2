package engine

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// assignBatchTraces is assignTraces for the class batch.
func (c *testController) assignBatchTraces(firstTag, endTag uint64) {
	for tag := firstTag; tag < endTag; tag++ {
		c.send(&pb.ControllerMessage{Assignments: []*pb.Assignment{newChangedAssignment(tag, 1, nil, c.world.now, func(plan *pb.TracePlan) { plan.IsBatch = true })}})
	}
}

func TestInteractiveTraceStartsAheadOfQueuedBatchTraces(t *testing.T) {
	w := newTestWorld(t, "host-1")
	controller := w.connectController()
	controller.assignBatchTraces(1, 101)
	w.isOverloaded = true
	w.runFor(3 * fleetSamplePeriod)
	controller.assignBatchTraces(101, 121)
	w.runFor(time.Second)
	controller.assignTraces(121, 131)
	w.expectRunningCount(110)
	if count, age := w.MeasureQueue(); count != 20 || age != time.Second || w.traces[121].driver == nil {
		t.Errorf("%d traces are queued, the first for %s; expected the 20 batch traces, for 1 s", count, age)
	}
}

func TestNewCollectorStartsABacklogGradually(t *testing.T) {
	const backlogCount = 3 * minIdleLimit
	for isOverloaded, expectedCount := range map[bool]int{true: minIdleLimit, false: backlogCount} {
		w := newTestWorld(t, "host-1")
		w.runFor(time.Millisecond)
		w.connectController().assignTraces(1, backlogCount+1)
		w.expectRunningCount(minIdleLimit)
		w.isOverloaded, w.startQueue.hasCaughtUp = isOverloaded, false
		w.runFor(3 * fleetSamplePeriod)
		w.expectRunningCount(expectedCount)
	}
}

func TestInteractiveTraceIsAdvancedAndSentBeforeAFlood(t *testing.T) {
	const floodCount = 1000
	w := newTestWorld(t, "host-1")
	agent, controller := w.agents["host-1"], w.connectController()
	agent.statusDelay = time.Hour
	controller.assignTraces(floodCount+2, floodCount+3)
	w.runFor(100 * time.Millisecond)
	// Each advance of a tracer takes a millisecond, and is the only passing of time.
	var elapsed atomic.Int64
	w.config.NoteProgress = func() { elapsed.Add(int64(time.Millisecond)) }
	w.config.Now = func() time.Duration { return w.now + time.Duration(elapsed.Load()) }
	agent.statuses = nil
	controller.assignBatchTraces(1, floodCount+1)
	controller.assignTraces(floodCount+1, floodCount+2)
	hasMoreWork := w.RunIteration(false)
	sentCount := len(agent.statuses)
	if w.RunIteration(false); len(agent.statuses) != sentCount {
		t.Errorf("the second iteration sent %d requests of batch traces, expected them to wait", len(agent.statuses)-sentCount)
	}
	if len(agent.statuses) == 0 || len(agent.statuses) > floodCount/2 || mark.Tag(agent.statuses[0].GetTag()) != floodCount+1 || !hasMoreWork {
		t.Errorf("the first iteration sent %d requests, expected that of the interactive trace first and few others", len(agent.statuses))
	}
	// The node iterates without a pause while there is more work.
	for iterationCount := 0; iterationCount < floodCount && hasMoreWork; iterationCount++ {
		hasMoreWork = w.RunIteration(false)
	}
	// The agent has answered none, so the last requests wait for the window.
	w.runFor(time.Second)
	requestedTags := map[uint64]bool{}
	for _, status := range agent.statuses {
		requestedTags[status.GetTag()] = true
	}
	for tag := range w.links["host-1"].queue.replaceable {
		requestedTags[tag] = true
	}
	if len(agent.statuses) <= floodCount/2 || len(requestedTags) <= floodCount {
		t.Errorf("%d requests were sent in the end, and %d traces have made one; expected most, and over %d", len(agent.statuses), len(requestedTags), floodCount)
	}
	sentTags := map[uint64]bool{}
	agent.statusDelay = 100 * time.Millisecond
	for range 100 {
		for _, status := range agent.statuses {
			sentTags[status.GetTag()] = true
		}
		w.runFor(agent.statusDelay / 2)
	}
	if len(sentTags) <= floodCount {
		t.Errorf("the requests of %d traces were sent once the agent answered, expected over %d", len(sentTags), floodCount)
	}
}

func TestExpectedStartWaitFollowsTheRateOfStarts(t *testing.T) {
	w := newTestWorld(t, "host-1")
	controller := w.connectController()
	controller.assignBatchTraces(1, 101)
	w.isOverloaded = true
	w.runFor(3 * fleetSamplePeriod)
	if wait := w.EstimateStartWait(); wait != 0 {
		t.Errorf("wait without a queue = %s, expected 0", wait)
	}
	controller.assignBatchTraces(101, 201)
	if w.runFor(2 * fleetSamplePeriod); w.EstimateStartWait() != maxAgeFactor*2*fleetSamplePeriod {
		t.Errorf("wait without starts = %s, expected maxAgeFactor times the age", w.EstimateStartWait())
	}
	for range ratePeriodCount {
		w.startQueue.startedCount = 50
		w.startQueue.measureStartInterval()
	}
	if wait := w.EstimateStartWait(); wait != 2*fleetSamplePeriod {
		t.Errorf("wait for 100 traces at 50 a period = %s, expected two periods", wait)
	}
}
