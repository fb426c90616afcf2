package tracer_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The times are virtual. Without batching, each reading of the link and each report of a standby causes an analysis.
func TestReportsOfALossyLinkAreAnalyzedTogether(t *testing.T) {
	for name, test := range map[string]struct {
		lossShare        float64
		maxAnalysisCount int
	}{"dead link": {1, 9}, "lossy link": {0.3, 10}, "slightly lossy link": {0.03, 15}} {
		t.Run(name, func(t *testing.T) {
			n, random := newNetwork(t, true), rand.New(rand.NewPCG(1, 2))
			group := &pb.FailoverGroup{SwitchIds: []string{"s3"}}
			for n.standbyCount = 0; n.standbyCount < 4; n.standbyCount++ {
				group.SwitchIds = append(group.SwitchIds, n.addSwitch(true).id)
			}
			n.plan.HintSwitchIds, n.plan.FailoverGroups = append(n.plan.HintSwitchIds, group.SwitchIds...), []*pb.FailoverGroup{group}
			n.switches[2].dropsPacket = func() bool { return random.Float64() < test.lossShare }
			n.run()
			if actual := describe(n.verdict); actual != "dropped before_hop s3" || len(n.analysisTimes) > test.maxAnalysisCount {
				t.Errorf("verdict = %q after %d analyses at %v, expected the link to s3 after at most %d", actual, len(n.analysisTimes), n.analysisTimes, test.maxAnalysisCount)
			}
		})
	}
}

func TestSummaryIsRepeatedOnlyIfTheInventoryContradictsIt(t *testing.T) {
	for owner, isConfirmed := range map[pb.AddressOwner]bool{pb.AddressOwner_owned_by_port: true, pb.AddressOwner_owned_by_other_nic: false} {
		n := newNetwork(t, true)
		n.plan.Destinations, n.addressOwner = nil, owner
		n.run()
		if isHealthy := describe(n.verdict) == "no_loss"; isHealthy != isConfirmed {
			t.Errorf("%s: verdict = %q, expected no_loss only at the owner's port", owner, describe(n.verdict))
		}
		if isFirstSummary := n.evidence.GetCloseTime() == int64(n.analysisTimes[0]); isFirstSummary != isConfirmed {
			t.Errorf("%s: analyses at %v and evidence of %d ns, expected that of the first only at the owner's port", owner, n.analysisTimes, n.evidence.GetCloseTime())
		}
	}
}

func TestHealthyTraceNeedsFewAdvances(t *testing.T) {
	n, idleCount := newNetwork(t, true), 0
	var awaitedCounts []int
	n.observeActions = func(actions tracer.Actions) {
		if n.now > 10*time.Second && n.now < 20*time.Second && actions.WakeTime <= n.now+time.Second {
			idleCount++
		}
		if actions.AwaitedBatchCount > 0 && n.now < actions.DeferralEnd {
			awaitedCounts = append(awaitedCounts, actions.AwaitedBatchCount)
		}
	}
	if n.run(); idleCount > 0 || !slices.Equal(awaitedCounts, []int{6, 5, 4, 3, 2, 1}) {
		t.Errorf("%d wake times within a second while marking, and awaited batch counts %v, expected none, and one for each hop's last batch", idleCount, awaitedCounts)
	}
}
