package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Marking stops early once further marks would not change the answer. It never does for no_loss or no_traffic. See
// journal/early-ends.md for what each rule costs.
const (
	// minSparseLossCount packets suffice if one site has taken all of a sparse flow.
	minSparseLossCount = 3
	// Replies that have been watched for as long as a sample at the rate limit takes need only minSlowReplyCount marks, in
	// which a site that takes 10% shows with 95% probability. Forward loss is what makes them slow.
	minSlowReplyCount = 29
	// Marking goes on while counters or marks show unexplainedLossPercent or more missing at a site without a proven loss.
	unexplainedLossPercent = 3
)

// pathEnd is the packets of one direction whose records end at one site for good.
type pathEnd struct {
	site proof.Site
	// provenCount are lost there, and unobservableCount went on without marks or to a switch that is down.
	// uncheckedCount vanished on a link whose counts do not yet tell lost packets from lost marks.
	provenCount, unobservableCount, uncheckedCount, packetCount int
	firstTime, lastTime                                         time.Duration
	// downID is the switch that is down, if packets went to one.
	downID string
}

// sampleEnds is how the packets of one direction have ended so far.
type sampleEnds struct {
	ends []pathEnd
	// otherCount are delivered, or have been unproven for long. lastMarkTime is the time of the latest mark whose
	// fate is known. Behind a long queue that is seconds before the latest of all.
	otherCount   int
	lastMarkTime time.Duration
}

// earlyEndPolicy stops marking once the answer is known, and resumes it if that answer is withdrawn.
type earlyEndPolicy struct{ *rateModel }

func (t *traceProgress) listPathEnds(analysis *proof.Analysis, sample *proof.Sample) sampleEnds {
	result := sampleEnds{lastMarkTime: unset}
	for index := range sample.Groups {
		group := &sample.Groups[index]
		if group.Steps == nil || group.State == pb.Fate_discovery {
			continue
		}
		marked := analysis.GetInterval(group.Steps[0])
		end := pathEnd{site: group.Site, packetCount: group.Count, firstTime: time.Duration(marked.Start.Latest()), lastTime: time.Duration(marked.End.Earliest())}
		if !group.IsPending() {
			result.lastMarkTime = max(result.lastMarkTime, end.lastTime)
		}
		switch {
		case group.State == pb.Fate_lost ||
			(group.AwaitsOtherReceivers() && !slices.Contains(analysis.Evidence.GetProbeCongestedSwitchIds(), group.Site.SwitchID)):
			end.provenCount = group.Count
		case group.Missing.GetReason() == pb.InconclusiveReason_mark_lost:
			end.unobservableCount = group.Count
		case group.IsPending() && t.endsAtDownSwitch(sample.Direction, group.Missing.SwitchID, end.firstTime):
			end.unobservableCount, end.downID = group.Count, group.Missing.SwitchID
		case group.HasVanished():
			if group.Steps[len(group.Steps)-1].GetMarkCheck() == pb.MarkCheck_marks_unchecked {
				end.uncheckedCount = group.Count
			}
		case group.IsOnLink() && group.Steps[len(group.Steps)-1].GetMarkCheck() == pb.MarkCheck_fingerprint_awaited:
			// A later mark has crossed the link. That shows that the loss goes on, a transit bound before it is proven.
		default:
			if !group.IsPending() || end.firstTime < t.now-t.getTransitBound()-timing.recentLossTime {
				result.otherCount += group.Count
			}
			continue
		}
		result.add(end)
	}
	return result
}

// endsAtDownSwitch reports whether switchID is down, and nothing suggests that a packet from markTime that was sent to it got further.
func (t *traceProgress) endsAtDownSwitch(direction pb.Direction, switchID string, markTime time.Duration) bool {
	return t.openSession(switchID).isDown && !t.mayBeDelivered(direction, markTime) && !t.hasAddressHolder(switchID)
}

// hasAddressHolder reports whether the echoes of a sender show that a standby has the address of switchID.
func (t *traceProgress) hasAddressHolder(switchID string) bool {
	return t.hasSession(func(sender *session) bool { return sender.findAddressHolder(switchID) != switchID })
}

// mayBeDelivered reports whether a last hop may hold the record of the delivery of a packet from markTime. A switch that is
// down may still forward.
func (t *traceProgress) mayBeDelivered(direction pb.Direction, markTime time.Duration) bool {
	return t.hasDelivery(direction) && t.hasSession(func(s *session) bool {
		return s.hasDelivered && !s.isDown && !s.hasWatermark(markTime+t.getTransitBound())
	})
}

func (e *sampleEnds) add(added pathEnd) {
	index := slices.IndexFunc(e.ends, func(end pathEnd) bool { return isSameLocation(end.site, added.site) })
	if index < 0 {
		e.ends = append(e.ends, added)
		return
	}
	end := &e.ends[index]
	end.provenCount, end.unobservableCount = end.provenCount+added.provenCount, end.unobservableCount+added.unobservableCount
	end.uncheckedCount += added.uncheckedCount
	end.packetCount, end.firstTime, end.lastTime = end.packetCount+added.packetCount, min(end.firstTime, added.firstTime), max(end.lastTime, added.lastTime)
}

func isSameLocation(left, right proof.Site) bool {
	return left.Kind == right.Kind && left.SwitchID == right.SwitchID && (left.Kind == pb.SiteKind_at_hop || left.PreviousSwitchID == right.PreviousSwitchID)
}

// earlyEnd is a finding that further marks would not change.
type earlyEnd struct {
	cause pb.EndCause
	// isImmediate is set if the sample need not grow large enough to show a second site.
	isImmediate bool
	// downID, unless it is empty, is the switch at which the packets of direction end from markTime on. Statuses can refute
	// that before the next analysis.
	downID    string
	direction pb.Direction
	markTime  time.Duration
}

// findEarlyEnd returns the zero earlyEnd if marking must go on.
func (t *traceProgress) findEarlyEnd(analysis *proof.Analysis) (found earlyEnd) {
	if hasMarkedLoss(analysis.Evidence) {
		return earlyEnd{cause: pb.EndCause_path_unobservable, isImmediate: true}
	}
	isLossExplained, roundTime := true, t.loss.roundTime
	if t.phase != marking { // The rounds were those of an earlier owner.
		roundTime = t.termination.closeTime
	}
	for index := range analysis.Samples {
		sample := &analysis.Samples[index]
		ends := t.listPathEnds(analysis, sample)
		isPaused := t.hasOrigin(func(o *origin) bool { return o.GetDirection() == sample.Direction && o.isPaused() })
		isPauseDue := t.hasOrigin(func(o *origin) bool {
			return o.GetDirection() == sample.Direction && o.isPaused() && t.now >= o.pause.proofTime
		})
		t.analysis.linkSuspicions[sample.Direction] = findLinkSuspicion(analysis, sample, ends.ends)
		isLossExplained = isLossExplained && !hasUnexplainedLoss(analysis, sample.Direction, ends.ends) &&
			(!isPaused || !hasOverdueElsewhere(analysis, sample.Direction, ends.ends))
		for _, end := range ends.ends {
			cause, isTotal := pb.EndCause_lasting_loss, len(ends.ends) == 1 && ends.otherCount == 0 && !t.hasDelivery(sample.Direction)
			switch {
			case end.provenCount+end.unobservableCount == 0:
				isLossExplained = isLossExplained && (end.uncheckedCount < end.packetCount || 100*end.uncheckedCount < unexplainedLossPercent*sample.MarkedCount)
				continue
			case end.provenCount == 0:
				cause = pb.EndCause_path_unobservable
			case isTotal:
				cause = pb.EndCause_total_loss
			}
			if isTotal && end.packetCount >= minSparseLossCount && roundTime >= end.firstTime+timing.sparseLossTime {
				return earlyEnd{cause: cause, isImmediate: true}
			}
			// A trace that waits for loss has its answer once the loss that it proved is over, or has taken its spare marks.
			if end.provenCount > 0 && t.isWaitingForLoss() && t.now >= end.firstTime+timing.lastingLossTime {
				if !isTotal {
					cause = pb.EndCause_awaited_loss
				}
				return earlyEnd{cause: cause, isImmediate: true}
			}
			hasLasted := end.lastTime-end.firstTime >= timing.lastingLossTime || t.openSession(end.site.SwitchID).isDown
			if hasLasted && end.lastTime >= ends.lastMarkTime-t.getTransitBound()-timing.recentLossTime && found.cause != pb.EndCause_lasting_loss {
				if found = (earlyEnd{cause: cause}); cause == pb.EndCause_path_unobservable {
					found.downID, found.direction, found.markTime = end.downID, sample.Direction, end.firstTime
				}
			}
			lastsUntilPause := isPauseDue && end.site.Kind == pb.SiteKind_before_hop && end.lastTime >= ends.lastMarkTime-t.computeMarkingTime(recentMarkCount)
			if lastsUntilPause && found.cause == pb.EndCause_end_cause_unspecified {
				found.cause = cause
				if cause == pb.EndCause_lasting_loss {
					found.cause = pb.EndCause_link_loss
				}
			}
		}
	}
	if !isLossExplained {
		return earlyEnd{}
	}
	return found
}

// hasMarkedLoss reports whether a link loses marked packets only, so that each further mark would cost the tenant a packet.
func hasMarkedLoss(summary *pb.Evidence) bool {
	return slices.ContainsFunc(summary.GetTrails(), func(stepGroup *pb.Trail) bool {
		return slices.ContainsFunc(stepGroup.GetSteps(), func(step *pb.Step) bool { return step.GetMarkCheck() == pb.MarkCheck_only_marked_lost })
	})
}

// endEarly stops marking if the analysis has found the answer and each direction has enough marks.
func (p *earlyEndPolicy) endEarly() {
	if end := &p.analysis.earlyEnd; end.cause == pb.EndCause_end_cause_unspecified || end.downID != "" && !p.endsAtDownSwitch(end.direction, end.downID, end.markTime) {
		return
	}
	isSufficient := !p.isFollowingOrigins()
	for _, direction := range []pb.Direction{pb.Direction_forward, pb.Direction_reply} {
		isSufficient = p.checkSampleSize(direction) && isSufficient
	}
	if isSufficient || p.analysis.earlyEnd.isImmediate {
		p.proposeStop(p.analysis.earlyEnd.cause)
	}
}

// isFollowingOrigins reports whether an origin is about to be added.
func (p *earlyEndPolicy) isFollowingOrigins() bool {
	return len(p.newOrigins) > 0 || p.isLookingForNIC()
}

// checkSampleSize reports whether direction has enough marks to show a second site, or no more can be expected of it.
// If not, it asks for the status of its samplers when they will have.
func (p *earlyEndPolicy) checkSampleSize(direction pb.Direction) bool {
	var markedCount uint32
	var rate float64
	var active []*origin
	for _, o := range p.origins {
		if o.GetDirection() != direction {
			continue
		}
		discoveryCount := p.countDiscoveryIDs(o)
		markedCount += o.sampler.GetMarkedCount() - min(discoveryCount, o.sampler.GetMarkedCount())
		if !o.isClosed && !o.isStopping && (o.hasMatched || !p.isSlow(o)) {
			rate, active = rate+p.estimateRate(o), append(active, o)
		}
	}
	markedCount = max(markedCount, p.analysis.sampleCounts[direction])
	missingCount := proof.MinSampleCount - min(proof.MinSampleCount, markedCount-min(markedCount, p.analysis.voidCounts[direction]))
	if direction == pb.Direction_reply && len(active) > 0 {
		expectedCount := uint32(min(proof.MinSampleCount, rate*max(p.computeMarkingTime(proof.MinSampleCount), timing.lastingLossTime).Seconds()))
		if p.hasOrigin(func(o *origin) bool { return !o.isReply() && o.isPaused() && o.isWildcard }) {
			// The replies of a wildcard are marked in the share of its marked requests.
			expectedCount = 0
		}
		missingCount -= min(missingCount, proof.MinSampleCount-max(minSlowReplyCount, expectedCount))
	}
	if missingCount == 0 || len(active) == 0 {
		return true
	}
	for _, o := range active {
		if o.isOpen() {
			o.session.pollStatus(max(timing.retryDelay/2, min(computeDuration(float64(missingCount)+0.5, rate), timing.sparseLossTime/2)))
		}
	}
	return false
}

// hasUnexplainedLoss reports whether the counters show loss at a hop or link where no marked packet has ended.
func hasUnexplainedLoss(analysis *proof.Analysis, direction pb.Direction, ends []pathEnd) bool {
	return slices.ContainsFunc(analysis.Evidence.GetBalances(), func(balance *pb.CountBalance) bool {
		missingCount, enteredCount := balance.GetMissingCount(), balance.GetEnteredCount()
		isLarge := analysis.IsCountedLoss(missingCount, enteredCount) && 100*missingCount >= unexplainedLossPercent*enteredCount
		return isLarge && isUnexplainedSection(analysis, balance, direction, ends)
	})
}

// isUnexplainedSection reports whether balance is that of a hop or link of direction at which none of ends is known for good.
func isUnexplainedSection(analysis *proof.Analysis, balance *pb.CountBalance, direction pb.Direction, ends []pathEnd) bool {
	site := proof.Site{
		Kind: pb.SiteKind_at_hop, SwitchID: analysis.Epochs[balance.GetToEpochIndex()].GetSwitchId(),
		PreviousSwitchID: analysis.Epochs[balance.GetFromEpochIndex()].GetSwitchId(),
	}
	if balance.GetScope() == pb.CountScope_link_scope {
		site.Kind = pb.SiteKind_before_hop
	}
	return balance.GetDirection() == direction && balance.GetScope() != pb.CountScope_path_scope &&
		!slices.ContainsFunc(ends, func(end pathEnd) bool {
			return end.provenCount+end.unobservableCount > 0 && isSameLocation(end.site, site)
		})
}
