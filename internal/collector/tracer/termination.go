package tracer

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// dueDelayDivisor shortens the result of computeVerdictDelay for a verdict that is due, to less than timing.commitMargin.
const dueDelayDivisor = 7

// terminationState is how far the trace has come toward its verdict.
type terminationState struct {
	// dueTime is when the verdict is written at the latest.
	dueTime time.Duration
	// extensionCount is the number of outages that count against maxExtensionCount.
	extensionCount int
	// stopCause is why the collector ended marking at stopTime.
	stopCause pb.EndCause
	stopTime  time.Duration
	// closeTime is when all origins were known to have ended.
	closeTime time.Duration
	// lastPacketReports is set if the last packet carries the flush flag and will probably reach every hop.
	lastPacketReports bool
	// drainTime is since when no hop has had anything more to report about unproven packets.
	drainTime time.Duration
	// settleTime is since when waiting has been unable to improve this driver's verdict, if isSettled is set.
	settleTime time.Duration
	isSettled  bool
}

// stopMarking keeps the first cause, unless cause is a request.
func (t *traceProgress) stopMarking(cause pb.EndCause) {
	e := &t.termination
	if e.stopTime == unset || (cause == t.state.GetRequestedEnd() && cause != e.stopCause) {
		e.stopCause, e.stopTime = cause, t.now
	}
	t.newOrigins = nil
	for _, o := range t.origins {
		o.isStopping = true
	}
}

// proposeStop stores cause, which stops marking when it is adopted: the next owner could not tell why the samplers stopped.
// A store that does not answer does not prolong the marking.
func (t *traceProgress) proposeStop(cause pb.EndCause) {
	switch {
	case t.termination.stopTime != unset:
	case !t.isWriting():
		state := proto.CloneOf(t.state)
		state.StopCause = cause
		t.write(&pb.TraceUpdate{State: state})
	case t.now >= t.writeTime+timing.tick:
		t.stopMarking(cause)
	}
}

// stopOrigins stops all origins on request, for a stored cause or near the deadline, and each that the trace no longer waits for.
func (t *Tracer) stopOrigins() {
	stopTime := t.computeLatestStop()
	switch t.wakeAt(stopTime); {
	case t.state.GetRequestedEnd() != pb.EndCause_end_cause_unspecified:
		t.stopMarking(t.state.GetRequestedEnd())
	case t.state.GetStopCause() != pb.EndCause_end_cause_unspecified:
		t.stopMarking(t.state.GetStopCause())
	case t.termination.stopTime != unset || (t.now >= stopTime && t.phase == marking):
		t.stopMarking(pb.EndCause_deadline_reached)
	}
	hasForwardEnded := !t.isLookingForNIC() && !t.hasOrigin(func(o *origin) bool { return !o.isReply() && !t.hasEnded(o) })
	for _, o := range t.origins {
		// Replies that keep up use their IDs soon. Others would hold the trace up until their window ends.
		isOutrun := o.isReply() && hasForwardEnded && o.isOpen() &&
			(t.isSlow(o) || t.hasRunOutOfRequests(o) || t.now >= o.session.statusTime+2*t.computeMarkingTime(t.countUnused(o))+timing.unsettledPollInterval)
		if o.GetIsPredicted() && hasForwardEnded {
			t.wakeAt(t.replies.computeLastReplyTime())
			isOutrun = (isOutrun || o.isUnusedPrediction()) && (t.now >= t.replies.computeLastReplyTime() || !t.isSlow(o) && o.hasMatched)
		}
		if !o.isClosed && (o.session.isDown || isOutrun || t.isWithdrawn(o) || (!o.isOpen() && t.hasOpenTimedOut(o))) {
			o.isStopping = true
		}
	}
}

// updatePhase moves between marking and proving.
func (t *Tracer) updatePhase() {
	e := &t.termination
	if t.earlyEnds.isFollowingOrigins() || t.hasOrigin(func(o *origin) bool { return !t.hasEnded(o) }) {
		t.phase, e.closeTime = marking, unset
		return
	}
	if t.phase == proving {
		return
	}
	t.phase, e.closeTime = proving, t.now
	t.analysis.noteChange(moderateChange)
	first := t.origins[0]
	e.lastPacketReports = !t.compact.isUsed && !first.isWildcard && first.closeState == pb.SamplerState_sampler_cap_reached &&
		t.loss.hasDelivery && t.loss.signTime == unset && !t.hasOrigin(func(o *origin) bool { return o != first && o.hasMatched })
}

// computeDueTime returns when the verdict is written with whatever evidence there is.
func (t *traceProgress) computeDueTime() time.Duration {
	e, delay := &t.termination, t.computeVerdictDelay()/dueDelayDivisor
	switch {
	case t.state.GetRequestedEnd() == pb.EndCause_end_cause_unspecified || e.stopTime == unset:
		return e.dueTime + delay
	case t.hasPendingLink() || t.hasSession(t.isCutOff):
		return min(e.dueTime, e.stopTime+timing.linkCancelTimeout) + delay
	}
	return min(e.dueTime, e.stopTime+timing.cancelTimeout) + delay
}

// conclude writes the verdict if no further evidence is to be waited for, and reports whether it did. summary is the
// evidence if this Advance has analyzed it.
func (t *Tracer) conclude(summary *proof.Prover) bool {
	t.updateDrainTime()
	if t.now >= t.computeDueTime() && t.analysis.isStale() && !t.isWriting() {
		// The newest evidence may put the due time off.
		summary = t.summarize()
		t.analyzer.analyze(summary)
	}
	t.lookUpOwners()
	summary = t.reuseSummary(summary)
	isSettled, cause := !t.replies.awaitsReplyCounters() && t.isSettled(), t.termination.stopCause
	t.wakeAt(t.termination.closeTime + timing.pathTimeout)
	if !t.termination.isSettled {
		t.termination.settleTime = t.now
	}
	t.termination.isSettled = isSettled
	writeTime := t.computeDueTime()
	if isSettled {
		writeTime = min(writeTime, t.termination.settleTime+t.computeVerdictDelay())
	} else if t.ownerLookup.isPending {
		// The record that raised the question may also have made the verdict of a cancelled trace overdue.
		writeTime = max(writeTime, min(max(writeTime, t.termination.dueTime), t.ownerLookup.startTime)+ownerLookupTimeout)
	}
	switch t.wakeAt(writeTime); {
	case t.now < writeTime:
		return false
	case t.isWriting():
		return true
	case !isSettled && t.state.GetRequestedEnd() == pb.EndCause_end_cause_unspecified:
		cause = pb.EndCause_deadline_reached
	case t.earlyEnds.hasWithdrawnLoss():
		if cause = t.earlyEnds.resumeMarking(); cause == pb.EndCause_end_cause_unspecified {
			return true
		}
	case cause == pb.EndCause_end_cause_unspecified && t.lacksStopCause() && t.analysis.earlyEnd.cause != pb.EndCause_end_cause_unspecified:
		cause = t.analysis.earlyEnd.cause
	case cause == pb.EndCause_end_cause_unspecified && t.hasSession(t.analyzer.isPendingAndDown):
		cause = pb.EndCause_path_unobservable
	case cause == pb.EndCause_end_cause_unspecified:
		cause = pb.EndCause_sample_complete
	}
	if summary == nil || t.ownerLookup.isPending {
		t.log.Owners.IsProvisional = false
		summary = t.summarize()
	}
	summary.Evidence.EndCause = cause
	sealed, storedRecords := t.sealEvidence(summary.Evidence)
	state := proto.CloneOf(t.state)
	state.Decided, state.StoredRecords, state.VerdictAge = true, storedRecords, new(int64(t.now-t.config.SubmitTime))
	t.attachment.expectsNoRecords = isSettled
	t.write(&pb.TraceUpdate{State: state, Verdict: verdict.Decide(sealed), Evidence: sealed})
	return true
}

// lacksStopCause reports whether an earlier owner has stopped every forward sampler that marked, and stored no cause. An owner
// does not wait for the store to accept the cause of an early end, so the next one derives it from the evidence again.
func (t *traceProgress) lacksStopCause() bool {
	isForwardMarker := func(o *origin) bool { return !o.isReply() && o.hasMatched && !t.isWithdrawn(o) }
	return t.termination.stopTime == unset && t.hasOrigin(isForwardMarker) && !t.hasOrigin(func(o *origin) bool {
		return isForwardMarker(o) && (o.isStopping || o.closeState != pb.SamplerState_sampler_stopped)
	})
}

func (t *Tracer) updateDrainTime() {
	if t.phase != proving || !t.analysis.needsSighting || t.hasSession(func(s *session) bool { return !t.analyzer.isDrained(s) && !t.isGivenUp(s) }) {
		t.termination.drainTime = unset
	} else if t.termination.drainTime == unset {
		t.termination.drainTime = t.now
	}
}

// isGivenUp reports whether the verdict does not wait for s. Health decides when to stop waiting, never whom to blame.
func (t *Tracer) isGivenUp(s *session) bool {
	return s.isDown || (!s.isOnPath && s.state == pb.ArmState_unreachable)
}

// isSettled reports whether marking has ended and waiting cannot improve the verdict.
func (t *Tracer) isSettled() bool {
	r, e := &t.analysis, &t.termination
	if t.phase != proving || r.isStale() || t.ownerLookup.isPending || t.hasSession(t.analyzer.awaitsDeliveries) || slices.ContainsFunc(r.pending, func(premise pendingPremise) bool {
		s := t.findSession(premise.switchID)
		return s == nil || !s.isDown
	}) {
		return false
	}
	// A switch that has answered may only be restarting. It is hop_unreachable once it is down, or at the deadline.
	if t.hasSession(func(s *session) bool {
		return s.epoch != nil && s.state == pb.ArmState_unreachable && !s.isDown && slices.Contains(r.unreachableSwitchIDs, s.switchID)
	}) {
		return false
	}
	if r.needsSighting {
		return e.drainTime != unset && (!t.isSecondDriver() || t.now >= e.drainTime+timing.secondDriverEndDelay)
	}
	// The flow counts, which can rule out no_loss, are in the first hop's records.
	if !r.hasMissingPacket && t.hasOrigin(func(o *origin) bool { return o.sampler.GetMarkedCount() > 0 && t.awaitsLastMarks(o) }) {
		return false
	}
	return t.now >= e.closeTime+timing.pathTimeout || !t.hasSession(func(s *session) bool {
		return t.analyzer.lacksLastRecords(s) || (s.state == pb.ArmState_armed && t.awaitsRecovery(s))
	})
}
