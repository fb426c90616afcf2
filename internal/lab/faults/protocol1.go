package faults

import (
	"sync"

	"github.com/curiocloud/hoptrace/internal/lab/protocolone"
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
	converted := protocolone.DowngradeRequest(request)
	for _, sampler := range converted.GetSamplers() {
		key := samplerKey{request.GetTag(), sampler.GetSamplerId()}
		if _, found := f.rates[key]; !found {
			f.rates[key] = sampler.GetMarksPerSecond()
		}
		sampler.MarksPerSecond = f.rates[key]
	}
	return converted
}

// convertToProtocol1 returns a copy of message without the fields that agent protocol 2 added.
func convertToProtocol1(message *pb.AgentMessage) *pb.AgentMessage {
	converted := &pb.AgentMessage{}
	for _, status := range message.GetStatuses() {
		converted.Statuses = append(converted.Statuses, protocolone.DowngradeStatus(status))
	}
	for _, batch := range message.GetBatches() {
		converted.Batches = append(converted.Batches, protocolone.DowngradeBatch(batch))
	}
	return converted
}
