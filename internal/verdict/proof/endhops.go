package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// outageDetail is the detail of a restart in which the switch may have stopped forwarding.
const outageDetail = "it may have forwarded nothing meanwhile"

// No counter sees the packets that a first or last hop loses while it is down, so no later sample makes up for that time.
var endHopsForwarded = premise[directionQuestion]{"EndHopsForwarded", pb.InconclusiveReason_hop_restarted, func(q *directionQuestion) fact.Result {
	if !q.Applies(fact.RestartsOfEndHops) {
		return fact.Result{}
	}
	for _, hop := range q.listCurrentEndHops(q.sample) {
		for restart := range hop.ListFacts(fact.Restarted) {
			traced := q.findTracedInterval(q.sample)
			if !hasForwardedSince(restart.Epoch, traced.Start) && slices.ContainsFunc(q.ListRestartIntervals(hop), func(outage fact.Interval) bool { return outage.MayOverlap(traced) }) {
				cause := *restart
				cause.Detail = outageDetail
				return hop.Fail(&cause)
			}
		}
	}
	return fact.Result{}
}}

// hasForwardedSince reports whether the agent of epoch states that its datapath was running from startTime until the agent started.
func hasForwardedSince(epoch *fact.Epoch, startTime fact.Time) bool {
	return epoch.GetDatapathUptime() > 0 && epoch.NewTime(epoch.GetAgentStartTime()-epoch.GetDatapathUptime()).Precedes(startTime)
}

// findTracedInterval returns the period of sample, extended to the marks that have left it.
func (a *Analysis) findTracedInterval(sample *Sample) fact.Interval {
	traced := a.FindLongestInterval(sample)
	for _, group := range sample.Groups {
		startTime := fact.NewCollectorTime(a.Evidence.GetSubmitTime())
		if group.Steps != nil && a.GetEpoch(group.Steps[0]).Clock.IsKnown() {
			startTime = a.GetInterval(group.Steps[0]).Start
		}
		traced = traced.Extend(fact.Interval{Start: startTime, End: startTime})
	}
	return traced
}

// listEndHops returns the switches at which the packets of sample entered or were delivered.
func (a *Analysis) listEndHops(sample *Sample) (hops []*fact.Hop) {
	for _, group := range sample.Groups {
		if group.State != pb.Fate_delivered {
			continue
		}
		for _, hop := range []*fact.Hop{a.GetHop(a.Evidence.Origins[group.OriginIndex].GetSwitchId()), a.GetEpoch(group.Steps[len(group.Steps)-1]).Hop} {
			if !slices.Contains(hops, hop) {
				hops = append(hops, hop)
			}
		}
	}
	return hops
}

// listCurrentEndHops returns the first hops that have marked for sample and still have their port, and the last hops whose
// latest agent has delivered a packet of it. A host that the VM has left may restart without harm.
func (a *Analysis) listCurrentEndHops(sample *Sample) (hops []*fact.Hop) {
	for _, origin := range sample.Origins {
		if !origin.LacksPort() && slices.ContainsFunc(sample.Groups, func(group Group) bool { return a.Evidence.Origins[group.OriginIndex] == origin.Origin }) {
			hops = append(hops, origin.Hop)
		}
	}
	for _, group := range sample.Groups {
		for _, step := range group.Steps {
			if event, epoch := a.GetEvent(step), a.GetEpoch(step); (IsDelivery(event) || event.GetHopIndex() == 0) && !epoch.HasEnded() && !slices.Contains(hops, epoch.Hop) {
				hops = append(hops, epoch.Hop)
			}
		}
	}
	return hops
}

func (a *Analysis) listEndRestarts(sample *Sample) (restarts []fact.Interval) {
	for _, hop := range a.listEndHops(sample) {
		restarts = append(restarts, a.ListRestartIntervals(hop)...)
	}
	return restarts
}

// listExcludedRestarts returns the restarts that the period of sample leaves out: those in which a first or last hop lost only its agent.
func (a *Analysis) listExcludedRestarts(sample *Sample) (restarts []fact.Interval) {
	for _, hop := range a.listEndHops(sample) {
		if !a.Applies(fact.RestartsOfEndHops) || !slices.ContainsFunc(slices.Collect(hop.ListFacts(fact.Restarted)), func(restart *fact.Fact) bool {
			return !hasForwardedSince(restart.Epoch, a.findTracedInterval(sample).Start)
		}) {
			restarts = append(restarts, a.ListSampleRestarts(sample, hop)...)
		}
	}
	return restarts
}
