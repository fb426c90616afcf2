package agent_test

import (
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
