package proof

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// explainReceiverGap returns result, which is about the receiver's records, unless that has a gap and the packets came from an address
// that the receiver does not have for their sender. It declares a gap for such marks, and no lower rate would close that.
func (q *packetQuestion) explainReceiverGap(result fact.Result) fact.Result {
	if result.State != fact.Fails || result.Cause == nil || result.Cause.Kind != fact.Overflowed || !q.Applies(fact.ObservedCauses) {
		return result
	}
	unwatched := tunnelWatched.check(q)
	if unwatched.Cause != nil && slices.ContainsFunc(q.Evidence.GetSentTunnels(), func(tunnel *pb.SentTunnel) bool {
		return tunnel.GetSourceAddress() != "" && unwatched.Cause.Detail == describeUnwatchedSource(tunnel, q.epoch.GetSwitchId())
	}) {
		return unwatched
	}
	return result
}
