package verdict_test

import (
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// declareUnknownOutcome adds a gap that stands for the outcome of a packet whose arrive is recorded.
func (h *scriptHop) declareUnknownOutcome() {
	h.send(&pb.RecordBatch{Gaps: []*pb.Gap{{
		FirstSequence: h.nextSequence, RecordCount: 1, FirstTime: h.toHopTime(second), LastTime: h.toHopTime(20 * second), LacksOnlyOutcomes: true,
	}}})
	h.nextSequence++
}

// holdPacket marks a packet that arrives at b and has no known outcome there. The unmarked ones before it are delivered.
func (s *script) holdPacket() {
	s.b.arrive(s.mark(s.a))
	s.b.flowCounts[pb.EventKind_leave] += s.unmarkedCount
	s.count(s.unmarkedCount, s.c)
	s.b.declareUnknownOutcome()
}

func TestGapOfOutcomesHidesNoArrival(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		write          func(s *script)
	}{
		{"the held packet is neither lost nor delivered", "inconclusive records_incomplete b delivered=30 unproven=1", func(*script) {}},
		{"another packet is lost on the link", "dropped before_hop:b:unknown=1 delivered=30 unproven=1", (*script).loseMark},
		{"another packet is silent at the hop", "inconclusive records_incomplete b delivered=30 unproven=2", func(s *script) { s.b.arrive(s.mark(s.a)) }},
		{"the link strips a mark", "inconclusive mark_lost b delivered=30 unproven=3", func(s *script) {
			s.strip()
			s.strip()
		}},
		{"another gap may hold the arrive", "inconclusive records_incomplete b delivered=30 unproven=2", func(s *script) {
			s.loseMark()
			s.b.overflow(s.packetCount - 1)
		}},
		{"the gap grows by a record that may be the arrive", "inconclusive records_incomplete b delivered=30 unproven=2", func(s *script) {
			s.loseMark()
			s.b.send(&pb.RecordBatch{Gaps: []*pb.Gap{{
				FirstSequence: s.b.nextSequence - 1, RecordCount: 2, FirstTime: s.b.toHopTime(second), LastTime: s.b.toHopTime(20 * second),
			}}})
			s.b.nextSequence++
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newCountedScript(5)
			s.deliver(10)
			s.holdPacket()
			test.write(s)
			s.deliver(20)
			s.finish(s.a, s.b, s.c)
			s.checkInAnyOrder(t, test.expected)
		})
	}
}

// The checks that find a link which strips marks, or loses only marked packets, need every arrive of its receiver.
func TestGapOfOutcomesChangesNoCheckOfALink(t *testing.T) {
	for _, test := range countTests {
		t.Run(test.name, func(t *testing.T) {
			s := newCountedScript(test.unmarkedCount)
			s.b.declareUnknownOutcome()
			test.write(s)
			s.checkInAnyOrder(t, test.expected)
		})
	}
}
