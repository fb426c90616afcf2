package segment

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sort"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// runBytes is how much a sequential read requests at once.
	runBytes          = 2 << 20
	maxDirectoryBytes = 64 << 20
)

// ErrCorrupt is returned for content that fails its checksum or is malformed.
var ErrCorrupt = errors.New("the segment is corrupt")

// Source holds one or more copies of each file.
type Source interface {
	// ReadRange returns size bytes at offset from the first copy for which verify returns nil.
	ReadRange(ctx context.Context, name string, offset, size int64, verify func([]byte) error) ([]byte, error)
}

type block struct {
	offset                              int64
	firstPosition, checksum             uint64
	recordCount, size, uncompressedSize uint32
}

// Reader reads one file. It is immutable, and safe for concurrent use.
type Reader struct {
	source  Source
	name    string
	info    *pb.Segment
	streams [][]block
}

// Open reads the directory of the file that info describes.
func Open(ctx context.Context, source Source, info *pb.Segment) (*Reader, error) {
	return openFile(ctx, source, FormatName(info), info)
}

// OpenUnlisted is Open for a file of size bytes that is in no manifest.
func OpenUnlisted(ctx context.Context, source Source, name string, size int64) (*Reader, error) {
	info, isValid := ParseName(name)
	if !isValid || size < trailerSize {
		return nil, fmt.Errorf("%w: %q has %d bytes, expected a segment's name and at least %d", ErrCorrupt, name, size, trailerSize)
	}
	info.Size = size
	if _, err := source.ReadRange(ctx, name, size-trailerSize, trailerSize, func(trailer []byte) error {
		info.DirectorySize = int64(binary.BigEndian.Uint32(trailer))
		return verifyTrailer(trailer, info)
	}); err != nil {
		return nil, err
	}
	return openFile(ctx, source, name, info)
}

func verifyTrailer(trailer []byte, info *pb.Segment) error {
	if expected := appendTrailer(nil, info); !bytes.Equal(trailer, expected) {
		return fmt.Errorf("%w: its trailer is %x, expected %x", ErrCorrupt, trailer, expected)
	}
	return nil
}

func verifyChecksum(content []byte, offset int64, expected uint64) error {
	if checksum := xxhash.Sum64(content); checksum != expected {
		return fmt.Errorf("%w: the %d bytes at offset %d have checksum %x, expected %x", ErrCorrupt, len(content), offset, checksum, expected)
	}
	return nil
}

// readDirectory returns the directory and the trailer.
func (r *Reader) readDirectory(ctx context.Context) ([]byte, error) {
	size := r.info.GetDirectorySize()
	offset := r.info.GetSize() - size - trailerSize
	if offset < 0 || size < 0 || size > maxDirectoryBytes {
		return nil, fmt.Errorf("%w: its directory has %d of %d bytes", ErrCorrupt, size, r.info.GetSize())
	}
	return r.source.ReadRange(ctx, r.name, offset, size+trailerSize, func(content []byte) error {
		return errors.Join(verifyChecksum(content[:size], offset, r.info.GetChecksum()), verifyTrailer(content[size:], r.info))
	})
}

func openFile(ctx context.Context, source Source, name string, info *pb.Segment) (*Reader, error) {
	reader := &Reader{source: source, name: name, info: info}
	encoded, err := reader.readDirectory(ctx)
	if err != nil {
		return nil, err
	}
	directory := &pb.SegmentDirectory{Segment: &pb.Segment{}}
	if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(encoded[:info.GetDirectorySize()], directory); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	reader.info = directory.GetSegment()
	reader.info.Size, reader.info.DirectorySize, reader.info.Checksum = info.GetSize(), info.GetDirectorySize(), info.GetChecksum()
	reader.streams, err = listBlocks(directory, reader.info)
	return reader, err
}

// listBlocks checks that each stream of directory has one record for each position of info.
func listBlocks(directory *pb.SegmentDirectory, info *pb.Segment) (streams [][]block, err error) {
	var offset int64
	for streamIndex, stream := range directory.GetStreams() {
		blockCount, position := len(stream.GetSizes()), info.GetFirstPosition()
		if len(stream.GetRecordCounts()) != blockCount || len(stream.GetUncompressedSizes()) != blockCount || len(stream.GetChecksums()) != blockCount {
			return nil, fmt.Errorf("%w: the fields of stream %d differ in length", ErrCorrupt, streamIndex)
		}
		blocks := make([]block, blockCount)
		for index := range blocks {
			blocks[index] = block{
				offset: offset, firstPosition: position, checksum: stream.Checksums[index],
				recordCount: stream.RecordCounts[index], size: stream.Sizes[index], uncompressedSize: stream.UncompressedSizes[index],
			}
			offset, position = offset+int64(stream.Sizes[index]), position+uint64(stream.RecordCounts[index])
		}
		if position != info.GetEndPosition() || position <= info.GetFirstPosition() {
			return nil, fmt.Errorf("%w: stream %d ends at position %d, expected %d", ErrCorrupt, streamIndex, position, info.GetEndPosition())
		}
		streams = append(streams, blocks)
	}
	if len(streams) == 0 || info.GetHasEvidence() != (len(streams) > int(Evidence)) || offset+info.GetDirectorySize()+trailerSize != info.GetSize() {
		return nil, fmt.Errorf("%w: it has %d streams with %d bytes in a file of %d", ErrCorrupt, len(streams), offset, info.GetSize())
	}
	return streams, nil
}

// Info returns the description of the file, which must not be modified.
func (r *Reader) Info() *pb.Segment { return r.info }

// GetSizeWithoutEvidence returns about the size of a file with only the Traces stream of this one.
func (r *Reader) GetSizeWithoutEvidence() int64 {
	last := r.streams[Traces][len(r.streams[Traces])-1]
	return last.offset + int64(last.size) + r.info.GetDirectorySize() + trailerSize
}

// findBlocks returns the blocks of stream that have the positions from first to end - 1.
func (r *Reader) findBlocks(stream Stream, first, end uint64) ([]block, error) {
	if int(stream) >= len(r.streams) || first < r.info.GetFirstPosition() || end > r.info.GetEndPosition() || first >= end {
		return nil, fmt.Errorf("segment %s lacks positions %d to %d of stream %d", r.name, first, end-1, stream)
	}
	blocks := r.streams[stream]
	countStartingBefore := func(position uint64) int {
		return sort.Search(len(blocks), func(index int) bool { return blocks[index].firstPosition >= position })
	}
	return blocks[countStartingBefore(first+1)-1 : countStartingBefore(end)], nil
}

// visitBlocks passes the verified content of each of blocks, which are adjacent, to visit.
func (r *Reader) visitBlocks(ctx context.Context, blocks []block, visit func(block, []byte) error) error {
	for len(blocks) > 0 {
		count := max(sort.Search(len(blocks), func(index int) bool { return blocks[index].offset-blocks[0].offset >= runBytes }), 1)
		if err := r.visitRun(ctx, blocks[:count], visit); err != nil {
			return err
		}
		blocks = blocks[count:]
	}
	return nil
}

func (r *Reader) visitRun(ctx context.Context, run []block, visit func(block, []byte) error) error {
	start, last := run[0].offset, run[len(run)-1]
	forEachBlock := func(content []byte, action func(block, []byte) error) error {
		for _, current := range run {
			if err := action(current, content[current.offset-start:][:current.size]); err != nil {
				return err
			}
		}
		return nil
	}
	content, err := r.source.ReadRange(ctx, r.name, start, last.offset+int64(last.size)-start, func(content []byte) error {
		return forEachBlock(content, func(current block, content []byte) error {
			return verifyChecksum(content, current.offset, current.checksum)
		})
	})
	if errors.Is(err, ErrCorrupt) && len(run) > 1 { // The copies may be corrupt in different blocks.
		if err := r.visitRun(ctx, run[:len(run)/2], visit); err != nil {
			return err
		}
		return r.visitRun(ctx, run[len(run)/2:], visit)
	}
	if err != nil {
		return err
	}
	return forEachBlock(content, visit)
}

// blockBuffer holds all but the blocks with a large record.
type blockBuffer [2 * blockBytes]byte

var blockBuffers = sync.Pool{New: func() any { return new(blockBuffer) }}

func (b block) visitRecords(content []byte, visit func(position uint64, record []byte) error) error {
	buffer := blockBuffers.Get().(*blockBuffer)
	defer blockBuffers.Put(buffer)
	records, err := getDecoder().DecodeAll(content, buffer[:0])
	if err != nil {
		return fmt.Errorf("%w: the block at offset %d: %w", ErrCorrupt, b.offset, err)
	}
	for index := range uint64(b.recordCount) {
		record, size := protowire.ConsumeBytes(records)
		if size < 0 {
			return fmt.Errorf("%w: the block at offset %d has %d records, expected %d", ErrCorrupt, b.offset, index, b.recordCount)
		}
		if err := visit(b.firstPosition+index, record); err != nil {
			return err
		}
		records = records[size:]
	}
	return nil
}

// Scan passes the records of stream at the positions from first to end - 1 to visit, which must not keep them.
func (r *Reader) Scan(ctx context.Context, stream Stream, first, end uint64, visit func(position uint64, record []byte) error) error {
	blocks, err := r.findBlocks(stream, first, end)
	if err != nil {
		return err
	}
	return r.visitBlocks(ctx, blocks, func(current block, content []byte) error {
		return current.visitRecords(content, func(position uint64, record []byte) error {
			if position < first || position >= end {
				return nil
			}
			return visit(position, record)
		})
	})
}

// GetBlockEnd returns the position after the block of stream that has position, which must be in the file.
func (r *Reader) GetBlockEnd(stream Stream, position uint64) uint64 {
	blocks, err := r.findBlocks(stream, position, position+1)
	if err != nil {
		panic(err)
	}
	return blocks[0].firstPosition + uint64(blocks[0].recordCount)
}

// Copy writes the file to output, and verifies all of it. It writes zeros for a block whose error canSkip accepts, and
// returns the number of those.
func (r *Reader) Copy(ctx context.Context, output io.Writer, canSkip func(error) bool) (skippedCount int, err error) {
	for _, blocks := range r.streams {
		writeBlock := func(_ block, content []byte) error {
			_, err := output.Write(content)
			blocks = blocks[1:]
			return err
		}
		for len(blocks) > 0 {
			// A run of blocks fails as a whole where a copy is truncated, so the first is tried again alone.
			err := r.visitBlocks(ctx, blocks, writeBlock)
			if err != nil && canSkip(err) {
				if err = r.visitRun(ctx, blocks[:1], writeBlock); err != nil && canSkip(err) {
					skippedCount, err = skippedCount+1, writeBlock(blocks[0], make([]byte, blocks[0].size))
				}
			}
			if err != nil {
				return skippedCount, err
			}
		}
	}
	directory, err := r.readDirectory(ctx)
	if err == nil {
		_, err = output.Write(directory)
	}
	return skippedCount, err
}

// AppendStream appends all records of stream to writer. Full blocks are copied, and small ones are joined.
func (r *Reader) AppendStream(ctx context.Context, stream Stream, writer *Writer) error {
	blocks, err := r.findBlocks(stream, r.info.GetFirstPosition(), r.info.GetEndPosition())
	if err != nil {
		return err
	}
	writer.selectStream(stream)
	return r.visitBlocks(ctx, blocks, func(current block, content []byte) error {
		if current.uncompressedSize >= blockBytes/2 {
			writer.flushPending()
			writer.writeBlock(content, current.recordCount, current.uncompressedSize)
			return writer.err
		}
		return current.visitRecords(content, func(_ uint64, record []byte) error {
			writer.Append(stream, record)
			return writer.err
		})
	})
}
