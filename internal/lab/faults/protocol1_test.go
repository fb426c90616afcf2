package faults

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestProtocol1OmitsTheFieldsOfProtocol2(t *testing.T) {
	newMessage := func(sampler *pb.SamplerStatus) *pb.AgentMessage {
		return &pb.AgentMessage{
			Statuses: []*pb.HopStatus{{Epoch: 1, Samplers: []*pb.SamplerStatus{sampler}}},
			Batches:  []*pb.RecordBatch{{PacketIds: []uint32{1}, Watermark: &pb.Watermark{Time: 1, Samplers: []*pb.SamplerStatus{sampler}}}},
		}
	}
	message := newMessage(&pb.SamplerStatus{
		MarkedCount: 1, OpenTime: new(int64(1)), CloseTime: new(int64(1)), CompetingTraceCount: 1, DisplacedCount: 1, Stalls: []*pb.Interval{{}},
	})
	watermark := message.GetBatches()[0].GetWatermark()
	message.Statuses[0].ProtocolVersion, message.Batches[0].FlowCounts = 2, []uint64{1}
	watermark.CorruptMarksSince, watermark.FlowReadings, watermark.ReadTime = new(int64(1)), []*pb.FlowReading{{}}, 1
	if actual, expected := convertToProtocol1(message), newMessage(&pb.SamplerStatus{MarkedCount: 1}); !proto.Equal(actual, expected) {
		t.Errorf("message = %v, expected %v", actual, expected)
	}

	filter := protocol1Filter{rates: map[samplerKey]float64{}}
	for _, rate := range []float64{10, 20} {
		request := filter.convertRequest(&pb.Subscribe{Samplers: []*pb.Sampler{{MarksPerSecond: rate, Filter: &pb.PacketFilter{MinSize: 1}}}})
		if sampler := request.GetSamplers()[0]; sampler.GetMarksPerSecond() != 10 || sampler.GetFilter() != nil {
			t.Errorf("sampler = %v, expected the first rate 10 and no filter", sampler)
		}
	}
}
