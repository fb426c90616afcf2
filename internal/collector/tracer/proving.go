package tracer

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// requestEvidence states the watermarks that the trace needs.
func (t *Tracer) requestEvidence() {
	t.countStandbys()
	if t.phase == marking {
		if t.requestRound(); t.isStopUnconfirmed() {
			t.requestPremises()
		}
		return
	}
	t.readStandbys()
	t.requestLastRecords()
	if t.review.time < t.ending.closeTime {
		// The premises of that review leave out the last packets, but a link that lost some will lose those too.
		for _, switchID := range t.review.lossyReceiverIDs {
			t.requestProof(t.openSession(switchID), t.ending.closeTime+t.getTransitBound()+timing.lastPacketMargin)
		}
		return
	}
	t.requestPremises()
}

// isStopUnconfirmed reports whether an origin has not answered the request to stop. The verdict may have to do without
// its answer, and still needs those of the other hops.
func (t *Tracer) isStopUnconfirmed() bool {
	return t.phase == marking && t.ending.stopTime != unset && t.now >= t.ending.stopTime+timing.retryDelay
}

// requestPremises asks for the reports that the latest review lacks.
func (t *Tracer) requestPremises() {
	for _, premise := range t.review.pending {
		if s := t.openSession(premise.switchID); premise.dueTime != unset && (s.needsWatermarks() || premise.dueTime > t.review.hintDueTime) {
			t.requestProof(s, premise.dueTime)
		}
	}
	for _, s := range t.sessions {
		if (!s.isAddressed || slices.Contains(t.review.otherReceiverIDs, s.switchID)) && t.review.needsHints && t.review.hintDueTime != unset {
			// Each claim names only the first hint that it waits for.
			t.requestProof(s, t.review.hintDueTime)
		}
		if t.review.needsSighting && !t.isDrained(s) || t.awaitsDeliveries(s) {
			t.requestProof(s, t.computeQuietTime()+timing.clockMargin)
		}
	}
}

// awaitsDeliveries reports whether s may yet report the delivery of packets that were last seen before a down switch.
func (t *Tracer) awaitsDeliveries(s *session) bool {
	return s.hasDelivered && !s.isDown && t.hasSession(t.isPendingAndDown) && !t.isDrained(s)
}

func (t *Tracer) isPendingAndDown(s *session) bool { return s.isDown && t.review.isPending(s.switchID) }

// hasPendingLink reports whether packets that vanished on a link wait for a further premise.
func (t *Tracer) hasPendingLink() bool {
	return slices.ContainsFunc(t.review.pending, func(premise pendingPremise) bool { return premise.hasVanished })
}

// awaitsLateArrivals reports whether packets are waited for at s beyond their transit bound. They may come at any time.
func (t *Tracer) awaitsLateArrivals(s *session) bool {
	return t.review.time >= t.ending.closeTime && slices.ContainsFunc(t.review.pending, func(premise pendingPremise) bool {
		return premise.switchID == s.switchID && premise.dueTime > t.ending.closeTime+t.getTransitBound()+timing.retryDelay
	})
}

// requestProof asks s for a watermark that is provably from dueTime or later. A status does for a switch that has
// logged nothing or is not armed.
func (t *Tracer) requestProof(s *session, dueTime time.Duration) {
	// Earlier premises of s are still proven if the verdict is due before dueTime.
	dueTime = min(dueTime, t.computeLastRequestTime(s))
	if !s.needsWatermarks() || s.status.GetState() != pb.ArmState_armed {
		s.requestStatus(dueTime + timing.driftMargin)
		s.needs.isAwaited = s.needs.isAwaited || (dueTime < t.now && !s.hasAnswered(dueTime))
	} else if !s.hasWatermark(dueTime) {
		s.requestWatermark(t.now, dueTime+timing.driftMargin, true)
	}
}

// computeLastRequestTime returns when s is asked for a watermark that is still to arrive before the verdict is due.
func (t *Tracer) computeLastRequestTime(s *session) time.Duration {
	if lastTime := t.computeDueTime() - timing.lastRequestMargin; !s.hasWatermark(lastTime) {
		return lastTime
	}
	return Never
}

// requestLastRecords gets the last records of each hop. A closed sampler reports unasked, and its last packet makes each
// hop that it reaches report, so a hop is asked at once only if that packet may have missed it.
func (t *Tracer) requestLastRecords() {
	dueTime := t.ending.closeTime + timing.lastPacketMargin
	if t.ending.lastPacketReports {
		dueTime = t.ending.closeTime + timing.awaitedReviewInterval
	}
	for _, s := range t.sessions {
		switch {
		case t.hasOrigin(func(o *origin) bool { return o.session == s && t.awaitsLastMarks(o) }):
			s.requestWatermark(t.now, t.ending.closeTime+timing.fetchRetryDelay, false)
		case t.lacksLastRecords(s):
			s.requestWatermark(t.now, dueTime, false)
		default:
			continue
		}
		s.needs.isAwaited = s.needs.isAwaited || t.now < t.ending.closeTime+timing.pathTimeout
	}
}

// lacksLastRecords reports whether s is on the path and can still be expected to report the last packets.
func (t *Tracer) lacksLastRecords(s *session) bool {
	return s.isOnPath && s.state <= pb.ArmState_armed && (len(t.log.Events()) > 0 || t.loss.hasDelivery) && !t.isCurrent(s)
}

// isCurrent reports whether s has issued a watermark since the last packet was marked.
func (t *Tracer) isCurrent(s *session) bool {
	_, lastMarkTime := t.log.FindLastActivity()
	hasHopCounters := len(s.epoch.Watermark().GetHopReadings()) > 0
	if t.phase == proving && (hasHopCounters || t.hasSession(func(other *session) bool { return other.hasLostDeliveryCounts })) {
		// Only hop counters, or the hops before that one, can still account for the packets after the last mark.
		lastMarkTime = max(lastMarkTime, t.ending.closeTime)
	} else if t.hasOrigin(func(o *origin) bool { return o.sampler.GetMarkedCount() > 0 && t.awaitsLastMarks(o) }) {
		lastMarkTime = t.ending.closeTime - timing.lastPacketMargin
	}
	return s.mayHaveWatermark(lastMarkTime)
}

// computeQuietTime returns when every packet that is known to have been sent has arrived or never will.
func (t *Tracer) computeQuietTime() time.Duration {
	lastLeaveTime, _ := t.log.FindLastActivity()
	return max(lastLeaveTime, t.ending.closeTime) + t.getTransitBound()
}

// isDrained reports whether s will have no further record of the trace. Marking must have ended.
func (t *Tracer) isDrained(s *session) bool {
	switch {
	case s.isReleased || s.release != nil:
		return true
	case t.awaitsRecovery(s):
		return false
	case s.status == nil:
		return !s.isOnPath && s.state == pb.ArmState_unreachable
	case s.status.GetState() != pb.ArmState_armed || !s.isOnPath:
		return s.hasAnswered(t.computeQuietTime())
	}
	return s.hasWatermark(t.computeQuietTime())
}
