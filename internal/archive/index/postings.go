package index

import (
	"encoding/binary"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A chunk is the tags with the same tag >> chunkShift. Bounds are also kept for the smaller groups of groupShift.
	chunkShift  = 16
	groupShift  = 8
	chunkSize   = 1 << chunkShift
	bitmapBytes = chunkSize / 8
)

// bitmap has a bit for each tag of a chunk. Postings are a bitmap if they have bitmapBytes bytes, and otherwise the
// 16-bit offsets of their tags in any order.
type bitmap [bitmapBytes]byte

func (b *bitmap) getWord(index int) uint64 { return binary.LittleEndian.Uint64(b[8*index:]) }

func (b *bitmap) setWord(index int, word uint64) { binary.LittleEndian.PutUint64(b[8*index:], word) }

func (b *bitmap) addPostings(postings []byte) {
	if len(postings) == bitmapBytes {
		for index := range bitmapBytes / 8 {
			b.setWord(index, b.getWord(index)|(*bitmap)(postings).getWord(index))
		}
		return
	}
	for ; len(postings) >= 2; postings = postings[2:] {
		offset := binary.BigEndian.Uint16(postings)
		b[offset/8] |= 1 << (offset % 8)
	}
}

func (b *bitmap) overlaps(postings []byte) bool {
	if len(postings) == bitmapBytes {
		for index := range bitmapBytes / 8 {
			if b.getWord(index)&(*bitmap)(postings).getWord(index) != 0 {
				return true
			}
		}
		return false
	}
	for ; len(postings) >= 2; postings = postings[2:] {
		if offset := binary.BigEndian.Uint16(postings); b[offset/8]&(1<<(offset%8)) != 0 {
			return true
		}
	}
	return false
}

func (b *bitmap) intersect(other *bitmap) {
	for index := range bitmapBytes / 8 {
		b.setWord(index, b.getWord(index)&other.getWord(index))
	}
}

func mergePostings(owned, other []byte) []byte {
	if len(owned)+len(other) < bitmapBytes {
		return append(owned, other...)
	}
	if len(owned) != bitmapBytes {
		converted := new(bitmap)
		converted.addPostings(owned)
		owned = converted[:]
	}
	(*bitmap)(owned).addPostings(other)
	return owned
}

// bounds describes the traces of a chunk or a group, in the units of pb.TraceSummary.
type bounds struct {
	minSubmitTime, maxSubmitTime, maxVerdictTime int64
	maxPosition                                  uint64
}

func getBounds(summary *pb.TraceSummary) bounds {
	return bounds{summary.SubmitTime, summary.SubmitTime, summary.GetVerdictTime(), summary.Position}
}

func (b bounds) encode() []byte {
	return formatKey(0, uint64(b.minSubmitTime), uint64(b.maxSubmitTime), uint64(b.maxVerdictTime), b.maxPosition)[1:]
}

func decodeBounds(value []byte) bounds {
	read := func(index int) uint64 { return binary.BigEndian.Uint64(value[8*index:]) }
	return bounds{int64(read(0)), int64(read(1)), int64(read(2)), read(3)}
}

func mergeBounds(owned, other []byte) []byte {
	left, right := decodeBounds(owned), decodeBounds(other)
	return bounds{
		min(left.minSubmitTime, right.minSubmitTime), max(left.maxSubmitTime, right.maxSubmitTime),
		max(left.maxVerdictTime, right.maxVerdictTime), max(left.maxPosition, right.maxPosition),
	}.encode()
}
