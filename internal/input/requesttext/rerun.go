package requesttext

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// NewRerun returns the request of a stored trace without the values that the controller filled in, so that they fit
// whatever the rerun changes. KeepNIC must follow those changes.
func NewRerun(earlier *pb.TraceRequest) *pb.TraceRequest {
	request := proto.CloneOf(earlier)
	message := request.ProtoReflect()
	for _, name := range earlier.GetDefaultedFields() {
		if field := message.Descriptor().Fields().ByName(protoreflect.Name(name)); field != nil {
			message.Clear(field)
		}
	}
	// Each of these is the default, which also suits a rerun that turns probe on or off.
	if request.GetProbe() || request.GetDirections() == pb.Directions_both_directions {
		request.Directions = pb.Directions_directions_unspecified
	}
	// The class is that of the caller who reruns the trace.
	request.DefaultedFields, request.IsBatch = nil, false
	return request
}

// KeepNIC gives rerun the vm and the nic that the controller found for earlier, if rerun leaves them open and still has the address
// at that end. Another lookup could find another NIC: its caller may see other tenants, and the inventory may have changed.
// A vm or a nic that the request of earlier named is open only if the caller has removed it, and is not restored.
func KeepNIC(rerun *pb.TraceRequest, earlier *pb.Trace) {
	stored := earlier.GetRequest()
	if rerun.GetVm() != "" && rerun.GetVm() != stored.GetVm() || rerun.GetNic() != "" && rerun.GetNic() != stored.GetNic() ||
		rerun.GetTenant() != stored.GetTenant() || rerun.GetNetwork() != stored.GetNetwork() || !keepsNearAddress(rerun.GetFlow(), earlier) {
		return
	}
	if rerun.GetVm() != stored.GetVm() {
		if !slices.Contains(stored.GetDefaultedFields(), "vm") {
			return
		}
		rerun.Vm, rerun.DefaultedFields = stored.GetVm(), append(rerun.DefaultedFields, "vm")
	}
	if rerun.GetNic() != stored.GetNic() && slices.Contains(stored.GetDefaultedFields(), "nic") {
		// The controller looks a defaulted nic up again by its address. A wildcard has none, so that NIC counts as named.
		if rerun.Nic = stored.GetNic(); !hasWildcardAtNIC(earlier) {
			rerun.DefaultedFields = append(rerun.DefaultedFields, "nic")
		}
	}
}

// hasWildcardAtNIC reports whether the flow of trace has every address at the end of its NIC.
func hasWildcardAtNIC(trace *pb.Trace) bool {
	selector, err := flow.SelectorFromProto(trace.GetRequest().GetFlow())
	if trace.GetInbound() {
		selector.Source = selector.Destination
	}
	return err == nil && selector.Source.Bits() == 0
}

// keepsNearAddress reports whether changed has both addresses of earlier, or the single one at its NIC.
func keepsNearAddress(changed *pb.Flow, earlier *pb.Trace) bool {
	current, currentError := flow.SelectorFromProto(changed)
	stored, storedError := flow.SelectorFromProto(earlier.GetRequest().GetFlow())
	if earlier.GetInbound() {
		current.Source, current.Destination, stored.Source, stored.Destination = current.Destination, current.Source, stored.Destination, stored.Source
	}
	return currentError == nil && storedError == nil && current.Source == stored.Source && (stored.Source.IsSingleIP() || current.Destination == stored.Destination)
}
