package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/fact"
	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A link that recovers within the late-arrival margin has the counts of one that has become slow and strips marks. Only a
// mark that crosses it afterwards tells them apart, so each sampler keeps heldMarkCount until the margin has passed.
const heldMarkCount = 3

// findLinkFailure returns when the first mark vanished on a link, in a direction that had deliveries only before that.
func findLinkFailure(analysis *proof.Analysis) (failureTime time.Duration, found bool) {
	for _, sample := range analysis.Samples {
		lastDeliveredTime, firstVanishedTime := fact.DistantPast, fact.DistantFuture
		for _, group := range sample.Groups {
			if group.State == pb.Fate_delivered {
				lastDeliveredTime = max(lastDeliveredTime, analysis.GetInterval(group.Steps[0]).End.Earliest())
			} else if group.IsOnLink() && group.HasVanished() {
				firstVanishedTime = min(firstVanishedTime, analysis.GetInterval(group.Steps[0]).Start.Latest())
			}
		}
		if fact.DistantPast < lastDeliveredTime && lastDeliveredTime <= firstVanishedTime && firstVanishedTime < fact.DistantFuture {
			return time.Duration(firstVanishedTime), true
		}
	}
	return 0, false
}

// chooseFailedLinkLimit returns the mark limit that keeps the last marks of o while a link may be about to recover.
func (t *Tracer) chooseFailedLinkLimit(o *origin) uint32 {
	endTime := t.review.linkFailureTime + t.getTransitBound() + proof.LateArrivalMargin + timing.retryDelay
	if !t.review.hasLinkFailure || t.review.hasStrippedMarks || t.now >= endTime || !t.hasFinalGrant(o) {
		return unlimited
	}
	t.wakeAt(endTime)
	grantedCount := sumGrants(t.state.GetGrants(), o.holds)
	if grantedCount <= heldMarkCount {
		return unlimited
	}
	return grantedCount - heldMarkCount
}

// followDeliveryGaps takes a new gap in the deliveries of s for a sign of loss, even after a false one. After an
// earlier gap the sample outlasts the margin anyway, but the last probes must wait for their pause.
func (t *Tracer) followDeliveryGaps(s *session, gapCount uint32) {
	sampleTime := t.computeMarkingTime(t.plan.GetPacketCap())
	if t.plan.GetTraceReplies() {
		sampleTime /= 2
	}
	startAges := t.state.GetWindowStartAges()
	mayEndSoon := len(startAges) > 0 &&
		t.now+t.getTransitBound()+proof.LateArrivalMargin >= t.config.SubmitTime+time.Duration(startAges[0])+min(sampleTime, t.plan.GetWindow().AsDuration())
	if gapCount > s.deliveryGapCount && t.phase == marking && (mayEndSoon || t.plan.GetProbe()) && !t.review.hasMissingPacket && (t.loss.signTime == unset || t.loss.roundTime >= t.loss.signTime) {
		// The gap began more than silentLinkDelay ago.
		t.loss.signTime = t.now - timing.silentLinkDelay
	}
	s.deliveryGapCount = gapCount
}
