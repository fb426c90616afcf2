package tracer_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Another driver has lowered the forward grant and given ID 20 to the replies. This one hears of its delivery first.
func TestRegrantedReplyOpensNoOriginAtTheFirstHop(t *testing.T) {
	const driverID = 1
	plan := newNetwork(t, true).plan
	plan.TraceReplies = true
	replyOrigin := &pb.Origin{Direction: pb.Direction_reply, SwitchId: "s5", Port: "vm/eth0", Selector: testTuple.Reverse().Selector().Proto()}
	stale := &pb.TraceState{
		AddedOrigins: []*pb.Origin{replyOrigin}, NeedsSecondDriver: true,
		Grants: []*pb.Grant{{Epoch: 1, PacketIds: &pb.Range{First: 1, Count: 37}}},
	}
	current := proto.CloneOf(stale)
	current.Grants[0].PacketIds.Count = 19
	current.Grants = append(current.Grants, &pb.Grant{OriginIndex: 1, Epoch: 2, PacketIds: &pb.Range{First: 20, Count: 18}})

	driver := tracer.New(0, tracer.Config{Plan: plan, State: stale, Version: 1, DriverID: driverID})
	driver.Advance(0)
	reportDelivery := func(now time.Duration, switchID, port string, delivered *pb.NetworkFlow, packetID uint32) {
		t.Helper()
		if err := driver.HandleStatus(now, switchID, &pb.HopStatus{
			ProtocolVersion: agent.ProtocolVersion,
			Tag:             1, DriverId: driverID, State: pb.ArmState_armed, Epoch: 3, Deliveries: []*pb.Departure{{Peer: port, Flow: delivered, PacketId: packetID}},
		}); err != nil {
			t.Fatal(err)
		}
	}
	reportDelivery(time.Millisecond, "s0", "vm/eth0", testTuple.Reverse().Proto(), 20)
	reportDelivery(time.Millisecond, "s5", "other/eth0", testTuple.Proto(), 19)
	if driver.Advance(time.Millisecond).ExpectedVersion != 1 {
		t.Fatal("the driver proposed no write on its stale state")
	}
	driver.HandleWriteResult(2*time.Millisecond, current, 2)
	added := driver.Advance(2 * time.Millisecond).Update.GetState().GetAddedOrigins()
	if len(added) != 2 || added[1].GetPort() != "other/eth0" {
		t.Errorf("added_origins = %v, expected the stored one and one at other/eth0", added)
	}
}

func TestRepliesHaveAnEchoIdentifierUnlessTheAgentSeparatesThem(t *testing.T) {
	const driverID, echoIdentifier = 1, 7
	ping := testTuple
	ping.Protocol, ping.SourcePort, ping.DestinationPort = flow.ICMP, 0, 0
	translated := ping
	translated.Source = ping.Source.Next().Next()
	for _, test := range []struct {
		delivered          flow.Tuple
		tracksRequests     bool
		expectedIdentifier uint32
	}{{ping, true, 0}, {ping, false, echoIdentifier}, {translated, true, echoIdentifier}, {translated, false, echoIdentifier}} {
		delivered, expectedIdentifier := test.delivered, test.expectedIdentifier
		plan := newNetwork(t, true).plan
		plan.TraceReplies, plan.Origins[0].Selector = true, ping.Selector().Proto()
		state := &pb.TraceState{Grants: []*pb.Grant{{Epoch: 1, PacketIds: &pb.Range{First: 1, Count: 37}}}}
		driver := tracer.New(0, tracer.Config{Plan: plan, State: state, Version: 1, DriverID: driverID})
		driver.Advance(0)
		if err := driver.HandleStatus(time.Millisecond, "s0", &pb.HopStatus{
			ProtocolVersion: agent.ProtocolVersion,
			Tag:             1, DriverId: driverID, State: pb.ArmState_armed, Epoch: 1, TracksRequests: test.tracksRequests,
			Deliveries: []*pb.Departure{{Peer: "other/eth0", Flow: delivered.Proto(), PacketId: 1, EchoIdentifier: echoIdentifier}},
		}); err != nil {
			t.Fatal(err)
		}
		if added := driver.Advance(time.Millisecond).Update.GetState().GetAddedOrigins(); len(added) != 1 || added[0].GetEchoIdentifier() != expectedIdentifier {
			t.Errorf("delivery of %s, tracksRequests %t: added_origins = %v, expected one with the echo identifier %d", delivered, test.tracksRequests, added, expectedIdentifier)
		}
	}
}
