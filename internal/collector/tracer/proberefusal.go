package tracer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A switch whose agent lacks accepts_probe_protocol may send probes with Ethernet's protocol type, which reach a guest once
// their mark is lost. Its samplers of probes count as unsupported, so they get no grant and send none.

// lacksProbeProtocol reports whether the trace has probes, and status, which may be nil, lacks their tunnel header. A refusal
// states no capabilities.
func (t *originTable) lacksProbeProtocol(status *pb.HopStatus) bool {
	return t.plan.GetProbe() && status != nil && status.GetState() != pb.ArmState_refused && !status.GetAcceptsProbeProtocol()
}

// refuseProbesInStatus returns status, or a copy with refused samplers.
func (t *originTable) refuseProbesInStatus(status *pb.HopStatus) *pb.HopStatus {
	if t.lacksProbeProtocol(status) {
		status = proto.CloneOf(status)
		t.refuseProbeSamplers(status.GetSamplers())
	}
	return status
}

// refuseProbesInBatch does the same for the watermark of batch, which s has sent.
func (t *originTable) refuseProbesInBatch(s *session, batch *pb.RecordBatch) *pb.RecordBatch {
	if t.lacksProbeProtocol(s.status) && batch.GetWatermark() != nil {
		batch = proto.CloneOf(batch)
		t.refuseProbeSamplers(batch.GetWatermark().GetSamplers())
	}
	return batch
}

// refuseProbeSamplers leaves out a sampler with a refusal of its own, and one that has a grant from an earlier collector.
func (t *originTable) refuseProbeSamplers(samplers []*pb.SamplerStatus) {
	for _, sampler := range samplers {
		isOrigin := sampler.GetSamplerId() < uint64(len(t.origins))
		hasGrant := slices.ContainsFunc(t.state.GetGrants(), func(grant *pb.Grant) bool { return uint64(grant.GetOriginIndex()) == sampler.GetSamplerId() })
		if isOrigin && !hasGrant && sampler.GetState() != pb.SamplerState_sampler_unsupported {
			sampler.State, sampler.Error = pb.SamplerState_sampler_unsupported, proof.UnsupportedProbesDetail
		}
	}
}
