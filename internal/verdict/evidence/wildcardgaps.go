package evidence

import (
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// no_loss is wrong for a flow that lost one in largeShareDivisor of its packets, and at least fact.MinCountedLoss.
const largeShareDivisor = 100

// wildcardGaps is what the counters of one direction of a wildcard leave open. See pb.WildcardCoverage.
type wildcardGaps struct {
	uncountedSwitchID, sharedLossSwitchID string
	// sharedLossCount is missing at all counters behind a source NAT, and largestSharedLossCount at sharedLossSwitchID.
	sharedLossCount, largestSharedLossCount int64
	// bypassCount is the most packets that one hop has sent on links without counters.
	bypassCount int64
}

func (g *wildcardGaps) addSharedLoss(switchID string, missingCount int64) {
	g.sharedLossCount += missingCount
	if missingCount > g.largestSharedLossCount {
		g.sharedLossSwitchID, g.largestSharedLossCount = switchID, missingCount
	}
}

func isLargeShare(count, totalCount int64) bool {
	return count >= fact.MinCountedLoss && count*largeShareDivisor >= totalCount
}

// countForwardMatches returns the packets that the forward samplers had matched at their latest watermarks.
func (s *summarizer) countForwardMatches() (matchedCount int64) {
	for _, epoch := range s.log.epochs {
		for _, sampler := range epoch.Watermark().GetSamplers() {
			if index := sampler.GetSamplerId(); index < uint64(len(s.evidence.GetOrigins())) && s.evidence.Origins[index].GetDirection() == pb.Direction_forward {
				matchedCount += int64(sampler.GetMatchedCount())
			}
		}
	}
	return matchedCount
}

// addWildcardCoverages stores the delivery balances and the gaps, and gives the prover the counts that steer the marking.
func (s *summarizer) addWildcardCoverages() {
	s.addDeliveryBalances()
	for _, direction := range []pb.Direction{pb.Direction_forward, pb.Direction_reply} {
		gaps := &s.wildcardGaps[direction]
		s.prover.SharedLossCounts[direction], s.prover.BypassCounts[direction] = uint64(gaps.sharedLossCount), uint64(gaps.bypassCount)
		coverage := &pb.WildcardCoverage{Direction: direction, UncountedSwitchId: gaps.uncountedSwitchID}
		if gaps.sharedLossCount >= fact.MinCountedLoss {
			coverage.SharedLossSwitchId = gaps.sharedLossSwitchID
		}
		// Other flows' losses are stored only if the verdict depends on them.
		if proof.ReliesOnCounts(s.evidence) && coverage.GetUncountedSwitchId()+coverage.GetSharedLossSwitchId() != "" {
			s.evidence.WildcardCoverages = append(s.evidence.WildcardCoverages, coverage)
		}
	}
}
