package agent_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func makeListingQuery() *pb.FingerprintQuery {
	query := makeQuery(0, time.Second, 2*time.Second)
	query.Sent, query.ListsFingerprints = true, true
	return query
}

func makeMatchQuery(values ...uint32) *pb.FingerprintQuery {
	query := makeQuery(0, time.Second, 2*time.Second)
	query.MatchedFingerprints = values
	return query
}

func TestListingHasOnlyTheDeparturesOfItsConnectionToItsPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
		f.startRing()
		otherConnection, buffer := makeFingerprinted(2), makeFingerprinted(100)
		otherConnection.Flow.SourcePort++
		buffer.SegmentCount, buffer.SegmentPayloadSize = 3, 10
		for _, packet := range []*agent.Packet{makeFingerprinted(1), otherConnection, buffer, makeFingerprinted(1)} {
			f.LeaveToTunnel(agent.Visit{}, "peer", pb.Link_geneve, nil, packet)
		}
		f.LeaveToTunnel(agent.Visit{}, "other", pb.Link_geneve, nil, makeFingerprinted(3))
		f.receiveUnmarked(makeFingerprinted(4))
		f.advance(2 * time.Second)
		f.LeaveToTunnel(agent.Visit{}, "peer", pb.Link_geneve, nil, makeFingerprinted(5))
		if actual, expected := f.ask(makeListingQuery())[0].GetFingerprints(), []uint32{1, 100, 110, 120, 1}; !slices.Equal(actual, expected) {
			t.Errorf("fingerprints = %v, expected %v", actual, expected)
		}
	})
}

func TestListsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
		f.startRing()
		buffer := makeFingerprinted(100)
		buffer.SegmentCount, buffer.SegmentPayloadSize = agent.MaxListedFingerprintCount+1, 1
		f.LeaveToTunnel(agent.Visit{}, "peer", pb.Link_geneve, nil, buffer)
		f.advance(2 * time.Second)
		answers := f.ask(makeListingQuery(), makeMatchQuery(make([]uint32, agent.MaxListedFingerprintCount+1)...))
		if len(answers) != 1 || len(answers[0].GetFingerprints()) != agent.MaxListedFingerprintCount {
			t.Errorf("got %d answers, expected only a listing of %d fingerprints", len(answers), agent.MaxListedFingerprintCount)
		}
	})
}

func TestMatchPairsEqualPacketsOneForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
		f.startRing()
		for _, value := range []uint32{1, 1, 1, 2, 9} {
			f.receiveUnmarked(makeFingerprinted(value))
		}
		f.ArriveFromTunnel("other", pb.Link_geneve, nil, makeFingerprinted(3))
		f.advance(2 * time.Second)
		answers := f.ask(makeMatchQuery(1, 2, 2, 3), makeQuery(1, time.Second, 2*time.Second))
		if answers[0].GetMatchedCount() != 2 || !isComplete(answers[0], time.Second) || answers[1].GetPacketCount() != 3 {
			t.Errorf("answers = %v, expected a complete matched_count of 2, and a packet_count of 3", answers)
		}
	})
}

// The sender lists a packet as unmarked if only the underlay gave it the TTL of the compact mark.
func TestMatchIncludesClaimedArrivalsWithTheCompactMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := fingerprintingConfig
		config.HasCompactMarks = true
		f := newFixture(t, config, &fakeDatapath{})
		f.startRing()
		f.subscribeWith(&pb.Subscribe{ClaimEpoch: f.status.GetEpoch(), Claims: []*pb.Claim{{ClaimId: 1, HopIndex: 1, Peer: "peer", Flow: testPacket.Flow.Proto()}}})
		packet := makeFingerprinted(1)
		packet.HasCompactMark = true
		f.ArriveFromTunnel("peer", pb.Link_vxlan, nil, packet)
		f.advance(2 * time.Second)
		if answers := f.ask(makeMatchQuery(1), makeQuery(1, time.Second, 2*time.Second)); answers[0].GetMatchedCount() != 1 || answers[1].GetPacketCount() != 0 {
			t.Errorf("answers = %v, expected a matched_count of 1, and no unmarked arrival", answers)
		}
	})
}

func TestRingOfTheDatapathIsMatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{HasFingerprints: true, FingerprintRings: fakeRings{}}, &fakeDatapath{})
		f.startRing()
		f.advance(3 * time.Second)
		query := makeMatchQuery(100, 120, 130)
		query.End = int64(4 * time.Second)
		if answer := f.ask(query)[0]; answer.GetMatchedCount() != 2 || answer.GetCompleteSince() != int64(2*time.Second) {
			t.Errorf("answer = %v, expected a matched_count of 2 that is complete since 2s", answer)
		}
	})
}
