package conformance

import (
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// sendSettled returns when the switch has processed frame, so that it cannot reorder the packets of a check.
func (s *session) sendSettled(encodedMark, frame []byte) {
	s.requireSuccess("send from the tunnel", s.target.SendFromTunnel(encodedMark, frame))
	s.passWatermark()
}

// requireIncrease compares the flow counts of two records of kind for tuple, and the watermark's reading of their counter.
func (s *session) requireIncrease(kind pb.EventKind, tuple flow.Tuple, packetIDs [2]int, expectedBetween, expectedAfter uint64) {
	s.Helper()
	var counts [2]uint64
	var sequences []uint32
	for sequence, logged := range s.records {
		if logged.GetKind() != kind || logged.tuple != tuple {
			continue
		}
		sequences = append(sequences, sequence)
		if index := slices.Index(packetIDs[:], int(logged.PacketID)); index >= 0 {
			counts[index] = logged.FlowCount
		}
	}
	if counts[0] == 0 || counts[1] != counts[0]+expectedBetween {
		s.Fatalf("the %s records of packets %v for %v have the flow counts %v, expected a difference of %d", kind, packetIDs, tuple, counts, expectedBetween)
	}
	if s.watermark.GetReadTime() < s.watermark.GetTime() || !slices.ContainsFunc(s.watermark.GetFlowReadings(), func(reading *pb.FlowReading) bool {
		return slices.Contains(sequences, reading.GetSequence()) && reading.GetPacketCount() == counts[1]+expectedAfter
	}) {
		s.Fatalf("watermark {%v} has no reading of %d for the %s records %v", s.watermark, counts[1]+expectedAfter, kind, sequences)
	}
}

// checkFlowCounts puts an unmarked packet, a corrupt mark, a probe of another trace and another flow between two marked packets.
func checkFlowCounts(s *session) {
	s.arm(&pb.Subscribe{})
	for index, route := range []Route{ToTunnel, ToPort, Denied} {
		packetIDs, other, corrupt := [2]int{10 * index, 10*index + 1}, route.GetFlow(), makeMark(0).Append(nil)
		other.SourcePort++
		corrupt[mark.Size-1]++
		probe := mark.Mark{Tag: traceTag + 1, HopIndex: 1, Probe: true}
		for _, encodedMark := range [][]byte{makeMark(packetIDs[0]).Append(nil), nil, corrupt, probe.Append(nil), makeMark(packetIDs[1]).Append(nil), nil} {
			s.sendSettled(nil, buildUDPFrame(other, 0))
			s.sendSettled(encodedMark, route.BuildFrame(0))
		}
		if s.requireIncrease(pb.EventKind_arrive, route.GetFlow(), packetIDs, 3, 1); route != Denied {
			s.requireIncrease(pb.EventKind_leave, route.GetFlow(), packetIDs, 3, 1)
		}
	}
}

// checkProbeFlowCounts requires that the probes of a trace count for it as tenant packets do.
func checkProbeFlowCounts(s *session) {
	s.arm(&pb.Subscribe{})
	for packetID := range mark.PacketID(2) {
		s.sendSettled(mark.Mark{Tag: traceTag, PacketID: packetID, HopIndex: 1, Probe: true}.Append(nil), ToTunnel.BuildFrame(0))
		s.sendSettled(nil, ToTunnel.BuildFrame(0))
	}
	s.requireIncrease(pb.EventKind_arrive, ToTunnel.GetFlow(), [2]int{0, 1}, 2, 1)
	s.requireIncrease(pb.EventKind_leave, ToTunnel.GetFlow(), [2]int{0, 1}, 2, 1)
}

func checkFirstHopFlowCounts(s *session) {
	s.arm(&pb.Subscribe{})
	s.installSampler(s.status.GetEpoch(), pb.SamplerState_sampler_open)
	marks, sentCount := s.collectMarks(grantedCount)
	s.passWatermark()
	if marks[0].number != 0 {
		s.Fatalf("packet %d has the first mark, expected packet 0", marks[0].number)
	}
	last := marks[grantedCount-1].number
	for _, kind := range []pb.EventKind{pb.EventKind_arrive, pb.EventKind_leave} {
		s.requireIncrease(kind, ToTunnel.GetFlow(), [2]int{firstGrantedID, firstGrantedID + grantedCount - 1}, uint64(last), uint64(sentCount-1-last))
	}
}

// checkTranslatedFlowCounts requires separate counters for both directions on both sides of a translation.
func checkTranslatedFlowCounts(s *session) {
	s.arm(&pb.Subscribe{})
	original, translated := Translated.GetFlow(), Translated.GetFlow()
	translated.DestinationPort = TranslatedPort
	request, reply := buildUDPFrame(original, 0), buildUDPFrame(translated.Reverse(), 0)
	for packetID := 0; packetID < 4; packetID += 2 {
		s.sendSettled(makeMark(packetID).Append(nil), request)
		s.sendSettled(makeMark(packetID+1).Append(nil), reply)
		for _, frame := range [][]byte{request, reply, reply} {
			s.sendSettled(nil, frame)
		}
	}
	s.requireIncrease(pb.EventKind_arrive, original, [2]int{0, 2}, 2, 1)
	s.requireIncrease(pb.EventKind_leave, translated, [2]int{0, 2}, 2, 1)
	s.requireIncrease(pb.EventKind_arrive, translated.Reverse(), [2]int{1, 3}, 3, 2)
	s.requireIncrease(pb.EventKind_leave, original.Reverse(), [2]int{1, 3}, 3, 2)
}

// checkFragmentFlowCounts requires that a fragmented datagram counts once.
func checkFragmentFlowCounts(s *session) {
	s.arm(&pb.Subscribe{})
	s.sendSettled(makeMark(0).Append(nil), ToTunnel.BuildFrame(0))
	for number, encodedMark := range [][]byte{nil, makeMark(1).Append(nil), nil} {
		for _, fragment := range buildFragments(ToTunnel.GetFlow(), number+1) {
			s.sendSettled(encodedMark, fragment)
		}
	}
	s.requireIncrease(pb.EventKind_arrive, ToTunnel.GetFlow(), [2]int{0, 1}, 2, 1)
	s.requireIncrease(pb.EventKind_leave, ToTunnel.GetFlow(), [2]int{0, 1}, 2, 1)
	for _, logged := range s.records {
		if logged.GetFragmentOffset() != 0 && logged.FlowCount != 0 {
			s.Fatalf("the record {%v} of a later fragment has the flow count %d, expected 0", logged.Event, logged.FlowCount)
		}
	}
}

// checkNoFlowCounts rejects the counts of a switch that does not claim to count every packet.
func checkNoFlowCounts(s *session) {
	s.arm(&pb.Subscribe{})
	s.sendSettled(makeMark(0).Append(nil), ToTunnel.BuildFrame(0))
	if count := s.requireRecord(0, ToTunnel, makeArrival(1)).FlowCount; count != 0 {
		s.Fatalf("a record has the flow count %d, but Features.FlowCounters is not set", count)
	}
}
