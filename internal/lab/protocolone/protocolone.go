// Package protocolone makes an agent appear to its collectors as one of agent protocol 1. Each function returns a copy
// of its argument without the fields that protocol 2 added. The agent still samples as one of protocol 2 does.
package protocolone

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// DowngradeRequest removes the packet filters and the requests for fingerprints. Protocol 1 also ignores a changed marks_per_second, which this does not.
func DowngradeRequest(request *pb.Subscribe) *pb.Subscribe {
	request = proto.CloneOf(request)
	request.FingerprintScopes, request.FingerprintQueries = nil, nil
	for _, sampler := range request.GetSamplers() {
		sampler.Filter, sampler.DiscoveryCount, sampler.FirstMarkDelay = nil, 0, nil
	}
	for _, counter := range request.GetCounters() {
		counter.Filter = nil
	}
	return request
}

// DowngradeStatus removes the protocol version, the support for fingerprints and for the protocol type of probes, and the samplers' times, competition and stalls.
func DowngradeStatus(status *pb.HopStatus) *pb.HopStatus {
	status = proto.CloneOf(status)
	status.ProtocolVersion, status.HasFingerprints, status.PendingRingCount = 0, false, 0
	status.AcceptsProbeProtocol = false
	downgradeSamplers(status.GetSamplers())
	return status
}

// DowngradeBatch removes the flow counts, readings and fingerprints, and the statement that a leave was no flood.
func DowngradeBatch(batch *pb.RecordBatch) *pb.RecordBatch {
	batch = proto.CloneOf(batch)
	batch.FlowCounts, batch.Fingerprints = nil, nil
	for _, event := range batch.GetEvents() {
		event.IsRouted = false
	}
	if watermark := batch.GetWatermark(); watermark != nil {
		watermark.CorruptMarksSince, watermark.FlowReadings, watermark.ReadTime = nil, nil, 0
		watermark.FingerprintAnswers = nil
		downgradeSamplers(watermark.GetSamplers())
	}
	return batch
}

func downgradeSamplers(samplers []*pb.SamplerStatus) {
	for _, sampler := range samplers {
		sampler.OpenTime, sampler.CloseTime, sampler.CompetingTraceCount, sampler.DisplacedCount, sampler.Stalls = nil, nil, 0, 0, nil
		sampler.SampleMatches, sampler.TailMatches = nil, nil
	}
}
