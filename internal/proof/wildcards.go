package proof

import (
	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// UncountedConnectionsDetail is the detail of the cause of a wildcard that can have lost packets where no counter would show it.
const UncountedConnectionsDetail = "its marks are sparse, and connections without a mark were not counted there"

// SharedLossDetail is the detail of the cause of a wildcard whose counters behind a source NAT miss packets.
const SharedLossDetail = "packets with its translated addresses were lost or late there, and may be of other flows"

// minMarksPerSecond is the rate below which an outage of a second can lie between two marks.
const minMarksPerSecond = 1

// ReliesOnCounts reports whether the marks of evidence are too sparse to stand for the connections that had none. A trace
// that waits for loss spends only a third of its cap.
func ReliesOnCounts(evidence *pb.Evidence) bool {
	return !evidence.GetProbe() && (evidence.GetWaitsForLoss() || evidence.GetMarksPerSecond() < minMarksPerSecond)
}

// Where marks are sparse, counters must exclude each loss that a uniform sample of the whole cap would show.
var connectionsCounted = premise[directionQuestion]{"ConnectionsCounted", pb.InconclusiveReason_sample_incomplete, func(q *directionQuestion) fact.Result {
	for _, coverage := range q.Evidence.GetWildcardCoverages() {
		switch {
		case !q.UsesFormat5Rules() || !ReliesOnCounts(q.Evidence) || coverage.GetDirection() != q.sample.Direction:
		case coverage.GetSharedLossSwitchId() != "":
			return q.failUncounted(coverage.GetSharedLossSwitchId(), SharedLossDetail)
		case !mayBeMissed(q.boundLossShare(&q.Samples[0]), int(q.Evidence.GetPacketCap())):
			return q.failUncounted(coverage.GetUncountedSwitchId(), UncountedConnectionsDetail)
		}
	}
	return fact.Result{}
}}

func (q *directionQuestion) failUncounted(switchID, detail string) fact.Result {
	return q.GetHop(switchID).Fail(&fact.Fact{Kind: fact.Unaccounted, SwitchID: switchID, Valid: fact.Always, Detail: detail})
}
