package tracer

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// requestEvidence states the watermarks that the trace needs.
func (a *evidenceAnalyzer) requestEvidence() {
	a.countStandbys()
	if a.phase == marking {
		if a.requestRound(); a.isStopUnconfirmed() {
			a.requestPremises()
		}
		return
	}
	a.readStandbys()
	a.requestLastRecords()
	if a.analysis.time < a.termination.closeTime {
		// The premises of that analysis leave out the last packets, but a link that lost some will lose those too.
		for _, switchID := range a.analysis.lossyReceiverIDs {
			a.requestProof(a.openSession(switchID), a.termination.closeTime+a.getTransitBound()+timing.lastPacketMargin)
		}
		return
	}
	a.requestPremises()
}

// isStopUnconfirmed reports whether an origin has not answered the request to stop. The verdict may have to do without
// its answer, and still needs those of the other hops.
func (a *evidenceAnalyzer) isStopUnconfirmed() bool {
	return a.phase == marking && a.termination.stopTime != unset && a.now >= a.termination.stopTime+timing.retryDelay
}

// requestPremises asks for the reports that the latest analysis lacks.
func (a *evidenceAnalyzer) requestPremises() {
	for _, premise := range a.analysis.pending {
		if s := a.openSession(premise.switchID); premise.dueTime != unset && (s.needsWatermarks() || premise.dueTime > a.analysis.hintDueTime) {
			a.requestProof(s, premise.dueTime)
		}
	}
	for _, s := range a.sessions {
		if (!s.isAddressed || slices.Contains(a.analysis.otherReceiverIDs, s.switchID)) && a.analysis.needsHints && a.analysis.hintDueTime != unset {
			// Each claim names only the first hint that it waits for.
			a.requestProof(s, a.analysis.hintDueTime)
		}
		if a.analysis.needsSighting && !a.isDrained(s) || a.awaitsDeliveries(s) {
			a.requestProof(s, a.computeQuietTime()+timing.clockMargin)
		}
	}
}

// awaitsDeliveries reports whether s may yet report the delivery of packets that were last seen before a down switch.
func (a *evidenceAnalyzer) awaitsDeliveries(s *session) bool {
	return s.hasDelivered && !s.isDown && a.hasSession(a.isPendingAndDown) && !a.isDrained(s)
}

func (a *evidenceAnalyzer) isPendingAndDown(s *session) bool {
	return s.isDown && a.analysis.isPending(s.switchID)
}

// hasPendingLink reports whether packets that vanished on a link wait for a further premise.
func (t *traceProgress) hasPendingLink() bool {
	return slices.ContainsFunc(t.analysis.pending, func(premise pendingPremise) bool { return premise.hasVanished })
}

// awaitsLateArrivals reports whether packets are waited for at s beyond their transit bound. They may come at any time.
func (a *evidenceAnalyzer) awaitsLateArrivals(s *session) bool {
	return a.analysis.time >= a.termination.closeTime && slices.ContainsFunc(a.analysis.pending, func(premise pendingPremise) bool {
		return premise.switchID == s.switchID && premise.dueTime > a.termination.closeTime+a.getTransitBound()+timing.retryDelay
	})
}

// requestProof asks s for a watermark that is provably from dueTime or later. A status does for a switch that has
// logged nothing or is not armed.
func (a *evidenceAnalyzer) requestProof(s *session, dueTime time.Duration) {
	// Earlier premises of s are still proven if the verdict is due before dueTime.
	dueTime = min(dueTime, a.computeLastRequestTime(s))
	if !s.needsWatermarks() || s.status.GetState() != pb.ArmState_armed {
		s.requestStatus(dueTime + timing.driftMargin)
		s.requests.isAwaited = s.requests.isAwaited || (dueTime < a.now && !s.hasAnswered(dueTime))
	} else if !s.hasWatermark(dueTime) || len(s.epoch.ListOpenQueries()) > 0 {
		s.requestWatermark(a.now, dueTime+timing.driftMargin, true)
	}
}

// computeLastRequestTime returns when s is asked for a watermark that is still to arrive before the verdict is due.
func (a *evidenceAnalyzer) computeLastRequestTime(s *session) time.Duration {
	if lastTime := a.computeDueTime() - timing.lastRequestMargin; !s.hasWatermark(lastTime) {
		return lastTime
	}
	return Never
}

// requestLastRecords gets the last records of each hop. A closed sampler reports unasked, and its last packet makes each
// hop that it reaches report, so a hop is asked at once only if that packet may have missed it.
func (a *evidenceAnalyzer) requestLastRecords() {
	dueTime := a.termination.closeTime + timing.lastPacketMargin
	if a.termination.lastPacketReports {
		dueTime = a.termination.closeTime + timing.awaitedAnalysisInterval
	}
	for _, s := range a.sessions {
		switch {
		case a.hasOrigin(func(o *origin) bool { return o.session == s && a.awaitsLastMarks(o) }):
			s.requestWatermark(a.now, a.termination.closeTime+timing.fetchRetryDelay, false)
		case a.lacksLastRecords(s):
			s.requestWatermark(a.now, dueTime, false)
		default:
			continue
		}
		s.requests.isAwaited = s.requests.isAwaited || a.now < a.termination.closeTime+timing.pathTimeout
	}
}

// lacksLastRecords reports whether s is on the path and can still be expected to report the last packets.
func (a *evidenceAnalyzer) lacksLastRecords(s *session) bool {
	hasMarks := len(a.log.Events()) > 0 || a.loss.hasDelivery || a.hasSession(func(other *session) bool { return other.status.GetDeniesAllPackets() })
	return s.isOnPath && s.state <= pb.ArmState_armed && hasMarks && !a.isCurrent(s)
}

// isCurrent reports whether s has issued a watermark since the last packet was marked.
func (a *evidenceAnalyzer) isCurrent(s *session) bool {
	_, lastMarkTime := a.log.FindLastActivity()
	countsWildcard := len(s.epoch.Watermark().GetHopReadings())+len(s.deliveryCounters) > 0
	if a.phase == proving && (countsWildcard || a.hasSession(func(other *session) bool { return other.hasLostDeliveryCounts })) {
		// Only hop counters, delivery counters, or the hops before that one, can still account for the packets after the last mark.
		lastMarkTime = max(lastMarkTime, a.termination.closeTime)
	} else if a.hasOrigin(func(o *origin) bool { return o.sampler.GetMarkedCount() > 0 && a.awaitsLastMarks(o) }) {
		lastMarkTime = a.termination.closeTime - timing.lastPacketMargin
	}
	return s.mayHaveWatermark(lastMarkTime)
}

// computeQuietTime returns when every packet that is known to have been sent has arrived or never will.
func (k *linkWatcher) computeQuietTime() time.Duration {
	lastLeaveTime, _ := k.log.FindLastActivity()
	return max(lastLeaveTime, k.termination.closeTime) + k.getTransitBound()
}

// isDrained reports whether s will have no further record of the trace. Marking must have ended.
func (a *evidenceAnalyzer) isDrained(s *session) bool {
	switch {
	case s.isReleased || s.release != nil:
		return true
	case a.awaitsRecovery(s):
		return false
	case s.status == nil:
		return !s.isOnPath && s.state == pb.ArmState_unreachable
	case s.status.GetState() != pb.ArmState_armed || !s.isOnPath:
		return s.hasAnswered(a.computeQuietTime())
	}
	return s.hasWatermark(a.computeQuietTime())
}
