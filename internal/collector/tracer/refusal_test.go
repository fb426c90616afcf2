package tracer_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func countLateRecords(update *pb.TraceUpdate) (recordCount int) {
	for _, late := range update.GetLateRecords() {
		recordCount += len(late.GetBatch().GetPacketIds())
	}
	return recordCount
}

func TestTraceEndsAfterRefusedWrites(t *testing.T) {
	for name, test := range map[string]struct {
		refusesWrite      func(*pb.TraceUpdate) bool
		expectedOutcome   pb.Outcome
		expectedLateCount int
	}{
		"second grant": {func(update *pb.TraceUpdate) bool { return len(update.GetState().GetGrants()) > 1 }, pb.Outcome_inconclusive, 0},
		"large writes": {func(update *pb.TraceUpdate) bool {
			return len(update.GetEvidence().GetTrails()) > 0 || countLateRecords(update) > 500
		}, pb.Outcome_inconclusive, 3600},
		"all writes": {func(*pb.TraceUpdate) bool { return true }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, true)
			n.refusesWrite = test.refusesWrite
			n.run()
			if n.verdict.GetOutcome() != test.expectedOutcome || n.lateCount < test.expectedLateCount || n.tracer.HasGivenUp() != (n.verdict == nil) {
				t.Errorf("verdict %q and %d late records, expected %s and at least %d", describe(n.verdict), n.lateCount, test.expectedOutcome, test.expectedLateCount)
			}
			if n.verdict != nil {
				n.check(verdict.Verify(n.verdict, n.evidence))
			}
		})
	}
}

func TestRefusedGrantIsNotReportedAsTheDeadline(t *testing.T) {
	n := newNetwork(t, true)
	n.refusesWrite = func(update *pb.TraceUpdate) bool { return len(update.GetState().GetGrants()) > 1 }
	n.run()
	if deadline := n.plan.GetDeadline().AsDuration(); n.verdict == nil || n.verdictTime > deadline/2 {
		t.Fatalf("verdict %v at %s, expected one long before the deadline of %s", n.verdict, n.verdictTime, deadline)
	}
	if cause := n.verdict.GetEndCause(); cause != pb.EndCause_write_refused {
		t.Errorf("end_cause = %s at %s, expected write_refused", cause, n.verdictTime)
	}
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
	if outcome := n.verdict.GetOutcome(); outcome != pb.Outcome_denied {
		t.Errorf("outcome = %s, expected denied", outcome)
	}
}

func hasFullEvidence(update *pb.TraceUpdate) bool {
	return update.GetVerdict() != nil && len(update.GetState().GetStoredRecords()) > 0
}

func TestProvenDenialSurvivesEvidenceThatIsAlwaysRefused(t *testing.T) {
	n := newNetwork(t, true)
	n.switches[5].denies, n.refusesWrite = true, hasFullEvidence
	if n.run(); n.verdict.GetOutcome() != pb.Outcome_denied || n.verdict.GetEndCause() != pb.EndCause_write_refused || n.lateCount == 0 {
		t.Fatalf("verdict %q with end_cause %s and %d late records, expected denied, write_refused and some", describe(n.verdict), n.verdict.GetEndCause(), n.lateCount)
	}
	n.check(verdict.Verify(n.verdict, n.evidence))
}

func TestNoLossSurvivesEvidenceThatIsAlwaysRefused(t *testing.T) {
	n := newNetwork(t, true)
	n.refusesWrite = hasFullEvidence
	n.run()
	n.check(verdict.Verify(n.verdict, n.evidence))
	expectedfailure.Run(t, "a verdict without a logged drop is inconclusive if the store never accepts its evidence", func(t testing.TB) {
		if outcome := n.verdict.GetOutcome(); outcome != pb.Outcome_no_loss {
			t.Errorf("outcome = %s, expected no_loss", outcome)
		}
	})
}
