package tracer

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A link that carries some marks and has no flow counters at one end is named only by requested counters. They start
// when the first mark has vanished, and need many readings of both ends.

// awaitUncountedLinks lists such links on which nothing is proven yet, and keeps the verdict waiting for their counts.
func (t *Tracer) awaitUncountedLinks(analysis *proof.Analysis) {
	r := &t.review
	for _, sample := range analysis.Samples {
		for _, group := range sample.Groups {
			if isUnchecked(&group) && !slices.Contains(r.uncountedLinks, group.Site) && !hasLinkBalance(analysis, sample.Direction, group.Site) &&
				slices.Contains(t.openSession(group.Site.SwitchID).status.GetPreviousSwitchIds(), group.Site.PreviousSwitchID) &&
				!slices.ContainsFunc(sample.Groups, func(other proof.Group) bool {
					return other.Site == group.Site && other.HasVanished() && !isUnchecked(&other)
				}) {
				r.uncountedLinks = append(r.uncountedLinks, group.Site)
			}
		}
	}
	if t.phase == marking {
		return
	}
	dueTime := min(t.ending.closeTime+timing.uncountedLinkTimeout, t.computeDueTime()-timing.answerTimeout)
	for _, site := range r.uncountedLinks {
		if s := t.openSession(site.SwitchID); s.state == pb.ArmState_armed && s.status.GetCounterError() == "" && t.now < dueTime {
			r.addPending(&proof.Missing{Result: fact.Result{SwitchID: site.SwitchID, DueTime: int64(dueTime)}}, false)
		}
	}
}

func isUnchecked(group *proof.Group) bool {
	return group.IsOnLink() && group.HasVanished() && group.Steps[len(group.Steps)-1].GetMarkCheck() == pb.MarkCheck_marks_unchecked
}

func hasLinkBalance(analysis *proof.Analysis, direction pb.Direction, site proof.Site) bool {
	return slices.ContainsFunc(analysis.Evidence.GetBalances(), func(balance *pb.CountBalance) bool {
		return balance.GetDirection() == direction && balance.GetScope() == pb.CountScope_link_scope &&
			analysis.Epochs[balance.GetFromEpochIndex()].GetSwitchId() == site.PreviousSwitchID && analysis.Epochs[balance.GetToEpochIndex()].GetSwitchId() == site.SwitchID
	})
}

// readUncountedLinks reads both ends at the same times, so that every third reading follows another by just over the transit bound.
func (t *Tracer) readUncountedLinks() {
	if t.phase != marking && t.now >= t.ending.closeTime+timing.uncountedLinkTimeout {
		return
	}
	interval := (t.getTransitBound() + timing.clockMargin) / 3
	for _, site := range t.review.uncountedLinks {
		sender, receiver := t.openSession(site.PreviousSwitchID), t.openSession(site.SwitchID)
		t.countSuspectLink(sender, receiver)
		for _, s := range []*session{sender, receiver} {
			if s.state == pb.ArmState_armed {
				s.requestWatermark(t.now, (max(0, s.fetches.time)/interval+1)*interval, false)
			}
		}
	}
}
