package proof

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UnwatchedRepliesPrefix begins the detail of a cause that is a gap in the coverage of replies.
const UnwatchedRepliesPrefix = "unwatched replies: "

// UndersampledDivisor bounds the marks of an origin that counts as sampled: it has at least that fraction of its proportional ones.
const UndersampledDivisor = 3

// checkRepliesCovered checks that only a small share of the flow has replies that no origin watched, or that got too few
// marks to show a loss. The marked requests are a uniform sample of the flow, so their deliveries give that share.
func checkRepliesCovered(q *directionQuestion) fact.Result {
	if q.sample.Direction == pb.Direction_forward || !q.Applies(fact.ReplyCoverage) {
		return fact.Result{}
	}
	coverage, hop := q.Evidence.GetReplyCoverage(), q.sample.findMarker().Hop
	unwatchedCount := coverage.GetUnwatchedDeliveryCount()
	deliveryCount := unwatchedCount
	for _, watchedCount := range coverage.GetWatchedDeliveryCounts() {
		deliveryCount += watchedCount
	}
	if len(coverage.GetWatchedDeliveryCounts()) != len(q.Evidence.GetOrigins()) {
		return hop.Fail(nil)
	}
	var origins []fact.Sampling
	for _, origin := range q.sample.Origins {
		if q.Applies(fact.Handovers) && q.sample.isOutsidePeriod(&origin) {
			deliveryCount -= coverage.WatchedDeliveryCounts[slices.Index(q.Evidence.Origins, origin.Origin)]
		} else {
			origins = append(origins, origin)
		}
	}
	if deliveryCount == 0 {
		return hop.Fail(nil)
	}
	replyCount, uncoveredShare := q.sample.CountPackets(pb.Fate_delivered), float64(unwatchedCount)/float64(deliveryCount)
	if coverage.GetHasOmittedOrigins() {
		return failUncovered(hop, "the flow has more connections or backends than a trace can watch")
	}
	for _, origin := range q.sample.Origins {
		if q.sample.MatchedCount == 0 && slices.ContainsFunc(origin.Reports, func(report fact.SamplerReport) bool { return report.GetHasUnrequestedPackets() }) {
			return failUncovered(origin.Hop, "the destination sent packets before the first marked request, and none after it")
		}
	}
	// A small sample would excuse almost any share.
	if !mayBeMissed(uncoveredShare, max(replyCount, MinSampleCount)) {
		return failUncovered(hop, fmt.Sprintf("those to %d of %d marked requests", unwatchedCount, deliveryCount))
	}
	if share := q.estimateUnattributedShare(deliveryCount); share > 0 && (q.sample.MatchedCount == 0 || !mayBeMissed(share, replyCount)) {
		return failUncovered(hop, fmt.Sprintf("%.0f%% are on connections that had no marked request", 100*share))
	}
	var largestShare float64
	for _, origin := range origins {
		index := slices.Index(q.Evidence.Origins, origin.Origin)
		share := float64(coverage.WatchedDeliveryCounts[index]) / float64(deliveryCount)
		if expectedCount := min(float64(origin.MatchedCount), share*float64(replyCount)); expectedCount > 0 && q.hasWildcard() {
			ownShare := share * max(0, 1-UndersampledDivisor*float64(q.sample.countDeliveredFrom(index))/expectedCount)
			if uncoveredShare += ownShare; ownShare > largestShare {
				hop, largestShare = origin.Hop, ownShare
			}
		}
	}
	if _, hasPeriod := q.narrowToWatched(q.sample, q.findMarkedInterval(q.sample)); !hasPeriod {
		return failUncovered(hop, "their first hops did not watch at the same time")
	}
	if !mayBeMissed(uncoveredShare, replyCount) {
		return failUncovered(hop, fmt.Sprintf("those to %.0f%% of the requests got too few marks", 100*uncoveredShare))
	}
	return fact.Result{}
}

// estimateUnattributedShare returns the share of a wildcard's replies for which its marks do not stand.
// The watched connections stand for the others only up to their own number of replies for each request.
func (q *directionQuestion) estimateUnattributedShare(deliveryCount uint32) float64 {
	// A filter asks only for the connections whose requests pass it.
	if q.Evidence.Origins[0].GetFilter() != nil {
		return 0
	}
	var excessCount, totalCount float64
	for _, origin := range q.sample.Origins {
		for _, report := range origin.Reports {
			repliesPerRequest := float64(report.GetMatchedCount()) / float64(max(1, report.GetWatchedRequestCount()))
			excessCount += max(0, float64(report.GetUnattributedCount())-repliesPerRequest*float64(report.GetUnwatchedRequestCount()))
			excessCount += float64(report.GetExcessReplyCount())
			ownCount := float64(report.GetUnattributedCount() + report.GetMatchedCount())
			if report.GetUnattributedCount()+report.GetUnwatchedRequestCount() == 0 {
				// Behind a translation, only the first hop knows how many requests the flow has.
				ownCount = max(ownCount, repliesPerRequest*q.estimateRequestCount(&origin, deliveryCount))
			}
			totalCount += ownCount + float64(report.GetExcessReplyCount())
		}
	}
	return excessCount / max(1, totalCount)
}

// estimateRequestCount returns how many forward packets were sent to the port of origin while it was open, from its share
// of the deliveryCount marked ones. It is 0 if origin has reported in several epochs.
func (q *directionQuestion) estimateRequestCount(origin *fact.Sampling, deliveryCount uint32) (requestCount float64) {
	if len(origin.Reports) != 1 {
		return 0
	}
	for _, forward := range q.Samples[0].Origins {
		requestCount += forward.PacketRate * float64(forward.Open.EstimateOverlap([]fact.Interval{origin.Open}))
	}
	ownCount := q.Evidence.GetReplyCoverage().GetWatchedDeliveryCounts()[slices.Index(q.Evidence.Origins, origin.Origin)]
	return requestCount * float64(ownCount) / float64(deliveryCount)
}

// narrowToWatched returns the part of period in which the origins of a wildcard's replies stand for the flow, and whether
// there is one. They open and close one by one. Those that are closed at a time must have under half of the flow, so
// that a common loss shows at the others, and none so much that a uniform sample would show its own.
func (a *Analysis) narrowToWatched(replies *Sample, period fact.Interval) (narrowed fact.Interval, isLeft bool) {
	counts, narrowed := a.Evidence.GetReplyCoverage().GetWatchedDeliveryCounts(), period
	if !a.Applies(fact.ReplyCoverage) || len(counts) != len(a.Evidence.GetOrigins()) || !a.hasWildcard() || replies.MarkedCount == 0 ||
		slices.ContainsFunc(replies.Origins, func(origin fact.Sampling) bool { return origin.LacksPort() }) {
		return period, true
	}
	var totalCount uint32
	for _, count := range counts {
		totalCount += count
	}
	replyCount := replies.CountPackets(pb.Fate_delivered)
	isBefore := func(left, right fact.Time) bool { return left.Precedes(right) && !right.Precedes(left) }
	starts := make([]fact.Time, len(replies.Origins))
	for index := range starts {
		starts[index] = a.findWatchStart(replies, &replies.Origins[index])
	}
	isWatchedAt := func(instant fact.Time) bool {
		var closedShare float64
		for index, origin := range replies.Origins {
			if origin.MatchedCount > 0 && (isBefore(instant, starts[index]) || isBefore(origin.Open.End, instant)) {
				share := float64(counts[slices.Index(a.Evidence.Origins, origin.Origin)]) / float64(max(1, totalCount))
				if closedShare += share; !mayBeMissed(share, replyCount) {
					return false
				}
			}
		}
		return closedShare < 0.5 || mayBeMissed(closedShare, replyCount)
	}
	hasStart, hasEnd := isWatchedAt(period.Start), isWatchedAt(period.End)
	for index, origin := range replies.Origins {
		if start := starts[index]; period.Start.Precedes(start) && (!hasStart || start.Precedes(narrowed.Start)) && isWatchedAt(start) {
			narrowed.Start, hasStart = start, true
		}
		if end := origin.Open.End; end.Precedes(period.End) && (!hasEnd || narrowed.End.Precedes(end)) && isWatchedAt(end) {
			narrowed.End, hasEnd = end, true
		}
	}
	if !hasStart || !hasEnd || isBefore(narrowed.End, narrowed.Start) {
		return period, false
	}
	return narrowed, true
}

// findWatchStart returns when origin opened, or made its first mark for sample if it had to search for the path before.
func (a *Analysis) findWatchStart(sample *Sample, origin *fact.Sampling) fact.Time {
	index := slices.Index(a.Evidence.Origins, origin.Origin)
	if len(origin.Reports) == 1 && len(origin.Hop.Epochs) == 1 && slices.ContainsFunc(a.Evidence.GetGrants(), func(grant *pb.Grant) bool {
		return int(grant.GetOriginIndex()) == index && fact.IsPathSearch(grant)
	}) {
		if marked := a.findReportMarks(sample, origin, origin.Reports[0]); origin.Open.Start.Precedes(marked.Start) {
			return marked.Start
		}
	}
	// An epoch that ended without a report has marks, but no open_time.
	own := Sample{Groups: slices.DeleteFunc(slices.Clone(sample.Groups), func(group Group) bool { return group.OriginIndex != index })}
	if marked := a.findMarkedInterval(&own); len(origin.Hop.Epochs) > 1 && marked != fact.Always && marked.Start.Precedes(origin.Open.Start) {
		return marked.Start
	}
	return origin.Open.Start
}

func failUncovered(hop *fact.Hop, detail string) fact.Result {
	return hop.Fail(&fact.Fact{Kind: fact.RepliesUnwatched, SwitchID: hop.GetSwitchId(), Valid: fact.Always, Detail: UnwatchedRepliesPrefix + detail})
}

func (s *Sample) countDeliveredFrom(originIndex int) (count int) {
	for index := range s.Groups {
		if group := &s.Groups[index]; group.State == pb.Fate_delivered && group.OriginIndex == originIndex {
			count += group.Count
		}
	}
	return count
}

// IsSameEntry reports whether two origins have one direction, port and selector, on whichever switches.
func IsSameEntry(left, right *pb.Origin) bool {
	return left.GetDirection() == right.GetDirection() && left.GetPort() == right.GetPort() && proto.Equal(left.GetSelector(), right.GetSelector())
}

// WasOpenAt reports whether origin provably watched its port at instant.
func WasOpenAt(origin *fact.Sampling, instant fact.Time) bool {
	watched := origin.Open
	if origin.OpenBy != nil {
		watched.Start = *origin.OpenBy
	}
	return watched.Start != fact.Always.Start && watched.Contains(fact.Interval{Start: instant, End: instant})
}

// HasFollowedDeliveries reports whether origin, which follows deliveries, had some and has reported no missed reply.
func (p *Prover) HasFollowedDeliveries(origin *fact.Sampling) bool {
	index := slices.Index(p.Evidence.Origins, origin.Origin)
	return origin.Final.GetDeliveryCount() > 0 && !origin.Final.GetHasMissedReplies() && !slices.ContainsFunc(origin.Hop.Epochs, func(epoch *fact.Epoch) bool {
		return fact.FindSampler(epoch.GetWatermark().GetSamplers(), index).GetHasMissedReplies()
	})
}

// isUnusedPrediction reports whether the origin with originIndex is predicted, and nothing shows a packet at its port.
// A sampler that follows deliveries marks only after one. The marks of any other do not show a delivery.
func (p *Prover) isUnusedPrediction(originIndex int) bool {
	origin := p.Evidence.Origins[originIndex]
	if !origin.GetIsPredicted() || !p.Applies(fact.ReplyCoverage) {
		return false
	}
	sampling := p.GetSampling(originIndex)
	isFollower := origin.GetFollowsDeliveries()
	// Until it has matched, an origin gets one ID at a time. Its switch and the collector may both have forgotten that it had.
	if isFollower && p.Applies(fact.GrantsShowMatches) && slices.ContainsFunc(p.Evidence.GetGrants(), func(grant *pb.Grant) bool {
		return int(grant.GetOriginIndex()) == originIndex && grant.GetPacketIds().GetCount() > 1
	}) {
		return false
	}
	// An epoch that ended without a report may have delivered a packet, and marked its reply.
	if sampling.LacksFinalWatermark && len(sampling.Hop.Epochs) > 1 && slices.ContainsFunc(p.Evidence.GetEvents(), func(event *pb.Event) bool {
		return event.GetKind() == pb.EventKind_leave && event.GetPeer() == origin.GetSwitchId()
	}) {
		return false
	}
	return (!isFollower || sampling.MatchedCount == 0) && sampling.Final.GetDeliveryCount() == 0 && !slices.ContainsFunc(p.Evidence.GetTrails(), func(records *pb.Trail) bool {
		return isFollower && int(fact.FindGrant(p.Evidence.GetGrants(), packetset.Set(records.GetPacketIds()).First()).GetOriginIndex()) == originIndex ||
			slices.ContainsFunc(records.GetSteps(), func(step *pb.Step) bool {
				return p.GetEpoch(step).Hop == sampling.Hop && IsDelivery(p.GetEvent(step)) && p.GetEvent(step).GetPeer() == origin.GetPort()
			})
	})
}

// hasReplyOrigin reports whether the analysis has, or will have, a sample of replies.
func (p *Prover) hasReplyOrigin() bool {
	for index, origin := range p.Evidence.GetOrigins() {
		if origin.GetDirection() == pb.Direction_reply && !p.isUnusedPrediction(index) {
			return true
		}
	}
	return false
}

// LeavesOutcomeToForward reports whether replies were watched for and did not come, or cannot be marked: by their first
// hops, or because the cap has no ID for them.
func (a *Analysis) LeavesOutcomeToForward(replies *Sample) bool {
	switch question := (&directionQuestion{a, replies}); {
	case replies.MarkedCount > 0:
		return false
	case a.Evidence.GetPacketCap() < 2 || replies.HasNoTraffic:
		return true
	case !a.Applies(fact.ReplyCoverage):
		return a.isIdleSinceRestart(replies) || replies.Missing.HasCause(fact.CannotMark) ||
			replies.Missing.Premise == requestsAnswerable.name || replies.Missing.Premise == connectionsWatched.name
	case replies.Missing.HasCause(fact.CannotMark):
		return replies.MatchedCount == 0 && !slices.ContainsFunc(replies.Origins, func(origin fact.Sampling) bool {
			cannotMark := origin.Final.GetState() == pb.SamplerState_sampler_unsupported && !origin.Final.GetHasRefusedGrant()
			return !cannotMark && !question.hasWatchedDeliveries(&origin)
		})
	default:
		// An ID that the restart has left unaccounted for may have marked a reply.
		return len(replies.Groups) == 0 && a.isIdleSinceRestart(replies) && checkAllRepliesCovered(question).State == fact.Holds
	}
}

func (q *directionQuestion) hasWatchedDeliveries(origin *fact.Sampling) bool {
	counts, index := q.Evidence.GetReplyCoverage().GetWatchedDeliveryCounts(), slices.Index(q.Evidence.Origins, origin.Origin)
	return index < len(counts) && counts[index] > 0
}

// isIdleSinceRestart reports whether replies lack only the time of a restart of their first hop, which watched for them afterwards.
func (a *Analysis) isIdleSinceRestart(replies *Sample) bool {
	question := &directionQuestion{a, replies}
	return replies.MatchedCount == 0 && replies.Missing.Premise == originsUninterrupted.name && replies.Missing.HasCause(fact.Restarted) &&
		windowWatched.check(question).State == fact.Holds &&
		!slices.ContainsFunc(replies.Origins, func(origin fact.Sampling) bool { return origin.Final.GetWindowUsed() < int64(MinReplyWatchDuration) })
}

// explainForeignReplies gives group, whose marked IDs have no records, its cause if the evidence omits them as foreign.
func (a *Analysis) explainForeignReplies(group *Group) {
	if foreignIDs := packetset.Set(a.Evidence.GetReplyCoverage().GetForeignPacketIds()); group.Count > 0 && foreignIDs.Contains(group.PacketIDs.First()) {
		group.Missing.Result = failUncovered(a.GetHop(group.Missing.SwitchID), "the marks went to another flow with the same tuple, which is not shown")
	}
}
