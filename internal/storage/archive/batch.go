package archive

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxBatchBytes bounds the uncompressed records of a segment that is appended.
	maxBatchBytes = 16 << 20
	// A segment spans at most 1/spanDivisor of the retention, which is how late a trace may expire.
	spanDivisor = 16
)

func (a *Archive) getMaxSpan() int64 { return a.config.EvidenceRetention.Milliseconds() / spanDivisor }

// batch collects the records of a new segment.
type batch struct {
	info             *pb.Segment
	traces, evidence [][]byte
	byteCount        int
	// maxSpan bounds the distance from info.FirstRetentionStart to info.RetentionStart.
	maxSpan int64
}

// newBatch returns a batch that continues the log of head.
func (a *Archive) newBatch(head *pb.ArchiveHead) *batch {
	return &batch{
		info: &pb.Segment{
			ArchiveId: head.GetArchiveId(), FirstPosition: head.GetEndPosition(), EndPosition: head.GetEndPosition(), TagChain: head.GetTagChain(),
			SourceArchiveId: head.GetSourceArchiveId(), EarlierArchiveIds: head.GetEarlierArchiveIds(),
		},
		maxSpan: computeMaxDelay(a.config.EvidenceRetention).Milliseconds(),
	}
}

// extendBounds widens the ranges of tags and times of info to include one trace.
func extendBounds(info *pb.Segment, tag uint64, retentionStart, wallTime int64) {
	info.MinTag, info.MaxTag = min(info.GetMinTag(), tag), max(info.GetMaxTag(), tag)
	info.FirstRetentionStart, info.RetentionStart = min(info.GetFirstRetentionStart(), retentionStart), max(info.GetRetentionStart(), retentionStart)
	if info.WallTime != nil {
		info.WallTime = new(max(info.GetWallTime(), wallTime))
	}
}

// add returns false, and leaves b unchanged, if record belongs in the next segment. An empty batch takes any record. The
// trace ages from retentionStart, a value of the retention clock.
func (b *batch) add(record store.Record, retentionStart int64) bool {
	info, tag, wallTime := b.info, record.Trace.GetTag(), getWallTime(record.Trace)
	if len(b.traces) == 0 {
		info.MinTag, info.FirstRetentionStart, info.RetentionStart, info.WallTime, info.HasEvidence = tag, retentionStart, retentionStart, &wallTime, record.Evidence != nil
	} else if b.byteCount >= maxBatchBytes || max(info.GetRetentionStart(), retentionStart)-min(info.GetFirstRetentionStart(), retentionStart) > b.maxSpan ||
		info.GetHasEvidence() != (record.Evidence != nil) {
		return false
	}
	record.Trace.RetentionStart = &retentionStart
	extendBounds(info, tag, retentionStart, wallTime)
	info.EndPosition, info.TagChain = info.GetEndPosition()+1, extendTagChain(info.GetTagChain(), tag)
	encode := func(message proto.Message) []byte {
		encoded, _ := proto.Marshal(message) // The records have no strings, so it cannot fail.
		b.byteCount += len(encoded)
		return encoded
	}
	if b.traces = append(b.traces, encode(record.Trace)); record.Evidence != nil {
		b.evidence = append(b.evidence, encode(record.Evidence))
	}
	return true
}

// segmentFile is a segment in memory.
type segmentFile struct {
	info    *pb.Segment
	content []byte
}

func (b *batch) encode() (*segmentFile, error) {
	var content bytes.Buffer
	writer := segment.NewWriter(&content)
	for _, record := range b.traces {
		writer.Append(segment.Traces, record)
	}
	for _, record := range b.evidence {
		writer.Append(segment.Evidence, record)
	}
	info, err := writer.Finish(b.info)
	return &segmentFile{info: info, content: content.Bytes()}, err
}

func (f *segmentFile) put(ctx context.Context, target objects.Store) error {
	return target.Put(ctx, segment.FormatName(f.info), bytes.NewReader(f.content), f.info.GetSize())
}

// lostEvidence must not be modified. Its address tells it from evidence that was archived as damaged.
var lostEvidence = &pb.ArchivedEvidence{IsDamaged: true}

// scanRecords passes the records of the positions from first to end - 1 to visit, each once. Evidence is nil if it has
// expired, and is lostEvidence if it has no intact copy.
func scanRecords(ctx context.Context, reader *segment.Reader, first, end uint64, visit func(position uint64, record store.Record) error) error {
	traces, err := readTraces(ctx, reader, first, end)
	next := first
	visitNext := func(evidence *pb.ArchivedEvidence) error {
		next++
		return visit(next-1, store.Record{Trace: traces[next-1-first], Evidence: evidence})
	}
	for next < end && err == nil {
		if !reader.Info().GetHasEvidence() {
			err = visitNext(nil)
			continue
		}
		err = reader.Scan(ctx, segment.Evidence, next, end, func(_ uint64, encoded []byte) error {
			evidence := &pb.ArchivedEvidence{}
			if err := layout.DecodeMessage(encoded, evidence); err != nil {
				return err
			}
			return visitNext(evidence)
		})
		if errors.Is(err, segment.ErrCorrupt) && errors.Is(err, objects.ErrLost) {
			err = nil
			for blockEnd := min(end, reader.GetBlockEnd(segment.Evidence, next)); next < blockEnd && err == nil; {
				err = visitNext(lostEvidence)
			}
		}
	}
	return err
}
