package simulation

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
)

// The link loses about 30 later fragments during each trace, and the 300 marks miss all of them in 40% of the traces.
func TestRareLossOfLaterFragmentsWithholdsNoLoss(t *testing.T) {
	const script = `
flow protocol=udp packets_per_second=1000
 stage switch_ids=a
 stage switch_ids=b
 size minimum=1400 maximum=1400
trace tag=1 submit_time=1s packet_cap=300 marks_per_second=30 window=20s
network-fault kind=fragment id=split switch_id=a
network-fault kind=drop id=loss switch_id=a on_link later_fragments_only probability=0.003
`
	count := countVerdicts(t, script, "outcome=no_loss", 8)
	expectedfailure.Run(t, "flow counters omit later fragments", func(t testing.TB) {
		if count != 0 {
			t.Errorf("%d traces give no_loss, expected none", count)
		}
	})
}
