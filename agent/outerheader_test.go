package agent_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestOuterHeadersAreBoundedAndOutliveTheirAgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := &agent.HeapMemory{}
		first := restart(t, memory)
		first.session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: testTag, ReportsDepartures: true}}})
		for packetID := range mark.PacketID(300) {
			packet := testPacket
			visit := first.ArriveFromTunnel("previous", pb.Link_geneve, mark.Mark{Tag: testTag, PacketID: packetID, HopIndex: 1}.Append(nil), &packet)
			packet.OuterHeader = &agent.OuterHeader{Destination: netip.MustParseAddr("2001:db8::2"), SourcePort: 50000 + uint16(packetID), InterfaceName: "eth1"}
			first.LeaveToTunnel(visit, "next", pb.Link_geneve, visit.AppendMark(nil), &packet)
		}
		first.advance(time.Second)
		first.Close()
		// The arrive, 95 leaves with a port, and one without.
		events, expected := first.batches[0].GetEvents(), &pb.OuterHeader{DestinationAddress: "2001:db8::2", InterfaceName: "eth1"}
		if len(events) != 97 || events[1].GetOuterHeader().GetSourcePort() != 50000 || !proto.Equal(events[96].GetOuterHeader(), expected) {
			t.Fatalf("events = %v, expected 97, of which the last has the header %v", events, expected)
		}
		if departures := first.status.GetDepartures(); len(departures) != 1 {
			t.Errorf("departures = %v, expected one for all outer headers", departures)
		}
		second := restart(t, memory)
		if second.fetchEnded(first.status.GetEpoch()); !proto.Equal(second.batches[0], first.batches[0]) {
			t.Errorf("the recovered events are %v, expected %v", second.batches[0].GetEvents(), events)
		}
	})
}
