package proof

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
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
		case !q.Applies(fact.WildcardCounts) || !ReliesOnCounts(q.Evidence) || coverage.GetDirection() != q.sample.Direction:
		case coverage.GetSharedLossSwitchId() != "":
			return q.failUncounted(coverage.GetSharedLossSwitchId(), SharedLossDetail)
		case !q.areRequestsCounted() && !q.areDeliveriesComplete():
			return q.failUncounted(coverage.GetUncountedSwitchId(), UncountedConnectionsDetail)
		}
	}
	return fact.Result{}
}}

// areRequestsCounted reports whether the marks and the flow counters of the marked connections leave too few forward packets to matter.
func (q *directionQuestion) areRequestsCounted() bool {
	forward := &q.Samples[0]
	return forward.MatchedCount < uint64(forward.MarkedCount+fact.MinCountedLoss) || mayBeMissed(q.boundLossShare(forward), int(q.Evidence.GetPacketCap()))
}

// OmitsUnmarkedConnections reports whether sample is of a wildcard's replies that can have other tuples than the traced ones
// reversed. A backend or a NAT address without a marked request is then unknown, and so are its replies.
func (a *Analysis) OmitsUnmarkedConnections(sample *Sample) bool {
	if !a.Applies(fact.WildcardCounts) || sample.Direction != pb.Direction_reply || !a.hasWildcard() {
		return false
	}
	return (&directionQuestion{a, sample}).mayHaveUnknownBackends() || slices.ContainsFunc(a.Samples[0].Groups, func(group Group) bool {
		if group.State != pb.Fate_delivered {
			return false
		}
		first, last := a.Evidence.Flows[group.Steps[0].GetFlowIndex()], a.Evidence.Flows[group.Steps[len(group.Steps)-1].GetFlowIndex()]
		return !proto.Equal(first.GetFlow(), last.GetFlow())
	})
}

func (q *directionQuestion) failUncounted(switchID, detail string) fact.Result {
	return q.GetHop(switchID).Fail(&fact.Fact{Kind: fact.Unaccounted, SwitchID: switchID, Valid: fact.Always, Detail: detail})
}
