package nftrace_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
)

func TestSetOrRangeIsAReaderOnlyIfTheAgentsBitsChangeItsResult(t *testing.T) {
	for rules, isReader := range map[string]bool{
		"meta mark { 1, 2 } accept":                              false,
		"meta mark != { 1, 2 } drop":                             false,
		"meta mark { 1-2, 7 } accept":                            false,
		"meta mark != 1-2 drop":                                  false,
		"meta mark != 0-2 drop":                                  true,
		"meta mark != 1-2 ct mark set meta mark":                 true,
		"meta mark { 1-2, 7-0x10000 } accept":                    true,
		"meta mark { 1-2, 7-0xffffffff } accept":                 true,
		"meta mark 1-2 accept":                                   false,
		"meta mark vmap { 1 : accept, 2 : drop }":                false,
		"meta mark { 0, 2 } accept":                              true,
		"meta mark { 1, 0x10000 } drop":                          true,
		"meta mark { 0-2, 7 } accept":                            true,
		"meta mark 0-2 accept":                                   true,
		"meta mark 1-0x10000 drop":                               true,
		"meta mark >= 1 drop":                                    true,
		"udp dport . meta mark { 9 . 0, 8 . 0 } accept":          true,
		"meta mark != { 1, 2 } ct mark set meta mark":            true,
		"meta mark set meta mark | 2; meta mark { 1, 2 } accept": true,
		"meta mark set meta mark | 2; meta mark 1-3 accept":      true,
	} {
		if reader := findReader(t, rules); (reader != "") != isReader {
			t.Errorf("the reader in %q is %q, expected one: %t", rules, reader, isReader)
		}
	}
}

func TestNamedSetOfUnrelatedMarksIsNoReader(t *testing.T) {
	const set = "accept; }; set marks { type mark; "
	for rules, isReader := range map[string]bool{
		set + "elements = { 1, 2 }; }; chain others { meta mark @marks accept":                   false,
		set + "flags interval; elements = { 1-5 }; }; chain others { meta mark @marks accept":    false,
		set + "elements = { 0, 2 }; }; chain others { meta mark @marks accept":                   true,
		set + "flags dynamic; }; chain others { meta mark @marks accept; add @marks { ct mark }": true,
	} {
		if reader := findReader(t, rules); (reader != "") != isReader {
			t.Errorf("the reader in %q is %q, expected one: %t", rules, reader, isReader)
		}
	}
}

func TestLegacyRuleIsAReaderOnlyIfTheAgentsBitsChangeItsResult(t *testing.T) {
	const add = "tables-legacy -t mangle -A FORWARD -p udp --dport 9 "
	for commands, isReader := range map[string]bool{
		"ip" + add + "-j DROP":                                                                             false,
		"ip" + add + "-m mark --mark 0/0xff -j DROP":                                                       false,
		"ip" + add + "-m mark --mark 9 -j DROP":                                                            false,
		"ip" + add + "-j DROP; ip" + add + "-m mark ! --mark 0":                                            true,
		"ip6" + add + "-j DROP; ip6" + add + "-m mark ! --mark 0":                                          true,
		"ip" + add + "-j MARK --or-mark 9; nft 'table ip other { chain rules { meta mark != 9 drop; }; }'": true,
	} {
		if reader := findReaderAfter(t, commands); (reader != "") != isReader {
			t.Errorf("the reader after %q is %q, expected one: %t", commands, reader, isReader)
		}
	}
}

// findReader returns the result of FindReader in a new namespace with the nftables rules.
func findReader(t *testing.T, rules string) string {
	return findReaderAfter(t, "nft 'table inet other { chain rules { "+rules+"; }; }'")
}

// findReaderAfter returns the result of FindReader in a new namespace, after the shell's commands.
func findReaderAfter(t *testing.T, commands string) string {
	if err := netns.CheckRequirements("nft", "iptables-legacy"); err != nil {
		t.Skipf("cannot run nft and iptables-legacy in a namespace: %v", err)
	}
	host := switchtest.CreateNamespace(t)
	_, err := host.Run(nil, "env", "XTABLES_LOCKFILE="+t.TempDir()+"/lock", "sh", "-ec", commands)
	var reader string
	switchtest.RequireSuccess(t, err, host.Do(func() (err error) {
		reader, err = (&nftrace.MarkReaderFinder{SocketMarkMask: 0xffff0000}).FindReader(t.Context())
		return err
	}))
	return reader
}
