package verdict

import (
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// BuildCounter returns the flow and the nonzero ID of the counters for packets of origin that cross a link with tuple.
// The lowest bit of the ID is the direction, because both directions can cross one link the same way.
func BuildCounter(origin *pb.Origin, tuple flow.Tuple) (counted flow.Tuple, counterID uint32) {
	// A port that is a wildcard at the origin is one here too, because the connections seen so far may have ended.
	if origin.GetSelector().SourcePort == nil {
		tuple.SourcePort = 0
	}
	if origin.GetSelector().DestinationPort == nil {
		tuple.DestinationPort = 0
	}
	counterID = tuple.Hash()<<2 | 2
	if origin.GetDirection() == pb.Direction_reply {
		counterID |= 1
	}
	return tuple, counterID
}

// GetCounterDirection returns the direction whose packets the counters with counterID count.
func GetCounterDirection(counterID uint32) pb.Direction {
	if counterID&1 == 1 {
		return pb.Direction_reply
	}
	return pb.Direction_forward
}

// IsReceiveReading reports whether reading counts the packets of direction that arrive from peer.
func IsReceiveReading(reading *pb.CounterReading, peer string, direction pb.Direction) bool {
	return !reading.GetSent() && reading.GetPeer() == peer && GetCounterDirection(reading.GetCounterId()) == direction
}

// hasCountedNothing reports whether the counter with counterID saw no unmarked packet arrive from peer between the
// collector's times from and until.
func (e *epoch) hasCountedNothing(peer string, counterID uint32, from, until int64) bool {
	return counterID != 0 && slices.ContainsFunc(e.GetCounterReadings(), func(reading *pb.CounterReading) bool {
		return !reading.GetSent() && reading.GetPeer() == peer && reading.GetCounterId() == counterID && reading.GetPacketCount() == 0 &&
			e.clock.Latest(reading.GetArmedSince()) <= from && e.clock.Earliest(reading.GetReadTime()) >= until
	})
}

// checkLostMarks withholds the blame for the packets that vanished on a link which no marked packet has crossed,
// unless a counter shows that they did not arrive without their marks either. What a counter saw at another time
// was rejected as proof: a link that strips marks may start to lose packets after the sample.
func (j *Judge) checkLostMarks(direction pb.Direction, groups []Group) {
	results := map[Site]Fate{}
	for index := range groups {
		fate := &groups[index].Fate
		if !fate.MayBeStripped {
			continue
		}
		if _, found := results[fate.Site]; !found {
			results[fate.Site] = j.checkLink(direction, groups, *fate)
		}
		if checked := results[fate.Site]; checked.Kind != pb.Fate_lost {
			checked.HopIndex, checked.Since, checked.Until = fate.HopIndex, fate.Since, fate.Until
			*fate = checked
		}
	}
}

// checkLink returns the fate of the packets that vanished at the site of lost while no counter covered them.
func (j *Judge) checkLink(direction pb.Direction, groups []Group, lost Fate) Fate {
	sender, receiver := j.findHop(lost.Site.PreviousSwitchID), j.findHop(lost.Site.SwitchID)
	if slices.ContainsFunc(groups, func(group Group) bool {
		return j.findTunnelStep(group.Trail, receiver, pb.EventKind_arrive, sender) != nil
	}) {
		return lost
	}
	link := silentLink{direction: direction, sender: sender, receiver: receiver, firstLeaveTime: DistantFuture}
	hasProvenLoss := false
	for _, group := range groups {
		if fate := group.Fate; fate.Kind == pb.Fate_lost && fate.Site == lost.Site {
			hasProvenLoss = hasProvenLoss || !fate.MayBeStripped
			link.vanishedCount, link.firstLeaveTime = link.vanishedCount+group.Count, min(link.firstLeaveTime, fate.Since)
		}
	}
	isStripping, noneArrived := j.compareCounters(link)
	fate := receiver.makeUnproven(pb.InconclusiveReason_mark_unverified)
	switch {
	case hasProvenLoss || noneArrived:
		fate.Doubt.Detail = "later packets of the flow did not arrive, with or without a mark"
	case isStripping:
		fate.Doubt.Reason, fate.Doubt.Detail = pb.InconclusiveReason_mark_lost, "the flow's packets arrive without their marks"
	case receiver.GetState() == pb.ArmState_unreachable:
		fate.Doubt, fate.Pending = receiver.makeUnproven(pb.InconclusiveReason_hop_unreachable).Doubt, true
	case receiver.GetCounterError() != "":
		fate.Doubt.Reason, fate.Doubt.Detail, fate.Pending = pb.InconclusiveReason_hop_not_armed, receiver.GetCounterError(), true
	default:
		fate.Pending = true
	}
	fate.Site, fate.Doubt.LastSeenSwitchID = lost.Site, sender.GetSwitchId()
	return fate
}

// findTunnelStep returns the last step of trail in which at logged kind for the tunnel to or from peer.
func (j *Judge) findTunnelStep(trail *pb.Trail, at *hop, kind pb.EventKind, peer *hop) *pb.Step {
	for _, step := range slices.Backward(trail.GetSteps()) {
		if event := j.getEvent(step); j.getEpoch(step).hop == at && event.GetKind() == kind && event.GetPeer() == peer.GetSwitchId() {
			return step
		}
	}
	return nil
}
