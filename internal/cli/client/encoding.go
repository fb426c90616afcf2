package client

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The last field of each message that every release of the controller knows.
const (
	lastCommonTraceField protoreflect.FieldNumber = 10
	lastCommonListField  protoreflect.FieldNumber = 9
)

// selectService returns a client that sends JSON if message has a field that an earlier controller may not know. That one
// refuses an unknown field of JSON, but would ignore it in the binary encoding, and answer for other packets or traces.
func (e *endpoint) selectService(message any) traceService {
	var fields proto.Message
	var lastCommon protoreflect.FieldNumber
	switch request := message.(type) {
	case *pb.CreateTraceRequest:
		fields, lastCommon = request.GetRequest(), lastCommonTraceField
	case *pb.ListTracesRequest:
		fields, lastCommon = request, lastCommonListField
	default:
		return e.traces
	}
	for field := range fields.ProtoReflect().Range {
		if field.Number() > lastCommon {
			return e.jsonTraces
		}
	}
	return e.traces
}
