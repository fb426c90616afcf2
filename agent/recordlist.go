package agent

import (
	"sort"

	"github.com/curiocloud/hoptrace/agent/wire"
)

// recordList stores the records of one epoch, without their sequence numbers, in chunks.
type recordList struct {
	chunks []listedChunk
	count  uint32
	// usedSize and previous belong to the last chunk.
	usedSize int
	previous wire.Record
	// recoverableCount is the number of records before the first gap.
	recoverableCount uint32
	hasGap           bool
	// mayLagMarks is set if a packet can be marked before its record is stored.
	mayLagMarks bool
	// The last heapChunkCount chunks are not in the RecordMemory yet.
	heapChunkCount int
}

type listedChunk struct {
	*chunk
	firstPosition uint32
}

// addChunk continues the list in the free chunk added, or on the heap if that is nil.
func (l *recordList) addChunk(key epochKey, added *chunk) {
	if added == nil {
		if added = new(chunk); l.heapChunkCount == 0 && len(l.chunks) > 0 {
			l.chunks[0].setCommit(l.chunks[0].getCommit() | gapFlag)
		}
		l.heapChunkCount++
	}
	added.initialize(key, len(l.chunks))
	l.chunks = append(l.chunks, listedChunk{added, l.count})
	l.usedSize, l.previous = headerSize, wire.Record{}
}

// moveHeapChunk copies the first chunk that is on the heap into the free chunk target.
func (l *recordList) moveHeapChunk(target *chunk) {
	moved := &l.chunks[len(l.chunks)-l.heapChunkCount]
	number := moved.getNumber()
	moved.setNumber(0)
	moved.setCommit(gapFlag)
	*target = *moved.chunk
	target.setNumber(number)
	moved.chunk = target
	l.heapChunkCount--
	l.commit()
}

// commit lets a later agent serve the records before the first gap, once no chunk is on the heap.
func (l *recordList) commit() {
	switch {
	case l.heapChunkCount > 0:
	case l.hasGap || l.mayLagMarks:
		l.chunks[0].setCommit(l.recoverableCount | gapFlag)
	default:
		l.chunks[0].setCommit(l.recoverableCount)
	}
}

// isFull reports whether the next entry needs a new chunk.
func (l *recordList) isFull() bool { return l.usedSize+maxRecordEntrySize > chunkSize }

// isRecoverable reports whether a later agent can serve further records. It cannot number those after a gap.
func (l *recordList) isRecoverable() bool { return !l.hasGap }

func (l *recordList) noteGap() {
	l.hasGap = true
	l.commit()
}

// appendTable stores the start of table, and returns the rest. The list must not be full.
func (l *recordList) appendTable(table []byte) (rest []byte) {
	l.usedSize, rest = l.chunks[len(l.chunks)-1].writeTable(l.usedSize, table)
	return rest
}

// append stores record. The list must not be full.
func (l *recordList) append(record wire.Record) {
	l.usedSize, l.previous = l.chunks[len(l.chunks)-1].writeRecord(l.usedSize, record, l.previous), record
	if l.count++; l.isRecoverable() {
		l.recoverableCount = l.count
		l.commit()
	}
}

// recordRange is a private copy of the chunks that hold the records from firstPosition up to endPosition.
type recordRange struct {
	chunks                                    []chunk
	chunkPosition, firstPosition, endPosition uint32
}

// copyRange returns records that stay readable after the list's chunks are freed.
func (l *recordList) copyRange(firstPosition, endPosition uint32) recordRange {
	copied := recordRange{firstPosition: firstPosition, endPosition: endPosition}
	if firstPosition == endPosition {
		return copied
	}
	findChunk := func(position uint32) int {
		return sort.Search(len(l.chunks), func(index int) bool { return l.chunks[index].firstPosition > position }) - 1
	}
	listed := l.chunks[findChunk(firstPosition) : findChunk(endPosition-1)+1]
	copied.chunks, copied.chunkPosition = make([]chunk, len(listed)), listed[0].firstPosition
	for index := range listed {
		copied.chunks[index] = *listed[index].chunk
	}
	return copied
}

func (r *recordRange) getCount() uint32 { return r.endPosition - r.firstPosition }

// listRecords yields the records with their positions.
func (r *recordRange) listRecords(yield func(uint32, wire.Record) bool) {
	position := r.chunkPosition
	for index := range r.chunks {
		for record, table := range r.chunks[index].listEntries {
			if table != nil {
				continue
			}
			if position == r.endPosition || (position >= r.firstPosition && !yield(position, record)) {
				return
			}
			position++
		}
	}
}
