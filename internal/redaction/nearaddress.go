package redaction

import (
	"net/netip"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// hasLostNearEnd reports whether the traced NIC, or a port or an address for which forward packets were marked, is not the caller's
// now. Its next owner may have had it during the trace.
func (r *redactor) hasLostNearEnd(directions []*pb.DirectionResult) bool {
	return r.nic == nil || r.trace.GetInbound() && slices.ContainsFunc(directions, func(result *pb.DirectionResult) bool {
		return result.GetDirection() == pb.Direction_forward && slices.ContainsFunc(result.GetNodes(), func(node *pb.PathNode) bool {
			address := listAddresses(node.GetFlowIn())[1]
			return node.GetHopIndex() == 0 && address.IsValid() &&
				(!r.isPortVisible(node.GetEntryPort()) || len(r.listOwnNICs(address)) == 0 || len(r.listForeignNICs(address)) > 0)
		})
	})
}

// isNearAddress reports whether the traced NIC has address, or the caller's own packets have it.
func (r *redactor) isNearAddress(address netip.Addr) bool {
	return r.knownAddresses[address] || hasAddress(r.nic, address)
}

// isOwnReceiver reports whether a packet for markedAddress, which has been translated to address, is for a NIC of the caller on one of switchIDs.
func (r *redactor) isOwnReceiver(address, markedAddress netip.Addr, switchIDs ...string) bool {
	if address != markedAddress && slices.ContainsFunc(switchIDs, func(switchID string) bool { return r.hasForeignNIC(switchID, address) }) {
		return false
	}
	if hasAddress(r.nic, address) && slices.ContainsFunc(switchIDs, func(switchID string) bool { return slices.Contains(r.nearSwitchIDs, switchID) }) {
		return true
	}
	return address.IsValid() && slices.ContainsFunc(r.listOwnNICs(address), func(nic *pb.NIC) bool {
		return slices.Contains(switchIDs, nic.GetSwitchId()) && (hasAddress(nic, markedAddress) || !r.isAmbiguous(address, switchIDs))
	})
}

func (r *redactor) getRequestedDestination() netip.Addr {
	return listAddresses(r.trace.GetRequest().GetFlow())[1]
}
