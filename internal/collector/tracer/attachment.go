package tracer

import (
	"slices"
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

const (
	// attachInterval is the least time between two writes of late records.
	attachInterval = time.Second
	// Drained hops are released without waiting for a hint that has been unreachable for unreachableReleaseDelay.
	// A hop on the path is waited for: it may hold packets, of which the later hops will make records.
	unreachableReleaseDelay = 3 * time.Second
	// Polls are minPollInterval apart at both ends of the attachment period. In between, the interval is the time to
	// the nearer end divided by pollIntervalDivisor, which gives about 75 polls in 10 minutes.
	minPollInterval     = time.Second
	pollIntervalDivisor = 8
	// leaseExtension is added to the leases each time that the verdict is overdue.
	leaseExtension = 30 * time.Second
	// releaseTimeout is the time after the attachment period in which releases are still repeated.
	releaseTimeout = 2 * time.Second
)

// attachment is the state of the phase after the verdict.
type attachment struct {
	startTime, writeTime time.Duration
	// Until startTime is set, the leases cover an attachment period that starts at leasedStartTime.
	leasedStartTime time.Duration
	// expectsNoRecords is set if this tracer's verdict waited for every packet, and no hop has declined its release.
	expectsNoRecords bool
}

// computeAttachmentEnd returns the latest time at which late records are attached.
func (t *Tracer) computeAttachmentEnd() time.Duration {
	startTime := t.attachment.startTime
	if startTime == unset {
		startTime = t.attachment.leasedStartTime
	}
	return startTime + t.plan.GetAttachmentPeriod().AsDuration()
}

// extendLeases keeps the records at the hops while the verdict is late, as it is in an outage of the store.
func (t *Tracer) extendLeases() {
	if t.hasReached(t.attachment.leasedStartTime) {
		t.attachment.leasedStartTime = t.now + leaseExtension
		t.hasReached(t.attachment.leasedStartTime)
		for _, h := range t.hops {
			h.needsSubscribe = true
		}
	}
}

// attach stores the records that are not part of the verdict, releases each hop once its records are stored, and
// then finishes the trace.
func (t *Tracer) attach() {
	if t.attachment.startTime == unset {
		t.attachment.startTime, t.review = t.now, review{}
	}
	t.stopMarking(pb.EndCause_sample_complete)
	isExpired := t.hasReached(t.computeAttachmentEnd())
	// An origin that cannot be reached is stopped by the lease of its sampler.
	if t.conclusion.closeTime == unset && !slices.ContainsFunc(t.origins, func(o *origin) bool { return !o.isClosed && !t.isLongUnreachable(o.hop) }) {
		t.conclusion.closeTime = t.now
	}
	isQuiet := t.conclusion.closeTime != unset && !slices.ContainsFunc(t.hops, func(h *hop) bool {
		return !t.isDrained(h) && !t.isAccountedFor(h) && (h.isOnPath || !t.isLongUnreachable(h))
	})
	isReleasable := func(h *hop) bool { return isExpired || t.isAccountedFor(h) || (isQuiet && t.isDrained(h)) }
	for _, h := range t.hops {
		// The release takes the place of the first poll, unless a write holds it up.
		if h.release == nil && (!isReleasable(h) || t.hasReached(t.attachment.startTime+minPollInterval)) && t.isPollDue(h) {
			h.needsSubscribe = true
		}
	}
	if t.writeInFlight || (!isQuiet && !isExpired && !t.hasReached(t.attachment.writeTime+attachInterval)) {
		return
	}
	// A release discards the hop's records, so they are stored first. So is the hop, for the next owner to release.
	if late, stored := t.collectLateRecords(); len(late) > 0 || t.needsSecondDriver() != t.state.GetNeedsSecondDriver() {
		state := proto.CloneOf(t.state)
		state.StoredRecords, state.NeedsSecondDriver, t.attachment.writeTime = stored, t.needsSecondDriver(), t.now
		t.write(&pb.TraceUpdate{State: state, LateRecords: late})
		return
	}
	t.log.DiscardRecords()
	for _, h := range t.hops {
		if h.release == nil && isReleasable(h) {
			h.release, h.needsSubscribe = t.buildRelease(h, isExpired), true
		}
	}
	// A hint that has never answered is not waited for; a rule there expires by its lease.
	isReleased := !slices.ContainsFunc(t.hops, func(h *hop) bool { return !h.isReleased && (h.release == nil || h.status != nil || h.isOnPath) })
	// A second driver may hold the only copy of the records of an epoch that has ended, and gets time to store them.
	isReleased = isReleased && (!t.state.GetNeedsSecondDriver() || t.hasReached(t.attachment.startTime+attachInterval))
	if (isReleased && (!t.isSecondDriver || t.hasReached(t.attachment.startTime+secondDriverEndDelay))) || t.hasReached(t.computeAttachmentEnd()+releaseTimeout) {
		t.write(&pb.TraceUpdate{State: proto.CloneOf(t.state), Finished: true})
	}
}

// isAccountedFor reports whether the verdict waited for every packet and h has reported on all of them. No other hop
// is then known to hold a packet for h, and the conditional release checks the rest without a further watermark.
func (t *Tracer) isAccountedFor(h *hop) bool {
	return t.attachment.expectsNoRecords && t.conclusion.closeTime != unset && h.status != nil && (!h.isOnPath || t.isCurrent(h)) && !t.awaitsRecovery(h)
}

func (t *Tracer) isPollDue(h *hop) bool {
	distance := min(h.subscribeTime-t.attachment.startTime, t.computeAttachmentEnd()-h.subscribeTime)
	return h.flushInterval != attachmentFlushInterval || t.hasReached(h.subscribeTime+max(minPollInterval, distance/pollIntervalDivisor))
}

// sendAttachmentRequest sends h its release or a poll, if one is due.
func (t *Tracer) sendAttachmentRequest(h *hop) {
	isRetryDue := (h.unansweredSince != unset || h.release != nil) && t.isRetryDue(h)
	if !isRetryDue && (!h.needsSubscribe || (h.failure != "" && h.release == nil)) {
		return
	}
	t.noteRequest(h)
	if h.release != nil {
		t.send(h, &pb.CollectorMessage{Releases: []*pb.Release{h.release}})
		return
	}
	subscribe := t.buildSubscribe(h)
	fetch := &pb.Fetch{Tag: subscribe.GetTag(), ResendEpoch: subscribe.GetResumeEpoch(), ResendSequence: subscribe.GetResumeSequence()}
	t.send(h, &pb.CollectorMessage{Subscribes: []*pb.Subscribe{subscribe}, Fetches: []*pb.Fetch{fetch}})
	t.isPollDue(h) // Sets the wake time of the next poll.
}

// buildRelease returns the release of h, all of whose held records are stored. Until the attachment period has ended
// it is conditional: a packet that waited in an unarmed hop can make records after any watermark.
func (t *Tracer) buildRelease(h *hop, isExpired bool) *pb.Release {
	release := &pb.Release{Tag: t.plan.GetTag()}
	if isExpired {
		return release
	}
	release.StoredRecordCount = new(uint32)
	if h.epoch != nil {
		release.StoredEpoch = h.epoch.ID()
		*release.StoredRecordCount, _ = h.epoch.FindFirstMissing()
	}
	return release
}

// resumeAttachment drains the hops again after h has declined its release.
func (t *Tracer) resumeAttachment(h *hop) {
	if h.release != nil && !h.isReleased {
		h.release, h.needsSubscribe, h.isOnPath = nil, true, true
		t.conclusion.closeTime, t.attachment.expectsNoRecords = t.now, false
	}
}

func (t *Tracer) isLongUnreachable(h *hop) bool {
	return h.unansweredSince != unset && t.hasReached(h.getSilenceStart()+unreachableReleaseDelay)
}
