package tracer

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// An analysis reads every record of the trace, so it runs only when its result can change what the trace does next. The
// verdict always rests on an analysis of all evidence. See journal/analysis-schedule.md.

// evidenceChange is how much a report may change the result of an analysis.
type evidenceChange uint8

const (
	noChange evidenceChange = iota
	// minorChange is a clock sample, a stored state, or a batch that the next round or premise will supersede.
	minorChange
	// moderateChange is a reading of a link, an answer of the inventory, or a new state of a switch or of the trace.
	moderateChange
	// majorChange is a watermark that a round asked for, or records of packets after marking has ended.
	majorChange
)

func (r *review) noteChange(change evidenceChange) { r.change = max(r.change, change) }

// isStale reports whether the evidence has changed since the analysis.
func (r *review) isStale() bool { return r.change != noChange }

// classifyStatus returns the change by status, which s has not accepted yet.
func (t *Tracer) classifyStatus(s *session, status *pb.HopStatus) evidenceChange {
	r := &t.review
	isProving := t.phase == proving || t.isStopUnconfirmed()
	switch {
	case s.status.GetEpoch() != status.GetEpoch():
		return t.classifyStateChange(s)
	case isProving && (r.needsSighting || len(r.pending) > 0 || (r.needsHints && !s.isOnPath)):
		// Its clock sample may displace one that a premise rested on.
		return minorChange
	}
	return noChange
}

// classifyStateChange returns the change by a new state or epoch of s. That of a hint concerns only the premises.
func (t *Tracer) classifyStateChange(s *session) evidenceChange {
	if s.isOnPath || s.isCountingStandby {
		return moderateChange
	}
	return minorChange
}

// classifyBatch returns the change by batch. completesRound is set if it has let the watermark of the latest round pass.
func (t *Tracer) classifyBatch(batch *pb.RecordBatch, completesRound bool) evidenceChange {
	hasUnmarkedArrivals := slices.ContainsFunc(batch.GetWatermark().GetCounters(), func(reading *pb.CounterReading) bool {
		return !reading.GetSent() && reading.GetPacketCount() > 0
	})
	switch {
	case t.phase == marking && completesRound, t.phase != marking && len(batch.GetPacketIds()) > 0:
		return majorChange
	case hasUnmarkedArrivals || len(batch.GetGaps()) > 0 || (t.phase != marking && len(batch.GetWatermark().GetFingerprintAnswers()) > 0):
		return moderateChange
	}
	return minorChange
}

func (t *Tracer) lacksRoundWatermark(s *session) bool {
	return t.loss.roundTime != unset && !s.mayHaveWatermark(t.loss.roundTime)
}

// computeReviewTime returns when stale evidence is analyzed.
func (t *Tracer) computeReviewTime() time.Duration {
	r := &t.review
	isMarking := t.phase == marking && !t.mayRegainIDs()
	switch {
	case isMarking && (len(t.log.Events()) == 0 || t.looksHealthy() || t.awaitsRound()):
		return Never
	case r.backlogEnd != 0 && t.hasSession(t.isBacklogIncomplete):
		// A backlog arrives in many batches, and analyzing after each would take longer than receiving them.
		return t.limitBacklogWait(r.backlogStart, r.backlogEnd)
	case t.hasSession((*session).isAwaited):
		return t.computeAwaitTimeout()
	case isMarking && r.time >= t.loss.roundTime:
		return r.time + timing.markingReviewInterval
	case t.phase == proving && r.time > t.ending.closeTime && r.change < majorChange && t.awaitsPremises():
		if r.change == minorChange {
			return r.time + timing.idleReviewInterval
		}
		return r.time + timing.readingReviewInterval
	}
	return t.now
}

// awaitsRound reports whether only the next round can change how marking goes on.
func (t *Tracer) awaitsRound() bool {
	isSteeredByRounds := t.loss.signTime != unset && !t.plan.GetWaitsForLoss() && !t.plan.GetProbe() && !t.isStopUnconfirmed()
	return isSteeredByRounds && t.review.change == minorChange
}

// computeAwaitTimeout returns when the evidence is analyzed without the watermarks that have been requested.
func (t *Tracer) computeAwaitTimeout() time.Duration {
	if t.looksHealthy() && t.review.time < t.ending.closeTime {
		// The verdict waits that long for the last records anyway.
		return t.ending.closeTime + timing.pathTimeout
	}
	startTime := max(t.review.time, t.loss.roundTime, t.ending.closeTime)
	if t.phase == proving && t.review.change == minorChange {
		// The request may be yet to be sent, and the status that goes with a fetch overtakes the watermark.
		for _, s := range t.sessions {
			switch {
			case !s.isAwaited():
			case s.fetches.oldestTime != unset:
				startTime = max(startTime, s.fetches.oldestTime)
			case s.needs.fetchTime <= t.now+timing.driftMargin:
				startTime = t.now
			}
		}
		startTime = min(startTime, t.review.time+timing.idleReviewInterval)
	}
	return startTime + timing.awaitedReviewInterval
}

// isAwaited reports whether s is armed and owes a report that it can already have made.
func (s *session) isAwaited() bool { return s.needs.isAwaited && s.state == pb.ArmState_armed }

// awaitsPremises reports whether the verdict waits for a premise that the reports since the review cannot have proven, and
// the premises that are due have no answers yet, or only some. The readings of links and the statuses of hints come one by one.
func (t *Tracer) awaitsPremises() bool {
	isWaiting, hasAnswer := false, false
	for _, premise := range t.review.pending {
		switch s := t.findSession(premise.switchID); {
		case s == nil || s.isDown:
		case premise.isAnswered || s.stateTime > t.review.time:
			// The hints are all asked at once, so the answer of one reveals no further request.
			hasAnswer = hasAnswer || s.isOnPath || s.isCountingStandby
		case premise.dueTime <= t.now && s.state == pb.ArmState_armed:
			return true
		default:
			isWaiting = true
		}
	}
	return isWaiting && !hasAnswer
}

// looksHealthy reports whether packets are delivered, and nothing has called for evidence before the end of the sample.
func (t *Tracer) looksHealthy() bool {
	return t.loss.hasDelivery && t.loss.signTime == unset && t.loss.roundTime == unset && len(t.silentLinks) == 0 && !t.plan.GetWaitsForLoss()
}

func (t *Tracer) isBacklogIncomplete(s *session) bool {
	if !s.isOnPath || s.failure != "" || s.epoch == nil {
		return false
	}
	_, isMissingRecords := s.epoch.FindFirstMissing()
	return isMissingRecords || (s.fetches.oldestTime != unset && s.fetches.oldestTime < t.review.backlogStart)
}
