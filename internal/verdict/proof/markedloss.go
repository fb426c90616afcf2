package proof

import (
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var notLostForMark = premise[packetQuestion]{"NotLostForMark", pb.InconclusiveReason_mark_lost, func(q *packetQuestion) fact.Result {
	if q.last.GetMarkCheck() != pb.MarkCheck_only_marked_lost {
		return fact.Result{}
	}
	return q.receiver.Fail(nil)
}}

// IsCausedByTracing reports whether the packets vanished on a link that loses marked packets only.
func (m *Missing) IsCausedByTracing() bool { return m.Premise == notLostForMark.name }
