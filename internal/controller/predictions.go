package controller

import (
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxPredictionCount bounds the ports at which an idle flow's replies are watched in advance. At any other port they
// are watched from the first delivery on, and a missed reply is recorded.
const maxPredictionCount = 16

func (r *resolver) predictReplyOrigin(switchID, port string) {
	predicted := r.plan.GetPredictedReplyOrigins()
	if r.plan.GetTraceReplies() && len(predicted) < maxPredictionCount &&
		!slices.ContainsFunc(predicted, func(other *pb.Origin) bool { return other.GetSwitchId() == switchID && other.GetPort() == port }) {
		r.plan.PredictedReplyOrigins = append(r.plan.PredictedReplyOrigins, &pb.Origin{Direction: pb.Direction_reply, SwitchId: switchID, Port: port})
	}
}

// predictExits expects a flow to leave the cloud if no NIC has its destination. A router with a NAT may be the exit too.
func (r *resolver) predictExits() {
	if len(r.plan.GetPredictedReplyOrigins()) > 0 {
		return
	}
	for _, switchID := range slices.Concat(r.network.GetGatewayIds(), r.network.GetRouterIds()) {
		r.predictReplyOrigin(switchID, agent.ExternalPortName)
	}
}
