package tracer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The connections of a wildcard may enter at several gateways. Their marks are one uniform sample only if each gateway
// marks in proportion to its packets, and all end together.
const (
	// equalWeight of the marks is divided equally, so that a gateway with few packets is sampled too.
	equalWeight = 0.15
	// A rate changes if it is wrong by more than maxRateError.
	maxRateError = 0.1
	// A gateway holds the IDs for gatewayHoldingTime, and at least minGatewayHeldCount.
	gatewayHoldingTime  = 2 * time.Second
	minGatewayHeldCount = 4
	// The gateways are asked for their counts gatewayPollCount times in a sample at the rate limit.
	gatewayPollCount = 50
)

// mayEnterAtSeveralGateways reports whether several planned origins can have packets of the flow at one time.
func (t *rateModel) mayEnterAtSeveralGateways() bool {
	return len(t.plan.GetOrigins()) > 1 && !t.plan.GetProbe() && t.isWildcard()
}

// listActiveGateways returns the planned origins that have matched packets, or nil unless there are several.
func (t *rateModel) listActiveGateways() []*origin {
	if !t.mayEnterAtSeveralGateways() {
		return nil
	}
	gateways := slices.DeleteFunc(slices.Clone(t.origins[:len(t.plan.GetOrigins())]), func(o *origin) bool { return !o.hasMatched })
	if len(gateways) < 2 {
		return nil
	}
	return gateways
}

// getOriginRate returns the rate limit of the sampler of o.
func (t *rateModel) getOriginRate(o *origin) float64 {
	maxRate := cmp.Or(t.pacing.rates[o.GetDirection()], t.plan.GetMarksPerSecond())
	return min(maxRate, cmp.Or(o.controlRate, maxRate), t.getBudgetRate(), t.getMarkRate()*t.computeRateFactor(o)) * o.rateShare
}

// measureMatchRate returns the packets that o has matched in a second, since its first.
func (o *origin) measureMatchRate() float64 {
	return float64(o.sampler.GetMatchedCount()) / max(minTopUpInterval, o.session.statusTime-o.firstMatchTime).Seconds()
}

// balanceGateways divides the rate among the gateways of a flow that has more packets than can be marked.
func (t *rateModel) balanceGateways() {
	if planned := t.origins[:len(t.plan.GetOrigins())]; t.plan.GetProbe() && len(planned) > 1 && t.isSpreadOverWindow() && proof.HasWildcard(planned[0].GetSelector()) {
		// Each gateway sends probes.
		for _, o := range planned {
			o.rateShare = 1 / float64(len(planned))
		}
	}
	gateways := slices.DeleteFunc(t.listActiveGateways(), func(o *origin) bool { return !o.isOpen() })
	var totalRate, maxRate float64
	for _, o := range gateways {
		totalRate, maxRate = totalRate+o.measureMatchRate(), max(maxRate, o.measureMatchRate())
		o.session.pollStatus(max(timing.statusPollInterval, min(t.now-o.firstMatchTime, t.computeMarkingTime(t.plan.GetPacketCap())/gatewayPollCount)))
	}
	if totalRate == 0 {
		return
	}
	computeWeight := func(rate float64) float64 { return (1-equalWeight)*rate/totalRate + equalWeight/float64(len(gateways)) }
	// The busiest gateway marks at the rate limit. If the cap is to last for the window, all do so together.
	limitedRate, limitedWeight := maxRate, computeWeight(maxRate)
	if t.isSpreadOverWindow() {
		limitedRate, limitedWeight = totalRate, 1
	}
	for _, o := range gateways {
		rateShare := 1.0
		if limitedRate > t.getMarkRate() {
			rateShare = computeWeight(o.measureMatchRate()) / limitedWeight
		}
		if math.Abs(rateShare-o.rateShare) > maxRateError*rateShare {
			o.rateShare = rateShare
		}
	}
}

// isSpreadOverWindow reports whether the rate limit lets the cap last for the window with one first hop for each direction.
func (t *rateModel) isSpreadOverWindow() bool {
	markCount := t.getMarkRate() * t.plan.GetWindow().AsDuration().Seconds()
	if t.plan.GetTraceReplies() {
		markCount *= 2
	}
	return markCount <= spreadTolerance*float64(t.plan.GetPacketCap())
}

// hasLastGatewayIDs reports whether o is one of several gateways, and the free IDs are all kept for replies that flow.
func (t *rateModel) hasLastGatewayIDs(o *origin) bool {
	grants := t.state.GetGrants()
	return slices.Contains(t.listActiveGateways(), o) && t.hasOrigin(func(other *origin) bool { return other.isReply() && other.hasMatched }) &&
		countFreeIDs(grants, t.plan.GetPacketCap()) <= t.computeReplyReserve(grants)
}

// stopGatewaysTogether ends the sample when one gateway has used its last ID. The others would prolong a period in which its
// packets cannot be marked.
func (t *rateModel) stopGatewaysTogether() {
	gateways := t.listActiveGateways()
	if !slices.ContainsFunc(gateways, func(o *origin) bool { return o.closeState == pb.SamplerState_sampler_cap_reached }) {
		return
	}
	var markedCount, unusedCount uint32
	for _, o := range gateways {
		markedCount, unusedCount = markedCount+o.sampler.GetMarkedCount(), unusedCount+t.countUnused(o)
	}
	for _, o := range t.origins[:len(t.plan.GetOrigins())] {
		o.isStopping = o.isStopping || (o.isOpen() && markedCount >= 2*unusedCount)
	}
}
