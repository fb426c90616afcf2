package simulation

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
)

const smallWildcardScript = `
flow pattern=poisson packets_per_second=40 source_port_count=8 reply
 stage switch_ids=a
 stage switch_ids=r
 stage switch_ids=lb
 stage switch_ids=b,c
trace tag=1 submit_time=8s packet_cap=24 marks_per_second=4 window=10s deadline=1m trace_replies
`

// expectInconclusiveVerdict is an expected failure that requires no_loss from each of seedCount runs of script.
func expectInconclusiveVerdict(t *testing.T, bug, script string, seedCount int) {
	matchCount := countVerdicts(t, script, "outcome=no_loss", seedCount)
	expectedfailure.Run(t, bug, func(t testing.TB) {
		if matchCount < seedCount {
			t.Errorf("%d of %d verdicts are no_loss, expected all", matchCount, seedCount)
		}
	})
}

func TestWildcardWithDuplicatedRequestsGivesNoLoss(t *testing.T) {
	expectInconclusiveVerdict(t, "the replies to duplicates are taken for those of another backend",
		smallWildcardScript+"network-fault id=copies kind=duplicate switch_id=r probability=0.2\n", 10)
}

func TestSmallCapGivesNoLoss(t *testing.T) {
	expectInconclusiveVerdict(t, "packets pass while a sampler waits for a grant", smallWildcardScript, 120)
}
