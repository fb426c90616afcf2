package linux_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func (f *fixture) runScript(t *testing.T, commands string) {
	t.Helper()
	_, err := f.host.Run(nil, "sh", "-ec", commands)
	requireSuccess(t, err)
}

// observeDenial sends a UDP packet to port 7001, and returns the drop that the agent records.
func (f *fixture) observeDenial(t *testing.T, tag mark.Tag) *pb.Drop {
	t.Helper()
	f.AllowLoss()
	observed := f.observeFrames(t, tag, conformance.ToTunnel.BuildFrame(0))
	if len(observed.Events) != 2 || observed.Events[1].GetDrop().GetReason() != pb.DropReason_acl_deny {
		t.Fatalf("the records are %q, expected one denial", describeEvents(observed))
	}
	return observed.Events[1].GetDrop()
}

func TestRuleHasTheNameOfItsOwnersTool(t *testing.T) {
	const baseChain = "nft 'add table ip t; add chain ip t c { type filter hook forward priority 5; }; add chain ip t refuse; add rule ip t refuse counter log drop; "
	for name, test := range map[string]struct{ commands, ruleName, ruleText, allowGroups string }{
		"iptables": {
			`iptables-nft -A FORWARD -p udp --dport 7001 -m comment --comment "ticket 4711" -j REJECT; iptables-nft -A FORWARD -p tcp --dport 22 -j DROP`,
			`iptables rule 1 of chain FORWARD in table filter, with the comment "ticket 4711"`, "-A FORWARD -p udp -m udp --dport 7001 -j REJECT --reject-with icmp-port-unreachable", "",
		},
		"the last rule of iptables": {
			"iptables-nft -A FORWARD -p tcp --dport 22 -j ACCEPT; iptables-nft -A FORWARD -j REJECT",
			"iptables rule 2 of chain FORWARD in table filter", "-A FORWARD -j REJECT --reject-with icmp-port-unreachable", "chain ip filter FORWARD",
		},
		"the fallback chain of a security group": {
			`iptables-nft -N port; iptables-nft -N fallback; iptables-nft -A fallback -m comment --comment unmatched -j DROP
			iptables-nft -A port -p tcp --dport 22 -j RETURN; iptables-nft -A port -j fallback; iptables-nft -A FORWARD -d 10.0.0.0/8 -j port`,
			`iptables rule 1 of chain fallback in table filter, with the comment "unmatched"`, "-A fallback -j DROP", "chain ip filter port",
		},
		"the end of a tier of Calico": {
			`iptables-nft -A FORWARD -m comment --comment cali:a -m comment --comment "Drop if no policies passed packet" -m mark --mark 0x0/0x20000 -j DROP
			iptables-nft -A FORWARD -j ACCEPT`,
			`iptables rule 1 of chain FORWARD in table filter, with the comment "cali:a"`,
			`-A FORWARD -m comment --comment "Drop if no policies passed packet" -m mark --mark 0x0/0x20000 -j DROP`, "the endpoint's Calico policies",
		},
		"nftables": {
			baseChain + `add rule ip t c tcp dport 22 accept; add rule ip t c udp dport 7001 drop comment "no games"'`,
			`the nftables rule with handle 5 in chain ip t c, with the comment "no games"`, "udp dport 7001 drop", "",
		},
		"the last rule of nftables": {
			baseChain + `add rule ip t c tcp dport 22 accept; add rule ip t c counter log prefix "refused: " reject'`,
			"the nftables rule with handle 5 in chain ip t c", `counter log prefix "refused: " reject`, "chain ip t c",
		},
		"the last rule for an interface": {
			baseChain + `add rule ip t c tcp dport 22 accept; add rule ip t c iifname != "lo" drop'`,
			"the nftables rule with handle 5 in chain ip t c", `iifname != "lo" drop`, "chain ip t c",
		},
		"a chain that only drops": {
			baseChain + `add rule ip t c udp dport 7001 jump refuse'`,
			"the nftables rule with handle 4 in chain ip t c, which leads to the nftables rule with handle 3 in chain ip t refuse", "counter log drop", "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireLinuxHost(t, "iptables-nft")
			f := startSwitch(t)
			f.runScript(t, test.commands)
			f.startAgent(t)
			drop := f.observeDenial(t, 1)
			if drop.GetRuleName() != test.ruleName || drop.GetRuleText() != test.ruleText || drop.GetAllowGroups() != test.allowGroups || drop.GetIsDefaultDeny() != (test.allowGroups != "") {
				t.Errorf("the drop is {%v}, expected the name %q, the text %q and a default deny only with the groups %q", drop, test.ruleName, test.ruleText, test.allowGroups)
			}
		})
	}
}

func TestRuleNumberFollowsAnInsertion(t *testing.T) {
	t.Parallel()
	requireLinuxHost(t, "iptables-nft")
	f := startFixture(t)
	for index, step := range []struct{ command, expected string }{
		{"iptables-nft -A FORWARD -p udp --dport 7001 -j DROP", "iptables rule 1 "},
		{"iptables-nft -I FORWARD -p tcp --dport 22 -j DROP", "iptables rule 2 "},
	} {
		f.runScript(t, step.command)
		if actual := f.observeDenial(t, mark.Tag(index+1)).GetRuleName(); !strings.HasPrefix(actual, step.expected) {
			t.Errorf("after %q the rule's name is %q, expected it to begin with %q", step.command, actual, step.expected)
		}
	}
}
