package verdict_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestFewMarksAfterManyDiscoveryPacketsAreNoSample(t *testing.T) {
	for sampleCount, expected := range map[int]pb.Outcome{5: pb.Outcome_inconclusive, 10: pb.Outcome_no_loss} {
		s := newScript()
		s.isCounted, s.discoveryCount = true, 50
		s.armAll()
		for range s.discoveryCount {
			s.mark(s.a, s.c)
		}
		s.deliver(sampleCount)
		s.finish(s.a, s.b, s.c)
		if result := verdict.Decide(s.buildEvidence(t, s.reports)); result.GetOutcome() != expected {
			t.Errorf("sampleCount %d: outcome = %s with the cause {%v}, expected %s", sampleCount, result.GetOutcome(), result.GetDirections()[0].GetCause(), expected)
		}
	}
}
