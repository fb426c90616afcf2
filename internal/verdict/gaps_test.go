package verdict_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestVerdictTellsTheKindOfAGapFromFormat5On(t *testing.T) {
	for expected, gap := range map[string]*pb.Gap{
		proof.DiscardedRecordsDetail: {}, proof.UnobservedPathDetail: {IsUnobserved: true}, proof.UnknownOutcomeDetail: {IsUnobserved: true, LacksOnlyOutcomes: true},
	} {
		s := newCountedScript(0)
		s.deliver(10)
		s.b.arrive(s.mark(s.a))
		gap.FirstSequence, gap.RecordCount, gap.FirstTime, gap.LastTime = s.b.nextSequence, 1, s.b.toHopTime(second), s.b.toHopTime(20*second)
		s.b.send(&pb.RecordBatch{Gaps: []*pb.Gap{gap}})
		s.b.nextSequence++
		s.finish(s.a, s.b, s.c)
		stored := s.buildEvidence(t, s.reports)
		if cause := verdict.Decide(stored).GetDirections()[0].GetCause(); cause.GetDetail() != expected {
			t.Errorf("the cause is {%v}, expected the detail %q", cause, expected)
		}
		stored.FormatVersion = 4
		if decided := verdict.Decide(stored); decided.GetFormatVersion() != 0 || decided.GetDirections()[0].GetCause().GetDetail() != "" {
			t.Errorf("the verdict of format 4 is {%v}, expected neither a format_version nor a detail", decided)
		}
	}
}

func TestVerdictHasWhatTheFirstHopCannotDo(t *testing.T) {
	s := newCountedScript(0)
	s.deliver(10)
	s.finish(s.b, s.c)
	sampler := s.a.issueWatermark(30 * second).GetSamplers()[0]
	sampler.CanProbe, sampler.DatapathUnmarkableCount = true, 7
	if result := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0]; !result.GetCanProbe() || result.GetUnmarkableCount() != 7 {
		t.Errorf("can_probe is %t and unmarkable_count %d, expected true and 7", result.GetCanProbe(), result.GetUnmarkableCount())
	}
	sampler.CanProbe, sampler.State = false, pb.SamplerState_sampler_unsupported
	if result := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0]; result.GetCanProbe() || !result.GetCause().GetIsUnsupported() {
		t.Errorf("can_probe is %t and the cause {%v}, expected false and is_unsupported", result.GetCanProbe(), result.GetCause())
	}
}
