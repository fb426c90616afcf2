package simulation

import "testing"

// Whichever router the flow is sent to, the other receives it. The inventory lists neither as a standby.
func TestLosslessLinkIsNeverNamed(t *testing.T) {
	const flow = "flow packets_per_second=10\n stage switch_ids=a\n stage switch_ids=r1,r2\n stage switch_ids=b\n" + forwardTraceLine
	for _, start := range []string{"", " start=15s"} {
		takeovers := "network-fault kind=takeover switch_id=a id=move-1 on_link next_hop=r1 receiver=r2" + start + "\n" +
			"network-fault kind=takeover switch_id=a id=move-2 on_link next_hop=r2 receiver=r1" + start + "\n"
		if failures := runScriptText(t, flow+takeovers+expectationSeparator+"\n").Failures; len(failures) > 0 {
			t.Errorf("takeovers with %q: failures = %v, expected none", start, failures)
		}
	}
}
