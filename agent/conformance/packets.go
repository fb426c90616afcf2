package conformance

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func makeArrival(hopIndex int) *pb.Event {
	return &pb.Event{Kind: pb.EventKind_arrive, HopIndex: uint32(hopIndex), Link: pb.Link_geneve, Peer: PreviousSwitchID}
}

func makeDeparture(hopIndex int) *pb.Event {
	return &pb.Event{Kind: pb.EventKind_leave, HopIndex: uint32(hopIndex), Link: pb.Link_geneve, Peer: NextSwitchID}
}

// checkForwarding covers every hop index that can be incremented.
func checkForwarding(s *session) {
	s.arm(&pb.Subscribe{})
	for hopIndex := range mark.MaxHopIndex {
		sent := mark.Mark{Tag: traceTag, PacketID: mark.PacketID(hopIndex * 61), HopIndex: uint8(hopIndex), Flush: hopIndex%100 == 0}
		s.sendFrame(ToTunnel, int(sent.PacketID), sent.Append(nil))
		s.requireForwarded(sent)
	}
	s.passWatermark()
	for hopIndex := range mark.MaxHopIndex {
		arrival, departure := s.requireRecord(hopIndex*61, ToTunnel, makeArrival(hopIndex)), s.requireRecord(hopIndex*61, ToTunnel, makeDeparture(hopIndex))
		if arrival.Time > departure.Time {
			s.Fatalf("the arrive at hop index %d has time %s, after the leave at %s", hopIndex, arrival.Time, departure.Time)
		}
	}
	s.requireRecordCount(2 * mark.MaxHopIndex)
}

func checkUnarmedForwarding(s *session) {
	s.sendMarked(ToTunnel, 1)
	s.requireForwarded(makeMark(1))
}

func checkUnmarkedPackets(s *session) {
	s.arm(&pb.Subscribe{})
	// The marked packet comes first, so that a cached flow of its tuple exists.
	s.sendMarked(ToTunnel, 0)
	s.requireForwarded(makeMark(0))
	for number := 1; number <= 20; number++ {
		s.sendFrame(ToTunnel, number, nil)
		if encoded := s.requireOutput(ToTunnel, number); encoded != nil {
			s.Fatalf("unmarked packet %d left with the mark %x", number, encoded)
		}
	}
	s.sendMarked(ToTunnel, 21)
	s.requireForwarded(makeMark(21))
	s.passWatermark()
	s.requireRecordCount(4)
}

func checkSwappedIDs(s *session) {
	s.arm(&pb.Subscribe{})
	for packetID := 1; packetID <= 3; packetID++ {
		encoded := makeMark(packetID).Append(nil)
		if packetID&1 != 0 {
			slices.Reverse(encoded[mark.PacketIDOffset:][:mark.PacketIDSize])
		}
		if packetID&2 != 0 {
			slices.Reverse(encoded[mark.TagOffset:][:mark.TagSize])
		}
		s.sendFrame(ToTunnel, packetID, encoded)
		s.requireForwarded(makeMark(packetID))
		s.passWatermark()
		s.requireRecord(packetID, ToTunnel, makeArrival(1))
		s.requireRecord(packetID, ToTunnel, makeDeparture(1))
	}
}

// checkCorruptMark inverts each bit in turn. One is the probe flag, which must not count without the checksum.
func checkCorruptMark(s *session) {
	s.arm(&pb.Subscribe{})
	for index := range 8 * mark.Size {
		encoded := makeMark(index).Append(nil)
		encoded[index/8] ^= 1 << (index % 8)
		s.sendFrame(ToTunnel, index, encoded)
		if parsed, err := mark.Parse(s.requireOutput(ToTunnel, index)); err == nil {
			s.Fatalf("the corrupt mark %x left as the valid mark %+v", encoded, parsed)
		}
	}
	s.passWatermark()
	s.requireRecordCount(0)
	if !slices.ContainsFunc(s.watermark.GetCorruptMarks(), func(span *pb.CorruptMarks) bool {
		return span.GetFlowHash() == 0 || span.GetFlowHash() == ToTunnel.GetFlow().Hash()
	}) {
		s.Fatalf("watermark %v does not report the corrupt marks", s.watermark)
	}
}

func checkDelivery(s *session) {
	s.arm(&pb.Subscribe{})
	s.sendMarked(ToPort, 1)
	s.requireOutput(ToPort, 1)
	s.passWatermark()
	s.requireRecord(1, ToPort, &pb.Event{Kind: pb.EventKind_leave, HopIndex: 1, Link: pb.Link_vm_port, Peer: DestinationPortName})
	s.requireRecordCount(2)
}

func checkDenial(s *session) {
	s.arm(&pb.Subscribe{})
	s.sendMarked(Denied, 1)
	s.passWatermark()
	s.requireRecord(1, Denied, makeArrival(1))
	drop := s.requireRecord(1, Denied, &pb.Event{Kind: pb.EventKind_error, HopIndex: 1}).GetDrop()
	if drop.GetReason() != pb.DropReason_acl_deny || drop.GetRuleId() != DenyRuleID {
		s.Fatalf("the drop is {%v}, expected acl_deny by rule %s", drop, DenyRuleID)
	}
	s.requireRecordCount(2)
}

func checkSilentDrop(s *session) {
	s.arm(&pb.Subscribe{})
	s.sendMarked(SilentDrop, 1)
	s.passWatermark()
	s.requireRecord(1, SilentDrop, makeArrival(1))
	s.requireRecordCount(1)
}

func checkFailedSend(s *session) {
	s.arm(&pb.Subscribe{})
	for packetID, route := range []Route{FailedSend, FailedDelivery} {
		s.sendMarked(route, packetID)
		s.passWatermark()
		s.requireRecord(packetID, route, makeArrival(1))
		if found := s.findRecord(packetID, pb.EventKind_leave); found != nil {
			s.Fatalf("the packet of route %d was not sent, but has the record {%v}", route, found.Event)
		}
	}
}

// checkProbeDiscarded also requires that the discard does not look like a drop.
func checkProbeDiscarded(s *session) {
	s.arm(&pb.Subscribe{})
	s.sendFrame(ToPort, 1, mark.Mark{Tag: traceTag, PacketID: 1, HopIndex: 1, Probe: true}.Append(nil))
	s.sendFrame(ToPort, 2, nil)
	s.requireOutput(ToPort, 2)
	s.passWatermark()
	if s.findRecord(1, pb.EventKind_leave) == nil && !s.hasGap(s.status.GetArmedSince()) {
		s.Fatalf("the probe has neither a leave record nor a gap")
	}
	receiver, isReceiver := s.target.(ProbeReceiver)
	if !isReceiver {
		if s.status.GetAcceptsProbeProtocol() {
			s.Fatalf("the status has accepts_probe_protocol, but the fixture is no ProbeReceiver")
		}
		return
	}
	for _, encodedMark := range [][]byte{mark.Mark{Tag: traceTag, PacketID: 3, HopIndex: 1, Probe: true}.Append(nil), nil} {
		s.requireSuccess("send a probe from the tunnel", receiver.SendProbeFromTunnel(encodedMark, ToPort.BuildFrame(3)))
	}
	s.sendFrame(ToPort, 4, nil)
	s.requireOutput(ToPort, 4)
	if s.passWatermark(); s.findRecord(3, pb.EventKind_arrive) == nil {
		s.Fatalf("the probe with mark.ProbeProtocolType has no arrive record")
	}
}

func checkProbeForwarded(s *session) {
	probe := mark.Mark{Tag: traceTag, PacketID: 1, HopIndex: 1, Probe: true}
	s.sendFrame(ToTunnel, 1, probe.Append(nil))
	output := s.receiveOutput("a probe")
	if probe.HopIndex++; !bytes.Equal(output.Mark, probe.Append(nil)) {
		s.Fatalf("the forwarded mark is %x, expected %x", output.Mark, probe.Append(nil))
	}
	s.requireProbeProtocol(output)
}

// requireProbeProtocol checks the header of a probe, if the fixture shows it. With Ethernet's protocol type, a probe reaches
// a guest once its mark is lost.
func (s *session) requireProbeProtocol(output Output) {
	if header := output.TunnelHeader; len(header) >= geneveHeaderSize && binary.BigEndian.Uint16(header[2:]) != mark.ProbeProtocolType {
		s.Fatalf("a probe has the Geneve header %x, expected the protocol type %#x", header, mark.ProbeProtocolType)
	}
}
