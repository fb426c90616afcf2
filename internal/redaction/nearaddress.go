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

// isOwnReceiver reports whether a packet for markedAddress, which has been translated to address, is for a NIC of the caller on one of switchIDs.
func (r *redactor) isOwnReceiver(address, markedAddress netip.Addr, switchIDs ...string) bool {
	if r.trace.GetInbound() && address != markedAddress && hasAddress(r.nic, address) {
		switchIDs = slices.DeleteFunc(slices.Clone(switchIDs), r.mayHaveArrivedLater)
	}
	if hasAddress(r.nic, address) && slices.ContainsFunc(switchIDs, func(switchID string) bool { return slices.Contains(r.nearSwitchIDs, switchID) }) {
		return true
	}
	return address.IsValid() && slices.ContainsFunc(r.listOwnNICs(address), func(nic *pb.NIC) bool {
		return slices.Contains(switchIDs, nic.GetSwitchId()) && (address == markedAddress || !r.isAmbiguous(address, switchIDs) ||
			hasAddress(nic, markedAddress) && r.wasSoleOwner(nic.GetSwitchId(), address))
	})
}

// mayHaveArrivedLater reports whether only the current inventory has the traced NIC on a switch. The submission has not recorded
// who had its addresses there. A trace of 0.2.0 has recorded nothing, and only the current inventory decides for it.
func (r *redactor) mayHaveArrivedLater(switchID string) bool {
	return r.trace.GetPeerOwners().GetNearSwitchId() != "" && switchID == r.nic.GetSwitchId() && !slices.Contains(r.nearSwitchIDs[1:], switchID)
}

// wasSoleOwner reports whether the caller is recorded to have had address on a switch at the submission, and there is no overlap.
func (r *redactor) wasSoleOwner(switchID string, address netip.Addr) bool {
	overlaps := r.trace.GetPeerOwners().GetOverlaps()
	return len(overlaps) < maxPeerOwnerCount && !r.hasOverlap(switchID, address) && slices.ContainsFunc(overlaps, func(recorded *pb.PeerOwner) bool {
		return recorded.GetAddress() == address.String() && recorded.GetSwitchId() == switchID
	})
}

// hasOverlap reports whether another tenant has address on a switch, or is recorded to have had it at the submission.
func (r *redactor) hasOverlap(switchID string, address netip.Addr) bool {
	return r.hasForeignNIC(switchID, address) || slices.ContainsFunc(r.trace.GetPeerOwners().GetOverlaps(), func(overlap *pb.PeerOwner) bool {
		return overlap.GetAddress() == address.String() && overlap.GetSwitchId() == switchID && !slices.Contains(r.tenants, overlap.GetTenant())
	})
}

// isRefusedAtTracedNIC reports whether packet, a forward one of an inbound trace, came from another switch and was refused at node
// for an address that only the traced NIC had there, at the submission and now. That holds whoever has the sender.
func (r *redactor) isRefusedAtTracedNIC(packet *pb.RefusedPacket, node *pb.PathNode) bool {
	address, _ := getDestination(packet)
	return node.GetHopIndex() > 0 && node.GetSwitchId() == r.trace.GetPeerOwners().GetNearSwitchId() &&
		slices.Contains(r.nic.GetAddresses(), address.String()) && !r.hasOverlap(node.GetSwitchId(), address)
}

func (r *redactor) getRequestedDestination() netip.Addr {
	return listAddresses(r.trace.GetRequest().GetFlow())[1]
}
