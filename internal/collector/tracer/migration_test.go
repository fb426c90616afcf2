package tracer_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestEverySelectorOfANICFollowsItThereAndBack(t *testing.T) {
	const driverID = 1
	plan := newNetwork(t, true).plan
	plan.OriginVm, plan.OriginNic, plan.Origins = "vm", "eth0", append(plan.Origins, proto.CloneOf(plan.Origins[0]))
	plan.Origins[1].Selector.DestinationAddress = "10.0.2.10"
	driver := tracer.New(0, tracer.Config{Plan: plan, State: &pb.TraceState{}, Version: 1, DriverID: driverID})
	driver.Advance(0)
	switchIDs := []string{"s0", "s1", "s0"}
	for index, switchID := range switchIDs[1:] {
		now, status := time.Duration(index+1)*time.Second, &pb.HopStatus{ProtocolVersion: agent.ProtocolVersion, Tag: 1, DriverId: driverID, State: pb.ArmState_armed, Epoch: 1}
		for offset := range 2 {
			status.Samplers = append(status.Samplers, &pb.SamplerStatus{SamplerId: uint64(2*index + offset), State: pb.SamplerState_sampler_port_removed})
		}
		if err := driver.HandleStatus(now, switchIDs[index], status); err != nil {
			t.Fatal(err)
		}
		if !driver.Advance(now).LookupNIC {
			t.Fatalf("move %d: LookupNIC is not set", index)
		}
		driver.HandleNICLocation(now, "", switchID)
		state := driver.Advance(now).Update.GetState()
		if added := state.GetAddedOrigins(); len(added) != 2*index+2 || !slices.EqualFunc(added[2*index:], plan.Origins, func(moved, planned *pb.Origin) bool {
			return moved.GetSwitchId() == switchID && proto.Equal(moved.GetSelector(), planned.GetSelector())
		}) {
			t.Fatalf("move %d: added_origins = %v, expected both selectors at %s", index, added, switchID)
		}
		driver.HandleWriteResult(now, state, int64(index+2))
		driver.Advance(now)
	}
}

func TestSecondSourceNICIsFollowed(t *testing.T) {
	const driverID = 1
	plan := newNetwork(t, true).plan
	plan.OriginVm, plan.OriginNic, plan.Origins = "vm", "eth0", append(plan.Origins, proto.CloneOf(plan.Origins[0]))
	plan.Origins[1].Port = "standby/eth0"
	driver := tracer.New(0, tracer.Config{Plan: plan, State: &pb.TraceState{}, Version: 1, DriverID: driverID})
	driver.Advance(0)
	if err := driver.HandleStatus(time.Second, "s0", &pb.HopStatus{ProtocolVersion: agent.ProtocolVersion, Tag: 1, DriverId: driverID, State: pb.ArmState_armed, Epoch: 1, Samplers: []*pb.SamplerStatus{
		{State: pb.SamplerState_sampler_open, MatchedCount: 1}, {SamplerId: 1, State: pb.SamplerState_sampler_port_removed},
	}}); err != nil {
		t.Fatal(err)
	}
	actions := driver.Advance(time.Second)
	if !actions.LookupNIC {
		t.Fatal("LookupNIC is not set after the second NIC has left its switch")
	}
	driver.HandleWriteResult(time.Second, cmp.Or(actions.Update.GetState(), &pb.TraceState{}), 2)
	driver.HandleNICLocation(time.Second, "vm/eth0", "s0")
	driver.HandleNICLocation(time.Second, "standby/eth0", "s1")
	if added := driver.Advance(time.Second).Update.GetState().GetAddedOrigins(); len(added) != 1 || added[0].GetPort() != "standby/eth0" || added[0].GetSwitchId() != "s1" {
		t.Errorf("added_origins = %v, expected standby/eth0 at s1", added)
	}
}

// The agent does not follow deliveries, as on a Linux host.
func TestRepliesAreWatchedAgainAfterTheirPortReturns(t *testing.T) {
	n := newNetwork(t, true)
	n.plan.TraceReplies, n.replyDivisor = true, 1
	n.AfterFunc(10*time.Second, func() { n.switches[5].RemovePort(0) })
	n.run()
	if end := n.verdict.GetDirections()[1].GetSamplePeriod().GetEnd().AsDuration(); len(n.evidence.GetOrigins()) != 3 || end < 15*time.Second {
		t.Errorf("there are %d origins and the replies' period ends at %s, expected 3 and a time after the return", len(n.evidence.GetOrigins()), end)
	}
}

// The times are virtual.
func TestNICIsLookedUpOnlyOnceItsFlowIsIdle(t *testing.T) {
	for _, flowEnd := range []time.Duration{0, 12 * time.Second} {
		n := newNetwork(t, true)
		n.plan.OriginVm, n.plan.OriginNic, n.flowEnd = "vm", "eth0", flowEnd
		n.run()
		// The first status with a rate comes 3 s after the sampler opened.
		lookupTimes := slices.DeleteFunc(n.lookupTimes, func(lookupTime time.Duration) bool { return lookupTime < 5*time.Second })
		switch {
		case flowEnd == 0 && len(lookupTimes) > 0:
			t.Errorf("the NIC of a busy flow was looked up at %v, expected never", lookupTimes)
		case flowEnd != 0 && (len(lookupTimes) == 0 || lookupTimes[0] < flowEnd || lookupTimes[0] > flowEnd+3*time.Second):
			t.Errorf("the NIC of a flow that ends at %s was looked up at %v, expected the first lookup within 3s of that", flowEnd, lookupTimes)
		}
	}
}
