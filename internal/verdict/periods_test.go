package verdict_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestNoTrafficCoversOnlyATimeInWhichEveryEntryWasWatched(t *testing.T) {
	for _, test := range []struct {
		name        string
		isMigration bool
		// a watches from 1 s to firstEnd, and b from secondStart until its part of the window of 16 s is used.
		firstEnd, secondStart      time.Duration
		expectedReason             pb.InconclusiveReason
		expectedStart, expectedEnd time.Duration
	}{
		{"a gateway arms 3 s late", false, 17 * second, 4 * second, pb.InconclusiveReason_no_traffic, 4 * second, 17 * second},
		{"a gateway arms 12 s late", false, 17 * second, 13 * second, pb.InconclusiveReason_sample_incomplete, second, 29 * second},
		{"a migration is followed after 1 s", true, 5 * second, 6 * second, pb.InconclusiveReason_no_traffic, 6 * second, 18 * second},
		{"a migration is followed after 6 s", true, 5 * second, 11 * second, pb.InconclusiveReason_sample_incomplete, second, 23 * second},
	} {
		const window = 16 * second
		s := newScript()
		s.grantedCount = 0
		s.armAll()
		watch := func(h *scriptHop, originIndex uint64, state pb.SamplerState, start, end time.Duration) {
			h.issueWatermark(time.Minute).Samplers = []*pb.SamplerStatus{{
				SamplerId: originIndex, State: state, WindowUsed: int64(end - start), OpenTime: new(h.toHopTime(start)), CloseTime: new(h.toHopTime(end)),
			}}
		}
		firstState, secondWindow := pb.SamplerState_sampler_window_ended, window
		if test.isMigration {
			firstState, secondWindow = pb.SamplerState_sampler_port_removed, window-(test.firstEnd-second)
		}
		watch(s.a, 0, firstState, second, test.firstEnd)
		watch(s.b, 1, pb.SamplerState_sampler_window_ended, test.secondStart, test.secondStart+secondWindow)
		stored := s.buildEvidence(t, s.reports)
		stored.Window, stored.SubmitTime, stored.Origins = int64(window), 0, append(stored.Origins, proto.CloneOf(stored.Origins[0]))
		stored.Origins[1].SwitchId = "b"
		forward := verdict.Decide(stored).GetDirections()[0]
		start, end := forward.GetSamplePeriod().GetStart().AsDuration().Round(second), forward.GetSamplePeriod().GetEnd().AsDuration().Round(second)
		if reason := forward.GetCause().GetReason(); reason != test.expectedReason || start != test.expectedStart || end != test.expectedEnd {
			t.Errorf("%s: %s from %s to %s, expected %s from %s to %s", test.name, reason, start, end, test.expectedReason, test.expectedStart, test.expectedEnd)
		}
	}
}

func TestCountedLossIsDatedFromTheMarkBeforeIt(t *testing.T) {
	s := newCountedScript(1000)
	for packetID := range 5 {
		if s.mark(); packetID == 3 {
			s.count(100, s.a)
		}
		for _, h := range []*scriptHop{s.a, s.b, s.c} {
			for _, kind := range []pb.EventKind{pb.EventKind_arrive, pb.EventKind_leave} {
				h.logAt(time.Duration(1+5*packetID)*second, packetID, h.makeEvent(kind))
			}
		}
	}
	s.finish(s.a, s.b, s.c)
	timeline := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetTimeline()
	index := slices.IndexFunc(timeline, func(period *pb.TimelinePeriod) bool { return period.GetFlowMissingCount() == 100 })
	if index < 0 || timeline[index].GetPeriod().GetStart().AsDuration().Round(second) != 11*second || timeline[index].GetPeriod().GetEnd().AsDuration() < 16*second {
		t.Errorf("timeline = %v, expected 100 missing packets in a period from the mark of 11 s to that of 16 s", timeline)
	}
}
