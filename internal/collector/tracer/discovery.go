package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Discovery packets find the hops that are not armed yet, so that no packet of the sample meets one. Their grant declares
// them before they are marked. They are needed if hops arm for each trace, if a hint is not armed, and before a short sample.
const (
	// maxDiscoveryCount bounds the packets for one connection. A wildcard may take one in wildcardDiscoveryDivisor IDs
	// of the cap, to find the branches of its connections.
	maxDiscoveryCount        = 10
	wildcardDiscoveryDivisor = 6
)

// discovery is the latest round of discovery packets of an origin.
type discovery struct {
	// grantTime is when packetCount IDs were granted, and useTime when the last was seen to be used.
	grantTime, useTime time.Duration
	packetCount        uint32
	// windowUsed is what the rounds have taken of the window of the sampler in epoch. The sample gets it back.
	windowUsed time.Duration
	// idleTime is what had run of the window at the first mark.
	idleTime time.Duration
	epoch    uint64
}

// planDiscovery returns how many discovery IDs o gets now, and whether its sample may begin.
func (g *grantPlanner) planDiscovery(o *origin) (packetCount uint32, isDone bool) {
	grants, d := g.state.GetGrants(), &o.discovery
	hasSampleGrant := slices.ContainsFunc(grants, func(grant *pb.Grant) bool { return int(grant.GetOriginIndex()) == o.index && !fact.IsPathSearch(grant) })
	if hasSampleGrant || (o.GetFollowsSample() && o.session.status.GetArmsAhead()) {
		return 0, true
	}
	grantedCount, packetCap := g.countGranted(o, grants), g.plan.GetPacketCap()
	armsPerTrace, branchCount := !o.session.status.GetArmsAhead(), uint32(0)
	if armsPerTrace && o.isWildcard {
		// The window may allow fewer marks than the cap.
		markCount := uint32(min(float64(packetCap), g.plan.GetMarksPerSecond()*g.plan.GetWindow().AsDuration().Seconds()))
		branchCount = markCount / wildcardDiscoveryDivisor / uint32(len(g.origins))
	}
	canRepeat := grantedCount < min(branchCount+maxDiscoveryCount, 2*packetCap/3) && g.now < g.computeLatestStart()
	if grantedCount == 0 {
		if g.hasSession(g.awaitsHint) && g.now < g.computeLatestStart() {
			g.wakeAt(g.now + timing.statusPollInterval)
			return 0, false
		}
		if !g.decidePreparation(o) {
			return 0, false
		}
		return 1, !canRepeat || (!armsPerTrace && !g.hasSession(g.isUnarmedHint) && g.preparation != preparationRunning)
	}
	if g.countUnused(o) > 0 {
		d.useTime = unset
		return 0, false
	}
	if d.useTime == unset {
		d.useTime, d.windowUsed, d.epoch = g.now, max(d.windowUsed, g.computeDiscoveryTime(o)), o.epoch
	}
	// A switch without records may have seen the damaged marks of another trace.
	suspectsOwnLoss := func(s *session) bool {
		return s.status.GetSuspectsLoss() && (s == o.session || len(s.status.GetPreviousSwitchIds()) > 0)
	}
	settleTime, isDelivered := d.useTime+g.getTransitBound(), g.hasDelivery(o.GetDirection())
	if isDelivered || g.hasSession(suspectsOwnLoss) {
		settleTime = d.useTime + min(time.Duration(branchCount), 1)*timing.statusPollInterval
	} else if g.preparation == preparationRunning && len(g.silentLinks) == 0 {
		// The transit bound does not limit the time in a hop.
		settleTime += g.getTransitBound()
	}
	hasArmedHop := g.hasSession(func(s *session) bool { return s.isOnPath && s != o.session && s.armTime > d.grantTime })
	// A slow flow is not searched for branches, because that would use up its window.
	isFast := d.useTime-d.grantTime <= g.computeMarkingTime(d.packetCount)*3/2+timing.silentLinkDelay
	switch g.wakeAt(settleTime); {
	case !canRepeat:
		return 0, true
	case g.isPathBlocked(o):
		return 0, false
	case hasArmedHop && (!isDelivered || branchCount > 0):
		return max(1, min(d.packetCount, branchCount-min(branchCount, grantedCount))), false
	case g.now < settleTime:
		return 0, false
	case isDelivered && isFast && grantedCount < branchCount:
		return min(3*grantedCount+1, branchCount-grantedCount), false
	}
	return 0, true
}

// grantDiscoveryIDs begins a round of packetCount discovery packets of o.
func (g *grantPlanner) grantDiscoveryIDs(grants []*pb.Grant, o *origin, packetCount uint32) []*pb.Grant {
	o.discovery = discovery{grantTime: g.now, useTime: unset, packetCount: packetCount, idleTime: o.discovery.idleTime}
	return appendGrants(grants, uint32(o.index), o.epoch, true, packetCount, g.getAllowedIDs(o), 0)
}

// awaitsHint reports whether the first status of the hint s is about to come. A cap that has few IDs to spare for
// discovery also waits for its rule.
func (g *grantPlanner) awaitsHint(s *session) bool {
	if g.plan.GetPacketCap() < 3*maxDiscoveryCount {
		return g.isUnarmedHint(s) && s.state != pb.ArmState_refused && g.now < g.config.SubmitTime+timing.siblingTimeout
	}
	return !s.isOnPath && s.status == nil && s.state == pb.ArmState_arming && g.now < s.stateTime+timing.hintTimeout
}

// isUnarmedHint reports whether s may be on the path, and may be armed soon.
func (g *grantPlanner) isUnarmedHint(s *session) bool {
	return !s.isOnPath && (s.state == pb.ArmState_arming || s.state == pb.ArmState_refused || g.isRestarting(s))
}
