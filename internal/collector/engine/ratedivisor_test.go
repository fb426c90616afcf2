package engine

import (
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestDivisorOfASwitchSlowsItsTracesUntilItExpires(t *testing.T) {
	w := newTestWorld(t, "host-1")
	agent := w.agents["host-1"]
	agent.isAcknowledging, agent.statusDelay = true, time.Millisecond
	w.connectController().assign(1, nil)
	w.runFor(100 * time.Millisecond)
	agent.statuses = append(agent.statuses, &pb.HopStatus{MarkRateDivisor: 4})
	w.runFor(100 * time.Millisecond)
	slowedRate := agent.latestRequest.GetSamplers()[0].GetMarksPerSecond()
	w.runFor(divisorLifetime + 2*time.Second)
	if laterRate := agent.latestRequest.GetSamplers()[0].GetMarksPerSecond(); slowedRate != 2.5 || laterRate != 10 {
		t.Errorf("marks_per_second = %g and then %g, expected 2.5 and 10", slowedRate, laterRate)
	}
}
