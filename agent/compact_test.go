package agent_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const claimPacketID = 7

// newCompactFixture returns an armed agent whose clock reads one second.
func newCompactFixture(t *testing.T) *fixture {
	f := newFixture(t, agent.Config{HooksAllPackets: true, HasFingerprints: true, HasCompactMarks: true}, &fakeDatapath{})
	f.advance(time.Second)
	f.subscribeWith(&pb.Subscribe{})
	return f
}

func makeCompact(fingerprint uint32) *agent.Packet {
	packet := makeFingerprinted(fingerprint)
	packet.HasCompactMark = true
	return packet
}

func (f *fixture) receiveCompact(packet *agent.Packet) agent.Visit {
	return f.ArriveFromTunnel("peer", pb.Link_vxlan, nil, packet)
}

func (f *fixture) relayCompact(packet *agent.Packet) {
	f.LeaveToTunnel(f.receiveCompact(packet), "next", pb.Link_vxlan, nil, packet)
}

// claim claims the flow of testPacket from since on, and returns the confirmation.
func (f *fixture) claim(since time.Duration) *pb.ClaimStatus {
	f.subscribeWith(&pb.Subscribe{ClaimEpoch: f.status.GetEpoch(), Claims: []*pb.Claim{{
		ClaimId: 1, Peer: "peer", Flow: testPacket.Flow.Proto(), Since: int64(since), HopIndex: 2, PacketId: claimPacketID,
	}}})
	return f.status.GetClaims()[0]
}

func (f *fixture) fetchRecords() []wire.Record {
	f.fetch()
	f.advance(0)
	return f.listRecords()
}

func (f *fixture) hasGap() bool {
	return slices.ContainsFunc(f.batches, func(batch *pb.RecordBatch) bool { return len(batch.GetGaps()) > 0 })
}

func TestClaimLogsEarlierAndLaterVisitsOfItsFlowOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		otherPort := makeCompact(99)
		otherPort.Flow.SourcePort++
		f.relayCompact(makeCompact(10))
		f.advance(time.Second)
		f.relayCompact(makeCompact(11))
		f.relayCompact(otherPort)
		f.receiveUnmarked(&testPacket)
		inFlight := f.receiveCompact(makeCompact(12))
		f.advance(time.Second)

		confirmed := f.claim(1500 * time.Millisecond)
		f.claim(1500 * time.Millisecond)
		f.LeaveToTunnel(inFlight, "next", pb.Link_vxlan, nil, makeCompact(12))
		f.relayCompact(otherPort)
		f.relayCompact(makeCompact(13))

		type row struct {
			visitIndex  mark.PacketID
			fingerprint uint32
			time        time.Duration
			flowCount   uint64
		}
		var rows []row
		for _, record := range f.fetchRecords() {
			rows = append(rows, row{record.PacketID - mark.FirstVisitNumber, record.Fingerprint, record.Time / time.Second, record.FlowCount})
		}
		expectedRows := []row{{0, 11, 2, 2}, {0, 11, 2, 2}, {1, 12, 2, 4}, {1, 12, 3, 3}, {2, 13, 3, 5}, {2, 13, 3, 4}}
		if !slices.Equal(rows, expectedRows) {
			t.Errorf("records = %v, expected %v", rows, expectedRows)
		}
		if confirmed.GetRecordCount() != 3 || confirmed.GetCompleteSince() != int64(1500*time.Millisecond) {
			t.Errorf("claim status = %v, expected 3 replayed records and complete since 1.5 s", confirmed)
		}
		if departure := f.status.GetDepartures()[0]; !departure.GetHasCompactMark() || departure.GetPacketId() != claimPacketID || departure.GetHopIndex() != 2 {
			t.Errorf("departure = %v, expected the compact mark with the packet ID and hop index of the claim", departure)
		}
		if leave := f.batches[0].GetEvents()[1]; !leave.GetMarkMissing() || !leave.GetHasCompactMark() {
			t.Errorf("leave = %v, expected mark_missing for the collectors that do not know has_compact_mark", leave)
		}
	})
}

func TestClaimIsIncompleteForVisitsThatAreNotHeld(t *testing.T) {
	cases := map[string]func(f *fixture){
		"the retention has passed": func(f *fixture) { f.advance(6 * time.Minute) },
		"the datapath lost events": func(f *fixture) { f.DeclareLostRecords(agent.AnyTag, 0, 2*time.Second) },
		"all packets of the peer have the mark": func(f *fixture) {
			packet := makeCompact(20)
			packet.Flow.Network++
			for f.receiveCompact(packet).IsMarked() {
				packet.Fingerprint++
			}
		},
	}
	for name, disturb := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newCompactFixture(t)
				f.advance(time.Second)
				f.relayCompact(makeCompact(10))
				disturb(f)
				if confirmed := f.claim(time.Second); confirmed.GetCompleteSince() <= int64(2*time.Second) {
					t.Errorf("claim status = %v, expected it to be complete only after 2 s", confirmed)
				}
				if !f.receiveCompact(makeCompact(11)).IsMarked() {
					t.Error("a packet of a claimed flow counts as unmarked")
				}
			})
		})
	}
}

func TestUnknownOutcomeOfACompactVisitIsAGap(t *testing.T) {
	cases := map[string]func(f *fixture){
		"declared before the claim": func(f *fixture) {
			f.DeclareUnknownOutcome(f.receiveCompact(makeCompact(10)), time.Second, time.Second)
			f.claim(0)
		},
		"declared after the claim": func(f *fixture) {
			f.claim(0)
			f.DeclareUnknownOutcome(f.receiveCompact(makeCompact(10)), time.Second, time.Second)
		},
		"the visit outlasts its retention": func(f *fixture) {
			f.claim(0)
			visit := f.receiveCompact(makeCompact(10))
			f.advance(6 * time.Minute)
			f.LeaveToPort(visit, "vm-1/eth0", pb.Link_vm_port, &testPacket)
		},
	}
	for name, run := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newCompactFixture(t)
				run(f)
				if records := f.fetchRecords(); len(records) != 1 || !f.hasGap() {
					t.Errorf("batches = %v, expected one arrive and a gap", f.batches)
				}
			})
		})
	}
}

func TestHeldVisitsReleaseTheirFlowCounters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		f.relayCompact(makeCompact(10))
		heldCount := f.Stats().FlowCounterCount
		f.advance(6 * time.Minute)
		if count := f.Stats().FlowCounterCount; heldCount != 2 || count != 0 {
			t.Errorf("flow counters = %d while held and %d afterwards, expected 2 and 0", heldCount, count)
		}
	})
}

func TestManyKeysStayReservedForExactlyTheirLifetime(t *testing.T) {
	const keysPerSecond, lifetimeSeconds = 500, uint32(mark.CompactKeyLifetime / time.Second)
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		owner, other := f.receiveMarked(1), f.ArriveFromTunnel("peer", pb.Link_geneve, mark.Mark{Tag: testTag + 1, HopIndex: 1}.Append(nil), &testPacket)
		for second := range 3 * lifetimeSeconds {
			for index := range uint32(keysPerSecond) {
				reserve := func(visit agent.Visit, age uint32) bool {
					return f.ReserveCompactMark(visit, "next", makeFingerprinted(1+(second-age)*keysPerSecond+index))
				}
				if !reserve(owner, 0) || reserve(other, min(second, lifetimeSeconds)) || second > lifetimeSeconds && !reserve(other, lifetimeSeconds+1) {
					t.Fatalf("key %d in second %d: expected a new key to be free, one of %d s to be taken, and an older one to be free", index, second, lifetimeSeconds)
				}
			}
			f.advance(time.Second)
		}
	})
}

func TestOnlyOneTraceGetsTheCompactMarkForAKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCompactFixture(t)
		packet, otherNetwork := makeFingerprinted(10), makeFingerprinted(10)
		otherNetwork.Flow.Network++
		relayed, looped, fragment := makeFingerprinted(12), makeCompact(10), makeFingerprinted(13)
		packet.HopLimit, looped.HopLimit, fragment.FragmentOffset = 64, 62, 8
		probe := f.ArriveFromTunnel("peer", pb.Link_geneve, mark.Mark{Tag: testTag, HopIndex: 1, Probe: true}.Append(nil), packet)
		otherTrace := f.ArriveFromTunnel("peer", pb.Link_geneve, mark.Mark{Tag: testTag + 1, HopIndex: 1}.Append(nil), packet)
		for _, step := range []struct {
			name     string
			delay    time.Duration
			visit    agent.Visit
			packet   *agent.Packet
			expected bool
		}{
			{"a probe", 0, probe, packet, false},
			{"a packet without a fingerprint", 0, f.receiveMarked(1), makeFingerprinted(0), false},
			{"the first packet", 0, f.receiveMarked(1), packet, true},
			{"an equal packet of its trace", 0, f.receiveMarked(2), packet, true},
			{"the packet after a loop", 0, f.receiveCompact(looped), looped, true},
			{"a packet that came with the compact mark", 0, f.receiveCompact(makeCompact(12)), relayed, true},
			{"an equal packet from the same sender", 0, f.receiveCompact(makeCompact(12)), relayed, true},
			{"an equal packet from another sender", 0, f.ArriveFromTunnel("other", pb.Link_vxlan, nil, makeCompact(12)), relayed, false},
			{"a packet with the compact mark that equals one of a trace", 0, f.receiveCompact(makeCompact(10)), packet, false},
			{"a fragment", 0, f.receiveMarked(3), fragment, true},
			{"a copy of the fragment", 0, f.receiveMarked(3), fragment, true},
			{"an equal fragment of another packet", 0, f.receiveMarked(4), fragment, false},
			{"an equal packet of another network", 0, otherTrace, otherNetwork, true},
			{"an equal packet of another trace", mark.CompactKeyLifetime, otherTrace, packet, false},
			{"a packet that translation has made equal", 0, f.receiveCompact(makeCompact(11)), packet, false},
			{"an equal packet after the lifetime", time.Second, otherTrace, packet, true},
		} {
			f.advance(step.delay)
			if isReserved := f.ReserveCompactMark(step.visit, "next", step.packet); isReserved != step.expected {
				t.Errorf("%s: ReserveCompactMark = %t, expected %t", step.name, isReserved, step.expected)
			}
		}
	})
}

// A collector lowers Claim.since when its clock samples change, which can be long after the claimed visits were removed.
func TestLoweredClaimIsIncompleteOnlyForAVisitThatItLacks(t *testing.T) {
	const firstSince, loweredSince = 2900 * time.Millisecond, 2500 * time.Millisecond
	cases := map[string]struct {
		earlierVisitTime, delay, expectedCompleteSince time.Duration
	}{
		"the earlier visit precedes the lowered claim": {2 * time.Second, 90 * time.Second, loweredSince},
		"the earlier visit is in the added period":     {2700 * time.Millisecond, 6 * time.Minute, 2700*time.Millisecond + 1},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newCompactFixture(t)
				f.advance(testCase.earlierVisitTime - time.Second)
				f.relayCompact(makeCompact(10))
				f.advance(3*time.Second - testCase.earlierVisitTime)
				f.relayCompact(makeCompact(11))
				f.claim(firstSince)
				for range testCase.delay / (10 * time.Second) {
					f.advance(10 * time.Second)
					f.subscribeWith(&pb.Subscribe{})
				}
				if actual := time.Duration(f.claim(loweredSince).GetCompleteSince()); actual != testCase.expectedCompleteSince {
					t.Errorf("complete_since = %v, expected %v", actual, testCase.expectedCompleteSince)
				}
				if records := f.fetchRecords(); len(records) != 2 || records[0].Fingerprint != 11 {
					t.Errorf("records = %v, expected the 2 of fingerprint 11", records)
				}
			})
		})
	}
}
