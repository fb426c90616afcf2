package tracer_test

import (
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestBacklogMakesNoHopUnreachable(t *testing.T) {
	n := newNetwork(t, true)
	n.backlogStart, n.backlogEnd = 5*time.Second, 25*time.Second
	n.AfterFunc(20*time.Second, n.cancel)
	n.run()
	for _, hop := range n.evidence.GetHops() {
		if hop.GetState() != pb.ArmState_armed {
			t.Errorf("%s is %s in the evidence, expected armed", hop.GetSwitchId(), hop.GetState())
		}
	}
	if n.verdictTime >= n.backlogEnd || len(n.evidence.GetHops()) != len(n.switches) {
		t.Errorf("%d hops in a verdict after %s, expected %d before %s", len(n.evidence.GetHops()), n.verdictTime, len(n.switches), n.backlogEnd)
	}
}

// Each hop's 2,200 records take two batches, of which the older arrives last.
func TestReorderedBacklogIsSentOnceAndJudgedAsAWhole(t *testing.T) {
	const packetCount = 1100
	n := newNetwork(t, true)
	n.plan.PacketCap, n.plan.MarksPerSecond = packetCount, 20
	n.holdEnd, n.reorderDelay = 80*time.Second, 2*time.Second
	n.switches[2].recordDelay = 1500 * time.Millisecond
	n.run()
	if expectedCount := 2 * packetCount * len(n.switches); n.receivedRecordCount != expectedCount || n.lateCount != 0 {
		t.Errorf("%d records were received and %d attached, expected %d and 0", n.receivedRecordCount, n.lateCount, expectedCount)
	}
	if actual, maxTime := describe(n.verdict), n.holdEnd+3600*time.Millisecond; actual != "no_loss" || n.verdictTime > maxTime {
		t.Errorf("verdict = %q after %s, expected no_loss within %s", actual, n.verdictTime, maxTime)
	}
}
