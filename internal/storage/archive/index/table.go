package index

import (
	"encoding/binary"
	"iter"
	"math/bits"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A table maps hashes to values. It is a directory with a slot for each bucket, followed by the buckets in order of key.
//
// A slot has the bucket's offset, its size in 4 bytes, and a Bloom filter of its keys, so an absent key costs one read and
// no memory. An entry of a bucket is the key, the value's size as a varint, and the value or its offset.
const (
	keysPerBucket    = 32
	slotBytes        = 64
	filterOffset     = 12
	filterBitCount   = 8 * (slotBytes - filterOffset)
	filterProbeCount = 4
	maxInlineBytes   = 64
)

type table struct {
	slots    array
	keyCount int64
	// end is not before the end of the table.
	end int64
	// directory is a copy of slots, or nil.
	directory []byte
}

func newTable(file *pagedFile, section *pb.IndexSection, fileSize int64) table {
	return table{array{file, section.GetOffset(), section.GetBucketCount(), slotBytes}, section.GetCount(), fileSize / pageBytes * payloadBytes, nil}
}

// cacheDirectory keeps the directory in memory if it has at most maxBytes.
func (t *table) cacheDirectory(maxBytes int64) {
	if byteCount := t.slots.count * slotBytes; byteCount <= maxBytes {
		t.directory = new(pageReader).read(t.slots.file, t.slots.offset, byteCount, 0)
	}
}

func (t table) getSlot(reader *pageReader, index int64) []byte {
	if t.directory != nil {
		return t.directory[index*slotBytes:][:slotBytes]
	}
	return t.slots.get(reader, index)
}

func getBucketIndex(key uint64, bucketCount int64) int64 {
	index, _ := bits.Mul64(key, uint64(bucketCount))
	return int64(index)
}

// getFilterBit uses the low bits of key, which do not choose the bucket.
func getFilterBit(key uint64, probe int) (slotOffset uint64, mask byte) {
	bit := (key >> (10 * probe) & 1023) * filterBitCount >> 10
	return filterOffset + bit/8, 1 << (bit % 8)
}

func (t table) readBucket(reader *pageReader, slot []byte, readAheadEnd int64) []byte {
	return reader.read(t.slots.file, int64(getField(slot, 0)), int64(binary.BigEndian.Uint32(slot[fieldBytes:])), readAheadEnd)
}

type tableEntry struct {
	key       uint64
	valueSize int64
	// payload is the value, or its offset if valueSize exceeds maxInlineBytes.
	payload []byte
}

// parseEntry returns false at the end of bucket.
func parseEntry(bucket []byte) (entry tableEntry, rest []byte, isValid bool) {
	if len(bucket) <= fieldBytes {
		return entry, nil, false
	}
	valueSize, varintBytes := binary.Uvarint(bucket[fieldBytes:])
	rest, payloadSize := bucket[fieldBytes+varintBytes:], valueSize
	if valueSize > maxInlineBytes {
		payloadSize = fieldBytes
	}
	return tableEntry{getField(bucket, 0), int64(valueSize), rest[:payloadSize]}, rest[payloadSize:], true
}

func (t table) readValue(reader *pageReader, entry tableEntry, readAheadEnd int64) []byte {
	if entry.valueSize <= maxInlineBytes {
		return entry.payload
	}
	return reader.read(t.slots.file, int64(getField(entry.payload, 0)), entry.valueSize, readAheadEnd)
}

// get returns nil if key is absent. The value is valid until the next use of reader.
func (t table) get(reader *pageReader, key uint64) []byte {
	slot := t.getSlot(reader, getBucketIndex(key, t.slots.count))
	for probe := range filterProbeCount {
		if offset, mask := getFilterBit(key, probe); slot[offset]&mask == 0 {
			return nil
		}
	}
	for entry, rest, isValid := parseEntry(t.readBucket(reader, slot, 0)); isValid; entry, rest, isValid = parseEntry(rest) {
		if entry.key == key {
			return t.readValue(reader, entry, 0)
		}
	}
	return nil
}

// tableContent has at most maxKeyCount entries, in ascending order of key. A value is valid until the next.
type tableContent struct {
	maxKeyCount int64
	entries     iter.Seq2[uint64, []byte]
}

// writeTable continues at the offset of output.
func writeTable(output *pageWriter, content tableContent) *pb.IndexSection {
	output.flush()
	section := &pb.IndexSection{Offset: output.offset, BucketCount: content.maxKeyCount/keysPerBucket + 1}
	directory := newPageWriter(output.file, output.offset)
	output.offset = countPages(output.offset+section.GetBucketCount()*slotBytes) * payloadBytes
	var slot [slotBytes]byte
	var bucket []byte
	var bucketIndex int64
	writeBucketsBefore := func(end int64) {
		for ; bucketIndex < end; bucketIndex++ {
			binary.BigEndian.PutUint64(slot[:], uint64(output.offset))
			binary.BigEndian.PutUint32(slot[fieldBytes:], uint32(len(bucket)))
			directory.write(slot[:])
			output.write(bucket)
			slot, bucket = [slotBytes]byte{}, bucket[:0]
		}
	}
	for key, value := range content.entries {
		writeBucketsBefore(getBucketIndex(key, section.GetBucketCount()))
		for probe := range filterProbeCount {
			offset, mask := getFilterBit(key, probe)
			slot[offset] |= mask
		}
		if bucket = binary.AppendUvarint(appendFields(bucket, key), uint64(len(value))); len(value) <= maxInlineBytes {
			bucket = append(bucket, value...)
		} else {
			bucket = appendFields(bucket, uint64(output.offset))
			output.write(value)
		}
		section.Count++
	}
	writeBucketsBefore(section.GetBucketCount())
	directory.flush()
	return section
}

// tableCursor reads a table in order of key.
type tableCursor struct {
	table
	slotReader, bucketReader, valueReader pageReader
	nextSlot                              int64
	bucket                                []byte
	entry                                 tableEntry
	isValid                               bool
}

func (c *tableCursor) advance() {
	for len(c.bucket) <= fieldBytes && c.nextSlot < c.slots.count {
		c.bucket = c.readBucket(&c.bucketReader, c.slots.getSequentially(&c.slotReader, c.nextSlot), c.end)
		c.nextSlot++
	}
	c.entry, c.bucket, c.isValid = parseEntry(c.bucket)
}

// mergeTables calls join for each key with its value in each of sources, which is nil where it is absent.
func mergeTables(sources []table, join func(values [][]byte) []byte) (content tableContent) {
	for _, source := range sources {
		content.maxKeyCount += source.keyCount
	}
	content.entries = func(yield func(uint64, []byte) bool) {
		cursors, values := make([]tableCursor, len(sources)), make([][]byte, len(sources))
		for index := range cursors {
			cursors[index].table = sources[index]
			cursors[index].advance()
		}
		for {
			key, found := uint64(0), false
			for index := range cursors {
				if cursor := &cursors[index]; cursor.isValid && (!found || cursor.entry.key < key) {
					key, found = cursor.entry.key, true
				}
			}
			for index := range cursors {
				values[index] = nil
				if cursor := &cursors[index]; cursor.isValid && cursor.entry.key == key {
					values[index] = cursor.readValue(&cursor.valueReader, cursor.entry, cursor.end)
				}
			}
			if !found || !yield(key, join(values)) {
				return
			}
			for index, value := range values {
				if value != nil {
					cursors[index].advance()
				}
			}
		}
	}
	return content
}
