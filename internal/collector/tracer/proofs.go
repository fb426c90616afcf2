package tracer

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// silencePollInterval is how often a silent hop is asked while no packet is delivered.
	silencePollInterval = time.Second
	// lastPacketMargin is the time that the last packet gets to cross the path before all hops are asked.
	lastPacketMargin = 20 * time.Millisecond
	// driftMargin covers the rate error between a clock sample and the watermark that follows it.
	driftMargin = time.Millisecond
	// quietMargin covers the uncertainty of clocks, so that the first watermark after the quiet time suffices.
	quietMargin = 150 * time.Millisecond
)

// requestEvidence asks for the watermarks that pending packets wait for.
func (t *Tracer) requestEvidence() {
	isClosed := t.conclusion.closeTime != unset
	isWaiting := isClosed || slices.ContainsFunc(t.origins, (*origin).isHeld)
	for group := range t.review.listGroups {
		fate := group.Fate
		if !fate.Pending || awaitsMarkCheck(fate) || t.review.time < t.conclusion.closeTime {
			continue
		}
		h, since, until := t.openHop(fate.Doubt.SwitchID), time.Duration(fate.Since), time.Duration(fate.Until)
		switch {
		case group.MayBeUnused || until >= Never:
			// The hop sends this watermark unasked, so only a lost one is fetched.
			if isWaiting {
				t.fetchAt(h, h.heardTime+fetchRetryDelay, false)
			}
		case isWaiting:
			t.fetchAt(h, until+driftMargin, true)
		case t.awaitsDelivery() && t.hasReached(since+t.getTransitBound()+lastPacketMargin):
			t.pollHop(h, silencePollInterval)
		}
	}
	if isWaiting || t.conclusion.stopTime != unset {
		t.requestLatePackets()
	}
	t.checkDelivery()
	for _, h := range t.hops {
		if isClosed {
			t.requestFinalEvidence(h)
		} else if h.isOnPath && t.lossSignTime != unset {
			t.collectProofs(h)
		}
	}
}

// checkDelivery takes it as a sign of loss when the first packet of a direction is not delivered within the transit
// bound. No hop can see a link that loses every packet.
func (t *Tracer) checkDelivery() {
	isUndelivered := slices.ContainsFunc(t.origins, func(o *origin) bool {
		return o.sampler.GetMarkedCount() > 0 && (!t.hasDelivery || (o.GetDirection() == pb.Direction_reply && !t.hasReplyDelivery))
	})
	switch {
	case !isUndelivered:
		t.undeliveredSince = unset
	case t.undeliveredSince == unset:
		t.undeliveredSince = t.now
	}
	if isUndelivered && t.hasReached(t.undeliveredSince+t.getTransitBound()) {
		t.lossSignTime = max(t.lossSignTime, t.undeliveredSince)
	}
}

func (t *Tracer) noteLossSign() {
	if t.lossSignTime == unset {
		t.lossSignTime = t.now
	}
}

// collectProofs gets watermarks from h while packets are being lost, so that the proofs survive a restart of a hop.
// The first comes one transit bound after the sign of loss, and the intervals then triple.
func (t *Tracer) collectProofs(h *hop) {
	delay := t.getTransitBound() + quietMargin
	for t.lossSignTime+delay <= h.fetchTime {
		delay *= 3
	}
	t.fetchAt(h, t.lossSignTime+delay, false)
}

// awaitsDelivery reports whether a direction has marked packets and none is known to be delivered.
func (t *Tracer) awaitsDelivery() bool {
	return !t.hasDelivery || (!t.hasReplyDelivery && t.hasReplyTraffic())
}

// requestFinalEvidence gets the last records of h after marking has ended. The last packet makes each hop that it
// reaches report, so a hop is asked at once only if that packet may have missed it.
func (t *Tracer) requestFinalEvidence(h *hop) {
	closeTime := t.conclusion.closeTime
	if h.isOnPath && h.fetchTime < closeTime && !t.conclusion.lastPacketReports && !t.isCurrent(h) {
		t.fetchAt(h, closeTime+lastPacketMargin, false)
	}
	if !t.isDrained(h) {
		t.fetchAt(h, t.computeQuietTime()+quietMargin, h.status.GetState() != pb.ArmState_armed)
	}
}

// isCurrent reports whether h has issued a watermark since the last packet was marked.
func (t *Tracer) isCurrent(h *hop) bool {
	_, lastMarkTime := t.log.FindLastActivity()
	_, watermarkTime := h.epoch.WatermarkBounds()
	return h.epoch.Watermark() != nil && watermarkTime >= lastMarkTime
}

// computeQuietTime returns when every packet that is known to have been sent has arrived or never will.
func (t *Tracer) computeQuietTime() time.Duration {
	lastLeaveTime, _ := t.log.FindLastActivity()
	return max(lastLeaveTime, t.conclusion.closeTime) + t.getTransitBound()
}

// isDrained reports whether h will have no further record of the trace. Marking must have ended.
func (t *Tracer) isDrained(h *hop) bool { return t.hasReportedUntil(h, t.computeQuietTime()) }

// hasReportedUntil reports whether h will have no further record of the packets that had reached it by endTime.
func (t *Tracer) hasReportedUntil(h *hop, endTime time.Duration) bool {
	switch {
	case h.isReleased || h.release != nil:
		return true
	case t.awaitsRecovery(h):
		return false
	case h.status == nil:
		return !h.isOnPath && h.getState(t.now) == pb.ArmState_unreachable
	case h.status.GetState() != pb.ArmState_armed:
		return time.Duration(h.status.GetRequestTime()) >= endTime
	}
	watermarkTime, _ := h.epoch.WatermarkBounds()
	return watermarkTime >= endTime
}
