package checker

import (
	"fmt"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestHealthyDeliveriesAreUncountedOnlyInABurstBeforeTheCounter(t *testing.T) {
	// A steady flow has 1,000 packets a second, and the delivery counter of c is live at 2.1 s.
	claimUncounted := func(uncountedCount int, burstSecond float64, burstSize uint32) func(*fixture) {
		return func(f *fixture) {
			f.makeInconclusive(pb.InconclusiveReason_sample_incomplete, "")
			f.direction.Cause.Detail = fmt.Sprintf("about %d of the flow's 1200 packets were not counted at any port that delivered a mark, and may be lost", uncountedCount)
			f.direction.Nodes = []*pb.PathNode{{SwitchId: "c", HopIndex: 2, ArrivedCount: packetCount, DeliveredCount: packetCount}}
			f.trace.Flows[0].SourcePortCount, f.Ledger.Flows = 100, nil
			f.hops["c"].Rules = append(f.hops["c"].Rules, ledger.Rule{IsCountRule: true, IsPortRule: true, RequestTime: at(2.05), LiveTime: at(2.1), EndTime: at(releaseSecond)})
			for second := float64(submitSecond); second < markSecond+1; second += 0.25 {
				f.addFlow(1, second, 250, ledger.Delivered, pathSwitchIDs...)
			}
			f.addFlow(1, burstSecond, burstSize, ledger.Delivered, pathSwitchIDs...)
		}
	}
	runGateCases(t, WrongVerdict, []gateCase{
		{"a burst before the counter", delivered, claimUncounted(200, 2, 200), ""},
		{"no burst", delivered, claimUncounted(200, 2, 0), "is untrue"},
		{"more than the burst", delivered, claimUncounted(201, 2, 200), "is untrue"},
		{"a burst after the counter", delivered, claimUncounted(200, 2.25, 200), "is untrue"},
		{"a burst before the first mark", delivered, claimUncounted(200, 1.5, 200), "is untrue"},
	})
}
