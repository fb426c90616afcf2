package agent_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var hopCountingConfig = agent.Config{HooksAllPackets: true, KeepsUnmarkedVisits: true}

// requestWildcardCounters asks for a receive counter of testPacket from any source port, once for each of minSizes.
func (f *fixture) requestWildcardCounters(minSizes ...uint32) {
	request, wildcard := &pb.Subscribe{Tag: testTag, DriverId: 1, Lease: int64(time.Hour)}, testPacket.Flow
	wildcard.SourcePort = 0
	for _, minSize := range minSizes {
		request.Counters = append(request.Counters, &pb.Counter{
			CounterId: minSize, Peer: "peer", Flows: []*pb.NetworkFlow{wildcard.Proto()}, Filter: &pb.PacketFilter{MinSize: minSize},
		})
	}
	f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}})
}

func (f *fixture) fetchHopReadings() []*pb.HopReading {
	f.fetch()
	f.advance(0)
	return f.findWatermark().GetHopReadings()
}

func TestHopCounterFollowsPacketsThroughATranslation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, hopCountingConfig, &fakeDatapath{})
		f.requestWildcardCounters(1)
		f.advance(0)
		translated, segments, fragment := makeUntracedPacket(), testPacket, testPacket
		segments.SegmentCount, fragment.FragmentOffset = 4, 8
		f.LeaveToTunnel(f.ArriveFromTunnel("peer", pb.Link_geneve, nil, &testPacket), "next", pb.Link_geneve, nil, translated)
		f.relay(nil, segments)
		f.Discard(f.ArriveFromTunnel("peer", pb.Link_geneve, nil, &testPacket), &agent.Drop{}, &testPacket)
		// None of these counts.
		f.relay(nil, fragment)
		f.relay(encodeMark(testTag), testPacket)
		f.LeaveToPort(f.ArriveFromTunnel("other", pb.Link_geneve, nil, &testPacket), "vm-2/eth0", pb.Link_vm_port, &testPacket)
		readings := f.fetchHopReadings()
		if len(readings) != 1 || readings[0].GetEnteredCount() != 6 || readings[0].GetTunnelCount() != 1 || readings[0].GetPortCount() != 4 {
			t.Errorf("readings = %v, expected one with 6 arrivals, 1 leave to a tunnel and 4 to a port", readings)
		}
		deliver := func() {
			f.LeaveToPort(f.ArriveFromTunnel("peer", pb.Link_geneve, nil, &testPacket), "vm-2/eth0", pb.Link_vm_port, &testPacket)
		}
		if count := testing.AllocsPerRun(100, deliver); count != 0 {
			t.Errorf("a counted packet takes %g allocations, expected 0", count)
		}
	})
}

func TestPacketFromAPortStaysOnItsCallersStack(t *testing.T) {
	f := newFixture(t, hopCountingConfig, &fakeDatapath{})
	allocationCount := testing.AllocsPerRun(100, func() {
		packet := testPacket
		f.ArriveFromPort(testPort, &packet)
	})
	if allocationCount != 0 {
		t.Errorf("ArriveFromPort takes %g allocations, expected 0", allocationCount)
	}
}

func TestOverlappingHopCounterReportsThePacketsThatItSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, hopCountingConfig, &fakeDatapath{})
		f.requestWildcardCounters(1, 2)
		f.advance(0)
		f.relay(nil, testPacket)
		readings := f.fetchHopReadings()
		if len(readings) != 2 {
			t.Fatalf("readings = %v, expected 2", readings)
		}
		for _, reading := range readings {
			if reading.GetEnteredCount() != reading.GetPortCount() || reading.GetEnteredCount()+reading.GetSkippedCount() != 1 {
				t.Errorf("reading = %v, expected the packet as forwarded or as skipped", reading)
			}
		}
	})
}

func TestHopCountersNeedTheVisitsOfUnmarkedPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, countingConfig, &fakeDatapath{})
		f.requestWildcardCounters(1)
		f.advance(0)
		if readings := f.fetchHopReadings(); len(readings) != 0 || f.HasHopCounter(testTag) {
			t.Errorf("readings = %v without KeepsUnmarkedVisits, expected none", readings)
		}
	})
}
