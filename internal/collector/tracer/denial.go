package tracer

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A rule that denies a whole connection needs no long sample. Marking stops on the statuses and on the first records of the
// denying hop, so that the other hops' records are waited for only once. If those show any other fate, marking resumes.

// minDeniedCount marks show, with 99% probability, that a rule spares a quarter of the packets or that another site takes one.
const minDeniedCount = 16

// hasLoggedDenial reports whether batch has a denial by a rule.
func hasLoggedDenial(batch *pb.RecordBatch) bool {
	return slices.ContainsFunc(batch.GetEvents(), func(event *pb.Event) bool { return event.GetDrop().GetReason() == pb.DropReason_acl_deny })
}

// isDeadEnd reports whether s suspects a loss, and no marked packet has left it.
func (s *session) isDeadEnd() bool {
	return s.status.GetSuspectsLoss() && !s.hasForwarded && !s.hasDelivered
}

// mayEndOnDenial reports whether the trace follows one connection, of which nothing has been delivered.
func (t *Tracer) mayEndOnDenial() bool {
	isFirstSample := t.ending.stopTime == unset && t.state.GetWithdrawnOriginCount() == 0
	return isFirstSample && t.loss.signTime != unset && !t.loss.hasDelivery && !t.plan.GetProbe() && !proof.HasWildcard(t.origins[0].GetSelector())
}

// endOnDenial stops marking once a hop that has passed no packet has logged a denial, and minDeniedCount packets are marked.
func (t *Tracer) endOnDenial() {
	if !t.mayEndOnDenial() {
		return
	}
	for _, s := range t.sessions {
		if s.isDeadEnd() && s.state == pb.ArmState_armed && s.epoch.Watermark() == nil {
			s.requestWatermark(t.now, t.loss.signTime, false)
		}
	}
	isDenied := t.hasSession(func(s *session) bool { return s.isDeadEnd() && s.hasDenied })
	hasOtherSign := len(t.silentLinks) > 0 || t.review.hasMixedFates || t.hasSession(func(s *session) bool { return s.status.GetSuspectsLoss() && !s.hasDenied })
	if isDenied && !hasOtherSign && !t.isFollowingOrigins() && t.checkSampleSize(pb.Direction_forward, minDeniedCount) {
		t.proposeStop(pb.EndCause_total_loss)
	}
}

// hasMixedFates reports whether the marked packets of the forward sample end at several sites, or the counts show a loss at another.
func hasMixedFates(analysis *proof.Analysis) bool {
	var sites []proof.Site
	for _, sample := range analysis.Samples {
		for _, group := range sample.Groups {
			hasEnded := group.State == pb.Fate_lost || group.State == pb.Fate_delivered || group.HasVanished()
			if sample.Direction == pb.Direction_forward && hasEnded && !slices.Contains(sites, group.Site) {
				sites = append(sites, group.Site)
			}
		}
	}
	return len(sites) > 1 || (len(sites) == 1 && hasUnexplainedLoss(analysis, pb.Direction_forward, []pathEnd{{site: sites[0], provenCount: 1}}))
}

// hasPartialDenial reports whether marking stopped for a total loss before the sample could show a second site, and the loss is not total.
func (t *Tracer) hasPartialDenial() bool {
	isShortSample := t.state.GetWithdrawnOriginCount() == 0 && t.review.sampleCounts[pb.Direction_forward] < proof.MinSampleCount
	return t.ending.stopCause == pb.EndCause_total_loss && isShortSample && t.review.hasMixedFates
}
