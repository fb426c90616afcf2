package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/controller/ownership"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newAwaitedLink returns a world with a connection to host-1, on which a running trace waits and sends nothing.
func newAwaitedLink(t *testing.T, sendsHeartbeats bool) (*testWorld, *testAgent, *testController) {
	w := newTestWorld(t, "host-1")
	agent, controller := w.agents["host-1"], w.connectController()
	agent.sendsHeartbeats, agent.isAcknowledging = sendsHeartbeats, true
	controller.assign(1, nil)
	w.runFor(100 * time.Millisecond)
	w.loop.setTimer(w.traces[testTag].driver.timer, tracer.Never)
	agent.messageCount = 0
	return w, agent, controller
}

func TestQuietConnectionIsProbedOnlyWithoutHeartbeats(t *testing.T) {
	for sendsHeartbeats, expectedCount := range map[bool]int{true: 0, false: 11} {
		w, agent, controller := newAwaitedLink(t, sendsHeartbeats)
		if w.runFor(time.Minute - time.Second); agent.messageCount != expectedCount || controller.getLastFailure() != nil {
			t.Errorf("heartbeats %t: %d probes and the failure %v, expected %d and none", sendsHeartbeats, agent.messageCount, controller.getLastFailure(), expectedCount)
		}
	}
}

func TestFrozenSwitchIsReportedInTimeForItsListing(t *testing.T) {
	// A controller lists the switch up to 3.5 s after the report, and within 15 s.
	const maxReportDelay = 11500 * time.Millisecond
	w, agent, controller := newAwaitedLink(t, true)
	w.runFor(2 * heartbeatInterval)
	agent.stallEnd = tracer.Never
	if w.runFor(agent.sendTime + maxReportDelay - w.now); controller.getLastFailure() == nil {
		t.Errorf("no failure was reported %s after the last heartbeat", maxReportDelay)
	}
}

func TestHeartbeatsDoNotHideLostRequests(t *testing.T) {
	w, agent, controller := newAwaitedLink(t, true)
	agent.droppedCount = 1000
	w.traces[testTag].driver.wake()
	if w.runFor(10 * time.Second); controller.getLastFailure() == nil {
		t.Error("no failure was reported for a switch that sends heartbeats and answers no request")
	}
}

// testFleet is a collector with the health of a controller, and two zones of which zone-a is dead at first.
type testFleet struct {
	*testWorld
	controller *testController
	health     *ownership.SwitchHealth
}

func newTestFleet(t *testing.T, deadCount int, ownerCount uint32) *testFleet {
	f := &testFleet{testWorld: newTestWorld(t, "live"), health: ownership.NewSwitchHealth(time.Minute)}
	f.directory = &pb.AgentDirectory{Addresses: map[string]string{"live": "a"}, Zones: map[string]string{"live": "zone-b"}}
	for index := range deadCount {
		f.directory.Addresses[formatDeadID(index)], f.directory.Zones[formatDeadID(index)] = "a", "zone-a"
	}
	f.controller = f.connectController()
	f.controller.send(&pb.ControllerMessage{Tick: &pb.Tick{OwnerCount: ownerCount}})
	return f
}

func formatDeadID(index int) string { return fmt.Sprint("switch-", index) }

// traceSwitches starts a batch trace from each switch with an index from firstIndex up to endIndex.
func (f *testFleet) traceSwitches(firstIndex, endIndex int) {
	for index := firstIndex; index < endIndex; index++ {
		f.controller.send(&pb.ControllerMessage{Assignments: []*pb.Assignment{newChangedAssignment(uint64(index+1), 1, nil, f.now, func(plan *pb.TracePlan) {
			plan.IsBatch, plan.Origins[0].SwitchId = true, formatDeadID(index)
		})}})
	}
}

func (f *testFleet) runSeconds(count int) {
	for range count {
		f.runFor(time.Second)
		for _, report := range f.controller.reports {
			f.health.AddReport(f.now, "collector", report.GetSwitches())
		}
		f.controller.reports = nil
		f.controller.send(&pb.ControllerMessage{Outages: f.health.ShareOutages(f.now, []string{"collector"}).GetList("collector")})
	}
}

func TestDialsOfDeadSwitchesAndOfTheirReturnStayWithinTheCollectorsShare(t *testing.T) {
	const deadCount, ownerCount, maxRate = 1500, 10, maxRedialRate / 10
	f := newTestFleet(t, deadCount, ownerCount)
	f.traceSwitches(0, deadCount)
	f.runSeconds(5)
	for second := range 30 {
		if second == 10 {
			for index := range deadCount {
				f.addAgent(formatDeadID(index))
			}
		}
		f.dialCount = 0
		if f.runSeconds(1); f.dialCount > maxRate+5 {
			t.Fatalf("second %d: %d dials, expected at most about %d", second, f.dialCount, maxRate)
		}
	}
	if failedCount := len(f.reachability.failures); failedCount > 0 {
		t.Errorf("%d switches still count as failed 20 s after their return", failedCount)
	}
}

func TestSwitchOfADeadZoneIsDownAtItsFirstFailure(t *testing.T) {
	const zoneSize = 400
	for name, test := range map[string]struct {
		liveCount      int
		isDownExpected bool
	}{"dead zone": {0, true}, "dead rack in a zone without other traces": {zoneSize - 40, false}} {
		f := newTestFleet(t, zoneSize, 1)
		for index := range test.liveCount {
			f.addAgent(formatDeadID(zoneSize - 1 - index))
		}
		f.traceSwitches(0, 20)
		f.runSeconds(30)
		f.traceSwitches(20, 21)
		f.runSeconds(5)
		if _, isDown := f.GetOutage(formatDeadID(20)); isDown {
			t.Errorf("%s: a switch is down after 35 s", name)
		}
		f.runSeconds(35)
		f.traceSwitches(21, 22)
		f.runSeconds(5)
		if duration, isDown := f.GetOutage(formatDeadID(21)); isDown != test.isDownExpected || duration > 5*time.Second {
			t.Errorf("%s: outage = %s, %t; expected at most the 5 s that were observed, and %t", name, duration, isDown, test.isDownExpected)
		}
		f.addAgent(formatDeadID(0))
		f.runSeconds(5)
		if _, isDown := f.GetOutage(formatDeadID(21)); isDown {
			t.Errorf("%s: a switch is down after 10 s, although its zone answers", name)
		}
	}
}

func TestSwitchOfAReturnedZoneIsDownOnlyAfterANewFailure(t *testing.T) {
	f := newTestFleet(t, 20, 1)
	f.traceSwitches(0, 20)
	f.runSeconds(65)
	if _, isDown := f.GetOutage(formatDeadID(1)); !isDown {
		t.Fatal("a switch is not down after 65 s")
	}
	f.reachability.noteAnswer(formatDeadID(0))
	if duration, isDown := f.GetOutage(formatDeadID(1)); isDown || duration != 0 {
		t.Errorf("outage = %s, %t after another switch of the zone has answered, expected none", duration, isDown)
	}
	f.runFor(DialTimeout)
	f.reachability.failures[formatDeadID(1)].lastTime = f.now
	if f.reachability.mayHaveReturned(formatDeadID(1)) {
		t.Error("mayHaveReturned = true after a new failure")
	}
}

// newReturnedSwitch returns a fleet without zones whose dead switches are down and dialled every 20 s. The one that has failed
// last has returned, and its next dial is at the end of the queue.
func newReturnedSwitch(t *testing.T) (f *testFleet, switchID string) {
	const deadCount, ownerCount = 200, 100
	f = newTestFleet(t, deadCount, ownerCount)
	clear(f.directory.Zones)
	f.traceSwitches(0, deadCount)
	f.runSeconds(100)
	switchID = formatDeadID(0)
	for candidateID, failure := range f.reachability.failures {
		if failure.lastTime > f.reachability.failures[switchID].lastTime {
			switchID = candidateID
		}
	}
	f.addAgent(switchID)
	f.runSeconds(1)
	f.reachability.probe(switchID)
	f.runSeconds(1)
	if _, isDown := f.GetOutage(switchID); !isDown || !f.links[switchID].awaitsRedial {
		t.Fatalf("isDown = %t and awaitsRedial = %t, expected both", isDown, f.links[switchID].awaitsRedial)
	}
	return f, switchID
}

// traceFrom starts traceCount traces from switchID, with tags from firstAddedTag on.
func (f *testFleet) traceFrom(switchID string, traceCount int, isBatch bool) {
	for tag := range uint64(traceCount) {
		f.controller.send(&pb.ControllerMessage{Assignments: []*pb.Assignment{newChangedAssignment(firstAddedTag+tag, 1, nil, f.now, func(plan *pb.TracePlan) {
			plan.IsBatch, plan.Origins[0].SwitchId = isBatch, switchID
		})}})
	}
}

const firstAddedTag = 10000

func TestSwitchWithoutAZoneIsDownForATraceOnlyAfterAnAttempt(t *testing.T) {
	f, switchID := newReturnedSwitch(t)
	f.traceFrom(switchID, 1, true)
	f.runSeconds(25)
	if pending := f.traces[firstAddedTag].driver.pending; pending != nil && pending.update.GetVerdict() != nil {
		t.Errorf("verdict = %v, expected none for a switch that has returned", pending.update.GetVerdict())
	}
	if f.agents[switchID].dialCount == 0 {
		t.Error("the switch was not dialled")
	}
}

func TestQueuedDialIsPromotedByAnInteractiveTraceOrByManyTraces(t *testing.T) {
	for isBatch, traceCount := range map[bool]int{false: 1, true: minPriorityDriverCount} {
		f, switchID := newReturnedSwitch(t)
		f.traceFrom(switchID, traceCount, isBatch)
		if f.runSeconds(1); f.agents[switchID].dialCount != 1 {
			t.Errorf("%d traces, batch %t: %d dials within 1 s, expected 1", traceCount, isBatch, f.agents[switchID].dialCount)
		}
	}
}
