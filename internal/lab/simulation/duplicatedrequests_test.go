package simulation

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
)

func TestWildcardWithDuplicatedRequestsGivesNoLoss(t *testing.T) {
	const seedCount = 10
	matchCount := countVerdicts(t, `
flow pattern=poisson packets_per_second=40 source_port_count=8 reply
 stage switch_ids=a
 stage switch_ids=r
 stage switch_ids=lb
 stage switch_ids=b,c
trace tag=1 submit_time=8s packet_cap=24 marks_per_second=4 window=10s deadline=1m trace_replies
network-fault id=copies kind=duplicate switch_id=r probability=0.2
`, "outcome=no_loss", seedCount)
	expectedfailure.Run(t, "the replies to duplicates are taken for those of another backend", func(t testing.TB) {
		if matchCount < seedCount {
			t.Errorf("%d of %d verdicts are no_loss, expected all", matchCount, seedCount)
		}
	})
}
