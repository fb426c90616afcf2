package layout

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func decompressMessage(frame []byte, message proto.Message) error {
	decompressed, err := Decompress(frame)
	return errors.Join(err, DecodeMessage(decompressed, message))
}

func TestMessagesOfEverySizeAreDecompressedUnchanged(t *testing.T) {
	for size := range maxUncompressedBytes + 10 {
		expected, actual := &pb.BackupValue{Value: make([]byte, size)}, &pb.BackupValue{}
		frame, err := CompressMessage(expected)
		compressed := CompressRawFrame(frame)
		if size > 100 && len(compressed) > 100 {
			t.Fatalf("%d zeros have %d bytes when compressed, expected at most 100", size, len(compressed))
		}
		if err == nil {
			err = errors.Join(decompressMessage(frame, &pb.BackupValue{}), decompressMessage(compressed, actual))
		}
		if err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("a value of %d bytes has %d afterwards, with error %v", size, len(actual.GetValue()), err)
		}
	}
}
