package requesttext

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// NewRerun returns the request of a stored trace without the values that the controller filled in, so that they fit
// whatever the rerun changes.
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
	request.DefaultedFields = nil
	return request
}
