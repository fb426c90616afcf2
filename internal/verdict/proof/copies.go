package proof

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// DivergedCopiesDetail is the detail of packets of which no copy is known to be the one for their destination.
const DivergedCopiesDetail = "the copy for the destination is unknown"

var decidingCopyKnown = premise[packetQuestion]{"DecidingCopyKnown", pb.InconclusiveReason_delivered_elsewhere, func(q *packetQuestion) fact.Result {
	if q.isUnreportedFlood(q.steps, q.last) {
		return q.epoch.Hop.Fail(q.getLinkFact(fact.FloodUnreported, q.epoch.Hop, q.epoch.Hop))
	}
	return q.epoch.Hop.Fail(q.getLinkFact(fact.CopiesDiverged, q.epoch.Hop, q.epoch.Hop))
}}

// UnreportedFloodDetail is the detail of packets that a switch may have flooded to the only peer that it sent them to.
const UnreportedFloodDetail = "its agent does not report floods"

// IsUnexplainedLeave reports whether event is a leave to a tunnel whose switch cannot tell a route from a flood.
func IsUnexplainedLeave(event *pb.Event) bool {
	return event.GetKind() == pb.EventKind_leave && IsTunnel(event.GetLink()) && !event.GetIsRouted() && !event.GetIsFlooded()
}

// isUnreportedFlood reports whether step is the only one of steps that is taken for a copy, because it may be a flood.
func (p *Prover) isUnreportedFlood(steps []*pb.Step, step *pb.Step) bool {
	return p.Applies(fact.UnreportedFloods) && step.GetIsCopy() && IsUnexplainedLeave(p.GetEvent(step)) &&
		!slices.ContainsFunc(steps, func(other *pb.Step) bool { return other != step && other.GetIsCopy() })
}

// copyRank is how strongly the last step of a copy shows that it was the one for the destination.
type copyRank int

const (
	rankUnrelated copyRank = iota
	// rankAtPort is for the destination's port on another switch than the inventory's, such as a migration's target.
	rankAtPort
	rankAtSwitch
	rankAtSwitchAndPort
)

// copyEnd is the last step of one copy.
type copyEnd struct {
	*pb.Step
	rank copyRank
}

// concludeCopies is concludeBytes for packets that a switch has copied to several ports or switches. A sighting of one copy
// clears no hop for another, so the copy for the destination decides.
func (p *Prover) concludeCopies(steps []*pb.Step) Conclusion {
	var ends []copyEnd
	var maxRank copyRank
	var remoteDelivery *pb.Step
	for _, step := range slices.Backward(steps) {
		switch isDelivery := IsDelivery(p.GetEvent(step)) && !step.GetIsAtOtherPort(); {
		case isDelivery && (step.GetIsAtDestinationSwitch() || !step.GetIsAtDestinationPort()):
			return Conclusion{State: pb.Fate_delivered}
		case isDelivery:
			remoteDelivery = step
		case p.isCopyEnd(steps, step):
			ends = append(ends, copyEnd{step, p.rankCopy(steps, step)})
			maxRank = max(maxRank, ends[len(ends)-1].rank)
		}
	}
	if remoteDelivery != nil {
		// That port may be a paused VM's, so the delivery stands only if no other switch that may have the NIC has lost a copy.
		isSwitchKnown := slices.ContainsFunc(steps, (*pb.Step).GetIsAtDestinationSwitch)
		ends = slices.DeleteFunc(ends, func(end copyEnd) bool {
			mayHaveNIC := end.GetIsAtDestinationSwitch() || end.GetIsAtDestinationPort() || (!isSwitchKnown && !end.GetIsAtOtherPort() && !p.hasTunnelLeave(steps, end.Step))
			return !mayHaveNIC || p.isSameVisit(end.Step, remoteDelivery)
		})
		if len(ends) == 0 {
			return Conclusion{State: pb.Fate_delivered}
		}
	}
	var result Conclusion
	// A packet that has passed the destination's switch may have been flooded because the port is missing there.
	mayBeFlooded := slices.ContainsFunc(steps, func(step *pb.Step) bool {
		return step.GetIsAtDestinationSwitch() || p.GetEvent(step).GetIsFlooded() || p.isUnreportedFlood(steps, step)
	})
	isAmbiguous := remoteDelivery != nil || len(ends) == 0 || (maxRank == rankUnrelated && mayBeFlooded)
	for _, end := range ends {
		// The NIC may have moved, so each copy must be known not to have reached it.
		proven := p.prove(p.selectCopyClaim(end.Step, maxRank), p.newQuestion(steps, end.Step))
		switch {
		case proven.State != pb.Fate_lost:
			return proven
		case end.rank < maxRank:
			isAmbiguous = isAmbiguous || (end.rank == rankAtPort && maxRank == rankAtSwitch && !p.hasSameDenial(ends, end))
		default:
			isAmbiguous = isAmbiguous || (result.State == pb.Fate_lost && result.Site.SwitchID != proven.Site.SwitchID)
			result = proven
		}
	}
	if isAmbiguous {
		return p.prove(lostAsUnknownCopy, p.newQuestion(steps, steps[slices.IndexFunc(steps, (*pb.Step).GetIsCopy)]))
	}
	return result
}

// hasSameDenial reports whether the rule that denied the copy of end also denied one of ends at the destination's switch.
func (p *Prover) hasSameDenial(ends []copyEnd, end copyEnd) bool {
	drop := p.GetEvent(end.Step).GetDrop()
	return drop.GetReason() == pb.DropReason_acl_deny && drop.GetRuleId()+drop.GetRuleText() != "" && slices.ContainsFunc(ends, func(other copyEnd) bool {
		return other.rank == rankAtSwitch && proto.Equal(p.GetEvent(other.Step).GetDrop(), drop)
	})
}

// checkUnrecordedCopies returns result, unless that rests on another switch than the destination's, and the destination's may
// have made a copy of which it has reported nothing.
func (p *Prover) checkUnrecordedCopies(steps []*pb.Step, result Conclusion) Conclusion {
	if result.State == pb.Fate_unproven || slices.ContainsFunc(steps, func(step *pb.Step) bool {
		return step.GetIsAtDestinationSwitch() && step.GetIsAtDestinationPort()
	}) {
		return result
	}
	for _, step := range steps {
		if step.GetIsAtDestinationSwitch() && p.GetEvent(step).GetKind() == pb.EventKind_arrive && p.hasTunnelLeave(steps, step) {
			if checked := p.prove(everyCopyLogged, p.newQuestion(steps, step)); checked.State != pb.Fate_lost {
				return checked
			}
		}
	}
	return result
}

// isCopyEnd reports whether step is the last one of a copy that can have been the one for the destination.
func (p *Prover) isCopyEnd(steps []*pb.Step, step *pb.Step) bool {
	switch event := p.GetEvent(step); {
	case event.GetKind() == pb.EventKind_arrive:
		return p.findLastStep(steps, step, pb.EventKind_leave) == nil && p.findLastStep(steps, step, pb.EventKind_error) == nil
	case event.GetKind() == pb.EventKind_error:
		return !step.GetIsAtOtherPort() || (p.findLastStep(steps, step, pb.EventKind_leave) == nil && !p.hasOwnDrop(steps, step))
	case IsDelivery(event):
		return !p.hasTunnelLeave(steps, step)
	default:
		return !p.hasArrived(steps, event)
	}
}

// hasArrived reports whether the receiver of leave has logged the packets, or a standby, to which no leave is addressed.
func (p *Prover) hasArrived(steps []*pb.Step, leave *pb.Event) bool {
	return slices.ContainsFunc(steps, func(next *pb.Step) bool {
		switchID := p.GetEpoch(next).GetSwitchId()
		return p.GetEvent(next).GetHopIndex() == leave.GetHopIndex()+1 && (switchID == leave.GetPeer() || !slices.ContainsFunc(steps, func(step *pb.Step) bool {
			other := p.GetEvent(step)
			return other.GetKind() == pb.EventKind_leave && other.GetHopIndex() == leave.GetHopIndex() && other.GetPeer() == switchID
		}))
	})
}

func (p *Prover) rankCopy(steps []*pb.Step, last *pb.Step) copyRank {
	switch {
	case last.GetIsAtDestinationPort() && last.GetIsAtDestinationSwitch():
		return rankAtSwitchAndPort
	case last.GetIsAtDestinationPort():
		return rankAtPort
	case p.GetEvent(last).GetKind() == pb.EventKind_error && p.hasTunnelLeave(steps, last):
		// The other copy may be on its way to a router.
		return rankUnrelated
	case last.GetIsAtDestinationSwitch():
		return rankAtSwitch
	}
	return rankUnrelated
}

// selectCopyClaim returns the claim that the copy with the step last was lost. maxRank is the highest of all copies.
func (p *Prover) selectCopyClaim(last *pb.Step, maxRank copyRank) []premise[packetQuestion] {
	switch event := p.GetEvent(last); {
	case IsDelivery(event) && maxRank != rankAtSwitchAndPort && maxRank != rankAtPort:
		return lostAtOtherPort
	case last.GetIsAtOtherPort():
		return silentBesideCopy
	case event.GetKind() == pb.EventKind_leave:
		return lostOnLink
	case event.GetKind() == pb.EventKind_error:
		return loggedDrop
	}
	return silentAtHop
}
