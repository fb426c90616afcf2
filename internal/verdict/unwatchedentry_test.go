package verdict_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The connection can also enter at d, as after a migration or a failover of its gateway. Its last packet at a comes at 4.9 s.
func TestUnwatchedOriginWithholdsNoLossIfTheConnectionMayHaveMovedThere(t *testing.T) {
	for closeTime, expected := range map[time.Duration]string{5 * second: "no_loss delivered=40", 20 * second: "inconclusive hop_unreachable d delivered=40"} {
		s := newScript()
		s.armAll()
		s.hints = []*pb.HopEvidence{{SwitchId: "d", State: pb.ArmState_unreachable}}
		for range 40 {
			s.mark(s.a, s.b, s.c)
		}
		sampler := s.a.issueWatermark(30 * second).Samplers[0]
		sampler.State, sampler.WindowUsed, sampler.MatchedCount = pb.SamplerState_sampler_window_ended, int64(closeTime-second), 40
		sampler.OpenTime, sampler.CloseTime = new(s.a.toHopTime(second)), new(s.a.toHopTime(closeTime))
		sampler.SampleMatches, sampler.TailMatches = &pb.MatchCounts{MatchedCount: 40}, &pb.MatchCounts{}
		s.finish(s.b, s.c)
		stored := s.buildEvidence(t, s.reports)
		stored.Origins = append(stored.Origins, proto.CloneOf(stored.Origins[0]))
		stored.Origins[1].SwitchId = "d"
		if actual := describe(stored); actual != expected {
			t.Errorf("with a window until %s: verdict = %q, expected %q", closeTime, actual, expected)
		}
	}
}
