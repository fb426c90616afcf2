package agent_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const testMaxVisitCount = 100

func makeClaim(packet *agent.Packet) *pb.Claim {
	return &pb.Claim{ClaimId: 1, Peer: "peer", Flow: packet.Flow.Proto(), HopIndex: 2, PacketId: claimPacketID}
}

// addRivals lets count other traces claim the flows that makePacket returns.
func (f *fixture) addRivals(count int, makePacket func(index int) *agent.Packet) {
	session := f.OpenSession(func() {})
	for index := range count {
		request := &pb.Subscribe{Tag: testTag + 1 + uint64(index), DriverId: 2, Lease: int64(time.Hour), MaxVisitCount: testMaxVisitCount}
		session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}})
		request.ClaimEpoch, request.Claims = session.Next().GetStatuses()[0].GetEpoch(), []*pb.Claim{makeClaim(makePacket(index))}
		session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}})
		session.Next()
	}
}

func getTestPacket(int) *agent.Packet { return &testPacket }

// claimKeys sends claim, and names the fingerprints in its flow.
func (f *fixture) claimKeys(claim *pb.Claim, fingerprints ...uint32) {
	request := &pb.Subscribe{ClaimEpoch: f.status.GetEpoch(), Claims: []*pb.Claim{claim}, MaxVisitCount: testMaxVisitCount, ReportsDeliveries: true}
	if len(fingerprints) > 0 {
		request.ClaimedKeys = []*pb.ClaimedKeys{{ClaimId: claim.GetClaimId(), Flow: claim.GetFlow(), Fingerprints: fingerprints}}
		request.ClaimedKeyCount = uint32(len(fingerprints))
	}
	f.subscribeWith(request)
}

func (f *fixture) fetchFingerprints() (fingerprints []uint32) {
	for _, record := range f.fetchRecords() {
		fingerprints = append(fingerprints, record.Fingerprint)
	}
	return slices.Compact(fingerprints)
}

func TestTraceAmongManyOfItsFlowLogsOnlyTheVisitsOfItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		f.addRivals(200, getTestPacket)
		f.claimKeys(makeClaim(&testPacket))
		for fingerprint := range uint32(50) {
			f.relayCompact(makeCompact(1 + fingerprint))
		}
		f.advance(time.Minute)
		f.claimKeys(makeClaim(&testPacket), 7, 60)
		f.relayCompact(makeCompact(59))
		f.relayCompact(makeCompact(60))
		if logged := f.fetchFingerprints(); !slices.Equal(logged, []uint32{7, 60}) || f.Stats().RecordCount != 4 || f.hasGap() {
			t.Errorf("the trace has logged %v, and all traces %d records; expected the visits 7 and 60 with 4 records and no gap", logged, f.Stats().RecordCount)
		}
		confirmed := f.status.GetKeyStatus()
		if !f.findWatermark().GetRequiresKeys() || confirmed.GetKeyCount() != 2 || confirmed.GetRecordCount() != 2 || confirmed.GetCompleteSince() > int64(time.Second) {
			t.Errorf("key status = %v with watermark %v, expected 2 keys, 2 replayed records, completeness and requires_keys", confirmed, f.findWatermark())
		}
	})
}

func TestClaimsOfOtherConnectionsBetweenTwoAddressesHaveNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		f.addRivals(200, func(index int) *agent.Packet {
			packet := testPacket
			packet.Flow.SourcePort += uint16(1 + index)
			return &packet
		})
		f.claimKeys(makeClaim(&testPacket))
		f.relayCompact(makeCompact(10))
		if logged := f.fetchFingerprints(); !slices.Equal(logged, []uint32{10}) || f.findWatermark().GetRequiresKeys() {
			t.Errorf("the trace has logged %v with watermark %v, expected the visit 10 without a key", logged, f.findWatermark())
		}
		fragment := makeCompact(11)
		fragment.FragmentOffset, fragment.Flow.SourcePort, fragment.Flow.DestinationPort = 8, 0, 0
		f.relayCompact(fragment)
		if f.fetchRecords(); !f.findWatermark().GetRequiresKeys() || f.Stats().RecordCount != 2 {
			t.Errorf("a later fragment has led to %d records in all and watermark %v, expected no copy and requires_keys", f.Stats().RecordCount, f.findWatermark())
		}
	})
}

func TestTraceRequiresKeysAfterItsMaxVisitCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		f.claimKeys(makeClaim(&testPacket))
		for fingerprint := range uint32(10 * testMaxVisitCount) {
			f.relayCompact(makeCompact(1 + fingerprint))
		}
		if logged := f.fetchFingerprints(); len(logged) != testMaxVisitCount || !f.status.GetRequiresKeys() {
			t.Errorf("the trace has logged %d visits with status %v, expected %d and requires_keys", len(logged), f.status, testMaxVisitCount)
		}
	})
}

func TestKeyOfARemovedVisitIsNotComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		f.addRivals(10, getTestPacket)
		f.claimKeys(makeClaim(&testPacket), 1)
		f.advance(time.Second)
		for fingerprint := range uint32(70000) {
			f.relayCompact(makeCompact(2 + fingerprint))
		}
		if f.claimKeys(makeClaim(&testPacket), 2); f.status.GetKeyStatus().GetCompleteSince() <= int64(2*time.Second) {
			t.Errorf("key status = %v, expected it to be complete only after 2 s", f.status.GetKeyStatus())
		}
	})
}

func TestCollectorThatSendsNoKeysGetsAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		f.claim(0)
		f.addRivals(10, getTestPacket)
		f.relayCompact(makeCompact(10))
		if f.fetchRecords(); !f.hasGap() {
			t.Errorf("batches = %v, expected a gap for the visit that was not copied", f.batches)
		}
	})
}

func TestDeliveryOfASharedClaimIsListedOnlyWithItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		wildcard, own, foreign := testPacket, makeCompact(10), makeCompact(11)
		wildcard.Flow.SourcePort, foreign.Flow.SourcePort = 0, own.Flow.SourcePort+1
		claim := makeClaim(&wildcard)
		claim.IsShared = true
		f.claimKeys(claim)
		for _, packet := range []*agent.Packet{foreign, own} {
			f.LeaveToPort(f.receiveCompact(packet), "server/eth0", pb.Link_vm_port, packet)
		}
		if f.claimKeys(claim); len(f.status.GetDeliveries()) > 0 || !f.status.GetHasDelivered() {
			t.Errorf("status = %v, expected has_delivered and no listed delivery", f.status)
		}
		f.claimKeys(claim, 10)
		if listed := f.status.GetDeliveries(); len(listed) != 1 || !proto.Equal(listed[0].GetFlow(), own.Flow.Proto()) || listed[0].GetPacketId() != claimPacketID {
			t.Errorf("deliveries = %v, expected only that of %v", listed, own.Flow)
		}
	})
}

func TestFirstMarksOfEarlierTracesDoNotDisplaceLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		packet := makeCompact(20)
		packet.Flow.Network++
		for f.receiveCompact(packet).IsMarked() {
			packet.Fingerprint++
		}
		f.advance(30 * time.Second)
		f.relayCompact(makeCompact(10))
		if confirmed := f.claim(20 * time.Second); confirmed.GetRecordCount() != 2 || confirmed.GetCompleteSince() != int64(20*time.Second) {
			t.Errorf("claim status = %v, expected 2 replayed records and complete since 20 s", confirmed)
		}
	})
}

func TestRepeatedClaimKeepsItsPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		f.relayCompact(makeCompact(10))
		f.claim(2 * time.Second)
		repeated := makeClaim(&testPacket)
		repeated.Peer = "other"
		if f.claimKeys(repeated); f.status.GetClaims()[0].GetRecordCount() != 2 {
			t.Errorf("claim statuses = %v, expected the 2 records from the first peer", f.status.GetClaims())
		}
	})
}

// FuzzSubscribe gives an agent that holds visits two arbitrary requests. It must not panic, and must still log a marked packet.
func FuzzSubscribe(fuzz *testing.F) {
	encode := func(peer string, since int64) []byte {
		claim := makeClaim(&testPacket)
		claim.Peer, claim.Since, claim.IsShared = peer, since, true
		encoded, _ := proto.Marshal(&pb.Subscribe{
			Claims: []*pb.Claim{claim}, MaxVisitCount: 1, ClaimedKeyCount: 2,
			ClaimedKeys: []*pb.ClaimedKeys{{ClaimId: 1, Flow: claim.GetFlow(), Fingerprints: []uint32{10, 0}}, {ClaimId: 2}},
		})
		return encoded
	}
	fuzz.Add(encode("peer", 9e8), encode("other", 5e8))
	fuzz.Add(encode("", 0), encode("peer", -1))
	fuzz.Fuzz(func(t *testing.T, first, second []byte) {
		synctest.Test(t, func(t *testing.T) {
			f := newCompactFixture(t)
			for _, encoded := range [][]byte{first, second} {
				f.relayCompact(makeCompact(10))
				if request := (&pb.Subscribe{}); proto.Unmarshal(encoded, request) == nil {
					request.ClaimEpoch = f.status.GetEpoch()
					f.subscribeWith(request)
				}
				f.fetchRecords()
				f.advance(time.Minute)
			}
			if !f.receiveMarked(1).IsLogged() {
				t.Error("a marked packet is not logged")
			}
		})
	})
}
