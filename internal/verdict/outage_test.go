package verdict_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestOutageIsCitedOnlyIfItCutTheSampleShort(t *testing.T) {
	installing := &pb.SamplerStatus{State: pb.SamplerState_sampler_installing}
	stopped := &pb.SamplerStatus{State: pb.SamplerState_sampler_stopped, WindowUsed: int64(second), MarkedCount: 1, MatchedCount: 1}
	for name, test := range map[string]struct {
		sampler *pb.SamplerStatus
		// The evidence is closed at 60 s.
		outageEnd time.Duration
		endCause  pb.EndCause
		expected  pb.InconclusiveReason
	}{
		"a sampler that had time to open": {installing, 5 * second, pb.EndCause_deadline_reached, pb.InconclusiveReason_hop_not_armed},
		"a sampler that had none":         {installing, 55 * second, pb.EndCause_deadline_reached, pb.InconclusiveReason_tracer_unavailable},
		"a sample that ran out of time":   {stopped, 5 * second, pb.EndCause_deadline_reached, pb.InconclusiveReason_tracer_unavailable},
		"a sample that ended early":       {stopped, 5 * second, pb.EndCause_path_unobservable, pb.InconclusiveReason_sample_incomplete},
	} {
		s := newScript()
		s.armAll()
		if s.grantedCount = test.sampler.GetMarkedCount(); s.grantedCount > 0 {
			s.mark(s.a, s.b, s.c)
		}
		s.outages = []*pb.Interval{{Start: int64(test.outageEnd - 3*second), End: int64(test.outageEnd)}}
		s.a.issueWatermark(30 * second).Samplers = []*pb.SamplerStatus{test.sampler}
		s.finish(s.b, s.c)
		stored := s.buildEvidence(t, s.reports)
		if stored.EndCause = test.endCause; verdict.Decide(stored).GetReason() != test.expected {
			t.Errorf("%s: verdict = %q, expected %s", name, describe(stored), test.expected)
		}
	}
}

func TestOutageDoesNotExcuseAFirstHopThatStaysUnreachable(t *testing.T) {
	for name, test := range map[string]struct {
		// The evidence is closed at 60 s, when an outage from 57 s has ended.
		duration time.Duration
		isLocal  bool
		expected pb.InconclusiveReason
	}{
		"a minute":                    {time.Minute, false, pb.InconclusiveReason_hop_unreachable},
		"little more than the outage": {5 * second, false, pb.InconclusiveReason_tracer_unavailable},
		"the collector's own failure": {time.Minute, true, pb.InconclusiveReason_tracer_unavailable},
	} {
		s := newScript()
		s.grantedCount, s.outages = 0, []*pb.Interval{{Start: int64(57 * second), End: int64(60 * second)}}
		s.a.evidence.UnreachableDuration, s.a.evidence.IsCollectorFailure = int64(test.duration), test.isLocal
		if stored := s.buildEvidence(t, s.reports); verdict.Decide(stored).GetReason() != test.expected {
			t.Errorf("%s: verdict = %q, expected %s", name, describe(stored), test.expected)
		}
	}
}

func TestSuccessiveOutagesDoNotExcuseAnUnreachableFirstHop(t *testing.T) {
	s := newScript()
	s.grantedCount, s.a.evidence.UnreachableDuration = 0, int64(20*second)
	for startTime := 40 * second; startTime < time.Minute; startTime += 5 * second {
		s.outages = append(s.outages, &pb.Interval{Start: int64(startTime + second/4), End: int64(startTime + 5*second)})
	}
	if stored := s.buildEvidence(t, s.reports); verdict.Decide(stored).GetReason() != pb.InconclusiveReason_hop_unreachable {
		t.Errorf("verdict = %q, expected hop_unreachable", describe(stored))
	}
}
