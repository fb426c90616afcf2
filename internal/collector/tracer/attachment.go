package tracer

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Attachment rests on two rules, which hold for each hop whatever the other hops, the origins and the store do:
//
//  1. Until the attachment period ends, every lease runs and every release is conditional: the agent discards
//     nothing unless all its records are stored. Otherwise it sends the others.
//  2. Until a hop has confirmed its release, it is repeatedly sent either that release or a poll. A poll makes it send
//     every record that the collector lacks, and each new one at once. It needs no earlier reply and no watermark.
//
// Watermarks and the state of other hops only decide when a hop stops logging. See journal/attachment.md.

// Between the ends of the attachment period, the interval of polls is the time to the nearer end divided by
// pollIntervalDivisor, which gives about 75 polls in 10 minutes.
const pollIntervalDivisor = 8

// attachment is the state of the phase after the verdict.
type attachment struct {
	// startTime is when this tracer began to attach. The period ends at endTime.
	startTime, endTime, writeTime time.Duration
	// outageEndTime is the end of the latest outage that has extended the period.
	outageEndTime time.Duration
	// Until startTime is set, the leases cover an attachment period that starts at leasedStartTime.
	leasedStartTime time.Duration
	// expectsNoRecords is set if this tracer's verdict waited for every packet, and no hop has declined its release.
	expectsNoRecords bool
	// reportTime is since when every hop on the path has reported, if hasAllReports is set.
	reportTime    time.Duration
	hasAllReports bool
}

// computeAttachmentEnd returns the latest time at which late records are attached.
func (t *Tracer) computeAttachmentEnd() time.Duration {
	if t.attachment.startTime != unset {
		return t.attachment.endTime
	}
	return t.attachment.leasedStartTime + t.plan.GetAttachmentPeriod().AsDuration()
}

// getVerdictAge takes the last write for the verdict if the state does not have its age.
func (t *Tracer) getVerdictAge() int64 {
	if t.state.VerdictAge != nil {
		return t.state.GetVerdictAge()
	}
	return t.state.GetAge()
}

// startAttachment continues the period of a verdict that is older than this tracer. Outages do not use the period up.
func (t *Tracer) startAttachment() {
	a, period := &t.attachment, t.plan.GetAttachmentPeriod().AsDuration()
	a.startTime, a.endTime, t.analysis = t.now, t.now+period, analysisCache{}
	t.log.StartAttachment()
	if !t.config.State.GetDecided() {
		return
	}
	verdictTime := t.config.SubmitTime + time.Duration(t.getVerdictAge())
	endTime := verdictTime + t.measureOutagesSince(verdictTime) + period
	// The previous owner may have held records that it had not stored.
	a.endTime = min(a.endTime, max(endTime, min(t.now, endTime+timing.takeoverTime)+timing.takeoverTime))
}

// extendLeases keeps the records at the hops while the verdict is late, as it is in an outage of the store.
func (t *Tracer) extendLeases() {
	if t.now >= t.attachment.leasedStartTime {
		t.attachment.leasedStartTime = t.now + timing.leaseExtension
	}
}

// attach stores the records that are not part of the verdict, releases each hop once its records are stored, and
// then finishes the trace.
func (t *Tracer) attach() {
	a := &t.attachment
	if a.startTime == unset {
		t.startAttachment()
	}
	t.stopMarking(pb.EndCause_sample_complete)
	t.wakeAt(t.computeAttachmentEnd())
	isExpired := t.now >= t.computeAttachmentEnd()
	// An origin that cannot be reached is stopped by the lease of its sampler.
	if t.termination.closeTime == unset && !t.hasOrigin(func(o *origin) bool { return !o.isClosed && !t.isLongUnreachable(o.session) }) {
		t.termination.closeTime = t.now
	}
	// A hop on the path is waited for: it may hold packets, of which the later hops will make records.
	isQuiet := t.termination.closeTime != unset && !t.hasSession(func(s *session) bool {
		return !t.analyzer.isDrained(s) && !t.isAccountedFor(s) && (s.isOnPath || !t.isLongUnreachable(s))
	})
	hasReported := func(s *session) bool {
		return t.isAccountedFor(s) || t.isUnused(s) || (isQuiet && t.analyzer.isDrained(s))
	}
	keepsLeaves := t.keepsCompactLeaves(hasReported)
	isReleasable := func(s *session) bool { return isExpired || (!keepsLeaves && !t.mayJoinElsewhere(s) && hasReported(s)) }
	for _, s := range t.sessions {
		// The release takes the place of the first poll, unless a write holds it up.
		if s.release == nil && (!isReleasable(s) || t.now >= a.startTime+timing.minPollInterval) {
			s.requests.statusTime = t.computePollTime(s)
		}
	}
	if t.wakeAt(a.writeTime + timing.attachInterval); t.isWriting() || (!isQuiet && !isExpired && t.now < a.writeTime+timing.attachInterval) {
		return
	}
	// A release discards the hop's records, so they are stored first. So is the hop, for the next owner to release.
	if late, stored := t.collectLateRecords(); len(late) > 0 || t.needsMoreDrivers() {
		state := proto.CloneOf(t.state)
		state.StoredRecords, state.VerdictAge, a.writeTime = stored, new(t.getVerdictAge()), t.now
		t.write(&pb.TraceUpdate{State: state, LateRecords: late})
		return
	}
	t.log.DiscardRecords()
	for _, s := range t.sessions {
		if s.release == nil && isReleasable(s) {
			s.release = t.buildRelease(s, isExpired)
		}
	}
	if t.isAttachmentOver() {
		t.write(&pb.TraceUpdate{State: proto.CloneOf(t.state), Finished: true})
	}
}

// keepsCompactLeaves reports whether no hop may be released yet. Fingerprints are not stored, so another driver or the next owner
// can join a hop's visits only while the earlier hops still have their leaves.
func (t *Tracer) keepsCompactLeaves(hasReported func(*session) bool) bool {
	if !t.compact.isUsed && !t.log.HasCompactRecords() {
		return false
	}
	a := &t.attachment
	if !a.hasAllReports {
		a.reportTime = t.now
	}
	// Beside a dead zone, the batch traces would keep their rules at every other hop for the whole period.
	a.hasAllReports = !t.hasSession(func(s *session) bool {
		hasOpenClaim := s.epoch.HasOpenClaims() && s.release == nil
		return (hasOpenClaim || s.isOnPath && !hasReported(s)) && (s.sharedOutage == 0 || !t.plan.GetIsBatch())
	})
	releaseTime := a.reportTime
	if t.state.GetNeedsSecondDriver() {
		// The other driver may need that long to reach a hop that has come back.
		releaseTime += timing.longOutageRetryDelay + timing.secondDriverEndDelay
	}
	t.wakeAt(releaseTime)
	return !a.hasAllReports || t.now < releaseTime
}

// mayJoinElsewhere reports whether s has visits whose leaves only the trace's other driver may hold. That one releases s then.
func (t *Tracer) mayJoinElsewhere(s *session) bool {
	return t.state.GetNeedsSecondDriver() && s.epoch != nil && s.epoch.HasUnjoinedVisits()
}

func (t *Tracer) isAttachmentOver() bool {
	// A hint that has never answered is not waited for; a rule there expires by its lease.
	isReleased := !t.hasSession(func(s *session) bool {
		return !s.isReleased && (s.release == nil || s.status != nil || s.isOnPath && !t.isUnused(s))
	})
	// A second driver may hold the only copy of the records of an epoch that has ended, and gets time to store them.
	endTime := t.attachment.startTime
	if t.isSecondDriver() {
		endTime += timing.secondDriverEndDelay
	} else if t.state.GetNeedsSecondDriver() {
		endTime += timing.attachInterval
	}
	return (isReleased && t.now >= endTime) || t.now >= t.computeAttachmentEnd()+timing.releaseTimeout
}

// isUnused reports whether s has never answered a trace that has no grant, and so no record. Like a hint, it is not waited for.
func (t *Tracer) isUnused(s *session) bool {
	return s.status == nil && s.isDown && len(t.state.GetGrants()) == 0
}

// isAccountedFor reports whether the verdict waited for every packet and s has reported on all of them. No other hop
// is then known to hold a packet for s, and the conditional release checks the rest without a further watermark.
func (t *Tracer) isAccountedFor(s *session) bool {
	return t.attachment.expectsNoRecords && t.termination.closeTime != unset && s.status != nil && (!s.isOnPath || t.analyzer.isCurrent(s)) && !t.awaitsRecovery(s)
}

func (t *Tracer) computePollTime(s *session) time.Duration {
	if s.sent != t.getDesiredSubscription(s) {
		return t.now
	}
	distance := min(s.subscribeTime-t.attachment.startTime, t.computeAttachmentEnd()-s.subscribeTime)
	return s.subscribeTime + max(timing.minPollInterval, distance/pollIntervalDivisor)
}

// sendAttachmentRequest sends s its release or a poll, if one is due.
func (t *Tracer) sendAttachmentRequest(s *session) {
	dueTime := Never
	switch {
	case s.release != nil && s.release != s.sent.release:
		dueTime = t.now
	case s.release == nil && s.failure == "":
		dueTime = s.requests.statusTime
	}
	if s.unansweredSince != unset || s.release != nil {
		dueTime = min(dueTime, t.computeRetryTime(s))
	}
	// The delay between retries must not use up the end of the period.
	if lastPollTime := t.computeAttachmentEnd() - timing.answerTimeout; s.release == nil && s.subscribeTime < lastPollTime {
		dueTime = min(dueTime, lastPollTime)
	}
	if t.wakeAt(dueTime); t.now < dueTime {
		return
	}
	if s.release != nil {
		t.send(s, &pb.CollectorMessage{Releases: []*pb.Release{s.release}})
	} else {
		subscribe := t.buildSubscribe(s)
		fetch := &pb.Fetch{Tag: subscribe.GetTag(), ResendEpoch: subscribe.GetResumeEpoch(), ResendSequence: subscribe.GetResumeSequence()}
		t.send(s, &pb.CollectorMessage{Subscribes: []*pb.Subscribe{subscribe}, Fetches: []*pb.Fetch{fetch}})
	}
	t.noteRequest(s)
}

// buildRelease returns the release of s, all of whose held records are stored. Until the attachment period has ended
// it is conditional: a packet that waited in an unarmed hop can make records after any watermark.
func (t *Tracer) buildRelease(s *session, isExpired bool) *pb.Release {
	release := &pb.Release{Tag: t.plan.GetTag()}
	if isExpired {
		return release
	}
	release.StoredRecordCount = new(uint32)
	if s.epoch != nil {
		release.StoredEpoch = s.epoch.ID()
		*release.StoredRecordCount, _ = s.epoch.FindFirstMissing()
	}
	return release
}

// resumeAttachment drains the hops again after s has declined its release.
func (t *Tracer) resumeAttachment(s *session) {
	if s.release != nil && !s.isReleased {
		s.release, s.isOnPath = nil, true
		t.termination.closeTime, t.attachment.expectsNoRecords = t.now, false
	}
}

func (t *Tracer) isLongUnreachable(s *session) bool {
	return s.isSilentFor(t.now, timing.unreachableReleaseDelay)
}
