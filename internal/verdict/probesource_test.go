package verdict_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLossOfProbesIsNamedOnlyForAConfirmedSource(t *testing.T) {
	for _, test := range []struct {
		isLookedUp        bool
		tenantPacketCount uint64
		reason            pb.DropReason
		expected          pb.Outcome
	}{
		{true, 0, pb.DropReason_spoof_check, pb.Outcome_inconclusive},
		{true, 1, pb.DropReason_spoof_check, pb.Outcome_dropped},
		{false, 0, pb.DropReason_spoof_check, pb.Outcome_dropped},
		{true, 0, pb.DropReason_no_route, pb.Outcome_inconclusive},
		{true, 1, pb.DropReason_no_route, pb.Outcome_dropped},
		{false, 0, pb.DropReason_no_route, pb.Outcome_dropped},
	} {
		s := newScript()
		s.armAll()
		s.a.discard(s.mark(), &pb.Drop{Reason: test.reason})
		s.finish(s.a)
		stored := s.buildEvidence(t, s.reports)
		stored.Probe, stored.Origins[0].IsLookedUp = true, test.isLookedUp
		stored.Hops[0].Samplers = append(stored.Hops[0].Samplers, &pb.SamplerStatus{SamplerId: fact.ComputeTenantCounterID(0), MatchedCount: test.tenantPacketCount})
		if outcome := verdict.Decide(stored).GetOutcome(); outcome != test.expected {
			t.Errorf("%+v gives %s", test, outcome)
		}
	}
}

func TestProbesFromAStaleSourceWithoutASpoofCheckNameNoSite(t *testing.T) {
	// The inventory has the source address at a's VM, which no longer has it. That VM's own rule refuses the probes.
	s := newScript()
	s.armAll()
	s.a.discard(s.mark(), denial)
	s.finish(s.a)
	stored := s.buildEvidence(t, s.reports)
	stored.Probe, stored.Origins[0].IsLookedUp = true, true
	if outcome := verdict.Decide(stored).GetOutcome(); outcome != pb.Outcome_inconclusive {
		t.Errorf("outcome = %s, expected inconclusive", outcome)
	}
}

func TestDeliveredProbesGiveNoLossOnlyForAConfirmedSource(t *testing.T) {
	for isLookedUp, expected := range map[bool]pb.Outcome{false: pb.Outcome_no_loss, true: pb.Outcome_inconclusive} {
		s := newScript()
		s.armAll()
		s.mark(s.a, s.b, s.c)
		s.finish(s.a, s.b, s.c)
		stored := s.buildEvidence(t, s.reports)
		stored.Probe, stored.Origins[0].IsLookedUp = true, isLookedUp
		if outcome := verdict.Decide(stored).GetOutcome(); outcome != expected {
			t.Errorf("isLookedUp %t: outcome = %s, expected %s", isLookedUp, outcome, expected)
		}
	}
}
