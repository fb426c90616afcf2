package verdict_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// matchUncounted ends the sample, in which 360 more packets matched that no flow counter includes.
func matchUncounted(s *script, unmarkableCount uint64) *pb.SamplerStatus {
	const count = 360
	closeTime, sampler := s.endWindow()
	sampler.WindowUsed = int64(closeTime - second/2)
	sampler.MatchedCount, sampler.SampleMatches = sampler.GetMatchedCount()+count, &pb.MatchCounts{MatchedCount: sampler.GetMatchedCount() + count, UnmarkableCount: unmarkableCount}
	s.finish(s.b, s.c)
	return sampler
}

// loseAtB loses packetCount unmarked packets inside b.
func loseAtB(s *script, packetCount uint64) {
	s.count(packetCount, s.a)
	s.b.flowCounts[pb.EventKind_arrive] += packetCount
}

func TestNoLossNeedsCoverage(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		write          func(s *script)
	}{
		{"packets that could have been marked", "no_loss delivered=40", func(s *script) {
			s.deliver(40)
			matchUncounted(s, 0)
		}},
		{"packets that could be neither marked nor counted", "inconclusive sample_incomplete a delivered=40", func(s *script) {
			s.deliver(40)
			matchUncounted(s, 360)
		}},
		{"packets that could not be marked, and were counted at delivery", "no_loss delivered=40", func(s *script) {
			s.deliver(20)
			s.count(360, s.a, s.b, s.c)
			s.deliver(20)
			matchUncounted(s, 360)
		}},
		{"an agent that does not count unmarkable packets", "inconclusive sample_incomplete a delivered=40", func(s *script) {
			s.deliver(40)
			sampler := matchUncounted(s, 0)
			sampler.SampleMatches, sampler.TailMatches = nil, nil
		}},
		{"a burst that a hop dropped, which has not been read since", "inconclusive sample_incomplete b delivered=1", func(s *script) {
			s.deliver(1)
			loseAtB(s, 78)
			closeTime, _ := s.endWindow()
			s.b.issueWatermark(closeTime + 20*millisecond)
			s.finish(s.c)
		}},
		{"a burst that only the path's counts miss", "inconclusive sample_incomplete  delivered=1", func(s *script) {
			s.deliver(1)
			s.b.issueWatermark(2 * second)
			s.count(78, s.a)
			s.endWindow()
			s.a.issueWatermark(30 * second).Samplers[0] = s.reports[len(s.reports)-2].batch.GetWatermark().GetSamplers()[0]
			s.b.evidence.CurrentEpoch++
			s.finish(s.c)
		}},
		{"loss in a hop before one that duplicates every packet", "inconclusive sample_incomplete b delivered=40", func(s *script) {
			for index := range 40 {
				if index == 10 {
					loseAtB(s, 10)
				}
				packetID := s.mark(s.a, s.b, s.c)
				s.c.logAt(s.c.computeTime(packetID), packetID, s.c.makeEvent(pb.EventKind_leave))
			}
			s.finish(s.a, s.b, s.c)
		}},
		{"a detour between two marks", "inconclusive sample_incomplete b delivered=40", func(s *script) {
			s.deliver(10)
			loseAtB(s, 10)
			s.c.flowCounts[pb.EventKind_leave] += 10
			s.deliver(30)
			s.finish(s.a, s.b, s.c)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newCountedScript(0)
			test.write(s)
			s.checkInAnyOrder(t, test.expected)
		})
	}
}

func TestTwoMissingPacketsWithholdNoLossFromFormat6On(t *testing.T) {
	s := newCountedScript(20)
	s.deliver(10)
	loseAtB(s, 2)
	s.deliver(30)
	s.finish(s.a, s.b, s.c)
	evidence := s.buildEvidence(t, s.reports)
	if result := verdict.Decide(evidence); result.GetReason() != pb.InconclusiveReason_unsampled_loss {
		t.Errorf("outcome = %s with reason %s, expected unsampled_loss for 2 missing packets", result.GetOutcome(), result.GetReason())
	}
	evidence.FormatVersion = 5
	result := verdict.Decide(evidence)
	if step := explain.FormatNextStep(&pb.Trace{Verdict: result}); result.GetOutcome() != pb.Outcome_no_loss || !strings.HasPrefix(step, "Look first at b,") || strings.Contains(step, "guests") {
		t.Errorf("outcome = %s with next_step %q, expected no_loss and a step that names b and not the guests", result.GetOutcome(), step)
	}
}

func TestCountsThatOmitTheEndsOfALossySampleArePartial(t *testing.T) {
	s := newCountedScript(9)
	for index := range 40 {
		if index%8 == 3 {
			s.mark(s.a, s.b, s.c)
		} else {
			s.mark(s.a)
		}
	}
	s.finish(s.a, s.b, s.c)
	if counts := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetFlowCounts(); counts.GetCoverage() != pb.CountCoverage_counts_partial {
		t.Errorf("flow_counts = %v of a sample of 391 packets, expected counts_partial", counts)
	}
}
