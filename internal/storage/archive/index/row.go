package index

import "math"

// The fields of a row, which describes one trace. The times are in the units of Summary.
const (
	tagField = iota
	positionField
	submitTimeField
	verdictTimeField
	// keyCheckField is a second hash of the idempotency key, independent of the one in the table.
	keyCheckField
	rowBytes = iota * fieldBytes
)

// groupRowCount consecutive rows have one record of bounds.
const groupRowCount = 512

// Entry locates an archived trace.
type Entry struct{ Tag, Position uint64 }

func getEntry(row []byte) Entry { return Entry{getField(row, tagField), getField(row, positionField)} }

func appendRow(row []byte, summary *Summary) []byte {
	return appendFields(row, summary.Tag, summary.Position, uint64(summary.SubmitTime), uint64(summary.VerdictTime),
		hashFields(keyCheckTerm, string(summary.IdempotencyHash)))
}

// bounds has the least and greatest values of some rows.
type bounds struct {
	minTag, maxTag, maxPosition                                  uint64
	minSubmitTime, maxSubmitTime, minVerdictTime, maxVerdictTime int64
}

const boundsBytes = 7 * fieldBytes

var emptyBounds = bounds{
	minTag: math.MaxUint64, minSubmitTime: math.MaxInt64, maxSubmitTime: math.MinInt64, minVerdictTime: math.MaxInt64, maxVerdictTime: math.MinInt64,
}

func getRowBounds(row []byte) bounds {
	tag, submitTime, verdictTime := getField(row, tagField), int64(getField(row, submitTimeField)), int64(getField(row, verdictTimeField))
	return bounds{tag, tag, getField(row, positionField), submitTime, submitTime, verdictTime, verdictTime}
}

func (b bounds) join(other bounds) bounds {
	return bounds{
		min(b.minTag, other.minTag), max(b.maxTag, other.maxTag), max(b.maxPosition, other.maxPosition),
		min(b.minSubmitTime, other.minSubmitTime), max(b.maxSubmitTime, other.maxSubmitTime),
		min(b.minVerdictTime, other.minVerdictTime), max(b.maxVerdictTime, other.maxVerdictTime),
	}
}

func (b bounds) encode() []byte {
	return appendFields(nil, b.minTag, b.maxTag, b.maxPosition, uint64(b.minSubmitTime), uint64(b.maxSubmitTime), uint64(b.minVerdictTime), uint64(b.maxVerdictTime))
}

func decodeBounds(record []byte) bounds {
	getTime := func(index int) int64 { return int64(getField(record, index)) }
	return bounds{getField(record, 0), getField(record, 1), getField(record, 2), getTime(3), getTime(4), getTime(5), getTime(6)}
}
