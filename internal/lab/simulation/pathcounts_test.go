package simulation

import (
	"fmt"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLatePacketsAreNotCountedAsMissing(t *testing.T) {
	countMissing := func(fault string) (missingCount, lostOrLateCount uint64) {
		for seed := 1; seed <= 40; seed++ {
			result, _ := runScript(t, fmt.Sprintf("settings seed=%d arm_ahead\nflow packets_per_second=100\n%s", seed, twoHosts)+
				"trace tag=1 submit_time=6s packet_cap=30 marks_per_second=30\n"+fault)
			counts := result.GetDirections()[0].GetFlowCounts()
			missingCount, lostOrLateCount = missingCount+counts.GetMissingCount(), lostOrLateCount+counts.GetLostOrLateCount()
		}
		return missingCount, lostOrLateCount
	}
	if missingCount, lostOrLateCount := countMissing(""); missingCount+lostOrLateCount != 0 {
		t.Fatalf("missing_count sums to %d and lost_or_late_count to %d without a fault, expected 0", missingCount, lostOrLateCount)
	}
	missingCount, lostOrLateCount := countMissing("network-fault kind=delay switch_id=a id=delay on_link flows=1 probability=0.02 delay=700ms")
	if missingCount != 0 || lostOrLateCount == 0 {
		t.Errorf("missing_count sums to %d and lost_or_late_count to %d on a link that only delays packets, expected 0 and more", missingCount, lostOrLateCount)
	}
}

// On real processes a stall can end the window before the last mark, so only virtual time can require this.
func TestSpreadCapIsReachedWithCompleteCounts(t *testing.T) {
	for seed := 1; seed <= 10; seed++ {
		result, _ := runScript(t, fmt.Sprintf("settings seed=%d arm_ahead\nflow packets_per_second=100\n%s", seed, twoHosts)+
			"trace tag=1 submit_time=6s packet_cap=30 marks_per_second=3 window=10s\n")
		if forward := result.GetDirections()[0]; forward.GetMarkedCount() != 30 || forward.GetFlowCounts().GetCoverage() != pb.CountCoverage_counts_complete {
			t.Errorf("seed %d: marked_count = %d and flow_counts = %v, expected 30 and counts_complete", seed, forward.GetMarkedCount(), forward.GetFlowCounts())
		}
	}
}
