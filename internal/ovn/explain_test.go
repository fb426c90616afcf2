package ovn

import (
	"encoding/json"
	"net/netip"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/flow"
)

func TestFlowOfSeveralSwitchesNamesNoACL(t *testing.T) {
	for group, expectedID := range map[string]string{`["set",[]]`: "0a1b2c3d", `["uuid","g"]`: ""} {
		var deciding logicalFlow
		if err := json.Unmarshal([]byte(`{"priority":2001,"match":"udp","logical_dp_group":`+group+
			`,"external_ids":["map",[["stage-name","ls_out_acl"],["stage-hint","0a1b2c3d"]]]}`), &deciding); err != nil {
			t.Fatal(err)
		}
		if drop := describeDrop(deciding); drop.RuleID != expectedID || drop.RuleText != "to-lport 1001 (udp) drop" || drop.IsRuleUnknown != (expectedID == "") {
			t.Errorf("with the group %s the drop is %+v, expected the ID %q and the ACL's text", group, drop, expectedID)
		}
	}
}

func TestFlowHasTheTrafficClassAndTheFragmentFlag(t *testing.T) {
	address := netip.MustParseAddr("10.0.0.1")
	actual := formatFlow(&Packet{Flow: flow.Tuple{Protocol: flow.UDP, Source: address, Destination: address}, TrafficClass: 46<<2 | 1, IsFragment: true}, 1)
	if expected := ",ip_dscp=46,nw_ecn=1,nw_frag=first,"; !strings.Contains(actual, expected) {
		t.Errorf("the flow is %q, expected %q in it", actual, expected)
	}
}
