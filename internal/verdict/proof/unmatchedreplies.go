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
	repliesPerRequest := watchedReplyCount / max(1, watchedRequestCount)
	if q.Applies(fact.RepliesByOrigin) {
		repliesPerRequest = max(repliesPerRequest, q.estimateRepliesPerRequest())
	}
	excessCount := returnedCount - requestCount*repliesPerRequest
	if excessCount < fact.MinCountedLoss || q.Evidence.Origins[0].GetFilter() != nil || !q.mayHaveUnknownBackends() {
		return 0
	}
	return excessCount / returnedCount
}

// estimateRepliesPerRequest weighs the ratio of each origin by its share of the marked deliveries. A long connection is watched
// throughout and a short one only if it is marked, so the sum of their counts favors the long ones.
func (q *directionQuestion) estimateRepliesPerRequest() float64 {
	deliveryCounts := q.Evidence.GetReplyCoverage().GetWatchedDeliveryCounts()
	var expectedCount, totalCount float64
	for _, origin := range q.sample.Origins {
		var replyCount, requestCount uint64
		for _, report := range origin.Reports {
			replyCount += report.GetMatchedCount() + report.GetUnattributedCount()
			requestCount += report.GetWatchedRequestCount() + report.GetUnwatchedRequestCount()
		}
		if index := slices.Index(q.Evidence.Origins, origin.Origin); index < len(deliveryCounts) {
			deliveryCount := float64(deliveryCounts[index])
			expectedCount, totalCount = expectedCount+deliveryCount*float64(replyCount)/float64(max(1, requestCount)), totalCount+deliveryCount
		}
	}
	return expectedCount / max(1, totalCount)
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
