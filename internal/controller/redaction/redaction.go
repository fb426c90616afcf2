// Package redaction removes from a trace what a caller who is limited to tenants may not see: the ports, addresses and rules
// of other tenants. It fails closed: a rule stays only if its commit recorded it as the caller's, and another value only if
// the request or a port of the caller shows that. A field that fieldClasses lacks is removed.
package redaction

import (
	"context"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Placeholder stands for a removed port name or rule ID.
const Placeholder = verdict.HiddenName

// redactor knows the two ends of one traced flow. The near end is the traced NIC, and the far end its peer.
type redactor struct {
	*owner
	trace *pb.Trace
	// nic is the traced one, and network is its network. They are nil if the NIC has left the caller's inventory.
	nic     *pb.NIC
	network *pb.Network
	// requestedPeer is the far end as the request gives it.
	requestedPeer netip.Prefix
	// knownAddresses are those that the request has, or that packets had at a port of the caller or of a gateway.
	knownAddresses map[netip.Addr]bool
	// isNearEndLost is the result of hasLostNearEnd. No tuple is then known to be the caller's.
	isNearEndLost bool
	// isSenderLost is the result of hasLostSender. No tuple is then known to be the caller's.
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
// If it hides anything but the records, it removes the trace's wording, which must be derived afterwards.
func (f *Filter) Redact(ctx context.Context, trace *pb.Trace, progress *pb.Progress) error {
	f.owner.ctx = ctx
	r := &redactor{owner: &f.owner, trace: trace, knownAddresses: map[netip.Addr]bool{}}
	directions := slices.Concat(trace.GetVerdict().GetDirections(), progress.GetDirections())
	r.locateEnds(directions)
	for index, result := range directions {
		r.redactRules(result, index < len(trace.GetVerdict().GetDirections()))
	}
	for _, result := range directions {
		r.redactNodes(result)
		r.redactRefusedPackets(result)
		r.redactLostFlows(result)
		r.redactEndpoints(result)
	}
	// The verdict is redacted without regard to the records, so that a read with them shows the same one as a read without.
	records := &pb.Trace{Evidence: trace.GetEvidence(), LateRecords: trace.GetLateRecords()}
	trace.Evidence, trace.LateRecords = nil, nil
	for _, shown := range []proto.Message{trace, progress} {
		trace.IsRedacted = hideUnprovenFields(shown.ProtoReflect(), r.isPortVisible) || trace.GetIsRedacted()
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
	switch {
	case trace.GetIsRedacted() || r.isNearEndLost || r.isSenderLost || r.isIdleWithUnknownPeer():
		trace.Wording, trace.Lead, trace.Summary, trace.NextStep, trace.IsRedacted = nil, nil, "", "", true
		removeDropDetails(directions)
	case r.ownsRecords(records):
		trace.Evidence, trace.LateRecords = records.GetEvidence(), records.GetLateRecords()
	default:
		trace.IsRedacted = true
	}
	return r.err
}

// removeDropDetails is for a redacted trace: a detail such as the rate of a shaper may be that of another tenant's port, and an
// outer source port is the hash of a tuple that may be hidden.
func removeDropDetails(directions []*pb.DirectionResult) {
	for _, result := range directions {
		for _, site := range result.GetLossSites() {
			if site.GetDrop() != nil {
				site.Drop.Detail = ""
			}
			for _, path := range site.GetUnderlay().GetPaths() {
				if path.GetHeader() != nil {
					path.Header.SourcePort = 0
				}
			}
		}
	}
}

func (r *redactor) locateEnds(directions []*pb.DirectionResult) {
	r.requestedPeer = getRequestedPeer(r.trace.GetRequest(), r.trace.GetInbound())
	if r.nic = r.findNIC(r.getNearPort()); r.nic != nil {
		r.network = r.getNetwork(r.nic.GetNetworkId())
	}
	r.isNearEndLost, r.isSenderLost = r.hasLostNearEnd(directions), r.hasLostSender(directions)
	r.hasNoBackends = r.trace.GetInbound() || slices.ContainsFunc(directions, (*pb.DirectionResult).GetKeepsDestinationAddresses)
	if r.requestedPeer.IsSingleIP() {
		r.knownAddresses[r.requestedPeer.Addr()] = true
	}
	for _, result := range directions {
		for index, node := range result.GetNodes() {
			r.addKnownAddresses(node.GetEntryPort(), node.GetFlowIn(), 0)
			r.addKnownAddresses(node.GetExitPort(), getDeliveredFlow(result, index), 1)
		}
		for _, site := range result.GetLossSites() {
			packet := site.GetRefusedPacket()
			r.addKnownAddresses(packet.GetEntryPort(), packet.GetFlow(), 0)
			if packet.GetExitPort() != agent.ExternalPortName {
				r.addKnownAddresses(packet.GetExitPort(), &pb.Flow{DestinationAddress: getDestination(packet).String()}, 1)
			}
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

func (r *redactor) getNearPort() string {
	return inventory.FormatPortName(&pb.NIC{Vm: r.trace.GetRequest().GetVm(), Name: r.trace.GetRequest().GetNic()})
}

// getRequestedPeer returns the far end of the flow of request, or an invalid prefix.
func getRequestedPeer(request *pb.TraceRequest, isInbound bool) netip.Prefix {
	selector, _ := flow.SelectorFromProto(request.GetFlow()) // An invalid prefix contains no address.
	if isInbound {
		return selector.Source
	}
	return selector.Destination
}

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

func (r *redactor) getEnds(direction pb.Direction, seen *pb.Flow) (near, peer netip.Addr) {
	addresses := listAddresses(seen)
	if (direction == pb.Direction_forward) == r.trace.GetInbound() {
		return addresses[1], addresses[0]
	}
	return addresses[0], addresses[1]
}

// isOwnPeer reports whether address is that of a NIC of the caller which is the flow's far end. Tenants share private
// addresses, so it must be the untranslated one in the traced network, or a public one.
func (r *redactor) isOwnPeer(address netip.Addr) bool {
	return address.IsValid() && slices.ContainsFunc(r.listOwnNICs(address), func(nic *pb.NIC) bool {
		return slices.Contains(nic.GetPublicAddresses(), address.String()) || (r.knownAddresses[address] && nic.GetNetworkId() == r.network.GetId())
	})
}

// isUntranslated reports whether address is the far end as the caller's own packets have it.
func (r *redactor) isUntranslated(address netip.Addr) bool {
	return r.knownAddresses[address] || (r.hasNoBackends && !address.IsPrivate() && (r.trace.GetRequest().GetFlow() == nil || r.requestedPeer.Contains(address)))
}

// isFlowVisible does not check the near end of an outbound trace: any address to which that is translated stands for the traced NIC.
func (r *redactor) isFlowVisible(direction pb.Direction, seen *pb.Flow) bool {
	near, peer := r.getEnds(direction, seen)
	return !r.isNearEndLost && !r.isSenderLost && (r.isUntranslated(peer) || r.isOwnPeer(peer)) &&
		(!r.trace.GetInbound() || r.isNearAddress(near))
}

// ownsEntryFlow reports whether the forward packets that had the flow entered at their first hop are the caller's. The traced
// NIC has sent those of an outbound trace.
func (r *redactor) ownsEntryFlow(entered *pb.Flow) bool {
	destination := listAddresses(entered)[1]
	return !r.isNearEndLost && !r.isSenderLost && (!r.trace.GetInbound() || hasAddress(r.nic, destination) && len(r.listForeignNICs(destination)) == 0)
}

func (r *redactor) redactLostFlows(result *pb.DirectionResult) {
	flowCount := len(result.GetLostFlows())
	result.LostFlows = slices.DeleteFunc(result.LostFlows, func(lost *pb.LostFlow) bool { return !r.ownsEntryFlow(lost.GetFlow()) })
	r.trace.IsRedacted = r.trace.GetIsRedacted() || len(result.GetLostFlows()) < flowCount
}

// redactEndpoints removes where the inventory has another tenant's NIC, and the addresses that were watched for a near end which the
// caller has lost.
func (r *redactor) redactEndpoints(result *pb.DirectionResult) {
	if destination := result.GetDestination(); destination != nil &&
		(len(destination.GetPorts()) == 0 || slices.ContainsFunc(destination.GetPorts(), func(name string) bool { return !r.isPortVisible(name) })) {
		result.Destination, r.trace.IsRedacted = nil, true
	}
	if r.isNearEndLost || r.isSenderLost {
		result.WatchedEntries = nil
	}
}

func (r *redactor) redactNodes(result *pb.DirectionResult) {
	for _, node := range result.GetNodes() {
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
