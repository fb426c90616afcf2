package tracer_test

import (
	"slices"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The counter of a silent link starts the ring of s3, which takes the marks that precede its claim for unmarked packets.
func TestLateClaimOfAnEqualMarkShowsNoStripping(t *testing.T) {
	n := newCompactNetwork(t, true)
	n.hasEqualPairs, n.plan.MarksPerSecond = true, 100
	n.dropsClaims = func(s *chainSwitch) bool { return s.id == "s3" && n.now < 12*time.Second }
	n.switches[2].dropsPacket = func() bool { return n.packetCount%8 == 0 }
	n.run()
	if uncertainties := n.verdict.GetDirections()[0].GetUncertainties(); slices.ContainsFunc(uncertainties, func(uncertainty *pb.Uncertainty) bool {
		return uncertainty.GetReason() == pb.InconclusiveReason_mark_lost
	}) {
		t.Errorf("uncertainties = %v, expected no mark_lost", uncertainties)
	}
}

// s3 confirms its claim only after the verdict, and its visits can join only the leaves of s2.
func TestTakeoverAttachesTheRecordsOfALateClaim(t *testing.T) {
	const claimTime = 100 * time.Second
	n := newCompactNetwork(t, true)
	n.plan.HintSwitchIds, n.plan.Deadline.Seconds = nil, 80
	n.dropsClaims = func(s *chainSwitch) bool { return s.id == "s3" && n.now < claimTime }
	n.AfterFunc(claimTime-time.Second, n.startTracer)
	n.run()
	if expectedCount := 2 * 3 * n.markCount; n.verdictTime > claimTime || n.lateCount != expectedCount {
		t.Errorf("%d late records after a verdict at %s, expected the %d of s3 to s5", n.lateCount, n.verdictTime, expectedCount)
	}
}
