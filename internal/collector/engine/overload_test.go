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

func TestLastingNetworkDelayIsNoCongestion(t *testing.T) {
	var q startQueue
	q.initialize()
	q.interactiveLimit.count, q.interactiveLimit.step = 1000, minLimitStep
	q.waitingCount.Store(1)
	endPeriods := func(count int, roundTrip time.Duration) {
		for range count {
			q.hasCaughtUp = true
			q.endPeriod(roundTrip, q.interactiveLimit.count)
		}
	}
	endPeriods(1, 10*time.Millisecond)
	if endPeriods(baselinePeriodCount-1, time.Second); q.interactiveLimit.count >= 500 {
		t.Errorf("limit = %d after a rise of the round trip, expected less than 500", q.interactiveLimit.count)
	}
	if endPeriods(2*baselinePeriodCount, time.Second); q.interactiveLimit.count <= 1000 {
		t.Errorf("limit = %d after a lasting delay, expected more than 1000", q.interactiveLimit.count)
	}
}
