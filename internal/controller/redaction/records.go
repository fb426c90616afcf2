package redaction

import (
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ownsRecords reports whether the evidence and the late records have only the caller's ports, addresses and rules. They can have
// more than the verdict, which shows one tuple for each node.
func (r *redactor) ownsRecords() bool {
	evidence := r.trace.GetEvidence()
	events, flows := slices.Clip(evidence.GetEvents()), slices.Clip(evidence.GetFlows())
	for _, late := range r.trace.GetLateRecords() {
		events, flows = append(events, late.GetBatch().GetEvents()...), append(flows, late.GetBatch().GetFlows()...)
	}
	for _, loss := range evidence.GetUnmarkedLosses() {
		events = append(events, &pb.Event{Kind: pb.EventKind_error, Drop: loss.GetDrop()})
	}
	r.addRecordedAddresses(evidence)
	return !slices.ContainsFunc(events, func(event *pb.Event) bool { return !r.ownsEvent(event) }) &&
		!slices.ContainsFunc(flows, func(seen *pb.NetworkFlow) bool { return !r.ownsFlow(seen.GetFlow()) }) &&
		!slices.ContainsFunc(evidence.GetMarkedFlows(), func(marked *pb.MarkedFlow) bool { return !r.ownsEntryFlow(marked.GetFlow()) }) &&
		!slices.ContainsFunc(evidence.GetDestinations(), func(destination *pb.Destination) bool {
			return slices.ContainsFunc(destination.GetPorts(), func(name string) bool { return !r.isPortVisible(name) })
		}) &&
		!slices.ContainsFunc(evidence.GetOrigins(), func(origin *pb.Origin) bool {
			return origin.GetDirection() == pb.Direction_reply && (!r.isPortVisible(origin.GetPort()) || !r.ownsFlow(origin.GetSelector()))
		})
}

func (r *redactor) ownsEvent(event *pb.Event) bool {
	if HasRule(event.GetDrop()) {
		return r.isPortVisible(event.GetPeer()) && slices.ContainsFunc(r.shownDrops, func(shown *pb.Drop) bool { return proto.Equal(shown, event.GetDrop()) })
	}
	return proof.IsTunnel(event.GetLink()) || r.isPortVisible(event.GetPeer())
}

// addRecordedAddresses adds to knownAddresses those of the verdict's nodes, and those that packets had at a visible port. A
// translated source is added too if the packet entered at such a port.
func (r *redactor) addRecordedAddresses(evidence *pb.Evidence) {
	for _, address := range r.shownAddresses {
		r.knownAddresses[address] = true
	}
	for _, stepGroup := range evidence.GetTrails() {
		isFromOwnPort := false
		for _, step := range stepGroup.GetSteps() {
			if int(step.GetEventIndex()) >= len(evidence.GetEvents()) || int(step.GetFlowIndex()) >= len(evidence.GetFlows()) {
				continue
			}
			event, addresses := evidence.Events[step.GetEventIndex()], listAddresses(evidence.Flows[step.GetFlowIndex()].GetFlow())
			if event.GetKind() != pb.EventKind_error && !proof.IsTunnel(event.GetLink()) && event.GetPeer() != "" && r.isPortVisible(event.GetPeer()) {
				r.knownAddresses[addresses[0]], r.knownAddresses[addresses[1]] = true, true
				isFromOwnPort = isFromOwnPort || event.GetKind() == pb.EventKind_arrive
			} else if isFromOwnPort {
				r.knownAddresses[addresses[0]] = true
			}
		}
	}
}

func (r *redactor) ownsFlow(seen *pb.Flow) bool {
	addresses := listAddresses(seen)
	return !slices.ContainsFunc(addresses[:], func(address netip.Addr) bool {
		// An invalid address is a prefix of the request.
		return address.IsValid() && !r.knownAddresses[address] && len(r.listOwnNICs(address)) == 0
	})
}

// isIdleWithUnknownPeer reports whether the verdict has no packet, and its one peer is not the caller's. The evidence names that
// peer if it is another tenant's, so its presence alone would tell such an address from an unknown one.
func (r *redactor) isIdleWithUnknownPeer() bool {
	verdict := r.trace.GetVerdict()
	return verdict != nil && r.requestedPeer.IsSingleIP() && !r.trace.GetInbound() &&
		!slices.ContainsFunc(verdict.GetDirections(), func(result *pb.DirectionResult) bool { return result.GetMarkedCount() > 0 }) &&
		!r.isOwnPeer(r.requestedPeer.Addr())
}
