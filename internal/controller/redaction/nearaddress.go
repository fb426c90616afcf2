package redaction

import (
	"net/netip"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// hasLostNearEnd reports whether the traced NIC, or an address for which forward packets were marked, is not the caller's
// now. Its next owner may have had it during the trace.
func (r *redactor) hasLostNearEnd(directions []*pb.DirectionResult) bool {
	return r.nic == nil || r.hasInboundOrigin(directions, func(_ string, address netip.Addr) bool {
		return len(r.listOwnNICs(address)) == 0 || len(r.listForeignNICs(address)) > 0
	})
}

// hasLostSender reports whether a port at which forward packets of an inbound trace were marked is not the caller's now.
func (r *redactor) hasLostSender(directions []*pb.DirectionResult) bool {
	return r.hasInboundOrigin(directions, func(portName string, _ netip.Addr) bool { return !r.isPortVisible(portName) })
}

// hasInboundOrigin reports whether the trace is inbound, and the entry port and the destination of a forward first hop satisfy matches.
func (r *redactor) hasInboundOrigin(directions []*pb.DirectionResult, matches func(portName string, destination netip.Addr) bool) bool {
	return r.trace.GetInbound() && slices.ContainsFunc(directions, func(result *pb.DirectionResult) bool {
		return result.GetDirection() == pb.Direction_forward && slices.ContainsFunc(result.GetNodes(), func(node *pb.PathNode) bool {
			address := listAddresses(node.GetFlowIn())[1]
			return node.GetHopIndex() == 0 && address.IsValid() && matches(node.GetEntryPort(), address)
		})
	})
}

// isNearAddress reports whether the traced NIC has address, or the caller's own packets have it.
func (r *redactor) isNearAddress(address netip.Addr) bool {
	return r.knownAddresses[address] || hasAddress(r.nic, address)
}
