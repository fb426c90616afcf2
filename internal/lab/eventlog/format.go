package eventlog

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A file is a header and a sequence of entries.
//
// The header is fileMagic, which ends with the format's version, and the size of the file's committed part as a
// native-endian 64-bit number. An entry starts with a varint: one of the entry codes, or firstContextCode plus the
// index of a context.
//
// A context is a vswitch.Event without the fields that differ among the packets of a trace. It is stored once, as
// JSON, so that it needs no layout here. The strings of tracer events are also stored once.
//
// A count is the index of a vswitch.FlowPoint, a period, and one byte that the writer increments in place.
const (
	fileMagic           = "HTEVNT\x00\x05"
	committedSizeOffset = 8
	headerSize          = 16
	fileExtension       = ".events"
)

// The entry codes.
const (
	// contextCode precedes the next context, and textCode the next string.
	contextCode = iota
	textCode
	// resetCode discards all contexts, which bounds the memory of writer and reader.
	resetCode
	tracerCode
	// pointCode precedes the next flow point, and countCode a count.
	pointCode
	countCode
	firstContextCode
)

var errTruncated = errors.New("entry is truncated or refers to an undefined index")

// codec encodes or decodes the fields of an entry, so that each layout is written once.
type codec struct {
	isDecoding bool
	// data is the output so far, or the remaining input.
	data []byte
	err  error
	// previousTime is the time of the previous event, from which the next is stored as a difference.
	previousTime time.Duration
}

type integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int32
}

func codeNumber[Number integer](c *codec, number *Number) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, uint64(*number))
		return
	}
	value, size := binary.Uvarint(c.data)
	if size <= 0 {
		c.err = errTruncated
		return
	}
	*number, c.data = Number(value), c.data[size:]
}

func codeText[Text ~string](c *codec, text *Text) {
	size := uint64(len(*text))
	codeNumber(c, &size)
	switch {
	case !c.isDecoding:
		c.data = append(c.data, *text...)
	case size > uint64(len(c.data)):
		c.err = errTruncated
	default:
		*text, c.data = Text(c.data[:size]), c.data[size:]
	}
}

// codeTime stores value as its difference from base, in zigzag form.
func (c *codec) codeTime(value *time.Duration, base time.Duration) {
	difference := int64(*value - base)
	zigzag := uint64(difference<<1) ^ uint64(difference>>63)
	codeNumber(c, &zigzag)
	*value = base + time.Duration(int64(zigzag>>1)^-int64(zigzag&1))
}

func (c *codec) codeEventTime(value *time.Duration) {
	c.codeTime(value, c.previousTime)
	c.previousTime = *value
}

// extractContext returns event without the fields that codePacket stores.
func extractContext(event vswitch.Event) vswitch.Event {
	event.Time, event.PacketID, event.Size, event.Flow.SourcePort, event.Flow.DestinationPort = 0, 0, 0, 0, 0
	event.Fingerprint = 0
	return event
}

func (c *codec) codePacket(event *vswitch.Event) {
	c.codeEventTime(&event.Time)
	codeNumber(c, &event.PacketID)
	codeNumber(c, &event.Size)
	codeNumber(c, &event.Fingerprint)
	codeNumber(c, &event.Flow.SourcePort)
	codeNumber(c, &event.Flow.DestinationPort)
}

// codePoint stores the fields of point, but not its switches.
func (c *codec) codePoint(point *vswitch.FlowPoint) {
	var filteredCount uint8
	if point.IsFiltered {
		filteredCount = 1
	}
	codeNumber(c, &point.FlowID)
	codeText(c, &point.Kind)
	codeNumber(c, &filteredCount)
	codeNumber(c, &point.Reason)
	point.IsFiltered = filteredCount != 0
}

// codeTracer stores the fields of event that its kind sets, but not its strings.
func (c *codec) codeTracer(event *TracerEvent) {
	c.codeEventTime(&event.Time)
	codeNumber(c, &event.Kind)
	codeNumber(c, &event.Tag)
	codeNumber(c, &event.Epoch)
	switch event.Kind {
	case RuleRequested, RuleLive, RuleRefused, RuleRemoved:
		codeNumber(c, &event.RuleID)
		codeNumber(c, &event.RuleKind)
		var portFlag uint8
		if event.IsPortRule {
			portFlag = 1
		}
		if codeNumber(c, &portFlag); c.isDecoding {
			event.IsPortRule = portFlag != 0
		}
	case SubscribeReceived:
		codeNumber(c, &event.DriverID)
	case SamplerRequested:
		codeNumber(c, &event.Sampler.SamplerID)
		codeNumber(c, &event.Sampler.GrantedCount)
		codeNumber(c, &event.Sampler.MarkLimitNumber)
	case WorkerStalled:
		c.codeTime(&event.Duration, 0)
	case CountsChanged:
		counts := &event.Counts
		for _, count := range [...]*uint64{&counts.ReceiveDropCount, &counts.PeakBufferBytes,
			&counts.UnmarkedEnteredCount, &counts.UnmarkedExitedCount, &counts.AlteredCount} {
			codeNumber(c, count)
		}
	case BatchSent:
		if c.isDecoding {
			event.Batch = &pb.RecordBatch{Tag: uint64(event.Tag), Epoch: event.Epoch}
		}
		c.codeBatch(event.Batch)
		c.codeWatermark(event)
		for index := range codeLength(c, &event.VisitTimes) {
			visitTime := event.VisitTimes[index]
			if c.codeTime(&visitTime, event.Time); c.isDecoding {
				event.VisitTimes[index] = visitTime
			}
		}
	}
}

// codeBatch only reads batch when it encodes, because a copy of the batch may be on its way to a collector.
func (c *codec) codeBatch(batch *pb.RecordBatch) {
	for _, column := range [...]*[]uint32{&batch.SequenceDeltas, &batch.PacketIds, &batch.EventIndexes, &batch.Fingerprints} {
		for row := range codeLength(c, column) {
			codeNumber(c, &(*column)[row])
		}
	}
	for index := range codeLength(c, &batch.Events) {
		if c.isDecoding {
			batch.Events[index] = &pb.Event{}
		}
		codeNumber(c, &batch.Events[index].Kind)
		codeNumber(c, &batch.Events[index].HopIndex)
		codeText(c, &batch.Events[index].Peer)
	}
	for index := range codeLength(c, &batch.Gaps) {
		if c.isDecoding {
			batch.Gaps[index] = &pb.Gap{}
		}
		codeNumber(c, &batch.Gaps[index].FirstSequence)
		codeNumber(c, &batch.Gaps[index].RecordCount)
	}
	if c.isDecoding && c.err == nil {
		zeros := make([]uint32, len(batch.PacketIds))
		batch.TimeDeltas, batch.Sizes, batch.FlowIndexes = make([]int64, len(zeros)), zeros, zeros
		batch.Flows = []*pb.NetworkFlow{nil}
		c.err = wire.ValidateBatch(batch)
	}
}

func (c *codec) codeWatermark(event *TracerEvent) {
	var watermarkCount uint8
	if event.Batch.Watermark != nil {
		watermarkCount = 1
	}
	if codeNumber(c, &watermarkCount); watermarkCount == 0 {
		return
	}
	if c.isDecoding {
		event.Batch.Watermark = &pb.Watermark{}
	}
	codeNumber(c, &event.Batch.Watermark.RecordCount)
	c.codeTime(&event.WatermarkTime, event.Time)
}

// codeLength stores the length of list, whose elements take at least one byte each, and returns it.
func codeLength[Element any](c *codec, list *[]Element) int {
	length := uint64(len(*list))
	if codeNumber(c, &length); c.isDecoding {
		if length > uint64(len(c.data)) {
			c.err, length = errTruncated, 0
		}
		*list = make([]Element, length)
	}
	return int(length)
}
