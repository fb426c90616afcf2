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

// The reply sampler marks its first packet, and waits for the store until its next grant. The other connections have no flow counters until then.
func TestRepliesOfARunningWildcardGiveNoLossWithASlowStore(t *testing.T) {
	const seedCount = 3
	for name, tracerFault := range map[string]string{"agent in user space": "", "offload": "tracer-fault kind=use_offload id=offload\n"} {
		script := "store_delay=300ms\nflow packets_per_second=200 source_port_count=3 reply\n" + twoHosts +
			"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=1m deadline=5m trace_replies\n" + tracerFault
		if matchCount := countVerdicts(t, script, "outcome=no_loss", seedCount); matchCount < seedCount {
			t.Errorf("%s: %d of %d verdicts are no_loss, expected all", name, matchCount, seedCount)
		}
	}
}
