package explain

import (
	"cmp"
	"fmt"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// isLossBySize reports whether site has no logged reason, and lost only packets that are larger than those which passed.
func (w wording) isLossBySize(site *pb.LossSite, result *pb.DirectionResult) bool {
	if w.applies(fact.ObservedCauses) {
		return site.GetFollowsSize()
	}
	if underlay := site.GetUnderlay(); underlay != nil {
		return underlay.GetFollowsSize()
	}
	return w.advisesByObstacle() && site.GetDrop().GetReason() <= pb.DropReason_unknown && verdict.IsLossBySize(site, result.GetDeliveredSizes(), result.GetDeliveredCount())
}

// getPassedSizes returns the sizes of the packets that passed site if they are known, and otherwise of the delivered ones.
func getPassedSizes(site *pb.LossSite, result *pb.DirectionResult) *pb.SizeRange {
	return cmp.Or(site.GetPassedSizes(), site.GetUnderlay().GetArrivedSizes(), result.GetDeliveredSizes())
}

func suggestForLossBySize(site *pb.LossSite, result *pb.DirectionResult) advice {
	step := advice{
		getSiteOwner(site), "Raise the MTU " + FormatSiteLocation(site) + ", or have the guests lower theirs.",
		fmt.Sprintf("Check the MTU %s: packets of up to %d bytes passed, and those of %d bytes or more did not, as in an MTU black hole. "+
			"A tunnel adds 50 bytes or more to these sizes. Raise that MTU, or lower the guests'.",
			FormatSiteLocation(site), getPassedSizes(site, result).GetMaxBytes(), site.GetSizes().GetMinBytes()),
	}
	// The size comes first: it explains why connections with large packets fail, and a faulty path would take just those only by chance.
	if followsPath(site) {
		step.brief = "Check the MTU " + FormatSiteLocation(site) + ". If it is right, check the path that the lost packets' outer source ports take."
		step.text += " If the MTU is right, the path may be faulty. " + suggestForLossyPath(site).text
	}
	return step
}
