package vswitch_test

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"math"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	_ "github.com/curiocloud/hoptrace/internal/testutil/propertyseed"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestTablesAndFaultsSurviveJSONAndGob(t *testing.T) {
	type configuration struct {
		Tables vswitch.Tables
		Fault  vswitch.Fault
	}
	original := configuration{Tables: newBalancerTables("10.0.1.6"), Fault: vswitch.Fault{ID: "f", NextHops: []vswitch.NextHop{newGeneveHop("b")}}}
	original.Tables.Ports, original.Tables.ACLGroups = []vswitch.Port{newClientPort()}, []vswitch.ACLGroup{denyWeb}
	original.Tables.Routes, original.Tables.Settings = newMTUTables(pb.Link_vxlan, 1400).Routes, &vswitch.Settings{SwapIDs: true}
	var fromJSON, fromGob configuration
	var buffer bytes.Buffer
	if err := errors.Join(json.NewEncoder(&buffer).Encode(original), json.NewDecoder(&buffer).Decode(&fromJSON)); err != nil {
		t.Fatal(err)
	}
	buffer.Reset()
	if err := errors.Join(gob.NewEncoder(&buffer).Encode(original), gob.NewDecoder(&buffer).Decode(&fromGob)); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(fromJSON, original) || !reflect.DeepEqual(fromGob, original) {
		t.Errorf("JSON gives %+v and gob gives %+v, expected %+v", fromJSON, fromGob, original)
	}
}

func TestInvalidTablesChangeNothing(t *testing.T) {
	for expectedText, tables := range map[string]vswitch.Tables{
		`ports[1]: name is "client/eth0"`:                          {Ports: []vswitch.Port{newClientPort()}},
		"ports[1]: name is empty":                                  {Ports: []vswitch.Port{{}}},
		"ports[1]: network is 7, expected 0":                       {Ports: []vswitch.Port{newPort(vswitch.ExternalPort)}},
		"ports[1]: addresses[0]: address is empty":                 {Ports: []vswitch.Port{{Name: "p", Addresses: []netip.Addr{{}}}}},
		"ports[1]: queue has capacity 5 and packets_per_second 0":  {Ports: []vswitch.Port{{Name: "p", Queue: vswitch.QueueLimit{Capacity: 5}}}},
		"routes[0]: next_hops has 0 entries":                       newRouteTables(newRoute("::/0")),
		"routes[0]: next_hops[0]: link is link_unspecified":        newRouteTables(newRoute("::/0", vswitch.NextHop{Peer: "b"})),
		`routes[0]: next_hops[0]: peer is "" and port is ""`:       newRouteTables(newRoute("::/0", vswitch.NextHop{})),
		"routes[0]: next_hops[0]: mtu is 50":                       newMTUTables(pb.Link_geneve, 50),
		"translations[0]: new_network is 16777216":                 {Translations: []vswitch.Translation{{NewNetwork: 1 << 24}}},
		"translations[0]: source_pool.ports is 9-8":                {Translations: []vswitch.Translation{{SourcePool: vswitch.SourcePool{Ports: vswitch.PortRange{First: 9, Last: 8}}}}},
		"acl_groups[0]: rules[0]: id is empty":                     {ACLGroups: []vswitch.ACLGroup{{Rules: []vswitch.ACLRule{{}}}}},
		"settings.receive_queue has capacity -1 and packets_per_s": {Settings: &vswitch.Settings{ReceiveQueue: vswitch.QueueLimit{Capacity: -1, PacketsPerSecond: 1}}},
	} {
		s := newUnconnectedSwitch(t, vswitch.Tables{})
		tables.Ports = append([]vswitch.Port{newClientPort()}, tables.Ports...)
		if err := s.Apply(tables); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("Apply = %v, expected an error with %q", err, expectedText)
		}
		if err := s.ReceiveFromPort(clientPort, packet.Build(nil, &packet.Template{Flow: testFlow})); !errors.Is(err, vswitch.ErrUnknownPort) {
			t.Errorf("ReceiveFromPort = %v after %q, expected ErrUnknownPort", err, expectedText)
		}
	}
}

func TestInvalidFaultsAreRefused(t *testing.T) {
	for expectedText, modify := range map[string]func(*vswitch.Fault){
		"id is empty":                   func(f *vswitch.Fault) { f.ID = "" },
		`kind is "lose"`:                func(f *vswitch.Fault) { f.Kind = "lose" },
		`kind is "loop" with on_link`:   func(f *vswitch.Fault) { f.Kind, f.OnLink = vswitch.FaultLoop, true },
		"probability is 0":              func(f *vswitch.Fault) { f.Probability = 0 },
		"probability is NaN":            func(f *vswitch.Fault) { f.Probability = math.NaN() },
		"-1ns, expected no negative":    func(f *vswitch.Fault) { f.Jitter = -1 },
		"max_size is 5":                 func(f *vswitch.Fault) { f.MinSize, f.MaxSize = 6, 5 },
		"reason is no_route with on_li": func(f *vswitch.Fault) { f.Reason, f.OnLink = pb.DropReason_no_route, true },
		"queue is queue_unspecified":    func(f *vswitch.Fault) { f.Kind = vswitch.FaultExhaustQueue },
		"next_hops is empty":            func(f *vswitch.Fault) { f.Kind = vswitch.FaultReroute },
		`next_hop is "b"`:               func(f *vswitch.Fault) { f.Kind, f.NextHop = vswitch.FaultRewrite, "b" },
	} {
		fault := vswitch.Fault{ID: "f", Kind: vswitch.FaultDrop, Probability: 1}
		modify(&fault)
		if err := newUnconnectedSwitch(t, vswitch.Tables{}).InjectFault(fault); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("InjectFault = %v, expected an error with %q", err, expectedText)
		}
	}
}

// peerRecorder is an underlay that keeps the peer of the last datagram.
type peerRecorder struct {
	barrierUnderlay
	peer string
}

func (r *peerRecorder) Send(peer string, _ pb.Link, _ []byte) error {
	r.peer = peer
	return nil
}

// The routes after random additions and removals must agree with a linear search for the longest prefix.
func TestRoutesAgreeWithALinearSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		underlay, tuple := &peerRecorder{}, testFlow
		if rapid.Bool().Draw(t, "isIPv6") {
			tuple = ipv6Flow
		}
		s := vswitch.New(vswitch.Config{Clock: agent.NewSystemClock(), Underlay: underlay})
		errs, prefixes := []error{s.Apply(vswitch.Tables{Ports: []vswitch.Port{newPort(clientPort)}})}, map[netip.Prefix]bool{}
		for range rapid.IntRange(0, 30).Draw(t, "changeCount") {
			address := rapid.SampledFrom([]netip.Addr{testFlow.Source, testFlow.Destination, ipv6Flow.Source, ipv6Flow.Destination}).Draw(t, "address")
			prefix := netip.PrefixFrom(address, rapid.IntRange(0, address.BitLen()).Draw(t, "bitCount"))
			tables := newRouteTables(newRoute(prefix.String(), newGeneveHop(prefix.Masked().String())))
			if prefixes[prefix.Masked()] = !prefixes[prefix.Masked()]; prefixes[prefix.Masked()] {
				errs = append(errs, s.Apply(tables))
			} else {
				s.Remove(tables)
			}
		}
		expectedPeer, longest := "", -1
		for prefix, isPresent := range prefixes {
			if isPresent && prefix.Contains(tuple.Destination) && prefix.Bits() > longest {
				expectedPeer, longest = prefix.String(), prefix.Bits()
			}
		}
		err := errors.Join(append(errs, s.ReceiveFromPort(clientPort, packet.Build(nil, &packet.Template{Flow: tuple})))...)
		if err != nil || underlay.peer != expectedPeer {
			t.Fatalf("route is %q with error %v, expected %q", underlay.peer, err, expectedPeer)
		}
	})
}

// Every datagram, however malformed, must leave the switch or be counted as lost.
func FuzzReceiveFromTunnel(f *testing.F) {
	encodedMark := mark.Mark{Tag: testTag, HopIndex: mark.MaxHopIndex}.Append(nil)
	for _, link := range []pb.Link{pb.Link_geneve, pb.Link_vxlan_gpe, pb.Link_vxlan} {
		for _, template := range []packet.Template{{Flow: testFlow, Size: 300}, {Flow: ipv6Flow, Size: 150}, {Flow: balancedFlow}} {
			f.Add(packet.Build(packet.Tunnel{Link: link, Network: tenantNetwork, Mark: encodedMark}.Append(nil), &template))
		}
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		tables := newBalancerTables("10.0.1.5", "2001:db8:2::9")
		tables.Ports, tables.Routes, tables.Settings = []vswitch.Port{newClientPort()}, newMTUTables(pb.Link_geneve, 200).Routes, &vswitch.Settings{SwapIDs: true}
		s := newUnconnectedSwitch(t, tables)
		s.StartAgent(func(datapath agent.Datapath) *agent.Agent {
			return agent.New(agent.Config{Datapath: datapath, ArmPerTrace: true})
		})
		defer s.StopAgent()
		for _, kind := range []vswitch.FaultKind{vswitch.FaultFragment, vswitch.FaultDuplicate, vswitch.FaultRewrite, vswitch.FaultCorruptMark} {
			if err := s.InjectFault(vswitch.Fault{ID: string(kind), Kind: kind, Probability: 1}); err != nil {
				t.Fatal(err)
			}
		}
		s.ReceiveFromTunnel("b", datagram, 0)
		checkCounters(t, "a", s.Counters())
	})
}
