package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
)

// A queue that drops probes may have been filled by them. The last probes then follow a pause, and show whether it stays
// full without them. A wildcard keeps one in wildcardProbeDivisor, because only some of its probes meet that queue.
const wildcardProbeDivisor = 5

// computeProbeLimit returns how many probes o sends before the pause, or unlimited if it has none to keep.
func (c *samplerController) computeProbeLimit(o *origin) uint32 {
	probeCount := uint32(min(c.getOriginRate(o)*c.plan.GetWindow().AsDuration().Seconds(), float64(c.plan.GetPacketCap())))
	if c.hasFinalGrant(o) {
		probeCount = min(probeCount, sumGrants(c.state.GetGrants(), o.holds))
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
func (c *samplerController) updateProbePause() bool {
	if !c.plan.GetProbe() || c.loss.signTime == unset {
		return false
	}
	if c.probePauseTime == unset && !c.hasOrigin(func(o *origin) bool {
		return o.isOpen() && c.countUnused(o) > 0 && o.sampler.GetMarkedCount() < o.sampler.GetMarkLimit()
	}) && c.hasOrigin(func(o *origin) bool { return o.isOpen() && o.sampler.GetMarkedCount() >= c.computeProbeLimit(o) }) {
		c.probePauseTime = c.now
	}
	var duration time.Duration
	switch firstRoundTime := c.loss.signTime + c.getTransitBound() + timing.clockMargin; {
	case c.analysis.probePauseDuration > 0:
		duration = c.analysis.probePauseDuration + timing.clockMargin
	case c.analysis.time <= firstRoundTime:
		// The first round will show whether a queue is the cause.
		duration = c.getTransitBound() + timing.answerTimeout
	default:
		return false
	}
	c.wakeAt(c.probePauseTime + duration)
	return c.probePauseTime == unset || c.now < c.probePauseTime+duration
}
