package agent_test

import (
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const queuedRingCount = 40

func makeRingPacket(ringIndex int, fingerprint uint32) *agent.Packet {
	packet := makeFingerprinted(fingerprint)
	packet.Flow.Source = netip.AddrFrom4([4]byte{10, 1, 0, byte(ringIndex)})
	return packet
}

// newRingQueueFixture returns an agent with enough rings for a queue, whose clock reads one second.
func newRingQueueFixture(t *testing.T) *fixture {
	f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
	for index := range queuedRingCount {
		f.sendRequest(&pb.Subscribe{Tag: uint64(1000 + index), Lease: int64(time.Hour), FingerprintScopes: []*pb.NetworkFlow{makeRingPacket(index, 0).Flow.Proto()}})
	}
	f.advance(time.Second)
	return f
}

// askRing returns the answer about the packets with the fingerprint 7 in one ring.
func (f *fixture) askRing(ringIndex int, end time.Duration) *pb.FingerprintAnswer {
	query := makeQuery(7, 1, end)
	query.Flow = makeRingPacket(ringIndex, 0).Flow.Proto()
	return f.ask(query)[0]
}

func TestQueryCountsQueuedFingerprintsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRingQueueFixture(t)
		const writerCount, roundCount = 4, 30
		for round := range roundCount {
			var writers sync.WaitGroup
			for range writerCount {
				writers.Go(func() {
					for index := range 5 * queuedRingCount {
						f.receiveUnmarked(makeRingPacket(index%queuedRingCount, 7))
					}
				})
			}
			// This query moves entries while the hooks write others.
			f.askRing(0, time.Second)
			writers.Wait()
			now := time.Second + time.Duration(round)*100*time.Millisecond
			if answer, expected := f.askRing(round, now), uint64((round+1)*5*writerCount); answer.GetPacketCount() != expected || !isComplete(answer, 1) {
				t.Fatalf("round %d: answer = %v, expected a complete count of %d", round, answer, expected)
			}
			f.advance(100 * time.Millisecond)
		}
		for index := range queuedRingCount {
			f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: uint64(1000 + index)}, {Tag: testTag}}})
		}
		if bufferBytes := f.Stats().BufferBytes; bufferBytes != 0 {
			t.Errorf("%d buffer bytes remain after the releases, expected 0", bufferBytes)
		}
	})
}

func TestOnlyTheRingThatMissesAQueuedPacketIsIncomplete(t *testing.T) {
	for name, miss := range map[string]func(f *fixture){
		"no fingerprint": func(f *fixture) { f.receiveUnmarked(makeRingPacket(0, 0)) },
		"a burst that fills the queue": func(f *fixture) {
			for range 10_000 {
				f.receiveUnmarked(makeRingPacket(0, 7))
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newRingQueueFixture(t)
			miss(f)
			f.receiveUnmarked(makeRingPacket(1, 7))
			if missed, other := f.askRing(0, time.Second), f.askRing(1, time.Second); isComplete(missed, time.Second) || !isComplete(other, 1) || other.GetPacketCount() != 1 {
				t.Errorf("%s: answers = %v and %v, expected an incomplete one and a complete count of 1", name, missed, other)
			}
		})
	}
}

func TestRingOfAWholeNetworkHasThePacketsOfQueuedPairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRingQueueFixture(t)
		f.subscribeWith(&pb.Subscribe{FingerprintScopes: []*pb.NetworkFlow{{Network: testPacket.Flow.Network}}})
		f.advance(time.Second)
		f.receiveUnmarked(makeRingPacket(0, 7))
		f.receiveUnmarked(makeRingPacket(queuedRingCount, 7))
		f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: 1000}}})
		for _, ringIndex := range []int{0, queuedRingCount} {
			if answer := f.askRing(ringIndex, 2*time.Second); answer.GetPacketCount() != 1 || !isComplete(answer, 2*time.Second) {
				t.Errorf("pair %d: answer = %v, expected a complete count of 1", ringIndex, answer)
			}
		}
	})
}

func TestQueuedPacketAllocatesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, packet := newRingQueueFixture(t), makeRingPacket(0, 7)
		if allocationCount := testing.AllocsPerRun(10_000, func() { f.receiveUnmarked(packet) }); allocationCount != 0 {
			t.Errorf("%v allocations for a packet, expected 0", allocationCount)
		}
	})
}
