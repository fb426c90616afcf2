package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The evidence of a trace that only delivers packets is judged once, at its end. While packets are also lost it is
// judged every slowReviewInterval; while none is delivered or a hop is blind, every fastReviewInterval.
const (
	slowReviewInterval = 6 * time.Second
	fastReviewInterval = 500 * time.Millisecond
	// After marking has ended, the evidence is judged when every hop has reported, or after lastRecordsDelay.
	lastRecordsDelay = 900 * time.Millisecond
)

// review is the result of the latest judging of the evidence.
type review struct {
	time time.Duration
	// isStale is set when the evidence has changed since.
	isStale bool
	samples []verdict.Sample
	// hasSettledPacket is set if a packet has come to its end, or as near as a watermark can show.
	hasSettledPacket bool
	awaitsMarkCheck  bool
	// hasBlindHop is set if a hop on the path has refused its rule or has been unreachable for a while.
	hasBlindHop bool
	// backlogStart is when the first batch of a backlog has arrived since, and backlogEnd until when the others are waited for. Both are 0 without one.
	backlogStart, backlogEnd time.Duration
}

// summarize returns the evidence so far. It shares messages with the tracer.
func (t *Tracer) summarize(endCause pb.EndCause) *pb.Evidence {
	if t.summary != nil {
		t.summary.EndCause = endCause // No trail depends on it.
		return t.summary
	}
	summary := &pb.Evidence{
		Tag: t.plan.GetTag(), PacketCap: t.plan.GetPacketCap(), TransitBound: int64(t.getTransitBound()), EndCause: endCause,
		Probe: t.plan.GetProbe(), TraceReplies: t.plan.GetTraceReplies(), Grants: t.state.GetGrants(), DriverId: t.driverID,
	}
	for _, o := range t.origins {
		summary.Origins = append(summary.Origins, o.Origin)
	}
	for _, h := range t.hops {
		if h.isOnPath {
			summary.Hops = append(summary.Hops, h.describe(t.now))
		}
	}
	t.log.Summarize(summary)
	return summary
}

// refreshReview judges the evidence again if it has changed and a decision may depend on it.
func (t *Tracer) refreshReview() {
	hasBlindHop := slices.ContainsFunc(t.hops, t.isBlind)
	t.review.isStale = t.review.isStale || hasBlindHop != t.review.hasBlindHop
	t.review.hasBlindHop = hasBlindHop
	if !t.review.isStale || t.awaitsBacklog() {
		return
	}
	interval := slowReviewInterval
	switch {
	case t.conclusion.closeTime != unset && (t.awaitsLastRecords() || slices.ContainsFunc(t.origins, (*origin).awaitsLastMarks)):
		if !t.hasReached(t.conclusion.closeTime + lastRecordsDelay) {
			return
		}
		// A backlog arrives in many batches, and judging after each would take longer than receiving them.
		interval = lastRecordsDelay
	case t.conclusion.closeTime != unset || slices.ContainsFunc(t.origins, (*origin).isHeld):
		interval = 0
	case len(t.log.Events()) == 0:
		t.review.time = t.now
		return
	case t.awaitsDelivery() || hasBlindHop || t.review.awaitsMarkCheck:
		interval = fastReviewInterval
	case t.lossSignTime == unset:
		return
	}
	if t.hasReached(t.review.time + interval) {
		t.updateReview()
	}
}

// updateReview judges the evidence now.
func (t *Tracer) updateReview() {
	t.summary = t.summarize(pb.EndCause_end_cause_unspecified)
	t.review = review{time: t.now, hasBlindHop: t.review.hasBlindHop, samples: verdict.Analyze(t.summary).Samples}
	for group := range t.review.listGroups {
		// Only the fates are needed from here on, and the trails are the larger part.
		group.Trail = nil
		t.review.hasSettledPacket = t.review.hasSettledPacket || isSettled(group.Fate)
		t.review.awaitsMarkCheck = t.review.awaitsMarkCheck || awaitsMarkCheck(group.Fate)
		if isSettled(group.Fate) && group.Fate.Kind != pb.Fate_delivered {
			t.noteLossSign()
		}
	}
}

// awaitsLastMarks reports whether o has closed and its last records are on their way. Until they come, the time of the
// last mark is unknown, and every hop that has reported before seems to be current.
func (o *origin) awaitsLastMarks() bool {
	return verdict.IsClosed(o.sampler.GetState()) && o.sampler.GetMarkedCount() > 0 && o.hop.failure == "" &&
		!verdict.IsClosed(verdict.FindSampler(o.hop.epoch.Watermark().GetSamplers(), o.index).GetState())
}

// isBlind reports whether h is on the path and cannot be expected to give evidence soon.
func (t *Tracer) isBlind(h *hop) bool {
	return h.isOnPath && (h.failure != "" || h.getState(t.now) == pb.ArmState_refused || (h.unansweredSince != unset && t.hasReached(h.getSilenceStart()+answerTimeout)))
}

// isSettled reports whether fate is proven, apart from the check for lost marks.
func isSettled(fate verdict.Fate) bool {
	return fate.Kind == pb.Fate_delivered || fate.Site.Kind != pb.SiteKind_site_kind_unspecified
}

// awaits reports whether a watermark of switchID alone may change a fate.
func (r *review) awaits(switchID string) bool {
	for group := range r.listGroups {
		if fate := group.Fate; fate.Kind == pb.Fate_unproven && (fate.Doubt.SwitchID == switchID || fate.Doubt.LastSeenSwitchID == switchID) {
			return true
		}
	}
	return false
}

// listGroups yields the groups of both directions.
func (r *review) listGroups(yield func(*verdict.Group) bool) {
	for _, sample := range r.samples {
		for index := range sample.Groups {
			if !yield(&sample.Groups[index]) {
				return
			}
		}
	}
}

func (r *review) getGroups(direction pb.Direction) []verdict.Group {
	for _, sample := range r.samples {
		if sample.Direction == direction {
			return sample.Groups
		}
	}
	return nil
}

// watchDuration is how long after a call of Progress the hops keep flushing quickly.
const watchDuration = 5 * time.Second

// Progress returns the provisional counts. Advance must follow, because the hops then flush more often for a while.
func (t *Tracer) Progress(now time.Duration) *pb.Progress {
	t.now, t.watchedUntil = now, now+watchDuration
	progress := &pb.Progress{Phase: pb.Phase_arming_hops}
	switch {
	case t.state.GetDecided():
		return &pb.Progress{Phase: pb.Phase_awaiting_proof}
	case t.conclusion.closeTime != unset:
		progress.Phase = pb.Phase_awaiting_proof
	case slices.ContainsFunc(t.origins, func(o *origin) bool { return o.isOpen() && !o.isHeld() }):
		progress.Phase = pb.Phase_marking_packets
	}
	for _, direction := range verdict.Decide(t.summarize(pb.EndCause_end_cause_unspecified)).GetDirections() {
		for _, node := range direction.GetNodes() {
			node.LostCount = 0
		}
		for _, edge := range direction.GetEdges() {
			edge.LostCount = 0
		}
		progress.Directions = append(progress.Directions, &pb.DirectionResult{
			Direction: direction.GetDirection(), Nodes: direction.GetNodes(), Edges: direction.GetEdges(), MatchedCount: direction.GetMatchedCount(),
			MarkedCount: direction.GetMarkedCount(), DeliveredCount: direction.GetDeliveredCount(), DiscoveryCount: direction.GetDiscoveryCount(),
		})
	}
	return progress
}
