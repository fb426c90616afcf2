package tracer

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// The verdict is written commitMargin before the deadline, and marking stops stopMargin plus the transit bound before it.
	// Both margins shrink with a short deadline, so that marking stops first.
	commitMargin = 500 * time.Millisecond
	stopMargin   = lateArrivalMargin + time.Second
	// A collector that takes over has takeoverTime to fetch the records, even beyond the deadline.
	takeoverTime = 5 * time.Second
	// stopTimeout bounds the wait for packets in flight after a cancellation or a proven total loss.
	stopTimeout          = 1500 * time.Millisecond
	connectedStopTimeout = 15 * time.Second
	// Records that only complete the picture of the path are waited for until pathTimeout after marking has ended.
	pathTimeout = 2 * time.Second
	// A second driver waits secondDriverEndDelay before it ends a trace with unproven packets, or its attachment. The first
	// may hold records of an epoch that has ended since.
	secondDriverEndDelay = 3 * time.Second
	// minMarkCheckTime lets the counters be armed and read even if the window is short.
	minMarkCheckTime = 20 * time.Second
)

// conclusion is how far the trace has come toward its end. None of its timers can produce a named hop: they only
// decide when the evidence is judged.
type conclusion struct {
	// dueTime is when the evidence is judged at the latest.
	dueTime time.Duration
	// stopCause is why the collector ended marking at stopTime.
	stopCause pb.EndCause
	stopTime  time.Duration
	// closeTime is when all origins were known to have ended.
	closeTime time.Duration
	// lastPacketReports is set if the last packet carries the flush flag and will probably reach every hop.
	lastPacketReports bool
	// drainTime is since when no hop has had anything more to report about unproven packets.
	drainTime time.Duration
}

func (t *Tracer) stopMarking(cause pb.EndCause) {
	if t.conclusion.stopTime == unset || t.conclusion.stopCause == pb.EndCause_deadline_reached {
		t.conclusion.stopCause = cause
	}
	if t.conclusion.stopTime == unset {
		t.conclusion.stopTime = t.now
	}
	t.newOrigins = nil
	for _, o := range t.origins {
		o.stop()
	}
}

// checkEndConditions stops marking on request or near the deadline, and notes when all origins have ended.
func (t *Tracer) checkEndConditions() {
	switch {
	case t.state.GetRequestedEnd() != pb.EndCause_end_cause_unspecified:
		t.stopMarking(t.state.GetRequestedEnd())
	case t.conclusion.stopTime != unset:
		t.stopMarking(t.conclusion.stopCause)
	case t.hasReached(t.deadline - min(stopMargin+t.getTransitBound(), t.plan.GetDeadline().AsDuration()/4)):
		t.stopMarking(pb.EndCause_deadline_reached)
	}
	t.updateCloseTime()
}

func (t *Tracer) updateCloseTime() {
	if len(t.newOrigins) > 0 || t.isLookingForNIC() ||
		slices.ContainsFunc(t.origins, func(o *origin) bool { return !o.isClosed && !t.isAbandoned(o) }) {
		t.conclusion.closeTime = unset
		return
	}
	if t.conclusion.closeTime != unset {
		return
	}
	t.conclusion.closeTime, t.review.isStale = t.now, true
	selector, err := flow.SelectorFromProto(t.origins[0].GetSelector())
	t.conclusion.lastPacketReports = err == nil && selector.IsExact() && len(t.origins) == 1 && t.hasDelivery &&
		t.lossSignTime == unset && t.origins[0].closeState == pb.SamplerState_sampler_cap_reached
}

// conclude writes the verdict if no further evidence is to be waited for, and reports whether it did.
func (t *Tracer) conclude() bool {
	endCause := t.findEndCause()
	if endCause == pb.EndCause_end_cause_unspecified {
		return false
	}
	if t.writeInFlight {
		return true
	}
	evidence, storedRecords := t.sealEvidence(endCause)
	state := proto.CloneOf(t.state)
	state.Decided, state.StoredRecords = true, storedRecords
	t.attachment.expectsNoRecords = t.isSampleSettled()
	t.write(&pb.TraceUpdate{State: state, Verdict: verdict.Decide(evidence), Evidence: evidence})
	return true
}

func (t *Tracer) findEndCause() pb.EndCause {
	cause := t.conclusion.stopCause
	if cause == pb.EndCause_end_cause_unspecified {
		cause = pb.EndCause_sample_complete
	}
	switch {
	case t.isSampleSettled():
		return cause
	case cause != pb.EndCause_sample_complete && cause != pb.EndCause_deadline_reached && t.hasStopTimedOut():
		return cause
	case t.hasReached(t.conclusion.dueTime):
		return pb.EndCause_deadline_reached
	}
	return pb.EndCause_end_cause_unspecified
}

// isSampleSettled reports whether marking has ended and no packet is waited for.
func (t *Tracer) isSampleSettled() bool {
	return t.conclusion.closeTime != unset && !t.review.isStale && t.isEvidenceFinal() && !t.awaitsLatePackets()
}

// hasStopTimedOut reports whether the wait after a cancellation or a total loss is over.
func (t *Tracer) hasStopTimedOut() bool {
	hasTimedOut := func() bool { return t.hasReached(t.conclusion.stopTime + t.chooseStopTimeout()) }
	if t.review.isStale && hasTimedOut() {
		// The newest evidence may name a link.
		t.updateReview()
		t.requestLatePackets()
	}
	return hasTimedOut()
}

// chooseStopTimeout gives connected switches more time after a total loss, and late packets after any stop. A backlog
// or a stall of seconds would otherwise leave packets unproven whose records are on their way.
func (t *Tracer) chooseStopTimeout() time.Duration {
	if t.awaitsLatePackets() ||
		(t.conclusion.stopCause == pb.EndCause_total_loss && !slices.ContainsFunc(t.hops, func(h *hop) bool { return h.isOnPath && h.failure != "" })) {
		return connectedStopTimeout
	}
	return stopTimeout
}

// isEvidenceFinal reports whether waiting cannot improve the verdict of a trace whose marking has ended.
func (t *Tracer) isEvidenceFinal() bool {
	hasUnproven := false
	for group := range t.review.listGroups {
		// An unverified packet has been waited for as long as a lost one.
		if group.Fate.Kind != pb.Fate_unproven || (isUnverified(group.Fate) && !group.Fate.Pending) {
			continue
		}
		hasUnproven = true
		if group.Fate.Pending && (!awaitsMarkCheck(group.Fate) || !t.isMarkCheckOver(group.Fate.Site)) {
			return false
		}
	}
	if hasUnproven {
		// A later sighting may still clear the packets.
		if slices.ContainsFunc(t.hops, func(h *hop) bool { return !t.isDrained(h) }) {
			t.conclusion.drainTime = unset
			return false
		}
		if t.conclusion.drainTime == unset {
			t.conclusion.drainTime = t.now
		}
		return !t.isSecondDriver || t.hasReached(t.conclusion.drainTime+secondDriverEndDelay)
	}
	return !t.awaitsLastRecords() || t.hasReached(t.conclusion.closeTime+pathTimeout)
}

// isMarkCheckOver reports whether both ends of the link at site have reported on one window after the last mark. The
// check for lost marks needs traffic, and gets that long to see some.
func (t *Tracer) isMarkCheckOver(site verdict.Site) bool {
	endTime := t.conclusion.closeTime + max(t.plan.GetWindow().AsDuration(), minMarkCheckTime)
	return !slices.ContainsFunc([]string{site.PreviousSwitchID, site.SwitchID}, func(switchID string) bool {
		watermarkTime, _ := t.openHop(switchID).epoch.WatermarkBounds()
		return watermarkTime < endTime
	})
}

// awaitsLastRecords reports whether a hop on the path can still be expected to report the last packets.
func (t *Tracer) awaitsLastRecords() bool {
	return (len(t.log.Events()) > 0 || t.hasDelivery) && slices.ContainsFunc(t.hops, func(h *hop) bool {
		return h.isOnPath && h.getState(t.now) <= pb.ArmState_armed && (!t.isCurrent(h) || t.awaitsRecovery(h))
	})
}
