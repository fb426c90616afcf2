package explain

import (
	"fmt"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxSizeCoincidence bounds the probability that loss which ignores the size is called an MTU black hole.
const maxSizeCoincidence = 0.001

// isLossBySize reports whether site has no logged reason, and lost only packets that are larger than every delivered one.
// If the loss ignores the size, the lost packets are the largest ones in at most 1 of "all choose lost" samples.
func (w wording) isLossBySize(site *pb.LossSite, result *pb.DirectionResult) bool {
	deliveredBytes := result.GetDeliveredSizes().GetMaxBytes()
	if !w.advisesByObstacle() || site.GetDrop().GetReason() > pb.DropReason_unknown || deliveredBytes == 0 || site.GetSizes().GetMinBytes() <= deliveredBytes {
		return false
	}
	coincidence := 1.0
	for lostCount := uint32(1); lostCount <= site.GetPacketCount() && coincidence > maxSizeCoincidence; lostCount++ {
		coincidence *= float64(lostCount) / float64(result.GetDeliveredCount()+lostCount)
	}
	return coincidence <= maxSizeCoincidence
}

func suggestForLossBySize(site *pb.LossSite, result *pb.DirectionResult) advice {
	return advice{
		getSiteOwner(site), "Raise the MTU " + FormatSiteLocation(site) + ", or have the guests lower theirs.",
		fmt.Sprintf("Check the MTU %s: packets of up to %d bytes passed, and those of %d bytes or more did not, as in an MTU black hole. "+
			"A tunnel adds 50 bytes or more to these sizes. Raise that MTU, or lower the guests'.",
			FormatSiteLocation(site), result.GetDeliveredSizes().GetMaxBytes(), site.GetSizes().GetMinBytes()),
	}
}
