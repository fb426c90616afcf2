package agent_test

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var fingerprintingConfig = agent.Config{ArmPerTrace: true, HooksAllPackets: true, HasFingerprints: true}

func makeFingerprinted(value uint32) *agent.Packet {
	packet := testPacket
	packet.Fingerprint = value
	return &packet
}

func makeQuery(value uint32, start, end time.Duration) *pb.FingerprintQuery {
	return &pb.FingerprintQuery{QueryId: rand.Uint64(), Peer: "peer", Flow: testPacket.Flow.Proto(), Fingerprint: value, Start: int64(start), End: int64(end)}
}

// subscribeWith sends request as the next Subscribe of testTag.
func (f *fixture) subscribeWith(request *pb.Subscribe) {
	f.requestCount++
	request.Tag, request.DriverId, request.RequestTime, request.Lease = testTag, 1, f.requestCount, int64(time.Hour)
	f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}})
	f.read()
}

// startRing requests the ring of testPacket, which is complete when the call returns a second later.
func (f *fixture) startRing() {
	f.subscribeWith(&pb.Subscribe{FingerprintScopes: []*pb.NetworkFlow{testPacket.Flow.Proto()}})
	f.advance(time.Second)
}

// ask returns the answers of the next watermark.
func (f *fixture) ask(queries ...*pb.FingerprintQuery) []*pb.FingerprintAnswer {
	f.subscribeWith(&pb.Subscribe{FingerprintQueries: queries})
	f.fetch()
	f.advance(f.datapath.drainDelay)
	return f.findWatermark().GetFingerprintAnswers()
}

func (f *fixture) receiveUnmarked(packet *agent.Packet) {
	f.ArriveFromTunnel("peer", pb.Link_geneve, nil, packet)
}

func isComplete(answer *pb.FingerprintAnswer, start time.Duration) bool {
	return answer.CompleteSince != nil && answer.GetCompleteSince() <= int64(start)
}

func TestQueryCountsOnlyItsOwnUnmarkedPackets(t *testing.T) {
	validMark := mark.Mark{Tag: testTag + 1, HopIndex: 1}.Append(nil)
	corruptMark := append(slices.Clone(validMark[:mark.Size-1]), ^validMark[mark.Size-1])
	receiveChanged := func(change func(packet *agent.Packet)) func(*fixture, *agent.Packet) {
		return func(f *fixture, packet *agent.Packet) { change(packet); f.receiveUnmarked(packet) }
	}
	for name, test := range map[string]struct {
		send                           func(f *fixture, packet *agent.Packet)
		expectedReceived, expectedSent uint64
	}{
		"unmarked":            {send: (*fixture).receiveUnmarked, expectedReceived: 1},
		"corrupt mark":        {send: func(f *fixture, p *agent.Packet) { f.ArriveFromTunnel("peer", pb.Link_geneve, corruptMark, p) }, expectedReceived: 1},
		"valid mark":          {send: func(f *fixture, p *agent.Packet) { f.ArriveFromTunnel("peer", pb.Link_geneve, validMark, p) }},
		"other peer":          {send: func(f *fixture, p *agent.Packet) { f.ArriveFromTunnel("other", pb.Link_geneve, nil, p) }},
		"other fingerprint":   {send: receiveChanged(func(p *agent.Packet) { p.Fingerprint++ })},
		"other network":       {send: receiveChanged(func(p *agent.Packet) { p.Flow.Network++ })},
		"reversed":            {send: receiveChanged(func(p *agent.Packet) { p.Flow = p.Flow.Reverse() })},
		"later fragment":      {send: receiveChanged(func(p *agent.Packet) { p.FragmentOffset, p.Flow.SourcePort, p.Flow.DestinationPort = 8, 0, 0 }), expectedReceived: 1},
		"segment of a buffer": {send: receiveChanged(func(p *agent.Packet) { p.Fingerprint, p.SegmentCount, p.SegmentPayloadSize = 5000-2*1448, 3, 1448 }), expectedReceived: 1},
		"after a buffer":      {send: receiveChanged(func(p *agent.Packet) { p.Fingerprint, p.SegmentCount, p.SegmentPayloadSize = 5000-3*1448, 3, 1448 })},
		"sent unmarked":       {send: func(f *fixture, p *agent.Packet) { f.LeaveToTunnel(agent.Visit{}, "peer", pb.Link_geneve, nil, p) }, expectedSent: 1},
		"sent without its mark": {
			send: func(f *fixture, p *agent.Packet) { f.LeaveToTunnel(f.receiveMarked(0), "peer", pb.Link_geneve, nil, p) }, expectedSent: 1,
		},
		"sent with a corrupt mark": {
			send: func(f *fixture, p *agent.Packet) {
				f.LeaveToTunnel(f.receiveMarked(0), "peer", pb.Link_geneve, corruptMark, p)
			}, expectedSent: 1,
		},
		"sent with a valid mark": {send: func(f *fixture, p *agent.Packet) {
			f.LeaveToTunnel(f.receiveMarked(0), "peer", pb.Link_geneve, validMark, p)
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
			f.startRing()
			test.send(f, makeFingerprinted(5000))
			sentQuery := makeQuery(5000, time.Second, time.Second)
			sentQuery.Sent = true
			answers := f.ask(makeQuery(5000, time.Second, time.Second), sentQuery)
			for index, expectedCount := range []uint64{test.expectedReceived, test.expectedSent} {
				if answers[index].GetPacketCount() != expectedCount || !isComplete(answers[index], time.Second) {
					t.Errorf("%s: answer %d = %v, expected a complete count of %d", name, index, answers[index], expectedCount)
				}
			}
		})
	}
}

func TestMarkBelongsToTheLastSegmentOfABuffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
		f.startRing()
		buffer := makeFingerprinted(100)
		buffer.SegmentCount, buffer.SegmentPayloadSize = 2, 50
		visit := f.ArriveFromTunnel("peer", pb.Link_geneve, mark.Mark{Tag: testTag, HopIndex: 1}.Append(nil), buffer)
		f.LeaveToPort(visit, "vm-1/eth0", pb.Link_vm_port, buffer)
		answers, records := f.ask(makeQuery(100, 0, time.Second), makeQuery(150, 0, time.Second)), f.listRecords()
		if answers[0].GetPacketCount() != 1 || answers[1].GetPacketCount() != 0 || records[0].Fingerprint != 150 || records[1].Fingerprint != 0 {
			t.Errorf("answers = %v, records = %v, expected the first segment in the ring and the second in the arrive only", answers, records)
		}
	})
}

func TestMarksAndCountersStartRings(t *testing.T) {
	withSource := func(address string) flow.Tuple {
		tuple := testPacket.Flow
		tuple.Source = netip.MustParseAddr(address)
		return tuple
	}
	second, third := withSource("10.0.1.6"), withSource("10.0.1.7")
	receiveSecond := func(f *fixture, peer string) {
		f.ArriveFromTunnel(peer, pb.Link_geneve, mark.Mark{Tag: testTag, PacketID: 1, HopIndex: 1}.Append(nil), &agent.Packet{Flow: second})
	}
	for name, test := range map[string]struct {
		start                           func(f *fixture)
		expectedPair, expectedAllOthers bool
	}{
		"nothing":                   {start: func(*fixture) {}},
		"a mark":                    {start: func(f *fixture) { f.receiveMarked(0) }, expectedPair: true},
		"two pairs from two peers":  {start: func(f *fixture) { f.receiveMarked(0); receiveSecond(f, "other") }, expectedPair: true},
		"two pairs from one peer":   {start: func(f *fixture) { f.receiveMarked(0); receiveSecond(f, "peer") }, expectedPair: true, expectedAllOthers: true},
		"a request for the network": {start: func(f *fixture) { f.subscribeWith(&pb.Subscribe{FingerprintScopes: []*pb.NetworkFlow{{Network: 9}}}) }, expectedPair: true, expectedAllOthers: true},
		"a counter": {
			start: func(f *fixture) {
				f.subscribeWith(&pb.Subscribe{Counters: []*pb.Counter{{Peer: "peer", Flows: []*pb.NetworkFlow{testPacket.Flow.Proto()}}}})
			},
			expectedPair: true,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
			f.subscribe(testTag)
			test.start(f)
			f.advance(time.Second)
			for tuple, isExpected := range map[flow.Tuple]bool{testPacket.Flow: test.expectedPair, testPacket.Flow.Reverse(): test.expectedPair, third: test.expectedAllOthers} {
				query := makeQuery(1, 0, time.Second)
				query.Flow = tuple.Proto()
				answer := f.ask(query)[0]
				if isComplete(answer, 1) != isExpected || isComplete(answer, 0) || f.KeepsFingerprints(&tuple) != isExpected {
					t.Errorf("%s: answer for %s = %v, expected a ring that starts after time 0: %t", name, tuple, answer, isExpected)
				}
			}
			f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: testTag}}})
			if f.KeepsFingerprints(&testPacket.Flow) || f.Stats().BufferBytes != 0 || f.datapath.addRules(0) != 0 {
				t.Errorf("%s: stats = %+v with %d rules after the release, expected no ring", name, f.Stats(), f.datapath.addRules(0))
			}
		})
	}
}

func TestPacketThatWaitedInTheSwitchCountsAsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fingerprintingConfig, &fakeDatapath{drainDelay: 2 * time.Second})
		f.startRing()
		f.fetch()
		for range 3 { // Only the first arrival precedes the end of the drain.
			f.advance(1500 * time.Millisecond)
			f.receiveUnmarked(makeFingerprinted(7))
		}
		query := makeQuery(7, time.Second, time.Second)
		expected := &pb.FingerprintAnswer{QueryId: query.GetQueryId(), LateCount: 1, CompleteSince: new(int64(1))}
		if answers := f.ask(query); !proto.Equal(answers[0], expected) {
			t.Errorf("answers = %v, expected %v", answers, expected)
		}
	})
}

func TestQueryIsAnsweredFromItsEndUntilItIsOmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
		f.startRing()
		query, reversed, withoutFlow := makeQuery(7, 0, 2*time.Second), makeQuery(7, 1, 0), &pb.FingerprintQuery{}
		if answers := f.ask(query, reversed, withoutFlow); len(answers) != 0 {
			t.Errorf("answers before the end = %v, expected none", answers)
		}
		f.advance(time.Second)
		f.session.Close()
		f.session = f.OpenSession(func() {})
		for range 2 {
			if answers := f.ask(query); len(answers) != 1 || !isComplete(answers[0], 1) {
				t.Errorf("answers on a new connection = %v, expected a complete one", answers)
			}
		}
		if answers := f.ask(); len(answers) != 0 {
			t.Errorf("answers without a query = %v, expected none", answers)
		}
	})
}

func TestMissedPacketsMakeTheirPeriodIncomplete(t *testing.T) {
	for name, miss := range map[string]func(f *fixture){
		"no fingerprint": func(f *fixture) { f.receiveUnmarked(&testPacket) },
		"a lost capture": func(f *fixture) { f.DeclareLostFingerprints(2*time.Second, 2*time.Second) },
		"a UDP buffer": func(f *fixture) {
			buffer := makeFingerprinted(1)
			buffer.Flow.Protocol, buffer.SegmentCount, buffer.SegmentPayloadSize = flow.UDP, 2, 100
			f.receiveUnmarked(buffer)
		},
		"a burst beyond the reserve": func(f *fixture) {
			for range 1000 {
				f.receiveUnmarked(makeFingerprinted(1))
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
			f.startRing()
			f.fetch()
			f.advance(time.Second)
			miss(f)
			f.advance(2 * time.Second)
			answers := f.ask(makeQuery(7, 1, time.Second), makeQuery(7, 1, 4*time.Second))
			if !isComplete(answers[0], 1) || answers[1].GetCompleteSince() != int64(2*time.Second+1) {
				t.Errorf("%s: answers = %v, expected a ring that is complete before and after 2 s", name, answers)
			}
		})
	}
}

func TestRingFollowsAFastFlowWithinItsBudget(t *testing.T) {
	const bufferBytes, burstSize, burstCount = 4 << 20, 20, 10000
	synctest.Test(t, func(t *testing.T) {
		config := fingerprintingConfig
		config.MaxBufferBytes = bufferBytes
		f := newFixture(t, config, &fakeDatapath{})
		f.subscribe(testTag)
		f.receiveMarked(0)
		initialBytes := f.Stats().BufferBytes
		for index := range uint32(burstCount) {
			time.Sleep(time.Millisecond)
			for range burstSize {
				f.receiveUnmarked(makeFingerprinted(index + 1))
			}
		}
		answers := f.ask(makeQuery(burstCount-500, 9*time.Second, 10*time.Second), makeQuery(500, 1, time.Second))
		if answers[0].GetPacketCount() != burstSize || !isComplete(answers[0], 9*time.Second) || isComplete(answers[1], time.Second) {
			t.Errorf("answers = %v, expected the last second complete and the first overwritten", answers)
		}
		if ringBytes := f.Stats().PeakBufferBytes - initialBytes; ringBytes > bufferBytes/4 {
			t.Errorf("the ring took %d bytes, expected at most %d", ringBytes, bufferBytes/4)
		}
	})
}

func TestRingOfASlowFlowGrowsByItsUseAndKeepsItsReserve(t *testing.T) {
	const packetCount, reserveCount, entryBytes = 32, 128, 24
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, fingerprintingConfig, &fakeDatapath{})
		f.startRing()
		initialBytes := f.Stats().BufferBytes
		for range packetCount {
			f.receiveUnmarked(makeFingerprinted(1))
			f.advance(time.Second)
		}
		if addedBytes := f.Stats().BufferBytes - initialBytes; addedBytes > 2*packetCount*entryBytes {
			t.Errorf("%d packets added %d bytes, expected at most %d", packetCount, addedBytes, 2*packetCount*entryBytes)
		}
		for range reserveCount {
			f.receiveUnmarked(makeFingerprinted(2))
		}
		f.advance(2 * time.Second)
		if answer := f.ask(makeQuery(2, time.Second, (packetCount+2)*time.Second))[0]; answer.GetPacketCount() != reserveCount || !isComplete(answer, time.Second) {
			t.Errorf("answer = %v, expected a complete count of %d", answer, reserveCount)
		}
	})
}

func TestConcurrentHooksLoseNoFingerprint(t *testing.T) {
	const writerCount, packetCount = 4, 5000
	synctest.Test(t, func(t *testing.T) {
		config := fingerprintingConfig
		config.DefersHooks = true
		f := newFixture(t, config, &fakeDatapath{})
		f.startRing()
		var writers sync.WaitGroup
		for range writerCount {
			writers.Go(func() {
				for range packetCount {
					f.receiveUnmarked(makeFingerprinted(7))
				}
			})
		}
		f.ask(makeQuery(7, 1, time.Second))
		writers.Wait()
		if answer := f.ask(makeQuery(7, 1, time.Second))[0]; answer.GetPacketCount() != writerCount*packetCount || !isComplete(answer, 1) {
			t.Errorf("answer = %v, expected a complete count of %d", answer, writerCount*packetCount)
		}
	})
}

// fakeRings has one buffer of three segments at 3 s, and is complete from 2 s on.
type fakeRings struct{}

func (fakeRings) ReadRing(_ uint64, links []agent.FingerprintLink, _, _ time.Duration, visit func(int, agent.FingerprintEntry)) time.Duration {
	visit(slices.IndexFunc(links, func(link agent.FingerprintLink) bool { return !link.Sent }),
		agent.FingerprintEntry{Time: 3 * time.Second, Fingerprint: 100, SegmentCount: 3, SegmentPayloadSize: 10})
	return 2 * time.Second
}

func TestRingOfTheDatapathIsReadOnceItsRuleIsLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{HasFingerprints: true, FingerprintRings: fakeRings{}}, &fakeDatapath{installDelay: time.Second})
		f.advance(time.Second)
		f.datapath.installError = errors.New("table full")
		f.receiveMarked(0)
		if f.subscribe(testTag); f.status.GetPendingRingCount() != 1 || !f.status.GetHasFingerprints() {
			t.Errorf("status = %v, expected a pending ring", f.status)
		}
		f.advance(time.Second)
		f.datapath.installError = nil
		if answers := f.ask(makeQuery(120, 0, time.Second)); answers[0].CompleteSince != nil || f.status.GetPendingRingCount() != 0 {
			t.Errorf("answers = %v, status = %v after a refusal, expected no ring", answers, f.status)
		}
		f.advance(2 * time.Second)
		sentQuery := makeQuery(120, 0, 4*time.Second)
		sentQuery.Sent = true
		answers := f.ask(sentQuery, makeQuery(120, 0, 4*time.Second))
		if answers[0].GetPacketCount() != 0 || answers[1].GetPacketCount() != 1 || answers[1].GetCompleteSince() != int64(3*time.Second+1) {
			t.Errorf("answers = %v, expected one arrival, in a ring that is complete since the retry of its rule", answers)
		}
	})
}

func TestAgentWithoutFingerprintsInstallsNoRingAndAnswersNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		f.startRing()
		f.receiveMarked(0)
		if answers := f.ask(makeQuery(1, 0, 0)); len(answers) != 0 || f.status.GetHasFingerprints() || f.datapath.addRules(0) != 1 {
			t.Errorf("answers = %v, status = %v with %d rules, expected only the log rule", answers, f.status, f.datapath.addRules(0))
		}
	})
}

type countingFingerprinter struct{ callCount uint32 }

func (c *countingFingerprinter) ComputeFingerprint() uint32 {
	c.callCount++
	return c.callCount
}

func TestUnmarkedPacketAllocatesNothingAndIsHashedOnlyForARing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, fingerprinter := newFixture(t, fingerprintingConfig, &fakeDatapath{}), &countingFingerprinter{}
		f.startRing()
		covered := testPacket
		covered.Fingerprinter = fingerprinter
		other := covered
		other.Flow.Source = other.Flow.Source.Next()
		const packetCount = 1000
		allocationCount := testing.AllocsPerRun(1, func() {
			for range packetCount {
				f.receiveUnmarked(&covered)
				f.receiveUnmarked(&other)
			}
		})
		if allocationCount != 0 || fingerprinter.callCount != 2*packetCount { // AllocsPerRun also runs once to warm up.
			t.Errorf("%v allocations and %d hashes, expected 0 and %d", allocationCount, fingerprinter.callCount, 2*packetCount)
		}
	})
}

// BenchmarkFingerprintRing measures an unmarked arrival without its hash, beside 5,000 rings.
func BenchmarkFingerprintRing(b *testing.B) {
	for _, name := range []string{"no rings", "untraced", "traced"} {
		b.Run(name, func(b *testing.B) {
			config := fingerprintingConfig
			config.HasFingerprints = name != "no rings"
			f, packet := newFixture(b, config, &fakeDatapath{}), makeFingerprinted(7)
			for tag := range uint64(5000) {
				packet.Flow.Source = packet.Flow.Source.Next()
				f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: tag + 1, Lease: int64(time.Hour), FingerprintScopes: []*pb.NetworkFlow{packet.Flow.Proto()}}}})
			}
			if name == "untraced" {
				packet.Flow.Source = packet.Flow.Source.Next()
			}
			for b.Loop() {
				f.receiveUnmarked(packet)
			}
		})
	}
}
