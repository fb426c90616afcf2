package tracer_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// countSubscribes runs a healthy trace, and returns the subscriptions that each switch was sent.
func countSubscribes(n *network) map[string]int {
	counts := map[string]int{}
	n.plan.HintSwitchIds = nil
	n.observeActions = func(actions tracer.Actions) {
		for _, request := range actions.Requests {
			counts[request.SwitchID] += len(request.Message.GetSubscribes())
		}
	}
	n.run()
	return counts
}

func TestCompactMarkCostsAHealthyTraceOneRequestAtEachEnd(t *testing.T) {
	expectedCounts := countSubscribes(newNetwork(t, true))
	expectedCounts["s0"]++
	expectedCounts["s5"]++
	for switchID, count := range countSubscribes(newCompactNetwork(t, true)) {
		if count > expectedCounts[switchID] {
			t.Errorf("%s got %d subscriptions, expected at most %d", switchID, count, expectedCounts[switchID])
		}
	}
}

func TestLaterLossOnACompactLinkEndsTheTraceEarly(t *testing.T) {
	for name, alterStatus := range map[string]func(*chainSwitch, *pb.HopStatus){
		"scheduled statuses":       nil,
		"agents without schedules": func(_ *chainSwitch, status *pb.HopStatus) { status.AcceptsStatusTimes = false },
		"scheduled statuses are lost": func(s *chainSwitch, status *pb.HopStatus) {
			if s.id == "s5" && status.GetHasDelivered() && status.GetReplyTime() > status.GetReceiveTime()+int64(100*time.Millisecond) {
				status.DriverId = 0
			}
		},
	} {
		n := newCompactNetwork(t, true)
		n.alterStatus, n.plan.HintSwitchIds = alterStatus, nil
		n.switches[2].dropsPacket = func() bool { return n.now > 6*time.Second && n.packetCount%7 == 0 }
		if n.run(); n.verdict.GetOutcome() != pb.Outcome_dropped || n.verdictTime > 21*time.Second {
			t.Errorf("%s: outcome = %s at %s, expected dropped within 21s", name, n.verdict.GetOutcome(), n.verdictTime)
		}
	}
}
