package simulation

import (
	"fmt"
	"testing"
)

// The first marks are proven lost a second before they arrive. The pause for their margins must outlast that.
func TestLinkThatIsSlowerThanTheMarginGivesNoLoss(t *testing.T) {
	for seed := range 4 {
		script := fmt.Sprintf("settings seed=%d arm_ahead\n", seed) +
			"flow packets_per_second=100 pattern=poisson\n stage switch_ids=a\n stage switch_ids=r\n stage switch_ids=b\n" +
			"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=1m deadline=5m hint_switch_ids=r,b\n" +
			"network-fault id=delay kind=delay switch_id=r on_link delay=6s\n"
		if failures := runScriptText(t, script+expectationSeparator+"\ntrace-1 outcome=no_loss").Failures; len(failures) > 0 {
			t.Errorf("seed %d: failures = %v, expected none", seed, failures)
		}
	}
}
