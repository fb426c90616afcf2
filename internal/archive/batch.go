package archive

import (
	"bytes"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/archive/objects"
	"github.com/curiocloud/hoptrace/internal/archive/segment"
	"github.com/curiocloud/hoptrace/internal/store"
	"github.com/curiocloud/hoptrace/internal/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxBatchBytes bounds the uncompressed records of a segment that is appended.
	maxBatchBytes = 16 << 20
	// A segment spans at most 1/spanDivisor of the retention, which is how late a trace may expire.
	spanDivisor = 16
	// clockTolerance is how far a trace's time may be ahead of the archiver's before it counts as wrong.
	clockTolerance = time.Hour
)

func (a *Archive) getMaxSpan() int64 { return a.config.EvidenceRetention.Milliseconds() / spanDivisor }

// batch collects the records of a new segment.
type batch struct {
	info             *pb.Segment
	traces, evidence [][]byte
	byteCount        int
	// maxTime and maxSpan bound info.RetentionStart, and its distance from info.FirstRetentionStart.
	maxTime, maxSpan int64
}

// newBatch returns a batch that continues the log of head. now is not earlier than the true time.
func (a *Archive) newBatch(head *pb.ArchiveHead, now time.Time) *batch {
	return &batch{
		info:    &pb.Segment{ArchiveId: head.GetArchiveId(), FirstPosition: head.GetEndPosition(), EndPosition: head.GetEndPosition(), TagChain: head.GetTagChain()},
		maxTime: now.Add(clockTolerance).UnixMilli(), maxSpan: a.getMaxSpan(),
	}
}

// add returns false, and leaves b unchanged, if record belongs in the next segment. An empty batch takes any record.
func (b *batch) add(record store.Record) bool {
	var stored pb.StoredTrace
	_ = proto.Unmarshal(record.Trace.GetTrace(), &stored) // A damaged value is archived as it is.
	// A time in the future would keep every later segment from expiring.
	retentionStart := min(max(stored.GetSubmitTime().AsTime().UnixMilli(), record.Trace.GetVerdictTime().AsTime().UnixMilli()), b.maxTime)
	info, tag := b.info, record.Trace.GetTag()
	if len(b.traces) == 0 {
		info.MinTag, info.FirstRetentionStart, info.HasEvidence = tag, retentionStart, record.Evidence != nil
	} else if b.byteCount >= maxBatchBytes || retentionStart-info.GetFirstRetentionStart() > max(b.maxSpan, time.Minute.Milliseconds()) || info.GetHasEvidence() != (record.Evidence != nil) {
		return false
	}
	info.MinTag, info.MaxTag, info.RetentionStart = min(info.GetMinTag(), tag), max(info.GetMaxTag(), tag), max(info.GetRetentionStart(), retentionStart)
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
