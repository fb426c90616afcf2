package index

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Postings are the ordinals of the rows that have a term. They are a bitmap if they have the size of the run's bitmap,
// and otherwise a shorter list of 4-byte ordinals in any order.
const ordinalBytes = 4

// bitmap has a bit for each row of a run, in little-endian words.
type bitmap []byte

func getBitmapBytes(rowCount int64) int { return int((rowCount + 63) / 64 * 8) }

// reset returns an empty bitmap of byteCount bytes that may share the memory of b.
func (b bitmap) reset(byteCount int) bitmap {
	b = slices.Grow(b[:0], byteCount)[:byteCount]
	clear(b)
	return b
}

func (b bitmap) getWord(index int) uint64 { return binary.LittleEndian.Uint64(b[8*index:]) }

func (b bitmap) setWord(index int, word uint64) { binary.LittleEndian.PutUint64(b[8*index:], word) }

func (b bitmap) add(ordinal uint32) { b[ordinal/8] |= 1 << (ordinal % 8) }

func (b bitmap) addPostings(postings []byte) {
	if len(postings) != len(b) {
		visitPostings(postings, len(b), b.add)
		return
	}
	for index := range len(b) / 8 {
		b.setWord(index, b.getWord(index)|bitmap(postings).getWord(index))
	}
}

// intersect reports whether any row is left.
func (b bitmap) intersect(other bitmap) bool {
	var union uint64
	for index := range len(b) / 8 {
		word := b.getWord(index) & other.getWord(index)
		b.setWord(index, word)
		union |= word
	}
	return union != 0
}

// findLast returns the greatest ordinal in b that is below end, or -1.
func (b bitmap) findLast(end int64) int64 {
	for end > 0 {
		last := uint64(end - 1)
		if word := b.getWord(int(last/64)) << (63 - last%64); word != 0 {
			return int64(last) - int64(bits.LeadingZeros64(word))
		}
		end = int64(last &^ 63)
	}
	return -1
}

func visitPostings(postings []byte, bitmapBytes int, visit func(ordinal uint32)) {
	if len(postings) != bitmapBytes {
		for ; len(postings) > 0; postings = postings[ordinalBytes:] {
			visit(binary.LittleEndian.Uint32(postings))
		}
		return
	}
	for index := range bitmapBytes / 8 {
		for word := bitmap(postings).getWord(index); word != 0; word &= word - 1 {
			visit(uint32(64*index + bits.TrailingZeros64(word)))
		}
	}
}

// postingsBuilder encodes the postings of one term after another.
type postingsBuilder struct {
	bitmapBytes int
	list        []byte
	// dense is used once the list would be as long as a bitmap, and is empty until then.
	dense bitmap
}

func (b *postingsBuilder) add(ordinal uint32) {
	if len(b.dense) > 0 {
		b.dense.add(ordinal)
	} else if b.list = binary.LittleEndian.AppendUint32(b.list, ordinal); len(b.list) == b.bitmapBytes {
		b.dense = b.dense.reset(b.bitmapBytes)
		visitPostings(b.list, -1, b.dense.add)
	}
}

// finish returns postings that are valid until the next add.
func (b *postingsBuilder) finish() []byte {
	postings := b.list
	if len(b.dense) > 0 {
		postings = b.dense
	}
	b.list, b.dense = b.list[:0], b.dense[:0]
	return postings
}
