package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// checkFailoverGroups checks that no switch which shares a failover group with the receiver got the packets. A result
// that no report can change outranks one that is pending.
func (q *packetQuestion) checkFailoverGroups() (first fact.Result) {
	for _, member := range q.Evidence.GetHops() {
		if member.GetFailoverGroupMask()&q.receiver.GetFailoverGroupMask() == 0 {
			continue
		}
		hop := q.GetHop(member.GetSwitchId())
		if hop == q.receiver || hop == q.epoch.Hop || (!q.Applies(fact.StandbysObserved) && q.servesOtherHop(hop)) || q.isSilentOnUnderlay(hop) ||
			(hop.GetState() == pb.ArmState_unreachable && q.hasReceiverKeptAddress()) {
			continue
		}
		result := q.checkSawNothing(hop)
		if result.State == fact.Holds {
			result = q.checkStandbyEpoch(q.CheckArmed(hop, q.transit, q.getArrival().End).Epoch)
		}
		// The other reasons would say that the packets were sent to the switch.
		if result.Cause != nil && !slices.Contains([]fact.Kind{fact.Restarted, fact.TracerDown, fact.Unarmed, fact.Refused, fact.TunnelUnwatched}, result.Cause.Kind) {
			result.Cause = nil
		}
		if result.State == fact.Fails {
			return result
		}
		if first.State == fact.Holds && result.State != fact.Holds {
			first = result
		}
	}
	return first
}

// checkStandbyEpoch checks that epoch, which was armed for the packets, would have a record of each that it got.
func (q *packetQuestion) checkStandbyEpoch(epoch *fact.Epoch) (result fact.Result) {
	switch {
	case epoch.Hop.IdleUntil != nil:
	case q.Applies(fact.StandbysObserved):
		result = q.CheckArrivalsComplete(epoch, q.transit)
	default:
		result = q.CheckRecordsComplete(epoch, q.transit)
	}
	if result.State != fact.Holds {
		return result
	}
	return q.checkTunnelWatched(epoch)
}

// isSilentOnUnderlay reports whether the sender's echoes show that hop did not run while the packets were on the link.
func (q *packetQuestion) isSilentOnUnderlay(hop *fact.Hop) bool {
	return fact.ExcludesStandby(q.Evidence.GetFormatVersion(), q.epoch.GetWatermark(), q.receiver.GetSwitchId(), hop.GetSwitchId(), q.last.GetFirstTime(), q.last.GetFirstTime()+q.last.GetTimeSpan())
}

// servesOtherHop reports whether packets were sent to hop, but never in place of the receiver. It then has another job on the path.
// Only formats before 6 excuse it for that.
func (q *packetQuestion) servesOtherHop(hop *fact.Hop) bool {
	isSentTo := func(event *pb.Event) bool {
		return event.GetKind() == pb.EventKind_leave && event.GetPeer() == hop.GetSwitchId()
	}
	return slices.ContainsFunc(q.Evidence.GetEvents(), isSentTo) && !slices.ContainsFunc(q.Evidence.GetEvents(), func(event *pb.Event) bool {
		return isSentTo(event) && event.GetHopIndex() == q.GetEvent(q.last).GetHopIndex()
	})
}

// checkOtherMarksIntact checks that no switch which may stand in for the receiver got packets of the flow with damaged marks.
func (q *packetQuestion) checkOtherMarksIntact() fact.Result {
	for _, hop := range q.Hints {
		for corrupt := range hop.ListFacts(fact.CorruptMarks) {
			if q.Applies(fact.CorruptionAtStandbys) && (corrupt.FlowHash == 0 || corrupt.FlowHash == q.last.GetCorruptFlowHash()) && corrupt.Valid.MayOverlap(q.transit) {
				return hop.Fail(corrupt)
			}
		}
	}
	return fact.Result{}
}
