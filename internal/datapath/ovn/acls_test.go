package ovn

import (
	"net"
	"os/exec"
	"strings"
	"testing"
)

func TestFlowOfSeveralSwitchesNamesNoACL(t *testing.T) {
	deciding := logicalFlow{ExternalIDs: stringMap{"stage-hint": "0a1b2c3d"}}
	ownID := deciding.getHintedID()
	deciding.DatapathGroup = append(deciding.DatapathGroup, "group")
	if sharedID := deciding.getHintedID(); ownID != "0a1b2c3d" || sharedID != "" {
		t.Errorf("the ID is %q for one logical switch and %q for several, expected the hint only for one", ownID, sharedID)
	}
}

func TestACLHasItsOwnMatch(t *testing.T) {
	for _, test := range []struct{ stage, match, expected string }{
		{"ls_out_acl_eval", "(udp.dst == 7001)", "udp.dst == 7001"},
		{"ls_in_acl_after_lb_eval", "((udp) && (ip4))", "(udp) && (ip4)"},
		{"ls_out_acl_eval", "reg8[30..31] == 1 && reg0[9] == 1 && ((udp))", "(udp)"},
		{"ls_out_acl", "(udp) && (ip4)", "(udp) && (ip4)"},
	} {
		deciding := logicalFlow{Match: test.match, ExternalIDs: stringMap{"stage-name": test.stage, "stage-hint": "0a1b2c3d"}}
		if content, isACL := deciding.getACL(); !isACL || content.match != test.expected {
			t.Errorf("%q in %s gives the match %q (isACL %t), expected %q", test.match, test.stage, content.match, isACL, test.expected)
		}
	}
}

func TestRuleIDIsThatOfTheSwitchsCurrentACL(t *testing.T) {
	s := startServer(t)
	readID := func(table, name, column string) string {
		output, err := exec.Command("ovn-nbctl", "--db="+s.getAddress(), "get", table, name, column).Output()
		if err != nil {
			t.Fatal(err)
		}
		return strings.Trim(string(output), "[]\n")
	}
	const rule = " to-lport 1001 udp drop"
	s.change("ovn-nbctl", "ls-add blue -- lsp-add blue p1 -- ls-add red -- lsp-add red p2 -- pg-add blues p1 -- pg-add reds p2 -- acl-add red"+rule+" -- acl-add reds"+rule)
	s.change("ovn-sbctl", "set datapath_binding blue external_ids:logical-switch="+readID("logical_switch", "blue", "_uuid"))
	remote, key := Remote{Addresses: s.getAddress()}, aclKey{aclContent{"to-lport", "udp", "drop", 1001}, "7"}
	state := &localState{southbound: remote}
	// The first northbound server never answers.
	paused, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = paused.Close() })
	remote.Addresses = "tcp:" + paused.Addr().String() + "," + remote.Addresses
	for _, step := range []struct{ change, table, owner string }{
		{"acl-add blue to-lport 1001 udp allow", "", ""},
		{"acl-del blue -- acl-add blue" + rule, "logical_switch", "blue"},
		{"acl-del blue -- acl-add blue" + rule, "logical_switch", "blue"},
		{"acl-del blue -- acl-add blues" + rule, "port_group", "blues"},
		{"pg-add others p1 -- acl-add others" + rule, "", ""},
	} {
		s.change("ovn-nbctl", step.change)
		expected := ""
		if step.owner != "" {
			expected = readID(step.table, step.owner, "acls")[:aclIDLength]
		}
		if actual, err := new(aclFinder).findACL(t.Context(), state, &remote, key); actual.getID() != expected || err != nil {
			t.Errorf("after %q the ID is %q (error %v), expected %q", step.change, actual.getID(), err, expected)
		}
	}
	if found, err := new(aclFinder).findACL(t.Context(), state, &Remote{Addresses: s.getAddress() + ".missing"}, key); found.UUID != "" || err == nil {
		t.Errorf("without a server the ID is %q and the error %v, expected only an error", found.UUID, err)
	}
}
