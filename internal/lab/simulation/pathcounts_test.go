package simulation

import (
	"fmt"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLatePacketsAreNotCountedAsMissing(t *testing.T) {
	countMissing := func(fault string) (missingCount uint64) {
		for seed := 1; seed <= 40; seed++ {
			result, _ := runScript(t, fmt.Sprintf("settings seed=%d arm_ahead\nflow packets_per_second=100\n%s", seed, twoHosts)+
				"trace tag=1 submit_time=6s packet_cap=30 marks_per_second=30\n"+fault)
			missingCount += result.GetDirections()[0].GetFlowCounts().GetMissingCount()
		}
		return missingCount
	}
	if missingCount := countMissing(""); missingCount != 0 {
		t.Fatalf("missing_count sums to %d without a fault, expected 0", missingCount)
	}
	missingCount := countMissing("network-fault kind=delay switch_id=a id=delay on_link flows=1 probability=0.02 delay=700ms")
	expectedfailure.Run(t, "missing_count includes late packets that the last mark overtook", func(t testing.TB) {
		if missingCount != 0 {
			t.Errorf("missing_count sums to %d on a link that only delays packets, expected 0", missingCount)
		}
	})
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
