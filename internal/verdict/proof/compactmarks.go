package proof

import (
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UnreadCompactMarkDetail is the detail of packets that were sent with the compact mark to a switch which ignores it.
const UnreadCompactMarkDetail = "its agent does not read the compact mark"

// A receiver logs a packet with the compact mark only if the trace's claim covers it.
var flowClaimed = premise[packetQuestion]{"FlowClaimed", pb.InconclusiveReason_records_incomplete, func(q *packetQuestion) fact.Result {
	switch check := q.last.GetMarkCheck(); {
	case check == pb.MarkCheck_compact_mark_unread:
		return q.receiver.Fail(q.getLinkFact(fact.CompactMarkUnread, q.receiver, q.receiver))
	case check != pb.MarkCheck_claim_awaited && check != pb.MarkCheck_claim_incomplete:
		return fact.Result{}
	case q.receiverEpoch.HasEnded():
		return q.ExplainEnd(q.receiverEpoch)
	case check == pb.MarkCheck_claim_awaited:
		return q.receiver.Await(q.getArrival().End.Latest())
	}
	return q.receiver.Fail(q.FindOutage(fact.Always))
}}
