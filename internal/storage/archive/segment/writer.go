// Package segment reads and writes the immutable files of the archive.
//
// A file is the blocks of the trace stream, the blocks of the evidence stream, a pb.SegmentDirectory and a trailer. A
// block is a Zstandard frame of length-prefixed records. The directory has the checksum of each block, and the manifest
// and the trailer have that of the directory, so every read is verified by itself. See journal/archive-layout.md.
package segment

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Stream is a sequence of records with one record for each position.
type Stream int

// The streams, in the order of the file.
const (
	// Traces has pb.ArchivedTrace records.
	Traces Stream = iota
	// Evidence has pb.ArchivedEvidence records. A segment may lack it.
	Evidence
)

const (
	// The trailer is the directory's size and checksum, and magic.
	magic       = "hoptseg1"
	trailerSize = 4 + 8 + 8
	// blockBytes is the uncompressed size at which a block ends. A read of one record decompresses that much.
	blockBytes    = 32 << 10
	maxBlockBytes = 1 << 30
	// compressorCount blocks are compressed at once. In one goroutine that was 60% of the time to append a segment.
	compressorCount = 4
)

// The constructors fail only on invalid options.
var (
	// The default level takes almost twice the time for 4% fewer bytes.
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(compressorCount), zstd.WithWindowSize(256<<10), zstd.WithEncoderCRC(false))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes))
		return decoder
	})
)

// Writer writes one file. All records of Traces must precede those of Evidence. It keeps its first error for Finish.
type Writer struct {
	output  io.Writer
	size    int64
	err     error
	streams []*pb.SegmentStream
	// pending has pendingCount records of the last stream that are in no block yet.
	pending      []byte
	pendingCount uint32
	// compressing has the blocks of the last stream that precede pending and are not written yet.
	compressing []chan compressedBlock
}

type compressedBlock struct {
	content                       []byte
	recordCount, uncompressedSize uint32
}

// NewWriter returns a Writer that writes to output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

// Append copies record to the end of stream.
func (w *Writer) Append(stream Stream, record []byte) {
	w.selectStream(stream)
	w.pending = protowire.AppendBytes(w.pending, record)
	if w.pendingCount++; len(w.pending) >= blockBytes {
		w.endBlock(compressorCount - 1)
	}
}

func (w *Writer) selectStream(stream Stream) {
	if int(stream) < len(w.streams)-1 {
		panic(fmt.Sprintf("a record of stream %d follows one of stream %d", stream, len(w.streams)-1))
	}
	for len(w.streams) <= int(stream) {
		w.flushPending()
		w.streams = append(w.streams, &pb.SegmentStream{})
	}
}

// flushPending writes every record that has been appended.
func (w *Writer) flushPending() { w.endBlock(0) }

// endBlock starts to compress pending, and writes blocks until at most maxCompressingCount are left.
func (w *Writer) endBlock(maxCompressingCount int) {
	if w.pendingCount > 0 {
		records, recordCount, result := w.pending, w.pendingCount, make(chan compressedBlock, 1)
		go func() {
			result <- compressedBlock{getEncoder().EncodeAll(records, nil), recordCount, uint32(len(records))}
		}()
		w.compressing, w.pending, w.pendingCount = append(w.compressing, result), make([]byte, 0, blockBytes+blockBytes/4), 0
	}
	for ; len(w.compressing) > maxCompressingCount; w.compressing = w.compressing[1:] {
		next := <-w.compressing[0]
		w.writeBlock(next.content, next.recordCount, next.uncompressedSize)
	}
}

func (w *Writer) writeBlock(content []byte, recordCount, uncompressedSize uint32) {
	stream := w.streams[len(w.streams)-1]
	stream.RecordCounts = append(stream.RecordCounts, recordCount)
	stream.Sizes = append(stream.Sizes, uint32(len(content)))
	stream.UncompressedSizes = append(stream.UncompressedSizes, uncompressedSize)
	stream.Checksums = append(stream.Checksums, xxhash.Sum64(content))
	w.write(content)
}

func (w *Writer) write(content []byte) {
	if w.err == nil {
		_, w.err = w.output.Write(content)
		w.size += int64(len(content))
	}
}

// Finish ends the file, and returns description with has_evidence, the sizes and the checksum set.
func (w *Writer) Finish(description *pb.Segment) (*pb.Segment, error) {
	w.flushPending()
	info := proto.CloneOf(description)
	info.HasEvidence, info.Size, info.DirectorySize, info.Checksum = len(w.streams) > int(Evidence), 0, 0, 0
	directory := &pb.SegmentDirectory{Segment: info, Streams: w.streams}
	encoded, err := proto.Marshal(directory)
	if err != nil {
		return nil, err
	}
	info.DirectorySize, info.Checksum = int64(len(encoded)), xxhash.Sum64(encoded)
	w.write(appendTrailer(encoded, info))
	info.Size = w.size
	if w.err != nil {
		return nil, w.err
	}
	_, err = listBlocks(directory, info)
	return info, err
}

func appendTrailer(directory []byte, info *pb.Segment) []byte {
	directory = binary.BigEndian.AppendUint32(directory, uint32(info.GetDirectorySize()))
	return append(binary.BigEndian.AppendUint64(directory, info.GetChecksum()), magic...)
}

const nameFormat = "%016x-%016x-%016x-%08x-%016x.segment"

// FormatName returns the name of the file of info. Files with different content have different names.
func FormatName(info *pb.Segment) string {
	return fmt.Sprintf(nameFormat, info.GetArchiveId(), info.GetFirstPosition(), info.GetEndPosition(), info.GetRewriteNumber(), info.GetChecksum())
}

// ParseName returns the fields that FormatName uses.
func ParseName(name string) (info *pb.Segment, isValid bool) {
	info = &pb.Segment{}
	_, err := fmt.Sscanf(name, "%x-%x-%x-%x-%x.segment", &info.ArchiveId, &info.FirstPosition, &info.EndPosition, &info.RewriteNumber, &info.Checksum)
	return info, err == nil && FormatName(info) == name
}
