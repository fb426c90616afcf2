package conformance

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// describeFrame returns the input of the fingerprint of frame, which this package has built.
func describeFrame(frame []byte) *fingerprint.Packet {
	header := gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.Lazy).NetworkLayer().(*layers.IPv4)
	return &fingerprint.Packet{
		Source: netip.AddrFrom4([4]byte(header.SrcIP)), Destination: netip.AddrFrom4([4]byte(header.DstIP)), Protocol: flow.Protocol(header.Protocol),
		Payload: header.Payload, Identification: uint32(header.Id), FragmentOffset: header.FragOffset * 8, MoreFragments: header.Flags&layers.IPv4MoreFragments != 0,
	}
}

// readClock returns the agent's time.
func (s *session) readClock() int64 {
	s.subscribe(&pb.Subscribe{})
	return s.status.GetReplyTime()
}

// askFingerprint returns the answer about the packets that equal frame, from start until now.
func (s *session) askFingerprint(frame []byte, isSent bool, start int64) *pb.FingerprintAnswer {
	s.Helper()
	query := s.sendQuery(frame, isSent, start)
	s.waitUntil("answer to a fingerprint query", func() bool { return s.findAnswer(query) != nil })
	return s.findAnswer(query)
}

func (s *session) sendQuery(frame []byte, isSent bool, start int64) *pb.FingerprintQuery {
	packet := describeFrame(frame)
	query := &pb.FingerprintQuery{
		Peer: PreviousSwitchID, Sent: isSent, Fingerprint: fingerprint.Compute(packet), Start: start, End: s.readClock(), QueryId: uint64(s.requestTime),
		Flow: flow.Tuple{Network: Network, Protocol: packet.Protocol, Source: packet.Source, Destination: packet.Destination}.Proto(),
	}
	if isSent {
		query.Peer = NextSwitchID
	}
	s.subscribe(&pb.Subscribe{FingerprintQueries: []*pb.FingerprintQuery{query}})
	s.requireSuccess("fetch", s.connection.Send(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: uint64(s.tag)}}}))
	return query
}

// findAnswer returns the answer to query in the latest watermark, or nil.
func (s *session) findAnswer(query *pb.FingerprintQuery) *pb.FingerprintAnswer {
	for _, answer := range s.watermark.GetFingerprintAnswers() {
		if answer.GetQueryId() == query.GetQueryId() {
			return answer
		}
	}
	return nil
}

func isCompleteSince(answer *pb.FingerprintAnswer, start int64) bool {
	return answer.CompleteSince != nil && answer.GetCompleteSince() <= start
}

// awaitRing returns a time from which the ring of the addresses of frame is complete.
func (s *session) awaitRing(frame []byte) (start int64) {
	s.Helper()
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); time.Sleep(retryInterval) {
		if start = s.readClock(); isCompleteSince(s.askFingerprint(frame, false, start), start) {
			return start
		}
	}
	s.Fatalf("no complete fingerprint ring within %s; the last watermark is {%v}", waitTimeout, s.watermark)
	return 0
}

// requireFingerprintCounts requires complete counts of the packets that equal frame, from start on.
func (s *session) requireFingerprintCounts(description string, frame []byte, start int64, expectedReceived, expectedSent uint64) {
	s.Helper()
	received, sent := s.askFingerprint(frame, false, start), s.askFingerprint(frame, true, start)
	if received.GetPacketCount() != expectedReceived || sent.GetPacketCount() != expectedSent || !isCompleteSince(received, start) || !isCompleteSince(sent, start) {
		s.Fatalf("%s has the answers {%v} and {%v}, expected %d received and %d sent, complete since %d", description, received, sent, expectedReceived, expectedSent, start)
	}
}

// checkFingerprints requires that a marked packet has its fingerprint in both records, and starts the ring of its addresses.
func checkFingerprints(s *session) {
	if s.arm(&pb.Subscribe{}); !s.status.GetHasFingerprints() {
		s.Fatalf("status is {%v}, expected has_fingerprints", s.status)
	}
	marked, repeated, denied := ToTunnel.BuildFrame(1), ToTunnel.BuildFrame(2), Denied.BuildFrame(3)
	s.sendSettled(makeMark(1).Append(nil), marked)
	for _, expected := range []*pb.Event{makeArrival(1), makeDeparture(1)} {
		if actual, expectedValue := s.requireRecord(1, ToTunnel, expected).Fingerprint, fingerprint.Compute(describeFrame(marked)); actual != expectedValue {
			s.Fatalf("the %s record has the fingerprint %#x, expected %#x", expected.GetKind(), actual, expectedValue)
		}
	}
	start, corrupt := s.awaitRing(marked), makeMark(0).Append(nil)
	corrupt[mark.Size-1]++
	otherTrace := mark.Mark{Tag: traceTag + 1, HopIndex: 1}
	for _, encodedMark := range [][]byte{nil, corrupt, makeMark(2).Append(nil), otherTrace.Append(nil), nil} {
		s.sendSettled(encodedMark, repeated)
	}
	s.sendSettled(nil, denied)
	s.requireFingerprintCounts("a packet that came twice unmarked, once with a corrupt mark and twice with a valid one", repeated, start, 3, 3)
	s.requireFingerprintCounts("a denied packet", denied, start, 1, 0)
	s.requireFingerprintCounts("a packet that came only with its mark", marked, start, 0, 0)
	s.requireFingerprintCounts("an interval after the packets", repeated, s.readClock(), 0, 0)
	if answer := s.askFingerprint(repeated, false, s.status.GetArmedSince()-int64(time.Hour)); isCompleteSince(answer, s.status.GetAgentStartTime()-1) {
		s.Fatalf("the answer {%v} is complete before the agent's start at %d", answer, s.status.GetAgentStartTime())
	}
}

// checkRequestedFingerprints requires a ring for a whole network, without any mark, that has TCP segments and fragments too.
// Their fate does not matter.
func checkRequestedFingerprints(s *session) {
	s.arm(&pb.Subscribe{FingerprintScopes: []*pb.NetworkFlow{{Network: Network}}})
	datagram := Denied.GetFlow()
	datagram.Source = datagram.Source.Next().Next()
	segment := datagram
	segment.Protocol = flow.TCP
	fragments, data := buildFragments(datagram, 1), buildTCPFrame(segment, ackFlag, 100)
	const sequenceOffset = ethernetHeaderSize + ipHeaderSize + 4
	laterData := slices.Clone(data)
	binary.BigEndian.PutUint32(laterData[sequenceOffset:], 100)
	frames := [][]byte{buildUDPFrame(datagram, 1), fragments[0], fragments[1], buildTCPFrame(segment, ackFlag, 0), data, laterData}
	start := s.awaitRing(frames[0])
	for _, frame := range frames {
		s.sendSettled(nil, frame)
	}
	for index, frame := range frames {
		if answer := s.askFingerprint(frame, false, start); answer.GetPacketCount() != 1 || !isCompleteSince(answer, start) {
			s.Fatalf("frame %d (%x) has the answer {%v}, expected 1 packet, complete since %d", index, frame, answer, start)
		}
	}
}

// checkPausedFingerprints requires that an answer includes a packet that waited in the switch at the end of its interval.
func checkPausedFingerprints(s *session) {
	frame := ToTunnel.BuildFrame(1)
	s.arm(&pb.Subscribe{FingerprintScopes: []*pb.NetworkFlow{ToTunnel.GetFlow().Proto()}})
	start := s.awaitRing(frame)
	s.requireSuccess("pause", s.target.SetPaused(true))
	s.sendFrame(ToTunnel, 1, nil)
	query := s.sendQuery(frame, false, start)
	isAnswered := func() bool { return s.findAnswer(query) != nil }
	s.receiveUntil(quietPeriod, isAnswered)
	s.requireSuccess("resume", s.target.SetPaused(false))
	s.waitUntil("answer after the pause", isAnswered)
	if answer := s.findAnswer(query); answer.GetPacketCount()+answer.GetLateCount() != 1 {
		s.Fatalf("a waiting packet has the answer {%v}, expected 1 packet", answer)
	}
}

// checkFingerprintBurst requires that an unpaced burst, which may overflow any queue, never looks like a loss on the link.
func checkFingerprintBurst(s *session) {
	const packetCount = 3000
	frame := Denied.BuildFrame(1)
	s.arm(&pb.Subscribe{FingerprintScopes: []*pb.NetworkFlow{Denied.GetFlow().Proto()}})
	start := s.awaitRing(frame)
	for range packetCount {
		s.sendFrame(Denied, 1, nil)
	}
	answer := s.askFingerprint(frame, false, start)
	count := answer.GetPacketCount() + answer.GetLateCount()
	if hidesPackets := count < packetCount && isCompleteSince(answer, start) && s.watermark.GetReceiveDropCount() == 0; hidesPackets || count > packetCount {
		s.Fatalf("%d packets have the answer {%v} and no receive drop, expected all of them or an incomplete ring", packetCount, answer)
	}
}

// checkLostFingerprints requires that a packet whose logs are lost is counted, or makes its period incomplete.
func checkLostFingerprints(s *session) {
	frame := ToTunnel.BuildFrame(1)
	s.arm(&pb.Subscribe{FingerprintScopes: []*pb.NetworkFlow{ToTunnel.GetFlow().Proto()}})
	start := s.awaitRing(frame)
	s.requireSuccess("lose logs", s.target.SetLosingLogs(true))
	s.sendFrame(ToTunnel, 1, nil)
	s.requireSuccess("stop losing logs", s.target.SetLosingLogs(false))
	if answer := s.askFingerprint(frame, false, start); answer.GetPacketCount()+answer.GetLateCount() == 0 && isCompleteSince(answer, start) {
		s.Fatalf("a packet whose logs were lost has the answer {%v}, expected 1 packet or an incomplete ring", answer)
	}
	s.awaitRing(frame)
}

// checkNoFingerprints rejects the fingerprints of a switch that does not claim them.
func checkNoFingerprints(s *session) {
	if s.arm(&pb.Subscribe{}); s.status.GetHasFingerprints() {
		s.Fatalf("status has has_fingerprints, but Features.Fingerprints is not set")
	}
}
