package proof

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Counts cover a sample if they include all but one in uncountedDivisor of the packets that matched.
const uncountedDivisor = 100

// MinSampleCount is the number of packets in which a site that takes 10% shows with 99.9% probability.
const MinSampleCount = 66

// Loss in the first and the last interval between marks may be put down to overtaking. With minCountedMarkCount marks,
// those are about an eighth of the flow.
const minCountedMarkCount = 16

// directionQuestion asks whether a direction lost nothing.
type directionQuestion struct {
	*Analysis
	sample *Sample
}

// concludeDirection sets the result of sample. That of the forward direction must be set before that of the replies.
func (a *Analysis) concludeDirection(sample *Sample) {
	claim := noLoss
	if sample.MatchedCount == 0 {
		claim = noTraffic
	}
	sample.Missing = findMissing(claim, &directionQuestion{a, sample}, a.noteUnrecorded)
	sample.HasNoTraffic = sample.MatchedCount == 0 && sample.Missing.Premise == ""
}

// checkOrigins returns the first result of check that does not hold. It leaves out an origin whose NIC has moved to a
// later one.
func (q *directionQuestion) checkOrigins(check func(*fact.Sampling) fact.Result) fact.Result {
	origins := q.sample.Origins
	for index := range origins {
		origin := &origins[index]
		if origin.LacksPort() && slices.ContainsFunc(origins[index+1:], func(later fact.Sampling) bool { return later.GetPort() == origin.GetPort() }) {
			continue
		}
		if result := check(origin); result.State != fact.Holds {
			return result
		}
	}
	return fact.Result{}
}

// checkWatched checks that origin watched the flow for as long as the trace sampled it. Replies are watched until
// the forward sample is complete.
func (q *directionQuestion) checkWatched(origin *fact.Sampling) fact.Result {
	if q.sample.Direction == pb.Direction_reply && origin.HasOpened() && origin.Final.GetState() == pb.SamplerState_sampler_stopped &&
		checkSamplingComplete(&directionQuestion{q.Analysis, &q.Samples[0]}).State == fact.Holds {
		return fact.Result{}
	}
	return q.CheckSampling(origin)
}

// This includes idsAccounted, because an ID that may have been used is an unproven group.
var everyPacketDelivered = premise[directionQuestion]{"EveryPacketDelivered", pb.InconclusiveReason_records_incomplete, func(q *directionQuestion) fact.Result {
	if q.sample.CountPackets(pb.Fate_lost)+q.sample.CountPackets(pb.Fate_unproven) > 0 {
		return fact.Result{State: fact.Fails}
	}
	return fact.Result{}
}}

var samplingComplete = premise[directionQuestion]{"SamplingComplete", pb.InconclusiveReason_sample_incomplete, checkSamplingComplete}

// checkSamplingComplete checks that every origin at which the flow can enter ran to its window or to the cap.
func checkSamplingComplete(q *directionQuestion) fact.Result {
	return q.checkOrigins(func(origin *fact.Sampling) fact.Result {
		hasMarked := slices.ContainsFunc(q.sample.Groups, func(group Group) bool {
			return !group.MayBeUnused && q.Evidence.Origins[group.OriginIndex] == origin.Origin
		})
		// One connection enters at one origin, so a gateway that never saw it is of no concern if another did.
		isElsewhere := q.sample.Direction == pb.Direction_forward && !hasMarked && origin.MatchedCount == 0 && q.sample.MarkedCount > 0 &&
			!HasWildcard(origin.GetSelector()) && !slices.ContainsFunc(q.sample.Origins, func(other fact.Sampling) bool { return other.LacksPort() })
		if isElsewhere || (q.sample.IsCapUsed && (hasMarked || origin.HasOpened())) {
			return fact.Result{}
		}
		return q.checkWatched(origin)
	})
}

// HasWildcard reports whether selector matches more than one tuple.
func HasWildcard(selector *pb.Flow) bool {
	parsed, err := flow.SelectorFromProto(selector)
	return err != nil || !parsed.IsExact()
}

var originsNotStalled = premise[directionQuestion]{"OriginsNotStalled", pb.InconclusiveReason_hop_stalled, func(q *directionQuestion) fact.Result {
	return q.checkOrigins(q.CheckNotStalled)
}}

var sampleNotEmpty = premise[directionQuestion]{"SampleNotEmpty", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if q.sample.CountPackets(pb.Fate_delivered) == 0 {
		return q.sample.Origins[0].Hop.Fail(q.FindOutage(fact.Always))
	}
	return fact.Result{}
}}

var noCountedLoss = premise[directionQuestion]{"NoCountedLoss", pb.InconclusiveReason_records_incomplete, func(q *directionQuestion) fact.Result {
	return q.CheckNoCountedLoss(q.sample.Direction)
}}

// Marking pauses while a hop is stalled, so the marks fit into its queue and only unmarked packets overflow it.
var pathNotStalled = premise[directionQuestion]{"PathNotStalled", pb.InconclusiveReason_hop_stalled, func(q *directionQuestion) fact.Result {
	if q.Evidence.GetMaxLinkLatency() < fact.MaxStallDuration || q.SumCounts(q.sample).GetCoverage() == pb.CountCoverage_counts_complete {
		return fact.Result{}
	}
	for _, group := range q.sample.Groups {
		for index := 1; index < len(group.Steps); index++ {
			epoch, leave, arrive := q.GetEpoch(group.Steps[index]), q.GetInterval(group.Steps[index-1]), q.GetInterval(group.Steps[index])
			bound, watermark := q.Evidence.GetTransitBound(), epoch.GetWatermark()
			hasWaited := leave.Start.Add(bound).Precedes(arrive.Start) || leave.End.Add(bound).Precedes(arrive.End)
			if hasWaited && watermark.GetReceiveDropCount() > 0 && leave.Start.Precedes(epoch.NewTime(watermark.GetLastReceiveDropTime())) &&
				epoch.Hop.FindLinkFact(fact.SlowLink, q.GetEpoch(group.Steps[index-1]).GetSwitchId()) == nil {
				return epoch.Hop.Fail(nil)
			}
		}
	}
	return fact.Result{}
}}

// Marking pauses while a hop restarts or stalls, so only counts can show what the flow lost meanwhile. The restart of a
// first or last hop ends the counts themselves, and the verdict leaves that time out.
var pathUninterrupted = premise[directionQuestion]{"PathUninterrupted", pb.InconclusiveReason_hop_restarted, func(q *directionQuestion) fact.Result {
	counts := q.SumCounts(q.sample)
	uncountedCount := q.sample.MatchedCount - min(q.sample.MatchedCount, counts.GetEnteredCount())
	if len(q.Evidence.GetBalances()) == 0 || counts.GetCoverage() == pb.CountCoverage_counts_complete ||
		uncountedCount < max(fact.MinCountedLoss, q.sample.MatchedCount/uncountedDivisor) {
		return fact.Result{}
	}
	sampled := q.FindSampleInterval(q.sample)
	for _, group := range q.sample.Groups {
		for _, step := range group.Steps {
			hop := q.GetEpoch(step).Hop
			cause := hop.FindCause(sampled, fact.Stalled)
			if cause == nil && hop != q.GetEpoch(group.Steps[0]).Hop && hop != q.GetEpoch(group.Steps[len(group.Steps)-1]).Hop {
				cause = hop.FindCause(sampled, fact.Restarted)
			}
			if cause != nil && group.State == pb.Fate_delivered && sampled.Start.Precedes(cause.Valid.End) {
				return hop.Fail(cause)
			}
		}
	}
	return fact.Result{}
}}

// If competing traces took most marks of a small sample, the counts must stand in for them. They begin with the first
// mark, which may have come late.
var thinSampleCounted = premise[directionQuestion]{"ThinSampleCounted", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	offeredCount := q.sample.MarkedCount
	for _, origin := range q.sample.Origins {
		offeredCount += int(origin.DisplacedCount)
	}
	minCount := min(MinSampleCount, (min(offeredCount, int(q.Evidence.GetPacketCap()))+1)/2)
	// The counts of a sparse flow are partial for its last few packets alone. With very few marks, those are most of it.
	counts := q.sumBalances(q.sample)
	isCounted := (q.sample.CountPackets(pb.Fate_delivered) >= minCountedMarkCount && 10*counts.GetEnteredCount() >= 9*q.sample.MatchedCount) ||
		(counts.GetCoverage() == pb.CountCoverage_counts_complete && 2*counts.GetEnteredCount() >= q.sample.MatchedCount)
	if q.sample.IsThinned() && q.sample.CountPackets(pb.Fate_delivered) < minCount && !isCounted {
		return q.sample.Origins[0].Hop.Fail(nil)
	}
	return fact.Result{}
}}

// The origin of the replies is added when the last hop reports a delivery. Without it, they have no direction to speak for them.
var repliesWatched = premise[directionQuestion]{"RepliesWatched", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if q.IsReleasedFormat() || !q.Evidence.GetTraceReplies() || q.Evidence.GetPacketCap() < 2 ||
		slices.ContainsFunc(q.Evidence.GetOrigins(), func(origin *pb.Origin) bool { return origin.GetDirection() == pb.Direction_reply }) {
		return fact.Result{}
	}
	for _, group := range q.sample.Groups {
		if group.State == pb.Fate_delivered {
			lastHop := q.GetEpoch(group.Steps[len(group.Steps)-1]).Hop
			return lastHop.Fail(cmp.Or(lastHop.FindCause(fact.Always, fact.Unreachable), q.FindOutage(fact.Always)))
		}
	}
	return fact.Result{}
}}

// IsThinned reports whether competing traces took marks that the sample did not make up for.
func (s *Sample) IsThinned() bool {
	return !s.IsCapUsed && slices.ContainsFunc(s.Origins, func(origin fact.Sampling) bool {
		return origin.DisplacedCount > 0 && origin.Final.GetState() != pb.SamplerState_sampler_cap_reached
	})
}

func (a *Analysis) sumBalances(sample *Sample) *pb.FlowCounts {
	counts := &pb.FlowCounts{}
	for _, balance := range a.Evidence.GetBalances() {
		if balance.GetDirection() == sample.Direction && balance.GetScope() == pb.CountScope_path_scope {
			AddBalance(counts, balance)
		}
	}
	return counts
}

// SumCounts returns the flow counts of sample from its first hops to its last.
func (a *Analysis) SumCounts(sample *Sample) *pb.FlowCounts {
	counts := a.sumBalances(sample)
	// After a migration, nothing counts the packets until the NIC's new switch marks one.
	hasMigrated := slices.ContainsFunc(sample.Origins, func(origin fact.Sampling) bool { return origin.LacksPort() && origin.MatchedCount > 0 })
	if counts.Coverage == pb.CountCoverage_counts_complete && (hasMigrated || a.OmitsConnections(sample)) {
		counts.Coverage = pb.CountCoverage_counts_partial
	}
	return counts
}

// OmitsConnections reports whether connections of sample were never marked, and so have no counters.
func (a *Analysis) OmitsConnections(sample *Sample) bool {
	// The replies of a connection are watched only from its first marked delivery on.
	return slices.ContainsFunc(a.Samples[0].Origins, func(origin fact.Sampling) bool { return HasWildcard(origin.GetSelector()) }) &&
		(sample.Direction == pb.Direction_reply || a.sumBalances(sample).GetEnteredCount() < sample.MatchedCount-sample.MatchedCount/uncountedDivisor)
}

// AddBalance adds balance to counts.
func AddBalance(counts *pb.FlowCounts, balance *pb.CountBalance) {
	if counts.Coverage == pb.CountCoverage_counts_absent {
		counts.Coverage = pb.CountCoverage_counts_complete
	}
	if balance.GetIsPartial() {
		counts.Coverage = pb.CountCoverage_counts_partial
	}
	counts.EnteredCount += balance.GetEnteredCount()
	counts.MissingCount += balance.GetMissingCount()
}

var originsUninterrupted = premise[directionQuestion]{"OriginsUninterrupted", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	// Even an origin whose NIC has moved since may have missed packets in a stall.
	for _, origin := range q.sample.Origins {
		if stall := origin.Hop.FindCause(origin.Open, fact.Stalled); stall != nil {
			return origin.Hop.Fail(stall)
		}
	}
	return q.checkOrigins(q.CheckUninterrupted)
}}

var windowWatched = premise[directionQuestion]{"WindowWatched", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	return q.checkOrigins(func(origin *fact.Sampling) fact.Result {
		if origin.Final.GetState() == pb.SamplerState_sampler_cap_reached {
			// Other origins used the cap before the window ended.
			return origin.Hop.Fail(nil)
		}
		return q.checkWatched(origin)
	})
}}

// The first hop of the replies opens only after a delivery, so it has missed the reply to that packet.
var requestsAnswerable = premise[directionQuestion]{"RequestsAnswerable", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if q.sample.Direction == pb.Direction_forward {
		return fact.Result{}
	}
	for _, group := range q.Samples[0].Groups {
		if group.State == pb.Fate_delivered && slices.ContainsFunc(q.sample.Origins, func(origin fact.Sampling) bool {
			return origin.Open.Start == fact.Always.Start || origin.Open.Start.Precedes(q.GetInterval(group.Steps[len(group.Steps)-1]).End)
		}) {
			return fact.Result{}
		}
	}
	return q.sample.Origins[0].Hop.Fail(nil)
}}
