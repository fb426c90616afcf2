package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// ProbeCongestionDetail is the detail of a cause that a lower rate of probes can remove.
const ProbeCongestionDetail = "the probes may have filled its queue themselves, and the flow counts show no loss of the tenant's packets"

var notCongestedByProbes = premise[packetQuestion]{"NotCongestedByProbes", pb.InconclusiveReason_sample_incomplete, func(q *packetQuestion) fact.Result {
	hop := q.receiver
	if q.GetEvent(q.last).GetDrop().GetReason() == pb.DropReason_queue_full {
		hop = q.epoch.Hop
	}
	if hop == nil || !slices.Contains(q.Evidence.GetProbeCongestedSwitchIds(), hop.GetSwitchId()) {
		return fact.Result{}
	}
	return hop.Fail(nil)
}}

// IsProbeCongestion reports whether the packets are probes that may have been dropped only because of other probes.
func (m *Missing) IsProbeCongestion() bool { return m.Premise == notCongestedByProbes.name }
