package verdict_test

import (
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestProbesNameNoLinkToASwitchThatMayDiscardTheirHeader(t *testing.T) {
	for name, test := range map[string]struct {
		switchID, expected string
	}{
		"no switch":    {"", "dropped before_hop:b:unknown=10 delivered=10"},
		"the sender":   {"a", "dropped before_hop:b:unknown=10 delivered=10"},
		"the receiver": {"b", "inconclusive hop_not_armed b delivered=10 unproven=10"},
		"a standby":    {"c", "inconclusive hop_not_armed c delivered=10 unproven=10"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			s.isCounted, s.b.next = true, ""
			s.armAll()
			for range 10 {
				s.mark(s.a)
				s.mark(s.a, s.b)
			}
			s.finish(s.a, s.b, s.c)
			stored := s.buildEvidence(t, s.reports)
			stored.Probe = true
			for _, hop := range stored.GetHops() {
				hop.FailoverGroupMask, hop.MayDiscardProbes = 1, hop.GetSwitchId() == test.switchID
			}
			for _, stepGroup := range stored.GetTrails() {
				stepGroup.GetSteps()[len(stepGroup.GetSteps())-1].MarkCheck = pb.MarkCheck_nothing_arrived
			}
			if actual := describe(stored); actual != test.expected {
				t.Errorf("verdict = %q, expected %q", actual, test.expected)
			}
		})
	}
}
