package layout

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	activeHeaderSize = 16
	// MaxComparedValueBytes is the size up to which sending a value again costs less than a second comparison.
	MaxComparedValueBytes = 4 << 10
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

// CompareUnchanged holds while the value of key has the version and write ID of v. etcd reads and decodes the value
// for each comparison.
func (v ActiveValue) CompareUnchanged(key string) []clientv3.Cmp {
	if len(v) <= MaxComparedValueBytes {
		return []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "=", string(v))}
	}
	header := NewPrefixRange(string(v[:activeHeaderSize]))
	return []clientv3.Cmp{
		clientv3.Compare(clientv3.Value(key), ">", header.Start),
		clientv3.Compare(clientv3.Value(key), "<", header.End),
	}
}

// NewActiveRange returns the keys under heartbeatPrefix and ActivePrefix, which are adjacent so that one watch follows both.
func NewActiveRange() KeyRange { return KeyRange{heartbeatPrefix, NewPrefixRange(ActivePrefix).End} }

// ParseActiveKey returns the tag of key, if that is the key of an active trace.
func ParseActiveKey(key []byte) (tag mark.Tag, isTrace bool) {
	if len(key) != len(ActivePrefix)+8 || string(key[:len(ActivePrefix)]) != ActivePrefix {
		return 0, false
	}
	return ParseTagKey(key), true
}

// FormatHeartbeatKey returns the key of one run of a controller.
func FormatHeartbeatKey(runID uint64) string { return heartbeatPrefix + EncodeUint64(runID) }
