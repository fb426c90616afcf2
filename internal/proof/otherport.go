package proof

import (
	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// It follows watermarkPassed, after which the hop logs no further copy of the packets.
var destinationReached = premise[packetQuestion]{"DestinationReached", pb.InconclusiveReason_delivered_elsewhere, func(q *packetQuestion) fact.Result {
	return q.epoch.Hop.Fail(nil)
}}
