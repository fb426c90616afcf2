package tracer

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A rule that denies a whole connection needs no long sample. Marking stops on a status of the denying hop, so that records
// are waited for only once. If those show any other fate, marking resumes.

// minDeniedCount is the number of denials after which an agent sets denies_all_packets.
const minDeniedCount = 16

// endOnDenial stops the first sample of one connection once a hop denies all its packets, and no other hop has a sign of loss.
// With the compact mark, that hop also counts the packets of other traces.
func (p *earlyEndPolicy) endOnDenial(usesCompactMark bool) {
	if !p.hasSession(func(s *session) bool { return s.status.GetDeniesAllPackets() }) {
		return
	}
	isFirstSample := p.state.GetWithdrawnOriginCount() == 0 && !p.isFollowingOrigins()
	isOneConnection := !p.plan.GetProbe() && !p.isWildcard()
	hasOtherFate := p.loss.hasDelivery || len(p.silentLinks) > 0 || p.analysis.hasMixedFates ||
		p.hasSession(func(s *session) bool { return s.status.GetSuspectsLoss() && !s.status.GetDeniesAllPackets() })
	if isFirstSample && isOneConnection && !hasOtherFate && (!usesCompactMark || p.checkDeniedSampleSize()) {
		p.proposeStop(pb.EndCause_total_loss)
	}
}

// checkDeniedSampleSize reports whether a first hop has marked minDeniedCount packets. Otherwise it requests a status
// for the time at which one can have.
func (p *earlyEndPolicy) checkDeniedSampleSize() bool {
	for _, o := range p.origins {
		if o.isReply() || !o.isOpen() {
			continue
		}
		markedCount := o.sampler.GetMarkedCount()
		if markedCount >= minDeniedCount {
			return true
		}
		o.session.pollStatus(max(timing.statusPollInterval, p.computeMarkingTime(minDeniedCount-markedCount)))
	}
	return false
}

// hasMixedFates reports whether the marked packets of the forward sample end at several sites, or the counts show that
// another may lose packets.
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
	if len(sites) != 1 {
		return len(sites) > 1
	}
	isDenial := sites[0].Drop.GetReason() == pb.DropReason_acl_deny
	return (isDenial && hasReceiveDrops(analysis)) || hasUnexplainedLoss(analysis, pb.Direction_forward, []pathEnd{{site: sites[0], provenCount: 1}})
}

// hasReceiveDrops reports whether the NIC of a hop behind the first has discarded packets of any flow during the trace.
func hasReceiveDrops(analysis *proof.Analysis) bool {
	return slices.ContainsFunc(analysis.Evidence.GetTrails(), func(stepGroup *pb.Trail) bool {
		return slices.ContainsFunc(stepGroup.GetSteps(), func(step *pb.Step) bool {
			return analysis.GetEvent(step).GetHopIndex() > 0 && analysis.GetEpoch(step).GetWatermark().GetReceiveDropCount() > 0
		})
	})
}

// hasPartialDenial reports whether marking stopped for a total loss before the sample could show a second site, and the loss is not total.
func (p *earlyEndPolicy) hasPartialDenial() bool {
	isShortSample := p.state.GetWithdrawnOriginCount() == 0 && p.analysis.sampleCounts[pb.Direction_forward] < proof.MinSampleCount
	return p.termination.stopCause == pb.EndCause_total_loss && isShortSample && p.analysis.hasMixedFates
}
