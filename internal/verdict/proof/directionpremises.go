package proof

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MinReplyWatchDuration is for how long the first hop of the replies must watch for them.
const MinReplyWatchDuration = time.Second

// ResumedMarkingDetail is the detail of the cause of a sample that resumed after an early end.
const ResumedMarkingDetail = "marking had stopped for a loss whose proof was then withdrawn"

// windowTolerance is by how much the windows of a NIC's switches may fall short of the trace's in sum.
const windowTolerance = int64(100 * time.Millisecond)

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
		if origin.LacksPort() && slices.ContainsFunc(origins[index+1:], func(later fact.Sampling) bool { return q.isSameEntry(later.Origin, origin.Origin) }) {
			continue
		}
		if result := check(origin); result.State != fact.Holds {
			return result
		}
	}
	return fact.Result{}
}

// isSameEntry reports whether one of two origins can take over from the other when their NIC moves. The tuple of replies
// may change with their switch.
func (a *Analysis) isSameEntry(left, right *pb.Origin) bool {
	if !a.Applies(fact.Migrations) || left.GetDirection() == pb.Direction_reply {
		return left.GetPort() == right.GetPort()
	}
	return IsSameEntry(left, right)
}

// checkWatched checks that origin watched the flow for as long as the trace sampled it. Replies are watched until
// the forward sample is complete.
func (q *directionQuestion) checkWatched(origin *fact.Sampling) fact.Result {
	if q.sample.Direction == pb.Direction_reply && origin.HasOpened() && origin.Final.GetState() == pb.SamplerState_sampler_stopped &&
		checkSamplingComplete(&directionQuestion{q.Analysis, &q.Samples[0]}).State == fact.Holds {
		return fact.Result{}
	}
	if q.sample.Direction == pb.Direction_reply && origin.LacksPort() && q.Applies(fact.Migrations) {
		// Deliveries locate this port, so the inventory is not the cause.
		return failUncovered(origin.Hop, "the destination's port left the switch, and no packet reached it elsewhere")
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
	if q.Evidence.GetHasResumedMarking() {
		// A reboot may have destroyed every record of the origins that were stopped, and of the loss.
		hop := q.sample.Origins[0].Hop
		return hop.Fail(&fact.Fact{Kind: fact.MarkingPaused, SwitchID: hop.GetSwitchId(), Valid: fact.Always, Detail: ResumedMarkingDetail})
	}
	return q.checkOrigins(func(origin *fact.Sampling) fact.Result {
		hasMarked := slices.ContainsFunc(q.sample.Groups, func(group Group) bool {
			return !group.MayBeUnused && q.Evidence.Origins[group.OriginIndex] == origin.Origin
		})
		// One connection enters at one origin, so a gateway that never saw it is of no concern if another did.
		isElsewhere := q.sample.Direction == pb.Direction_forward && !hasMarked && origin.MatchedCount == 0 && q.sample.MarkedCount > 0 &&
			!HasWildcard(origin.GetSelector()) && !slices.ContainsFunc(q.sample.Origins, func(other fact.Sampling) bool { return other.LacksPort() })
		if (isElsewhere && q.hasMarksUntilEnd()) || q.hasOutlastedSiblings(origin) || (q.hasUsedItsShare() && (hasMarked || origin.HasOpened())) {
			return fact.Result{}
		}
		return q.checkWatched(origin)
	})
}

// hasUsedItsShare reports whether the cap was used. Replies leave a third of it to the forward samplers, unless all of those were stopped.
func (q *directionQuestion) hasUsedItsShare() bool {
	isCutShort := q.Applies(fact.ForwardShare) && q.sample.Direction == pb.Direction_forward && q.sample.MarkedCount < int(q.Evidence.GetPacketCap()/3) &&
		!slices.ContainsFunc(q.sample.Origins, func(origin fact.Sampling) bool { return origin.Final.GetState() != pb.SamplerState_sampler_stopped })
	return q.sample.IsCapUsed && !isCutShort
}

// hasMarksUntilEnd reports whether the time after the last mark is too short to hide a move of the flow to another origin.
func (q *directionQuestion) hasMarksUntilEnd() bool {
	period := q.FindSampleInterval(q.sample)
	tail := fact.Interval{Start: q.findMarkedInterval(q.sample).End, End: period.End}
	return !q.Applies(fact.Migrations) || mayBeMissed(float64(tail.EstimateDuration())/float64(max(1, period.EstimateDuration())), q.sample.CountPackets(pb.Fate_delivered))
}

// hasOutlastedSiblings reports whether origin matched nothing, and was stopped only after the other first hops had used
// their IDs. The one that it held keeps the cap from being used.
func (q *directionQuestion) hasOutlastedSiblings(origin *fact.Sampling) bool {
	return q.Applies(fact.GatewaysTogether) && q.sample.Direction == pb.Direction_forward && q.sample.MarkedCount > 0 && origin.MatchedCount == 0 &&
		origin.HasOpened() && origin.Final.GetState() == pb.SamplerState_sampler_stopped && len(origin.Hop.Epochs) == 1 &&
		!origin.Open.End.Precedes(q.findMarkedInterval(q.sample).End) && !slices.ContainsFunc(q.sample.Origins, func(other fact.Sampling) bool {
		return other.MatchedCount > 0 && other.Final.GetState() != pb.SamplerState_sampler_cap_reached
	})
}

// HasWildcard reports whether selector matches more than one tuple.
func HasWildcard(selector *pb.Flow) bool {
	parsed, err := flow.SelectorFromProto(selector)
	return err != nil || !parsed.IsExact()
}

var originsNotStalled = premise[directionQuestion]{"OriginsNotStalled", pb.InconclusiveReason_records_incomplete, func(q *directionQuestion) fact.Result {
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

// The origin of the replies is added when the last hop reports a delivery. Without it, they have no direction to speak for them.
var repliesWatched = premise[directionQuestion]{"RepliesWatched", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if q.sample.Direction == pb.Direction_reply {
		return checkAllRepliesCovered(q)
	}
	if !q.Applies(fact.OriginsWatched) || !q.Evidence.GetTraceReplies() || q.Evidence.GetPacketCap() < 2 || q.hasReplyOrigin() {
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

// Even an origin whose NIC has moved since may have missed packets.
var originsUninterrupted = premise[directionQuestion]{"OriginsUninterrupted", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	for index := range q.sample.Origins {
		origin := &q.sample.Origins[index]
		if stall := origin.Hop.FindCause(origin.Open, fact.Stalled); stall != nil {
			return origin.Hop.Fail(stall)
		}
		if result := q.CheckUninterrupted(origin); result.State != fact.Holds {
			return result
		}
	}
	return fact.Result{}
}}

var windowWatched = premise[directionQuestion]{"WindowWatched", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	return q.checkOrigins(func(origin *fact.Sampling) fact.Result {
		if result := q.checkWatched(origin); result.State != fact.Holds || !q.Applies(fact.OriginsWatched) {
			return result
		}
		if q.sample.Direction == pb.Direction_reply {
			if origin.WindowUsed < int64(MinReplyWatchDuration) && origin.Open.EstimateDuration() < int64(MinReplyWatchDuration) {
				return origin.Hop.Fail(q.FindOutage(fact.Always))
			}
			return fact.Result{}
		}
		// The switches between which a NIC migrates share the window.
		var watchedDuration int64
		for _, other := range q.sample.Origins {
			if other.Origin == origin.Origin || (other.LacksPort() && q.isSameEntry(other.Origin, origin.Origin)) {
				watchedDuration += other.WindowUsed
			}
		}
		if watchedDuration < q.Evidence.GetWindow()-windowTolerance {
			return origin.Hop.Fail(q.FindOutage(fact.Always))
		}
		return fact.Result{}
	})
}}

// A first hop of the replies that opens only after a delivery has missed the reply to that packet. In format 3, each must
// have watched while another was delivered at its port. From format 4 on, connectionsWatched covers that.
var requestsAnswerable = premise[directionQuestion]{"RequestsAnswerable", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if q.sample.Direction == pb.Direction_forward || !q.Applies(fact.OriginsWatched) || q.Applies(fact.ReplyCoverage) {
		return fact.Result{}
	}
	return q.checkOrigins(func(origin *fact.Sampling) fact.Result {
		for _, group := range q.Samples[0].Groups {
			if group.State != pb.Fate_delivered {
				continue
			}
			last := group.Steps[len(group.Steps)-1]
			// Only the first and the last time of a step are known to be those of packets.
			if delivered := q.GetInterval(last); q.GetEpoch(last).Hop == origin.Hop && q.GetEvent(last).GetPeer() == origin.GetPort() &&
				(WasOpenAt(origin, delivered.Start) || WasOpenAt(origin, delivered.End)) {
				return fact.Result{}
			}
		}
		return origin.Hop.Fail(nil)
	})
}}

// Behind a source NAT, an origin watches the replies of only one connection of a wildcard.
var connectionsWatched = premise[directionQuestion]{"ConnectionsWatched", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	if q.Applies(fact.ReplyCoverage) {
		return checkAllRepliesCovered(q)
	}
	for _, origin := range q.sample.Origins {
		if q.hasWildcard() && !HasWildcard(origin.GetSelector()) && q.Applies(fact.OriginsWatched) {
			return origin.Hop.Fail(nil)
		}
	}
	return fact.Result{}
}}
