package redaction

import (
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ownsRecords reports whether the evidence and the late records of records have only the caller's ports, addresses and rules. They
// can have more than the verdict, which shows one tuple for each node. It may change records if they do not.
func (r *redactor) ownsRecords(records *pb.Trace) bool {
	r.addRecordedAddresses(records.GetEvidence())
	isOwn := !hideUnprovenFields(records.ProtoReflect(), r.isPortVisible)
	walkMessages(records.ProtoReflect(), func(message protoreflect.Message) { isOwn = isOwn && r.ownsRecordPart(message.Interface()) })
	return isOwn
}

// ownsRecordPart checks those fields of part that have the class checkedField.
func (r *redactor) ownsRecordPart(part proto.Message) bool {
	switch part := part.(type) {
	case *pb.Drop:
		return !HasRule(part) && !hasShaper(part) || slices.ContainsFunc(r.shownDrops, func(shown *pb.Drop) bool { return proto.Equal(shown, part) })
	case *pb.Event:
		hasSwitchAsPeer := part.GetKind() != pb.EventKind_error && proof.IsTunnel(part.GetLink())
		return hasSwitchAsPeer || r.isPortVisible(part.GetPeer())
	case *pb.NetworkFlow:
		return r.ownsFlow(part.GetFlow())
	case *pb.MarkedFlow:
		return r.ownsEntryFlow(part.GetFlow())
	case *pb.Origin:
		return part.GetDirection() != pb.Direction_reply || r.ownsFlow(part.GetSelector())
	}
	return true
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
