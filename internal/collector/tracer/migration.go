package tracer

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxMoveCount bounds the successors of one planned origin. Without a successor, an origin that lacks its port withholds
// no_loss and no_traffic.
const maxMoveCount = 16

// A host may keep the port of a VM that has left. The NIC of an origin that has reported no new match for idleLookupInterval
// is looked up at that interval, and followed to another switch once a status shows no match for minStaleDuration.
const idleLookupInterval, minStaleDuration = 3 * time.Second, time.Second

// nicFollower asks the inventory for the switch of a NIC that may have moved.
type nicFollower struct {
	*rateModel
	nextLookupTime time.Duration
}

// HandleNICLocation reports the switch that the inventory has for the NIC with port, or for that of the first origin if port is empty.
func (t *Tracer) HandleNICLocation(now time.Duration, port, switchID string) {
	t.setTime(now)
	for _, planned := range t.plan.GetOrigins() {
		if cmp.Or(planned.GetFollowedPort(), planned.GetPort()) != cmp.Or(port, t.origins[0].GetPort()) {
			continue
		}
		moved := proto.CloneOf(planned)
		moved.SwitchId = switchID
		latest, _ := t.findLatestOrigin(moved)
		latest.isMisplaced = latest.GetSwitchId() != switchID
		if t.needsSuccessor(moved) && !slices.ContainsFunc(t.newOrigins, func(other *pb.Origin) bool { return proof.IsSameEntry(other, moved) }) {
			t.newOrigins = append(t.newOrigins, moved)
		}
	}
}

// findLatestOrigin returns the latest origin with the port and the selector of planned, and how many precede it.
func (t *originTable) findLatestOrigin(planned *pb.Origin) (latest *origin, moveCount int) {
	moveCount = -1
	for _, o := range t.origins {
		if proof.IsSameEntry(o.Origin, planned) {
			latest, moveCount = o, moveCount+1
		}
	}
	return latest, moveCount
}

// needsSuccessor reports whether moved is to replace an origin of a planned NIC. A sampler that has lost its port is
// closed for good, so it needs a successor even on its own switch, to which the NIC may return.
func (t *traceProgress) needsSuccessor(moved *pb.Origin) bool {
	latest, moveCount := t.findLatestOrigin(moved)
	return moveCount < maxMoveCount && (t.isAwaitingNIC(latest) || t.mayBeEvacuated(latest)) &&
		(latest.GetSwitchId() != moved.GetSwitchId() || latest.isClosed) &&
		!t.hasOrigin(func(o *origin) bool {
			return o.isOpen() && o.GetSwitchId() == moved.GetSwitchId() && proof.IsSameEntry(o.Origin, moved)
		})
}

// mayBeEvacuated reports whether the switch of o cannot report that its NIC has left, or may have kept a stale port.
func (t *traceProgress) mayBeEvacuated(o *origin) bool {
	return t.termination.stopTime == unset && !o.isClosed && !o.isStopping &&
		(o.session.state == pb.ArmState_unreachable || (o.isOpen() && (o.isMisplaced || t.hasOpenSuccessor(o)) && o.session.statusTime >= o.matchTime+minStaleDuration))
}

// hasOpenSuccessor reports whether a later origin watches the port of o.
func (t *originTable) hasOpenSuccessor(o *origin) bool {
	return t.hasOrigin(func(later *origin) bool { return later.isSuccessorOf(o) && later.firstOpenTime != unset })
}

// isSuccessorOf reports whether o was added after earlier, for its port on another switch.
func (o *origin) isSuccessorOf(earlier *origin) bool {
	return o.index > earlier.index && o.session != earlier.session && o.GetDirection() == earlier.GetDirection() && o.GetPort() == earlier.GetPort() &&
		(o.GetPort() != agent.ExternalPortName || o.GetFollowedPort() != "" && earlier.GetFollowedPort() != "")
}

// isSuperseded reports whether the sampler of o, which may be evacuated, is to stop. The inventory can be ahead of the VM,
// so a reachable sampler runs until a successor has matched a later packet.
func (f *nicFollower) isSuperseded(o *origin) bool {
	if o.session.state == pb.ArmState_unreachable {
		return f.hasOpenSuccessor(o)
	}
	return f.hasOrigin(func(later *origin) bool {
		return later.isSuccessorOf(o) && later.hasMatched && later.matchTime >= o.matchTime
	})
}

// hasOpenPredecessor reports whether the forward origin o follows a sampler that still runs, and whose IDs it may need.
func (t *originTable) hasOpenPredecessor(o *origin) bool {
	return !o.isReply() && t.hasOrigin(func(earlier *origin) bool {
		return o.isSuccessorOf(earlier) && !earlier.isClosed && earlier.sampler.GetState() == pb.SamplerState_sampler_open && earlier.session.state == pb.ArmState_armed
	})
}

// isDrainedHost reports whether s is on the path only for ports that have moved to other switches.
func (t *originTable) isDrainedHost(s *session) bool {
	return t.hasOrigin(func(o *origin) bool { return o.session == s }) && !t.hasOrigin(func(o *origin) bool {
		return o.session == s && (!t.hasOpenSuccessor(o) || (!o.isClosed && !o.isStopping))
	})
}

// isAwaitingNIC reports whether o has lost its NIC, or never had it, not too long ago.
func (t *traceProgress) isAwaitingNIC(o *origin) bool {
	return t.termination.stopTime == unset && !o.isStopping && t.now < o.stateTime+timing.migrationTimeout &&
		(o.closeState == pb.SamplerState_sampler_port_removed || o.sampler.GetState() == pb.SamplerState_sampler_port_not_found)
}

// followsNIC reports whether o is a forward origin at a NIC, or at the external port of the switch of a NIC that is its own gateway.
func (t *traceProgress) followsNIC(o *origin) bool {
	return !o.isReply() && (t.plan.GetOriginVm() != "" || o.GetFollowedPort() != "")
}

func (f *nicFollower) lookForNIC() {
	isLooking := f.isLookingForNIC()
	for _, o := range f.origins {
		switch {
		case !f.followsNIC(o):
		case f.mayBeEvacuated(o):
			o.isStopping, isLooking = f.isSuperseded(o), true
		case o.isOpen():
			isIdle := f.now >= max(o.matchTime, f.nextLookupTime)+idleLookupInterval && !f.isKnownBusy(o, f.now)
			isLooking = isLooking || isIdle
			if o.isMisplaced {
				o.session.pollStatus(minStaleDuration)
			}
		}
	}
	if isLooking {
		if f.now >= f.nextLookupTime {
			f.actions.LookupNIC, f.nextLookupTime = true, f.now+f.computeLookupInterval()
		}
		f.wakeAt(f.nextLookupTime)
	}
}

// computeLookupInterval returns the time until the next lookup. It grows with the outage of a first hop that may be evacuated.
func (f *nicFollower) computeLookupInterval() time.Duration {
	const outageDivisor = 4
	interval := idleLookupInterval
	for _, o := range f.origins {
		if !o.isReply() && (!o.isClosed || f.isAwaitingNIC(o)) {
			interval = min(interval, o.session.measureOutage(f.now)/outageDivisor)
		}
	}
	return max(interval, timing.lookupInterval)
}

// isKnownBusy reports whether the flow of o can be presumed to go on until endTime without a status: it has used the rate limit so far, its
// packets are delivered, and no last hop has reported a gap in them. That report can be lost, so the presumption ends in time to
// follow the NIC within the window.
func (f *nicFollower) isKnownBusy(o *origin, endTime time.Duration) bool {
	isSampleUniform := !f.plan.GetWaitsForLoss() && !f.plan.GetProbe() && f.isSoleOrigin(o) && f.isSteady(o)
	mayHaveGap := !f.loss.hasDelivery || f.hasSession(func(s *session) bool {
		return s.deliveryGapCount > 0 || (s.hasDelivered && s.state != pb.ArmState_armed)
	})
	grantEndTime := o.session.statusTime + computeDuration(float64(f.countUnused(o)), f.estimateRate(o))
	windowEndTime := o.session.statusTime + f.getWindow() - o.getWindowUsed()
	return isSampleUniform && !mayHaveGap && !o.isMisplaced && endTime < min(grantEndTime+timing.unsettledPollInterval, windowEndTime-2*idleLookupInterval)
}

// isLookingForNIC reports whether the latest origin of a selector at a planned NIC awaits that NIC.
func (t *traceProgress) isLookingForNIC() bool {
	return t.hasOrigin(func(o *origin) bool {
		if !t.followsNIC(o) || !t.isAwaitingNIC(o) {
			return false
		}
		latest, _ := t.findLatestOrigin(o.Origin)
		return latest == o
	})
}
