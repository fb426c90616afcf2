package nftrace

import "testing"

func TestLastRuleIsADefaultDenyOnlyInTheScopeOfAnAllowRule(t *testing.T) {
	for _, test := range []struct {
		allowRule, lastRule string
		expected            bool
	}{
		{`icmp type echo-request accept`, `oifname "tap2" drop comment "quarantine"`, false},
		{`oifname "tap20" accept`, `oifname "tap2" drop`, false},
		{`iifname "tap2" accept`, `oifname "tap2" drop`, false},
		{`ct state established accept`, `meta l4proto udp drop`, false},
		{`oifname "tap2" tcp dport 22 accept`, `oifname "tap2" drop`, true},
		{`oifname { "tap1", "tap2" } accept`, `oifname "tap2" drop`, true},
		{`udp dport 53 accept`, `meta l4proto udp drop`, true},
		{`tcp dport 22 accept`, `drop`, true},
	} {
		listed, _ := parseChain(test.allowRule+" # handle 1\n"+test.lastRule+" # handle 2\n", Rule{handle: 2})
		if listed.isDefaultDeny() != test.expected {
			t.Errorf("after %q, isDefaultDeny of %q = %t, expected %t", test.allowRule, test.lastRule, !test.expected, test.expected)
		}
	}
}

func TestRuleWithAnAnonymousChainHasItsWholeText(t *testing.T) {
	const listing = "accept # handle 2\n\toifname \"tap2\" jump {\n\t\ttcp dport 22 accept\n\t\tudp dport 7000 drop\n\t} comment \"outer\" # handle 5\n"
	const expected = `oifname "tap2" jump { tcp dport 22 accept; udp dport 7000 drop; }`
	if listed, number := parseChain(listing, Rule{handle: 5}); listed.text != expected || listed.comment != "outer" || number != 2 {
		t.Errorf("rule %d is %+v, expected rule 2 with the text %q and the comment outer", number, listed, expected)
	}
}
