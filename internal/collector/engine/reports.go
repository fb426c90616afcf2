package engine

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Field numbers of pb.AgentMessage and of pb.RecordBatch. FuzzDecodeReports compares the results with proto.Unmarshal.
const (
	batchesField protowire.Number = 2

	tagField            protowire.Number = 1
	sequenceDeltasField protowire.Number = 3
	timeDeltasField     protowire.Number = 4
	packetIDsField      protowire.Number = 5
	sizesField          protowire.Number = 6
	eventIndexesField   protowire.Number = 7
	flowIndexesField    protowire.Number = 8
	flowCountsField     protowire.Number = 13
	fingerprintsField   protowire.Number = 14
)

// Reports is a pb.AgentMessage whose batches stay encoded until their traces are advanced. Reading a backlog then
// takes little time, and the statuses behind it do not wait for its decoding.
type Reports struct {
	Statuses []*pb.HopStatus
	batches  []encodedBatch
}

// isHeartbeat reports whether r has nothing but the empty status with which an agent shows that it runs.
func (r Reports) isHeartbeat() bool {
	return len(r.batches) == 0 && len(r.Statuses) > 0 &&
		!slices.ContainsFunc(r.Statuses, func(status *pb.HopStatus) bool { return status.GetTag() != 0 || status.GetState() != 0 })
}

// encodedBatch is a pb.RecordBatch.
type encodedBatch struct {
	tag  mark.Tag
	data []byte
}

// field is a well-formed field of an encoded message. value is the end of encoded, after the key and any length.
type field struct {
	number         protowire.Number
	wireType       protowire.Type
	encoded, value []byte
}

// visitFields calls visit for each field of an encoded message, until the first error.
func visitFields(encoded []byte, visit func(field) error) error {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return protowire.ParseError(size)
		}
		_, _, keySize := protowire.ConsumeTag(encoded)
		value := encoded[keySize:size]
		if wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		if err := visit(field{number, wireType, encoded[:size], value}); err != nil {
			return err
		}
		encoded = encoded[size:]
	}
	return nil
}

func (f field) mergeInto(message proto.Message) error {
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(f.encoded, message)
}

// DecodeReports decodes a pb.AgentMessage. It does not keep encoded.
func DecodeReports(encoded []byte) (Reports, error) {
	var message pb.AgentMessage
	var batches []encodedBatch
	err := visitFields(encoded, func(f field) error {
		if f.number != batchesField || f.wireType != protowire.BytesType {
			return f.mergeInto(&message)
		}
		tag, err := findTag(f.value)
		batches = append(batches, encodedBatch{tag, slices.Clone(f.value)})
		return err
	})
	return Reports{message.GetStatuses(), batches}, err
}

// findTag returns the tag of an encoded pb.RecordBatch. As in any message, the last occurrence of the field counts.
func findTag(encoded []byte) (mark.Tag, error) {
	var tag uint64
	err := visitFields(encoded, func(f field) error {
		if f.number == tagField && f.wireType == protowire.Fixed64Type {
			tag, _ = protowire.ConsumeFixed64(f.value)
		}
		return nil
	})
	return mark.Tag(tag), err
}

// batchDecoder reuses the columns of a batch, for which proto.Unmarshal would allocate 36 bytes a record.
type batchDecoder struct {
	batch pb.RecordBatch
	// otherFields are the encoded fields that are not packed columns. One call decodes them all.
	otherFields []byte
}

var batchDecoderPool = sync.Pool{New: func() any { return new(batchDecoder) }}

// decode returns a batch that is valid until the next call. Its events, flows, gaps and watermark stay valid.
func (d *batchDecoder) decode(encoded []byte) (*pb.RecordBatch, error) {
	batch := &d.batch
	*batch = pb.RecordBatch{
		SequenceDeltas: batch.SequenceDeltas[:0], TimeDeltas: batch.TimeDeltas[:0], PacketIds: batch.PacketIds[:0],
		Sizes: batch.Sizes[:0], EventIndexes: batch.EventIndexes[:0], FlowIndexes: batch.FlowIndexes[:0], FlowCounts: batch.FlowCounts[:0],
		Fingerprints: batch.Fingerprints[:0],
	}
	d.otherFields = d.otherFields[:0]
	err := visitFields(encoded, func(f field) error {
		if f.wireType == protowire.BytesType {
			switch f.number {
			case sequenceDeltasField:
				return appendColumn(&batch.SequenceDeltas, f.value, false)
			case timeDeltasField:
				return appendColumn(&batch.TimeDeltas, f.value, true)
			case packetIDsField:
				return appendColumn(&batch.PacketIds, f.value, false)
			case sizesField:
				return appendColumn(&batch.Sizes, f.value, false)
			case eventIndexesField:
				return appendColumn(&batch.EventIndexes, f.value, false)
			case flowIndexesField:
				return appendColumn(&batch.FlowIndexes, f.value, false)
			case flowCountsField:
				return appendColumn(&batch.FlowCounts, f.value, false)
			case fingerprintsField:
				return appendFixedColumn(&batch.Fingerprints, f.value)
			}
		} else if isColumn(f.number) {
			// An unpacked value keeps its position in its column.
			return f.mergeInto(batch)
		}
		d.otherFields = append(d.otherFields, f.encoded...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return batch, proto.UnmarshalOptions{Merge: true}.Unmarshal(d.otherFields, batch)
}

func isColumn(number protowire.Number) bool {
	return number >= sequenceDeltasField && number <= flowIndexesField || number == flowCountsField || number == fingerprintsField
}

// appendColumn appends the varints in packed to column.
func appendColumn[Value uint32 | uint64 | int64](column *[]Value, packed []byte, isZigZag bool) error {
	values := *column
	for offset := 0; offset < len(packed); {
		value := uint64(packed[offset])
		switch offset++; {
		case value < 0x80:
		case offset < len(packed) && packed[offset] < 0x80:
			value, offset = value&0x7F|uint64(packed[offset])<<7, offset+1
		default:
			var size int
			if value, size = protowire.ConsumeVarint(packed[offset-1:]); size < 0 {
				return protowire.ParseError(size)
			}
			offset += size - 1
		}
		if isZigZag {
			value = uint64(protowire.DecodeZigZag(value))
		}
		values = append(values, Value(value))
	}
	*column = values
	return nil
}

// appendFixedColumn appends the fixed32 values in packed to column.
func appendFixedColumn(column *[]uint32, packed []byte) error {
	if len(packed)%4 != 0 {
		return io.ErrUnexpectedEOF
	}
	values := *column
	for ; len(packed) > 0; packed = packed[4:] {
		values = append(values, binary.LittleEndian.Uint32(packed))
	}
	*column = values
	return nil
}
