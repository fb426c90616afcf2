package proof

import (
	"fmt"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// checkAllRepliesCovered adds to checkRepliesCovered the replies that no origin can match, such as those at another gateway.
func checkAllRepliesCovered(q *directionQuestion) fact.Result {
	if result := checkRepliesCovered(q); result.State != fact.Holds || q.sample.Direction == pb.Direction_forward {
		return result
	}
	coverage := q.Evidence.GetReplyCoverage()
	if share := coverage.GetUnmatchedShare(); !mayBeMissed(share, max(q.sample.CountPackets(pb.Fate_delivered), MinSampleCount)) {
		return failUncovered(q.GetHop(coverage.GetUnmatchedSwitchId()), fmt.Sprintf("%.0f%% entered where no marked request of their connection had left", 100*share))
	}
	if switchID := coverage.GetUncountedSwitchId(); switchID != "" {
		return failUncovered(q.GetHop(switchID), "some may have entered there while it did not count them")
	}
	if share := q.estimateUnknownBackendShare(); !mayBeMissed(share, max(q.sample.CountPackets(pb.Fate_delivered), MinSampleCount)) {
		return failUncovered(q.Samples[0].findMarker().Hop, fmt.Sprintf("%.0f%% of those that came back are from backends that had no marked request", 100*share))
	}
	return fact.Result{}
}

// estimateUnknownBackendShare returns the share of the replies at the first hops that exceeds what their requests would get
// on the watched connections.
func (q *directionQuestion) estimateUnknownBackendShare() float64 {
	var returnedCount, requestCount, watchedReplyCount, watchedRequestCount float64
	for _, origin := range q.Samples[0].Origins {
		for _, report := range origin.Reports {
			returnedCount, requestCount = returnedCount+float64(report.GetReturnedCount()), requestCount+float64(report.GetReturnedRequestCount())
		}
	}
	for _, origin := range q.sample.Origins {
		if !origin.GetFollowsDeliveries() {
			return 0
		}
		for _, report := range origin.Reports {
			watchedReplyCount, watchedRequestCount = watchedReplyCount+float64(report.GetMatchedCount()), watchedRequestCount+float64(report.GetWatchedRequestCount())
		}
	}
	excessCount := returnedCount - requestCount*watchedReplyCount/max(1, watchedRequestCount)
	if q.Applies(fact.RepliesByOrigin) {
		excessCount = min(excessCount, returnedCount-q.countKnownReplies())
	}
	if excessCount < fact.MinCountedLoss || q.Evidence.Origins[0].GetFilter() != nil || !q.mayHaveUnknownBackends() {
		return 0
	}
	return excessCount / returnedCount
}

// countKnownReplies returns the replies that entered at the ports of the origins, watched or not, for as long as the requests
// were sampled. A long connection is watched throughout and a short one only if it is marked, so the ratio of the watched
// connections alone favors the long ones.
func (q *directionQuestion) countKnownReplies() (replyCount float64) {
	const maxExtrapolationFactor = 2
	requestDuration := q.findMarkedInterval(&q.Samples[0]).EstimateDuration()
	for _, origin := range q.sample.Origins {
		factor := min(maxExtrapolationFactor, max(1, float64(requestDuration)/float64(max(1, origin.Open.EstimateDuration()))))
		for _, report := range origin.Reports {
			if report.GetUnattributedCount() == 0 {
				replyCount += float64(report.GetMatchedCount())
			} else {
				replyCount += factor * float64(report.GetMatchedCount()+report.GetUnattributedCount())
			}
		}
	}
	return replyCount
}

// mayHaveUnknownBackends reports whether a request was delivered to an address that neither the plan nor the selector names.
func (q *directionQuestion) mayHaveUnknownBackends() bool {
	return slices.ContainsFunc(q.Samples[0].Groups, func(group Group) bool {
		if group.State != pb.Fate_delivered {
			return false
		}
		address := q.Evidence.Flows[group.Steps[len(group.Steps)-1].GetFlowIndex()].GetFlow().GetDestinationAddress()
		return address != q.Evidence.Origins[group.OriginIndex].GetSelector().GetDestinationAddress() &&
			!slices.ContainsFunc(q.Evidence.GetDestinations(), func(planned *pb.Destination) bool { return slices.Contains(planned.GetAddresses(), address) })
	})
}
