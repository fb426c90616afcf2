package index

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// The key layout. A key is its kind and big-endian numbers of 8 bytes. ^ is the complement, so that the newest sorts first.
const (
	// pb.IndexState.
	stateKind = 's'
	// ^tag: pb.TraceSummary.
	rowKind = 'r'
	// The hash of an idempotency key: the tag.
	idempotencyKind = 'k'
	// term, ^chunk: postings, merged.
	postingsKind = 'p'
	// shift, ^(tag >> shift): bounds, merged.
	boundsKind = 'b'
	// The finest bucket: losses, merged.
	lossesKind = 'l'
	// The middle bucket, tenant: losses, merged.
	tenantLossesKind = 'u'
	// shift, shard, bucket: counts, merged.
	countsKind = 'n'
	// shift, bucket, incident key: a tally, merged.
	tallyKind = 't'
)

// layoutName is stored by Pebble, which refuses to open an index with another. That index is then rebuilt, so change
// the name with the layout, or with what Summarize or AddVerdict derive.
const layoutName = "hoptrace.index.1"

func formatKey(kind byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(numbers)), kind)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// parseKey returns the number at index of a key.
func parseKey(key []byte, index int) uint64 { return binary.BigEndian.Uint64(key[1+8*index:]) }

// mergeFunctions join an older and a newer value. They are associative and commutative, and may reuse the first.
var mergeFunctions = map[byte]func(owned, other []byte) []byte{
	postingsKind: mergePostings, boundsKind: mergeBounds, lossesKind: concatenate, tenantLossesKind: concatenate,
	countsKind: mergeCounts, tallyKind: mergeTallies,
}

func concatenate(owned, other []byte) []byte { return append(owned, other...) }

var merger = &pebble.Merger{Name: layoutName, Merge: func(key, value []byte) (pebble.ValueMerger, error) {
	merge := mergeFunctions[key[0]]
	if merge == nil {
		return nil, fmt.Errorf("key %x has no merge function", key)
	}
	return &valueMerger{merge: merge, values: [][]byte{slices.Clone(value)}}, nil
}}

// valueMerger joins values of similar size first, so that many small operands do not each copy a large one.
type valueMerger struct {
	merge  func(owned, other []byte) []byte
	values [][]byte
}

func (m *valueMerger) MergeNewer(value []byte) error { return m.MergeOlder(value) }

func (m *valueMerger) MergeOlder(value []byte) error {
	m.values = append(m.values, slices.Clone(value))
	for count := len(m.values); count > 1 && len(m.values[count-2]) <= 2*len(m.values[count-1]); count-- {
		m.mergeLastTwo()
	}
	return nil
}

func (m *valueMerger) mergeLastTwo() {
	last := len(m.values) - 1
	m.values[last-1] = m.merge(m.values[last-1], m.values[last])
	m.values = m.values[:last]
}

func (m *valueMerger) Finish(bool) ([]byte, io.Closer, error) {
	for len(m.values) > 1 {
		m.mergeLastTwo()
	}
	return m.values[0], nil, nil
}

// mergeSorted appends the union of two sequences of entries of entrySize bytes, each ordered by its first 8 bytes, to
// output. join adds the second of two entries with the same first 8 bytes to the first.
func mergeSorted(output, left, right []byte, entrySize int, join func(target, other []byte)) []byte {
	output = slices.Grow(output, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		leftKey, rightKey := binary.BigEndian.Uint64(left), binary.BigEndian.Uint64(right)
		if rightKey < leftKey {
			left, right = right, left
		}
		output, left = append(output, left[:entrySize]...), left[entrySize:]
		if leftKey == rightKey {
			join(output[len(output)-entrySize:], right[:entrySize])
			right = right[entrySize:]
		}
	}
	return append(append(output, left...), right...)
}
