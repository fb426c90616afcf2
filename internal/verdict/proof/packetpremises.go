package proof

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// LateArrivalMargin is how long beyond the transit bound a link gets to deliver a packet before it is named. A starved
// machine delivered packets after up to 2.7 s; see journal/starved-hosts.md.
const LateArrivalMargin = 4 * time.Second

// packetQuestion asks what happened to packets after their last record.
type packetQuestion struct {
	*Prover
	steps []*pb.Step
	last  *pb.Step
	// epoch logged last. arrive is the last arrive of that visit, or nil.
	epoch  *fact.Epoch
	arrive *pb.Step
	// For a link: its receiver, the interval in which the packets could reach it, and its epoch that was armed then.
	receiver      *fact.Hop
	transit       fact.Interval
	receiverEpoch *fact.Epoch
}

// getArrival returns when the packets reached the hop of their last record.
func (q *packetQuestion) getArrival() fact.Interval {
	if q.arrive != nil {
		return q.GetInterval(q.arrive)
	}
	return q.GetInterval(q.last)
}

var hopArmed = premise[packetQuestion]{"Armed", pb.InconclusiveReason_hop_not_armed, func(q *packetQuestion) fact.Result {
	return q.CheckConfirmed(q.epoch)
}}

var watermarkPassed = premise[packetQuestion]{"WatermarkPassed", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	return q.CheckProcessed(q.epoch, q.getArrival())
}}

var recordsComplete = premise[packetQuestion]{"RecordsComplete", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	return q.explainOuterFragment(q.CheckRecordsComplete(q.epoch, q.getArrival()))
}}

// The leave is logged after the send, so only the arrive gives a time before it.
var arrivalLogged = premise[packetQuestion]{"ArrivalLogged", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	if q.arrive != nil {
		return fact.Result{}
	}
	if result := q.CheckProcessed(q.epoch, q.getArrival()); result.State != fact.Holds {
		return result
	}
	return q.epoch.Hop.Fail(nil)
}}

// At the first hop, its own record of the arrival from a port stands for the predecessor. The leave may name a switch whose
// address the hop has taken over.
var predecessorSent = premise[packetQuestion]{"PredecessorSent", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	arrival := q.GetEvent(q.arrive)
	// A hop that does not know the packet's source cannot name its sender, so that must have named the hop.
	hasUnknownSource := q.GetEvent(q.last).GetDrop().GetReason() == pb.DropReason_unknown_tunnel_source
	if !IsTunnel(arrival.GetLink()) || slices.ContainsFunc(q.steps, func(step *pb.Step) bool {
		event := q.GetEvent(step)
		isSender := q.GetEpoch(step).GetSwitchId() == arrival.GetPeer() || (hasUnknownSource && event.GetPeer() == q.epoch.GetSwitchId())
		return event.GetKind() == pb.EventKind_leave && event.GetHopIndex()+1 == arrival.GetHopIndex() && isSender
	}) {
		return fact.Result{}
	}
	return q.explainMissingLeave(q.arrive)
}}

// explainMissingLeave returns why the switch that arrive names has no leave for its packets.
func (q *packetQuestion) explainMissingLeave(arrive *pb.Step) fact.Result {
	previous, hopIndex := q.GetHop(q.GetEvent(arrive).GetPeer()), q.GetEvent(arrive).GetHopIndex()-1
	// The packets may have waited in the current switch long after previous had processed them.
	arrivalTime, wasArmed := q.GetInterval(arrive).End, hopIndex == 0
	for _, step := range q.steps {
		switch event, end := q.GetEvent(step), q.GetInterval(step).End; {
		case event.GetHopIndex() == hopIndex && q.GetEpoch(step).Hop == previous:
			arrivalTime, wasArmed = end, true
		case event.GetKind() == pb.EventKind_leave && event.GetHopIndex()+1 == hopIndex && event.GetPeer() == previous.GetSwitchId():
			if end = end.Add(q.getTransitTime(q.GetEpoch(step).Hop, previous)); end.Latest() < arrivalTime.Latest() {
				arrivalTime = end
			}
		}
	}
	// On a slow link they may also have reached previous later than that, so its records are awaited.
	if result := q.ExplainMissingRecord(previous, q.GetInterval(arrive).End, wasArmed); !wasArmed && result.State == fact.Pending {
		return result
	}
	return q.ExplainMissingRecord(previous, arrivalTime, wasArmed)
}

var sentWithMark = premise[packetQuestion]{"SentWithMark", pb.InconclusiveReason_mark_lost, func(q *packetQuestion) fact.Result {
	if !q.GetEvent(q.last).GetMarkMissing() {
		return fact.Result{}
	}
	return q.epoch.Hop.Fail(q.getLinkFact(fact.MarkRemoved, q.epoch.Hop, q.receiver))
}}

var clockRelated = premise[packetQuestion]{"ClockRelated", pb.InconclusiveReason_clock_uncertain, func(q *packetQuestion) fact.Result {
	return q.CheckClock(q.epoch)
}}

// The receiver must be armed from before the first arrive of the sender's visit. A duplicated packet has several.
var receiverArmed = premise[packetQuestion]{"ReceiverArmed", pb.InconclusiveReason_hop_not_armed, func(q *packetQuestion) fact.Result {
	firstTime := q.last.GetFirstTime()
	for _, step := range q.steps {
		if q.isSameVisit(step, q.last) {
			firstTime = min(firstTime, step.GetFirstTime())
		}
	}
	q.transit = fact.Interval{Start: q.epoch.NewTime(firstTime), End: q.GetInterval(q.last).End.Add(q.getTransitTime(q.epoch.Hop, q.receiver))}
	result := q.CheckArmed(q.receiver, q.transit, q.getArrival().End)
	q.receiverEpoch = result.Epoch
	return result
}}

var receiverRecordsComplete = premise[packetQuestion]{"ReceiverRecordsComplete", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	result := q.explainReceiverGap(q.CheckArrivalsComplete(q.receiverEpoch, q.transit))
	if result.State == fact.Pending && result.Cause == nil {
		// The watermark is due so late only because the link is slow.
		result.Cause = q.receiver.FindLinkFact(fact.SlowLink, q.epoch.GetSwitchId())
	}
	return result
}}

var marksIntact = premise[packetQuestion]{"MarksIntact", pb.InconclusiveReason_mark_unverified, func(q *packetQuestion) fact.Result {
	return q.CheckMarksIntact(q.receiverEpoch, q.transit, q.last.GetCorruptFlowHash())
}}

var linkNotSlow = premise[packetQuestion]{"LinkNotSlow", pb.InconclusiveReason_transit_bound_exceeded, func(q *packetQuestion) fact.Result {
	if slow := q.receiver.FindLinkFact(fact.SlowLink, q.epoch.GetSwitchId()); slow != nil {
		return q.receiver.Fail(slow)
	}
	return fact.Result{}
}}

// A standby may have taken over the receiver's address, so each switch of the receiver's failover groups must have seen
// nothing. Another hint that can give no evidence is not waited for, because one dead switch would otherwise keep every
// link of its network from being named.
var otherReceiversComplete = premise[packetQuestion]{"OtherReceiversComplete", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	if !q.Applies(fact.StandbysChecked) {
		return fact.Result{State: fact.NotRecorded}
	}
	for _, standby := range q.listStandbys(q.epoch.Hop) {
		if result := q.checkSawNothing(standby); result.State != fact.Holds {
			// The switch may be an ordinary hop whose predecessor discarded or lost its records.
			if gap := cmp.Or(q.FindCause(fact.Overflowed), q.FindCause(fact.Restarted)); gap != nil && result.State == fact.Fails {
				return q.GetHop(gap.SwitchID).Fail(gap)
			}
			return result
		}
	}
	if result := q.checkFailoverGroups(); result.State != fact.Holds {
		return result
	}
	for _, hint := range q.listOtherReceivers() {
		result := q.checkSawNothing(hint)
		if result.State == fact.Pending && hint.GetState() != pb.ArmState_unreachable && (hint.FindCurrentEpoch() == nil || hint.GetState() == pb.ArmState_armed) {
			return result
		}
	}
	return q.checkOtherMarksIntact()
}}

// checkSawNothing checks that hop would have logged the packets, and has reported on their time.
func (q *packetQuestion) checkSawNothing(hop *fact.Hop) fact.Result {
	result := q.CheckArmed(hop, q.transit, q.getArrival().End)
	// A status overtakes a backlog of records, so an idle hint does not hold the verdict up.
	if result.State == fact.Holds && (hop.IdleUntil == nil || hop.GetIdleUntil() < q.transit.End.Latest()) {
		return q.CheckProcessed(result.Epoch, q.transit)
	}
	return result
}

// listStandbys returns the switches but sender that have logged or delivered packets although none was sent to them, and at which the
// flow does not enter. An origin of replies is known from a status, which overtakes the records.
func (p *Prover) listStandbys(sender *fact.Hop) (hops []*fact.Hop) {
	isOrigin := func(hop *fact.Hop, direction pb.Direction) bool {
		for index, origin := range p.Evidence.GetOrigins() {
			if origin.GetDirection() == direction && origin.GetSwitchId() == hop.GetSwitchId() && !p.isUnusedPrediction(index) {
				return true
			}
		}
		return false
	}
	for index := range p.Epochs {
		hop := p.Epochs[index].Hop
		if (p.Epochs[index].FirstRecordTime != nil || isOrigin(hop, pb.Direction_reply)) && hop != sender && !slices.Contains(hops, hop) &&
			!isOrigin(hop, pb.Direction_forward) &&
			!slices.ContainsFunc(p.Evidence.GetEvents(), func(event *pb.Event) bool {
				return event.GetKind() == pb.EventKind_leave && event.GetPeer() == hop.GetSwitchId()
			}) {
			hops = append(hops, hop)
		}
	}
	return hops
}

// listOtherReceivers returns the hints, and the switches that packets were sent to in place of the receiver.
func (q *packetQuestion) listOtherReceivers() []*fact.Hop {
	return slices.Concat(q.Hints, q.ListAlternateReceivers(q.last))
}

// ListAlternateReceivers returns the armed switches, other than the two ends of the link of leave, to which marks with the
// hop index of leave were sent.
func (p *Prover) ListAlternateReceivers(leave *pb.Step) (hops []*fact.Hop) {
	own, senderID := p.GetEvent(leave), p.GetEpoch(leave).GetSwitchId()
	for _, event := range p.Evidence.GetEvents() {
		carriesMark := event.GetKind() == pb.EventKind_leave && IsTunnel(event.GetLink()) && !event.GetMarkMissing()
		isOtherSwitch := event.GetPeer() != own.GetPeer() && event.GetPeer() != senderID
		if carriesMark && isOtherSwitch && event.GetHopIndex() == own.GetHopIndex() && p.GetHop(event.GetPeer()).GetState() == pb.ArmState_armed {
			hops = append(hops, p.GetHop(event.GetPeer()))
		}
	}
	return hops
}

// The margin runs from each packet: a link that lost the earlier ones may have recovered and be slow. In format 3, and for
// packets that stay unproven anyway, it runs from the first, unless a packet of the trace has taken half the transit bound.
var marginPassed = premise[packetQuestion]{"MarginPassed", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	if !q.Applies(fact.MarginAwaited) {
		return fact.Result{State: fact.NotRecorded}
	}
	leave := q.GetInterval(q.last)
	start := leave.Start
	mayBeLost := !slices.Contains([]pb.MarkCheck{pb.MarkCheck_marks_unchecked, pb.MarkCheck_marks_stripped, pb.MarkCheck_only_marked_lost}, q.last.GetMarkCheck())
	if (q.Applies(fact.MarginForEachPacket) && mayBeLost) || q.Evidence.GetMaxLinkLatency() > q.Evidence.GetTransitBound()/2 {
		start = leave.End
	} else if first, found := q.firstVanishTimes[q.getVanishKey()]; found && first.Latest() < start.Latest() {
		start = first
	}
	return q.CheckArrivalsComplete(q.receiverEpoch, fact.Interval{Start: start, End: start.Add(q.Evidence.GetTransitBound() + int64(LateArrivalMargin))})
}}

// vanishKey identifies the packets that share a late-arrival margin. Those after which nothing arrived have their own:
// the link may have become slow since it lost the others.
type vanishKey struct {
	sender        *fact.Hop
	receiverEpoch *fact.Epoch
	isLinkSilent  bool
}

func (q *packetQuestion) getVanishKey() vanishKey {
	return vanishKey{q.epoch.Hop, q.receiverEpoch, q.last.GetMarkCheck() == pb.MarkCheck_nothing_arrived}
}

var notStripped = premise[packetQuestion]{"NotStripped", pb.InconclusiveReason_mark_unverified, func(q *packetQuestion) fact.Result {
	switch check := q.last.GetMarkCheck(); {
	case !q.Applies(fact.MarksChecked):
		return fact.Result{State: fact.NotRecorded}
	case check == pb.MarkCheck_marks_stripped:
		return q.receiver.Fail(q.getLinkFact(fact.MarksStripped, q.epoch.Hop, q.receiver))
	case check == pb.MarkCheck_marks_unchecked:
		return q.receiver.Fail(nil)
	case check == pb.MarkCheck_fingerprint_awaited:
		return q.receiver.Await(fact.DistantFuture)
	}
	return fact.Result{}
}}

var firstHopLogged = premise[packetQuestion]{"FirstHopLogged", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	switch event := q.GetEvent(q.last); {
	case event.GetHopIndex() == 0:
		return fact.Result{}
	case event.GetKind() == pb.EventKind_arrive:
		return q.explainMissingLeave(q.last)
	}
	return q.ExplainMissingRecord(q.epoch.Hop, q.GetInterval(q.last).End, true)
}}

// A later fragment has no ports, so it is marked only if it closely follows the first at the same first hop.
var everyFragmentMarked = premise[packetQuestion]{"EveryFragmentMarked", pb.InconclusiveReason_sample_incomplete, func(q *packetQuestion) fact.Result {
	if !q.Applies(fact.UnmarkedFragments) {
		return fact.Result{}
	}
	return q.epoch.Hop.Fail(&fact.Fact{
		Kind: fact.MarkingPaused, SwitchID: q.epoch.GetSwitchId(), Valid: fact.Always,
		Detail: "a later fragment was not marked: it came before its first fragment, long after it, or never",
	})
}}

var firstHopSawNothingMore = premise[packetQuestion]{"FirstHopSawNothingMore", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	return q.CheckRecordsComplete(q.epoch, fact.Interval{Start: fact.Always.Start, End: q.GetInterval(q.last).End.Add(q.Evidence.GetTransitBound())})
}}
