package scenario

import (
	"fmt"
	"strings"
	"testing"
)

func TestRealNetworkErrors(t *testing.T) {
	const hops, tenant = "{id: a}, {id: b, open_vswitch: true}, {id: c}", "name: t, program: ping"
	format := func(hops, tenant, faults string) []byte {
		return fmt.Appendf(nil, "real_network:\n  hops: [%s]\n  tenants: [{%s}]\n  faults: [%s]\n", hops, tenant, faults)
	}
	if _, err := Parse("valid.yaml", format(hops, tenant+", faults: [{kind: link_drop, at: c, reply: true}]", "{kind: kill, at: b}")); err != nil {
		t.Fatal(err)
	}
	formatLinux := func(hops, tenant string) []byte {
		return append(format(hops, tenant, "{kind: kill, at: a}"), "  linux: true\n"...)
	}
	const queue = ", faults: [{kind: exhaust_queue, at: b, probability: 0.5}]"
	if _, err := Parse("valid.yaml", formatLinux("{id: a}, {id: b}", tenant+queue)); err != nil {
		t.Fatal(err)
	}
	for expectedText, content := range map[string][]byte{
		`kind is "exhaust_queue"`:           format(hops, tenant+queue, ""),
		"whose rate is known":               formatLinux("{id: a}, {id: b}", "name: t, program: curl"+queue),
		"makes every hop a Linux host":      formatLinux(hops, tenant),
		"vxlan_server is true":              formatLinux("{id: a}, {id: b}", tenant+", vxlan_server: true"),
		"hops has 1 hops":                   format("{id: a}", tenant, ""),
		"hops[0].open_vswitch is true":      format("{id: a, open_vswitch: true}, {id: b}", tenant, ""),
		`hops[0].link is "vxlan_gpe"`:       format("{id: a, link: vxlan_gpe}, {id: b, open_vswitch: true}, {id: c}", tenant, ""),
		`program is "wget"`:                 format(hops, "name: t, program: wget", ""),
		`faults[0].at is "c"`:               format(hops, tenant+", faults: [{kind: link_drop, at: c}]", ""),
		"expected 1 for an OpenFlow rule":   format(hops, tenant+", faults: [{kind: silent_drop, at: b, probability: 0.5}]", ""),
		"rule_cookie is 0":                  format(hops, tenant+", faults: [{kind: acl_deny, at: b}]", ""),
		"expected a hop with open_vswitch":  format(hops, tenant, "{kind: kill, at: a}"),
		"real_network.faults[1].start is 1": format(hops, tenant, "{kind: pause, at: b, duration: 2s}, {kind: kill, at: b, start: 1s}"),
	} {
		if _, err := Parse("invalid.yaml", content); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("the error for %s is %v, expected %q in it", content, err, expectedText)
		}
	}
}
