package proof

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UnreadCompactMarkDetail is the detail of packets that were sent with the compact mark to a switch which ignores it.
const UnreadCompactMarkDetail = "its agent does not read the compact mark"

// EarlierRestartDetail is the detail of packets whose arrivals a restart before the trace has put in doubt.
const EarlierRestartDetail = "a late packet with the compact mark may be of another trace"

// FalseMarksDetail is the detail of packets whose arrivals cannot be told from those of equal unmarked ones.
const FalseMarksDetail = "more equal packets arrived with the compact mark than were sent with it"

const stalledArrivalDetail = "packets with the compact mark waited in it for so long that they may be of another trace"

// A receiver logs a packet with the compact mark only if the trace's claim covers it.
var flowClaimed = premise[packetQuestion]{"FlowClaimed", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	switch check := q.last.GetMarkCheck(); {
	case check == pb.MarkCheck_compact_mark_unread:
		return q.receiver.Fail(q.getLinkFact(fact.CompactMarkUnread, q.receiver, q.receiver))
	case check != pb.MarkCheck_claim_awaited && check != pb.MarkCheck_claim_incomplete:
		return fact.Result{}
	case q.receiverEpoch.HasEnded():
		return q.ExplainEnd(q.receiverEpoch)
	case check == pb.MarkCheck_claim_awaited:
		return q.receiver.Await(q.getArrival().End.Latest())
	}
	return q.receiver.Fail(q.FindOutage(fact.Always))
}}

// An equal packet that arrived with the compact mark, and was attributed to no leave, may be one of these.
var arrivalsAttributed = premise[packetQuestion]{"ArrivalsAttributed", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	switch check := q.last.GetMarkCheck(); {
	case check == pb.MarkCheck_arrival_surplus:
		return q.receiver.Fail(q.getLinkFact(fact.FalseMarks, q.receiver, q.receiver))
	case check == pb.MarkCheck_arrival_stalled:
		return q.receiver.Fail(q.getLinkFact(fact.Stalled, q.receiver, q.receiver))
	case check == pb.MarkCheck_arrival_after_restart:
		restarted := q.findLastStartedHop()
		if q.Applies(fact.ObservedCauses) {
			restarted = q.findRestartedSender()
		}
		return restarted.Fail(cmp.Or(restarted.FindCause(fact.Always, fact.Restarted), q.getLinkFact(fact.RestartedEarlier, restarted, restarted)))
	case check != pb.MarkCheck_sender_awaited && check != pb.MarkCheck_arrival_unattributed:
		return fact.Result{}
	case q.epoch.HasEnded():
		return q.ExplainEnd(q.epoch)
	case check == pb.MarkCheck_sender_awaited:
		return q.epoch.Hop.Await(fact.DistantFuture)
	}
	cause := cmp.Or(q.epoch.Hop.FindCause(fact.Always, fact.Restarted, fact.Overflowed),
		q.receiver.FindCause(fact.Always, fact.Stalled, fact.Overflowed, fact.Restarted), q.FindOutage(fact.Always),
		// An equal packet may have passed an earlier hop, or the sender, without a record.
		q.FindCause(fact.Restarted), q.epoch.Hop.FindCause(fact.Interval{Start: fact.NewCollectorTime(q.Evidence.GetSubmitTime()), End: fact.Always.End}, fact.Unarmed))
	if cause != nil && cause.SwitchID != "" {
		return q.GetHop(cause.SwitchID).Fail(cause)
	}
	return q.receiver.Fail(cause)
}}

// findRestartedSender returns the hop, up to the sender of the link, whose agent started last. It prefers one whose earlier agent's
// packets could reach the receiver after the submission. The restart of a later hop puts no arrival on this link in doubt.
func (q *packetQuestion) findRestartedSender() *fact.Hop {
	trails := q.Evidence.GetTrails()
	getDirection := func(trail *pb.Trail) pb.Direction {
		grant := fact.FindGrant(q.Evidence.GetGrants(), packetset.Set(trail.GetPacketIds()).First())
		return q.Evidence.GetOrigins()[grant.GetOriginIndex()].GetDirection()
	}
	restarted, latestTime, hasDoubt := q.epoch.Hop, fact.DistantPast, false
	visitSteps := func(steps []*pb.Step) {
		for _, step := range steps {
			epoch, linkCount := q.GetEpoch(step), int64(q.GetEvent(q.last).GetHopIndex())-int64(q.GetEvent(step).GetHopIndex())+1
			if linkCount <= 0 || !epoch.Clock.IsKnown() {
				continue
			}
			startTime := epoch.Clock.Latest(epoch.GetAgentStartTime())
			isInDoubt := startTime+linkCount*(q.Evidence.GetTransitBound()+int64(LateArrivalMargin)) >= q.Evidence.GetSubmitTime()
			if isInDoubt && !hasDoubt || isInDoubt == hasDoubt && startTime > latestTime {
				restarted, latestTime, hasDoubt = epoch.Hop, startTime, isInDoubt
			}
		}
	}
	visitSteps(q.steps)
	// The doubt can come from an equal packet on another branch.
	if index := slices.IndexFunc(trails, func(trail *pb.Trail) bool { return slices.Contains(trail.GetSteps(), q.last) }); index >= 0 {
		for _, trail := range trails {
			if getDirection(trail) == getDirection(trails[index]) {
				visitSteps(trail.GetSteps())
			}
		}
	}
	return restarted
}

// findLastStartedHop returns the hop whose agent started last.
func (q *packetQuestion) findLastStartedHop() *fact.Hop {
	last, lastTime := q.epoch.Hop, fact.DistantPast
	for index := range q.Epochs {
		epoch := &q.Epochs[index]
		if startTime := epoch.Clock.Earliest(epoch.GetAgentStartTime()); epoch.Clock.IsKnown() && startTime > lastTime {
			last, lastTime = epoch.Hop, startTime
		}
	}
	return last
}
