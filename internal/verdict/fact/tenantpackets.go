package fact

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// minTenantCounterID is above the indexes of origins and below evidence.MinReplyCounterID. Such a counter has the trace's own
// selector, so the evidence keeps its status.
const minTenantCounterID = 1 << 62

// ComputeTenantCounterID returns the ID of the sampler that counts the tenant's packets at the origin of probes with originIndex.
func ComputeTenantCounterID(originIndex int) uint64 { return minTenantCounterID | uint64(originIndex) }

// HasTenantPackets reports whether the latest status of the switch of an origin of probes, or a watermark of any of its epochs, shows
// that a packet of the flow entered there.
func HasTenantPackets(evidence *pb.Evidence, originIndex int) bool {
	switchID, counterID := evidence.Origins[originIndex].GetSwitchId(), ComputeTenantCounterID(originIndex)
	hasMatched := func(sampler *pb.SamplerStatus) bool {
		return sampler.GetSamplerId() == counterID && sampler.GetMatchedCount() > 0
	}
	return slices.ContainsFunc(evidence.GetHops(), func(hop *pb.HopEvidence) bool {
		return hop.GetSwitchId() == switchID && slices.ContainsFunc(hop.GetSamplers(), hasMatched)
	}) || slices.ContainsFunc(evidence.GetEpochs(), func(epoch *pb.EpochEvidence) bool {
		return epoch.GetSwitchId() == switchID && slices.ContainsFunc(epoch.GetWatermark().GetSamplers(), hasMatched)
	})
}
