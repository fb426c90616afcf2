package tracer

// rateModel sets the rate limit of each origin, and estimates the rate at which it marks.
type rateModel struct {
	traceProgress
	budget markBudget
	pacing pacingState
}

// isSteady reports whether o has marked at the rate limit so far.
func (t *rateModel) isSteady(o *origin) bool {
	return o.sampler.GetMarkedCount() >= minSteadyCount && t.estimateRate(o) >= steadyRateShare*t.getMarkRate()
}

// getMarkRate returns the rate limit of the samplers. A trace that waits for loss spends a third of its cap on keeping
// the counts aligned.
func (t *traceProgress) getMarkRate() float64 {
	rate := t.plan.GetMarksPerSecond()
	if !t.isWaitingForLoss() {
		return rate
	}
	alignmentRate := float64(t.plan.GetPacketCap()) / 3 / t.plan.GetWindow().AsDuration().Seconds()
	if t.plan.GetTraceReplies() {
		alignmentRate /= 2
	}
	return min(rate, alignmentRate)
}

// measureRate returns the marks that o has made in a second, or the rate limit before it has run.
func (t *rateModel) measureRate(o *origin) float64 {
	if windowUsed := o.getWindowUsed(); windowUsed > 0 && !t.plan.GetWaitsForLoss() {
		return min(t.getOriginRate(o), float64(o.sampler.GetMarkedCount()+1)/windowUsed.Seconds())
	}
	return t.getOriginRate(o)
}

// measureGroupRate sums the rates of o and of the origins that share its rate limit, such as the replies of a wildcard's
// connections behind a source NAT. Origins that follow deliveries divide the rate of the forward marks among them.
func (t *rateModel) measureGroupRate(o *origin) (rate float64) {
	for _, other := range t.origins {
		sharesLimit := other.session == o.session || (o.GetFollowsDeliveries() && other.GetFollowsDeliveries())
		if other == o || (sharesLimit && other.GetDirection() == o.GetDirection() && other.hasMatched && other.isOpen()) {
			rate += t.measureRate(other)
		}
	}
	return rate
}

// estimateRate returns the marks that o makes in a second.
func (t *rateModel) estimateRate(o *origin) float64 {
	if groupRate := t.measureGroupRate(o); groupRate > t.getMarkRate() {
		return t.measureRate(o) * t.getMarkRate() / groupRate
	}
	return t.measureRate(o)
}

// isSlow reports whether o has watched its flow for idleReplyTime, and its group marks at under half of the rate limit.
func (t *rateModel) isSlow(o *origin) bool {
	return o.getWindowUsed() >= timing.idleReplyTime && (!o.hasMatched || t.measureGroupRate(o) < t.getOriginRate(o)/2)
}

// isSparse reports whether o marks forward packets, but few.
func (t *rateModel) isSparse(o *origin) bool { return !o.isReply() && o.hasMatched && t.isSlow(o) }
