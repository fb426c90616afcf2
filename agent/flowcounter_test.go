package agent_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var countingConfig = agent.Config{ArmPerTrace: true, HooksAllPackets: true}

func encodeMark(tag mark.Tag) []byte { return mark.Mark{Tag: tag, HopIndex: 1}.Append(nil) }

// relay passes packet from a tunnel to a port, whose packets have another source port.
func (f *fixture) relay(encodedMark []byte, packet agent.Packet) {
	visit := f.ArriveFromTunnel("peer", pb.Link_geneve, encodedMark, &packet)
	packet.Flow.SourcePort++
	f.LeaveToPort(visit, "vm-2/eth0", pb.Link_vm_port, &packet)
}

// requireCounts fetches testTag, and compares the flow counts of its records and the readings of its watermark.
func (f *fixture) requireCounts(t *testing.T, expectedCounts, expectedReadings []uint64) {
	t.Helper()
	f.fetch()
	f.advance(0)
	f.batches = slices.DeleteFunc(f.batches, func(batch *pb.RecordBatch) bool { return batch.GetTag() != testTag })
	var counts, readings []uint64
	for _, record := range f.listRecords() {
		counts = append(counts, record.FlowCount)
	}
	for _, reading := range f.findWatermark().GetFlowReadings() {
		if readings = append(readings, reading.GetPacketCount()); counts[reading.GetSequence()] == 0 {
			t.Errorf("reading {%v} names a record without a flow count", reading)
		}
	}
	if !slices.Equal(counts, expectedCounts) || !slices.Equal(readings, expectedReadings) {
		t.Errorf("flow counts = %v and readings = %v, expected %v and %v", counts, readings, expectedCounts, expectedReadings)
	}
}

func TestFlowCountersCountWhatTheirContractSays(t *testing.T) {
	change := func(modify func(packet *agent.Packet)) func(f *fixture) {
		return func(f *fixture) {
			packet := testPacket
			modify(&packet)
			f.relay(nil, packet)
		}
	}
	for name, test := range map[string]struct {
		send                           func(f *fixture)
		expectedArrivals, expectedLeft uint64
	}{
		"unmarked":        {func(f *fixture) { f.relay(nil, testPacket) }, 1, 1},
		"corrupt mark":    {func(f *fixture) { f.relay(make([]byte, mark.Size), testPacket) }, 1, 1},
		"unarmed trace":   {func(f *fixture) { f.relay(encodeMark(testTag+1), testPacket) }, 1, 1},
		"dropped":         {func(f *fixture) { f.ArriveFromTunnel("peer", pb.Link_geneve, nil, &testPacket) }, 1, 0},
		"segments":        {change(func(packet *agent.Packet) { packet.SegmentCount = 40 }), 40, 40},
		"first fragment":  {change(func(packet *agent.Packet) { packet.FragmentLength = 8 }), 1, 1},
		"later fragment":  {change(func(packet *agent.Packet) { packet.FragmentOffset = 8 }), 0, 0},
		"another network": {change(func(packet *agent.Packet) { packet.Flow.Network++ }), 0, 0},
		"reply":           {change(func(packet *agent.Packet) { packet.Flow = packet.Flow.Reverse() }), 0, 0},
		"another peer":    {func(f *fixture) { f.ArriveFromTunnel("other", pb.Link_geneve, nil, &testPacket) }, 0, 0},
		"opposite kind":   {func(f *fixture) { f.LeaveToTunnel(agent.Visit{}, "peer", pb.Link_geneve, nil, &testPacket) }, 0, 0},
		"probe":           {func(f *fixture) { f.relay(mark.Mark{Tag: testTag + 1, Probe: true}.Append(nil), testPacket) }, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, countingConfig, &fakeDatapath{})
				f.subscribe(testTag)
				for range 2 {
					f.relay(encodeMark(testTag), testPacket)
					test.send(f)
				}
				f.requireCounts(t, []uint64{1, 1, 2 + test.expectedArrivals, 2 + test.expectedLeft}, []uint64{2 + 2*test.expectedArrivals, 2 + 2*test.expectedLeft})
			})
		})
	}
}

func TestFirstHopCountsItsPortAndTunnel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, countingConfig, &fakeDatapath{})
		f.startSampler(testTag, testPacket.Flow, 1, 1)
		for range 5 {
			f.forward(&testPacket)
		}
		f.ArriveFromPort(testPort+1, &testPacket)
		f.requireCounts(t, []uint64{1, 1}, []uint64{5, 5})
	})
}

func TestRecordsHaveNoFlowCountUnlessTheHooksSeeAllPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		f.subscribe(testTag)
		f.relay(encodeMark(testTag), testPacket)
		f.requireCounts(t, []uint64{0, 0}, nil)
	})
}

func TestProbesCountOnlyForTheirOwnTraceAndAlsoInAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := countingConfig
		config.MaxTraceRecordCount = 4
		f := newFixture(t, config, &fakeDatapath{})
		f.subscribe(testTag + 1)
		f.subscribe(testTag)
		for range 3 {
			f.relay(mark.Mark{Tag: testTag, Probe: true}.Append(nil), testPacket)
			f.relay(mark.Mark{Tag: testTag + 1, Probe: true}.Append(nil), testPacket)
			f.relay(nil, testPacket)
		}
		f.requireCounts(t, []uint64{1, 1, 3, 3}, []uint64{6, 6})
	})
}

func TestFlowCountersAreSharedBoundedAndReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, other := countingConfig, testPacket
		config.MaxFlowCounterCount, other.Flow.DestinationPort = 4, 80
		f := newFixture(t, config, &fakeDatapath{})
		f.subscribe(testTag + 1)
		f.subscribe(testTag)
		f.relay(encodeMark(testTag+1), testPacket)
		f.relay(encodeMark(testTag+1), other)
		f.relay(encodeMark(testTag), testPacket)
		other.Flow.DestinationPort++
		f.relay(encodeMark(testTag), other)
		f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: testTag + 1}}})
		f.relay(encodeMark(testTag), testPacket)
		f.relay(encodeMark(testTag), other)
		f.requireCounts(t, []uint64{2, 2, 0, 0, 3, 3, 1, 1}, []uint64{3, 3, 1, 1})
		if f.advance(2 * time.Hour); f.Stats().FlowCounterCount != 0 {
			t.Errorf("%d flow counters after the lease, expected 0", f.Stats().FlowCounterCount)
		}
	})
}

// The counters of other flows come and go, so slots are reused and levels are added while packets are counted.
func TestFlowCountIsExactWhileCountersChange(t *testing.T) {
	const senderCount, packetCount = 3, 100000
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, countingConfig, &fakeDatapath{})
		f.subscribe(testTag)
		f.relay(encodeMark(testTag), testPacket)
		var senders sync.WaitGroup
		for range senderCount {
			senders.Go(func() {
				for range packetCount {
					f.relay(nil, testPacket)
				}
			})
		}
		for tag := range mark.Tag(20) {
			f.subscribe(uint64(tag) + 1)
			for index := range uint16(200) {
				other := testPacket
				other.Flow.DestinationPort += index + 1
				f.relay(encodeMark(tag+1), other)
			}
			f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: uint64(tag) + 1}}})
		}
		senders.Wait()
		f.requireCounts(t, []uint64{1, 1}, []uint64{senderCount*packetCount + 1, senderCount*packetCount + 1})
	})
}

func TestRequestedCountersNeedNoRuleAndStartAtZero(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{HooksAllPackets: true}, &fakeDatapath{installDelay: time.Minute})
		f.advance(time.Minute)
		for _, tag := range []uint64{testTag + 1, testTag} {
			f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{
				Tag: tag, DriverId: 1, Lease: int64(time.Hour), Counters: []*pb.Counter{{Peer: "peer", Flows: []*pb.NetworkFlow{testPacket.Flow.Proto()}}},
			}}})
			f.relay(nil, testPacket)
			f.advance(0)
		}
		f.fetch()
		if f.advance(0); len(f.status.GetLiveCounters()) != 1 || f.findWatermark().GetCounters()[0].GetPacketCount() != 1 {
			t.Errorf("status = %v and watermark = %v, expected a live counter with 1 packet", f.status, f.findWatermark())
		}
	})
}

func TestWatermarkStatesSinceWhenItListsCorruptMarks(t *testing.T) {
	for age, expectedSince := range map[time.Duration]time.Duration{time.Second: 59 * time.Second, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, countingConfig, &fakeDatapath{})
			f.relay(make([]byte, mark.Size), testPacket)
			f.advance(time.Minute)
			f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: testTag, DriverId: 1, Lease: int64(time.Hour), TraceAge: int64(age)}}})
			f.fetch()
			f.advance(0)
			if watermark := f.findWatermark(); watermark.CorruptMarksSince == nil || watermark.GetCorruptMarksSince() != int64(expectedSince) ||
				(len(watermark.GetCorruptMarks()) == 1) != (expectedSince == 0) || f.status.GetProtocolVersion() != 2 {
				t.Errorf("age %s: watermark = %v and status = %v, expected a list since %s and protocol 2", age, watermark, f.status, expectedSince)
			}
		})
	}
}
