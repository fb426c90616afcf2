package tracer

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A message costs as much as a thousand records, so the records of most traces wait for their last packet or for
	// a fetch. Hops flush quickly while someone watches the trace or a hop is blind, and at once after the verdict.
	slowFlushInterval       = time.Minute
	fastFlushInterval       = 500 * time.Millisecond
	attachmentFlushInterval = 10 * time.Millisecond
	// An unanswered request is repeated after retryDelay, or after reconnectDelay if the connection broke. The
	// delay doubles up to maxRetryDelay.
	retryDelay     = 500 * time.Millisecond
	reconnectDelay = 50 * time.Millisecond
	maxRetryDelay  = 2 * time.Second
	// unsettledPollInterval is how often a hop is asked while a rule is not live: a status may be lost, and a
	// refused rule is tried again.
	unsettledPollInterval = 2 * time.Second
	// A hop that has been silent for this long is asked, to notice a restart that did not close the connection.
	idleTimeout = 40 * time.Second
	// An unanswered fetch is repeated after fetchRetryDelay, which doubles up to maxFetchRetryDelay.
	fetchRetryDelay    = time.Second
	maxFetchRetryDelay = 4 * time.Second
	// A hop that arms for the trace is asked up to maxClockProbeCount times for a clock sample within
	// maxClockUncertainty, so that the packets before its arming can be told from those after it.
	maxClockUncertainty = 20 * time.Millisecond
	maxClockProbeCount  = 6
	// After earlyResendFetchCount unanswered fetches the records are asked for again, once. On a slow path, waiting
	// for a later batch to reveal a lost one would cost the delay twice.
	earlyResendFetchCount = 2
	// leaseMargin keeps log rules alive a little beyond the attachment period.
	leaseMargin = 5 * time.Second
)

func computeBackoff(delay time.Duration, attemptCount int, maxDelay time.Duration) time.Duration {
	return min(delay<<min(attemptCount, 16), maxDelay)
}

// fetchAt gets a watermark from h that is issued at or after dueTime, and repeats the request while the caller
// keeps asking. With isExact, a clock sample comes along, so that the watermark is provably that late.
func (t *Tracer) fetchAt(h *hop, dueTime time.Duration, isExact bool) {
	if h.fetchTime >= dueTime {
		dueTime, isExact = h.fetchTime+computeBackoff(fetchRetryDelay, max(0, h.unansweredFetchCount-1), maxFetchRetryDelay), true
	}
	if t.hasReached(dueTime) && h.failure == "" {
		h.needsFetch = true
		h.needsSubscribe = h.needsSubscribe || isExact
	}
}

// pollHop gets a watermark from h every interval, or less often while none comes back.
func (t *Tracer) pollHop(h *hop, interval time.Duration) {
	if t.hasReached(h.fetchTime+computeBackoff(interval, max(0, h.unansweredFetchCount-2), max(interval, maxFetchRetryDelay))) && h.failure == "" {
		h.needsFetch = true
	}
}

// sendRequests sends h what has changed, and repeats what is unanswered.
func (t *Tracer) sendRequests(h *hop) {
	if h.isReleased {
		return
	}
	if t.state.GetDecided() {
		t.sendAttachmentRequest(h)
		return
	}
	resendSequence, needsResend := t.checkMissingRecords(h)
	needsSubscribe := t.isSubscribeDue(h)
	needsFetch := h.needsFetch && h.status.GetState() == pb.ArmState_armed
	if needsFetch && h.oldestFetchTime == unset {
		h.oldestFetchTime = t.now
	}
	if h.needsFetch {
		h.needsFetch, h.fetchTime = false, t.now
		h.unansweredFetchCount++
		t.hasReached(t.now + fetchRetryDelay)
	}
	if !needsSubscribe && !needsFetch {
		return
	}
	message := &pb.CollectorMessage{}
	if needsSubscribe {
		t.noteRequest(h)
		message.Subscribes = []*pb.Subscribe{t.buildSubscribe(h)}
	}
	if needsFetch {
		fetch := &pb.Fetch{Tag: t.plan.GetTag()}
		if needsResend {
			fetch.ResendEpoch, fetch.ResendSequence = h.epoch.ID(), resendSequence
		}
		message.Fetches = []*pb.Fetch{fetch}
	}
	t.send(h, message)
}

func (t *Tracer) send(h *hop, message *pb.CollectorMessage) {
	t.actions.Requests = append(t.actions.Requests, Request{SwitchID: h.switchID, Message: message})
}

// noteRequest starts the wait for a reply of h.
func (t *Tracer) noteRequest(h *hop) {
	if h.unansweredSince == unset {
		h.unansweredSince = t.now
	} else {
		h.retryCount++
	}
	h.needsSubscribe, h.subscribeTime = false, t.now
	t.isRetryDue(h)
}

func (t *Tracer) isRetryDue(h *hop) bool {
	delay := retryDelay
	if h.failure != "" {
		delay = reconnectDelay
	}
	return t.hasReached(h.subscribeTime + computeBackoff(delay, h.retryCount, maxRetryDelay))
}

func (t *Tracer) isSubscribeDue(h *hop) bool {
	switch {
	case h.failure != "":
		return t.isRetryDue(h)
	case h.needsSubscribe || (h.isOnPath && h.flushInterval != t.chooseFlushInterval()):
		return true
	case h.unansweredSince != unset:
		return t.isRetryDue(h)
	case !h.status.GetArmsAhead() && h.epoch != nil && h.statusCount < maxClockProbeCount && h.epoch.MeasureClockUncertainty() > maxClockUncertainty:
		return t.hasReached(h.statusTime + statusPollInterval)
	case h.status.GetState() != pb.ArmState_armed || h.status.GetCounterError() != "" || t.hasUnsettledOrigin(h):
		return t.hasReached(h.statusTime + unsettledPollInterval)
	}
	return h.isOnPath && t.hasReached(h.heardTime+idleTimeout)
}

// checkMissingRecords fetches from h if records that it has sent stay missing, and returns where to resend from.
func (t *Tracer) checkMissingRecords(h *hop) (sequence uint32, needsResend bool) {
	wasSent := false
	if h.epoch != nil {
		sequence, wasSent = h.epoch.FindFirstMissing()
	}
	if !wasSent {
		h.missingSince = unset
		return sequence, h.epoch != nil && h.unansweredFetchCount == earlyResendFetchCount
	}
	if h.missingSince == unset || h.missingSequence != sequence {
		h.missingSince, h.missingSequence = t.now, sequence
	}
	// The batch may only be reordered.
	resendTime := max(h.missingSince+retryDelay, t.limitBacklogWait(h.missingSince, h.reorderEnd))
	t.fetchAt(h, resendTime, false)
	return sequence, t.now >= resendTime
}

func (t *Tracer) chooseFlushInterval() time.Duration {
	if t.state.GetDecided() {
		return attachmentFlushInterval
	}
	if !t.hasReached(t.watchedUntil) || t.review.hasBlindHop {
		return fastFlushInterval
	}
	return slowFlushInterval
}

func (t *Tracer) buildSubscribe(h *hop) *pb.Subscribe {
	h.flushInterval = t.chooseFlushInterval()
	request := &pb.Subscribe{
		Tag: t.plan.GetTag(), DriverId: t.driverID, RequestTime: int64(t.now), TraceAge: int64(t.now - t.submitTime + leaseMargin),
		Lease: int64(t.computeAttachmentEnd() - t.now + leaseMargin), FlushInterval: int64(h.flushInterval), Counters: h.counters,
		ReportsDeliveries: t.plan.GetTraceReplies(), ReportsDepartures: h.departureRequestTime != nil, RecordLimit: t.admission.recordLimit,
	}
	if h.epoch != nil {
		request.ResumeEpoch = h.epoch.ID()
		request.ResumeSequence, _ = h.epoch.FindFirstMissing()
	}
	for _, o := range t.origins {
		if o.hop == h && !o.isClosed {
			request.Samplers = append(request.Samplers, t.buildSampler(o))
		}
	}
	return request
}

// releaseHops releases, without waiting for replies, the hops that only this tracer may know of.
func (t *Tracer) releaseHops() {
	for _, h := range t.hops {
		if !h.isReleased && h.failure == "" {
			t.send(h, &pb.CollectorMessage{Releases: []*pb.Release{{Tag: t.plan.GetTag()}}})
		}
	}
}
