package faults

import (
	"sync"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// protocol1Filter removes from requests what an agent of protocol 1 would ignore. The agent behind it still chooses
// packets as the current one does.
type protocol1Filter struct {
	mutex sync.Mutex // Guards rates.
	// rates holds the rate with which each sampler was created.
	rates map[samplerKey]float64
}

type samplerKey struct{ tag, samplerID uint64 }

func (f *protocol1Filter) convertRequest(request *pb.Subscribe) *pb.Subscribe {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	converted := proto.CloneOf(request)
	for _, sampler := range converted.GetSamplers() {
		key := samplerKey{request.GetTag(), sampler.GetSamplerId()}
		if _, found := f.rates[key]; !found {
			f.rates[key] = sampler.GetMarksPerSecond()
		}
		sampler.MarksPerSecond, sampler.Filter = f.rates[key], nil
	}
	return converted
}

// convertToProtocol1 returns a copy of message without the fields that agent protocol 2 added.
func convertToProtocol1(message *pb.AgentMessage) *pb.AgentMessage {
	converted := proto.CloneOf(message)
	for _, status := range converted.GetStatuses() {
		status.ProtocolVersion = 0
		convertSamplers(status.GetSamplers())
	}
	for _, batch := range converted.GetBatches() {
		batch.FlowCounts = nil
		if watermark := batch.GetWatermark(); watermark != nil {
			watermark.CorruptMarksSince, watermark.FlowReadings, watermark.ReadTime = nil, nil, 0
			convertSamplers(watermark.GetSamplers())
		}
	}
	return converted
}

func convertSamplers(samplers []*pb.SamplerStatus) {
	for _, sampler := range samplers {
		sampler.OpenTime, sampler.CloseTime, sampler.CompetingTraceCount, sampler.DisplacedCount, sampler.Stalls = nil, nil, 0, 0, nil
	}
}
