package apitest

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ListDrops returns 12 hours of two NICs: one with a burst at 03:00 and a restart of its agent, and one whose agent does not answer.
func (*Service) ListDrops(_ context.Context, request *connect.Request[pb.ListDropsRequest]) (*connect.Response[pb.ListDropsResponse], error) {
	getTime := func(minute int) *timestamppb.Timestamp {
		return timestamppb.New(time.Date(2027, time.January, 9, 21, minute, 0, 0, time.UTC))
	}
	port := request.Msg.GetVm() + "/eth0"
	burst := &pb.DropSeries{
		ToPort: port, Drop: &pb.Drop{Reason: pb.DropReason_queue_full, Queue: pb.Queue_vm_nic},
		ExampleFlow: &pb.Flow{Protocol: "tcp", SourceAddress: "10.0.2.9", SourcePort: new(uint32(443)), DestinationAddress: "10.0.1.5", DestinationPort: new(uint32(51514))},
	}
	for minute := range uint32(25) {
		burst.MinuteIndexes, burst.PacketCounts = append(burst.MinuteIndexes, 360+minute), append(burst.PacketCounts, uint64(100+10*minute*(24-minute)))
	}
	denial := &pb.DropSeries{
		FromPort: port, Drop: &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: "120", RuleGroup: HostileText}, MinuteIndexes: []uint32{200, 361, 600}, PacketCounts: []uint64{40, 2, 900},
	}
	return connect.NewResponse(&pb.ListDropsResponse{Histories: []*pb.DropHistory{
		{
			SwitchId: "host-1", Port: port, StartTime: getTime(0), EndTime: getTime(720), Series: []*pb.DropSeries{burst, denial},
			Gaps: []*pb.DropGap{{StartTime: getTime(0), EndTime: getTime(95), Cause: pb.DropGapCause_gap_not_watched}},
		},
		{
			SwitchId: "host-2", Port: request.Msg.GetVm() + "/eth1", StartTime: getTime(0), EndTime: getTime(720),
			Gaps: []*pb.DropGap{{StartTime: getTime(0), EndTime: getTime(720), Cause: pb.DropGapCause_gap_unreachable}},
		},
	}}), nil
}
