package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A bucket is the verdicts with the same time >> shift: about a minute, 35 minutes or 19 hours.
const (
	fineShift   = 16
	middleShift = 21
	coarseShift = 26
)

var bucketShifts = []uint64{fineShift, middleShift, coarseShift}

const (
	// A shard is the incidents with the same key >> shardShift. A query holds the counts of one shard at a time.
	shardShift        = 58
	shardCount        = 1 << (64 - shardShift)
	exampleTraceCount = 5
)

// loss is the share of one trace in one incident.
type loss struct {
	key, tenant, tag, time uint64
	packetCount            uint32
	// sender is a hash of the site's previous_switch_id.
	sender uint32
}

const lossSize = 40

func appendLosses(losses []loss, summary *pb.TraceSummary) []loss {
	for _, share := range summary.GetIncidents() {
		losses = append(losses, loss{
			key: share.GetKey(), tenant: hashFields(tenantTerm, summary.GetTenant()), tag: summary.GetTag(), time: uint64(summary.GetVerdictTime()),
			packetCount: share.GetPacketCount(), sender: uint32(hashFields(switchTerm, share.GetSite().GetPreviousSwitchId())) | 1,
		})
	}
	return losses
}

func (l loss) encode() []byte {
	return formatKey(0, l.key, l.tenant, l.tag, l.time, uint64(l.packetCount)<<32|uint64(l.sender))[1:]
}

func decodeLoss(value []byte) loss {
	order := binary.BigEndian
	return loss{order.Uint64(value), order.Uint64(value[8:]), order.Uint64(value[16:]), order.Uint64(value[24:]), order.Uint32(value[32:]), order.Uint32(value[36:])}
}

// Counts are entries in ascending order of incident key: the key, the trace count, and the last verdict's time from the
// start of the bucket. They are all that ranking needs.
const countSize = 8 + 4 + 4

func mergeCounts(owned, other []byte) []byte {
	order := binary.BigEndian
	return mergeSorted(nil, owned, other, countSize, func(target, other []byte) {
		order.PutUint32(target[8:], order.Uint32(target[8:])+order.Uint32(other[8:]))
		order.PutUint32(target[12:], max(order.Uint32(target[12:]), order.Uint32(other[12:])))
	})
}

type example struct{ time, tag uint64 }

// tally sums up some losses of one incident.
type tally struct {
	traceCount, packetCount, firstTime uint64
	// sender is 0 if the losses have different ones.
	sender uint32
	// examples has the latest losses, the last first.
	examples []example
	// tenants has distinct hashes of 8 bytes, in ascending order.
	tenants []byte
}

// newTally reorders losses, which is not empty.
func newTally(losses []loss) tally {
	slices.SortFunc(losses, func(a, b loss) int { return cmp.Compare(a.tenant, b.tenant) })
	result := tally{traceCount: uint64(len(losses)), firstTime: losses[0].time, sender: losses[0].sender}
	for index, current := range losses {
		result.packetCount, result.firstTime = result.packetCount+uint64(current.packetCount), min(result.firstTime, current.time)
		if current.sender != result.sender {
			result.sender = 0
		}
		result.addExample(example{current.time, current.tag})
		if index == 0 || current.tenant != losses[index-1].tenant {
			result.tenants = binary.BigEndian.AppendUint64(result.tenants, current.tenant)
		}
	}
	return result
}

func (t *tally) addExample(added example) {
	index, _ := slices.BinarySearchFunc(t.examples, added, func(a, b example) int { return cmp.Or(cmp.Compare(b.time, a.time), cmp.Compare(b.tag, a.tag)) })
	if index < exampleTraceCount {
		t.examples = slices.Insert(t.examples[:min(len(t.examples), exampleTraceCount-1)], index, added)
	}
}

// add does not keep the memory of other. t may be the zero value.
func (t *tally) add(other tally) {
	if t.traceCount == 0 {
		t.firstTime, t.sender = other.firstTime, other.sender
	} else if t.sender != other.sender {
		t.sender = 0
	}
	t.traceCount, t.packetCount, t.firstTime = t.traceCount+other.traceCount, t.packetCount+other.packetCount, min(t.firstTime, other.firstTime)
	for _, added := range other.examples {
		t.addExample(added)
	}
	t.tenants = mergeSorted(nil, t.tenants, other.tenants, 8, func(_, _ []byte) {})
}

func (t *tally) encode() []byte {
	value := make([]byte, 0, 32+16*len(t.examples)+len(t.tenants))
	for _, number := range []uint64{t.traceCount, t.packetCount, t.firstTime, uint64(t.sender)} {
		value = binary.AppendUvarint(value, number)
	}
	for _, current := range t.examples {
		value = binary.AppendUvarint(binary.AppendUvarint(value, current.time-t.firstTime), current.tag)
	}
	return append(value, t.tenants...)
}

// decodeTally returns a tally that refers to value.
func decodeTally(value []byte) tally {
	readNumber := func() uint64 {
		number, size := binary.Uvarint(value)
		value = value[size:]
		return number
	}
	result := tally{traceCount: readNumber(), packetCount: readNumber(), firstTime: readNumber(), sender: uint32(readNumber())}
	for range min(result.traceCount, exampleTraceCount) {
		result.examples = append(result.examples, example{time: result.firstTime + readNumber(), tag: readNumber()})
	}
	result.tenants = value
	return result
}

func mergeTallies(owned, other []byte) []byte {
	sum := decodeTally(owned)
	sum.add(decodeTally(other))
	return sum.encode()
}

// visitRuns passes each run of adjacent losses with the same incident key and bucket to visit.
func visitRuns(losses []loss, shift uint64, visit func([]loss)) {
	for start, end := 0, 0; start < len(losses); start = end {
		for end < len(losses) && losses[end].key == losses[start].key && losses[end].time>>shift == losses[start].time>>shift {
			end++
		}
		visit(losses[start:end])
	}
}

// addLosses reorders losses.
func addLosses(merged operands, losses []loss) {
	for _, current := range losses {
		merged.add(formatKey(lossesKind, current.time>>fineShift), current.encode())
		merged.add(formatKey(tenantLossesKind, current.time>>middleShift, current.tenant), current.encode())
	}
	slices.SortFunc(losses, func(a, b loss) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.time, b.time)) })
	for _, shift := range bucketShifts { // newTally reorders only within a bucket, and so within each larger one.
		visitRuns(losses, shift, func(run []loss) {
			key, bucket, sum := run[0].key, run[0].time>>shift, newTally(run)
			merged[string(formatKey(tallyKind, shift, bucket, key))] = sum.encode()
			countsKey := string(formatKey(countsKind, shift, key>>shardShift, bucket))
			merged[countsKey] = append(merged[countsKey], formatKey(0, key, sum.traceCount<<32|(sum.examples[0].time-bucket<<shift))[1:]...)
		})
	}
}

// deleteLosses removes the buckets that end before expiredTime.
func (x *Index) deleteLosses(batch *pebble.Batch, expiredTime int64) error {
	end := uint64(max(expiredTime, 0))
	errStop := errors.New("the range has a key")
	var err error
	// A range tombstone slows down reads, so an empty range gets none.
	deleteRange := func(start, end []byte) {
		scanErr := scanKeys(x.database, start, end, func(_, _ []byte) error { return errStop })
		if errors.Is(scanErr, errStop) {
			scanErr = batch.DeleteRange(start, end, nil)
		}
		err = errors.Join(err, scanErr)
	}
	deleteRange(formatKey(lossesKind), formatKey(lossesKind, end>>fineShift))
	deleteRange(formatKey(tenantLossesKind), formatKey(tenantLossesKind, end>>middleShift))
	for _, shift := range bucketShifts {
		deleteRange(formatKey(tallyKind, shift), formatKey(tallyKind, shift, end>>shift))
		for shard := range uint64(shardCount) {
			err = errors.Join(err, scanKeys(x.database, formatKey(countsKind, shift, shard), formatKey(countsKind, shift, shard, end>>shift),
				func(key, _ []byte) error { return batch.Delete(key, nil) }))
		}
	}
	return err
}
