package layout

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestMessagesOfEverySizeAreDecompressedUnchanged(t *testing.T) {
	for size := range maxUncompressedBytes + 10 {
		expected, actual := &pb.BackupValue{Value: make([]byte, size)}, &pb.BackupValue{}
		frame, err := CompressMessage(expected)
		if err == nil {
			err = DecompressMessage(frame, actual)
		}
		if err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("a value of %d bytes has %d afterwards, with error %v", size, len(actual.GetValue()), err)
		}
	}
}
