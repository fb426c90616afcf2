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

// holds reports whether grant is for o in its hop's current epoch.
func (o *origin) holds(grant *pb.Grant) bool {
	return int(grant.GetOriginIndex()) == o.index && grant.GetEpoch() == o.epoch
}

// isVoid reports whether grant is for an epoch that has ended.
func (t *Tracer) isVoid(grant *pb.Grant) bool {
	o := t.origins[grant.GetOriginIndex()]
	return o.epoch != 0 && !o.holds(grant)
}

// countGranted returns the IDs of grants that are for o, in all epochs.
func (t *Tracer) countGranted(o *origin, grants []*pb.Grant) uint32 {
	return sumGrants(grants, func(grant *pb.Grant) bool { return int(grant.GetOriginIndex()) == o.index })
}

// countUnused returns the IDs that the sampler of o had left at its latest status.
func (t *Tracer) countUnused(o *origin) uint32 {
	grantedCount := sumGrants(t.state.GetGrants(), o.holds)
	return grantedCount - min(grantedCount, o.sampler.GetMarkedCount())
}

// getAllowedIDs keeps ID 0 for the first reply. A hop takes a skipped ID for a sign of loss.
func (t *Tracer) getAllowedIDs(o *origin) idRange {
	if t.plan.GetTraceReplies() && t.plan.GetPacketCap() > 1 && !o.isReply() {
		return idRange{1, t.plan.GetPacketCap()}
	}
	return idRange{0, t.plan.GetPacketCap()}
}

// hasSkippedIDs reports whether the IDs of a sampler jump by so few that a hop takes it for a loss.
func (t *Tracer) hasSkippedIDs() bool {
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
func (t *Tracer) hasFinalGrant(o *origin) bool {
	grants, allowed := t.state.GetGrants(), t.getAllowedIDs(o)
	return (len(listFreeIDs(grants, max(allowed.first, findMinID(grants, uint32(o.index), o.epoch)), allowed.end)) == 0 ||
		(o.isReply() && t.computeReplyBudget(grants) == 0) || t.hasLastGatewayIDs(o)) && !t.mayRegainIDs() && !t.hasOpenPredecessor(o)
}

// computeReplyBudget returns how many of the IDs after grants the replies may get. While forward packets can be marked,
// a third of the cap is theirs, however few they are.
func (t *Tracer) computeReplyBudget(grants []*pb.Grant) uint32 {
	freeCount := countFreeIDs(grants, t.plan.GetPacketCap())
	if !t.hasOrigin(func(o *origin) bool { return !o.isReply() && !o.isClosed && !o.isStopping }) {
		return freeCount
	}
	minCount := t.plan.GetPacketCap() / 3
	forwardCount := sumGrants(grants, func(grant *pb.Grant) bool {
		holder := t.origins[grant.GetOriginIndex()]
		return !holder.isReply() && (holder.hasMatched || t.isSoleOrigin(holder))
	})
	return freeCount - min(freeCount, minCount-min(minCount, forwardCount))
}

// mayRegainIDs reports whether evidence is on its way, or at hand, that shows IDs of an ended sampler to be unused.
func (t *Tracer) mayRegainIDs() bool {
	for index, grant := range t.state.GetGrants() {
		o := t.origins[grant.GetOriginIndex()]
		hasEnded := t.isVoid(grant) || (o.isClosed && o.closeState != pb.SamplerState_sampler_cap_reached)
		if hasEnded && (t.review.time < o.stateTime || t.review.getUsedCount(index, grant) < grant.GetPacketIds().GetCount() ||
			t.awaitsEndedEpoch(o) || (t.now < o.stateTime+timing.answerTimeout && (t.review.isStale() || t.awaitsLastMarks(o)))) {
			return true
		}
	}
	return false
}

// hasRebooted reports whether o held IDs in an epoch of which its switch has no records, so that none of them can be regained.
func (t *Tracer) hasRebooted(o *origin) bool {
	return len(o.session.status.GetEndedEpochs()) == 0 && t.countGranted(o, t.state.GetGrants()) > 0
}

// awaitsEndedEpoch reports whether records that outlived a restart of o are still to be fetched or analyzed.
func (t *Tracer) awaitsEndedEpoch(o *origin) bool {
	return len(o.session.status.GetEndedEpochs()) > 0 && (t.review.isStale() || t.awaitsRecovery(o.session)) &&
		t.now < min(o.stateTime+timing.maxBacklogWait, t.computeLatestStart())
}

// writeProgress stores new grants and origins, and the request for more drivers.
func (t *Tracer) writeProgress() {
	if t.isWriting() {
		return
	}
	grants := t.state.GetGrants()
	var returnEvidence *pb.Evidence
	t.updatePreparation()
	if t.phase == marking && t.hasOrigin((*origin).isOpen) {
		grants, returnEvidence = t.returnUnusedIDs(slices.Clip(grants))
		grants = t.grantIDs(grants)
	}
	for index, added := range t.newOrigins {
		// The first reply is marked at once, and one that comes after the forward sample has taken the cap still is.
		if s := t.openSession(added.GetSwitchId()); added.GetDirection() == pb.Direction_reply && !added.GetIsPredicted() && s.state == pb.ArmState_armed {
			allowed := idRange{0, 1}
			if t.hasOrigin(func(o *origin) bool { return o.isReply() && o.hasMatched }) {
				// Until then, each connection of a wildcard would take an ID from the forward sample for nothing.
				allowed.end = t.plan.GetPacketCap()
			}
			isPathSearch := !s.status.GetArmsAhead() || t.preparation == preparationRunning
			grants = appendGrants(slices.Clip(grants), uint32(len(t.origins)+index), s.status.GetEpoch(), isPathSearch, 1, allowed, countProvisionalIDs(t.plan.GetPacketCap()))
		}
	}
	if slices.Equal(grants, t.state.GetGrants()) && len(t.newOrigins) == 0 && !t.needsMoreDrivers() {
		return
	}
	state := proto.CloneOf(t.state)
	state.Grants, state.AddedOrigins = grants, append(state.AddedOrigins, t.newOrigins...)
	origins := slices.Concat(t.plan.GetOrigins(), state.GetAddedOrigins())
	for _, grant := range grants {
		if !fact.IsPathSearch(grant) && len(state.WindowStartAges) == int(origins[grant.GetOriginIndex()].GetDirection()-pb.Direction_forward) {
			state.WindowStartAges = append(state.WindowStartAges, int64(t.now-t.config.SubmitTime))
		}
	}
	t.write(&pb.TraceUpdate{State: state, Evidence: returnEvidence})
}

// returnUnusedIDs returns grants without the IDs that are proven unused, and the evidence that a controller requires for that.
func (t *Tracer) returnUnusedIDs(grants []*pb.Grant) (_ []*pb.Grant, evidence *pb.Evidence) {
	var sealed *pb.Evidence
	var unusedCounts []uint32
	for index, grant := range grants {
		count := grant.GetPacketIds().GetCount()
		if t.review.getUsedCount(index, grant) == count {
			continue
		}
		if sealed == nil { // The review may be older than the stored grants.
			sealed = t.log.Seal(t.summarize().Evidence)
			unusedCounts = proof.Analyze(sealed).UnusedCounts
		}
		if t.config.CanReturnIDs != nil && !t.config.CanReturnIDs(grant, unusedCounts[index]) {
			unusedCounts[index] = 0
		}
		if t.review.usedCounts[index] = count - unusedCounts[index]; unusedCounts[index] > 0 {
			grants, evidence = slices.Clone(grants), sealed
			grants[index] = proto.CloneOf(grant)
			grants[index].PacketIds.Count -= unusedCounts[index]
		}
	}
	return grants, evidence
}

// isSoleOrigin reports whether o is the one place where forward packets can enter.
func (t *Tracer) isSoleOrigin(o *origin) bool {
	return !o.isReply() && len(t.plan.GetOrigins()) == 1 && !t.hasOpenPredecessor(o)
}

// isSharingCap reports whether several origins can mark at one time.
func (t *Tracer) isSharingCap() bool { return t.plan.GetTraceReplies() || len(t.plan.GetOrigins()) > 1 }

// grantIDs appends the next round of grants when a sampler is about to run out.
func (t *Tracer) grantIDs(grants []*pb.Grant) []*pb.Grant {
	packetCap := t.plan.GetPacketCap()
	var takers []*origin
	for _, o := range t.origins {
		if !o.isOpen() {
			continue
		}
		t.pollSampler(o)
		// An origin that may be idle gets at most one ID before a packet matches. After a restart, it waits for the lower ones.
		mayBeIdle := !t.isSoleOrigin(o) && !o.hasMatched && !t.plan.GetProbe()
		if (mayBeIdle && !t.needsFirstID(grants, o)) || t.awaitsSiblings(o) ||
			(!slices.ContainsFunc(grants, o.holds) && t.mayRegainIDs() && ((t.now < o.stateTime+timing.retryDelay && !t.hasRebooted(o)) || t.awaitsEndedEpoch(o))) {
			continue
		}
		switch packetCount, isDone := t.planDiscovery(o); {
		case mayBeIdle && (isDone || o.isReply()):
			grants = t.grantFirstID(grants, o)
		case isDone:
			takers = append(takers, o)
		case packetCount > 0:
			grants = t.grantDiscoveryIDs(grants, o, packetCount)
		}
	}
	if t.preparation == preparationRunning {
		grants = t.grantPreparedSample(grants, takers)
	}
	freeCount := countFreeIDs(grants, packetCap)
	if freeCount == 0 || len(takers) == 0 || t.preparation == preparationRunning {
		return grants
	}
	if t.hasManyReplyPorts() || t.listActiveGateways() != nil {
		return t.topUpIDs(grants, takers)
	}
	forwardBudget, roundSize := freeCount-min(freeCount, t.computeReplyReserve(grants)), t.computeRoundSize(freeCount)
	if len(t.state.GetWindowStartAges()) == 0 {
		// No reply comes before a forward packet is delivered, even if discovery has left only the reserve.
		forwardBudget = max(1, forwardBudget)
	}
	replyBudget := t.computeReplyBudget(grants)
	hasBudget := func(o *origin) bool { return (o.isReply() && replyBudget > 0) || (!o.isReply() && forwardBudget > 0) }
	leadTime, isDue := min(timing.grantLeadTime, t.computeMarkingTime(roundSize)/2), false
	if t.preparation == preparationGranted {
		leadTime = max(leadTime, timing.grantLeadTime/2)
	}
	shares := make([]share, len(takers))
	for index, o := range takers {
		var endTime time.Duration
		shares[index], endTime = t.estimateShare(o)
		t.wakeAt(endTime - leadTime)
		isDue = isDue || (t.now >= endTime-leadTime && hasBudget(o))
	}
	if !isDue || (t.isSharingCap() && t.awaitsRates(takers)) {
		return grants
	}
	// A sampler's first few IDs only measure its rate, which the others' shares depend on.
	if index := slices.IndexFunc(takers, func(o *origin) bool {
		return hasBudget(o) && t.countUnused(o) == 0 && o.sampler.GetMarkedCount() < minSteadyCount && !t.isOneOfManyConnections(o)
	}); index >= 0 && len(takers) > 1 {
		takers, shares = takers[index:index+1], shares[index:index+1]
		roundSize = min(roundSize, max(1, freeCount/2))
	}
	divideIDs(shares, roundSize, forwardBudget, replyBudget, t.computeMarkingTime(packetCap/sharedRoundDivisor/2).Seconds())
	for index, o := range takers {
		grants = appendGrants(grants, uint32(o.index), o.epoch, false, shares[index].addedCount, t.getAllowedIDs(o), countProvisionalIDs(packetCap))
	}
	return grants
}

// computeRoundSize returns how many of freeCount IDs the next round grants. A reboot of a first hop voids the IDs that
// it holds, so a long sample keeps those back that must replace them.
func (t *Tracer) computeRoundSize(freeCount uint32) uint32 {
	packetCap, roundSize := t.plan.GetPacketCap(), freeCount
	if lastCount := packetCap / lastRoundDivisor; t.isSharingCap() && freeCount > 2*lastCount {
		roundSize = min(freeCount-lastCount, (packetCap+sharedRoundDivisor-1)/sharedRoundDivisor)
	}
	if finalCount := packetCap - countProvisionalIDs(packetCap); freeCount > finalCount && t.computeMarkingTime(packetCap) > timing.singleGrantTime {
		roundSize = min(roundSize, freeCount-finalCount)
	}
	return roundSize
}

// pollSampler asks for the status of o when its rate is to be checked, and when a report of its end may have been lost.
func (t *Tracer) pollSampler(o *origin) {
	if o.getWindowUsed() < timing.idleReplyTime && o.isReply() && !o.hasMatched {
		o.session.pollStatus(max(timing.idleReplyTime-o.getWindowUsed(), timing.retryDelay))
	}
	if !o.isReply() {
		o.session.requestStatus(o.stateTime + timing.rateCheckDelay)
	}
	remainingTime := min(computeDuration(float64(t.countUnused(o)), t.estimateRate(o)), t.plan.GetWindow().AsDuration()-o.getWindowUsed())
	if o.hasMatched || slices.ContainsFunc(t.state.GetGrants(), o.holds) {
		o.session.pollStatus(remainingTime + timing.unsettledPollInterval)
	} else {
		o.session.pollStatus(timing.siblingTimeout)
	}
}

// estimateShare returns the state of o now, and when it will have used its IDs.
func (t *Tracer) estimateShare(o *origin) (estimate share, endTime time.Duration) {
	estimate = share{isReply: o.isReply(), rate: t.estimateRate(o), unusedCount: float64(t.countUnused(o)), maxUnusedCount: math.Inf(1)}
	switch {
	case estimate.unusedCount == 0:
		endTime = t.now
	case o.sent != t.getDesiredSettings(o) || o.session.unansweredSince != unset || o.sampler.GetMarkedCount() >= o.sampler.GetMarkLimit():
		// The sampler is held, or its next status is to come.
		endTime = Never
	default:
		endTime = o.session.statusTime + computeDuration(estimate.unusedCount, estimate.rate)
		estimate.unusedCount = max(0, (endTime-t.now).Seconds()*estimate.rate)
	}
	usedCount := float64(sumGrants(t.state.GetGrants(), o.holds)) - estimate.unusedCount
	if t.isSharingCap() && !(t.isSoleOrigin(o) && t.estimateRate(o) == t.getMarkRate()) {
		// The first grant lasts a sampler of unknown rate until its next.
		estimate.maxUnusedCount = max(math.Ceil(2*timing.grantLeadTime.Seconds()*t.plan.GetMarksPerSecond()), maxGrantGrowth*usedCount)
		if !o.isReply() && t.mayEnterAtSeveralGateways() {
			// The other gateways may be about to match.
			estimate.maxUnusedCount = max(minGatewayHeldCount, math.Ceil(timing.grantLeadTime.Seconds()*t.plan.GetMarksPerSecond()/2), maxGrantGrowth*float64(o.sampler.GetMarkedCount()))
		}
		if t.isOneOfManyConnections(o) {
			// Connections that are yet to be found will share the rate, and IDs that it leaves unused are lost to them.
			estimate.maxUnusedCount, estimate.keepsShare = max(1, float64(t.plan.GetPacketCap()/connectionGrantDivisor), maxConnectionGrowth*usedCount), true
		}
	}
	if t.isSharingCap() {
		estimate.maxUnusedCount = min(estimate.maxUnusedCount, t.countUsableIDs(o))
	}
	return estimate, endTime
}

// countUsableIDs returns how many marks the rate limit allows o from now until its window ends. IDs beyond that would be
// lost to the other samplers.
func (t *Tracer) countUsableIDs(o *origin) float64 {
	remainingTime := t.plan.GetWindow().AsDuration() - o.getWindowUsed()
	if o.discovery.epoch == o.epoch {
		remainingTime += o.discovery.windowUsed
	}
	if t.countUnused(o) > 0 {
		remainingTime -= t.now - o.session.statusTime
	}
	return max(0, remainingTime.Seconds())*t.plan.GetMarksPerSecond() + 1
}

// awaitsRates asks for the status of each sampler whose progress cannot be predicted, and reports whether a reply is
// worth waiting for.
func (t *Tracer) awaitsRates(takers []*origin) (isWaiting bool) {
	for _, o := range takers {
		s := o.session
		if !t.isSteady(o) && t.countUnused(o) > 0 && t.now-s.statusTime > 2*timing.statusPollInterval && !s.isSilentFor(t.now, timing.statusPollInterval) {
			s.pollStatus(0)
			t.wakeAt(t.now + timing.statusPollInterval)
			isWaiting = true
		}
	}
	return isWaiting
}

// isSteady reports whether o has marked at the rate limit so far.
func (t *Tracer) isSteady(o *origin) bool {
	return o.sampler.GetMarkedCount() >= minSteadyCount && t.estimateRate(o) >= steadyRateShare*t.getMarkRate()
}

// awaitsSiblings reports whether other gateways are still arming. Starting without them would leave the flows that
// enter there out of the sample.
func (t *Tracer) awaitsSiblings(o *origin) bool {
	planned := t.origins[:len(t.plan.GetOrigins())]
	return o.index < len(planned) && t.now < o.createTime+timing.siblingTimeout && slices.ContainsFunc(planned, func(other *origin) bool {
		return other.sampler.GetState() <= pb.SamplerState_sampler_installing && other.session.state <= pb.ArmState_armed
	})
}

// computeReplyReserve returns how many of the IDs after grants are kept for replies. They get at least a quarter of
// the cap, and up to half if that is needed to show a site that takes 10%.
func (t *Tracer) computeReplyReserve(grants []*pb.Grant) uint32 {
	minCount := max(t.plan.GetPacketCap()/4, min(t.plan.GetPacketCap()/2, proof.MinSampleCount))
	if t.hasManyReplyPorts() {
		// Each port needs marks of its own, and the forward sample runs ahead while their rules are installed.
		minCount = (t.plan.GetPacketCap() - sumGrants(grants, func(grant *pb.Grant) bool { return t.isVoid(grant) && !t.origins[grant.GetOriginIndex()].isReply() })) / 2
	}
	if !t.plan.GetTraceReplies() || !t.mayHaveFastReplies() {
		return 0
	}
	return minCount - min(minCount, sumGrants(grants, func(grant *pb.Grant) bool { return t.origins[grant.GetOriginIndex()].isReply() }))
}

// mayHaveFastReplies reports whether replies keep up with the rate limit, or their first hop has yet to watch for them.
func (t *Tracer) mayHaveFastReplies() bool {
	switch {
	case len(t.newOrigins) > 0:
		return true
	case !t.loss.hasDelivery && t.now >= t.computeLatestStart() && t.loss.signTime != unset:
		return false
	case !t.loss.hasDelivery:
		return !t.review.hasEndedPacket && !t.hasSession(func(s *session) bool { return s.isOnPath && s.isDown })
	}
	return t.hasOrigin(func(o *origin) bool {
		return o.isReply() && !o.isClosed && !o.isStopping && !o.isUnusedPrediction() && !t.isSlow(o)
	})
}
