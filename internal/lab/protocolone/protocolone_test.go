package protocolone_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/lab/protocolone"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestDowngradeKeepsOnlyTheFieldsOfProtocol1(t *testing.T) {
	samplers := []*pb.SamplerStatus{{
		MarkedCount: 3, OpenTime: new(int64(1)), CloseTime: new(int64(2)), CompetingTraceCount: 1, DisplacedCount: 1, Stalls: []*pb.Interval{{End: 1}},
	}}
	expectedSamplers := []*pb.SamplerStatus{{MarkedCount: 3}}
	batch := &pb.RecordBatch{PacketIds: []uint32{1}, FlowCounts: []uint64{5}, Watermark: &pb.Watermark{
		Time: 7, Samplers: samplers, CorruptMarksSince: new(int64(1)), FlowReadings: []*pb.FlowReading{{PacketCount: 5}}, ReadTime: 8,
	}}
	for actual, expected := range map[proto.Message]proto.Message{
		protocolone.DowngradeRequest(&pb.Subscribe{Samplers: []*pb.Sampler{{Port: "p", Filter: &pb.PacketFilter{MinSize: 1}}}}): &pb.Subscribe{Samplers: []*pb.Sampler{{Port: "p"}}},
		protocolone.DowngradeStatus(&pb.HopStatus{ProtocolVersion: 2, Samplers: samplers}):                                      &pb.HopStatus{Samplers: expectedSamplers},
		protocolone.DowngradeBatch(batch): &pb.RecordBatch{PacketIds: []uint32{1}, Watermark: &pb.Watermark{Time: 7, Samplers: expectedSamplers}},
	} {
		if !proto.Equal(actual, expected) {
			t.Errorf("message = %v, expected %v", actual, expected)
		}
	}
	if samplers[0].OpenTime == nil || batch.FlowCounts == nil {
		t.Error("an argument was changed, expected a copy")
	}
}
