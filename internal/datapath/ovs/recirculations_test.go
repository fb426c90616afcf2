package ovs

import (
	"strings"
	"testing"
)

func TestRecirculationsAreBoundedOverAllPaths(t *testing.T) {
	const first, second = " ip actions=resubmit(,240),ct(commit,nat(src=10.0.0.1),table=1)", " table=1, ip actions=ct(table=2,zone=5)"
	for name, test := range map[string]struct {
		lines    []string
		expected bool
	}{
		"two in a row":               {[]string{first, second, " table=2, ip actions=ct(commit),output:1"}, false},
		"three in a row":             {[]string{first, second, " table=2, ip actions=ct(table=3)"}, true},
		"three alternatives":         {[]string{first, " ipv6 actions=ct(table=1)", " arp actions=ct(table=1)"}, false},
		"an unreachable table":       {[]string{first, " table=9, ip actions=ct(table=9)"}, false},
		"a loop with one":            {[]string{first, " table=1, ip actions=goto_table:2", " table=2, ip actions=resubmit(,0)"}, true},
		"a loop without one":         {[]string{first, " table=1, ip actions=resubmit:5"}, false},
		"a select group":             {[]string{first, second, " table=2, actions=group:7", " group_id=7,type=select,bucket=actions=output:1"}, true},
		"a stage behind a group":     {[]string{first, second, " table=2, actions=group:7", " group_id=7,type=all,bucket=actions=resubmit(,3)", " table=3, actions=decap()"}, true},
		"the adapter's own MPLS pop": {[]string{first, second, " cookie=0x686f707472616365, table=240, ip actions=pop_mpls:0x0800"}, false},
	} {
		if actual := mayExhaustRecirculations(strings.Join(test.lines, "\n")); actual != test.expected {
			t.Errorf("%s: mayExhaustRecirculations = %t, expected %t", name, actual, test.expected)
		}
	}
}
