package proof

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MinSampleCount is the number of packets in which a site that takes 10% shows with 99.9% probability.
const MinSampleCount = 66

const (
	// no_loss must not hide a loss that a uniform sample misses with less than minMissProbability.
	minMissProbability = 1e-4
	// Shares of the flow are estimated from times, so they must satisfy a bound that is estimateMargin times as high.
	// That allows for an underestimate of a quarter.
	estimateMargin = 10
)

// mayBeMissed reports whether sampleCount uniform marks could miss the estimated lossShare of a flow.
func mayBeMissed(lossShare float64, sampleCount int) bool {
	return math.Pow(1-min(1, lossShare), float64(sampleCount)) >= estimateMargin*minMissProbability
}

// Marking pauses while a hop restarts, stalls or arms, and while grants are late. The sample says nothing about those
// times, so either they are too short to hide much, or the counts bound what was lost in them.
var sampleRepresentative = premise[directionQuestion]{"SampleRepresentative", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if !q.Applies(fact.SampleDescribed) {
		return fact.Result{State: fact.NotRecorded}
	}
	if q.isRepresentative(q.sample) {
		if !q.Evidence.GetProbe() && !mayBeMissed(q.estimateUnwatchedShare(q.sample), q.sample.CountPackets(pb.Fate_delivered)) {
			return q.sample.findMarker().Hop.Fail(nil)
		}
		return q.checkGatewaysSampled()
	}
	if cause := q.findPauseCause(q.sample); cause != nil {
		return fact.Result{State: fact.Fails, SwitchID: cause.SwitchID, Cause: cause}
	}
	if group, _ := q.findUndatedStart(q.sample); group != nil && q.Applies(fact.InferredPeriods) && q.sample.findMarker().LacksFinalWatermark {
		// Without the first hop's report, a flow that is slower than the rate limit only seems to have paused.
		if result := q.explainUndatedMarks(group); result.State != fact.Holds {
			return result
		}
	}
	hop := q.sample.findMarker().Hop
	return hop.Fail(&fact.Fact{
		Kind: fact.MarkingPaused, SwitchID: hop.GetSwitchId(), Valid: fact.Always,
		Detail: fmt.Sprintf("no packet could be marked for %.0f%% of its period, and the flow counts do not cover that", 100*q.estimatePausedShare(q.sample)),
	})
}}

func (a *Analysis) isRepresentative(sample *Sample) bool {
	return a.isRepresentativeWithPause(sample, a.estimateUnverifiedPause(sample))
}

// isRepresentativeWithPause reports whether sample stands for the flow if pausedShare of the flow could not be marked.
func (a *Analysis) isRepresentativeWithPause(sample *Sample, pausedShare float64) bool {
	return a.Evidence.GetProbe() || a.SumCounts(sample).GetCoverage() == pb.CountCoverage_counts_complete ||
		mayBeMissed(min(pausedShare, a.boundLossShare(sample)), sample.CountPackets(pb.Fate_delivered))
}

// The time of an only mark must be known within maxUndatedDuration, the shortest stall that an agent reports.
const maxUndatedDuration = int64(time.Second)

// Without the first hop's times, a stall further on can hide a pause: the sample seems to begin when the stall ends.
var sampleDated = premise[directionQuestion]{"SampleDated", pb.InconclusiveReason_records_incomplete, func(q *directionQuestion) fact.Result {
	if q.mayPrecedePeriod(q.sample) {
		return q.explainUndatedMarks(&q.sample.Groups[slices.IndexFunc(q.sample.Groups, func(group Group) bool { return group.State == pb.Fate_delivered })])
	}
	group, start := q.findUndatedStart(q.sample)
	if group == nil || !q.Applies(fact.SampleDescribed) {
		return fact.Result{}
	}
	if q.sample.CountPackets(pb.Fate_delivered) == 1 {
		// One mark shows no pause, but its period may lie in a stall that began after its sampler closed.
		if q.Applies(fact.InferredPeriods) && q.FindLongestInterval(q.sample).EstimateDuration() > maxUndatedDuration {
			return q.explainUndatedMarks(group)
		}
		return fact.Result{}
	}
	longest := *q.sample
	longest.earlierStart = &start
	// If no hop dates the last mark, the period has no known length, and marking may have paused for most of it.
	_, hasEnd := q.FindSampleInterval(q.sample).End.Estimate()
	if hasEnd && q.isRepresentative(&longest) || q.isRepresentativeWithPause(&longest, 1) {
		return fact.Result{}
	}
	return q.explainUndatedMarks(group)
}}

// explainUndatedMarks returns why the first hop has not dated the marks of group.
func (q *directionQuestion) explainUndatedMarks(group *Group) fact.Result {
	hop := q.GetHop(q.Evidence.Origins[group.OriginIndex].GetSwitchId())
	if cause := hop.FindCause(fact.Always, fact.Overflowed, fact.Restarted); cause != nil {
		return hop.Fail(cause)
	}
	return q.ExplainMissingRecord(hop, q.FindMarkInterval(group.Steps).Start, true)
}

// If competing traces took most marks of a small sample, the counts must exclude each loss that the full sample would
// not have missed.
var thinSampleCounted = premise[directionQuestion]{"ThinSampleCounted", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	offeredCount := q.sample.MarkedCount
	for _, origin := range q.sample.Origins {
		offeredCount += int(origin.DisplacedCount)
	}
	fullCount := min(offeredCount, int(q.Evidence.GetPacketCap()))
	if q.sample.IsThinned() && q.sample.CountPackets(pb.Fate_delivered) < min(MinSampleCount, (fullCount+1)/2) &&
		!mayBeMissed(q.boundLossShare(q.sample), fullCount) {
		return q.sample.Origins[0].Hop.Fail(nil)
	}
	return fact.Result{}
}}

// A sample is starved if it has under one in starvedDivisor of the marks that it could have had, and under half of MinSampleCount.
const starvedDivisor = 8

// The few marks that discovery packets or the other direction have left do not stand for a flow that had packets for more.
var sampleNotStarved = premise[directionQuestion]{"SampleNotStarved", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	deliveredCount, possibleCount, marker := q.sample.CountPackets(pb.Fate_delivered), q.sample.MarkedCount, q.sample.findMarker()
	if q.sample.Direction == pb.Direction_reply && marker.Final.GetState() == pb.SamplerState_sampler_cap_reached &&
		2*q.sample.findOpenInterval().EstimateDuration() < q.findMarkedInterval(&q.Samples[0]).EstimateDuration() {
		possibleCount = int(q.Evidence.GetPacketCap())
	}
	if !q.Applies(fact.CoveredPackets) || deliveredCount >= min(MinSampleCount/2, possibleCount/starvedDivisor) {
		return fact.Result{}
	}
	return marker.Hop.Fail(&fact.Fact{
		Kind: fact.MarkingPaused, SwitchID: marker.GetSwitchId(), Valid: fact.Always,
		Detail: fmt.Sprintf("it has only %d of %d marks, because it began late", deliveredCount, possibleCount),
	})
}}

// IsThinned reports whether competing traces took marks that the sample did not make up for.
func (s *Sample) IsThinned() bool {
	return !s.IsCapUsed && slices.ContainsFunc(s.Origins, func(origin fact.Sampling) bool {
		return origin.DisplacedCount > 0 && origin.Final.GetState() != pb.SamplerState_sampler_cap_reached
	})
}

// findMarker returns the origin that made most marks of s.
func (s *Sample) findMarker() *fact.Sampling {
	marker := &s.Origins[0]
	for index := range s.Origins {
		if s.Origins[index].Final.GetMarkedCount() > marker.Final.GetMarkedCount() {
			marker = &s.Origins[index]
		}
	}
	return marker
}

// estimateUnwatchedShare returns the share of a wildcard's replies whose origin may be unknown, because no delivery of
// their requests was reported.
func (a *Analysis) estimateUnwatchedShare(sample *Sample) float64 {
	if sample.Direction == pb.Direction_forward || !a.hasWildcard() {
		return 0
	}
	unprovenCount := a.Samples[0].CountPackets(pb.Fate_unproven)
	return float64(unprovenCount) / float64(max(1, unprovenCount+a.Samples[0].CountPackets(pb.Fate_delivered)))
}

// hasWildcard reports whether the flow has several connections. Behind a source NAT, each echo identifier is one.
func (a *Analysis) hasWildcard() bool {
	var echoIdentifier uint32
	for _, origin := range a.Evidence.Origins {
		if own := origin.GetEchoIdentifier(); own != 0 {
			if echoIdentifier != 0 && echoIdentifier != own {
				return true
			}
			echoIdentifier = own
		}
	}
	return HasWildcard(a.Evidence.Origins[0].GetSelector())
}

// hasMigrated reports whether a NIC left its switch during sample. Nothing counts its packets until the new switch marks one.
func (a *Analysis) hasMigrated(sample *Sample) bool {
	return slices.ContainsFunc(sample.Origins, func(origin fact.Sampling) bool { return origin.LacksPort() && origin.MatchedCount > 0 })
}

// hasChangedReplies reports whether the replies may have changed their tuple or their first hop, as when the forward
// flow takes another NAT. Nothing watches them from then until after the next marked delivery.
func (a *Analysis) hasChangedReplies() bool {
	forward := &a.Samples[0]
	// Replies to packets from the NIC's earlier switch may still be under way.
	if slices.ContainsFunc(forward.Origins, func(origin fact.Sampling) bool { return origin.LacksPort() }) {
		return true
	}
	type exit struct {
		hop       *fact.Hop
		flowIndex uint32
	}
	exits, entries := map[exit]bool{}, map[uint32]bool{}
	for _, group := range forward.Groups {
		if group.Steps == nil {
			continue
		}
		first, last := group.Steps[0], group.Steps[len(group.Steps)-1]
		if event := a.GetEvent(last); !IsDelivery(event) || event.GetFragmentOffset() != 0 {
			continue
		}
		if last.GetFlowsDiffer() && !a.hasWildcard() {
			return true
		}
		exits[exit{a.GetEpoch(last).Hop, last.GetFlowIndex()}], entries[first.GetFlowIndex()] = true, true
	}
	return len(exits) > 1 && (!a.hasWildcard() || len(exits) > len(entries))
}
