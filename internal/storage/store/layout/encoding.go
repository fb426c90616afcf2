package layout

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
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

// Decompress is the inverse of Compress.
func Decompress(data []byte) ([]byte, error) {
	decompressed, err := getDecoder().DecodeAll(data, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: decompress a stored value: %w", ErrDamaged, err)
	}
	return decompressed, nil
}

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

// CompressMessage returns a Zstandard frame of the encoding of message.
func CompressMessage(message proto.Message) ([]byte, error) {
	size, options := proto.Size(message), proto.MarshalOptions{UseCachedSize: true}
	if size > maxUncompressedBytes {
		encoded, err := options.Marshal(message)
		return CompressBatch(encoded), err
	}
	// A frame of one raw block; see RFC 8878, 3.1.1.2.
	header := zstd.Header{SingleSegment: true, HasFCS: true, FrameContentSize: uint64(size)}
	frame, err := header.AppendTo(make([]byte, 0, zstd.HeaderMaxSize+size))
	if err != nil {
		return nil, err
	}
	const lastBlockFlag = 1
	blockHeader := size<<3 | lastBlockFlag
	return options.MarshalAppend(append(frame, byte(blockHeader), byte(blockHeader>>8), byte(blockHeader>>16)), message)
}

// CompressRawFrame compresses a result of CompressMessage that is not compressed, and returns any other frame unchanged.
func CompressRawFrame(frame []byte) []byte {
	var header zstd.Header
	if header.Decode(frame) != nil || !header.FirstBlock.Last || header.FirstBlock.Compressed {
		return frame
	}
	content, err := Decompress(frame)
	if err != nil || len(content) == 0 {
		return frame
	}
	return CompressBatch(content)
}
