package tracer

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A hop that arms for the trace is asked up to maxClockProbeCount times for a narrow clock sample, so that the packets
	// before its arming can be told from those after it.
	maxClockProbeCount = 6
	// After earlyResendFetchCount unanswered fetches the records are asked for again, once. On a slow path, waiting
	// for a later batch to reveal a lost one would cost the delay twice.
	earlyResendFetchCount = 2
)

// subscription is the part of a Subscribe, apart from its samplers, whose change makes a new request due.
type subscription struct {
	flushInterval                     time.Duration
	leaseEnd                          time.Duration
	counterCount                      int
	queryCount                        int
	claimRevision                     int
	ringScopeCount, addressCheckCount int
	reportsDepartures                 bool
	recordLimit                       uint32
	release                           *pb.Release
}

func (t *Tracer) getDesiredSubscription(s *session) subscription {
	desired := subscription{
		flushInterval: timing.slowFlushInterval, leaseEnd: t.computeAttachmentEnd(), counterCount: len(s.counters) + len(s.deliveryCounters) + s.replyCounterCount,
		ringScopeCount: len(s.ringScopes), addressCheckCount: len(s.addressChecks),
		reportsDepartures: s.departureTime != unset || t.links.standbyRings.isNeeded, recordLimit: t.admission.recordLimit, release: s.release,
		queryCount: s.epoch.CountAskedQueries(), claimRevision: s.epoch.GetClaimRevision(),
	}
	switch {
	case t.phase == attaching:
		desired.flushInterval = timing.attachmentFlushInterval
	case !s.isOnPath && s.subscribeTime != unset:
		desired.flushInterval = s.sent.flushInterval
	case t.phase == proving && (s.sent.flushInterval == timing.lateFlushInterval || t.analyzer.awaitsLateArrivals(s)):
		desired.flushInterval = timing.lateFlushInterval
	case t.compact.needsKeys:
		desired.flushInterval = timing.lateFlushInterval
	case t.now < t.watchedUntil:
		desired.flushInterval = timing.watchedFlushInterval
	case t.hasOrigin(t.isSparse):
		desired.flushInterval = timing.sparseFlushInterval
	}
	return desired
}

// sendRequests sends s what has changed or is needed, and repeats what is unanswered.
func (t *Tracer) sendRequests(s *session) {
	if s.isReleased {
		return
	}
	t.recoverRecords(s)
	if t.phase == attaching {
		t.sendAttachmentRequest(s)
		return
	}
	fetch := t.buildFetch(s)
	var subscribes []*pb.Subscribe
	var fetches []*pb.Fetch
	if dueTime := t.computeSubscribeTime(s); dueTime <= t.now || (fetch != nil && s.requests.needsClockSample) {
		subscribes = []*pb.Subscribe{t.buildSubscribe(s)}
		t.noteRequest(s)
	} else if t.wakeAt(dueTime); fetch == nil {
		return
	}
	if fetch != nil && s.status.GetState() == pb.ArmState_armed {
		fetches = []*pb.Fetch{fetch}
	}
	if len(subscribes)+len(fetches) > 0 {
		t.send(s, &pb.CollectorMessage{Subscribes: subscribes, Fetches: fetches})
	}
}

func (t *Tracer) send(s *session, message *pb.CollectorMessage) {
	t.actions.Requests = append(t.actions.Requests, Request{SwitchID: s.switchID, Message: message})
}

// noteRequest starts the wait for a reply of s.
func (t *Tracer) noteRequest(s *session) {
	if s.unansweredSince == unset {
		// The collectors probe a switch with a long outage for all traces. Its session adopts that outage after timing.answerTimeout.
		if s.unansweredSince = t.now; s.status == nil && t.path.getSharedOutage(s) >= timing.longOutage {
			s.repeatTime = t.now + timing.answerTimeout
		}
	} else {
		s.retryCount++
	}
	s.sent, s.subscribeTime = t.getDesiredSubscription(s), t.now
	t.updateRepeatTime(s)
	t.wakeAt(t.computeRetryTime(s))
}

func (t *traceContext) computeRetryTime(s *session) time.Duration {
	if s.hasLongOutage() {
		// The collectors probe the switch for all traces, and sharedOutage is 0 once it has answered. The retries of a trace share an Advance.
		retryTime := s.subscribeTime + s.allowance + timing.longOutageRetryDelay
		return retryTime - max(0, retryTime-t.config.SubmitTime)%timing.quietTick
	}
	delay := timing.retryDelay
	if s.failure != "" {
		delay = timing.reconnectDelay
	}
	return max(s.repeatTime, s.subscribeTime+s.allowance+computeBackoff(delay, s.retryCount, timing.maxRetryDelay))
}

// computeSubscribeTime returns when the next Subscribe to s is due.
func (t *Tracer) computeSubscribeTime(s *session) time.Duration {
	switch {
	case s.failure != "":
		return t.computeRetryTime(s)
	case s.sent != t.getDesiredSubscription(s) || t.hasOrigin(func(o *origin) bool { return o.session == s && t.samplers.hasUnsentSettings(o) }):
		return t.now
	case s.unansweredSince != unset:
		return min(max(s.requests.statusTime, s.subscribeTime+s.allowance, s.repeatTime), t.computeRetryTime(s))
	case s.isOnPath && !s.status.GetArmsAhead() && s.epoch != nil && s.statusCount < maxClockProbeCount && s.epoch.MeasureClockUncertainty() > timing.maxClockUncertainty:
		return min(s.requests.statusTime, s.statusTime+timing.statusPollInterval)
	case s.status.GetState() != pb.ArmState_armed || s.hasPendingCounter() || s.epoch.HasOpenClaims() ||
		t.hasOrigin(func(o *origin) bool { return o.session == s && !o.isClosed && !o.isOpen() }):
		return min(s.requests.statusTime, s.statusTime+timing.unsettledPollInterval)
	case s.isOnPath:
		return min(s.requests.statusTime, s.lastReceiveTime+timing.idleTimeout)
	}
	return s.requests.statusTime
}

// buildFetch returns the fetch that is due at s, or nil. It asks again for records that were sent and stay missing.
func (t *Tracer) buildFetch(s *session) *pb.Fetch {
	f := &s.fetches
	var sequence uint32
	wasSent := false
	if s.epoch != nil {
		sequence, wasSent = s.epoch.FindFirstMissing()
	}
	needsResend := s.epoch != nil && f.unansweredCount == earlyResendFetchCount
	if !wasSent {
		f.missingSince = unset
	} else {
		if f.missingSince == unset || f.missingSequence != sequence {
			f.missingSince, f.missingSequence = t.now, sequence
		}
		// The batch may only be reordered.
		resendTime := max(f.missingSince+timing.retryDelay, t.limitBacklogWait(f.missingSince, f.reorderEnd))
		s.requestWatermark(t.now, resendTime, false)
		needsResend = t.now >= resendTime
	}
	dueTime := s.requests.fetchTime
	if f.unansweredCount > 0 {
		dueTime = max(dueTime, s.repeatTime, t.limitBacklogWait(f.time, f.time+s.allowance))
	}
	if t.wakeAt(dueTime); dueTime > t.now || s.failure != "" || s.status == nil {
		return nil
	}
	if f.time, f.unansweredCount = t.now, f.unansweredCount+1; f.oldestTime == unset && s.status.GetState() == pb.ArmState_armed {
		f.oldestTime = t.now
	}
	fetch := &pb.Fetch{Tag: t.plan.GetTag()}
	if needsResend {
		fetch.ResendEpoch, fetch.ResendSequence = s.epoch.ID(), sequence
	}
	return fetch
}

// limitBacklogWait returns the end of a wait from startTime to endTime that takes at most a quarter of the time until
// the verdict is due. The rest is for a batch that was lost and must be sent again.
func (t *traceProgress) limitBacklogWait(startTime, endTime time.Duration) time.Duration {
	return min(endTime, startTime+(t.computeDueTime()-startTime)/4)
}

// computeTraceAge returns an upper bound on the age of the trace at requestTime.
func (t *Tracer) computeTraceAge(requestTime time.Duration) time.Duration {
	return requestTime - t.config.SubmitTime + timing.leaseExtension
}

func (t *Tracer) buildSubscribe(s *session) *pb.Subscribe {
	desired := t.getDesiredSubscription(s)
	request := &pb.Subscribe{
		Tag: t.plan.GetTag(), DriverId: t.config.DriverID, RequestTime: int64(t.now), TraceAge: int64(t.computeTraceAge(t.now)),
		Lease: int64(desired.leaseEnd - t.now + timing.leaseMargin), FlushInterval: int64(desired.flushInterval), Counters: s.counters,
		ReportsDeliveries: t.plan.GetTraceReplies(), ReportsDepartures: desired.reportsDepartures, RecordLimit: desired.recordLimit,
		IsBatch: t.plan.GetIsBatch(), CountsDeliveries: t.countsDeliveries(), DeliveryCounters: s.deliveryCounters,
	}
	if t.phase != attaching {
		request.FingerprintQueries, request.FingerprintScopes = s.epoch.ListOpenQueries(), s.ringScopes
		request.AddressChecks = s.addressChecks
	}
	if t.addClaims(s, request); s.epoch != nil {
		request.ResumeEpoch = s.epoch.ID()
		request.ResumeSequence, _ = s.epoch.FindFirstMissing()
	}
	for _, o := range t.origins {
		if o.session == s && !o.isClosed {
			request.Samplers = append(request.Samplers, t.samplers.buildSampler(o))
		}
	}
	request.Samplers = slices.Concat(request.Samplers, t.replies.buildReplyCounters(s), t.samplers.buildTenantCounters(s))
	return request
}

// findUnrecovered returns the first record of an ended epoch that s holds and the log does not, or an epoch of 0.
func (t *hopTable) findUnrecovered(s *session) (epoch uint64, sequence uint32) {
	for _, ended := range s.status.GetEndedEpochs() {
		if sequence, _ = t.log.FindEpoch(s.switchID, ended.GetEpoch()).FindFirstMissing(); sequence < ended.GetRecordCount() {
			return ended.GetEpoch(), sequence
		}
	}
	return 0, 0
}

func (t *hopTable) awaitsRecovery(s *session) bool {
	epoch, _ := t.findUnrecovered(s)
	return epoch != 0
}

// recoverRecords fetches the records that have outlived a restart of s, one epoch at a time.
func (t *Tracer) recoverRecords(s *session) {
	f := &s.fetches
	epoch, sequence := t.findUnrecovered(s)
	if epoch == 0 || s.failure != "" || s.release != nil || (epoch == f.recoveryEpoch && t.now < f.recoveryTime+timing.maxRetryDelay) {
		return
	}
	f.recoveryEpoch, f.recoveryTime = epoch, t.now
	t.send(s, &pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: t.plan.GetTag(), ResendEpoch: epoch, ResendSequence: sequence}}})
}

// releaseHops releases, without waiting for replies, the hops that only this tracer may know of.
func (t *Tracer) releaseHops() {
	for _, s := range t.sessions {
		if !s.isReleased && s.failure == "" {
			t.send(s, &pb.CollectorMessage{Releases: []*pb.Release{{Tag: t.plan.GetTag()}}})
		}
	}
}
