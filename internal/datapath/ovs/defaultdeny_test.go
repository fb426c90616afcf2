package ovs

import "testing"

func TestOnlyACatchAllFlowIsADefaultDeny(t *testing.T) {
	for text, expected := range map[string]bool{"table=1, priority=0": true, "priority=1,ip": true, "table=1, priority=7,udp,tp_dst=8000": false, "": false} {
		a := &adapter{ruleTexts: map[uint32]string{0x99: text}}
		if drop := a.describeDenial(t.Context(), 0x99); drop.IsDefaultDeny != expected {
			t.Errorf("the flow %q gives %+v, expected IsDefaultDeny %t", text, drop, expected)
		}
	}
}
