package layout

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/protofield"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	maxDecompressedBytes = 256 << 20
	// A message of up to maxUncompressedBytes is compressed only with its batch, which is faster and smaller. See journal/trace-log.md.
	maxUncompressedBytes = 8 << 10
)

// The constructors fail only on invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(256<<10), zstd.WithLowerEncoderMem(true))
		return encoder
	})
	// getMessageEncoder is for the values of a trace, which leave etcd within seconds. Its tables fit a processor's cache.
	getMessageEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(256<<10), zstd.WithLowerEncoderMem(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecompressedBytes))
		return decoder
	})
)

// Compress returns a Zstandard frame of data.
func Compress(data []byte) []byte { return getEncoder().EncodeAll(data, nil) }

// CompressBatch is Compress for a value that a client waits for: an entry of the log, or an updated bucket.
func CompressBatch(data []byte) []byte {
	return getMessageEncoder().EncodeAll(data, make([]byte, 0, len(data)/2+64))
}

// Decompress is the inverse of Compress. The result may be a part of data.
func Decompress(data []byte) ([]byte, error) {
	if content, isRaw := getRawContent(data); isRaw {
		return content, nil
	}
	return appendDecompressed(nil, data)
}

func appendDecompressed(output, data []byte) ([]byte, error) {
	decompressed, err := getDecoder().DecodeAll(data, output)
	if err != nil {
		return nil, fmt.Errorf("%w: decompress a stored value: %w", ErrDamaged, err)
	}
	return decompressed, nil
}

// Buffer is reusable memory for one decompressed value.
type Buffer struct{ content []byte }

var buffers = sync.Pool{New: func() any { return &Buffer{} }}

// BorrowBuffer returns a Buffer for the caller to release.
func BorrowBuffer() *Buffer { return buffers.Get().(*Buffer) }

// Decompress is the inverse of Compress. The result is valid until the next call of a method of b.
func (b *Buffer) Decompress(data []byte) (content []byte, err error) {
	b.content, err = appendDecompressed(b.content[:0], data)
	return b.content, err
}

// Release ends the use of b.
func (b *Buffer) Release() { buffers.Put(b) }

// EncodeMessage encodes a message that has been encoded or decoded before, or whose strings are otherwise known to
// be UTF-8. Invalid UTF-8 is the only cause of an encoding error.
func EncodeMessage(message proto.Message) string { return string(EncodeMessageBytes(message)) }

// EncodeMessageBytes is EncodeMessage without the copy into a string.
func EncodeMessageBytes(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}

// DecodeMessage decodes a stored value into message.
func DecodeMessage(data []byte, message proto.Message) error {
	if err := proto.Unmarshal(data, message); err != nil {
		return fmt.Errorf("%w: decode a stored %s: %w", ErrDamaged, message.ProtoReflect().Descriptor().Name(), err)
	}
	return nil
}

var storedFrameNumbers = protofield.GetNumbers((*pb.StoredVerdict)(nil), "verdict", "evidence", "wording")

// DecodeStoredVerdict is DecodeMessage, except that the frames of the result are parts of data. After an error the result is nil.
func DecodeStoredVerdict(data []byte) (*pb.StoredVerdict, error) {
	var frames [3][]byte
	var others []byte
	if err := protofield.Visit(data, func(number protowire.Number, field, content []byte) error {
		if index := slices.Index(storedFrameNumbers, number); index >= 0 && content != nil {
			frames[index] = content
		} else {
			others = append(others, field...)
		}
		return nil
	}); err != nil {
		return nil, fmt.Errorf("%w: decode a stored StoredVerdict: %w", ErrDamaged, err)
	}
	stored := &pb.StoredVerdict{}
	if err := DecodeMessage(others, stored); err != nil {
		return nil, err
	}
	stored.Verdict, stored.Evidence, stored.Wording = frames[0], frames[1], frames[2]
	return stored, nil
}

// CompressMessage returns a Zstandard frame of the encoding of message.
func CompressMessage(message proto.Message) ([]byte, error) {
	encoded, err := proto.Marshal(message)
	return CompressEncoded(encoded), err
}

// CompressEncoded is CompressMessage for an encoded message.
func CompressEncoded(encoded []byte) []byte {
	if len(encoded) > maxUncompressedBytes {
		return CompressBatch(encoded)
	}
	return append(appendRawHeader(make([]byte, 0, zstd.HeaderMaxSize+len(encoded)), len(encoded)), encoded...)
}

// appendRawHeader starts a frame of one raw block with size bytes; see RFC 8878, 3.1.1.2.
func appendRawHeader(output []byte, size int) []byte {
	header := zstd.Header{SingleSegment: true, HasFCS: true, FrameContentSize: uint64(size)}
	output, _ = header.AppendTo(output) // It fails only for a skippable frame.
	const lastBlockFlag = 1
	blockHeader := size<<3 | lastBlockFlag
	return append(output, byte(blockHeader), byte(blockHeader>>8), byte(blockHeader>>16))
}

// getRawContent returns the content of a frame that CompressEncoded has left uncompressed.
func getRawContent(frame []byte) (content []byte, isRaw bool) {
	var header zstd.Header
	if header.Decode(frame) != nil || header.FrameContentSize == 0 || header.FrameContentSize > maxUncompressedBytes {
		return nil, false
	}
	content, isRaw = bytes.CutPrefix(frame, appendRawHeader(make([]byte, 0, zstd.HeaderMaxSize), int(header.FrameContentSize)))
	return slices.Clip(content), isRaw && uint64(len(content)) == header.FrameContentSize
}

// CompressRawFrame compresses a result of CompressMessage that is not compressed, and returns any other frame unchanged.
func CompressRawFrame(frame []byte) []byte {
	if content, isRaw := getRawContent(frame); isRaw {
		return CompressBatch(content)
	}
	return frame
}
