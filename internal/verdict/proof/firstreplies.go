package proof

import (
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A flow has begun during the trace if the time before its first packet is over minIdleDuration, and over idleMargin times
// what its later gaps and its unmarked first packets explain.
const (
	minIdleDuration = int64(200 * time.Millisecond)
	idleMargin      = 2
)

// The period of the replies begins at their first mark, which may be long after the first request. If the flow began during
// the trace, the earlier replies are uncovered. Those of a running flow are like the ones before the trace.
var firstRepliesCovered = premise[directionQuestion]{"FirstRepliesCovered", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if q.sample.Direction == pb.Direction_forward || !q.Applies(fact.ReplyCoverage) || q.Evidence.GetProbe() || !q.hasBegunDuringTrace() {
		return fact.Result{}
	}
	missedCount, totalCount := q.estimateMissedReplies()
	if isCovered(missedCount, totalCount, q.sample.CountPackets(pb.Fate_delivered)) && !q.needsEveryReply(missedCount, totalCount) {
		return fact.Result{}
	}
	return failUncovered(q.sample.findMarker().Hop, fmt.Sprintf("%.0f%% may have passed before they could be marked", max(1, 100*missedCount/totalCount)))
}}

// needsEveryReply reports whether missedCount of totalCount replies withhold no_loss however few they are. If every request has a
// mark, no_loss is a statement about each packet and not about a sample. No count covers the replies before their first mark.
func (q *directionQuestion) needsEveryReply(missedCount, totalCount float64) bool {
	forward := &q.Samples[0]
	return q.Applies(fact.SingleMissedReply) && missedCount > 0 &&
		(forward.MatchedCount <= uint64(forward.MarkedCount) || missedCount > maxUncoveredShare*totalCount)
}

func (a *Analysis) hasBegunDuringTrace() bool {
	sample := &a.Samples[0]
	marked := fact.Always
	for _, group := range sample.Groups {
		if group.Steps != nil {
			marked = marked.Extend(a.FindMarkInterval(group.Steps))
		}
	}
	idleDuration := fact.Interval{Start: sample.findOpenInterval().Start, End: marked.Start}.EstimateDuration()
	earlyCount := min(sample.MatchedCount, a.countEarlyMatches(sample))
	earlyDuration := float64(marked.EstimateDuration()) * float64(earlyCount) / float64(max(1, sample.MatchedCount-earlyCount))
	return idleDuration > minIdleDuration && float64(idleDuration) > idleMargin*(float64(a.Evidence.GetReplyCoverage().GetLongestRequestGap())+earlyDuration)
}

// estimateMissedReplies returns how many replies may have passed before the first that could be marked, and the number of all.
func (q *directionQuestion) estimateMissedReplies() (missedCount, totalCount float64) {
	forward, coverage := &q.Samples[0], q.Evidence.GetReplyCoverage()
	earlyRequestCount := q.countEarlyMatches(forward)
	requestsPerMark := float64(forward.MatchedCount-min(forward.MatchedCount, earlyRequestCount)) / float64(max(1, forward.MarkedCount))
	var unseenCount float64
	if earlyCount := coverage.GetEarlyDeliveryCount(); earlyCount > 0 {
		// The first request is always marked, so it stands for no other.
		unseenCount = 1 + requestsPerMark*float64(earlyCount-1)
	}
	if unseenCount > 0 && slices.ContainsFunc(forward.Groups, func(group Group) bool { return q.isPathSearch(&group) }) {
		// No mark stands for the requests between the discovery packets and the sample.
		unseenCount += float64(earlyRequestCount)
	}
	totalCount = max(unseenCount+float64(q.sample.MatchedCount), float64(forward.MatchedCount))
	return unseenCount + float64(q.countEarlyMatches(q.sample)), totalCount
}

// countEarlyMatches returns the unmarked packets that the samplers of sample matched before their first mark of it.
func (a *Analysis) countEarlyMatches(sample *Sample) (count uint64) {
	for _, origin := range sample.Origins {
		for _, report := range origin.Reports {
			if report.GetTailMatches() != nil {
				count += report.GetMatchedCount() - min(report.GetMatchedCount(), report.GetSampleMatches().GetMatchedCount()+report.GetTailMatches().GetMatchedCount())
			}
		}
	}
	for _, group := range sample.Groups {
		if a.isPathSearch(&group) {
			count -= min(count, uint64(group.Count))
		}
	}
	return count
}

func (a *Analysis) isPathSearch(group *Group) bool {
	return fact.IsPathSearch(fact.FindGrant(a.Evidence.GetGrants(), group.PacketIDs.First()))
}
