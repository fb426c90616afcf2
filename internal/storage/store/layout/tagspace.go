package layout

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// See journal/trace-tags.md.
const (
	TagBlockSize = 256
	// rollbackTagGap exceeds the tags that a store uses in ten years at a thousand traces a second.
	rollbackTagGap = 1 << 40
	// restoreTagGap also passes restoreSkipCount skips that the store has made after its backup.
	restoreSkipCount = 16
	restoreTagGap    = rollbackTagGap + restoreSkipCount*(rollbackTagGap+randomSkipSpan)
	// randomTagSpan separates two restores of one backup, whatever the clock says.
	randomTagSpan = 1 << 46
	// The clock orders lifetimes that know nothing of each other: it adds 2^28 tags a second from clockOrigin.
	clockTagShift = 28
	clockOrigin   = 1767225600 // 2026-01-01 in Unix seconds.
	maxClockTag   = mark.MaxTag / 2
)

// TagRange is the tags from start to end - 1.
type TagRange struct {
	Start, End mark.Tag
	// IDSuffix is that of the lifetime with these tags.
	IDSuffix traceid.Suffix
}

// TagRanges holds every tag that a stored trace can have, in ascending order. The last range is the current lifetime.
type TagRanges []TagRange

// NewTagRangeReads returns the reads whose responses DecodeTagRanges takes.
func NewTagRangeReads(options ...clientv3.OpOption) []clientv3.Op {
	return []clientv3.Op{clientv3.OpGet(TagSpaceKey, options...), clientv3.OpGet(TagCounterKey, options...), clientv3.OpGet(TagSkipKey, options...)}
}

// NewTagTimeUpdate returns the operation that leaves the later of its value and sendTime in TagTimeKey, in microseconds
// since 1970. It replaces a value that is a minute ahead, which comes from a wrong clock.
func NewTagTimeUpdate(sendTime time.Time) clientv3.Op {
	value, limit := EncodeUint64(uint64(sendTime.UnixMicro())), EncodeUint64(uint64(sendTime.Add(time.Minute).UnixMicro()))
	isLater := []clientv3.Cmp{clientv3.Compare(clientv3.Value(TagTimeKey), ">", value), clientv3.Compare(clientv3.Value(TagTimeKey), "<", limit)}
	return clientv3.OpTxn(isLater, nil, []clientv3.Op{clientv3.OpPut(TagTimeKey, value)})
}

// DecodeTagTime returns the time in a value of TagTimeKey, or the zero time if the value is lost.
func DecodeTagTime(value []byte) time.Time {
	if string(value) == LostValue || len(value) != 8 {
		return time.Time{}
	}
	return time.UnixMicro(int64(binary.BigEndian.Uint64(value)))
}

// DecodeTagRanges decodes the responses to NewTagRangeReads.
func DecodeTagRanges(responses []*etcdserverpb.ResponseOp) (TagRanges, error) {
	var space pb.StoredTagSpace
	if err := DecodeMessage(findKeyValue(responses[0]).GetValue(), &space); err != nil {
		return nil, err
	}
	skip, err := DecodeTagSkip(findKeyValue(responses[2]))
	if err != nil {
		return nil, err
	}
	base := mark.Tag(space.GetBase())
	end := base + skip.TagCount + mark.Tag(findKeyValue(responses[1]).GetVersion())*TagBlockSize
	return append(ConvertTagRanges(&space), TagRange{base, end, traceid.Suffix(space.GetIdSuffix())}), nil
}

// findKeyValue returns nil if the key that response has read is absent.
func findKeyValue(response *etcdserverpb.ResponseOp) *mvccpb.KeyValue {
	if values := response.GetResponseRange().GetKvs(); len(values) > 0 {
		return values[0]
	}
	return nil
}

// ConvertTagRanges returns the ranges of the lifetimes before that of space.
func ConvertTagRanges(space *pb.StoredTagSpace) TagRanges {
	var ranges TagRanges
	for _, earlier := range space.GetEarlierRanges() {
		ranges = append(ranges, TagRange{mark.Tag(earlier.GetStart()), mark.Tag(earlier.GetEnd()), traceid.Suffix(earlier.GetIdSuffix())})
	}
	return ranges
}

// GetCurrent returns the range of the current lifetime.
func (r TagRanges) GetCurrent() TagRange { return r[len(r)-1] }

// ToMessage returns r as the earlier ranges of a tag space.
func (r TagRanges) ToMessage() *pb.StoredTagSpace {
	space := &pb.StoredTagSpace{}
	for _, tags := range r {
		space.EarlierRanges = append(space.EarlierRanges, &pb.StoredTagRange{Start: uint64(tags.Start), End: uint64(tags.End), IdSuffix: uint32(tags.IDSuffix)})
	}
	return space
}

// FindIDSuffix returns the suffix of the lifetime of space that tag belongs to.
func FindIDSuffix(space *pb.StoredTagSpace, tag mark.Tag) traceid.Suffix {
	if uint64(tag) >= space.GetBase() {
		return traceid.Suffix(space.GetIdSuffix())
	}
	// A lifetime can have gone on after the backup that recorded its end.
	for _, earlier := range slices.Backward(space.GetEarlierRanges()) {
		if uint64(tag) >= earlier.GetStart() {
			return traceid.Suffix(earlier.GetIdSuffix())
		}
	}
	return 0
}

// EncodeNewTagSpace starts a lifetime far above earlier and usedEnd.
func EncodeNewTagSpace(earlier TagRanges, usedEnd mark.Tag, now time.Time) string {
	space := earlier.ToMessage()
	if len(earlier) > 0 {
		usedEnd, space.IdSuffix = max(usedEnd, earlier.GetCurrent().End), uint32(traceid.NewSuffix())
	}
	clockTag := mark.Tag(min(max(now.Unix()-clockOrigin, 0), int64(maxClockTag>>clockTagShift))) << clockTagShift
	space.Base = uint64(max(usedEnd+restoreTagGap, clockTag)) + rand.Uint64N(randomTagSpan)
	return EncodeMessage(space)
}
