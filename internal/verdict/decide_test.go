package verdict_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var denial = &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: "r-1"}

// loseOnLink delivers one packet, and loses the next, marked at 1.1 s, between a and b.
func loseOnLink(s *script) {
	s.isCounted = true
	s.mark(s.a, s.b, s.c)
	s.mark(s.a)
}

// countOnLink loses a packet at 1 s and another at 1.1 s between a and b, with nothing delivered, and reads counters
// that were armed at armTime.
func countOnLink(s *script, armTime time.Duration, sentCount, receivedCount uint64) (received *pb.CounterReading) {
	s.armAll()
	s.mark(s.a)
	s.mark(s.a)
	_, counterID := evidence.BuildCounter(&pb.Origin{Direction: pb.Direction_forward, Selector: testTuple.Selector().Proto()}, testTuple)
	s.a.issueWatermark(11 * second).Counters = []*pb.CounterReading{
		{Peer: "b", CounterId: counterID, Sent: true, ArmedSince: s.a.toHopTime(4 * second), ReadTime: s.a.toHopTime(11 * second), PacketCount: sentCount},
	}
	received = &pb.CounterReading{Peer: "a", CounterId: counterID, ArmedSince: s.b.toHopTime(armTime), ReadTime: s.b.toHopTime(10 * second), PacketCount: receivedCount}
	s.b.issueWatermark(armTime).Counters = []*pb.CounterReading{{Peer: "a", CounterId: counterID, ArmedSince: received.GetArmedSince(), ReadTime: received.GetArmedSince()}}
	s.b.issueWatermark(10 * second).Counters = []*pb.CounterReading{received}
	return received
}

// fragment sends a packet through a, and splits it in b. c delivers the first fragment.
func fragment(s *script) (laterArrive *pb.Event) {
	s.armAll()
	s.b.arrive(s.mark(s.a))
	for _, h := range []*scriptHop{s.b, s.c} {
		for _, kind := range []pb.EventKind{pb.EventKind_arrive, pb.EventKind_leave} {
			if event := h.makeEvent(kind); h == s.c || kind == pb.EventKind_leave {
				event.FragmentLength = 1000
				h.logAt(h.computeTime(0), 0, event)
			}
		}
	}
	leave, arrive := s.b.makeEvent(pb.EventKind_leave), s.c.makeEvent(pb.EventKind_arrive)
	leave.FragmentOffset, arrive.FragmentOffset = 1000, 1000
	s.b.logAt(s.b.computeTime(0), 0, leave)
	return arrive
}

// sendFirstFragment delivers a packet that reaches a as a first fragment.
func sendFirstFragment(s *script) {
	s.armAll()
	packetID := s.mark()
	for _, h := range []*scriptHop{s.a, s.b, s.c} {
		for _, kind := range []pb.EventKind{pb.EventKind_arrive, pb.EventKind_leave} {
			event := h.makeEvent(kind)
			event.FragmentLength = 1000
			h.logAt(h.computeTime(packetID), packetID, event)
		}
	}
}

var scriptTests = []struct {
	name, expected string
	write          func(s *script)
}{
	{"healthy", "no_loss delivered=2", func(s *script) {
		s.armAll()
		s.mark(s.a, s.b, s.c)
		s.mark(s.a, s.b, s.c)
		s.finish(s.a)
	}},
	{"granted IDs are unproven without the first hop's watermark", "inconclusive records_incomplete a delivered=1 unproven=99", func(s *script) {
		s.armAll()
		s.mark(s.a, s.b, s.c)
		s.finish(s.b, s.c)
	}},
	{"a stopped sample is no reassurance", "inconclusive sample_incomplete a delivered=1", func(s *script) {
		s.armAll()
		s.mark(s.a, s.b, s.c)
		s.a.issueWatermark(30 * second).Samplers[0].State = pb.SamplerState_sampler_stopped
	}},
	{"idle flow", "inconclusive no_traffic a", func(s *script) {
		s.armAll()
		s.endWindow()
	}},
	{"an idle flow whose first hop reports no stalls", "inconclusive sample_incomplete a", func(s *script) {
		s.armAll()
		s.a.issueWatermark(30 * second).Samplers[0].State = pb.SamplerState_sampler_window_ended
	}},
	{"an idle flow needs the first hop's watermark", "inconclusive records_incomplete a unproven=100", func(s *script) {
		s.armAll()
		s.a.evidence.Samplers = []*pb.SamplerStatus{{State: pb.SamplerState_sampler_window_ended}}
	}},
	{"an open sampler may have matched packets since its status", "inconclusive sample_incomplete a", func(s *script) {
		s.armAll()
		s.grantedCount = 0
		s.a.evidence.Samplers = []*pb.SamplerStatus{{State: pb.SamplerState_sampler_open, WindowUsed: int64(second)}}
	}},
	{"a hop that was armed just before the mark and then restarted", "inconclusive hop_restarted b delivered=1 unproven=1", func(s *script) {
		s.a.arm(0, 0)
		s.c.arm(0, 0)
		s.b.arm(0, 980*millisecond)
		s.b.arm(1050*millisecond, 1060*millisecond)
		s.mark(s.a)
		s.mark(s.a, s.b, s.c)
		s.finish(s.a, s.b, s.c)
	}},
	{"a restart may have lost the matched count", "inconclusive hop_restarted a", func(s *script) {
		s.armAll()
		s.grantedCount = 0
		s.a.arm(2*second, 3*second)
		s.a.issueWatermark(30 * second)
	}},
	{"an expired lease is no restart", "inconclusive records_incomplete b unproven=1", func(s *script) { rearmAfterLease(s, -second) }},
	{"a restart before an expired lease", "inconclusive hop_restarted b unproven=1", func(s *script) { rearmAfterLease(s, 5*second) }},
	{"a later sighting clears a hop that is unreachable", "no_loss delivered=1", func(s *script) {
		s.a.arm(0, 0)
		s.c.arm(0, 0)
		s.mark(s.a, s.c)
		s.finish(s.a)
	}},
	{"a dead hop is not blamed", "inconclusive hop_unreachable b unproven=1", func(s *script) {
		s.a.arm(0, 0)
		s.mark(s.a)
		s.finish(s.a)
	}},
	{"denial at the first hop", "denied at_hop:a:acl_deny=1", func(s *script) {
		s.armAll()
		s.a.discard(s.mark(), denial)
		s.finish(s.a)
	}},
	{"a denial needs the hop's watermark", "inconclusive records_incomplete b unproven=1", func(s *script) {
		s.armAll()
		s.b.issueWatermark(second / 2)
		s.b.discard(s.mark(s.a), denial)
		s.finish(s.a)
	}},
	{"a denial needs the hop's confirmation", "inconclusive hop_not_armed b unproven=1", func(s *script) {
		s.armAll()
		s.reports[1].status.State = pb.ArmState_arming
		s.b.discard(s.mark(s.a), denial)
		s.finish(s.a, s.b)
	}},
	{"a denial needs the hop's arrive", "inconclusive records_incomplete b unproven=1", func(s *script) {
		s.armAll()
		s.b.logAt(s.b.computeTime(0), s.mark(s.a), &pb.Event{Kind: pb.EventKind_error, Drop: denial})
		s.finish(s.a, s.b)
	}},
	{"silence at a hop needs its confirmation", "inconclusive hop_not_armed b unproven=1", func(s *script) {
		s.armAll()
		s.reports[1].status.State = pb.ArmState_arming
		s.b.arrive(s.mark(s.a))
		s.finish(s.a, s.b)
	}},
	{"loss on a link needs the sender's confirmation", "inconclusive hop_not_armed b delivered=2 unproven=1", func(s *script) {
		s.armAll()
		s.reports[1].status.State = pb.ArmState_arming
		s.mark(s.a, s.b, s.c)
		s.mark(s.a, s.b)
		s.mark(s.a, s.b, s.c)
		s.finish(s.a, s.b, s.c)
	}},
	{"loss on a link needs the sender's arrive", "inconclusive records_incomplete b delivered=2 unproven=1", func(s *script) {
		s.armAll()
		s.mark(s.a, s.b, s.c)
		s.b.logAt(s.b.computeTime(1), s.mark(s.a), s.b.makeEvent(pb.EventKind_leave))
		s.mark(s.a, s.b, s.c)
		s.finish(s.a, s.b, s.c)
	}},
	{"loss on a link needs the sender's clock", "inconclusive clock_uncertain b delivered=2 unproven=1", func(s *script) {
		s.armAll()
		s.reports[1].status.RequestTime = int64(time.Hour)
		s.mark(s.a, s.b, s.c)
		s.mark(s.a, s.b)
		s.mark(s.a, s.b, s.c)
		s.finish(s.a, s.b, s.c)
	}},
	{"a later fragment without a record may have passed unmarked", "inconclusive sample_incomplete a unproven=1", func(s *script) {
		sendFirstFragment(s)
		s.finish(s.a)
	}},
	{"a gap at the first hop may hold the later fragment", "inconclusive records_incomplete a unproven=1", func(s *script) {
		sendFirstFragment(s)
		s.a.overflow(0)
		s.finish(s.a)
	}},
	{"discovery packets alone are no sample", "inconclusive sample_incomplete a discovery=1", func(s *script) {
		s.discoveryCount = 1
		s.a.arm(0, 0)
		s.c.arm(0, 0)
		s.mark(s.a, s.c)
		s.finish(s.a)
	}},
	{"a denial needs the predecessor's leave", "inconclusive records_incomplete b unproven=1", func(s *script) {
		s.armAll()
		s.b.overflow(s.mark(s.a))
		s.c.discard(0, denial)
		s.finish(s.a, s.b, s.c)
	}},
	{"two sites, the larger first", "dropped at_hop:c:unknown=2 at_hop:b:acl_deny=1", func(s *script) {
		s.armAll()
		s.b.discard(s.mark(s.a), denial)
		s.c.arrive(s.mark(s.a, s.b))
		s.c.arrive(s.mark(s.a, s.b))
		s.finish(s.a, s.b, s.c)
	}},
	{"a watermark has not passed while a record is missing", "inconclusive records_incomplete c unproven=1", func(s *script) {
		s.armAll()
		s.mark(s.a, s.b, s.c)
		s.reports = s.reports[:len(s.reports)-1]
		s.finish(s.a, s.b, s.c)
	}},
	{"a gap may hold the leave", "inconclusive records_incomplete b unproven=1", func(s *script) {
		s.armAll()
		s.b.arrive(s.mark(s.a))
		s.b.overflow(0)
		s.finish(s.a, s.b, s.c)
	}},
	{"a gap after a watermark spares what that proved", "dropped at_hop:b:unknown=1 delivered=1", func(s *script) {
		s.armAll()
		s.b.arrive(s.mark(s.a))
		s.b.issueWatermark(second + 50*millisecond)
		s.b.overflow(s.mark(s.a, s.c))
		s.finish(s.a, s.b, s.c)
	}},
	{"loss on a link", "dropped before_hop:b:unknown=1 delivered=1", func(s *script) {
		s.armAll()
		loseOnLink(s)
		s.finish(s.a)
		s.b.issueWatermark(6200 * millisecond)
	}},
	{"silence needs the late-arrival margin", "inconclusive records_incomplete b delivered=1 unproven=1", func(s *script) {
		s.armAll()
		loseOnLink(s)
		s.finish(s.a)
		s.b.issueWatermark(6090 * millisecond)
	}},
	{"silence needs the transit bound", "inconclusive records_incomplete b delivered=1 unproven=1", func(s *script) {
		s.armAll()
		loseOnLink(s)
		s.finish(s.a)
		s.b.issueWatermark(2090 * millisecond)
	}},
	{"silence needs a bound on the clocks", "inconclusive clock_uncertain b delivered=1 unproven=1", func(s *script) {
		s.a.arm(0, 0)
		s.b.arm(-time.Minute, 0)
		s.c.arm(0, 0)
		s.reports[1].responseTime = 5 * second
		loseOnLink(s)
		s.finish(s.a, s.b)
	}},
	{"a gap may hold the arrive", "inconclusive records_incomplete b delivered=1 unproven=1", func(s *script) {
		s.armAll()
		loseOnLink(s)
		s.b.overflow(1)
		s.finish(s.a, s.b, s.c)
	}},
	{"two epochs do not combine", "inconclusive hop_restarted b delivered=1 unproven=1", func(s *script) {
		s.armAll()
		loseOnLink(s)
		s.b.issueWatermark(1500 * millisecond)
		s.b.arm(1600*millisecond, 1700*millisecond)
		s.finish(s.a, s.b, s.c)
	}},
	{"a restart is seen by a collector that missed the first epoch", "inconclusive hop_restarted b delivered=1 unproven=1", func(s *script) {
		s.a.arm(0, 0)
		s.b.arm(1050*millisecond, 3*second)
		s.c.arm(0, 0)
		s.mark(s.a, s.c)
		s.mark(s.a)
		s.finish(s.a, s.b, s.c)
	}},
	{"declared discovery packets are outside the sample, unless every hop logged them", "no_loss delivered=2 discovery=2", func(s *script) {
		s.discoveryCount = 3
		s.a.arm(0, 0)
		s.b.arm(0, 1120*millisecond)
		s.c.arm(0, 0)
		s.mark(s.a)
		s.mark(s.a, s.c)
		s.mark(s.a, s.b, s.c)
		s.mark(s.a, s.b, s.c)
		s.finish(s.a, s.b, s.c)
	}},
	{"a hop that restarts while it arms", "inconclusive hop_restarted b delivered=1 unproven=1", func(s *script) {
		restartWhileArming(s)
	}},
	{"an ended epoch used only the IDs that it has records of", "no_loss delivered=41", func(s *script) {
		restartFirstHop(s, func() { s.mark(s.a, s.b, s.c) })
	}},
	{"a packet with too many records is not an unused ID", "inconclusive hop_restarted a delivered=40 unproven=60", func(s *script) {
		restartFirstHop(s, func() {
			packetID := s.mark(s.a)
			for range 2100 {
				s.b.discard(packetID, &pb.Drop{Reason: pb.DropReason_ttl_expired})
			}
		})
	}},
	{"a packet of the sample that meets an unarmed hop is no discovery packet", "inconclusive hop_not_armed b delivered=1 unproven=20", func(s *script) {
		s.a.arm(0, 0)
		s.b.arm(0, 2950*millisecond)
		s.c.arm(0, 0)
		for range 20 {
			s.mark(s.a)
		}
		s.mark(s.a, s.b, s.c)
		s.finish(s.a, s.b, s.c)
	}},
	{"a corrupt mark withholds the blame", "inconclusive mark_lost b delivered=1 unproven=1", func(s *script) {
		s.armAll()
		loseOnLink(s)
		s.finish(s.a)
		s.b.issueWatermark(30 * second).CorruptMarks = []*pb.CorruptMarks{{FlowHash: testTuple.Hash(), LastTime: s.b.toHopTime(s.b.computeTime(1))}}
	}},
	{"a corrupt mark of another flow does not", "dropped before_hop:b:unknown=1 delivered=1", func(s *script) {
		s.armAll()
		loseOnLink(s)
		s.finish(s.a)
		s.b.issueWatermark(30 * second).CorruptMarks = []*pb.CorruptMarks{{FlowHash: testTuple.Reverse().Hash(), LastTime: s.b.toHopTime(s.b.computeTime(1))}}
	}},
	{"a packet that left without its mark", "inconclusive mark_lost a unproven=1", func(s *script) {
		s.armAll()
		s.a.arrive(s.mark())
		s.a.logAt(second, 0, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vxlan, Peer: "b", MarkMissing: true})
		s.finish(s.a, s.b)
	}},
	{"a slow link withholds the blame", "inconclusive transit_bound_exceeded b delivered=1 unproven=1", arriveLate(false, 0)},
	{"a backlog of the receiver is no slow link", "dropped before_hop:b:unknown=1 delivered=1", arriveLate(true, 0)},
	{"a long backlog of the receiver is no slow link", "dropped before_hop:b:unknown=1 delivered=1", arriveLate(true, 12)},
	{"a short backlog does not hide a slow link", "inconclusive transit_bound_exceeded b delivered=1 unproven=1", arriveLate(true, 6)},
	{"total loss on a link, confirmed by counters", "dropped before_hop:b:unknown=2", func(s *script) { countOnLink(s, second/2, 20, 0) }},
	{"a counter proves nothing about an earlier packet", "dropped before_hop:b:unknown=1 unproven=1", func(s *script) { countOnLink(s, 1050*millisecond, 20, 0) }},
	{"a link may lose packets only after the sample", "inconclusive mark_unverified b unproven=2", func(s *script) { countOnLink(s, 5*second, 20, 0) }},
	{"a counter must be read after the longest delay", "dropped before_hop:b:unknown=1 unproven=1", func(s *script) {
		countOnLink(s, second/2, 20, 0).ReadTime = s.b.toHopTime(6050 * millisecond)
	}},
	{"a counter proves nothing about another tuple", "inconclusive mark_unverified b unproven=2", func(s *script) { countOnLink(s, second/2, 20, 0).CounterId += 4 }},
	{"a counter of replies proves nothing about requests", "inconclusive mark_unverified b unproven=2", func(s *script) {
		countOnLink(s, 5*second, 200, 200)
		for _, sent := range s.reports {
			for _, reading := range sent.batch.GetWatermark().GetCounters() {
				reading.CounterId++
			}
		}
	}},
	{"a link may recover just as the sample ends", "inconclusive mark_unverified b unproven=2", func(s *script) { countOnLink(s, 5*second, 200, 200) }},
	{"a lossy link may take a few marked packets by chance", "inconclusive mark_unverified b unproven=2", func(s *script) { countOnLink(s, 5*second, 200, 140) }},
	{"a few unmarked packets do not show that a link is sound", "inconclusive mark_unverified b unproven=2", func(s *script) { countOnLink(s, 5*second, 20, 20) }},
	{"packets that arrived before the sender counted", "inconclusive mark_unverified b unproven=2", func(s *script) { countOnLink(s, 3*second, 200, 200) }},
	{"total loss on a link, but one unmarked packet arrives", "inconclusive mark_unverified b unproven=2", func(s *script) { countOnLink(s, 5*second, 20, 1) }},
	{"one unmarked arrival voids a counter's proof", "inconclusive mark_unverified b unproven=2", func(s *script) { countOnLink(s, second/2, 20, 1) }},
	{"unmarked packets may have been sent before the link failed", "inconclusive mark_unverified b unproven=2", func(s *script) { countOnLink(s, second/2, 200, 200) }},
	{"total loss on a link, and the flow has ended", "inconclusive mark_unverified b unproven=2", func(s *script) { countOnLink(s, 5*second, 0, 0) }},
	{"a later fragment is dropped", "dropped at_hop:c:unknown=1", func(s *script) {
		s.c.logAt(s.c.computeTime(0), 0, fragment(s))
		s.finish(s.a, s.b, s.c)
	}},
	{"a later fragment is still under way", "inconclusive records_incomplete c unproven=1", func(s *script) {
		fragment(s)
		s.finish(s.a, s.b)
	}},
	{"one copy of a duplicated packet is delivered", "no_loss delivered=1", func(s *script) {
		s.armAll()
		s.b.discard(s.mark(s.a, s.b, s.c), denial)
		s.finish(s.a, s.b, s.c)
	}},
}

func TestDecide(t *testing.T) {
	for _, test := range scriptTests {
		t.Run(test.name, func(t *testing.T) {
			s := newScript()
			test.write(s)
			s.checkInAnyOrder(t, test.expected)
		})
	}
}

// The verdict words unproven IDs first, so only the analysis shows this premise.
func TestNoTrafficNeedsEveryIDAccounted(t *testing.T) {
	s := newScript()
	s.armAll()
	s.a.evidence.Samplers = []*pb.SamplerStatus{{State: pb.SamplerState_sampler_window_ended}}
	if proof.Analyze(s.buildEvidence(t, s.reports)).Samples[0].HasNoTraffic {
		t.Error("HasNoTraffic = true without the first hop's watermark")
	}
}

// restartWhileArming lets b say that it is arming, and restart between the first packet and the second.
func restartWhileArming(s *script) {
	s.a.arm(0, 0)
	s.c.arm(0, 0)
	s.b.arm(0, 990*millisecond)
	s.reports[len(s.reports)-1].status.State = pb.ArmState_arming
	s.b.arm(1050*millisecond, 1060*millisecond)
	s.mark(s.a)
	s.mark(s.a, s.b, s.c)
	s.finish(s.a, s.b, s.c)
}

// rearmAfterLease sends a packet to b, whose agent has run since startTime and discards the trace at 10 s.
func rearmAfterLease(s *script, startTime time.Duration) {
	s.armAll()
	s.mark(s.a)
	s.b.arm(10*second, 20*second)
	s.reports[len(s.reports)-1].status.AgentStartTime = s.b.toHopTime(startTime)
	s.finish(s.a, s.b, s.c)
}

// restartFirstHop delivers 40 packets, calls markLast, and restarts a with all its records kept.
func restartFirstHop(s *script, markLast func()) {
	s.armAll()
	for range 40 {
		s.mark(s.a, s.b, s.c)
	}
	markLast()
	ended := &pb.EndedEpoch{Epoch: 1, RecordCount: s.a.nextSequence, IsComplete: true}
	s.a.arm(10*second, 11*second)
	s.reports[len(s.reports)-1].status.EndedEpochs = []*pb.EndedEpoch{ended}
	s.a.issueWatermark(30 * second).Samplers[0].MarkedCount = 0
	s.finish(s.b, s.c)
}

// arriveLate returns a script in which b logs the first packet 3 s late, with the given receive delay, and never sees the second.
func arriveLate(isReceiveDelayed bool, receiveDelayExponent uint32) func(*script) {
	return func(s *script) {
		s.isCounted = true
		s.armAll()
		arrive := s.b.makeEvent(pb.EventKind_arrive)
		arrive.ReceiveDelayed, arrive.ReceiveDelayExponent = isReceiveDelayed, receiveDelayExponent
		s.b.logAt(4*second, s.mark(s.a), arrive)
		s.c.forward(0)
		packetID := s.mark()
		s.a.logAt(5*second, packetID, s.a.makeEvent(pb.EventKind_arrive))
		s.a.logAt(5*second, packetID, s.a.makeEvent(pb.EventKind_leave))
		s.finish(s.a, s.b, s.c)
	}
}
