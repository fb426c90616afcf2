package simulation

import (
	"fmt"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
)

func TestRepliesFromTwoPortsGiveNoLossWithASlowStore(t *testing.T) {
	expectedfailure.Run(t, "the replies that precede the first grants of each port make the sample incomplete", func(t testing.TB) {
		for seed := range 3 {
			script := fmt.Sprintf("settings seed=%d arm_ahead store_delay=150ms agent_delay=5ms\n", seed) +
				"flow packets_per_second=40 reply source_port_count=50 pattern=poisson\n stage switch_ids=a\n stage switch_ids=r\n stage switch_ids=b0,b1\n" +
				"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=1m deadline=5m trace_replies\n"
			if failures := runScriptText(t, script+expectationSeparator+"\ntrace-1 outcome=no_loss").Failures; len(failures) > 0 {
				t.Errorf("seed %d: failures = %v, expected none", seed, failures)
			}
		}
	})
}
