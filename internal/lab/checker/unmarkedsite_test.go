package checker

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The ledger has 5 packets that b discarded for a rate limit, and 4 that the link from b to c lost.
func TestUnmarkedSiteMustHaveLostItsPacketsForItsReason(t *testing.T) {
	const atHop, onLink, rateLimit, unknown = pb.SiteKind_at_hop, pb.SiteKind_before_hop, pb.DropReason_rate_limit, pb.DropReason_unknown
	for name, test := range map[string]struct {
		kind               pb.SiteKind
		senderID, switchID string
		reason             pb.DropReason
		packetCount        uint32
		lacksWatermark     bool
		isWrong            bool
	}{
		"the hop":                 {atHop, "a", "b", rateLimit, 5, false, false},
		"too many at the hop":     {atHop, "a", "b", rateLimit, 6, false, true},
		"another reason":          {atHop, "a", "b", pb.DropReason_queue_full, 1, false, true},
		"another hop":             {atHop, "b", "c", rateLimit, 1, false, true},
		"another sender":          {atHop, "c", "b", rateLimit, 1, false, true},
		"a hop without watermark": {atHop, "a", "b", rateLimit, 5, true, true},
		"the link":                {onLink, "b", "c", unknown, 4, false, false},
		"too many on the link":    {onLink, "b", "c", unknown, 5, false, true},
		"another link":            {onLink, "a", "b", unknown, 1, false, true},
		"a link with a reason":    {onLink, "b", "c", rateLimit, 4, false, true},
		"a link with no report":   {onLink, "b", "c", unknown, 4, true, true},
	} {
		f := newFixture(delivered)
		loseShare(0, 1000, pb.CountCoverage_counts_complete)(f)
		f.addUnmarkedLoss("b", markSecond, 5)
		f.Ledger.Flows[len(f.Ledger.Flows)-1].Reason = rateLimit
		f.addFlow(1, markSecond, 4, ledger.Arrived, "a", "b", "c")
		if test.lacksWatermark {
			f.getEpoch(test.switchID).Handovers[0].WatermarkTime = at(markSecond - 1)
		}
		f.verdict.Outcome, f.direction.Outcome = pb.Outcome_dropped, pb.Outcome_dropped
		f.direction.LossSites = []*pb.LossSite{{
			Kind: test.kind, PreviousSwitchId: test.senderID, SwitchId: test.switchID, Drop: &pb.Drop{Reason: test.reason}, UnmarkedPacketCount: test.packetCount,
		}}
		if _, findings := f.check(); (len(findings) > 0) != test.isWrong {
			t.Errorf("%s: findings = %v, expected wrong = %t", name, findings, test.isWrong)
		}
	}
}
