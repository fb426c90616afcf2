package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// hasLinkFailure reports whether marks vanished on a link, in a direction that had deliveries only before that.
func hasLinkFailure(analysis *proof.Analysis) bool {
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
			return true
		}
	}
	return false
}

// followDeliveryGaps takes a new gap in the deliveries of s for a sign of loss, even after a false one. After an
// earlier gap the sample outlasts the margin anyway, but the last probes must wait for their pause.
func (t *traceProgress) followDeliveryGaps(s *session, gapCount uint32) {
	sampleTime := t.computeMarkingTime(t.plan.GetPacketCap())
	if t.plan.GetTraceReplies() {
		sampleTime /= 2
	}
	startAges := t.state.GetWindowStartAges()
	mayEndSoon := len(startAges) > 0 &&
		t.now+t.getTransitBound()+proof.LateArrivalMargin >= t.config.SubmitTime+time.Duration(startAges[0])+min(sampleTime, t.plan.GetWindow().AsDuration())
	if gapCount > s.deliveryGapCount && t.phase == marking && (mayEndSoon || t.plan.GetProbe()) && !t.analysis.hasMissingPacket && (t.loss.signTime == unset || t.loss.roundTime >= t.loss.signTime) {
		// The gap began more than silentLinkDelay ago.
		t.loss.signTime = t.now - timing.silentLinkDelay
	}
	s.deliveryGapCount = gapCount
}
