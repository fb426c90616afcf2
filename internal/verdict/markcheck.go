package verdict

import (
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// minCountedPackets is the least count of sent packets that ends the check. A sender counts a packet after the send,
// so one of them may have left before the reading that starts the interval.
const minCountedPackets = 2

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
	hasProvenLoss := slices.ContainsFunc(groups, func(group Group) bool {
		return group.Fate.Kind == pb.Fate_lost && group.Fate.Site == lost.Site && !group.Fate.MayBeStripped
	})
	mostArrived, noneArrived := j.compareCounters(direction, sender, receiver, j.findFirstDueTime(groups, sender, receiver))
	fate := receiver.makeUnproven(pb.InconclusiveReason_mark_unverified)
	switch {
	case hasProvenLoss || noneArrived:
		fate.Doubt.Detail = "later packets of the flow did not arrive, with or without a mark"
	case mostArrived:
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

// findFirstDueTime returns the collector's time by which the first marked packet that sender sent to receiver, and every
// packet before it, had arrived or never would.
func (j *Judge) findFirstDueTime(groups []Group, sender, receiver *hop) int64 {
	leaveTime := DistantFuture
	for _, group := range groups {
		if leave := j.findTunnelStep(group.Trail, sender, pb.EventKind_leave, receiver); leave != nil {
			leaveTime = min(leaveTime, j.getEpoch(leave).clock.Latest(leave.GetFirstTime()))
		}
	}
	return leaveTime + j.evidence.GetTransitBound()
}

// compareCounters reports whether most of the packets that a counter of sender saw leave arrived unmarked at
// receiver, and whether none of several did. The result selects the reason, and proves no loss. Packets that may have
// arrived before dueTime are left out, because they may have been sent before the link failed.
func (j *Judge) compareCounters(direction pb.Direction, sender, receiver *hop, dueTime int64) (mostArrived, noneArrived bool) {
	// interval is the part of a counter's readings that is compared.
	type interval struct {
		startTime, lastReadTime int64
		startCount              uint64
	}
	hasArrival, hasTraffic := false, false
	for _, receiving := range receiver.epochs {
		intervals := map[uint32]interval{}
		for _, reading := range receiving.GetCounterReadings() {
			if !IsReceiveReading(reading, sender.GetSwitchId(), direction) {
				continue
			}
			compared, found := intervals[reading.GetCounterId()]
			if !found {
				compared = interval{startTime: reading.GetArmedSince(), lastReadTime: reading.GetArmedSince()}
			}
			if receiving.clock.Earliest(compared.lastReadTime) < dueTime && reading.GetPacketCount() > compared.startCount {
				compared.startTime, compared.startCount = reading.GetReadTime(), reading.GetPacketCount()
			}
			compared.lastReadTime = reading.GetReadTime()
			intervals[reading.GetCounterId()] = compared

			from := receiving.clock.Latest(compared.startTime)
			until := receiving.clock.Earliest(reading.GetReadTime()) - j.evidence.GetTransitBound()
			arrivedCount := reading.GetPacketCount() - min(reading.GetPacketCount(), compared.startCount)
			minSentCount, estimatedSentCount := countSentPackets(sender, receiver, reading.GetCounterId(), from, until)
			hasArrival, hasTraffic = hasArrival || arrivedCount > 0, hasTraffic || minSentCount >= minCountedPackets
			// Against minSentCount, which may be 0, the few packets that a lossy link delivers could count as most.
			mostArrived = mostArrived || (estimatedSentCount > 0 && 2*arrivedCount >= estimatedSentCount && until-from >= j.evidence.GetTransitBound())
		}
	}
	return mostArrived, hasTraffic && !hasArrival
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

// countSentPackets returns a lower bound on the packets that sender's counter saw leave for receiver between the
// collector's times from and until, and an estimate that starts at the last reading before from, not the first after it.
func countSentPackets(sender, receiver *hop, counterID uint32, from, until int64) (minCount, estimatedCount uint64) {
	for _, sending := range sender.epochs {
		var baseCount, earlierCount uint64
		hasBase := false
		for _, reading := range sending.GetCounterReadings() {
			if !reading.GetSent() || reading.GetCounterId() != counterID || reading.GetPeer() != receiver.GetSwitchId() ||
				sending.clock.Latest(reading.GetReadTime()) > until {
				continue
			}
			if !hasBase && sending.clock.Earliest(reading.GetArmedSince()) >= from {
				hasBase = true
			} else if !hasBase && sending.clock.Earliest(reading.GetReadTime()) >= from {
				baseCount, hasBase = reading.GetPacketCount(), true
			}
			if !hasBase {
				earlierCount = reading.GetPacketCount()
				continue
			}
			minCount = max(minCount, reading.GetPacketCount()-min(reading.GetPacketCount(), baseCount))
			estimatedCount = max(estimatedCount, reading.GetPacketCount()-min(reading.GetPacketCount(), earlierCount))
		}
	}
	return minCount, estimatedCount
}
