package agent_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// After a step of the wall clock, a switch that dates packets by it reports a wait of hours for each.
func TestCounterIgnoresReceiveDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{ArmPerTrace: true}, &fakeDatapath{})
		f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{
			Tag: testTag, DriverId: 1, Lease: int64(time.Hour), FlushInterval: int64(time.Second),
			Counters: []*pb.Counter{{CounterId: 2, Peer: "peer", Flows: []*pb.NetworkFlow{testPacket.Flow.Proto()}}},
		}}})
		f.advance(time.Second)
		delayed := testPacket
		delayed.ReceiveDelay = time.Hour
		f.ArriveFromTunnel("peer", pb.Link_geneve, nil, &delayed)
		f.fetch()
		f.advance(time.Second)
		if readings := f.findWatermark().GetCounters(); len(readings) != 1 || readings[0].GetPacketCount() != 1 {
			t.Errorf("readings = %v, expected one with packet_count 1", readings)
		}
	})
}

func TestCounterCoversAPrefixOnlyIfTheDatapathSupportsIt(t *testing.T) {
	for _, countsPrefixes := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, agent.Config{ArmPerTrace: true, CountsPrefixes: countsPrefixes}, &fakeDatapath{})
			counted := testPacket.Flow.Proto()
			counted.Flow.SourceAddress = "100.64.0.0/16"
			f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{
				Tag: testTag, DriverId: 1, Lease: int64(time.Hour), Counters: []*pb.Counter{{Peer: "peer", Flows: []*pb.NetworkFlow{counted}}},
			}}})
			for _, source := range []string{"100.64.0.1", "100.64.9.9", "100.65.0.1"} {
				packet := testPacket
				packet.Flow.Source = netip.MustParseAddr(source)
				f.ArriveFromTunnel("peer", pb.Link_geneve, nil, &packet)
			}
			f.fetch()
			f.advance(0)
			readings := f.findWatermark().GetCounters()
			if (len(readings) == 1) != countsPrefixes || f.HasPrefixCounter(testTag) != countsPrefixes || (countsPrefixes && readings[0].GetPacketCount() != 2) {
				t.Errorf("CountsPrefixes %t: readings = %v, expected one of 2 packets if it is set, and otherwise none", countsPrefixes, readings)
			}
		})
	}
}

func TestCounterAppliesItsFilterOnlyIfTheHooksSeeAllPackets(t *testing.T) {
	for hooksAllPackets, expectedCount := range map[bool]uint64{true: 2, false: 3} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, agent.Config{ArmPerTrace: true, HooksAllPackets: hooksAllPackets}, &fakeDatapath{})
			f.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{
				Tag: testTag, DriverId: 1, Lease: int64(time.Hour),
				Counters: []*pb.Counter{{Peer: "peer", Flows: []*pb.NetworkFlow{testPacket.Flow.Proto()}, Filter: &pb.PacketFilter{MinSize: 1000}}},
			}}})
			for _, packet := range []agent.Packet{{Size: 999}, {Size: 1000}, {Size: 500, FragmentLength: 480}} {
				packet.Flow = testPacket.Flow
				f.ArriveFromTunnel("peer", pb.Link_geneve, nil, &packet)
			}
			f.fetch()
			f.advance(0)
			if reading := f.findWatermark().GetCounters()[0]; reading.GetPacketCount() != expectedCount || reading.GetIsFiltered() != hooksAllPackets {
				t.Errorf("HooksAllPackets %t: reading = %v, expected %d packets", hooksAllPackets, reading, expectedCount)
			}
		})
	}
}
