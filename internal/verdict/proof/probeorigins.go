package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// BypassedOriginDetail is the detail of the cause of probes that were lost on a path which the flow does not take.
const BypassedOriginDetail = "its probes were lost, but the flow's own packets enter at another first hop"

// uncountedOriginDetail replaces BypassedOriginDetail if the count of the flow's own packets was lost with an epoch.
const uncountedOriginDetail = "its probes were lost, but it restarted or lost its trace rule, so it is unknown whether the flow's own packets enter there"

// restartedOriginDetail replaces it if the cause is a restart.
const restartedOriginDetail = "its probes were lost, but it is unknown whether the flow's own packets enter there"

// UnconfirmedSourceDetail is the detail of the cause of probes whose source address was refused at a port that only the inventory has for it.
const UnconfirmedSourceDetail = "the port that the inventory has for the source address does not allow it, and sent no packet of the flow"

// StaleSourceDetail is the detail of the cause of any other probes from such a port, which may be another VM's.
const StaleSourceDetail = "only the inventory has the source address at the port where the probes started, and that port sent no packet of the flow"

// A port without a spoof check accepts probes from any address, so their path is the flow's only if the request names the
// VM, or the flow's own packets enter there.
var sourceConfirmed = premise[directionQuestion]{"SourceConfirmed", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	for index, origin := range q.Evidence.GetOrigins() {
		// If the flow enters at another origin, this one is of no concern.
		if q.Applies(fact.ConfirmedProbeSources) && q.isUnconfirmedSource(index) && len(q.Evidence.GetBypassedOriginIndexes()) == 0 {
			hop := q.GetHop(origin.GetSwitchId())
			return hop.Fail(&fact.Fact{Kind: fact.MarkingPaused, SwitchID: hop.GetSwitchId(), Valid: fact.Always, Detail: StaleSourceDetail})
		}
	}
	return fact.Result{}
}}

func (a *Analysis) isUnconfirmedSource(originIndex int) bool {
	return a.Evidence.Origins[originIndex].GetIsLookedUp() && !fact.HasTenantPackets(a.Evidence, originIndex)
}

// onFlowPath is the premise of every site that the flow enters where the lost probes did.
const onFlowPath PremiseName = "OnFlowPath"

// withholdBypassedLoss makes group unproven if its packets are lost probes of an origin that the flow bypasses, or may not have.
func (a *Analysis) withholdBypassedLoss(group *Group) {
	detail, hop := BypassedOriginDetail, a.GetHop(a.Evidence.Origins[group.OriginIndex].GetSwitchId())
	switch {
	case group.State != pb.Fate_lost:
		return
	case slices.Contains(a.Evidence.GetBypassedOriginIndexes(), uint32(group.OriginIndex)):
		if len(hop.Epochs) > 1 || hop.FindCause(fact.Always, fact.Restarted) != nil {
			detail = uncountedOriginDetail
		}
	case a.isUnconfirmedSource(group.OriginIndex) && group.HopIndex == 0 && group.Site.Drop.GetReason() == pb.DropReason_spoof_check:
		detail = UnconfirmedSourceDetail
	case a.isUnconfirmedSource(group.OriginIndex) && a.Applies(fact.ConfirmedProbeSources):
		detail = StaleSourceDetail
	default:
		return
	}
	cause := &fact.Fact{Kind: fact.MarkingPaused, SwitchID: hop.GetSwitchId(), Valid: fact.Always, Detail: detail}
	if restart := hop.FindCause(fact.Always, fact.Restarted); detail == uncountedOriginDetail && restart != nil && a.Applies(fact.RestartsAtProbeOrigins) {
		cause = new(*restart)
		cause.Detail = restartedOriginDetail
	}
	group.State, group.Missing = pb.Fate_unproven, Missing{onFlowPath, hop.Fail(cause), pb.InconclusiveReason_sample_incomplete}
}
