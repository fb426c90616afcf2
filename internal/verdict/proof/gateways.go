package proof

import (
	"fmt"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A gateway with at least minProportionalShare of its proportional marks counts as sampled.
const minProportionalShare = 2.0 / 3

// checkGatewaysSampled checks that the forward marks of several first hops stand for the flow as one uniform sample does,
// or that the counts cover those with too few.
func (q *directionQuestion) checkGatewaysSampled() fact.Result {
	if !q.Applies(fact.GatewaysTogether) || q.Evidence.GetProbe() || q.sample.Direction != pb.Direction_forward || len(q.sample.Origins) < 2 || q.hasMigrated(q.sample) {
		return fact.Result{}
	}
	deliveredCount := q.sample.CountPackets(pb.Fate_delivered)
	var uncoveredShare, largestShare float64
	var result fact.Result
	for _, origin := range q.sample.Origins {
		if origin.MatchedCount == 0 {
			continue
		}
		share, ownCount := float64(origin.MatchedCount)/float64(q.sample.MatchedCount), q.sample.countDeliveredFrom(slices.Index(q.Evidence.Origins, origin.Origin))
		ownShare := max(0, share-float64(ownCount)/float64(max(1, deliveredCount))/minProportionalShare)
		if uncoveredShare += ownShare; ownShare > largestShare {
			largestShare, result = ownShare, origin.Hop.Fail(&fact.Fact{
				Kind: fact.MarkingPaused, SwitchID: origin.GetSwitchId(), Valid: fact.Always,
				Detail: fmt.Sprintf("it had %.0f%% of the flow's packets, but only %d of the %d marks", 100*share, ownCount, deliveredCount),
			})
		}
	}
	if mayBeMissed(min(uncoveredShare, q.boundLossShare(q.sample)), deliveredCount) {
		return fact.Result{}
	}
	return result
}
