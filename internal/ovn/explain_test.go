package ovn

import (
	"encoding/json"
	"net/netip"
	"strings"
	"testing"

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
		actual, err := findPortSecurityReason([]matchedFlow{{priority: 100}}, func(matchedFlow) (logicalFlow, error) {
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
