package commit

import (
	"fmt"

	"google.golang.org/protobuf/proto"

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

// ParseState returns an error unless encoded, which it keeps, is a pb.TraceState.
func ParseState(encoded []byte) (EncodedState, error) {
	var state pb.TraceState
	if err := proto.Unmarshal(encoded, &state); err != nil {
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

// GetDecided returns TraceState.decided.
func (s EncodedState) GetDecided() bool { return s.isDecided }

// GetRequestedEnd returns TraceState.requested_end.
func (s EncodedState) GetRequestedEnd() pb.EndCause { return s.requestedEnd }

// GetNeedsSecondDriver returns TraceState.needs_second_driver.
func (s EncodedState) GetNeedsSecondDriver() bool { return s.needsSecondDriver }

// GetAddedDriverNames returns TraceState.added_driver_names, which the caller must not modify.
func (s EncodedState) GetAddedDriverNames() []string { return s.addedDriverNames }
