package tracer

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A round of shared grants has at most one in sharedRoundDivisor IDs of the cap, and the last about one in
	// lastRoundDivisor, because errors in its rates cannot be corrected.
	sharedRoundDivisor = 3
	lastRoundDivisor   = 8
	// A sampler that has made minSteadyCount marks at steadyRateShare of the rate limit is not asked before a grant.
	steadyRateShare = 0.95
	minSteadyCount  = 5
	// A sampler holds at most maxGrantGrowth unused IDs for each that it has used, because a few marks say little about its rate.
	maxGrantGrowth = 6
	// For the replies of one of a wildcard's connections that is maxConnectionGrowth, and the first grant has at most one
	// in connectionGrantDivisor IDs of the cap.
	maxConnectionGrowth    = 2
	connectionGrantDivisor = 32
)

// grantPlanner divides the cap among the origins, and stores their grants.
type grantPlanner struct {
	*rateModel
	preparation preparation
}

// holds reports whether grant is for o in its hop's current epoch.
func (o *origin) holds(grant *pb.Grant) bool {
	return int(grant.GetOriginIndex()) == o.index && grant.GetEpoch() == o.epoch
}

// isVoid reports whether grant is for an epoch that has ended.
func (t *originTable) isVoid(grant *pb.Grant) bool {
	o := t.origins[grant.GetOriginIndex()]
	return o.epoch != 0 && !o.holds(grant)
}

// countGranted returns the IDs of grants that are for o, in all epochs.
func (t *traceContext) countGranted(o *origin, grants []*pb.Grant) uint32 {
	return sumGrants(grants, func(grant *pb.Grant) bool { return int(grant.GetOriginIndex()) == o.index })
}

// countUnused returns the IDs that the sampler of o had left at its latest status.
func (t *traceContext) countUnused(o *origin) uint32 {
	grantedCount := sumGrants(t.state.GetGrants(), o.holds)
	return grantedCount - min(grantedCount, o.sampler.GetMarkedCount())
}

// getAllowedIDs keeps ID 0 for the first reply. A hop takes a skipped ID for a sign of loss.
func (g *grantPlanner) getAllowedIDs(o *origin) idRange {
	if g.plan.GetTraceReplies() && g.plan.GetPacketCap() > 1 && !o.isReply() {
		return idRange{1, g.plan.GetPacketCap()}
	}
	return idRange{0, g.plan.GetPacketCap()}
}

// hasSkippedIDs reports whether the IDs of a sampler jump by so few that a hop takes it for a loss.
func (t *traceContext) hasSkippedIDs() bool {
	const maxSkippedCount = 16
	grants := t.state.GetGrants()
	for index, grant := range grants {
		nextID := findMinID(grants[:index], grant.GetOriginIndex(), grant.GetEpoch())
		if first := grant.GetPacketIds().GetFirst(); nextID > 0 && first > nextID && first-nextID <= maxSkippedCount {
			return true
		}
	}
	return false
}

// hasFinalGrant reports whether o will get no further ID.
func (g *grantPlanner) hasFinalGrant(o *origin) bool {
	grants, allowed := g.state.GetGrants(), g.getAllowedIDs(o)
	return (len(listFreeIDs(grants, max(allowed.first, findMinID(grants, uint32(o.index), o.epoch)), allowed.end)) == 0 ||
		(o.isReply() && g.computeReplyBudget(grants) == 0) || g.hasLastGatewayIDs(o)) && !g.mayRegainIDs() && !g.hasOpenPredecessor(o)
}

// computeReplyBudget returns how many of the IDs after grants the replies may get. While forward packets can be marked,
// a third of the cap is theirs, however few they are.
func (g *grantPlanner) computeReplyBudget(grants []*pb.Grant) uint32 {
	freeCount, minCount := countFreeIDs(grants, g.plan.GetPacketCap()), g.plan.GetPacketCap()/3
	if handoverCount := g.computeHandoverReserve(grants, pb.Direction_forward, minCount); handoverCount > 0 {
		// IDs that both directions reserve must go to one of them.
		return max(freeCount-min(freeCount, handoverCount), min(freeCount, g.computeReplyReserve(grants)))
	}
	if !g.hasOrigin(func(o *origin) bool { return !o.isReply() && !o.isClosed && !o.isStopping }) {
		return freeCount
	}
	forwardCount := sumGrants(grants, func(grant *pb.Grant) bool {
		holder := g.origins[grant.GetOriginIndex()]
		return !holder.isReply() && (holder.hasMatched || g.isSoleOrigin(holder))
	})
	return freeCount - min(freeCount, minCount-min(minCount, forwardCount))
}

// mayRegainIDs reports whether evidence is on its way, or at hand, that shows IDs of an ended sampler to be unused.
func (t *traceProgress) mayRegainIDs() bool {
	for index, grant := range t.state.GetGrants() {
		o := t.origins[grant.GetOriginIndex()]
		hasEnded := t.isVoid(grant) || (o.isClosed && o.closeState != pb.SamplerState_sampler_cap_reached)
		if hasEnded && (t.analysis.time < o.stateTime || t.analysis.getUsedCount(index, grant) < grant.GetPacketIds().GetCount() ||
			t.awaitsEndedEpoch(o) || (t.now < o.stateTime+timing.answerTimeout && (t.analysis.isStale() || t.awaitsLastMarks(o)))) {
			return true
		}
	}
	return false
}

// hasRebooted reports whether o held IDs in an epoch of which its switch has no records, so that none of them can be regained.
func (g *grantPlanner) hasRebooted(o *origin) bool {
	return len(o.session.status.GetEndedEpochs()) == 0 && g.countGranted(o, g.state.GetGrants()) > 0
}

// awaitsEndedEpoch reports whether records that outlived a restart of o are still to be fetched or analyzed.
func (t *traceProgress) awaitsEndedEpoch(o *origin) bool {
	return len(o.session.status.GetEndedEpochs()) > 0 && (t.analysis.isStale() || t.awaitsRecovery(o.session)) &&
		t.now < min(o.stateTime+timing.maxBacklogWait, t.computeLatestStart())
}

// writeProgress stores new grants and origins, and the request for more drivers.
func (g *grantPlanner) writeProgress() {
	if g.isWriting() {
		return
	}
	grants := g.state.GetGrants()
	var returnEvidence *pb.Evidence
	g.updatePreparation()
	if g.phase == marking && g.hasOrigin((*origin).isOpen) {
		grants, returnEvidence = g.returnUnusedIDs(slices.Clip(grants))
		grants = g.grantIDs(grants)
	}
	for index, added := range g.newOrigins {
		// The first reply is marked at once, and one that comes after the forward sample has taken the cap still is. After a
		// migration, that ID would be above those that the earlier sampler returns, and IDs are used in ascending order.
		isFirstAtPort := added.GetDirection() == pb.Direction_reply && !added.GetIsPredicted() &&
			!g.hasOrigin(func(o *origin) bool { return o.isReply() && o.hasLostPort() && o.GetPort() == added.GetPort() })
		if s := g.openSession(added.GetSwitchId()); isFirstAtPort && s.state == pb.ArmState_armed {
			allowed := idRange{0, 1}
			if g.hasOrigin(func(o *origin) bool { return o.isReply() && o.hasMatched }) {
				// Until then, each connection of a wildcard would take an ID from the forward sample for nothing.
				allowed.end = g.plan.GetPacketCap()
			}
			isPathSearch := !s.status.GetArmsAhead() || g.preparation == preparationRunning || (!g.wasIdle && g.startsRepliesAtSecondGrant())
			grants = appendGrants(slices.Clip(grants), uint32(len(g.origins)+index), s.status.GetEpoch(), isPathSearch, 1, allowed, countProvisionalIDs(g.plan.GetPacketCap()))
		}
	}
	if slices.Equal(grants, g.state.GetGrants()) && len(g.newOrigins) == 0 && !g.needsMoreDrivers() {
		return
	}
	state := proto.CloneOf(g.state)
	state.Grants, state.AddedOrigins = grants, append(state.AddedOrigins, g.planHandovers(grants)...)
	origins := slices.Concat(g.plan.GetOrigins(), state.GetAddedOrigins())
	declarePathChecks(grants[len(g.state.GetGrants()):], origins)
	for _, grant := range grants {
		if !fact.IsPathSearch(grant) && len(state.WindowStartAges) == int(origins[grant.GetOriginIndex()].GetDirection()-pb.Direction_forward) {
			state.WindowStartAges = append(state.WindowStartAges, int64(g.now-g.config.SubmitTime))
		}
	}
	g.write(&pb.TraceUpdate{State: state, Evidence: returnEvidence})
}

// returnUnusedIDs returns grants without the IDs that are proven unused, and the evidence that a controller requires for that.
func (g *grantPlanner) returnUnusedIDs(grants []*pb.Grant) (_ []*pb.Grant, evidence *pb.Evidence) {
	var sealed *pb.Evidence
	var unusedCounts []uint32
	for index, grant := range grants {
		count := grant.GetPacketIds().GetCount()
		if g.analysis.getUsedCount(index, grant) == count {
			continue
		}
		if sealed == nil { // The analysis may be older than the stored grants.
			sealed = g.log.Seal(g.summarize().Evidence)
			unusedCounts = proof.Analyze(sealed).UnusedCounts
		}
		if g.config.CanReturnIDs != nil && !g.config.CanReturnIDs(grant, unusedCounts[index]) {
			unusedCounts[index] = 0
		}
		if g.analysis.usedCounts[index] = count - unusedCounts[index]; unusedCounts[index] > 0 {
			grants, evidence = slices.Clone(grants), sealed
			grants[index] = proto.CloneOf(grant)
			grants[index].PacketIds.Count -= unusedCounts[index]
		}
	}
	return grants, evidence
}

// isSoleOrigin reports whether o is the one place where forward packets can enter.
func (t *originTable) isSoleOrigin(o *origin) bool {
	return !o.isReply() && len(t.plan.GetOrigins()) == 1 && !t.hasOpenPredecessor(o)
}

// isSharingCap reports whether several origins can mark at one time.
func (g *grantPlanner) isSharingCap() bool {
	return g.plan.GetTraceReplies() || len(g.plan.GetOrigins()) > 1
}

// grantIDs appends the next round of grants when a sampler is about to run out.
func (g *grantPlanner) grantIDs(grants []*pb.Grant) []*pb.Grant {
	packetCap := g.plan.GetPacketCap()
	var takers []*origin
	for _, o := range g.origins {
		if !o.isOpen() {
			continue
		}
		g.pollSampler(o)
		// An origin that may be idle gets at most one ID before a packet matches. After a restart, it waits for the lower ones.
		mayBeIdle := !g.isSoleOrigin(o) && !o.hasMatched && !g.plan.GetProbe()
		if (mayBeIdle && !g.needsFirstID(grants, o)) || g.awaitsSiblings(o) ||
			(!slices.ContainsFunc(grants, o.holds) && g.mayRegainIDs() && ((g.now < o.stateTime+timing.retryDelay && !g.hasRebooted(o)) || g.awaitsEndedEpoch(o))) {
			continue
		}
		switch packetCount, isDone := g.planDiscovery(o); {
		case mayBeIdle && (isDone || o.isReply()):
			grants = g.grantFirstID(grants, o)
		case isDone:
			takers = append(takers, o)
		case packetCount > 0:
			grants = g.grantDiscoveryIDs(grants, o, packetCount)
		}
	}
	if g.preparation == preparationRunning {
		grants = g.grantPreparedSample(grants, takers)
	}
	freeCount := countFreeIDs(grants, packetCap)
	if freeCount == 0 || len(takers) == 0 || g.preparation == preparationRunning {
		return grants
	}
	if g.hasManyReplyPorts() || g.listActiveGateways() != nil {
		return g.topUpIDs(grants, takers)
	}
	forwardBudget, roundSize := freeCount-min(freeCount, g.computeReplyReserve(grants)), g.computeRoundSize(freeCount)
	if len(g.state.GetWindowStartAges()) == 0 {
		// No reply comes before a forward packet is delivered, even if discovery has left only the reserve.
		forwardBudget = max(1, forwardBudget)
	}
	replyBudget := g.computeReplyBudget(grants)
	hasBudget := func(o *origin) bool { return (o.isReply() && replyBudget > 0) || (!o.isReply() && forwardBudget > 0) }
	leadTime, isDue := min(timing.grantLeadTime, g.computeMarkingTime(roundSize)/2), false
	if g.preparation == preparationGranted {
		leadTime = max(leadTime, timing.grantLeadTime/2)
	}
	shares := make([]share, len(takers))
	for index, o := range takers {
		var endTime time.Duration
		shares[index], endTime = g.estimateShare(o)
		g.wakeAt(endTime - leadTime)
		isDue = isDue || (g.now >= endTime-leadTime && hasBudget(o))
	}
	if !isDue || (g.isSharingCap() && g.awaitsRates(takers)) {
		return grants
	}
	// A sampler's first few IDs only measure its rate, which the others' shares depend on.
	if index := slices.IndexFunc(takers, func(o *origin) bool {
		return hasBudget(o) && g.countUnused(o) == 0 && o.sampler.GetMarkedCount() < minSteadyCount && !g.isOneOfManyConnections(o)
	}); index >= 0 && len(takers) > 1 {
		takers, shares = takers[index:index+1], shares[index:index+1]
		roundSize = min(roundSize, max(1, freeCount/2))
	}
	divideIDs(shares, roundSize, forwardBudget, replyBudget, g.computeMarkingTime(packetCap/sharedRoundDivisor/2).Seconds())
	for index, o := range takers {
		grants = appendGrants(grants, uint32(o.index), o.epoch, false, shares[index].addedCount, g.getAllowedIDs(o), countProvisionalIDs(packetCap))
	}
	return grants
}

// computeRoundSize returns how many of freeCount IDs the next round grants. A reboot of a first hop voids the IDs that
// it holds, so a long sample keeps those back that must replace them.
func (g *grantPlanner) computeRoundSize(freeCount uint32) uint32 {
	packetCap, roundSize := g.plan.GetPacketCap(), freeCount
	if lastCount := packetCap / lastRoundDivisor; g.isSharingCap() && freeCount > 2*lastCount {
		roundSize = min(freeCount-lastCount, (packetCap+sharedRoundDivisor-1)/sharedRoundDivisor)
	}
	if finalCount := packetCap - countProvisionalIDs(packetCap); freeCount > finalCount && g.computeMarkingTime(packetCap) > timing.singleGrantTime {
		roundSize = min(roundSize, freeCount-finalCount)
	}
	return roundSize
}

// pollSampler asks for the status of o when its rate is to be checked, and when a report of its end may have been lost.
func (g *grantPlanner) pollSampler(o *origin) {
	if o.getWindowUsed() < timing.idleReplyTime && o.isReply() && !o.hasMatched {
		o.session.pollStatus(max(timing.idleReplyTime-o.getWindowUsed(), timing.retryDelay))
	}
	if !o.isReply() {
		o.session.requestStatus(o.stateTime + timing.rateCheckDelay)
	}
	remainingTime := min(computeDuration(float64(g.countUnused(o)), g.estimateRate(o)), g.getWindow()-o.getWindowUsed())
	if o.hasMatched || slices.ContainsFunc(g.state.GetGrants(), o.holds) {
		o.session.pollStatus(remainingTime + timing.unsettledPollInterval)
	} else {
		o.session.pollStatus(timing.siblingTimeout)
	}
}

// estimateShare returns the state of o now, and when it will have used its IDs.
func (g *grantPlanner) estimateShare(o *origin) (estimate share, endTime time.Duration) {
	estimate = share{isReply: o.isReply(), rate: g.estimateRate(o), unusedCount: float64(g.countUnused(o)), maxUnusedCount: math.Inf(1)}
	switch {
	case estimate.unusedCount == 0:
		endTime = g.now
	case o.sent != g.getDesiredSettings(o) || o.session.unansweredSince != unset || o.sampler.GetMarkedCount() >= o.sampler.GetMarkLimit():
		// The sampler is held, or its next status is to come.
		endTime = Never
	default:
		endTime = o.session.statusTime + computeDuration(estimate.unusedCount, estimate.rate)
		estimate.unusedCount = max(0, (endTime-g.now).Seconds()*estimate.rate)
	}
	usedCount := float64(sumGrants(g.state.GetGrants(), o.holds)) - estimate.unusedCount
	if g.isSharingCap() && !(g.isSoleOrigin(o) && g.estimateRate(o) == g.getMarkRate()) {
		// The first grant lasts a sampler of unknown rate until its next.
		estimate.maxUnusedCount = max(math.Ceil(2*timing.grantLeadTime.Seconds()*g.plan.GetMarksPerSecond()), maxGrantGrowth*usedCount)
		if !o.isReply() && g.mayEnterAtSeveralGateways() {
			// The other gateways may be about to match.
			estimate.maxUnusedCount = max(minGatewayHeldCount, math.Ceil(timing.grantLeadTime.Seconds()*g.plan.GetMarksPerSecond()/2), maxGrantGrowth*float64(o.sampler.GetMarkedCount()))
		}
		if g.isOneOfManyConnections(o) {
			// Connections that are yet to be found will share the rate, and IDs that it leaves unused are lost to them.
			estimate.maxUnusedCount, estimate.keepsShare = max(1, float64(g.plan.GetPacketCap()/connectionGrantDivisor), maxConnectionGrowth*usedCount), true
		}
	}
	if g.isSharingCap() {
		estimate.maxUnusedCount = min(estimate.maxUnusedCount, g.countUsableIDs(o))
	}
	return estimate, endTime
}

// countUsableIDs returns how many marks the rate limit allows o from now until its window ends. IDs beyond that would be
// lost to the other samplers.
func (g *grantPlanner) countUsableIDs(o *origin) float64 {
	remainingTime := g.getWindow() - o.getWindowUsed()
	if o.discovery.epoch == o.epoch {
		remainingTime += o.discovery.windowUsed
	}
	if g.countUnused(o) > 0 {
		remainingTime -= g.now - o.session.statusTime
	}
	return max(0, remainingTime.Seconds())*g.plan.GetMarksPerSecond() + 1
}

// awaitsRates asks for the status of each sampler whose progress cannot be predicted, and reports whether a reply is
// worth waiting for.
func (g *grantPlanner) awaitsRates(takers []*origin) (isWaiting bool) {
	for _, o := range takers {
		s := o.session
		if !g.isSteady(o) && g.countUnused(o) > 0 && g.now-s.statusTime > 2*timing.statusPollInterval && !s.isSilentFor(g.now, timing.statusPollInterval) {
			s.pollStatus(0)
			g.wakeAt(g.now + timing.statusPollInterval)
			isWaiting = true
		}
	}
	return isWaiting
}

// awaitsSiblings reports whether other gateways are still arming. Starting without them would leave the flows that
// enter there out of the sample.
func (g *grantPlanner) awaitsSiblings(o *origin) bool {
	planned := g.origins[:len(g.plan.GetOrigins())]
	return o.index < len(planned) && g.now < o.createTime+timing.siblingTimeout && slices.ContainsFunc(planned, func(other *origin) bool {
		return other.sampler.GetState() <= pb.SamplerState_sampler_installing && other.session.state <= pb.ArmState_armed
	})
}

// computeReplyReserve returns how many of the IDs after grants are kept for replies. They get at least a quarter of
// the cap, and up to half if that is needed to show a site that takes 10%.
func (t *rateModel) computeReplyReserve(grants []*pb.Grant) uint32 {
	minCount := max(t.plan.GetPacketCap()/4, min(t.plan.GetPacketCap()/2, proof.MinSampleCount))
	if t.hasManyReplyPorts() {
		// Each port needs marks of its own, and the forward sample runs ahead while their rules are installed.
		minCount = (t.plan.GetPacketCap() - sumGrants(grants, func(grant *pb.Grant) bool { return t.isVoid(grant) && !t.origins[grant.GetOriginIndex()].isReply() })) / 2
	}
	handoverCount := t.computeHandoverReserve(grants, pb.Direction_reply, t.plan.GetPacketCap()/4)
	if !t.plan.GetTraceReplies() || !t.mayHaveFastReplies() {
		return handoverCount
	}
	return max(handoverCount, minCount-min(minCount, sumGrants(grants, func(grant *pb.Grant) bool { return t.origins[grant.GetOriginIndex()].isReply() })))
}

// mayHaveFastReplies reports whether replies keep up with the rate limit, or their first hop has yet to watch for them.
func (t *rateModel) mayHaveFastReplies() bool {
	switch {
	case len(t.newOrigins) > 0:
		return true
	case !t.loss.hasDelivery && t.now >= t.computeLatestStart() && t.loss.signTime != unset:
		return false
	case !t.loss.hasDelivery:
		return !t.analysis.hasEndedPacket && !t.hasSession(func(s *session) bool { return s.isOnPath && s.isDown })
	}
	return t.hasOrigin(func(o *origin) bool {
		return o.isReply() && !o.isClosed && !o.isStopping && !o.isUnusedPrediction() && !t.isSlow(o)
	})
}
