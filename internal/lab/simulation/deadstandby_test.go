package simulation

import (
	"fmt"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLinkIsNamedBesideAStandbyThatIsDown(t *testing.T) {
	getOutcome := func(seed int, fault string) pb.Outcome {
		result, _ := runScript(t, fmt.Sprintf("settings seed=%d arm_ahead\nflow packets_per_second=50\n", seed)+
			" stage switch_ids=a\n stage switch_ids=b standby_id=standby\n stage switch_ids=c\n"+defaultTraceLine+
			"tracer-fault kind=partition switches=standby id=dead\nnetwork-fault id=link "+fault)
		return result.GetOutcome()
	}
	for seed := range 5 {
		if outcome := getOutcome(seed, "kind=exhaust_queue switch_id=b queue=receive probability=0.3"); outcome != pb.Outcome_dropped {
			t.Errorf("seed %d: an overflowing receiver gives %s, expected dropped", seed, outcome)
		}
	}
	outcome := getOutcome(1, "kind=drop switch_id=a on_link")
	expectedfailure.Run(t, "a dead link gives the evidence of a takeover by the silent switch", func(t testing.TB) {
		if outcome != pb.Outcome_dropped {
			t.Errorf("a dead link gives %s, expected dropped", outcome)
		}
	})
}

const silentTakeoverFaults = "tracer-fault kind=partition switches=standby id=dead\n" +
	"network-fault id=move switch_id=a on_link kind=takeover next_hop=b receiver=standby start=9s end=11s\n"

func TestBriefTakeoverByASilentStandbyNamesNoLink(t *testing.T) {
	expectNoFailures(t, "settings arm_ahead\nflow to_outside packets_per_second=50\n stage switch_ids=a\n stage switch_ids=b standby_id=standby\n"+
		forwardTraceLine+silentTakeoverFaults, 1, 5)
}

func TestBriefTakeoverByASilentRouterIsNoCountedLoss(t *testing.T) {
	schedule := parseSchedule(t, "settings seed=1 arm_ahead\nflow packets_per_second=50\n stage switch_ids=a\n stage switch_ids=b standby_id=standby\n stage switch_ids=c\n"+
		defaultTraceLine+silentTakeoverFaults)
	expectedfailure.Run(t, "the packets that the standby forwarded are missing on the link to the old router", func(t testing.TB) {
		if failures := Run(schedule).Failures; len(failures) > 0 {
			t.Errorf("failures = %v, expected none", failures)
		}
	})
}
