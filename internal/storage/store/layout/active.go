package layout

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	activeHeaderSize = 16
	// RestoreVersionShift is the lowest of the bits of a version that a restore sets at random, so that no version from before the
	// restore matches. etcd's revisions were rejected as versions: they start again in a restored store.
	RestoreVersionShift = 32
)

// ActiveValue is the value of an active trace: its version, a random write ID and a pb.StoredActiveTrace. It is nil
// for a trace that is not active, and is never modified.
type ActiveValue []byte

// EncodeActiveValue returns a value with a new write ID.
func EncodeActiveValue(version int64, trace *pb.StoredActiveTrace) (ActiveValue, error) {
	return EncodeActiveValueWithID(version, rand.Uint64(), trace)
}

// EncodeActiveValueWithID is EncodeActiveValue for a write whose ID the caller has chosen.
func EncodeActiveValueWithID(version int64, writeID uint64, trace *pb.StoredActiveTrace) (ActiveValue, error) {
	return proto.MarshalOptions{}.MarshalAppend([]byte(EncodeUint64(uint64(version))+EncodeUint64(writeID)), trace)
}

// GetWriteID requires a value that Decode accepts.
func (v ActiveValue) GetWriteID() uint64 { return binary.BigEndian.Uint64(v[8:]) }

// GetVersion returns 0 for a value without a header.
func (v ActiveValue) GetVersion() int64 {
	if len(v) < activeHeaderSize {
		return 0
	}
	return int64(binary.BigEndian.Uint64(v))
}

// Decode returns a trace whose State is not nil.
func (v ActiveValue) Decode() (*pb.StoredActiveTrace, error) {
	if len(v) < activeHeaderSize {
		return nil, fmt.Errorf("an active trace has %d bytes, expected at least %d", len(v), activeHeaderSize)
	}
	trace := &pb.StoredActiveTrace{}
	err := DecodeMessage(v[activeHeaderSize:], trace)
	if trace.State == nil {
		trace.State = &pb.TraceState{}
	}
	return trace, err
}

// FormatHeartbeatKey returns the key of one run of a controller.
func FormatHeartbeatKey(runID uint64) string { return HeartbeatPrefix + EncodeUint64(runID) }
