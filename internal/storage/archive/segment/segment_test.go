package segment_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/curiocloud/hoptrace/internal/storage/archive/segment"
	_ "github.com/curiocloud/hoptrace/internal/testutil/propertyseed"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// copies is a segment.Source for one file.
type copies [][]byte

func (c copies) ReadRange(_ context.Context, _ string, offset, size int64, verify func([]byte) error) (content []byte, err error) {
	for _, file := range c {
		if err = io.ErrUnexpectedEOF; offset+size <= int64(len(file)) {
			if err = verify(file[offset:][:size]); err == nil {
				return slices.Clone(file[offset:][:size]), nil
			}
		}
	}
	return nil, err
}

var streams = []segment.Stream{segment.Traces, segment.Evidence}

func makeRecord(stream segment.Stream, position uint64) []byte {
	random := rand.New(rand.NewPCG(uint64(stream), position))
	record := make([]byte, []int{0, 10, 700, 3000, 90000}[min(random.IntN(5), random.IntN(5))])
	for index := range record {
		record[index] = byte(random.IntN(8))
	}
	return record
}

func writeFile(first, end uint64) ([]byte, *pb.Segment, error) {
	var file bytes.Buffer
	writer := segment.NewWriter(&file)
	for _, stream := range streams {
		for position := first; position < end; position++ {
			writer.Append(stream, makeRecord(stream, position))
		}
	}
	info, err := writer.Finish(&pb.Segment{ArchiveId: 7, FirstPosition: first, EndPosition: end})
	return file.Bytes(), info, err
}

func checkRecords(ctx context.Context, reader *segment.Reader, stream segment.Stream, first, end uint64) error {
	next := first
	err := reader.Scan(ctx, stream, first, end, func(position uint64, record []byte) error {
		if position != next || !bytes.Equal(record, makeRecord(stream, position)) {
			return fmt.Errorf("the record at position %d of stream %d differs from the one written at %d", position, stream, next)
		}
		next++
		return nil
	})
	if err == nil && next != end {
		return fmt.Errorf("the scan ended at position %d, expected %d", next, end)
	}
	return err
}

func TestMergedSegmentsKeepEveryRecordAtItsPosition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		requireNoError := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		var readers []*segment.Reader
		end := uint64(100)
		for _, count := range rapid.SliceOfN(rapid.Uint64Range(1, 30), 1, 4).Draw(t, "record counts") {
			file, info, err := writeFile(end, end+count)
			requireNoError(err)
			reader, err := segment.Open(t.Context(), copies{file}, info)
			requireNoError(err)
			readers, end = append(readers, reader), end+count
		}
		var merged bytes.Buffer
		writer, keptStreams := segment.NewWriter(&merged), streams[:rapid.IntRange(1, 2).Draw(t, "stream count")]
		for _, stream := range keptStreams {
			for _, reader := range readers {
				requireNoError(reader.AppendStream(t.Context(), stream, writer))
			}
		}
		info, err := writer.Finish(&pb.Segment{FirstPosition: 100, EndPosition: end, RewriteNumber: 3})
		requireNoError(err)
		reader, err := segment.OpenUnlisted(t.Context(), copies{merged.Bytes()}, segment.FormatName(info), int64(merged.Len()))
		requireNoError(err)
		if !proto.Equal(reader.Info(), info) || info.GetHasEvidence() != (len(keptStreams) == 2) {
			t.Fatalf("info = %v, expected %v with %d streams", reader.Info(), info, len(keptStreams))
		}
		first := rapid.Uint64Range(100, end-1).Draw(t, "first")
		for _, stream := range keptStreams {
			requireNoError(checkRecords(t.Context(), reader, stream, first, rapid.Uint64Range(first+1, end).Draw(t, "end")))
		}
	})
}

func TestEveryDamagedByteIsDetectedAndRepairedFromAnotherCopy(t *testing.T) {
	file, info, err := writeFile(0, 60)
	testrequire.NoError(t, err)
	copyFile := func(source copies) ([]byte, error) {
		var output bytes.Buffer
		reader, err := segment.Open(t.Context(), source, info)
		if err == nil {
			_, err = reader.Copy(t.Context(), &output, func(error) bool { return false })
		}
		return output.Bytes(), err
	}
	damage := func(offset int) []byte {
		damaged := slices.Clone(file)
		damaged[offset] ^= 1
		return damaged
	}
	for offset := len(file) - 1; offset >= 0; offset -= 1 + (len(file)-offset)/50 {
		if _, err := copyFile(copies{damage(offset)}); !errors.Is(err, segment.ErrCorrupt) {
			t.Fatalf("error = %v with byte %d damaged, expected ErrCorrupt", err, offset)
		}
	}
	// Neither copy is intact.
	repaired, err := copyFile(copies{damage(0), damage(len(file) / 3)})
	if err != nil || !bytes.Equal(repaired, file) {
		t.Errorf("the repaired file differs from the original: error = %v", err)
	}
}

func TestFinishRejectsAStreamWithTooFewRecords(t *testing.T) {
	writer := segment.NewWriter(io.Discard)
	writer.Append(segment.Traces, nil)
	if _, err := writer.Finish(&pb.Segment{EndPosition: 2}); !errors.Is(err, segment.ErrCorrupt) {
		t.Errorf("error = %v, expected ErrCorrupt", err)
	}
}

// unverified skips the checksums, so that the fuzzer reaches the decoders.
type unverified []byte

func (u unverified) ReadRange(ctx context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error) {
	return copies{u}.ReadRange(ctx, name, offset, size, func(content []byte) error {
		_ = verify(content) // OpenUnlisted learns the directory's size in it.
		return nil
	})
}

func FuzzOpenUnlisted(f *testing.F) {
	file, info, err := writeFile(0, 2)
	testrequire.NoError(f, err)
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		reader, err := segment.OpenUnlisted(t.Context(), unverified(file), segment.FormatName(info), int64(len(file)))
		if err != nil {
			return
		}
		first, end, recordCount := reader.Info().GetFirstPosition(), reader.Info().GetEndPosition(), uint64(0)
		if err := reader.Scan(t.Context(), segment.Traces, first, end, func(uint64, []byte) error {
			recordCount++
			return nil
		}); err == nil && recordCount != end-first {
			t.Errorf("the scan has %d records, expected %d", recordCount, end-first)
		}
	})
}
