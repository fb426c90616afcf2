package engine

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func buildBatch(tag uint64, recordCount int) *pb.RecordBatch {
	builder := wire.NewBatchBuilder(tag, 7, recordCount, wire.Tables{
		EventCount: 2, EncodeEvent: func(index uint32) *pb.Event {
			return &pb.Event{Kind: pb.EventKind_arrive + pb.EventKind(index), Link: pb.Link_geneve, HopIndex: 2, Peer: "router-17"}
		},
		FlowCount: 1, EncodeFlow: func(uint32) *pb.NetworkFlow { return &pb.NetworkFlow{} },
	})
	for index := range uint32(recordCount) {
		builder.Append(wire.Record{
			Time: time.Duration(index/2)*100*time.Millisecond - time.Duration(index%2)*time.Microsecond, Sequence: index,
			EventIndex: index % 2, PacketID: mark.PacketID(index / 2), Size: 1400,
		})
	}
	builder.Batch.Watermark = &pb.Watermark{Time: 1, RecordCount: uint32(recordCount)}
	return builder.Batch
}

func FuzzDecodeReports(f *testing.F) {
	encoded, _ := proto.Marshal(&pb.AgentMessage{
		Statuses: []*pb.HopStatus{{Tag: 1}, {Tag: 2}}, Batches: []*pb.RecordBatch{buildBatch(1, 20), {}, buildBatch(2, 3)},
	})
	f.Add(encoded)
	f.Add(encoded[:len(encoded)-1])
	f.Add([]byte{0x12, 7, 0x18, 5, 0x1a, 1, 6, 0x18, 7})                          // A column that is only partly packed.
	f.Add([]byte{0x12, 18, 9, 1, 0, 0, 0, 0, 0, 0, 0, 9, 2, 0, 0, 0, 0, 0, 0, 0}) // Two tags.
	f.Add([]byte{0x12, 3, 0x1a, 1, 0x80})                                         // A truncated varint.
	f.Add([]byte{0x12, 11, 0x72, 4, 1, 2, 3, 4, 0x75, 5, 6, 7, 8})                // Fingerprints that are only partly packed.
	f.Add([]byte{0x12, 5, 0x72, 3, 1, 2, 3})                                      // A truncated fingerprint.
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected := &pb.AgentMessage{}
		expectedErr := proto.Unmarshal(encoded, expected)
		expected.ProtoReflect().SetUnknown(nil)
		decoded, err := DecodeReports(encoded)
		actual := &pb.AgentMessage{Statuses: decoded.Statuses}
		var decoder batchDecoder
		for index := 0; index < len(decoded.batches) && err == nil; index++ {
			var batch *pb.RecordBatch
			batch, err = decoder.decode(decoded.batches[index].data)
			actual.Batches = append(actual.Batches, proto.CloneOf(batch))
		}
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("error = %v, expected %v", err, expectedErr)
		}
		if err == nil && (!proto.Equal(actual, expected) || !slices.EqualFunc(decoded.batches, expected.GetBatches(), func(left encodedBatch, right *pb.RecordBatch) bool {
			return uint64(left.tag) == right.GetTag()
		})) {
			t.Errorf("decoded %v with the batches %v, expected %v", actual, decoded.batches, expected)
		}
	})
}

func BenchmarkDecodeBatch(b *testing.B) {
	encoded, _ := proto.Marshal(buildBatch(1, 128))
	b.Run("proto.Unmarshal", func(b *testing.B) {
		for b.Loop() {
			_ = proto.Unmarshal(encoded, &pb.RecordBatch{})
		}
	})
	b.Run("batchDecoder", func(b *testing.B) {
		var decoder batchDecoder
		for b.Loop() {
			_, _ = decoder.decode(encoded)
		}
	})
}
