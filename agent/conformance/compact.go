package conformance

import (
	"slices"

	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// claimedHopIndex is the hop index of every claim.
const claimedHopIndex = 3

func (s *session) sendWithTTL(route Route, number int, outerTTL uint8) {
	s.Helper()
	s.sendFrameWithTTL(route.BuildFrame(number), outerTTL)
}

func (s *session) sendFrameWithTTL(frame []byte, outerTTL uint8) {
	s.Helper()
	receiver, isReceiver := s.target.(CompactReceiver)
	if !isReceiver {
		s.Fatalf("Features.CompactMarks is set, but the switch is no CompactReceiver")
	}
	s.requireSuccess("send from the tunnel", receiver.SendFromTunnelWithTTL(outerTTL, frame))
}

func (s *session) armCompact() {
	if s.arm(&pb.Subscribe{}); !s.status.GetHasCompactMarks() {
		s.Fatalf("status is {%v}, expected has_compact_marks", s.status)
	}
}

// claimRoute claims the packets of route from peer since the hop was armed, and requires that the agent has held them all.
func (s *session) claimRoute(route Route, peer string) {
	s.Helper()
	claim := &pb.Claim{
		ClaimId: uint64(route)<<8 | uint64(len(peer)), Peer: peer, Flow: route.GetFlow().Proto(), Since: s.status.GetArmedSince(), HopIndex: claimedHopIndex,
	}
	s.subscribe(&pb.Subscribe{Claims: []*pb.Claim{claim}, ClaimEpoch: s.status.GetEpoch()})
	if !slices.ContainsFunc(s.status.GetClaims(), func(status *pb.ClaimStatus) bool {
		return status.GetClaimId() == claim.GetClaimId() && status.GetCompleteSince() <= claim.GetSince()
	}) {
		s.Fatalf("status has the claims %v, expected {%v}, complete since its start", s.status.GetClaims(), claim)
	}
}

// requireOuterTTL requires that the next output is the packet with number, without a 16-byte mark, and with the compact one if isCompact is set.
func (s *session) requireOuterTTL(route Route, number int, isCompact bool) {
	s.Helper()
	if output := s.receivePacket(route, number); output.Mark != nil || mark.IsCompactTTL(output.OuterTTL) != isCompact {
		s.Fatalf("packet %d left with the mark %x and the outer TTL %d, expected no mark, and %t for a TTL from %d to %d",
			number, output.Mark, output.OuterTTL, isCompact, mark.MinCompactTTL, mark.CompactTTL)
	}
}

// requireVisit returns the visit number of the packet of route with number, whose arrive record the watermark must cover.
func (s *session) requireVisit(route Route, number int) (visitNumber int) {
	s.Helper()
	expectedFingerprint := fingerprint.Compute(describeFrame(route.BuildFrame(number)))
	for _, logged := range s.records {
		if logged.GetKind() == pb.EventKind_arrive && logged.Fingerprint == expectedFingerprint && logged.PacketID.IsVisitNumber() {
			return int(s.requireRecord(int(logged.PacketID), route, makeArrival(claimedHopIndex)).PacketID)
		}
	}
	s.Fatalf("no arrive record has a visit number and the fingerprint %#x of packet %d; gaps: %v", expectedFingerprint, number, s.gaps)
	return 0
}

// requireTunnelLeave requires a leave of the packet of route with number. A collector of 0.3.0 reads a compact mark as a missing one.
func (s *session) requireTunnelLeave(packetID int, route Route, number int, isCompact bool) {
	s.Helper()
	found := s.findRecord(packetID, pb.EventKind_leave)
	if found == nil {
		s.Fatalf("the watermark covers no leave record of packet %d; gaps: %v", number, s.gaps)
	}
	expectedFingerprint := fingerprint.Compute(describeFrame(route.BuildFrame(number)))
	if found.GetPeer() != NextSwitchID || !found.GetMarkMissing() || found.GetHasCompactMark() != isCompact || found.Fingerprint != expectedFingerprint {
		s.Fatalf("packet %d has the leave {%v} with the fingerprint %#x, expected the peer %q, mark_missing, has_compact_mark %t and %#x",
			number, found.Event, found.Fingerprint, NextSwitchID, isCompact, expectedFingerprint)
	}
}

// checkCompactForwarding requires that packets go on with the compact mark, and that a claim logs the earlier and the later
// ones once, however often it is sent.
func checkCompactForwarding(s *session) {
	s.armCompact()
	outerTTLs := []uint8{mark.CompactTTL, mark.MinCompactTTL, mark.CompactTTL - 1, mark.MinCompactTTL + 1}
	for number, outerTTL := range outerTTLs {
		if number == len(outerTTLs)/2 {
			s.passWatermark()
			s.requireRecordCount(0)
			s.claimRoute(ToTunnel, PreviousSwitchID)
		}
		s.sendWithTTL(ToTunnel, number, outerTTL)
		s.requireOuterTTL(ToTunnel, number, true)
	}
	s.claimRoute(ToTunnel, PreviousSwitchID)
	s.passWatermark()
	for number := range outerTTLs {
		s.requireTunnelLeave(s.requireVisit(ToTunnel, number), ToTunnel, number, true)
	}
	s.requireRecordCount(2 * len(outerTTLs))
}

// checkOrdinaryTTLs requires that a packet with a TTL outside the range is unmarked, and that only such a packet is in the ring.
func checkOrdinaryTTLs(s *session) {
	s.armCompact()
	s.claimRoute(ToTunnel, PreviousSwitchID)
	frame := ToTunnel.BuildFrame(1)
	start, outerTTLs := s.awaitRing(frame), []uint8{64, 128, mark.MinCompactTTL - 1, mark.CompactTTL + 1, 255}
	for _, outerTTL := range outerTTLs {
		s.sendWithTTL(ToTunnel, 1, outerTTL)
		s.requireOuterTTL(ToTunnel, 1, false)
	}
	s.passWatermark()
	s.requireRecordCount(0)
	s.sendWithTTL(ToTunnel, 1, mark.CompactTTL)
	s.requireOuterTTL(ToTunnel, 1, true)
	s.passWatermark()
	s.requireFingerprintCounts("a packet that came with five ordinary TTLs and once with the compact mark", frame, start, uint64(len(outerTTLs)), uint64(len(outerTTLs)))
}

// checkCompactOutcomes requires the records of a delivery and a denial, and that a claim covers only its flow and its peer.
func checkCompactOutcomes(s *session) {
	s.armCompact()
	s.sendWithTTL(ToPort, 1, mark.CompactTTL)
	s.requireOutput(ToPort, 1)
	s.sendWithTTL(Denied, 2, mark.CompactTTL)
	s.claimRoute(ToTunnel, PreviousSwitchID)
	s.claimRoute(ToPort, NextSwitchID)
	s.passWatermark()
	s.requireRecordCount(0)
	s.claimRoute(ToPort, PreviousSwitchID)
	s.claimRoute(Denied, PreviousSwitchID)
	s.passWatermark()
	s.requireRecord(s.requireVisit(ToPort, 1), ToPort, &pb.Event{Kind: pb.EventKind_leave, HopIndex: claimedHopIndex, Link: pb.Link_vm_port, Peer: DestinationPortName})
	denial := s.findRecord(s.requireVisit(Denied, 2), pb.EventKind_error)
	if denial == nil || denial.GetDrop().GetReason() != pb.DropReason_acl_deny {
		s.Fatalf("a denied packet with the compact mark has the error record %v, expected acl_deny", denial)
	}
}

// checkPausedCompactWatermark requires that a watermark waits for a packet with the compact mark, which names no tag.
func checkPausedCompactWatermark(s *session) {
	s.armCompact()
	s.claimRoute(ToTunnel, PreviousSwitchID)
	s.requireSuccess("pause", s.target.SetPaused(true))
	s.sendWithTTL(ToTunnel, 1, mark.CompactTTL)
	hasPassed := s.requestWatermark()
	if s.receiveUntil(quietPeriod, hasPassed) {
		s.Fatalf("watermark {%v} passed over a waiting packet with the compact mark", s.watermark)
	}
	s.requireSuccess("resume", s.target.SetPaused(false))
	s.waitUntil("watermark after the pause", hasPassed)
	s.requireTunnelLeave(s.requireVisit(ToTunnel, 1), ToTunnel, 1, true)
}

// checkCompactKeys requires the compact mark where the 16-byte mark does not fit, but not on a packet that equals one of
// another trace.
func checkCompactKeys(s *session) {
	s.armCompact()
	const repeatedNumber = 1
	s.sendFrame(WithoutHeadroom, repeatedNumber, mark.Mark{Tag: traceTag + 1, HopIndex: 1}.Append(nil))
	s.requireOuterTTL(WithoutHeadroom, repeatedNumber, true)
	for _, number := range []int{repeatedNumber, repeatedNumber + 1} {
		s.sendMarked(WithoutHeadroom, number)
		s.requireOuterTTL(WithoutHeadroom, number, number != repeatedNumber)
		s.passWatermark()
		s.requireTunnelLeave(number, WithoutHeadroom, number, number != repeatedNumber)
	}
}

// checkCompactFragmentKeys requires that of the fragments of two equal packets, only those of the first keep the compact mark.
func checkCompactFragmentKeys(s *session) {
	s.armCompact()
	for _, isCompact := range []bool{true, false} {
		for index, fragment := range buildFragments(ToTunnel.GetFlow(), 1) {
			s.sendFrameWithTTL(fragment, mark.CompactTTL)
			if output := s.receiveOutput("a fragment"); mark.IsCompactTTL(output.OuterTTL) != isCompact {
				s.Fatalf("fragment %d left with the outer TTL %d, expected %t for a TTL from %d to %d", index, output.OuterTTL, isCompact, mark.MinCompactTTL, mark.CompactTTL)
			}
		}
	}
}

// checkNoCompactMarks rejects the compact marks of a switch that does not claim them.
func checkNoCompactMarks(s *session) {
	if s.arm(&pb.Subscribe{}); s.status.GetHasCompactMarks() {
		s.Fatalf("status has has_compact_marks, but Features.CompactMarks is not set")
	}
}
