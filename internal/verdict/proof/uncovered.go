package proof

import (
	"fmt"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UnreportedMatchesPrefix begins the detail of a cause that only a newer agent can remove.
const UnreportedMatchesPrefix = "its agent is too old to report which packets it could mark"

const uncoveredSuffix = " of the flow's packets could not be marked, and the flow counts do not show them delivered"

// IsUncoveredDetail reports whether detail is that of a sample which says too little about packets that could not be marked.
func IsUncoveredDetail(detail string) bool { return strings.HasSuffix(detail, uncoveredSuffix) }

// However small a sample is, no_loss leaves at most maxUncoveredShare of the flow uncovered.
const maxUncoveredShare = 0.1

// A packet is covered only if it could have been marked, or was counted at its delivery. All others may be lost.
var flowCovered = premise[directionQuestion]{"FlowCovered", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if !q.Applies(fact.CoveredPackets) || q.Evidence.GetProbe() {
		return fact.Result{}
	}
	matches := q.sumMatches(q.sample)
	uncoveredCount := min(max(0, matches.unmarkableCount-q.countVerifiedUnmarkable(q.sample)), q.countUnverified(q.sample, matches)) + matches.unwatchedCount
	totalCount := max(1, matches.periodCount+matches.unwatchedCount)
	share := min(1, uncoveredCount/totalCount)
	if isCovered(uncoveredCount, totalCount, q.sample.CountPackets(pb.Fate_delivered)) {
		return fact.Result{}
	}
	if cause := q.findPauseCause(q.sample); cause != nil && !matches.isUnreported {
		return fact.Result{State: fact.Fails, SwitchID: cause.SwitchID, Cause: cause}
	}
	detail := fmt.Sprintf("%.0f%%%s", max(1, 100*share), uncoveredSuffix)
	if matches.isUnreported {
		detail = fmt.Sprintf("%s, and the flow counts do not show %.0f%% of them delivered", UnreportedMatchesPrefix, max(1, 100*share))
	}
	hop := q.sample.findMarker().Hop
	return hop.Fail(&fact.Fact{Kind: fact.MarkingPaused, SwitchID: hop.GetSwitchId(), Valid: fact.Always, Detail: detail})
}}

// isCovered reports whether no_loss on markCount packets can leave out uncoveredCount of totalCount.
func isCovered(uncoveredCount, totalCount float64, markCount int) bool {
	share := uncoveredCount / max(1, totalCount)
	return mayBeMissed(share, markCount) && (share <= maxUncoveredShare || uncoveredCount < fact.MinCountedLoss)
}

// no_loss is a statement about a period.
var periodKnown = premise[directionQuestion]{"PeriodKnown", pb.InconclusiveReason_clock_uncertain, func(q *directionQuestion) fact.Result {
	if _, isKnown := NarrowToCovered(q.FindSampleInterval(q.sample)); isKnown || !q.Applies(fact.InferredPeriods) {
		return fact.Result{}
	}
	hop := q.sample.findMarker().Hop
	return hop.Fail(hop.FindCause(fact.Always, fact.Restarted, fact.Unreachable, fact.Overflowed))
}}

// A stalled first hop matches nothing, so silence proves no_traffic only with an agent that reports stalls.
var stallsReported = premise[directionQuestion]{"StallsReported", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	for _, origin := range q.sample.Origins {
		if q.Applies(fact.AllStalls) && q.sample.Direction == pb.Direction_forward && origin.WindowUsed > 0 && origin.Open.Start == fact.Always.Start {
			return origin.Hop.Fail(&fact.Fact{
				Kind: fact.MarkingPaused, SwitchID: origin.GetSwitchId(), Valid: fact.Always,
				Detail: "no packet matched, but an agent of protocol 1 does not report whether its switch stalled",
			})
		}
		// A status tells that the sampler has closed, and only a watermark tells of a stall before that.
		if epoch := origin.Hop.FindCurrentEpoch(); q.Applies(fact.AllStalls) && epoch != nil && origin.Open.EstimateDuration() > 0 {
			if result := q.CheckProcessed(epoch, fact.Interval{Start: origin.Open.End, End: origin.Open.End}); result.State != fact.Holds {
				return result
			}
		}
	}
	return fact.Result{}
}}

// matchSums is the packets that the samplers of one direction counted.
type matchSums struct {
	// periodCount matched in the period of the sample, and unmarkableCount of those had no chance to be marked.
	periodCount, unmarkableCount float64
	// countableCount is periodCount and the later packets, which the flow counts may include too.
	countableCount float64
	// unwatchedCount estimates those that entered in the period while their origin was not open.
	unwatchedCount float64
	// isUnreported is set if an agent did not count its unmarkable packets.
	isUnreported bool
}

func (a *Analysis) sumMatches(sample *Sample) (sums matchSums) {
	period, restarts := a.FindSampleInterval(sample), a.listExcludedRestarts(sample)
	for _, origin := range sample.Origins {
		for _, report := range origin.Reports {
			// An agent of protocol 1 can mark every packet while its window runs, which sampleRepresentative checks.
			if report.OpenTime != nil && (sample.End == nil || !origin.GetFollowsSample()) {
				sums.add(report, a.findReportMarks(sample, &origin, report), period, restarts)
			}
		}
		if sample.Direction == pb.Direction_forward && len(sample.Origins) > 1 && len(origin.Hop.Epochs) == 1 && !a.hasMigrated(sample) && origin.Open.EstimateDuration() > 0 {
			sums.unwatchedCount += origin.PacketRate * float64(period.EstimateDuration()-period.EstimateOverlap([]fact.Interval{origin.Open}))
		}
	}
	return sums
}

// add adds the packets of report, whose sample has its first and last marks at the ends of marked.
func (s *matchSums) add(report fact.SamplerReport, marked, period fact.Interval, restarts []fact.Interval) {
	// addPart returns the packets of counts, which matched in interval, that lie in the period.
	addPart := func(counts *pb.MatchCounts, interval fact.Interval, share float64) float64 {
		count := float64(counts.GetMatchedCount())
		// The verdict states that the sample does not cover a restart of its first or last hop, in which marking pauses.
		restartShare := float64(interval.EstimateOverlap(restarts)) / float64(max(1, interval.EstimateDuration()))
		s.periodCount += share * count
		s.unmarkableCount += max(0, float64(counts.GetUnmarkableCount())-(1-share+restartShare)*count)
		return share * count
	}
	open, during, after := report.GetOpenInterval(), report.GetSampleMatches(), report.GetTailMatches()
	// The packets before the first mark waited for a grant. They lie in the period if another origin had one.
	earlier, earlierCount := open, report.GetMatchedCount()-min(report.GetMatchedCount(), during.GetMatchedCount()+after.GetMatchedCount())
	if after != nil && marked != fact.Always {
		earlier.End, open.Start = marked.Start, marked.End
	}
	// The period begins after the first mark if packets were replaced.
	duringShare := 1.0
	if marked.Start.Precedes(period.Start) && marked.EstimateDuration() > 0 {
		duringShare = estimateShareInPeriod(marked, period)
	}
	s.isUnreported = s.isUnreported || (after == nil && earlierCount > 0)
	s.countableCount += addPart(&pb.MatchCounts{MatchedCount: earlierCount, UnmarkableCount: earlierCount}, earlier, estimateShareInPeriod(earlier, period)) +
		addPart(during, marked, duringShare) + float64(after.GetMatchedCount())
	addPart(after, open, estimateShareInPeriod(open, period))
}

// estimateShareInPeriod returns 1 if interval has an unknown end.
func estimateShareInPeriod(interval, period fact.Interval) float64 {
	_, hasStart := interval.Start.Estimate()
	if _, hasEnd := interval.End.Estimate(); !hasStart || !hasEnd {
		return 1
	}
	return float64(interval.EstimateOverlap([]fact.Interval{period})) / float64(max(1, interval.EstimateDuration()))
}

// findReportMarks returns the times of the first and the last mark that the sampler of report made for sample, or Always.
// It includes replaced packets, as the sampler's counts do.
func (a *Analysis) findReportMarks(sample *Sample, origin *fact.Sampling, report fact.SamplerReport) fact.Interval {
	var own Sample
	for _, group := range sample.Groups {
		grant := fact.FindGrant(a.Evidence.GetGrants(), group.PacketIDs.First())
		if a.Evidence.Origins[group.OriginIndex] == origin.Origin && grant.GetEpoch() == report.Epoch.GetEpoch() {
			own.Groups = append(own.Groups, Group{PacketIDs: group.PacketIDs, Steps: group.Steps})
		}
	}
	return a.findMarkedInterval(&own)
}

// countUnverified returns how many packets of matches the flow counts do not show delivered.
func (a *Analysis) countUnverified(sample *Sample, matches matchSums) float64 {
	counts, uncertainCount := a.sumBalances(sample)
	doubtfulCount := float64(counts.GetMissingCount() + uncertainCount)
	if sample.Origins[0].GetFilter() != nil && (counts.GetCoverage() != pb.CountCoverage_counts_complete || a.hasWildcard()) {
		// The counters include the packets that fail the filter, so their totals do not show which others they omit.
		return matches.countableCount
	}
	if sample.End != nil {
		// The counts include packets from after the period.
		return matches.countableCount
	}
	// The counts between the marks are exact, and need no reading of the later packets.
	anchoredCount, anchoredUncertainCount := a.sumAnchoredCounts(sample)
	return min(max(0, matches.countableCount-float64(counts.GetEnteredCount()))+doubtfulCount,
		max(0, matches.periodCount-float64(anchoredCount))+float64(counts.GetMissingCount()+anchoredUncertainCount))
}

// countVerifiedUnmarkable returns how many of the unmarkable packets of sample lie between two marks of their connection, where
// the counts show them delivered. It is 0 unless one sampler has made the whole sample, and has closed.
func (a *Analysis) countVerifiedUnmarkable(sample *Sample) float64 {
	if len(sample.Origins) != 1 || len(sample.Origins[0].Reports) != 1 || sample.End != nil || (sample.Direction == pb.Direction_reply && a.hasChangedReplies()) {
		return 0
	}
	report := sample.Origins[0].Reports[0]
	enclosed := report.GetEnclosedMatches()
	if enclosed == nil || report.CloseTime == nil || !a.FindSampleInterval(sample).Start.Precedes(a.findReportMarks(sample, &sample.Origins[0], report).Start) {
		return 0
	}
	counts, _ := a.sumBalances(sample)
	anchoredCount, uncertainCount := a.sumAnchoredCounts(sample)
	unanchoredCount := max(0, float64(enclosed.GetMatchedCount())-float64(anchoredCount))
	return max(0, float64(enclosed.GetUnmarkableCount())-unanchoredCount-float64(counts.GetMissingCount()+uncertainCount))
}

// estimateUnverifiedPause returns the part of estimatePausedShare that countVerifiedUnmarkable leaves.
func (a *Analysis) estimateUnverifiedPause(sample *Sample) float64 {
	pausedShare, verifiedCount := a.estimatePausedShare(sample), a.countVerifiedUnmarkable(sample)
	if verifiedCount == 0 {
		return pausedShare
	}
	return pausedShare * (1 - verifiedCount/max(verifiedCount, a.sumMatches(sample).unmarkableCount))
}
