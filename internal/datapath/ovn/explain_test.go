package ovn

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestFlowHasTheTrafficClassAndTheFragmentFlag(t *testing.T) {
	address := netip.MustParseAddr("10.0.0.1")
	actual := formatFlow(&Packet{Flow: flow.Tuple{Protocol: flow.UDP, Source: address, Destination: address}, TrafficClass: 46<<2 | 1, IsFragment: true}, 1)
	if expected := ",ip_dscp=46,nw_ecn=1,nw_frag=first,"; !strings.Contains(actual, expected) {
		t.Errorf("the flow is %q, expected %q in it", actual, expected)
	}
}

func TestTranslatedPacketIsSimulatedAsItCame(t *testing.T) {
	arrival := flow.Tuple{Protocol: flow.UDP, Source: netip.MustParseAddr("10.0.0.1"), SourcePort: 4000, Destination: netip.MustParseAddr("10.0.9.9"), DestinationPort: 53}
	dropped := arrival
	dropped.Destination, dropped.DestinationPort = netip.MustParseAddr("10.0.0.2"), 7003
	for backend, expectedCount := range map[string]int{"10.0.0.2": 1, "10.0.0.22": 2} {
		var simulated []flow.Tuple
		_, isEgressOnly, err := chooseTrace(&Packet{ArrivalFlow: arrival, Flow: dropped}, func(packet *Packet) (string, error) {
			simulated = append(simulated, packet.Flow)
			return "Flow: udp,nw_src=10.0.0.1,nw_dst=10.0.9.9,tp_src=4000,tp_dst=53\n\nFlow: recirc_id=0x1,udp,nw_src=10.0.0.1,nw_dst=" + backend +
				",nw_ttl=64,tp_src=4000,tp_dst=7003\n", nil
		})
		if err != nil || len(simulated) != expectedCount || simulated[0] != arrival || isEgressOnly != (expectedCount == 2) {
			t.Errorf("with the backend %s the simulations are %v and isEgressOnly is %t (error %v), expected %d, the first as it came", backend, simulated, isEgressOnly, err, expectedCount)
		}
	}
}

func TestOnlyARefusedSourceAddressIsSpoofing(t *testing.T) {
	if drop := describeDrop(logicalFlow{ExternalIDs: stringMap{"stage-name": "ls_out_apply_port_sec"}}); drop != nil {
		t.Errorf("the destination's port security gives %+v, expected no reason", drop)
	}
	for match, expected := range map[string]pb.DropReason{`inport == "vm1"`: pb.DropReason_port_down, "1": pb.DropReason_spoof_check} {
		actual, err := findPortSecurityReason([]matchedFlow{{priority: 100, table: 8}}, func(matchedFlow) (logicalFlow, error) {
			return logicalFlow{Match: match, ExternalIDs: stringMap{"stage-name": "ls_in_check_port_sec"}}, nil
		})
		if actual != expected || err != nil {
			t.Errorf("after the match %q the reason is %s (error %v), expected %s", match, actual, err, expected)
		}
	}
}

func TestChildPortIsNoNIC(t *testing.T) {
	for parent, expectedCount := range map[string]int{`["set",[]]`: 1, `"vm1"`: 0} {
		var update replicaUpdate
		if err := json.Unmarshal([]byte(`{"Chassis":{"c":{"new":{"name":"hv1"}}},"Encap":{"e":{"new":{"ip":"192.0.2.1","chassis_name":"hv1"}}},
			"Datapath_Binding":{"d":{"new":{"tunnel_key":1,"external_ids":["map",[["name","blue"]]]}}},"Port_Binding":{"p":{"new":{"logical_port":"child",
			"chassis":["uuid","c"],"datapath":["uuid","d"],"mac":"02:00:00:00:00:03 10.0.0.3","parent_port":`+parent+`}}}}`), &update); err != nil {
			t.Fatal(err)
		}
		state := newReplica()
		if state.apply(update); len(state.buildInventory(1).GetNics()) != expectedCount {
			t.Errorf("with the parent %s the NICs are %v, expected %d", parent, state.buildInventory(1).GetNics(), expectedCount)
		}
	}
}

func TestSimulationTriesTheBackendsOfALoadBalancer(t *testing.T) {
	arrival := flow.Tuple{Protocol: flow.ICMP, Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("10.0.9.9")}
	dropped := arrival
	dropped.Destination = netip.MustParseAddr("10.0.0.3")
	trace, isEgressOnly, err := chooseTrace(&Packet{ArrivalFlow: arrival, Flow: dropped}, func(packet *Packet) (string, error) {
		if _, hash, found := strings.Cut(formatFlow(packet, 1), "dp_hash=0x"); found {
			return "Flow: icmp,nw_src=10.0.0.1,nw_dst=10.0.0." + hash[:1] + ",nw_ttl=64\nDatapath actions: drop\n", nil
		}
		return "Flow: icmp,nw_src=10.0.0.1,nw_dst=10.0.9.9,nw_ttl=64\nDatapath actions: hash(l4(0)),recirc(0x2)\n", nil
	})
	if err != nil || isEgressOnly || !strings.Contains(trace, "nw_dst=10.0.0.3") {
		t.Errorf("the trace is %q and isEgressOnly is %t (error %v), expected that of the third backend, from the start", trace, isEgressOnly, err)
	}
}

func TestDropWithoutAnACLHasItsReason(t *testing.T) {
	allowingACL := logicalFlow{Priority: 2001, ExternalIDs: stringMap{"stage-name": "ls_in_acl_eval", "stage-hint": "acl"}}
	for _, test := range []struct {
		stage, hint string
		priority    int
		expected    agent.Drop
	}{
		{"ls_in_acl", "", 0, agent.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: "OVN from-lport"}},
		{"ls_out_acl", "", 1, agent.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: "OVN to-lport"}},
		{"ls_out_acl_action", "", 0, agent.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: "OVN to-lport"}},
		{"lr_in_policy", "policy", 77, agent.Drop{Reason: pb.DropReason_acl_deny, RuleGroup: "OVN router policy", RuleText: "77 (udp) drop", IsRuleUnknown: true}},
		{"lr_in_ip_routing", "", 0, agent.Drop{Reason: pb.DropReason_no_route}},
		{"lr_in_ip_routing", "route", 49, agent.Drop{Reason: pb.DropReason_blackhole_route}},
	} {
		flows := []logicalFlow{allowingACL, {Priority: test.priority, Match: "udp", Actions: "drop;", ExternalIDs: stringMap{"stage-name": test.stage, "stage-hint": test.hint}}}
		deciding, _, err := findDecidingFlow([]matchedFlow{{priority: 2001}, {priority: test.priority, cookie: 1}}, func(matched matchedFlow) (logicalFlow, error) {
			return flows[matched.cookie], nil
		})
		if drop := describeDrop(deciding); err != nil || drop == nil || *drop != test.expected {
			t.Errorf("priority %d of %s gives %+v (error %v), expected %+v", test.priority, test.stage, drop, err, test.expected)
		}
	}
}

const floodTrace = `Flow: udp,in_port=1
 0. in_port=1, priority 100, cookie 0x1
    set_field:0x7->metadata
34. reg15=0,metadata=0x7, priority 50, cookie 0x2
    set_field:0x8001->reg15
39. reg15=0x8001,metadata=0x7, priority 100, cookie 0x3
    output:2
     -> output to kernel tunnel
    set_field:0x4->reg15
        44. ip,metadata=0x7, priority 100, cookie 0x4
            ct(table=45,zone=NXM_NX_REG13[0..15])
    set_field:0x2->reg15
        46. udp,reg15=0x2,metadata=0x7, priority 2001, cookie 0x22
            drop
    set_field:0x3->reg15
        65. reg15=0x3,metadata=0x7, priority 100, cookie 0x33
            output:5
    set_field:0x8001->reg15
Flow: recirc_id=0x5,udp,reg15=0x4,tun_id=0x7,metadata=0x7,in_port=1
46. udp,metadata=0x7, priority 2001, cookie 0x44
    drop
`

func TestEachFloodedCopyHasItsOwnRule(t *testing.T) {
	var explanation Explanation
	err := explanation.addPorts(floodTrace, false, func(matched []matchedFlow) (Explanation, error) {
		return Explanation{Drop: &agent.Drop{RuleID: fmt.Sprintf("%x", matched[len(matched)-1].cookie)}}, nil
	})
	ruleIDs := map[PortKey]string{}
	for key, dropped := range explanation.PortDrops {
		ruleIDs[key] = dropped.Drop.RuleID
	}
	if actual, expected := fmt.Sprint(ruleIDs, explanation.OutputPorts), "map[{7 2}:22 {7 4}:44] [{7 3}]"; err != nil || actual != expected {
		t.Errorf("the rules and the output ports are %s (error %v), expected %s", actual, err, expected)
	}
}

func TestACLThatRejectsHasItsMatchAndAction(t *testing.T) {
	for _, rejecting := range []logicalFlow{
		{Match: "udp && (ip4)", Actions: "reg0 = 0; reject { outport <-> inport; };", ExternalIDs: stringMap{"stage-name": "ls_out_acl"}},
		{Match: "(reg0[9] == 1) && udp && (ip4)", Actions: "reg0 = 0; reject { outport <-> inport; };", ExternalIDs: stringMap{"stage-name": "ls_out_acl"}},
		{Match: "reg0[9] == 1 && (udp && (ip4))", Actions: "reg8[18] = 1; next;", ExternalIDs: stringMap{"stage-name": "ls_out_acl_eval"}},
	} {
		rejecting.Priority, rejecting.ExternalIDs["stage-hint"] = 2001, "acl"
		if drop, expected := describeDrop(rejecting), "to-lport 1001 (udp && (ip4)) reject"; drop == nil || drop.RuleText != expected {
			t.Errorf("the match %q gives %+v, expected the text %q", rejecting.Match, drop, expected)
		}
	}
}

func TestOnlyAPassWithoutAnOutputOrASuccessorIsOnlyCopied(t *testing.T) {
	const earlierPass = "Flow: udp\n    output:2\nDatapath actions: 2,ct,recirc(0x1)\n\nFlow: recirc_id=0x1,udp\n    controller(userdata=00)\n"
	for lastLines, expected := range map[string]bool{
		"Datapath actions: userspace(controller(reason=1))\n":                  true,
		"    output:3\nDatapath actions: userspace(controller(reason=1)),3\n":  false,
		"Datapath actions: userspace(controller(reason=1)),hash,recirc(0x2)\n": false,
	} {
		if actual := isOnlyCopied(earlierPass + lastLines); actual != expected {
			t.Errorf("isOnlyCopied is %t for the lines %q, expected %t", actual, lastLines, expected)
		}
	}
}
