package tracer

import (
	"math"
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The backends of a load balancer are found one by one, and each needs few IDs. Rounds of a third of the cap would give
// all to those that were found first, so each sampler holds only what it is about to use.
const (
	// A sampler holds the IDs for holdingTime, at least minHeldCount, and gets more when half of them are used.
	holdingTime  = time.Second
	minHeldCount = 2
	// One in lateReserveDivisor IDs of the cap is kept for origins without any, until the forward sample is nearly complete.
	lateReserveDivisor = 32
	minTopUpInterval   = 250 * time.Millisecond
)

// hasManyReplyPorts reports whether the connections of a wildcard have been delivered at several ports.
func (t *originTable) hasManyReplyPorts() bool {
	portCount := 0
	for _, o := range t.origins {
		if o.isReply() && !o.isUnusedPrediction() && o.closeState != pb.SamplerState_sampler_port_removed && o.isWildcard {
			portCount++
		}
	}
	return portCount > 1
}

// topUpIDs appends a round of grants for takers, if one of them has used half of what it is to hold.
func (g *grantPlanner) topUpIDs(grants []*pb.Grant, takers []*origin) []*pb.Grant {
	packetCap := g.plan.GetPacketCap()
	freeCount := countFreeIDs(grants, packetCap)
	forwardBudget := freeCount - min(freeCount, g.computeReplyReserve(grants))
	if g.hasOrigin(func(o *origin) bool { return o.isReply() && o.hasMatched }) {
		// Replies flow, so an origin that opens after the cap is granted would have had some too.
		for _, o := range g.origins {
			if o.GetFollowsDeliveries() && !o.hasMatched && !o.isClosed && !o.isStopping && !o.isUnusedPrediction() && o.session.state == pb.ArmState_armed &&
				o.session.status.GetArmsAhead() && o.epoch != 0 {
				takers = append(takers, o)
			}
		}
	}
	gateways := g.listActiveGateways()
	shares, isDue, isForwardRunning := make([]share, len(takers)), false, false
	for index, o := range takers {
		rate, unusedCount := g.measureActiveRate(o), float64(g.countUnused(o))
		heldCount := max(minHeldCount, math.Ceil(rate*holdingTime.Seconds()))
		switch {
		case slices.Contains(gateways, o):
			rate = min(g.getOriginRate(o), max(rate/2, o.measureMatchRate()))
			heldCount = max(minGatewayHeldCount, min(math.Ceil(rate*gatewayHoldingTime.Seconds()), maxGrantGrowth*float64(o.sampler.GetMarkedCount()+1)))
		case o.isReply() && !g.hasManyReplyPorts():
			heldCount = max(minGatewayHeldCount, heldCount)
		case o.isReply():
			// A few marks say little about its rate.
			heldCount = min(heldCount, max(minHeldCount, float64(o.sampler.GetMarkedCount())))
			// The requests that came before its grants have left as many replies to mark.
			heldCount = max(heldCount, min(float64(o.sampler.GetDeliveryCount())-float64(o.sampler.GetMarkedCount()), float64(o.sampler.GetMatchedCount()+minHeldCount)))
		}
		shares[index] = share{isReply: o.isReply(), rate: rate, unusedCount: unusedCount, maxUnusedCount: heldCount, keepsShare: slices.Contains(gateways, o)}
		if o.isReply() && o.sampler.GetDeliveryCount() > 0 {
			// The last IDs go to the ports with the fewest marks for their deliveries.
			shares[index].rate = min(rate, g.getMarkRate()*float64(o.sampler.GetDeliveryCount())/float64(g.countGranted(o, grants)+1)/float64(len(takers)))
		}
		isDue = isDue || (unusedCount <= heldCount/2 && (o.isReply() || forwardBudget > 0))
		isForwardRunning = isForwardRunning || (!o.isReply() && gateways == nil && unusedCount > rate*minTopUpInterval.Seconds())
		o.session.pollStatus(max(minTopUpInterval, computeDuration(max(1, unusedCount-heldCount/2), rate)))
	}
	reserveCount := packetCap / lateReserveDivisor
	// The last few IDs would otherwise go to the forward sampler once the replies have ended, after a pause that spoils its sample.
	isLastRound := !isForwardRunning && gateways == nil && forwardBudget == 0 && freeCount <= reserveCount && len(g.newOrigins) == 0 &&
		!g.hasOrigin(func(o *origin) bool { return o.isReply() && !o.isUnusedPrediction() && !o.hasMatched })
	if !isDue && !isLastRound {
		return grants
	}
	if isLastRound {
		for index := range shares {
			shares[index].maxUnusedCount += float64(freeCount)
		}
	}
	if isForwardRunning && freeCount > reserveCount {
		freeCount -= reserveCount
	} else if isForwardRunning {
		for index := range shares {
			shares[index].maxUnusedCount = 1
		}
	}
	divideIDs(shares, freeCount, forwardBudget, g.computeReplyBudget(grants), math.Inf(1))
	for index, o := range takers {
		grants = appendGrants(grants, uint32(o.index), o.epoch, false, shares[index].addedCount, g.getAllowedIDs(o), countProvisionalIDs(packetCap))
	}
	return grants
}

// measureActiveRate is measureRate without the time in which o waited for its first packet.
func (g *grantPlanner) measureActiveRate(o *origin) float64 {
	if o.sampler.GetMarkedCount() == 0 || g.plan.GetWaitsForLoss() {
		return g.measureRate(o)
	}
	return min(g.getMarkRate(), float64(o.sampler.GetMarkedCount()+1)/max(0, o.getWindowUsed()-o.discovery.idleTime).Seconds())
}
