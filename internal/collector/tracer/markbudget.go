package tracer

import (
	"cmp"
	"math"
	"time"
)

// pathSearchTime is for how long the first marks of a trace may take to show its path.
const pathSearchTime = 3 * time.Second

// windowStepCount steps of an extension make up the plan's window.
const windowStepCount = 8

// PathKnowledge is how well a trace knows the switches that its next marks will cross.
type PathKnowledge uint8

const (
	// NotMarking means that no sampler is open.
	NotMarking PathKnowledge = iota
	// PathPredicted means that marking has just begun, and any hint may be on the path.
	PathPredicted
	// PathUnknown means that no mark has been seen for pathSearchTime, as with an idle flow.
	PathUnknown
	// PathKnown means that marks have been delivered or lost, or have had pathSearchTime.
	PathKnown
)

// MarkDemand is what a trace needs of the budgets of switches. ListMarkedSwitches changes only when it does.
type MarkDemand struct {
	Knowledge       PathKnowledge
	PathSwitchCount int
	// MarksPerSecond bounds the marks of all samplers together.
	MarksPerSecond float64
}

// markBudget is the tracer's part in keeping switches within their budgets. The zero value restricts nothing.
type markBudget struct {
	isHeld bool
	// maxRate, unless it is 0, bounds the marks a second of all directions together.
	maxRate float64
	// rateDivisor, unless it is 0, divides the rate of each direction, because a switch of the path falls behind.
	rateDivisor uint32
	// The divisor had cost the sample lostTime at divisorTime, and has cost it lostShare of the time since.
	lostTime, divisorTime time.Duration
	lostShare             float64
	// firstMarkTime is when a mark was first seen, if hasSeenMark.
	firstMarkTime time.Duration
	hasSeenMark   bool
	demand        MarkDemand
}

// GetMarkDemand returns the demand as of the latest Advance.
func (t *rateModel) GetMarkDemand() MarkDemand { return t.budget.demand }

// ListMarkedSwitches returns the switches of which GetMarkDemand needs the budget.
func (t *rateModel) ListMarkedSwitches() (switchIDs []string) {
	knowledge := t.budget.demand.Knowledge
	if knowledge == NotMarking || knowledge == PathUnknown {
		return nil
	}
	for _, s := range t.sessions {
		if s.isOnPath {
			switchIDs = append(switchIDs, s.switchID)
		}
	}
	if knowledge == PathPredicted {
		for _, switchID := range t.plan.GetHintSwitchIds() {
			if s := t.findSession(switchID); s == nil || !s.isOnPath {
				switchIDs = append(switchIDs, switchID)
			}
		}
	}
	return switchIDs
}

// HoldMarking pauses or resumes the samplers from the next Advance on. Their windows do not run meanwhile. Until the path is
// known, each may still make the one mark that finds it.
func (t *rateModel) HoldMarking(isHeld bool) { t.budget.isHeld = isHeld }

// LimitRate bounds the marks a second of all directions together, from the next Advance on.
func (t *rateModel) LimitRate(marksPerSecond float64) { t.budget.maxRate = marksPerSecond }

func (t *rateModel) countDirections() float64 {
	if t.plan.GetTraceReplies() {
		return 2
	}
	return 1
}

// getReservedRate returns the most marks a second that LimitRate leaves to one direction.
func (t *rateModel) getReservedRate() float64 {
	return min(t.plan.GetMarksPerSecond(), cmp.Or(t.budget.maxRate, math.Inf(1))/t.countDirections())
}

// getBudgetRate returns the most marks a second that the switches of the path leave to one direction.
func (t *rateModel) getBudgetRate() float64 {
	return t.getReservedRate() / float64(max(t.budget.rateDivisor, 1))
}

// updateRateDivisor takes the highest divisor of the switches on the path. It applies to interactive traces too.
func (t *rateModel) updateRateDivisor() {
	b := &t.budget
	b.lostTime += time.Duration(b.lostShare * float64(t.now-b.divisorTime))
	b.rateDivisor, b.lostShare, b.divisorTime = 0, 0, t.now
	for _, s := range t.sessions {
		if s.isOnPath && t.config.GetMarkRateDivisor != nil {
			b.rateDivisor = max(b.rateDivisor, t.config.GetMarkRateDivisor(s.switchID))
		}
	}
	for _, o := range t.origins {
		if b.rateDivisor <= 1 || b.isHeld || !o.isOpen() {
			continue
		}
		// A flow that has fewer packets than the divided rate loses no mark.
		fullRate := min(t.getReservedRate(), t.getMarkRate())
		if !t.plan.GetProbe() {
			fullRate = min(fullRate, o.measureMatchRate())
		}
		if fullRate > t.getBudgetRate() {
			b.lostShare = max(b.lostShare, 1-t.getBudgetRate()/fullRate)
			t.extendWindow(o)
		}
	}
}

// extendWindow rounds the lost time up to a step, so that few requests are needed and each precedes the end of the window. It
// leaves o, which is open, the time to prove its sample by the deadline.
func (t *rateModel) extendWindow(o *origin) {
	step := max(t.plan.GetWindow().AsDuration()/windowStepCount, timing.tick)
	spareTime := t.deadline - timing.proofTime - (o.session.statusTime + t.plan.GetWindow().AsDuration() + o.discovery.windowUsed - o.getWindowUsed())
	t.windowExtension = max(t.windowExtension, min(t.budget.lostTime+step+step/2, spareTime).Truncate(step))
	t.wakeAt(t.now + step/4)
}

// computeHeldLimit returns the mark limit while HoldMarking applies.
func (t *rateModel) computeHeldLimit() uint32 {
	if t.budget.demand.Knowledge == PathKnown {
		return 0
	}
	return 1
}

func (t *rateModel) updateMarkDemand() {
	b, openTime := &t.budget, Never
	for _, o := range t.origins {
		if o.isOpen() {
			openTime = min(openTime, o.firstOpenTime)
		}
	}
	if b.demand = (MarkDemand{}); t.phase != marking || openTime == Never {
		return
	}
	for _, s := range t.sessions {
		if s.isOnPath {
			b.demand.PathSwitchCount++
		}
		if s.hasForwarded && !b.hasSeenMark {
			b.hasSeenMark, b.firstMarkTime = true, t.now
		}
	}
	b.demand.MarksPerSecond = t.countDirections() * t.getReservedRate()
	switch {
	case t.loss.hasDelivery || t.loss.signTime != unset || b.hasSeenMark && t.now >= b.firstMarkTime+pathSearchTime:
		b.demand.Knowledge = PathKnown
	case b.hasSeenMark || t.now < openTime+pathSearchTime:
		b.demand.Knowledge = PathPredicted
	default:
		b.demand.Knowledge = PathUnknown
	}
}
