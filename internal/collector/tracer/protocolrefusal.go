package tracer

import (
	"fmt"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// minAgentProtocolVersion is the oldest agent protocol whose reports are evidence. Agents of a later one declare
// their optional capabilities in each status.
const minAgentProtocolVersion = 2

// newProtocolRefusal returns the status that replaces one of an unsupported protocol. It has no epoch, so the switch
// gets no grant and its records prove nothing.
func newProtocolRefusal(status *pb.HopStatus) *pb.HopStatus {
	return &pb.HopStatus{
		Tag: status.GetTag(), DriverId: status.GetDriverId(), State: pb.ArmState_refused,
		RequestTime: status.GetRequestTime(), ReceiveTime: status.GetReceiveTime(), ReplyTime: status.GetReplyTime(),
		Error: fmt.Sprintf("the agent has protocol version %d, expected %d or later; upgrade it", max(1, status.GetProtocolVersion()), minAgentProtocolVersion),
	}
}
