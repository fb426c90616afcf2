package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A link is named only after the late-arrival margin of each packet. A sampler that marked until its first loss was proven
// would wait for that margin twice. So it pauses once the sample is large enough, and its margins pass together. The flow
// counts watch the other sites meanwhile. Marking resumes unless the next rounds end the trace.

const (
	// A link is suspected if it has taken minSuspectCount marks, and one in suspectShareDivisor.
	minSuspectCount, suspectShareDivisor = 3, 10
	// recentMarkCount is the last marks before a pause, among which a loss that goes on must show.
	recentMarkCount = proof.MinSampleCount / 3
)

// pauseState is the state of a marginPause.
type pauseState uint8

const (
	pauseUnused pauseState = iota
	// pauseActive: the sampler stops at markLimit.
	pauseActive
	// pauseOver: the pause did not end the trace. A sampler has only one.
	pauseOver
)

// marginPause is the pause of one sampler.
type marginPause struct {
	state     pauseState
	markLimit uint32
	// epoch is that of the sampler. The pause ends with it, and at endTime at the latest.
	epoch   uint64
	endTime time.Duration
	// proofTime is when the margin of the recent marks begins to pass. Until then, late arrivals may withdraw the first proofs.
	proofTime time.Duration
	// startTime is when the sampler was first seen at markLimit, or unset. In pauseOver, endTime is when the limit was lifted.
	startTime time.Duration
}

// getLimit returns the mark limit of the sampler.
func (p *marginPause) getLimit() uint32 {
	if p.state == pauseActive {
		return p.markLimit
	}
	return unlimited
}

// linkSuspicion is what an analysis shows about the links of one direction.
type linkSuspicion uint8

const (
	noSuspectLink linkSuspicion = iota
	// awaitedLink: marks have vanished on a link, and their margins have not passed.
	awaitedLink
	// provenLink: such a link has a proven loss.
	provenLink
)

// findLinkSuspicion returns the strongest suspicion among ends, which are those of sample.
func findLinkSuspicion(analysis *proof.Analysis, sample *proof.Sample, ends []pathEnd) (suspicion linkSuspicion) {
	if len(analysis.Evidence.GetSlowLinks()) > 0 {
		return noSuspectLink
	}
	for _, end := range ends {
		provableCount := end.packetCount - end.uncheckedCount - end.unobservableCount
		isOverdue := slices.ContainsFunc(sample.Groups, func(group proof.Group) bool { return group.Site == end.site && group.HasVanished() })
		switch {
		case end.site.Kind != pb.SiteKind_before_hop || end.unobservableCount > 0 || !isOverdue:
		case provableCount < minSuspectCount || suspectShareDivisor*provableCount < sample.MarkedCount:
		case end.provenCount > 0:
			return provenLink
		default:
			suspicion = awaitedLink
		}
	}
	return suspicion
}

// updateMarginPause starts or ends the pause of o.
func (c *samplerController) updateMarginPause(o *origin) {
	p, suspicion := &o.pause, c.analysis.linkSuspicions[o.GetDirection()]
	isSilent := c.hasCountedSilentLink(o.GetDirection())
	switch {
	case p.state == pauseUnused && (suspicion == awaitedLink || isSilent) && c.gainsFromPause(o):
		rate := c.estimateRate(o)
		markedCount := min(o.sampler.GetMarkLimit(), o.sampler.GetMarkedCount()+uint32(rate*(c.now-o.session.statusTime).Seconds()))
		markLimit := max(markedCount, proof.MinSampleCount+c.countDiscoveryIDs(o))
		if suspicion == noSuspectLink {
			// Only the marks after the start of the counters can be proven lost.
			markLimit = max(markLimit, markedCount+proof.MinSampleCount-recentMarkCount)
		}
		pauseTime := c.now + computeDuration(float64(markLimit-markedCount), rate)
		dueTime := pauseTime + c.getTransitBound() + proof.LateArrivalMargin
		*p = marginPause{
			state: pauseActive, markLimit: markLimit, epoch: o.epoch, startTime: unset,
			proofTime: dueTime - c.computeMarkingTime(recentMarkCount), endTime: dueTime + timing.answerTimeout,
		}
	case p.state == pauseActive:
		if p.startTime == unset && o.isPaused() {
			p.startTime = c.now
		}
		isInterrupted := o.epoch != p.epoch || c.analysis.voidCounts[o.GetDirection()] > 0
		awaitsProof := suspicion == awaitedLink || (suspicion == noSuspectLink && isSilent) || (suspicion == provenLink && c.analysis.time < p.proofTime)
		isEnding := c.analysis.earlyEnd.cause != pb.EndCause_end_cause_unspecified
		if isInterrupted || c.now >= p.endTime || (!awaitsProof && !isEnding) {
			p.state, p.endTime = pauseOver, c.now
		}
	}
}

// listMarginPauses returns the pauses after which marking went on.
func (t *originTable) listMarginPauses() (pauses []*pb.MarginPause) {
	for _, o := range t.origins {
		if p := &o.pause; p.state == pauseOver && p.startTime != unset {
			pauses = append(pauses, &pb.MarginPause{OriginIndex: uint32(o.index), Time: int64((p.startTime + p.endTime) / 2)})
		}
	}
	return pauses
}

// gainsFromPause reports whether o alone marks its direction, and fills its sample before a loss can have lasted long enough to end it.
func (c *samplerController) gainsFromPause(o *origin) bool {
	isAlone := !c.hasOrigin(func(other *origin) bool {
		return other != o && other.GetDirection() == o.GetDirection() && other.hasMatched
	})
	isFast := computeDuration(proof.MinSampleCount, c.estimateRate(o)) < timing.lastingLossTime-timing.lossGapTime
	return o.isOpen() && o.hasMatched && isAlone && isFast && !c.plan.GetProbe() && !c.plan.GetWaitsForLoss() && c.state.GetWithdrawnOriginCount() == 0
}

// hasCountedSilentLink reports whether direction has no delivery, and its marks go to a link whose counters are live and have counted nothing.
func (c *samplerController) hasCountedSilentLink(direction pb.Direction) bool {
	return !c.hasDelivery(direction) && slices.ContainsFunc(c.silentLinks, func(link silentLink) bool {
		return link.liveTime != unset && link.hasCounter(link.receiver.counters, direction) && !link.hasUnmarkedArrivals() && !c.awaitsStandbyCounters(&link)
	})
}

// isPaused reports whether the sampler of o has reached the limit of its pause.
func (o *origin) isPaused() bool {
	return o.pause.state == pauseActive && o.sampler.GetMarkedCount() >= o.pause.markLimit
}

// hasOverdueElsewhere reports whether packets since the last mark of direction are overdue at a hop or link that is not among ends.
func hasOverdueElsewhere(analysis *proof.Analysis, direction pb.Direction, ends []pathEnd) bool {
	return slices.ContainsFunc(analysis.Evidence.GetBalances(), func(balance *pb.CountBalance) bool {
		isLarge := balance.GetOverdueCount() >= fact.MinCountedLoss && 100*balance.GetOverdueCount() >= unexplainedLossPercent*balance.GetEnteredCount()
		return isLarge && isUnexplainedSection(analysis, balance, direction, ends)
	})
}
