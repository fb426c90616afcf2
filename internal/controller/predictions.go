package controller

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxPredictionCount bounds the ports at which an idle flow's replies are watched in advance. At any other port they
// are watched from the first delivery on, and a missed reply is recorded.
const maxPredictionCount = 16

func (r *resolver) predictReplyOrigin(switchID, port string, selector *pb.Flow) {
	predicted := r.plan.GetPredictedReplyOrigins()
	if r.plan.GetTraceReplies() && len(predicted) < maxPredictionCount &&
		!slices.ContainsFunc(predicted, func(other *pb.Origin) bool { return other.GetSwitchId() == switchID && other.GetPort() == port }) {
		r.plan.PredictedReplyOrigins = append(r.plan.PredictedReplyOrigins, &pb.Origin{Direction: pb.Direction_reply, SwitchId: switchID, Port: port, Selector: selector})
	}
}

// findReplySelector returns the selector of the replies of nic, or nil unless the flow has two single addresses of one network.
func (r *resolver) findReplySelector(nic *pb.NIC) *pb.Flow {
	if len(r.plan.Origins) == 0 || slices.ContainsFunc(r.plan.Origins, func(origin *pb.Origin) bool {
		return origin.GetPort() == agent.ExternalPortName || !proto.Equal(origin.GetSelector(), r.plan.Origins[0].GetSelector())
	}) {
		return nil
	}
	selector, err := flow.SelectorFromProto(r.plan.Origins[0].GetSelector())
	if err != nil || selector.IsAnyProtocol || !selector.Source.IsSingleIP() || !selector.Destination.IsSingleIP() ||
		nic.GetNetworkId() != r.network.GetId() || len(filterAddresses(nic.GetAddresses(), selector.Destination)) == 0 {
		return nil
	}
	return selector.FirstTuple().Reverse().Selector().Proto()
}

// predictExits expects a flow to leave the cloud if no NIC has its destination. A router with a NAT may be the exit too.
func (r *resolver) predictExits() {
	if len(r.plan.GetPredictedReplyOrigins()) > 0 {
		return
	}
	for _, switchID := range slices.Concat(r.network.GetGatewayIds(), r.network.GetRouterIds()) {
		r.predictReplyOrigin(switchID, agent.ExternalPortName, nil)
	}
}
