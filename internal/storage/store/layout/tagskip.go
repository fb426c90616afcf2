package layout

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/curiocloud/hoptrace/mark"
)

// randomSkipSpan separates two rollbacks to the same state. See journal/trace-tags.md.
const randomSkipSpan = 1 << 42

// TagSkip is the tags that the current lifetime leaves out, because a rolled-back store may have handed them out.
type TagSkip struct {
	TagCount mark.Tag
	// VouchCount is the Raft term of the latest skip, divided by etcdserver.RestartTermStep.
	VouchCount uint64
}

// Encode returns the value of TagSkipKey.
func (s TagSkip) Encode() string {
	return EncodeUint64(uint64(s.TagCount)) + EncodeUint64(s.VouchCount)
}

// DecodeTagSkip takes the entry of TagSkipKey, or nil if that is absent.
func DecodeTagSkip(stored *mvccpb.KeyValue) (TagSkip, error) {
	if stored == nil {
		return TagSkip{}, nil
	}
	if len(stored.Value) != 16 {
		return TagSkip{}, fmt.Errorf("%w: the value of key %q has %d bytes, expected 16", ErrDamaged, TagSkipKey, len(stored.Value))
	}
	return TagSkip{mark.Tag(binary.BigEndian.Uint64(stored.Value)), binary.BigEndian.Uint64(stored.Value[8:])}, nil
}

// Extend returns s with a further skip.
func (s TagSkip) Extend(vouchCount uint64) TagSkip {
	return TagSkip{s.TagCount + rollbackTagGap + mark.Tag(rand.Uint64N(randomSkipSpan)), max(s.VouchCount, vouchCount)}
}
