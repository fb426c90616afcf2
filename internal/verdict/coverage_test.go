package verdict_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The hops have no flow counters, so only the marks speak for the flow.
func TestNoLossNeedsASampleThatStandsForItsPeriod(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		markCount      int
		// pausedIDCount is the length of the pause in the middle of the sample, in intervals of the rate limit.
		pausedIDCount  int
		displacedCount uint32
	}{
		{"no pause", "no_loss delivered=40", 40, 0, 0},
		{"a pause whose loss 40 marks could miss", "no_loss delivered=40", 40, 6, 0},
		{"a pause whose loss they could not", "inconclusive sample_incomplete a delivered=40", 40, 10, 0},
		{"the short pause among 10 marks", "no_loss delivered=10", 10, 6, 0},
		{"half of the marks displaced", "no_loss delivered=40", 40, 0, 40},
		{"most marks displaced", "inconclusive sample_incomplete a delivered=40", 40, 0, 60},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScript()
			s.armAll()
			s.grantedCount = uint32(test.markCount)
			for packetID := range test.markCount {
				markTime := s.a.computeTime(packetID)
				if packetID >= test.markCount/2 {
					markTime = s.a.computeTime(packetID + test.pausedIDCount)
				}
				for _, h := range []*scriptHop{s.a, s.b, s.c} {
					h.logAt(markTime, packetID, h.makeEvent(pb.EventKind_arrive))
					h.logAt(markTime, packetID, h.makeEvent(pb.EventKind_leave))
				}
			}
			s.packetCount = test.markCount
			sampler := s.a.issueWatermark(30 * second).Samplers[0]
			sampler.WindowUsed, sampler.DisplacedCount = int64(time.Duration(test.markCount)*100*millisecond), test.displacedCount
			if test.displacedCount > 0 {
				sampler.State = pb.SamplerState_sampler_window_ended
			}
			s.finish(s.b, s.c)
			s.checkInAnyOrder(t, test.expected)
		})
	}
}

// This test and the next are of format 3. From format 4 on, package evidence assigns the deliveries to the origins.
func TestNoRepliesAreClaimedOnlyOfAWildcardThatIsWatchedWhole(t *testing.T) {
	for destinationPort, expected := range map[uint16]pb.InconclusiveReason{
		0: pb.InconclusiveReason_no_traffic, testTuple.SourcePort: pb.InconclusiveReason_sample_incomplete,
	} {
		s := newScript()
		s.armAll()
		s.grantedCount = 10
		for range s.grantedCount {
			s.mark(s.a, s.b, s.c)
		}
		s.finish(s.a, s.b)
		s.c.issueWatermark(30 * second).Samplers = []*pb.SamplerStatus{{
			SamplerId: 1, State: pb.SamplerState_sampler_window_ended, WindowUsed: int64(5 * second),
			OpenTime: new(s.c.toHopTime(1050 * millisecond)), CloseTime: new(s.c.toHopTime(6050 * millisecond)),
		}}
		stored := s.buildEvidence(t, s.reports)
		stored.FormatVersion = 3
		requests, replies := testTuple.Selector(), testTuple.Reverse().Selector()
		requests.SourcePort, replies.DestinationPort = 0, destinationPort
		stored.Origins[0].Selector = requests.Proto()
		stored.Origins = append(stored.Origins, &pb.Origin{Direction: pb.Direction_reply, SwitchId: "c", Port: "vm/eth0", Selector: replies.Proto()})
		if actual := verdict.Decide(stored).GetDirections()[1].GetCause().GetReason(); actual != expected {
			t.Errorf("with destination port %d the replies have the reason %s, expected %s", destinationPort, actual, expected)
		}
	}
}

// Each run of a repeated ping has a new identifier, and has ended before the origin of its replies opens.
func TestNoRepliesAreClaimedOnlyOfAPingWithOneIdentifier(t *testing.T) {
	for originCount, expected := range map[uint32]pb.InconclusiveReason{1: pb.InconclusiveReason_no_traffic, 2: pb.InconclusiveReason_sample_incomplete} {
		s := newScript()
		s.armAll()
		s.grantedCount = 10
		for range s.grantedCount {
			s.mark(s.a, s.b, s.c)
		}
		s.finish(s.a, s.b)
		watermark := s.c.issueWatermark(30 * second)
		for index := range originCount {
			watermark.Samplers = append(watermark.Samplers, &pb.SamplerStatus{
				SamplerId: uint64(index + 1), State: pb.SamplerState_sampler_window_ended, WindowUsed: int64(5 * second),
				OpenTime: new(s.c.toHopTime(1050 * millisecond)), CloseTime: new(s.c.toHopTime(6050 * millisecond)),
			})
		}
		stored := s.buildEvidence(t, s.reports)
		stored.FormatVersion = 3
		for index := range originCount {
			stored.Origins = append(stored.Origins, &pb.Origin{
				Direction: pb.Direction_reply, SwitchId: "c", Port: "vm/eth0", Selector: testTuple.Reverse().Selector().Proto(), EchoIdentifier: index + 1,
			})
		}
		if actual := verdict.Decide(stored).GetDirections()[1].GetCause().GetReason(); actual != expected {
			t.Errorf("with %d echo identifiers the replies have the reason %s, expected %s", originCount, actual, expected)
		}
	}
}
