package verdict_test

import (
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newCountedScript returns a script whose hops count the flow, which has unmarkedCount packets before each mark.
func newCountedScript(unmarkedCount uint64) *script {
	s := newScript()
	s.isCounted, s.unmarkedCount = true, unmarkedCount
	s.armAll()
	return s
}

func (s *script) deliver(packetCount int) {
	for range packetCount {
		s.mark(s.a, s.b, s.c)
	}
}

// strip marks a packet that loses its mark between a and b, and is delivered.
func (s *script) strip() {
	s.b.keepEqual(s.mark(s.a), 0, false)
	s.count(s.unmarkedCount+1, s.b, s.c)
}

// loseMark marks a packet that is lost between a and b. The unmarked ones before it are delivered.
func (s *script) loseMark() {
	s.mark(s.a)
	s.count(s.unmarkedCount, s.b, s.c)
}

// duplicate marks a packet that arrives at b twice. Only one copy goes on.
func (s *script) duplicate() {
	packetID := s.mark(s.a, s.b, s.c)
	s.b.flowCounts[pb.EventKind_arrive] -= s.unmarkedCount
	s.b.arrive(packetID)
}

// overtake marks a packet that is in a together with concurrentCount others. Three leave a before it.
func (s *script) overtake(concurrentCount uint32) {
	packetID, leave := s.mark(), s.a.makeEvent(pb.EventKind_leave)
	s.a.arrive(packetID)
	s.a.flowCounts[pb.EventKind_arrive] += 3
	leave.ConcurrentCount = concurrentCount
	s.a.logAt(s.a.computeTime(packetID), packetID, leave)
	s.b.forward(packetID)
	s.c.forward(packetID)
}

// sendBufferAfterMark delivers a mark. a then sends three packets, which no later hop counts.
func (s *script) sendBufferAfterMark() {
	s.a.keepBuffer(s.mark(s.a, s.b, s.c), millisecond/10, true)
	s.count(3, s.a)
}

// endWindow closes the sampler 5 s after the last mark, and returns the time.
func (s *script) endWindow() (closeTime time.Duration, sampler *pb.SamplerStatus) {
	closeTime = s.a.computeTime(s.packetCount) + 5*second
	sampler = s.a.issueWatermark(closeTime).Samplers[0]
	sampler.State, sampler.OpenTime, sampler.CloseTime = pb.SamplerState_sampler_window_ended, new(s.a.toHopTime(second/2)), new(s.a.toHopTime(closeTime))
	sampler.SampleMatches, sampler.TailMatches = &pb.MatchCounts{MatchedCount: sampler.GetMatchedCount()}, &pb.MatchCounts{}
	return closeTime, sampler
}

// discardBeforeSlowWatermark lets 400 packets go missing in c, which takes a second for its watermark. laterCount packets follow the last mark.
func (s *script) discardBeforeSlowWatermark(discardedCount, laterCount uint64) {
	s.deliver(20)
	s.count(400, s.a, s.b)
	s.c.flowCounts[pb.EventKind_arrive] += 400
	s.deliver(20)
	s.count(laterCount, s.a, s.b, s.c)
	s.finish(s.a, s.b)
	watermark := s.c.issueWatermark(s.c.computeTime(s.packetCount) + 10*second)
	watermark.ReadTime += int64(second)
	for _, reading := range watermark.GetFlowReadings() {
		if discardedCount > 0 {
			reading.Discards = []*pb.DiscardCount{{Drop: &pb.Drop{Reason: pb.DropReason_queue_full}, PacketCount: discardedCount}}
		}
	}
}

var countTests = []struct {
	name, expected string
	unmarkedCount  uint64
	write          func(s *script)
}{
	{"counts that balance", "no_loss delivered=40", 500, func(s *script) {
		s.deliver(40)
		s.finish(s.a, s.b, s.c)
	}},
	{"unmarked packets lost on a link", "inconclusive unsampled_loss b delivered=40", 500, func(s *script) {
		s.deliver(20)
		s.count(11, s.a)
		s.deliver(20)
		s.finish(s.a, s.b, s.c)
	}},
	{"unmarked packets lost in a hop", "inconclusive unsampled_loss c delivered=40", 500, func(s *script) {
		s.deliver(20)
		s.count(11, s.a, s.b)
		s.c.flowCounts[pb.EventKind_arrive] += 11
		s.deliver(20)
		s.finish(s.a, s.b, s.c)
	}},
	{"discards at a hop whose watermark is slow", "dropped at_hop:c:queue_full=0 delivered=40", 500, func(s *script) { s.discardBeforeSlowWatermark(400, 0) }},
	{"discards that may all follow the sample", "inconclusive sample_incomplete  delivered=40", 500, func(s *script) { s.discardBeforeSlowWatermark(400, 400) }},
	{"no discards at a hop whose watermark is slow", "inconclusive sample_incomplete  delivered=40", 500, func(s *script) { s.discardBeforeSlowWatermark(0, 0) }},
	{"under 0.05% of the flow", "inconclusive unsampled_loss b delivered=40", 500, func(s *script) {
		s.deliver(20)
		s.count(9, s.a)
		s.deliver(20)
		s.finish(s.a, s.b, s.c)
	}},
	{"two packets", "inconclusive unsampled_loss b delivered=40", 1, func(s *script) {
		s.deliver(20)
		s.count(2, s.a)
		s.deliver(20)
		s.finish(s.a, s.b, s.c)
	}},
	{"packets that marks overtook", "no_loss delivered=41", 10, func(s *script) {
		s.deliver(20)
		s.count(8, s.a)
		s.deliver(1)
		s.count(8, s.b, s.c)
		s.deliver(19)
		s.count(8, s.a)
		s.deliver(1)
		s.finish(s.a, s.b, s.c)
	}},
	{"packets that the last mark may have overtaken", "inconclusive sample_incomplete  delivered=41", 10, func(s *script) {
		s.deliver(40)
		s.count(4, s.a)
		s.deliver(1)
		s.finish(s.a, s.b, s.c)
	}},
	{"a buffer overtakes the first mark", "no_loss delivered=2", 0, func(s *script) {
		s.overtake(3)
		s.deliver(1)
		s.finish(s.a, s.b, s.c)
	}},
	{"a buffer overtakes the only mark", "no_loss delivered=1", 0, func(s *script) {
		s.overtake(3)
		s.endWindow()
		s.finish(s.b, s.c)
	}},
	{"a buffer is missing, and entered after the first mark had left", "inconclusive sample_incomplete  delivered=2", 0, func(s *script) {
		s.overtake(0)
		s.deliver(1)
		s.finish(s.a, s.b, s.c)
	}},
	{"a buffer is missing after the only mark", "inconclusive sample_incomplete a delivered=1", 0, func(s *script) {
		s.overtake(0)
		s.endWindow()
		s.finish(s.b, s.c)
	}},
	{"a buffer overtakes the first mark on a link", "no_loss delivered=2", 0, func(s *script) {
		s.sendBufferAfterMark()
		s.b.keepBuffer(0, -millisecond/10, false)
		s.deliver(1)
		s.finish(s.a, s.b, s.c)
	}},
	{"a buffer overtakes the only mark on a link", "no_loss delivered=1", 0, func(s *script) {
		s.sendBufferAfterMark()
		s.b.keepBuffer(0, -millisecond/10, false)
		s.endWindow()
		s.finish(s.b, s.c)
	}},
	{"a buffer is lost on a link after the first mark", "inconclusive sample_incomplete  delivered=2", 0, func(s *script) {
		s.sendBufferAfterMark()
		s.deliver(1)
		s.finish(s.a, s.b, s.c)
	}},
	{"a buffer is lost after the first mark, and an equal one preceded that", "inconclusive sample_incomplete  delivered=2", 0, func(s *script) {
		s.a.keepBuffer(0, -millisecond/10, true)
		s.b.keepBuffer(0, -millisecond/10, false)
		s.sendBufferAfterMark()
		s.deliver(1)
		s.finish(s.a, s.b, s.c)
	}},
	{"a buffer overtakes the first mark on a link that loses others", "inconclusive unsampled_loss b delivered=41", 10, func(s *script) {
		s.sendBufferAfterMark()
		s.b.keepBuffer(0, -millisecond/10, false)
		s.count(11, s.a)
		s.deliver(40)
		s.finish(s.a, s.b, s.c)
	}},
	{"the last mark overtakes a buffer on a link", "no_loss delivered=2", 0, func(s *script) {
		s.deliver(1)
		s.count(3, s.a)
		s.a.keepBuffer(1, -millisecond/10, true)
		s.deliver(1)
		s.count(3, s.b, s.c)
		s.b.keepBuffer(1, millisecond/10, false)
		s.finish(s.a, s.b, s.c)
	}},
	{"a buffer is lost before the last mark, and retransmitted", "inconclusive sample_incomplete  delivered=2", 0, func(s *script) {
		s.deliver(1)
		s.count(3, s.a)
		s.a.keepBuffer(1, -millisecond/10, true)
		s.deliver(1)
		s.count(3, s.a, s.b, s.c)
		s.a.keepBuffer(1, millisecond, true)
		s.b.keepBuffer(1, millisecond, false)
		s.finish(s.a, s.b, s.c)
	}},
	{"packets are lost after the second mark, beside concurrent ones", "inconclusive unsampled_loss b delivered=40", 10, func(s *script) {
		s.overtake(100)
		s.deliver(19)
		s.count(11, s.a)
		s.deliver(20)
		s.finish(s.a, s.b, s.c)
	}},
	{"the rest of a burst, lost after the last mark", "inconclusive unsampled_loss b delivered=2", 0, func(s *script) {
		s.deliver(2)
		s.count(100, s.a)
		s.endWindow()
		s.finish(s.b, s.c)
	}},
	{"the rest of a burst, dropped or rerouted in a hop", "inconclusive sample_incomplete b delivered=2", 0, func(s *script) {
		s.deliver(2)
		s.count(100, s.a)
		s.b.flowCounts[pb.EventKind_arrive] += 100
		closeTime, _ := s.endWindow()
		s.b.issueWatermark(closeTime + 20*millisecond)
		s.finish(s.b, s.c)
	}},
	{"the rest of a burst may be under way", "inconclusive records_incomplete c delivered=2", 0, func(s *script) {
		s.deliver(2)
		s.count(100, s.a)
		closeTime, _ := s.endWindow()
		s.c.issueWatermark(closeTime + second/2)
	}},
	{"the rest of a burst, delivered", "no_loss delivered=2", 0, func(s *script) {
		s.deliver(2)
		s.count(100, s.a, s.b, s.c)
		closeTime, _ := s.endWindow()
		s.c.issueWatermark(closeTime + 20*millisecond)
	}},
	{"a lost mark between two that crossed", "dropped before_hop:b:unknown=1 delivered=21", 5, func(s *script) {
		s.deliver(10)
		s.loseMark()
		s.deliver(11)
		s.finish(s.a, s.b, s.c)
	}},
	{"a vanished mark whose deficit may be a late packet, without rings", "inconclusive mark_unverified b delivered=20 unproven=1", 5, func(s *script) {
		s.lacksFingerprints = true
		s.deliver(10)
		s.loseMark()
		s.deliver(10)
		s.finish(s.a, s.b, s.c)
	}},
	{"a lost mark among few", "dropped before_hop:b:unknown=1 delivered=4", 5, func(s *script) {
		s.deliver(2)
		s.loseMark()
		s.deliver(2)
		s.finish(s.a, s.b, s.c)
	}},
	{"a stripped mark between two that crossed", "inconclusive mark_lost b delivered=40 unproven=1", 5, func(s *script) {
		s.deliver(20)
		s.strip()
		s.deliver(20)
		s.finish(s.a, s.b, s.c)
	}},
	{"a stripped mark among too few packets to exclude a lost mark and a copy", "inconclusive mark_unverified b delivered=4 unproven=1", 5, func(s *script) {
		s.deliver(2)
		s.strip()
		s.deliver(2)
		s.finish(s.a, s.b, s.c)
	}},
	{"a link that strips one mark and loses another", "dropped before_hop:b:unknown=1 delivered=20 unproven=1", 50, func(s *script) {
		s.deliver(12)
		s.strip()
		s.deliver(4)
		s.loseMark()
		s.deliver(4)
		s.finish(s.a, s.b, s.c)
	}},
	{"a stripped mark on a link that duplicates", "inconclusive mark_unverified b delivered=5 unproven=1", 5, func(s *script) {
		s.deliver(1)
		s.duplicate()
		s.deliver(1)
		s.strip()
		s.deliver(2)
		s.finish(s.a, s.b, s.c)
	}},
	{"a lost mark on a link that duplicates and loses more", "dropped before_hop:b:unknown=1 delivered=20", 5, func(s *script) {
		s.deliver(16)
		s.duplicate()
		s.deliver(1)
		s.count(10, s.a)
		s.loseMark()
		s.deliver(2)
		s.finish(s.a, s.b, s.c)
	}},
	{"a stripped mark, and a packet that a slow mark overtook", "inconclusive mark_unverified b delivered=2 unproven=1", 5, func(s *script) {
		s.deliver(1)
		s.strip()
		s.count(1, s.a)
		packetID := s.mark(s.a)
		for _, h := range []*scriptHop{s.b, s.c} {
			h.logAt(h.computeTime(packetID)+300*millisecond, packetID, h.makeEvent(pb.EventKind_arrive))
			h.logAt(h.computeTime(packetID)+300*millisecond, packetID, h.makeEvent(pb.EventKind_leave))
		}
		s.finish(s.a, s.b, s.c)
	}},
	{"a mark that vanished before the receiver counted", "inconclusive mark_unverified b delivered=2 unproven=1", 5, func(s *script) {
		s.loseMark()
		s.deliver(2)
		s.finish(s.a, s.b, s.c)
	}},
	{"a link that fails for good", "dropped before_hop:b:unknown=3 delivered=2", 5, func(s *script) {
		s.deliver(2)
		s.count(2, s.a, s.b, s.c)
		for range 3 {
			s.mark(s.a)
		}
		s.finish(s.a, s.b, s.c)
	}},
	{"a link that strips every mark from some time on", "inconclusive mark_lost b delivered=2 unproven=30", 5, func(s *script) {
		s.deliver(2)
		for range 30 {
			s.strip()
		}
		s.b.issueWatermark(20 * second)
		s.finish(s.a, s.b, s.c)
	}},
	{"the same on a flow that is too fast for readings to agree", "inconclusive mark_lost b delivered=2 unproven=60", 500, func(s *script) {
		s.deliver(2)
		for range 60 {
			s.strip()
		}
		s.b.issueWatermark(20 * second)
		s.count(5000, s.a)
		s.finish(s.a, s.c)
	}},
	{"a link that recovers as the sample ends", "inconclusive mark_unverified b delivered=2 unproven=30", 5, func(s *script) {
		s.deliver(2)
		for range 30 {
			s.mark(s.a)
		}
		s.count(100000, s.a, s.b, s.c)
		s.b.issueWatermark(20 * second)
		s.finish(s.a, s.b, s.c)
	}},
	{"a lost packet whose retransmission arrives", "dropped before_hop:b:unknown=1 delivered=40", 5, func(s *script) {
		s.deliver(20)
		packetID := s.mark(s.a)
		s.a.keepEqual(packetID, 200*millisecond, true)
		s.b.keepEqual(packetID, 200*millisecond, false)
		s.deliver(20)
		s.finish(s.a, s.b, s.c)
	}},
	{"a stripped mark whose retransmission arrives too", "inconclusive mark_unverified b delivered=40 unproven=1", 5, func(s *script) {
		s.deliver(20)
		packetID := s.mark(s.a)
		s.b.keepEqual(packetID, 0, false)
		s.a.keepEqual(packetID, 200*millisecond, true)
		s.b.keepEqual(packetID, 200*millisecond, false)
		s.deliver(20)
		s.finish(s.a, s.b, s.c)
	}},
	{"equal packets of which one is stripped and two are lost", "dropped before_hop:b:unknown=2 delivered=40 unproven=1", 0, func(s *script) {
		s.hasEqualPackets = true
		s.deliver(20)
		s.strip()
		s.loseMark()
		s.loseMark()
		s.deliver(20)
		s.finish(s.a, s.b, s.c)
	}},
	{"a thin sample whose counts cover the flow", "no_loss delivered=3", 100, func(s *script) {
		s.deliver(3)
		_, sampler := s.endWindow()
		sampler.DisplacedCount, sampler.MatchedCount, sampler.SampleMatches.MatchedCount = 50, 303, 203
	}},
	{"a thin sample whose counts begin late", "inconclusive sample_incomplete a delivered=3", 100, func(s *script) {
		s.deliver(3)
		_, sampler := s.endWindow()
		sampler.DisplacedCount, sampler.MatchedCount = 50, 3000
	}},
	{"a short stall of the first hop", "no_loss delivered=3", 0, func(s *script) { stallFirstHop(s, 3, 2*second) }},
	{"a long stall of the first hop", "inconclusive hop_stalled a delivered=3", 0, func(s *script) { stallFirstHop(s, 3, 5*second) }},
	{"a stalled first hop says nothing about traffic", "inconclusive hop_stalled a", 0, func(s *script) { stallFirstHop(s, 0, 2*second) }},
	{"a hint may have got the packets", "inconclusive records_incomplete standby delivered=2 unproven=1", 0, func(s *script) { loseBesideHint(s, second) }},
	{"a hint that has been idle has not", "dropped before_hop:b:unknown=1 delivered=2", 0, func(s *script) { loseBesideHint(s, 3*second) }},
	{"a dead hint is not waited for", "dropped before_hop:b:unknown=1 delivered=2", 0, func(s *script) {
		loseBesideHint(s, second).State = pb.ArmState_unreachable
	}},
	{"corrupt marks that the watermark may omit", "inconclusive mark_unverified b delivered=2 unproven=1", 0, func(s *script) {
		s.deliver(1)
		s.loseMark()
		s.deliver(1)
		s.finish(s.a, s.c)
		s.b.issueWatermark(30 * second).CorruptMarksSince = new(s.b.toHopTime(10 * second))
	}},
	{"a sampler that opened after an outage of the tracer", "inconclusive tracer_unavailable ", 0, func(s *script) {
		s.outages = []*pb.Interval{{Start: int64(-time.Minute), End: 0}}
		s.endWindow()
	}},
}

func stallFirstHop(s *script, packetCount int, duration time.Duration) {
	s.deliver(packetCount)
	_, sampler := s.endWindow()
	sampler.Stalls = []*pb.Interval{{Start: s.a.toHopTime(second), End: s.a.toHopTime(second + duration)}}
}

// loseBesideHint loses the packet of 1.1 s between a and b, while a hint is known to be idle until idleTime.
func loseBesideHint(s *script, idleTime time.Duration) *pb.HopEvidence {
	hint := &scriptHop{script: s, evidence: &pb.HopEvidence{SwitchId: "standby", IsHint: true, IdleUntil: new(int64(idleTime))}}
	hint.arm(0, 0)
	s.hints = append(s.hints, hint.evidence)
	s.deliver(1)
	s.loseMark()
	s.deliver(1)
	s.finish(s.a, s.b, s.c)
	return hint.evidence
}

func TestDecideWithCounts(t *testing.T) {
	for _, test := range countTests {
		t.Run(test.name, func(t *testing.T) {
			s := newCountedScript(test.unmarkedCount)
			test.write(s)
			s.checkInAnyOrder(t, test.expected)
		})
	}
}

func TestCountsAreShownWherePacketsWentMissing(t *testing.T) {
	s := newCountedScript(99)
	s.deliver(30)
	s.count(7, s.a, s.b)
	s.deliver(30)
	s.finish(s.a, s.b, s.c)
	forward := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0]
	var missingCounts []uint64
	for index, node := range forward.GetNodes() {
		if missingCounts = append(missingCounts, node.GetFlowCounts().GetMissingCount()); index < len(forward.GetEdges()) {
			missingCounts = append(missingCounts, forward.Edges[index].GetFlowCounts().GetMissingCount())
		}
	}
	if expected := []uint64{0, 0, 0, 7, 0}; !slices.Equal(missingCounts, expected) || forward.GetCause().GetLastSeenSwitchId() != "b" {
		t.Errorf("missing counts along the path = %v and cause = %v, expected %v and the link from b", missingCounts, forward.GetCause(), expected)
	}
	if counts := forward.GetFlowCounts(); counts.GetEnteredCount() != 59*100+1+7 || counts.GetMissingCount() != 7 || counts.GetCoverage() != pb.CountCoverage_counts_complete {
		t.Errorf("flow_counts = %v, expected 7 of 5908 missing, and complete", counts)
	}
	// The loss precedes the mark of 4 s.
	for _, period := range forward.GetTimeline() {
		start, end := period.GetPeriod().GetStart().AsDuration(), period.GetPeriod().GetEnd().AsDuration()
		if hasLoss := start <= 4*second && end > 4*second; hasLoss != (period.GetFlowMissingCount() == 7) {
			t.Errorf("the period from %s to %s has %d missing packets", start, end, period.GetFlowMissingCount())
		}
	}
}

func TestLargeUnprovenGroupDecidesTheOutcome(t *testing.T) {
	for unprovenCount, expected := range map[int]pb.Outcome{10: pb.Outcome_denied, 11: pb.Outcome_inconclusive} {
		s := newScript()
		s.a.arm(0, 0)
		s.a.discard(s.mark(), denial)
		for range unprovenCount {
			s.mark(s.a)
		}
		s.finish(s.a)
		if result := verdict.Decide(s.buildEvidence(t, s.reports)); result.GetOutcome() != expected || len(result.GetDirections()[0].GetLossSites()) != 1 {
			t.Errorf("1 denied and %d unproven packets give %v, expected %s and the site", unprovenCount, result, expected)
		}
	}
}

func TestDuplicatesThatHideLossMakeCountsPartial(t *testing.T) {
	s := newCountedScript(20)
	s.deliver(2)
	// The link to b loses 5 packets, and the one to c duplicates 5.
	s.count(5, s.a, s.c)
	s.deliver(2)
	s.finish(s.a, s.b, s.c)
	counts := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetFlowCounts()
	if counts.GetCoverage() != pb.CountCoverage_counts_partial {
		t.Errorf("flow counts = %v, expected counts_partial", counts)
	}
}

func TestRestartBetweenEndedEpochsIsDisclosed(t *testing.T) {
	s := newCountedScript(20)
	s.deliver(5)
	ended := []*pb.EndedEpoch{{Epoch: 1, RecordCount: s.a.nextSequence, IsComplete: true}}
	// The collector never gets a status of the second epoch.
	s.a.evidence.CurrentEpoch, s.a.nextSequence = 2, 0
	s.grantedCount, s.laterGrants = 5, []*pb.Grant{{Epoch: 2, PacketIds: &pb.Range{First: 5, Count: 5}}}
	s.deliver(5)
	ended = append(ended, &pb.EndedEpoch{Epoch: 2, RecordCount: s.a.nextSequence, IsComplete: true})
	s.a.arm(10*second, 11*second)
	s.reports[len(s.reports)-1].status.EndedEpochs = ended
	s.finish(s.b, s.c)
	interruptions := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetInterruptions()
	if !slices.ContainsFunc(interruptions, func(restart *pb.Interruption) bool {
		return restart.GetPeriod().GetStart().AsDuration() < 1500*millisecond
	}) {
		t.Errorf("interruptions = %v, expected a restart of a after the mark of 1.4 s", interruptions)
	}
}

func TestCountsArePartialIfTheEpochThatMarkedHasNoLastReading(t *testing.T) {
	s := newCountedScript(20)
	s.deliver(5)
	s.grantedCount = 5
	ended := []*pb.EndedEpoch{{Epoch: 1, RecordCount: s.a.nextSequence, IsComplete: true}}
	s.a.arm(10*second, 11*second)
	s.reports[len(s.reports)-1].status.EndedEpochs = ended
	s.finish(s.b, s.c)
	// The second epoch gets no ID.
	watermark := s.a.issueWatermark(30 * second)
	watermark.FlowReadings, watermark.Samplers[0].MarkedCount = nil, 0
	counts := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetFlowCounts()
	if counts.GetCoverage() != pb.CountCoverage_counts_partial {
		t.Errorf("flow counts = %v, expected counts_partial", counts)
	}
}

func TestCountsArePartialOnlyIfAPauseFollowsTheLastMark(t *testing.T) {
	for tailDuration, expected := range map[time.Duration]pb.CountCoverage{
		2 * time.Millisecond: pb.CountCoverage_counts_complete, 5 * second: pb.CountCoverage_counts_partial,
	} {
		s := newCountedScript(99)
		s.deliver(30)
		s.count(7, s.a, s.b)
		s.deliver(30)
		_, sampler := s.endWindow()
		sampler.State, sampler.CloseTime = pb.SamplerState_sampler_cap_reached, new(s.a.toHopTime(s.a.computeTime(s.packetCount-1)+tailDuration))
		sampler.TailMatches = &pb.MatchCounts{MatchedCount: 7, UnmarkableCount: 7}
		s.finish(s.b, s.c)
		if counts := verdict.Decide(s.buildEvidence(t, s.reports)).GetDirections()[0].GetFlowCounts(); counts.GetCoverage() != expected {
			t.Errorf("closed %s after the last mark: flow counts = %v, expected %s", tailDuration, counts, expected)
		}
	}
}
