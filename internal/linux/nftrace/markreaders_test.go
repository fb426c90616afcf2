package nftrace_test

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/realnet/netns"
	"github.com/curiocloud/hoptrace/internal/lab/realnet/switchtest"
	"github.com/curiocloud/hoptrace/internal/linux/nftrace"
)

func TestSetOrRangeIsAReaderOnlyIfTheAgentsBitsChangeItsResult(t *testing.T) {
	for rules, isReader := range map[string]bool{
		"meta mark { 1, 2 } accept":                              false,
		"meta mark != { 1, 2 } drop":                             false,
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

// findReader returns the result of FindReader in a new namespace with rules.
func findReader(t *testing.T, rules string) string {
	if err := netns.CheckRequirements("nft"); err != nil {
		t.Skipf("cannot run nft in a namespace: %v", err)
	}
	host := switchtest.CreateNamespace(t)
	_, err := host.Run(strings.NewReader("flush ruleset\ntable inet other { chain rules { "+rules+"; }; }\n"), "nft", "-f", "-")
	var reader string
	switchtest.RequireSuccess(t, err, host.Do(func() (err error) {
		reader, err = (&nftrace.MarkReaderFinder{SocketMarkMask: 0xffff0000}).FindReader()
		return err
	}))
	return reader
}
