package evidence

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// minTenantCounterID is above the indexes of origins and below MinReplyCounterID. Such a counter has the trace's own
// selector, so the evidence keeps its status.
const minTenantCounterID = 1 << 62

// ComputeTenantCounterID returns the ID of the sampler that counts the tenant's packets at the origin of probes with originIndex.
func ComputeTenantCounterID(originIndex int) uint64 { return minTenantCounterID | uint64(originIndex) }

// findBypassedOrigins lists the origins of probes at which none of the flow's own packets is known to have entered, while some did at another.
func (s *summarizer) findBypassedOrigins() {
	if !s.evidence.GetProbe() {
		return
	}
	var idleIndexes []uint32
	for index, origin := range s.evidence.GetOrigins() {
		if !s.hasTenantPackets(origin.GetSwitchId(), ComputeTenantCounterID(index)) {
			idleIndexes = append(idleIndexes, uint32(index))
		}
	}
	if len(idleIndexes) < len(s.evidence.GetOrigins()) {
		s.evidence.BypassedOriginIndexes = idleIndexes
	}
}

// hasTenantPackets reports whether the latest status of switchID, or a watermark of any of its epochs, has a match of the sampler with counterID.
func (s *summarizer) hasTenantPackets(switchID string, counterID uint64) bool {
	hasMatched := func(sampler *pb.SamplerStatus) bool {
		return sampler.GetSamplerId() == counterID && sampler.GetMatchedCount() > 0
	}
	return slices.ContainsFunc(s.evidence.GetHops(), func(hop *pb.HopEvidence) bool {
		return hop.GetSwitchId() == switchID && slices.ContainsFunc(hop.GetSamplers(), hasMatched)
	}) || slices.ContainsFunc(s.evidence.GetEpochs(), func(epoch *pb.EpochEvidence) bool {
		return epoch.GetSwitchId() == switchID && slices.ContainsFunc(epoch.GetWatermark().GetSamplers(), hasMatched)
	})
}
