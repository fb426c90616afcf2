package engine

import (
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestTracesWaitForSocketsAndTakeThoseOfIdleConnections(t *testing.T) {
	const maxSocketCount, traceCount = 100, 150
	f := newTestFleet(t, traceCount, 1)
	f.config.MaxSocketCount = maxSocketCount
	for index := range traceCount {
		f.addAgent(formatDeadID(index))
	}
	f.traceSwitches(0, traceCount)
	f.runFor(time.Minute)
	runningCount := f.CountRunningTraces()
	if f.socketCount != runningCount || runningCount < maxSocketCount/2 || runningCount >= maxSocketCount {
		t.Fatalf("%d traces run with %d sockets, expected one each and %d to %d", runningCount, f.socketCount, maxSocketCount/2, maxSocketCount-1)
	}
	for index := range runningCount {
		f.links[formatDeadID(index)].isRecurring = true
		f.controller.send(&pb.ControllerMessage{Removals: []*pb.Removal{{Tag: uint64(index + 1), IsReassigned: true}}})
	}
	f.runFor(recurringTimeout / 2)
	if f.expectRunningCount(traceCount - runningCount); f.socketCount != traceCount-runningCount {
		t.Errorf("%d sockets are open, expected %d", f.socketCount, traceCount-runningCount)
	}
}

func TestNoDialExceedsTheLimitOfSockets(t *testing.T) {
	w := newTestWorld(t, "host-1", "host-2")
	w.config.MaxSocketCount = 1
	w.connectController().assign(1, &pb.TraceState{SwitchIds: []string{"host-2"}})
	if w.runFor(10 * time.Second); w.dialCount != 1 || w.socketCount != 1 || len(w.reachability.failures) > 0 {
		t.Errorf("%d dials, %d sockets and the failed switches %v, expected 1, 1 and none", w.dialCount, w.socketCount, w.reachability.failures)
	}
}
