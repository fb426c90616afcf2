package engine

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newCancelledState() *pb.TraceState {
	return &pb.TraceState{RequestedEnd: pb.EndCause_cancel_requested}
}

func TestAgeIsTrueAfterAPauseOfTheCollector(t *testing.T) {
	w := newTestWorld(t)
	controller := w.connectController()
	sendTime, submitTime := w.now+time.Second, w.now-2*time.Hour
	w.now += 40 * time.Second // The message waits in the socket.
	state := &pb.TraceState{Grants: []*pb.Grant{{Epoch: 1, PacketIds: &pb.Range{Count: 10}}}}
	controller.send(&pb.ControllerMessage{SendTime: int64(sendTime + controllerOffset), Assignments: []*pb.Assignment{newAssignment(2, state, submitTime)}})
	if actual := w.traces[testTag].submitTime; actual != submitTime {
		t.Errorf("the trace has age %s, expected %s", w.now-actual, w.now-submitTime)
	}
}

func TestUnansweredCommitMovesToTheNextController(t *testing.T) {
	for name, failPrimary := range map[string]func(w *testWorld, primary, other *testController){
		"closed": func(w *testWorld, primary, other *testController) {
			other.sendTick(false)
			w.CloseSession(primary.session)
		},
		"silent": func(w *testWorld, _, other *testController) {
			w.runFor(settlingTime)
			other.sendTick(false)
		},
	} {
		w := newTestWorld(t)
		primary, other := w.connectController(), w.connectController()
		primary.assign(3, newCancelledState())
		sent := primary.waitForCommit(time.Minute)
		failPrimary(w, primary, other)
		held := other.getRequest().GetTraces()
		if repeated := other.waitForCommit(0); !proto.Equal(repeated, sent) || len(held) != 1 || held[0].GetVersion() != 3 {
			t.Errorf("%s: the next controller was told of %v and sent %v, expected version 3 and %v", name, held, repeated, sent)
		}
		primary.send(&pb.ControllerMessage{Removals: []*pb.Removal{{Tag: testTag}}})
		if w.traces[testTag] == nil {
			t.Errorf("%s: a late message of the former primary was applied", name)
		}
	}
}

func TestPrimaryIsKeptOnASlowStoreAndLeftForThePreferredController(t *testing.T) {
	w := newTestWorld(t)
	primary, other := w.connectController(), w.connectController()
	for range 5 {
		w.runFor(900 * time.Millisecond)
		other.sendTick(false)
		w.runFor(100 * time.Millisecond)
		primary.sendTick(false)
	}
	for range preferredTickCount {
		if primary.isClosed || other.getRequest() != nil {
			t.Fatalf("the primary changed after %s", w.now-time.Hour)
		}
		w.runFor(250 * time.Millisecond)
		primary.sendTick(false)
		other.sendTick(true)
	}
	if !primary.isClosed || other.getRequest() == nil {
		t.Error("the collector has not moved to the preferred controller")
	}
}

func TestRestoredStateGetsANewTracer(t *testing.T) {
	reply := &pb.Origin{Direction: pb.Direction_reply, SwitchId: "host-2", Port: "q", Selector: &pb.Flow{Protocol: "udp", SourceAddress: "10.0.0.2", DestinationAddress: "10.0.0.1"}}
	for name, restoredVersion := range map[string]int64{"random version": 5<<32 + 1, "lower version": 1, "diverged history": 4} {
		w := newTestWorld(t)
		controller := w.connectController()
		controller.assign(3, &pb.TraceState{AddedOrigins: []*pb.Origin{reply}, RequestedEnd: pb.EndCause_cancel_requested})
		controller.waitForCommit(time.Minute)
		controller.assign(restoredVersion, &pb.TraceState{RequestedEnd: pb.EndCause_restored_from_backup})
		request, update := controller.waitForCommit(time.Minute), &pb.TraceUpdate{}
		if err := proto.Unmarshal(request.GetUpdate(), update); err != nil || request.GetExpectedVersion() != restoredVersion ||
			update.GetEvidence().GetEndCause() != pb.EndCause_restored_from_backup || len(update.GetState().GetAddedOrigins()) > 0 {
			t.Errorf("%s: the commit on version %d is %v, expected a verdict of the restored state", name, request.GetExpectedVersion(), update)
		}
	}
}

func TestTraceThatWasGivenUpIsTriedAgain(t *testing.T) {
	w := newTestWorld(t)
	controller := w.connectController()
	controller.assign(1, newCancelledState())
	for refusalCount := 0; w.CountRunningTraces() > 0; refusalCount++ {
		if refusalCount > 100 {
			t.Fatalf("the tracer goes on after %d refusals", refusalCount)
		}
		controller.waitForCommit(time.Minute)
		controller.send(&pb.ControllerMessage{Refusals: []*pb.Refusal{{Tag: testTag, ExpectedVersion: 1}}})
		w.runFor(2 * refusedWriteDelay)
	}
	if controller.waitForCommit(restartDelay + time.Minute); w.CountRunningTraces() != 1 {
		t.Errorf("%d traces run, expected 1", w.CountRunningTraces())
	}
}

func TestRemovedTraceLeavesNothingBehind(t *testing.T) {
	for _, isReassigned := range []bool{false, true} {
		w := newTestWorld(t, "host-1")
		controller := w.connectController()
		controller.assign(1, nil)
		w.runFor(time.Second)
		controller.send(&pb.ControllerMessage{Removals: []*pb.Removal{{Tag: testTag, IsReassigned: isReassigned}}})
		w.runFor(2 * linkIdleTimeout)
		if agent := w.agents["host-1"]; !w.IsIdle() || w.CountRunningTraces() != 0 || agent.dialCount != 1 || agent.closeCount != 1 {
			t.Errorf("reassigned %t: idle = %t with agent %+v, expected one closed connection", isReassigned, w.IsIdle(), agent)
		}
	}
}

func TestOnlyLastingSilenceBreaksAConnection(t *testing.T) {
	for _, test := range []struct {
		name            string
		droppedCount    int
		stall           time.Duration
		expectedToBreak bool
	}{
		{name: "two lost messages", droppedCount: 2},
		{name: "stall", stall: time.Second},
		{name: "two lost messages and a stall", droppedCount: 2, stall: 4 * time.Second},
		{name: "silence", droppedCount: 100, expectedToBreak: true},
	} {
		w := newTestWorld(t, "host-1")
		agent := w.agents["host-1"]
		agent.droppedCount, agent.stallEnd = test.droppedCount, w.now+test.stall
		w.connectController().assign(1, nil)
		if w.runFor(10 * time.Second); (agent.closeCount > 0) != test.expectedToBreak {
			t.Errorf("%s: agent = %+v, expected a broken connection: %t", test.name, agent, test.expectedToBreak)
		}
	}
}

func TestFailuresAreVerifiedOnlyWhileOtherSwitchesAnswer(t *testing.T) {
	w := newTestWorld(t)
	controller, standby := w.connectController(), w.connectController()
	controller.assign(1, &pb.TraceState{SwitchIds: []string{"host-1"}, PathSwitchIds: []string{"host-1"}})
	w.runFor(70 * time.Second)
	if failed := standby.getLastFailure(); failed.GetFirstAttemptAge() < 68e9 || failed.GetVerifiedDuration() != 0 || !slices.Equal(failed.GetWaitingTags(), []uint64{testTag}) {
		t.Errorf("with no switch reachable the report is %v, expected a waiting trace and 70 s, unverified", failed)
	}
	w.addAgent("host-3") // No trace uses it.
	w.runFor(70 * time.Second)
	if duration := time.Duration(standby.getLastFailure().GetVerifiedDuration()); duration < time.Minute || duration > 70*time.Second {
		t.Errorf("the verified duration is %s, expected a little under 70 s", duration)
	}
	controller.send(&pb.ControllerMessage{Removals: []*pb.Removal{{Tag: testTag, IsReassigned: true}}})
	w.runFor(30 * time.Second)
	if failed := standby.getLastFailure(); failed == nil || time.Duration(failed.GetLastFailureAge()) > 2*probeInterval || len(failed.GetWaitingTags()) > 0 {
		t.Errorf("without a trace the report is %v, expected a recent probe and no waiting trace", failed)
	}
	w.addAgent("host-1")
	w.runFor(10 * time.Second)
	if last := standby.reports[len(standby.reports)-1].GetSwitches(); len(last.GetFailed()) > 0 || len(last.GetReached()) != 1 || !w.IsIdle() {
		t.Errorf("after the switch's return the last report is %v and idle = %t, expected it as reached", last, w.IsIdle())
	}
}

func TestSharedOutageAppliesUntilTheSwitchAnswersOrTheListIsOld(t *testing.T) {
	w := newTestWorld(t, "host-1")
	controller := w.connectController()
	controller.send(&pb.ControllerMessage{Outages: &pb.OutageList{Outages: []*pb.SwitchOutage{
		{SwitchId: "host-1", Duration: 70e9, IsDown: true}, {SwitchId: "host-2", Duration: 70e9, IsDown: true},
	}}})
	controller.assign(1, nil)
	w.runFor(time.Second)
	if duration, isDown := w.GetOutage("host-2"); duration != 71*time.Second || !isDown {
		t.Errorf("outage = %s, %t, expected 71 s and down", duration, isDown)
	}
	if duration, isDown := w.GetOutage("host-1"); duration != 0 || isDown {
		t.Errorf("outage = %s, %t for a switch that answers, expected none", duration, isDown)
	}
	w.runFor(maxSharedAge)
	if duration, isDown := w.GetOutage("host-2"); duration != 0 || isDown {
		t.Errorf("outage = %s, %t from an old list, expected none", duration, isDown)
	}
}

func TestPanicOfATracerPausesOnlyItsTrace(t *testing.T) {
	w := newTestWorld(t)
	w.config.ContainsPanics = true
	controller := w.connectController()
	controller.assign(1, newCancelledState())
	w.traces[testTag].driver.queueEvent(func(time.Duration) { panic("violated invariant") })
	if w.runFor(time.Second); w.CountRunningTraces() != 0 {
		t.Errorf("%d traces run after the panic, expected 0", w.CountRunningTraces())
	}
	controller.waitForCommit(restartDelay + time.Minute)
}

func TestConnectionToARecurringSwitchStaysOpen(t *testing.T) {
	for interval, expectedDialCount := range map[time.Duration]int{10 * time.Second: 2, time.Minute: 5} {
		w := newTestWorld(t, "host-1")
		controller := w.connectController()
		for range 5 {
			controller.assign(1, nil)
			w.runFor(100 * time.Millisecond)
			controller.send(&pb.ControllerMessage{Removals: []*pb.Removal{{Tag: testTag, IsReassigned: true}}})
			w.runFor(interval)
		}
		if w.runFor(recurringTimeout); w.agents["host-1"].dialCount != expectedDialCount || !w.IsIdle() {
			t.Errorf("a trace each %s: %d dials and idle = %t, expected %d and true", interval, w.agents["host-1"].dialCount, w.IsIdle(), expectedDialCount)
		}
	}
}
