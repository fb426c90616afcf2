package wire

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ErrMalformedBatch is returned by ValidateBatch.
var ErrMalformedBatch = errors.New("malformed record batch")

// Record is one row of a RecordBatch. The indexes refer to the batch's Events and Flows.
type Record struct {
	Time time.Duration
	// FlowCount is the value of the record's flow counter, or 0 if it has none.
	FlowCount  uint64
	Sequence   uint32
	EventIndex uint32
	FlowIndex  uint32
	// Fingerprint is that of the packet on the record's tunnel, or 0 if it is unknown.
	Fingerprint uint32
	PacketID    mark.PacketID
	Size        uint16
}

// Tables are the events and flows that the records given to a BatchBuilder refer to.
type Tables struct {
	EventCount, FlowCount int
	EncodeEvent           func(index uint32) *pb.Event
	EncodeFlow            func(index uint32) *pb.NetworkFlow
}

// BatchBuilder appends records, in ascending order of sequence, to Batch. The batch gets only the events and flows
// that its records use, and the columns of flow counts and fingerprints only if a record has one.
type BatchBuilder struct {
	Batch    *pb.RecordBatch
	tables   Tables
	previous Record
	// An element is 1 more than the index in the batch, or 0 if the batch does not have that event or flow yet.
	eventNumbers, flowNumbers []uint32
}

// NewBatchBuilder starts a batch with capacity for recordCount records.
func NewBatchBuilder(tag, epoch uint64, recordCount int, tables Tables) BatchBuilder {
	storage := make([]uint32, 5*recordCount+tables.EventCount+tables.FlowCount)
	allocate := func(length int) []uint32 {
		column := storage[:length:length]
		storage = storage[length:]
		return column
	}
	return BatchBuilder{
		Batch: &pb.RecordBatch{
			Tag: tag, Epoch: epoch, TimeDeltas: make([]int64, 0, recordCount), SequenceDeltas: allocate(recordCount)[:0],
			PacketIds: allocate(recordCount)[:0], Sizes: allocate(recordCount)[:0],
			EventIndexes: allocate(recordCount)[:0], FlowIndexes: allocate(recordCount)[:0],
		},
		tables: tables, eventNumbers: allocate(tables.EventCount), flowNumbers: allocate(tables.FlowCount),
	}
}

// Append adds record, whose indexes refer to the builder's tables.
func (b *BatchBuilder) Append(record Record) {
	batch := b.Batch
	if b.eventNumbers[record.EventIndex] == 0 {
		batch.Events = append(batch.Events, b.tables.EncodeEvent(record.EventIndex))
		b.eventNumbers[record.EventIndex] = uint32(len(batch.Events))
	}
	if b.flowNumbers[record.FlowIndex] == 0 {
		batch.Flows = append(batch.Flows, b.tables.EncodeFlow(record.FlowIndex))
		b.flowNumbers[record.FlowIndex] = uint32(len(batch.Flows))
	}
	batch.SequenceDeltas = append(batch.SequenceDeltas, record.Sequence-b.previous.Sequence)
	batch.TimeDeltas = append(batch.TimeDeltas, int64(record.Time-b.previous.Time))
	batch.PacketIds = append(batch.PacketIds, uint32(record.PacketID))
	batch.Sizes = append(batch.Sizes, uint32(record.Size))
	batch.EventIndexes = append(batch.EventIndexes, b.eventNumbers[record.EventIndex]-1)
	batch.FlowIndexes = append(batch.FlowIndexes, b.flowNumbers[record.FlowIndex]-1)
	batch.FlowCounts = appendOptional(batch.FlowCounts, record.FlowCount, batch.PacketIds)
	batch.Fingerprints = appendOptional(batch.Fingerprints, record.Fingerprint, batch.PacketIds)
	b.previous = record
}

// appendOptional appends value to column, which stays nil while all its values are 0. packetIDs already has the row.
func appendOptional[Value uint32 | uint64](column []Value, value Value, packetIDs []uint32) []Value {
	if column == nil {
		if value == 0 {
			return nil
		}
		column = make([]Value, len(packetIDs)-1, cap(packetIDs))
	}
	return append(column, value)
}

// ValidateBatch checks that the columns of batch have equal lengths and that all values are in range.
func ValidateBatch(batch *pb.RecordBatch) error {
	recordCount := len(batch.GetSequenceDeltas())
	for _, length := range []int{len(batch.GetTimeDeltas()), len(batch.GetPacketIds()), len(batch.GetSizes()),
		len(batch.GetEventIndexes()), len(batch.GetFlowIndexes())} {
		if length != recordCount {
			return fmt.Errorf("%w: a column has %d values, expected %d", ErrMalformedBatch, length, recordCount)
		}
	}
	if length := len(batch.GetFlowCounts()); length != 0 && length != recordCount {
		return fmt.Errorf("%w: flow_counts has %d values, expected 0 or %d", ErrMalformedBatch, length, recordCount)
	}
	if length := len(batch.GetFingerprints()); length != 0 && length != recordCount {
		return fmt.Errorf("%w: fingerprints has %d values, expected 0 or %d", ErrMalformedBatch, length, recordCount)
	}
	var sequence uint64
	for row := range recordCount {
		sequence += uint64(batch.SequenceDeltas[row])
		if (row > 0 && batch.SequenceDeltas[row] == 0) || sequence >= math.MaxUint32 ||
			batch.PacketIds[row] > uint32(mark.LastVisitNumber) || batch.Sizes[row] > math.MaxUint16 ||
			int(batch.EventIndexes[row]) >= len(batch.Events) || int(batch.FlowIndexes[row]) >= len(batch.Flows) {
			return fmt.Errorf("%w: row %d has a value out of range", ErrMalformedBatch, row)
		}
	}
	for index, event := range batch.GetEvents() {
		if event.GetKind() < pb.EventKind_arrive || event.GetKind() > pb.EventKind_error || event.GetHopIndex() > mark.MaxHopIndex ||
			event.GetFragmentOffset() > math.MaxUint16 || event.GetFragmentLength() > math.MaxUint16 {
			return fmt.Errorf("%w: event %d has a value out of range", ErrMalformedBatch, index)
		}
	}
	for index, gap := range batch.GetGaps() {
		if uint64(gap.GetFirstSequence())+uint64(gap.GetRecordCount()) > math.MaxUint32 {
			return fmt.Errorf("%w: gap %d ends after the last sequence number", ErrMalformedBatch, index)
		}
	}
	return nil
}

// Records yields the rows of batch, which must have passed ValidateBatch.
func Records(batch *pb.RecordBatch) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		var record Record
		for row, sequenceDelta := range batch.GetSequenceDeltas() {
			record = Record{
				Sequence:   record.Sequence + sequenceDelta,
				Time:       record.Time + time.Duration(batch.TimeDeltas[row]),
				PacketID:   mark.PacketID(batch.PacketIds[row]),
				Size:       uint16(batch.Sizes[row]),
				EventIndex: batch.EventIndexes[row],
				FlowIndex:  batch.FlowIndexes[row],
			}
			if len(batch.FlowCounts) > 0 {
				record.FlowCount = batch.FlowCounts[row]
			}
			if len(batch.Fingerprints) > 0 {
				record.Fingerprint = batch.Fingerprints[row]
			}
			if !yield(record) {
				return
			}
		}
	}
}
