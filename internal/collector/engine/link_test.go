package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestFailedDialWakesOnlyTheTracesThatMadeARequest(t *testing.T) {
	w := newTestWorld(t)
	l := w.openLink("host-1")
	var drivers []*driver
	for tag := range mark.Tag(10) {
		drivers = append(drivers, &driver{engine: w.Engine, tag: tag, tracer: &tracer.Tracer{}})
		l.enqueue(drivers[tag], &pb.CollectorMessage{})
	}
	failDial := func() {
		l.failure = errors.New("connection refused")
		l.reportFailure()
	}
	failDial()
	for _, d := range drivers {
		l.enqueue(d, &pb.CollectorMessage{})
		failDial()
	}
	for _, d := range drivers {
		if len(d.events) != 2 {
			t.Errorf("trace %d was told of %d failures, expected 2, one for each of its requests", d.tag, len(d.events))
		}
	}
}

func TestSlowAgentIsReportedAndKeepsItsConnection(t *testing.T) {
	const delay = 25 * time.Second
	for name, slowDown := range map[string]func(*testAgent, time.Duration){
		"slow answers":   func(agent *testAgent, endTime time.Duration) { agent.stallEnd = endTime },
		"slow handshake": func(agent *testAgent, endTime time.Duration) { agent.handshakeEnd = endTime },
	} {
		w := newTestWorld(t, "host-1")
		agent, controller := w.agents["host-1"], w.connectController()
		agent.isAcknowledging = true
		slowDown(agent, w.now+delay)
		controller.assign(1, nil)
		w.runFor(delay - time.Second)
		if failed := controller.getLastFailure(); time.Duration(failed.GetFirstAttemptAge()) < delay-3*time.Second || time.Duration(failed.GetLastFailureAge()) > 2*DialTimeout {
			t.Errorf("%s: the reported failure is %v, expected one that has lasted from the first attempt until now", name, failed)
		}
		w.runFor(5 * time.Second)
		if failed := controller.getLastFailure(); failed != nil || agent.dialCount != 1 || agent.closeCount != 0 {
			t.Errorf("%s: %d dials, %d closed connections and the failure %v, expected 1, 0 and none", name, agent.dialCount, agent.closeCount, failed)
		}
	}
}

func TestAcknowledgedConnectionIsReplacedAfterALongSilence(t *testing.T) {
	w := newTestWorld(t, "host-1")
	agent := w.agents["host-1"]
	agent.isAcknowledging, agent.droppedCount = true, 1000
	w.connectController().assign(1, nil)
	if w.runFor(maxSilenceTime + 3*minAnswerTimeout); agent.dialCount != 2 {
		t.Errorf("dialCount = %d, expected 2", agent.dialCount)
	}
}
