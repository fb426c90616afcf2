package ovn

import (
	"testing"

	"github.com/curiocloud/hoptrace/agent"
)

func TestCatchAllMatchSelectsNoTraffic(t *testing.T) {
	for match, expected := range map[string]bool{
		"outport == @neutron_pg_drop && ip": true, "outport == @a1234_ingressDefaultDeny": true, "inport == @ovn.sg.kubeovn_deny_all && ip": true,
		`outport == "vm2" && (ip4 || ip6)`: true, "1": true, "ip": true,
		"outport == @neutron_pg_drop && tcp.dst == 25": false, "udp": false, "ip4.src == $blocked": false, "outport == @web && ip4 || tcp": false,
	} {
		if actual := isCatchAll(match); actual != expected {
			t.Errorf("isCatchAll(%q) = %t, expected %t", match, actual, expected)
		}
	}
}

func TestLastPortIsThatOfTheDirection(t *testing.T) {
	const trace = "Flow: udp,in_port=1\n    set_field:0x7->metadata\n    set_field:0x2->reg14\n    set_field:0x9->reg15\n" +
		"Flow: recirc_id=0x1,udp,reg14=0x3,reg15=0x4,metadata=0x8,in_port=1\n    load:0x5->NXM_NX_REG15[]\n    drop\n"
	for direction, expected := range map[string]PortKey{"from-lport": {8, 3}, "to-lport": {8, 5}} {
		if actual := findLastPort(trace, direction); actual != expected {
			t.Errorf("the port of %s is %v, expected %v", direction, actual, expected)
		}
	}
}

func TestDefaultDenyNamesOnlyTheGroupsOfItsPort(t *testing.T) {
	const group, securityGroup = "pg_5f0c2a7e_0000_4000_8000_0123456789ab", "security group 5f0c2a7e-0000-4000-8000-0123456789ab"
	s := startServer(t)
	s.change("ovn-nbctl", `ls-add blue -- lsp-add blue p1 -- lsp-add blue p2 -- lsp-add blue pod -- pg-add neutron_pg_drop p1 p2 -- pg-add `+group+` p1 -- pg-add other_tenant p2
		-- pg-add a1 pod -- pg-add a2 pod -- set port_group a2 external_ids:"k8s.ovn.org/name"="shop:web"
		-- --id=@deny create acl direction=to-lport priority=1000 match=ip action=drop external_ids:type=defaultDeny -- add port_group a1 acls @deny
		-- acl-add a1 to-lport 1001 arp allow -- acl-add `+group+` to-lport 1002 tcp.dst==80 allow-related`)
	s.change("ovn-sbctl", "create port_group name=7_neutron_pg_drop ports=p1,p2 -- create port_group name=7_"+group+" ports=p1 -- create port_group name=7_other_tenant ports=p2")
	state := &localState{southbound: Remote{Addresses: s.getAddress()}}
	makeDenial := func(match string, priority int) denial {
		return denial{aclContent: aclContent{"to-lport", match, "drop", priority}}
	}
	for name, test := range map[string]struct {
		port, northbound string
		denial           denial
		// expectedGroups is empty if the denial is no default deny.
		expectedGroups string
	}{
		"Neutron":                             {"p1", s.getAddress(), makeDenial("outport == @neutron_pg_drop && ip", 1001), securityGroup},
		"Neutron without the northbound":      {"p1", "", makeDenial("outport == @neutron_pg_drop && ip", 1001), securityGroup},
		"OVN-Kubernetes":                      {"pod", s.getAddress(), makeDenial("outport == @a1", 1000), "Kubernetes object shop:web (port group a2)"},
		"default_acl_drop":                    {"p1", s.getAddress(), denial{aclContent: aclContent{direction: "to-lport"}}, securityGroup},
		"a rule for some traffic":             {"p1", s.getAddress(), makeDenial("outport == @neutron_pg_drop && tcp.dst == 25", 1001), ""},
		"a rule that overrides an allow rule": {"p1", s.getAddress(), makeDenial(`outport == "p1" && ip`, 2000), ""},
	} {
		explainer := Explainer{NorthboundAddresses: test.northbound, FindLogicalPort: func(PortKey) string { return test.port }}
		explanation := Explanation{Drop: &agent.Drop{}, denial: test.denial}
		explainer.markDefaultDeny(t.Context(), state, &explanation, PortKey{7, 1})
		if drop := explanation.Drop; drop.AllowGroups != test.expectedGroups || drop.IsDefaultDeny != (test.expectedGroups != "") || explanation.RuleIDError != nil {
			t.Errorf("%s: the drop is %+v (error %v), expected a default deny only with the groups %q", name, drop, explanation.RuleIDError, test.expectedGroups)
		}
	}
}

func TestACLHasItsOwnersName(t *testing.T) {
	rule := acl{UUID: "0a1b2c3d-0000", Name: set[string]{"no-smtp"}, ExternalIDs: stringMap{"neutron:firewall_rule_id": "77"}}
	if actual, expected := rule.formatName(), `OVN ACL 0a1b2c3d named "no-smtp" of Neutron firewall rule 77`; actual != expected {
		t.Errorf("the name is %q, expected %q", actual, expected)
	}
}
