package commitservice

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestUnservedTraceGetsAVerdictThatAccusesNoSwitch(t *testing.T) {
	plan := &pb.TracePlan{
		Tag: 7, PacketCap: 100, MarksPerSecond: 10, Window: durationpb.New(10 * time.Second), Deadline: durationpb.New(30 * time.Second),
		TransitBound: durationpb.New(time.Second), AttachmentPeriod: durationpb.New(time.Minute),
		Origins: []*pb.Origin{{
			Direction: pb.Direction_forward, SwitchId: "host-1", Port: "vm-1/eth0", Selector: &pb.Flow{Protocol: "udp", SourceAddress: "10.0.0.1", DestinationAddress: "10.0.0.2"},
		}},
	}
	grants := []*pb.Grant{{Epoch: 1, PacketIds: &pb.Range{Count: 100}}}
	for _, test := range []struct {
		state    *pb.TraceState
		expected pb.InconclusiveReason
	}{
		{&pb.TraceState{}, pb.InconclusiveReason_tracer_unavailable},
		{&pb.TraceState{Grants: grants, Age: int64(time.Second)}, pb.InconclusiveReason_tracer_unavailable},
		{&pb.TraceState{RequestedEnd: pb.EndCause_cancel_requested}, pb.InconclusiveReason_cancelled},
	} {
		update, err := decideUnserved(2*time.Minute, tracer.Config{Plan: plan, State: test.state, Version: 1, DriverID: 1})
		testrequire.NoError(t, err)
		testrequire.NoError(t, verdict.Verify(update.GetVerdict(), update.GetEvidence()))
		_, err = commit.Apply(plan, test.state, update)
		if reason := update.GetVerdict().GetReason(); reason != test.expected || err != nil {
			t.Errorf("the state %v gives %s with error %v, expected %s", test.state, reason, err, test.expected)
		}
	}
}
