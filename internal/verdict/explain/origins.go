package explain

import (
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// No switch can confirm that the inventory has every first hop of a flow, or the right one for an idle flow.

// describeWatchedGateways limits a result without a loss to the gateways of forward.
func describeWatchedGateways(forward *pb.DirectionResult) string {
	var gatewayIDs []string
	for _, node := range forward.GetNodes() {
		if node.GetHopIndex() == 0 {
			gatewayIDs = append(gatewayIDs, node.GetSwitchId())
		}
	}
	if len(gatewayIDs) == 0 {
		return "The result covers no gateway that the inventory lacks."
	}
	return "The result covers " + listNames(gatewayIDs, "gateway") + ", and no gateway that the inventory lacks."
}

// describeLookedUpSource says at which NICs the probes of trace started if its request did not name them, and otherwise returns "".
func describeLookedUpSource(trace *pb.Trace) string {
	forward := findDirection(trace.GetVerdict(), pb.Direction_forward)
	var ports []string
	for _, node := range forward.GetNodes() {
		if port := node.GetEntryPort(); node.GetHopIndex() == 0 && port != "" && port != agent.ExternalPortName {
			ports = append(ports, port)
		}
	}
	if len(ports) == 0 || !trace.GetInbound() && !slices.Contains(trace.GetRequest().GetDefaultedFields(), "vm") {
		return ""
	}
	return "They started at " + listNames(ports, "port") + ", where the inventory has the source address."
}
