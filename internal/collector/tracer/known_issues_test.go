package tracer_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestRefusedGrantIsNotReportedAsTheDeadline(t *testing.T) {
	n := newNetwork(t, true)
	n.refusesWrite = func(update *pb.TraceUpdate) bool { return len(update.GetState().GetGrants()) > 1 }
	n.run()
	if deadline := n.plan.GetDeadline().AsDuration(); n.verdict == nil || n.verdictTime > deadline/2 {
		t.Fatalf("verdict %v at %s, expected one long before the deadline of %s", n.verdict, n.verdictTime, deadline)
	}
	expectedfailure.Run(t, "a trace that ends because the store refused a write says that it reached its deadline", func(t testing.TB) {
		if cause := n.verdict.GetEndCause(); cause == pb.EndCause_deadline_reached {
			t.Errorf("end_cause = %s at %s, expected another", cause, n.verdictTime)
		}
	})
}

func TestProvenDenialSurvivesOneRefusedVerdict(t *testing.T) {
	n, refusedOutcome := newNetwork(t, true), pb.Outcome(0)
	n.switches[5].denies = true
	n.refusesWrite = func(update *pb.TraceUpdate) bool {
		if update.GetVerdict() == nil || refusedOutcome != 0 {
			return false
		}
		refusedOutcome = update.GetVerdict().GetOutcome()
		return true
	}
	if n.run(); refusedOutcome != pb.Outcome_denied || n.verdict == nil {
		t.Fatalf("the refused outcome is %s and the stored verdict %v, expected denied and a verdict", refusedOutcome, n.verdict)
	}
	expectedfailure.Run(t, "a verdict that the store refuses is replaced by an inconclusive one", func(t testing.TB) {
		if outcome := n.verdict.GetOutcome(); outcome != pb.Outcome_denied {
			t.Errorf("outcome = %s, expected denied", outcome)
		}
	})
}
