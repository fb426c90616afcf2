package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
)

// A queue that drops probes may have been filled by them. The last probes then follow a pause, and show whether it stays
// full without them. A wildcard keeps one in wildcardProbeDivisor, because only some of its probes meet that queue.
const wildcardProbeDivisor = 5

// computeProbeLimit returns how many probes o sends before the pause, or unlimited if it has none to keep.
func (t *Tracer) computeProbeLimit(o *origin) uint32 {
	probeCount := uint32(min(t.getOriginRate(o)*t.plan.GetWindow().AsDuration().Seconds(), float64(t.plan.GetPacketCap())))
	if t.hasFinalGrant(o) {
		probeCount = min(probeCount, sumGrants(t.state.GetGrants(), o.holds))
	}
	heldCount := uint32(evidence.ResumedProbeCount)
	if o.isWildcard {
		heldCount = max(heldCount, probeCount/wildcardProbeDivisor)
	}
	if probeCount <= heldCount {
		return unlimited
	}
	return probeCount - heldCount
}

// updateProbePause reports whether the samplers keep their last probes now.
func (t *Tracer) updateProbePause() bool {
	if !t.plan.GetProbe() || t.loss.signTime == unset {
		return false
	}
	if t.probePauseTime == unset && !t.hasOrigin(func(o *origin) bool {
		return o.isOpen() && t.countUnused(o) > 0 && o.sampler.GetMarkedCount() < o.sampler.GetMarkLimit()
	}) && t.hasOrigin(func(o *origin) bool { return o.isOpen() && o.sampler.GetMarkedCount() >= t.computeProbeLimit(o) }) {
		t.probePauseTime = t.now
	}
	var duration time.Duration
	switch firstRoundTime := t.loss.signTime + t.getTransitBound() + timing.clockMargin; {
	case t.review.probePauseDuration > 0:
		duration = t.review.probePauseDuration + timing.clockMargin
	case t.review.time <= firstRoundTime:
		// The first round will show whether a queue is the cause.
		duration = t.getTransitBound() + timing.answerTimeout
	default:
		return false
	}
	t.wakeAt(t.probePauseTime + duration)
	return t.probePauseTime == unset || t.now < t.probePauseTime+duration
}
