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

func (r *analysisCache) noteChange(change evidenceChange) { r.change = max(r.change, change) }

// isStale reports whether the evidence has changed since the analysis.
func (r *analysisCache) isStale() bool { return r.change != noChange }

// classifyStatus returns the change by status, which s has not accepted yet.
func (a *evidenceAnalyzer) classifyStatus(s *session, status *pb.HopStatus) evidenceChange {
	r := &a.analysis
	isProving := a.phase == proving || a.isStopUnconfirmed()
	switch {
	case s.status.GetEpoch() != status.GetEpoch():
		return a.classifyStateChange(s)
	case isProving && (r.needsSighting || len(r.pending) > 0 || (r.needsHints && !s.isOnPath)):
		// Its clock sample may displace one that a premise rested on.
		return minorChange
	}
	return noChange
}

// classifyStateChange returns the change by a new state or epoch of s. That of a hint concerns only the premises.
func (a *evidenceAnalyzer) classifyStateChange(s *session) evidenceChange {
	if s.isOnPath || s.isCountingStandby {
		return moderateChange
	}
	return minorChange
}

// classifyBatch returns the change by batch. completesRound is set if it has let the watermark of the latest round pass.
func (a *evidenceAnalyzer) classifyBatch(batch *pb.RecordBatch, completesRound bool) evidenceChange {
	hasUnmarkedArrivals := slices.ContainsFunc(batch.GetWatermark().GetCounters(), func(reading *pb.CounterReading) bool {
		return !reading.GetSent() && reading.GetPacketCount() > 0
	})
	switch {
	case a.phase == marking && completesRound, a.phase != marking && len(batch.GetPacketIds()) > 0:
		return majorChange
	case hasUnmarkedArrivals || len(batch.GetGaps()) > 0 || (a.phase != marking && len(batch.GetWatermark().GetFingerprintAnswers()) > 0):
		return moderateChange
	}
	return minorChange
}

func (a *evidenceAnalyzer) lacksRoundWatermark(s *session) bool {
	return a.loss.roundTime != unset && !s.mayHaveWatermark(a.loss.roundTime)
}

// computeAnalysisTime returns when stale evidence is analyzed.
func (a *evidenceAnalyzer) computeAnalysisTime() time.Duration {
	r := &a.analysis
	isMarking := a.phase == marking && !a.mayRegainIDs()
	switch {
	case isMarking && (len(a.log.Events()) == 0 || a.looksHealthy() || a.awaitsRound()):
		return Never
	case r.backlogEnd != 0 && a.hasSession(a.isBacklogIncomplete):
		// A backlog arrives in many batches, and analyzing after each would take longer than receiving them.
		return a.limitBacklogWait(r.backlogStart, r.backlogEnd)
	case a.hasSession((*session).isAwaited):
		return a.computeAwaitTimeout()
	case isMarking && r.time >= a.loss.roundTime:
		return r.time + timing.markingAnalysisInterval
	case a.phase == proving && r.time > a.termination.closeTime && r.change < majorChange && a.awaitsPremises():
		if r.change == minorChange {
			return r.time + timing.idleAnalysisInterval
		}
		return r.time + timing.readingAnalysisInterval
	}
	return a.now
}

// awaitsRound reports whether only the next round can change how marking goes on.
func (a *evidenceAnalyzer) awaitsRound() bool {
	isSteeredByRounds := a.loss.signTime != unset && !a.plan.GetWaitsForLoss() && !a.plan.GetProbe() && !a.isStopUnconfirmed()
	return isSteeredByRounds && a.analysis.change == minorChange
}

// computeAwaitTimeout returns when the evidence is analyzed without the watermarks that have been requested.
func (a *evidenceAnalyzer) computeAwaitTimeout() time.Duration {
	if a.looksHealthy() && a.analysis.time < a.termination.closeTime {
		// The verdict waits that long for the last records anyway.
		return a.termination.closeTime + timing.pathTimeout
	}
	startTime := max(a.analysis.time, a.loss.roundTime, a.termination.closeTime)
	if a.phase == proving && a.analysis.change == minorChange {
		// The request may be yet to be sent, and the status that goes with a fetch overtakes the watermark.
		for _, s := range a.sessions {
			switch {
			case !s.isAwaited():
			case s.fetches.oldestTime != unset:
				startTime = max(startTime, s.fetches.oldestTime)
			case s.requests.fetchTime <= a.now+timing.driftMargin:
				startTime = a.now
			}
		}
		startTime = min(startTime, a.analysis.time+timing.idleAnalysisInterval)
	}
	return startTime + timing.awaitedAnalysisInterval
}

// countAwaitedBatches returns how many switches owe a watermark, and until when no analysis runs without all of them. An
// Advance after each would only bring the trace into the cache once more.
func (a *evidenceAnalyzer) countAwaitedBatches() (count int, endTime time.Duration) {
	for _, s := range a.sessions {
		if s.isAwaited() && s.isOnPath && (s.fetches.oldestTime != unset || s.epoch.Watermark() == nil) {
			count++
		}
	}
	return count, max(a.analysis.time, a.loss.roundTime, a.termination.closeTime) + timing.awaitedAnalysisInterval
}

// isAwaited reports whether s is armed and owes a report that it can already have made.
func (s *session) isAwaited() bool { return s.requests.isAwaited && s.state == pb.ArmState_armed }

// awaitsPremises reports whether the verdict waits for a premise that the reports since the analysis cannot have proven, and
// the premises that are due have no answers yet, or only some. The readings of links and the statuses of hints come one by one.
func (a *evidenceAnalyzer) awaitsPremises() bool {
	isWaiting, hasAnswer := false, false
	for _, premise := range a.analysis.pending {
		switch s := a.findSession(premise.switchID); {
		case s == nil || s.isDown:
		case premise.isAnswered || s.stateTime > a.analysis.time:
			// The hints are all asked at once, so the answer of one reveals no further request.
			hasAnswer = hasAnswer || s.isOnPath || s.isCountingStandby
		case premise.dueTime <= a.now && s.state == pb.ArmState_armed:
			return true
		default:
			isWaiting = true
		}
	}
	return isWaiting && !hasAnswer
}

// looksHealthy reports whether packets are delivered, and nothing has called for evidence before the end of the sample.
func (a *evidenceAnalyzer) looksHealthy() bool {
	return a.loss.hasDelivery && a.loss.signTime == unset && a.loss.roundTime == unset && len(a.silentLinks) == 0 && !a.plan.GetWaitsForLoss()
}

func (a *evidenceAnalyzer) isBacklogIncomplete(s *session) bool {
	if !s.isOnPath || s.failure != "" || s.epoch == nil {
		return false
	}
	_, isMissingRecords := s.epoch.FindFirstMissing()
	return isMissingRecords || (s.fetches.oldestTime != unset && s.fetches.oldestTime < a.analysis.backlogStart)
}
