package proof

import (
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UnsupportedProbesDetail is the detail of probes that vanished on the way to a switch which may not know their tunnel header.
const UnsupportedProbesDetail = "its agent does not state that it accepts the tunnel header of probes"

// A switch of 0.2.0 discards the protocol type of probes before any hook. So does a standby that has taken over the address.
var probesAccepted = premise[packetQuestion]{"ProbesAccepted", pb.InconclusiveReason_hop_not_armed, func(q *packetQuestion) fact.Result {
	if !q.Evidence.GetProbe() {
		return fact.Result{}
	}
	for _, member := range q.Evidence.GetHops() {
		mayReceive := member.GetSwitchId() == q.receiver.GetSwitchId() || member.GetFailoverGroupMask()&q.receiver.GetFailoverGroupMask() != 0
		if hop := q.GetHop(member.GetSwitchId()); member.GetMayDiscardProbes() && mayReceive && hop != q.epoch.Hop {
			return hop.Fail(q.getLinkFact(fact.ProbesUnsupported, hop, hop))
		}
	}
	return fact.Result{}
}}
