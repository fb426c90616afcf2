package tracer_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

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

func TestLostBatchOfABacklogIsResentBeforeTheVerdictIsDue(t *testing.T) {
	for _, test := range []struct{ holdEnd, cancelTime time.Duration }{
		{80 * time.Second, time.Hour}, {91 * time.Second, time.Hour}, {97 * time.Second, time.Hour}, {80 * time.Second, 81 * time.Second},
	} {
		n := newNetwork(t, true)
		n.plan.PacketCap, n.plan.MarksPerSecond, n.plan.Deadline = 1100, 20, durationpb.New(100*time.Second)
		n.holdEnd = test.holdEnd
		n.AfterFunc(20*time.Second, func() { n.switches[5].denies = true })
		n.AfterFunc(test.cancelTime, n.cancel)
		hasDropped := false
		n.dropsBatch = func(s *chainSwitch, batch *pb.RecordBatch) bool {
			isDropped := !hasDropped && s.id == "s5" && len(batch.GetPacketIds()) > 0
			hasDropped = hasDropped || isDropped
			return isDropped
		}
		n.run()
		if unprovenCount := n.verdict.GetDirections()[0].GetUnprovenCount(); unprovenCount > 0 || !hasDropped {
			t.Errorf("%+v: %d packets are unproven after %s, expected 0", test, unprovenCount, n.verdictTime)
		}
	}
}
