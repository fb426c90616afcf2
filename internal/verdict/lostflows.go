package verdict

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// listLostFlows returns the marked flows that have a packet at a loss site of result.
func listLostFlows(analysis *proof.Analysis, result *pb.DirectionResult) (lostFlows []*pb.LostFlow) {
	for _, marked := range analysis.Evidence.GetMarkedFlows() {
		lost, largestCount := &pb.LostFlow{Flow: marked.GetFlow()}, uint32(0)
		for siteIndex, site := range result.GetLossSites() {
			count := countSharedIDs(marked.GetPacketIds(), site.GetPacketIds())
			if lost.LostCount += count; count > largestCount {
				largestCount, lost.SiteIndex = count, uint32(siteIndex)
			}
		}
		if lost.GetLostCount() == 0 {
			continue
		}
		if analysis.Applies(fact.ObservedCauses) {
			lost.OtherSiteCount = lost.GetLostCount() - largestCount
		}
		for _, group := range result.GetPacketGroups() {
			lost.MarkedCount += countSharedIDs(marked.GetPacketIds(), group.GetPacketIds())
		}
		lostFlows = append(lostFlows, lost)
	}
	slices.SortStableFunc(lostFlows, func(left, right *pb.LostFlow) int { return cmp.Compare(right.GetLostCount(), left.GetLostCount()) })
	return lostFlows
}

func countSharedIDs(left, right packetset.Set) (count uint32) {
	for packetID := range left.All() {
		if right.Contains(packetID) {
			count++
		}
	}
	return count
}
