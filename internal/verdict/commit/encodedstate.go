package commit

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/protofield"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// EncodedState is a valid pb.TraceState in wire format, with the fields that every controller reads. A decoded state is
// dozens of objects, which each garbage collection would mark. The zero value is the empty state. It is never modified.
type EncodedState struct {
	encoded                      []byte
	addedDriverNames             []string
	requestedEnd                 pb.EndCause
	isDecided, needsSecondDriver bool
}

func newEncodedState(state *pb.TraceState, encoded []byte) EncodedState {
	return EncodedState{
		encoded: encoded, addedDriverNames: state.GetAddedDriverNames(), requestedEnd: state.GetRequestedEnd(),
		isDecided: state.GetDecided(), needsSecondDriver: state.GetNeedsSecondDriver(),
	}
}

var outlineNumbers = protofield.GetNumbers((*pb.TraceState)(nil), "added_driver_names", "requested_end", "decided", "needs_second_driver")

// ParseState keeps encoded, which must be the encoding of a pb.TraceState. It decodes only the fields of EncodedState.
func ParseState(encoded []byte) (EncodedState, error) {
	var state pb.TraceState
	if err := protofield.UnmarshalSelected(encoded, &state, outlineNumbers); err != nil {
		return EncodedState{}, err
	}
	return newEncodedState(&state, encoded), nil
}

// EncodeState takes a state whose strings are UTF-8, as those of a decoded one are. state may be nil.
func EncodeState(state *pb.TraceState) EncodedState {
	encoded, err := proto.Marshal(state)
	if err != nil {
		panic(fmt.Sprintf("encode a TraceState: %v", err))
	}
	return newEncodedState(state, encoded)
}

// Decode returns a new copy of the whole state.
func (s EncodedState) Decode() *pb.TraceState {
	state := &pb.TraceState{}
	if err := proto.Unmarshal(s.encoded, state); err != nil {
		panic(fmt.Sprintf("decode a TraceState that was valid: %v", err))
	}
	return state
}

// GetSize returns the size of the encoding.
func (s EncodedState) GetSize() int { return len(s.encoded) }

// GetDecided returns TraceState.decided.
func (s EncodedState) GetDecided() bool { return s.isDecided }

// GetRequestedEnd returns TraceState.requested_end.
func (s EncodedState) GetRequestedEnd() pb.EndCause { return s.requestedEnd }

// GetNeedsSecondDriver returns TraceState.needs_second_driver.
func (s EncodedState) GetNeedsSecondDriver() bool { return s.needsSecondDriver }

// GetAddedDriverNames returns TraceState.added_driver_names, which the caller must not modify.
func (s EncodedState) GetAddedDriverNames() []string { return s.addedDriverNames }
