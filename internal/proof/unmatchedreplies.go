package proof

import (
	"fmt"

	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// checkAllRepliesCovered adds to checkRepliesCovered the replies that no origin can match, such as those at another gateway.
func checkAllRepliesCovered(q *directionQuestion) fact.Result {
	if result := checkRepliesCovered(q); result.State != fact.Holds || q.sample.Direction == pb.Direction_forward {
		return result
	}
	coverage := q.Evidence.GetReplyCoverage()
	if share := coverage.GetUnmatchedShare(); !mayBeMissed(share, max(q.sample.CountPackets(pb.Fate_delivered), MinSampleCount)) {
		return failUncovered(q.GetHop(coverage.GetUnmatchedSwitchId()), fmt.Sprintf("%.0f%% entered where no marked request of their connection had left", 100*share))
	}
	if switchID := coverage.GetUncountedSwitchId(); switchID != "" {
		return failUncovered(q.GetHop(switchID), "some may have entered there while it did not count them")
	}
	return fact.Result{}
}
