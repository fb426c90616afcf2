package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// spreadTolerance allows for the rounding of a rate that spreads the cap over the window.
const spreadTolerance = 1.02

// pacingState has the rates at which the IDs that outlive a reboot last for the window.
type pacingState struct {
	// voidCount is the IDs of ended epochs, and freeCount those without a grant, when rates was computed.
	voidCount, freeCount uint32
	// rates lacks a direction that needs no lower rate.
	rates map[pb.Direction]float64
}

// computeRemainingWindow returns the window of a sampler that is created now. A direction has one window, whatever
// restarts or migrates; the time without an agent does not count, nor that between two switches if nothing has matched.
// A sampler keeps the longest window that it was ever sent, so an unknown must not lengthen it.
func (t *originTable) computeRemainingWindow(o *origin) time.Duration {
	window := t.plan.GetWindow().AsDuration()
	var usedTime time.Duration
	switch startAges, index := t.state.GetWindowStartAges(), int(o.GetDirection()-pb.Direction_forward); {
	case t.isIdleSuccessor(o):
		usedTime = t.computeIdleTime(o)
		for _, earlier := range t.origins[:o.index] {
			if proof.IsSameEntry(earlier.Origin, o.Origin) {
				usedTime += earlier.getWindowUsed()
			}
		}
	case index < len(startAges):
		usedTime = o.getEndOfContact(t.now) - t.config.SubmitTime - time.Duration(startAges[index])
	default:
		usedTime = t.computeIdleTime(o)
	}
	return min(window, max(window-usedTime, timing.idleReplyTime))
}

// computeSamplerWindow returns the window to send to o. Only a sampler that is known to be open gets the trace's extension, on top of
// the window with which it was created.
func (t *originTable) computeSamplerWindow(o *origin) time.Duration {
	remainingTime := t.computeRemainingWindow(o)
	if !o.isOpen() || o.session.state != pb.ArmState_armed {
		return remainingTime
	}
	if o.windowEpoch != o.epoch {
		o.windowEpoch, o.baseWindow = o.epoch, min(remainingTime+o.getWindowUsed(), t.plan.GetWindow().AsDuration())
	}
	if t.windowExtension == 0 {
		return remainingTime
	}
	return o.baseWindow + t.windowExtension
}

// isIdleSuccessor reports whether o follows a migration, and the earlier origins have reported that nothing matched.
func (t *originTable) isIdleSuccessor(o *origin) bool {
	return !o.isReply() && o.index >= len(t.plan.GetOrigins()) && !t.hasOrigin(func(other *origin) bool {
		return other.hasMatched || (other.index < o.index && !other.isReply() && other.sampler == nil)
	})
}

// getEndOfContact returns now, or since when the switch of o has not answered.
func (o *origin) getEndOfContact(now time.Duration) time.Duration {
	if o.session.unansweredSince != unset {
		return o.session.unansweredSince
	}
	return now
}

// computeIdleTime returns for how long this driver has seen o watch a flow that has not matched.
func (t *originTable) computeIdleTime(o *origin) time.Duration {
	if o.isReply() || o.firstOpenTime == unset || t.hasOrigin(func(other *origin) bool { return other.hasMatched }) {
		return 0
	}
	return max(0, o.getEndOfContact(t.now)-o.firstOpenTime)
}

// computeDiscoveryTime returns the part of the window of o that its sample gets back: that from the first discovery
// packet on, as far as the deadline leaves time for it.
func (t *originTable) computeDiscoveryTime(o *origin) time.Duration {
	endTime := t.now + t.plan.GetWindow().AsDuration() - o.getWindowUsed()
	return max(0, min(o.getWindowUsed()-o.discovery.idleTime, t.deadline-timing.proofTime-endTime))
}

// updatePacing lowers the rate of a trace that is to last for its window, when a reboot has voided IDs and after
// each later grant.
func (t *rateModel) updatePacing() {
	grants, startAges := t.state.GetGrants(), t.state.GetWindowStartAges()
	voidCount := sumGrants(grants, t.isVoid)
	freeCount := countFreeIDs(grants, t.plan.GetPacketCap())
	isCurrent := voidCount == t.pacing.voidCount && (voidCount == 0 || freeCount == t.pacing.freeCount)
	if isCurrent || len(startAges) == 0 || t.plan.GetWaitsForLoss() || t.mayRegainIDs() {
		return
	}
	// The origins of one direction together mark at the rate of one.
	unusedCounts := map[pb.Direction]float64{}
	for _, o := range t.origins {
		if !o.isClosed && !o.isStopping && t.countGranted(o, grants) > 1 {
			unusedCounts[o.GetDirection()] += max(0, float64(t.countUnused(o))-(t.now-o.session.statusTime).Seconds()*t.estimateRate(o))
		}
	}
	t.pacing = pacingState{voidCount: voidCount, freeCount: freeCount, rates: map[pb.Direction]float64{}}
	window, planRate := t.plan.GetWindow().AsDuration(), t.plan.GetMarksPerSecond()
	if float64(len(unusedCounts))*planRate*window.Seconds() > spreadTolerance*float64(t.plan.GetPacketCap()) {
		return
	}
	remainingTime := window - (t.now - t.config.SubmitTime - time.Duration(startAges[0]))
	totalCount := float64(freeCount) + unusedCounts[pb.Direction_forward] + unusedCounts[pb.Direction_reply]
	for direction, unusedCount := range unusedCounts {
		// A direction keeps the IDs that it holds, so the other can get only the free ones.
		usableCount := min(max(totalCount/float64(len(unusedCounts)), unusedCount), unusedCount+float64(freeCount))
		if usableCount >= 1 && usableCount < planRate*remainingTime.Seconds() {
			t.pacing.rates[direction] = usableCount / remainingTime.Seconds()
		}
	}
}
