// Package rpclimit bounds the memory and the time that a Connect handler spends on decoding one request message,
// and the time for which a stream waits for its client.
package rpclimit

import (
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/gzip"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// NewHandlerOptions limits a request message to maxBytes, before and after decompression, and to an estimated
// maxDecodedBytes of memory once it is decoded. JSON uses the field names of the proto files, and an unknown field
// is an error, so that a misspelled limit is not silently replaced by its default.
func NewHandlerOptions(maxBytes, maxDecodedBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(maxBytes),
		connect.WithCompression("gzip",
			func() connect.Decompressor { return &limitedDecompressor{maxBytes: maxBytes} },
			newCompressor),
		connect.WithCodec(codec{name: "proto", maxDecodedBytes: maxDecodedBytes}),
		connect.WithCodec(codec{name: "json", isJSON: true, maxDecodedBytes: maxDecodedBytes}),
		connect.WithCodec(codec{name: "json; charset=utf-8", isJSON: true, maxDecodedBytes: maxDecodedBytes}),
	)
}

// newCompressor uses the fastest level, because compression otherwise dominates a large response such as an export.
func newCompressor() connect.Compressor {
	compressor, _ := gzip.NewWriterLevel(io.Discard, gzip.BestSpeed) // It fails only for an invalid level.
	return compressor
}

// limitedDecompressor fails once its output exceeds maxBytes. Connect would decompress an oversized message to its
// end, only to report the size.
type limitedDecompressor struct {
	// reader is not embedded, because its WriteTo would bypass the limit.
	reader                gzip.Reader
	maxBytes, outputBytes int
}

func (d *limitedDecompressor) Reset(input io.Reader) error {
	d.outputBytes = 0
	return d.reader.Reset(input)
}

func (d *limitedDecompressor) Close() error { return d.reader.Close() }

func (d *limitedDecompressor) Read(buffer []byte) (int, error) {
	if d.outputBytes > d.maxBytes {
		return 0, errors.New("decompression stopped at the limit")
	}
	byteCount, err := d.reader.Read(buffer)
	d.outputBytes += byteCount
	return byteCount, err
}

// codec replaces Connect's codec of the same name.
type codec struct {
	name            string
	isJSON          bool
	maxDecodedBytes int
}

func (c codec) Name() string { return c.name }

func (c codec) Marshal(value any) ([]byte, error) { return c.MarshalAppend(nil, value) }

// MarshalAppend lets Connect reuse its buffers.
func (c codec) MarshalAppend(buffer []byte, value any) ([]byte, error) {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return nil, fmt.Errorf("value has type %T, expected a protobuf message", value)
	}
	if c.isJSON {
		return protojson.MarshalOptions{UseProtoNames: true}.MarshalAppend(buffer, message)
	}
	return proto.MarshalOptions{}.MarshalAppend(buffer, message)
}

func (c codec) Unmarshal(data []byte, value any) error {
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("value has type %T, expected a protobuf message", value)
	}
	var counts elementCounts
	unmarshal := proto.Unmarshal
	if c.isJSON {
		unmarshal = protojson.Unmarshal
		counts.addJSON(data)
	} else {
		counts.addWire(data, message.ProtoReflect().Descriptor(), 0)
	}
	if decodedBytes := counts.estimateBytes(); decodedBytes > c.maxDecodedBytes {
		return fmt.Errorf("the request has %d messages and %d other values, which take about %d bytes when decoded; expected at most %d bytes",
			counts.messageCount, counts.valueCount, decodedBytes, c.maxDecodedBytes)
	}
	return unmarshal(data, message)
}
