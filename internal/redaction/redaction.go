// Package redaction removes from a trace what a caller who is limited to tenants may not see: the ports, addresses and rules
// of other tenants. It fails closed: a value stays only if the request or the inventory shows it to be the caller's,
// and the inventory at the trace's submission does not contradict that.
package redaction

import (
	"context"
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/inventory/table"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Placeholder stands for a removed port name or rule ID.
const Placeholder = "(hidden)"

// redactor knows the two ends of one traced flow. The near end is the traced NIC, and the far end its peer.
type redactor struct {
	*owner
	trace *pb.Trace
	// nic is the traced one, and network is its network. They are nil if the NIC has left the caller's inventory.
	nic     *pb.NIC
	network *pb.Network
	// requestedPeer is the far end as the request gives it. foreignPeers are other tenants' NICs with that address,
	// or with one of that prefix that packets had, now or at the submission.
	requestedPeer netip.Prefix
	foreignPeers  []*pb.NIC
	isLookedUp    map[netip.Addr]bool
	// knownAddresses are those that the request has, or that packets had at a port of the caller or of a gateway.
	knownAddresses map[netip.Addr]bool
	// nearSwitchIDs had the traced NIC. The first is its current switch, and the others are known from the trace.
	nearSwitchIDs []string
	// switchIDsByAddress has the switches at which packets arrived with an address.
	switchIDsByAddress map[netip.Addr][]string
	// isNearEndLost is the result of hasLostNearEnd. No tuple or rule is then known to be the caller's.
	isNearEndLost bool
	// isSenderLost is the result of hasLostSender. No tuple is then known to be the caller's, and no rule but the traced NIC's.
	isSenderLost bool
	// hasNoBackends is set if no address of the far end can be the translated one of a backend.
	hasNoBackends bool
	// shownDrops are the rules that the verdict still names.
	shownDrops []*pb.Drop
	// shownAddresses are those that its nodes still have.
	shownAddresses []netip.Addr
}

// Filter redacts the traces of one reply, which share its lookups. It is not safe for concurrent use.
type Filter struct{ owner owner }

// NewFilter returns the Filter for a caller with tenants, and restricts view to those.
func NewFilter(view *table.View, tenants []string) *Filter {
	view.RestrictToTenants(tenants)
	return &Filter{owner{view: view, tenants: tenants, ownNICs: map[netip.Addr][]*pb.NIC{}}}
}

// Redact changes trace, and progress unless that is nil.
// It does not change the trace's wording, which must be derived afterwards.
func (f *Filter) Redact(ctx context.Context, trace *pb.Trace, progress *pb.Progress) error {
	f.owner.ctx = ctx
	r := &redactor{owner: &f.owner, trace: trace, knownAddresses: map[netip.Addr]bool{}, isLookedUp: map[netip.Addr]bool{}}
	directions := slices.Concat(trace.GetVerdict().GetDirections(), progress.GetDirections())
	r.locateEnds(directions)
	for _, result := range directions {
		r.redactRules(result)
	}
	for _, result := range directions {
		r.redactNodes(result)
		r.redactRefusedPackets(result)
	}
	for _, result := range directions {
		for _, cause := range append(slices.Clip(result.GetUncertainties()), result.GetCause()) {
			// An agent's error can name the port at which replies were to be marked.
			isAtFarPort := result.GetDirection() == pb.Direction_reply && cause.GetReason() == pb.InconclusiveReason_nic_not_found
			if cause.GetDetail() != "" && (trace.GetIsRedacted() || isAtFarPort) {
				cause.Detail, trace.IsRedacted = "", true
			}
		}
	}
	if trace.GetIsRedacted() || r.isNearEndLost || r.isSenderLost || !r.ownsRecords() || r.isIdleWithUnknownPeer() {
		trace.Evidence, trace.LateRecords, trace.IsRedacted = nil, nil, true
	}
	return r.err
}

func (r *redactor) locateEnds(directions []*pb.DirectionResult) {
	r.requestedPeer = getRequestedPeer(r.trace.GetRequest(), r.trace.GetInbound())
	if r.nic = r.findNIC(r.getNearPort()); r.nic != nil {
		r.network, r.nearSwitchIDs = r.getNetwork(r.nic.GetNetworkId()), []string{r.nic.GetSwitchId(), r.trace.GetPeerOwners().GetNearSwitchId()}
	}
	r.switchIDsByAddress, r.isNearEndLost, r.isSenderLost = map[netip.Addr][]string{}, r.hasLostNearEnd(directions), r.hasLostSender(directions)
	r.hasNoBackends = r.trace.GetInbound() || slices.ContainsFunc(directions, (*pb.DirectionResult).GetKeepsDestinationAddresses)
	if r.requestedPeer.IsSingleIP() {
		r.knownAddresses[r.requestedPeer.Addr()] = true
		r.addForeignPeers(r.requestedPeer.Addr())
	}
	for _, result := range directions {
		for index, node := range result.GetNodes() {
			for _, address := range listAddresses(node.GetFlowIn()) {
				r.switchIDsByAddress[address] = append(r.switchIDsByAddress[address], node.GetSwitchId())
			}
			if node.GetEntryPort() == r.getNearPort() || node.GetExitPort() == r.getNearPort() {
				r.nearSwitchIDs = append(r.nearSwitchIDs, node.GetSwitchId())
			}
			r.addKnownAddresses(node.GetEntryPort(), node.GetFlowIn(), 0)
			r.addForeignPeers(r.getPeer(result.GetDirection(), node.GetFlowIn()))
			r.addForeignPeers(r.getPeer(result.GetDirection(), node.GetFlowOut()))
			r.addKnownAddresses(node.GetExitPort(), getDeliveredFlow(result, index), 1)
		}
		for _, site := range result.GetLossSites() {
			r.addKnownAddresses(site.GetRefusedPacket().GetEntryPort(), site.GetRefusedPacket().GetFlow(), 0)
			r.addForeignPeers(r.getPeer(result.GetDirection(), site.GetRefusedPacket().GetFlow()))
		}
	}
}

// getDeliveredFlow returns the flow_out of the node of result with index. At an external port it omits a destination that
// may be that of another packet, which the node sent on or translated.
func getDeliveredFlow(result *pb.DirectionResult, index int) *pb.Flow {
	node := result.GetNodes()[index]
	hasOtherExit := slices.ContainsFunc(result.GetEdges(), func(edge *pb.PathEdge) bool { return int(edge.GetFromNodeIndex()) == index })
	if node.GetExitPort() == agent.ExternalPortName && (hasOtherExit || node.GetFlowIn().GetDestinationAddress() != node.GetFlowOut().GetDestinationAddress()) {
		return &pb.Flow{SourceAddress: node.GetFlowOut().GetSourceAddress()}
	}
	return node.GetFlowOut()
}

// addForeignPeers looks address up once, if the request includes it.
func (r *redactor) addForeignPeers(address netip.Addr) {
	if r.requestedPeer.Contains(address) && !r.isLookedUp[address] {
		r.isLookedUp[address], r.foreignPeers = true, append(r.foreignPeers, r.listForeignNICs(address)...)
		for _, recorded := range r.listForeignOwners() {
			if recorded.GetAddress() == address.String() {
				r.foreignPeers = append(r.foreignPeers, &pb.NIC{SwitchId: recorded.GetSwitchId()})
			}
		}
	}
}

// listForeignOwners returns the other tenants' NICs that could be the far end at the submission.
func (r *redactor) listForeignOwners() []*pb.PeerOwner {
	return slices.DeleteFunc(slices.Clone(r.trace.GetPeerOwners().GetOwners()), func(recorded *pb.PeerOwner) bool {
		return slices.Contains(r.tenants, recorded.GetTenant())
	})
}

func (r *redactor) getNearPort() string { return formatNearPort(r.trace.GetRequest()) }

func (r *redactor) isPortVisible(name string) bool {
	return name == "" || name == agent.ExternalPortName || name == r.getNearPort() || r.findNIC(name) != nil
}

// addKnownAddresses adds the addresses of seen if portName is visible. The one with ownIndex in listAddresses must be that of the
// port's NIC, because the port and the tuple of a node can be those of different packets.
func (r *redactor) addKnownAddresses(portName string, seen *pb.Flow, ownIndex int) {
	if portName == "" || !r.isPortVisible(portName) {
		return
	}
	// Only the traced NIC sends the forward packets of an outbound trace.
	isOwn := portName == agent.ExternalPortName || portName == r.getNearPort() && ownIndex == 0 && !r.trace.GetInbound()
	for index, address := range listAddresses(seen) {
		if address.IsValid() && (isOwn || index != ownIndex || hasAddress(r.findNIC(portName), address)) {
			r.knownAddresses[address] = true
		}
	}
}

func hasAddress(nic *pb.NIC, address netip.Addr) bool {
	return slices.Contains(nic.GetAddresses(), address.String()) || slices.Contains(nic.GetPublicAddresses(), address.String())
}

// listAddresses returns the source and the destination of seen. One that is no single address is invalid.
func listAddresses(seen *pb.Flow) [2]netip.Addr {
	source, _ := netip.ParseAddr(seen.GetSourceAddress())
	destination, _ := netip.ParseAddr(seen.GetDestinationAddress())
	return [2]netip.Addr{source, destination}
}

func (r *redactor) getPeer(direction pb.Direction, seen *pb.Flow) netip.Addr {
	_, peer := r.getEnds(direction, seen)
	return peer
}

func (r *redactor) getEnds(direction pb.Direction, seen *pb.Flow) (near, peer netip.Addr) {
	addresses := listAddresses(seen)
	if (direction == pb.Direction_forward) == r.trace.GetInbound() {
		return addresses[1], addresses[0]
	}
	return addresses[0], addresses[1]
}

// isOwnPeer reports whether address is that of a NIC of the caller which is the flow's far end. Tenants share private
// addresses, so it must be the untranslated one in the traced network, a public one, or belong to a NIC on one of switchIDs.
func (r *redactor) isOwnPeer(address netip.Addr, switchIDs ...string) bool {
	return len(r.foreignPeers) == 0 && address.IsValid() && slices.ContainsFunc(r.listOwnNICs(address), func(nic *pb.NIC) bool {
		return slices.Contains(switchIDs, nic.GetSwitchId()) && (r.isRequestedPeer(nic) || !r.isAmbiguous(address, switchIDs)) ||
			slices.Contains(nic.GetPublicAddresses(), address.String()) || (r.knownAddresses[address] && nic.GetNetworkId() == r.network.GetId())
	})
}

// isAmbiguous reports whether another tenant may have had address on one of switchIDs too.
func (r *redactor) isAmbiguous(address netip.Addr, switchIDs []string) bool {
	// A large inventory gives no search for overlaps at the submission.
	recorded := r.trace.GetPeerOwners()
	return recorded.GetSearchedSwitchId() == "" || len(recorded.GetOverlaps()) >= maxPeerOwnerCount ||
		slices.ContainsFunc(switchIDs, func(switchID string) bool { return r.hasOverlap(switchID, address) })
}

// isRequestedPeer reports whether the request names the far end by an address of nic.
func (r *redactor) isRequestedPeer(nic *pb.NIC) bool {
	address := r.requestedPeer.Addr()
	return r.requestedPeer.IsSingleIP() &&
		(slices.Contains(nic.GetPublicAddresses(), address.String()) || nic.GetNetworkId() == r.network.GetId() && hasAddress(nic, address))
}

// isUntranslated reports whether address is the far end as the caller's own packets have it.
func (r *redactor) isUntranslated(address netip.Addr) bool {
	return r.knownAddresses[address] || (r.hasNoBackends && !address.IsPrivate() && r.requestedPeer.Contains(address))
}

// isFlowVisible does not check the near end of an outbound trace: any address to which that is translated stands for the traced NIC.
func (r *redactor) isFlowVisible(direction pb.Direction, seen *pb.Flow) bool {
	near, peer := r.getEnds(direction, seen)
	return !r.isNearEndLost && !r.isSenderLost && (r.isUntranslated(peer) || r.isOwnPeer(peer, r.switchIDsByAddress[peer]...)) &&
		(!r.trace.GetInbound() || r.isNearAddress(near) || r.isOwnReceiver(near, r.getRequestedDestination(), r.switchIDsByAddress[near]...))
}

func (r *redactor) redactNodes(result *pb.DirectionResult) {
	for _, node := range result.GetNodes() {
		for _, name := range []*string{&node.EntryPort, &node.ExitPort} {
			if !r.isPortVisible(*name) {
				*name, r.trace.IsRedacted = Placeholder, true
			}
		}
		for _, seen := range []**pb.Flow{&node.FlowIn, &node.FlowOut} {
			if *seen != nil && !r.isFlowVisible(result.GetDirection(), *seen) {
				*seen, r.trace.IsRedacted = nil, true
			} else if *seen != nil {
				addresses := listAddresses(*seen)
				r.shownAddresses = append(r.shownAddresses, addresses[:]...)
			}
		}
	}
}
