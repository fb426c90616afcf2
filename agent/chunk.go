package agent

import (
	"encoding/binary"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/mark"
)

// The layout of a chunk. The header is little-endian, and a change of it or of the entries needs a new chunkFormat.
const (
	chunkSize   = 512
	chunkFormat = 3
	// Earlier formats are still read. Their records have no fingerprint, and before flowCountFormat no flow count.
	firstFormat, flowCountFormat, fingerprintFormat = 1, 2, 3

	tagOffset    = 0  // 8 bytes
	epochOffset  = 8  // 8 bytes
	numberOffset = 16 // 4 bytes: chunkFormat<<24 plus the 1-based index in the epoch, or 0 in a free chunk.
	commitOffset = 20 // 4 bytes, in the first chunk: the committed record count, plus gapFlag.
	headerSize   = 24

	formatShift      = 24
	firstChunkNumber = chunkFormat<<formatShift + 1
	// gapFlag says that the epoch made a record after the committed ones that was not stored.
	gapFlag = 1 << 31
)

// An entry starts with a varint: endEntry, tableEntry, or firstRecordEntry plus twice the index of a record's event, plus 1
// if the record ends with a fingerprint. Before fingerprintFormat the index is not doubled.
const (
	endEntry = iota
	tableEntry
	firstRecordEntry

	// maxRecordEntrySize is that of a time, a flow count, four values of up to 21 bits and a fingerprint.
	maxRecordEntrySize = 2*binary.MaxVarintLen64 + 4*binary.MaxVarintLen16 + fingerprintSize
	fingerprintSize    = 4
	maxTableHeaderSize = 1 + binary.MaxVarintLen16
)

// chunk holds records of one epoch of one trace as varints, about 9 bytes each and 4 for a fingerprint. The time, the packet ID and the flow
// count are differences from the previous record of the chunk. The table entries of an epoch, joined, are a pb.RecordBatch with
// its events and flows.
//
// Invariant: at whichever instruction the process is killed, the committed records can be read. The chunk's number and the
// record count are therefore written last, each by one aligned store.
type chunk [chunkSize]byte

type epochKey struct {
	tag   mark.Tag
	epoch uint64
}

func (c *chunk) initialize(key epochKey, index int) {
	*c = chunk{}
	binary.LittleEndian.PutUint64(c[tagOffset:], uint64(key.tag))
	binary.LittleEndian.PutUint64(c[epochOffset:], key.epoch)
	c.setNumber(firstChunkNumber + uint32(index))
}

func (c *chunk) getKey() epochKey {
	return epochKey{mark.Tag(binary.LittleEndian.Uint64(c[tagOffset:])), binary.LittleEndian.Uint64(c[epochOffset:])}
}

func (c *chunk) getNumber() uint32       { return binary.LittleEndian.Uint32(c[numberOffset:]) }
func (c *chunk) setNumber(number uint32) { binary.LittleEndian.PutUint32(c[numberOffset:], number) }
func (c *chunk) getCommit() uint32       { return binary.LittleEndian.Uint32(c[commitOffset:]) }
func (c *chunk) setCommit(commit uint32) { binary.LittleEndian.PutUint32(c[commitOffset:], commit) }

// writeRecord writes record at offset, and returns the next offset.
func (c *chunk) writeRecord(offset int, record, previous wire.Record) int {
	encoded := binary.AppendUvarint(c[:offset], firstRecordEntry+2*uint64(record.EventIndex)+uint64(min(record.Fingerprint, 1)))
	encoded = binary.AppendVarint(encoded, int64(record.Time-previous.Time))
	encoded = binary.AppendVarint(encoded, int64(record.PacketID)-int64(previous.PacketID))
	encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(record.Size)), uint64(record.FlowIndex))
	encoded = binary.AppendVarint(encoded, int64(record.FlowCount-previous.FlowCount))
	if record.Fingerprint != 0 {
		encoded = binary.LittleEndian.AppendUint32(encoded, record.Fingerprint)
	}
	return len(encoded)
}

// writeTable writes as much of table as fits at offset, and returns the next offset and the rest.
func (c *chunk) writeTable(offset int, table []byte) (nextOffset int, rest []byte) {
	size := min(len(table), chunkSize-offset-maxTableHeaderSize)
	return len(append(binary.AppendUvarint(append(c[:offset], tableEntry), uint64(size)), table[:size]...)), table[size:]
}

// listEntries yields each record with a nil table, and each part of the table. It stops at a malformed entry.
func (c *chunk) listEntries(yield func(record wire.Record, table []byte) bool) {
	remaining, isValid := c[headerSize:], true
	readValue := func() uint64 {
		value, size := binary.Uvarint(remaining)
		remaining, isValid = remaining[max(size, 0):], isValid && size > 0
		return value
	}
	readDifference := func() int64 {
		value := readValue()
		return int64(value>>1) ^ -int64(value&1)
	}
	var record wire.Record
	format := c.getNumber() >> formatShift
	for kind := readValue(); kind != endEntry; kind = readValue() {
		var table []byte
		if kind == tableEntry {
			size := min(readValue(), chunkSize)
			if int(size) > len(remaining) {
				return
			}
			table, remaining = remaining[:size], remaining[size:]
		} else {
			record.EventIndex, record.Fingerprint = uint32(kind-firstRecordEntry), 0
			hasFingerprint := false
			if format >= fingerprintFormat {
				record.EventIndex, hasFingerprint = record.EventIndex/2, record.EventIndex%2 == 1
			}
			record.Time += time.Duration(readDifference())
			record.PacketID += mark.PacketID(readDifference())
			record.Size = uint16(readValue())
			record.FlowIndex = uint32(readValue())
			if format >= flowCountFormat {
				record.FlowCount += uint64(readDifference())
			}
			if hasFingerprint {
				if len(remaining) < fingerprintSize {
					return
				}
				record.Fingerprint, remaining = binary.LittleEndian.Uint32(remaining), remaining[fingerprintSize:]
			}
		}
		if !isValid || !yield(record, table) {
			return
		}
	}
}
