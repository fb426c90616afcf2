package verdict

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// compareSizes compares the packets that each site of result lost with those that passed it. It follows describeUnderlay.
func compareSizes(analysis *proof.Analysis, result *pb.DirectionResult, sample *proof.Sample) {
	if !analysis.Applies(fact.ObservedCauses) {
		return
	}
	for _, site := range result.GetLossSites() {
		var passedIDs packetset.Set
		for _, group := range sample.Groups {
			if hasPassed(analysis, group.Steps, site) && countSharedIDs(group.PacketIDs, site.GetPacketIds()) == 0 {
				passedIDs, site.PassedSizes = passedIDs.Union(group.PacketIDs), extendSizes(site.PassedSizes, group.Steps[0])
			}
		}
		// An outage takes one run of packets, and those of one transfer have one size.
		site.FollowsSize = site.GetDrop().GetReason() <= pb.DropReason_unknown && IsLossBySize(site, site.GetPassedSizes(), uint32(passedIDs.Count())) &&
			isInterleaved(site.GetPacketIds(), passedIDs)
		if site.Underlay != nil {
			site.Underlay.FollowsSize = site.GetFollowsSize()
		}
	}
}

func hasPassed(analysis *proof.Analysis, steps []*pb.Step, site *pb.LossSite) bool {
	if site.GetKind() == pb.SiteKind_before_hop {
		return hasCrossed(analysis, steps, site)
	}
	return slices.ContainsFunc(steps, func(step *pb.Step) bool {
		return analysis.GetEvent(step).GetKind() == pb.EventKind_leave && analysis.GetEpoch(step).GetSwitchId() == site.GetSwitchId()
	})
}

// isInterleaved reports whether one of passedIDs lies between two of lostIDs. A sampler uses its IDs in ascending order.
func isInterleaved(lostIDs, passedIDs packetset.Set) bool {
	lost := slices.Collect(lostIDs.All())
	return slices.ContainsFunc(slices.Collect(passedIDs.All()), func(packetID int) bool { return len(lost) > 0 && lost[0] < packetID && packetID < lost[len(lost)-1] })
}
