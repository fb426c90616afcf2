package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// BypassedOriginDetail is the detail of the cause of probes that were lost on a path which the flow does not take.
const BypassedOriginDetail = "its probes were lost, but the flow's own packets enter at another first hop"

// onFlowPath is the premise of every site that the flow enters where the lost probes did.
const onFlowPath PremiseName = "OnFlowPath"

// withholdBypassedLoss makes group unproven if its packets are lost probes of an origin that the flow bypasses.
func (a *Analysis) withholdBypassedLoss(group *Group) {
	if group.State != pb.Fate_lost || !slices.Contains(a.Evidence.GetBypassedOriginIndexes(), uint32(group.OriginIndex)) {
		return
	}
	hop := a.GetHop(a.Evidence.Origins[group.OriginIndex].GetSwitchId())
	cause := &fact.Fact{Kind: fact.MarkingPaused, SwitchID: hop.GetSwitchId(), Valid: fact.Always, Detail: BypassedOriginDetail}
	group.State, group.Missing = pb.Fate_unproven, Missing{onFlowPath, hop.Fail(cause), pb.InconclusiveReason_sample_incomplete}
}
