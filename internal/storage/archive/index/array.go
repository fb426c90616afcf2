package index

import (
	"encoding/binary"
	"iter"
	"sort"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A record is a sequence of 8-byte fields.
const fieldBytes = 8

func getField(record []byte, index int) uint64 {
	return binary.BigEndian.Uint64(record[fieldBytes*index:])
}

func appendFields(record []byte, fields ...uint64) []byte {
	for _, field := range fields {
		record = binary.BigEndian.AppendUint64(record, field)
	}
	return record
}

// array is count records of one size in a file.
type array struct {
	file                       *pagedFile
	offset, count, recordBytes int64
}

func newArray(file *pagedFile, section *pb.IndexSection, recordBytes int64) array {
	return array{file, section.GetOffset(), section.GetCount(), recordBytes}
}

func (a array) slice(start, end int64) array {
	return array{a.file, a.offset + start*a.recordBytes, max(end-start, 0), a.recordBytes}
}

func (a array) get(reader *pageReader, index int64) []byte {
	return reader.read(a.file, a.offset+index*a.recordBytes, a.recordBytes, 0)
}

// getSequentially is get for ascending indexes.
func (a array) getSequentially(reader *pageReader, index int64) []byte {
	return reader.read(a.file, a.offset+index*a.recordBytes, a.recordBytes, a.offset+a.count*a.recordBytes)
}

// all yields records that are valid until the next.
func (a array) all(reader *pageReader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for index := int64(0); index < a.count && yield(a.getSequentially(reader, index)); {
			index++
		}
	}
}

// selectRange returns the records whose field, by which a is sorted, is from first to last.
func (a array) selectRange(reader *pageReader, field int, first, last uint64) array {
	start := a.countBelow(reader, field, first)
	if a = a.slice(start, a.count); last+1 != 0 {
		a.count = a.countBelow(reader, field, last+1)
	}
	return a
}

func (a array) countBelow(reader *pageReader, field int, limit uint64) int64 {
	if limit == 0 {
		return 0
	}
	return int64(sort.Search(int(a.count), func(index int) bool { return getField(a.get(reader, int64(index)), field) >= limit }))
}

// mergeArrays yields the records of sources, each with the index of its source. All are sorted by their first two fields.
func mergeArrays(sources []array) iter.Seq2[int, []byte] {
	type cursor struct {
		reader       pageReader
		sourceIndex  int
		nextIndex    int64
		record       []byte
		major, minor uint64
	}
	advance := func(c *cursor) bool {
		if c.nextIndex == sources[c.sourceIndex].count {
			return false
		}
		c.record = sources[c.sourceIndex].getSequentially(&c.reader, c.nextIndex)
		c.nextIndex, c.major, c.minor = c.nextIndex+1, getField(c.record, 0), getField(c.record, 1)
		return true
	}
	return func(yield func(int, []byte) bool) {
		var cursors []*cursor
		for index := range sources {
			if added := (&cursor{sourceIndex: index}); advance(added) {
				cursors = append(cursors, added)
			}
		}
		for len(cursors) > 0 {
			leastIndex, least := 0, cursors[0]
			for index, other := range cursors {
				if other.major < least.major || other.major == least.major && other.minor < least.minor {
					leastIndex, least = index, other
				}
			}
			if !yield(least.sourceIndex, least.record) {
				return
			}
			if !advance(least) {
				cursors = append(cursors[:leastIndex], cursors[leastIndex+1:]...)
			}
		}
	}
}
