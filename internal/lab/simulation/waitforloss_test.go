package simulation

import (
	"fmt"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestWaitForLossKeepsMarksForLaterOutages(t *testing.T) {
	text := "settings seed=1 arm_ahead\nflow packets_per_second=50 reply\n  stage switch_ids=a\n  stage switch_ids=b\n  stage switch_ids=c\n" +
		"trace tag=1 submit_time=6s packet_cap=300 marks_per_second=30 window=3m deadline=4m trace_replies wait_for_loss\n"
	for index := range 17 {
		text += fmt.Sprintf("network-fault kind=drop switch_id=b id=outage-%d flows=1 start=%d.3s end=%d.8s\n", index, 15+10*index, 15+10*index)
	}
	schedule, namedCount := parseSchedule(t, text), 0
	const seedCount = 20
	for seed := range uint64(seedCount) {
		schedule.Seed = seed
		outcome := Run(schedule.clone())
		if len(outcome.Failures) > 0 {
			t.Fatalf("seed %d: %v", seed, outcome.Failures)
		}
		namedCount += countIf(outcome.History.Traces[0].Final.GetVerdict().GetOutcome() == pb.Outcome_dropped)
	}
	// 50 marks that are spread over the window meet an outage of 5% of the time with a probability of 92%.
	if namedCount < 3*seedCount/4 {
		t.Errorf("%d of %d traces name the hop, expected three quarters", namedCount, seedCount)
	}
}
