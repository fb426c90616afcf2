package controller_test

import (
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// pathToPeer is a flow of vm-1 that router-1 may translate. Half of its packets are denied at ruleSwitchID.
type pathToPeer struct{ requested, translated, switchID, port, ruleSwitchID string }

func (p pathToPeer) buildUpdate() *pb.TraceUpdate {
	sent, received := newRequest("", "10.0.1.5", p.requested).GetFlow(), newRequest("", "10.0.1.5", p.translated).GetFlow()
	drop := &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: "rule-17", RuleGroup: "group-17", RuleText: "text-17", RuleName: "name-17", IsDefaultDeny: true, AllowGroups: "groups-17"}
	refused := &pb.RefusedPacket{EntryPort: "vm-1/eth0", Flow: sent}
	if p.ruleSwitchID == p.switchID {
		refused.ExitPort = p.port
	}
	if p.translated != p.requested && p.ruleSwitchID == p.switchID {
		refused.TranslatedDestinationAddress = p.translated
	}
	return &pb.TraceUpdate{
		Finished: true,
		Verdict: &pb.Verdict{Outcome: pb.Outcome_denied, Direction: pb.Direction_forward, Directions: []*pb.DirectionResult{{
			Direction: pb.Direction_forward, Outcome: pb.Outcome_denied, MarkedCount: 2, LostCount: 1, DeliveredCount: 1,
			LossSites: []*pb.LossSite{{Kind: pb.SiteKind_at_hop, SwitchId: p.ruleSwitchID, Drop: drop, PacketCount: 1, RefusedPacket: refused}},
			Nodes: []*pb.PathNode{
				{SwitchId: "host-1", EntryPort: "vm-1/eth0", FlowIn: sent, FlowOut: sent},
				{SwitchId: "router-1", HopIndex: 1, FlowIn: sent, FlowOut: received},
				{SwitchId: p.switchID, HopIndex: 2, FlowIn: received, FlowOut: received, ExitPort: p.port, DeliveredCount: 1},
			},
		}}},
		Evidence: &pb.Evidence{
			FormatVersion: 1, Flows: []*pb.NetworkFlow{{Flow: sent}, {Flow: received}},
			Events: []*pb.Event{{Kind: pb.EventKind_error, Drop: drop}, {Kind: pb.EventKind_leave, Link: pb.Link_vm_port, Peer: p.port}},
		},
	}
}

// readEveryReply returns the replies that have the decided trace, which is the only one.
func (s *testServer) readEveryReply(t *testing.T, request *pb.TraceRequest, id string) map[string]proto.Message {
	got, err := s.traces.GetTrace(t.Context(), connect.NewRequest(&pb.GetTraceRequest{Id: id, IncludeEvidence: true}))
	requireNoError(t, err)
	listed, err := s.traces.ListTraces(t.Context(), connect.NewRequest(&pb.ListTracesRequest{}))
	requireNoError(t, err)
	incidents, err := s.traces.ListIncidents(t.Context(), connect.NewRequest(&pb.ListIncidentsRequest{}))
	requireNoError(t, err)
	cancelled, err := s.traces.CancelTrace(t.Context(), connect.NewRequest(&pb.CancelTraceRequest{Id: id}))
	requireNoError(t, err)
	repeated, err := s.createTrace(t.Context(), request, "key")
	requireNoError(t, err)
	stream, err := s.startWatch(t.Context(), id)
	requireNoError(t, err)
	return map[string]proto.Message{
		"GetTrace": got.Msg, "ListTraces": listed.Msg, "ListIncidents": incidents.Msg, "CancelTrace": cancelled.Msg, "CreateTrace": repeated, "WatchTrace": stream.Msg(),
	}
}

func TestLimitedCallerSeesNothingOfAnotherTenant(t *testing.T) {
	t.Parallel()
	// vm-2 of the caller and vm-3 of another tenant both have the address 10.0.2.9.
	peerValues, ruleValues := []string{"vm-3", "10.0.2.9"}, []string{"rule-17", "group-17", "text-17", "name-17", "groups-17"}
	for name, test := range map[string]struct {
		path                       pathToPeer
		isPeerHidden, isRuleHidden bool
	}{
		"own peer":                            {pathToPeer{"10.0.2.9", "10.0.2.9", "host-2", "vm-2/eth0", "host-2"}, false, false},
		"own backend":                         {pathToPeer{"172.16.0.1", "10.0.2.9", "host-2", "vm-2/eth0", "host-2"}, false, false},
		"own gateway":                         {pathToPeer{"198.51.100.1", "198.51.100.1", "gateway-1", "external", "gateway-1"}, false, false},
		"public address of another tenant":    {pathToPeer{"203.0.113.9", "10.0.2.9", "host-3", "vm-3/ens3", "host-3"}, true, true},
		"backend of another tenant":           {pathToPeer{"172.16.0.1", "10.0.2.9", "host-3", "vm-3/ens3", "host-3"}, true, true},
		"router on the way to another tenant": {pathToPeer{"203.0.113.9", "10.0.2.9", "host-3", "vm-3/ens3", "router-1"}, true, true},
		"first hop on the way to another":     {pathToPeer{"203.0.113.9", "10.0.2.9", "host-3", "vm-3/ens3", "host-1"}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, request := startWithInventory(t, controller.Config{}), newRequest("vm-1", "10.0.1.5", test.path.requested)
			limited := server.withCaller("support", "tenant-1")
			trace, err := limited.createTrace(t.Context(), request, "key")
			requireNoError(t, err)
			_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, test.path.buildUpdate())
			requireNoError(t, err)
			replies := limited.readEveryReply(t, request, trace.GetId())
			for method, whole := range server.readEveryReply(t, request, trace.GetId()) {
				text, wholeText := prototext.Format(replies[method]), prototext.Format(whole)
				if !strings.Contains(wholeText, ruleValues[0]) || (!test.isPeerHidden && !proto.Equal(replies[method], whole)) {
					t.Errorf("%s gives the limited caller %s and an unlimited one %s", method, text, wholeText)
				}
				for _, value := range ruleValues {
					if strings.Contains(text, value) == test.isRuleHidden {
						t.Errorf("%s gives %s, expected isRuleHidden = %t for %q", method, text, test.isRuleHidden, value)
					}
				}
				for _, value := range peerValues {
					if test.isPeerHidden && strings.Contains(text, value) {
						t.Errorf("%s gives %s, expected no %q", method, text, value)
					}
				}
			}
		})
	}
}

func TestPrefixDoesNotRevealAnotherTenant(t *testing.T) {
	t.Parallel()
	// host-2 also has vm-2 of the caller, with the private address of the peer.
	withRule := pathToPeer{"203.0.113.9", "10.0.2.9", "host-2", "vm-3/ens3", "host-2"}.buildUpdate()
	withoutPackets := &pb.TraceUpdate{
		Finished: true, Verdict: &pb.Verdict{Outcome: pb.Outcome_inconclusive},
		Evidence: &pb.Evidence{FormatVersion: 1, Destinations: []*pb.Destination{{Addresses: []string{"10.0.2.9"}, Ports: []string{"vm-3/ens3"}}}},
	}
	withDiscards := &pb.TraceUpdate{
		Finished: true, Verdict: &pb.Verdict{Outcome: pb.Outcome_inconclusive, Directions: []*pb.DirectionResult{{Direction: pb.Direction_forward, MarkedCount: 1}}},
		Evidence: &pb.Evidence{FormatVersion: 1, UnmarkedLosses: []*pb.UnmarkedLoss{{Drop: &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: "rule-18"}}}},
	}
	for secret, update := range map[string]*pb.TraceUpdate{"rule-17": withRule, "vm-3": withoutPackets, "rule-18": withDiscards} {
		server, request := startWithInventory(t, controller.Config{}), newRequest("vm-1", "10.0.1.5", "203.0.113.8/31")
		limited := server.withCaller("support", "tenant-1")
		trace, err := limited.createTrace(t.Context(), request, "key")
		requireNoError(t, err)
		_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, update)
		requireNoError(t, err)
		if whole := prototext.Format(server.readEveryReply(t, request, trace.GetId())["GetTrace"]); !strings.Contains(whole, secret) {
			t.Errorf("GetTrace gives an unlimited caller %s, expected %q", whole, secret)
		}
		for method, reply := range limited.readEveryReply(t, request, trace.GetId()) {
			if text := prototext.Format(reply); strings.Contains(text, secret) {
				t.Errorf("%s gives %s, expected no %q", method, text, secret)
			}
		}
	}
}

func TestLimitedCallerSeesNoRuleOfAPeeredTenantOnItsSwitch(t *testing.T) {
	t.Parallel()
	server, request := startWithInventory(t, controller.Config{}), newRequest("vm-1", "10.0.1.5", "10.0.4.9")
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory+"nic,vm-4,eth0,host-1,net-2,10.0.4.9\n")))
	limited := server.withCaller("support", "tenant-1")
	trace, err := limited.createTrace(t.Context(), request, "key")
	requireNoError(t, err)
	// A rule of vm-4 denies half of the packets, and host-1 delivers the others to it.
	update := pathToPeer{"10.0.4.9", "10.0.4.9", "host-1", "vm-4/eth0", "host-1"}.buildUpdate()
	forward := update.GetVerdict().GetDirections()[0]
	forward.Nodes = forward.GetNodes()[:1]
	forward.Nodes[0].ExitPort, forward.Nodes[0].DeliveredCount = "vm-4/eth0", 1
	_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, update)
	requireNoError(t, err)
	reply, err := limited.traces.GetTrace(t.Context(), connect.NewRequest(&pb.GetTraceRequest{Id: trace.GetId()}))
	requireNoError(t, err)
	if strings.Contains(prototext.Format(reply.Msg), "rule-17") {
		t.Error("the reply of GetTrace has rule-17, expected a hidden rule")
	}
}

// readDenialAtFirstHop returns what tenant-1 reads of a trace from vm-1 to requested. host-1 gets 2 packets, one of them for peer, and denies
// deniedCount. The first of those is refused. The inventory has addedNICs only until the verdict.
func readDenialAtFirstHop(t *testing.T, addedNICs, requested, peer string, deniedCount uint32, refused *pb.RefusedPacket) string {
	server, request := startWithInventory(t, controller.Config{}), newRequest("vm-1", "10.0.1.5", requested)
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory+addedNICs)))
	limited := server.withCaller("support", "tenant-1")
	trace, err := limited.createTrace(t.Context(), request, "key")
	requireNoError(t, err)
	update := pathToPeer{requested: peer, translated: peer, ruleSwitchID: "host-1"}.buildUpdate()
	forward := update.GetVerdict().GetDirections()[0]
	forward.Nodes = forward.GetNodes()[:1]
	forward.Nodes[0].ArrivedCount, forward.LossSites[0].PacketCount, forward.LossSites[0].RefusedPacket = 2, deniedCount, refused
	_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, update)
	requireNoError(t, err)
	requireNoError(t, server.store.UpdateInventory(t.Context(), nil, &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: "vm-4", Name: "eth0"}}}))
	var text strings.Builder
	for _, reply := range limited.readEveryReply(t, request, trace.GetId()) {
		text.WriteString(prototext.Format(reply))
	}
	return text.String()
}

func newRefusedPacket(entryPort, source, destination, translated string) *pb.RefusedPacket {
	return &pb.RefusedPacket{EntryPort: entryPort, Flow: newRequest("", source, destination).GetFlow(), TranslatedDestinationAddress: translated}
}

// foreignNIC is a NIC of tenant-2 on the switch of vm-1.
const foreignNIC = "nic,vm-4,eth0,host-1,net-2,10.0.4.9 10.0.2.9,203.0.113.4\n"

func TestRuleAtTheFirstHopWithoutAPortIsShownOnlyIfTheAddressNamesNoOtherTenant(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		requested, peer string
		deniedCount     uint32
		isShown         bool
	}{
		"foreign public address":                {"203.0.113.4", "203.0.113.4", 2, false},
		"foreign private address":               {"10.0.4.9", "10.0.4.9", 2, false},
		"foreign address of a prefix":           {"10.0.0.0/8", "10.0.4.9", 2, false},
		"unknown address of a mixed prefix":     {"10.0.0.0/8", "10.0.2.9", 1, false},
		"own address of a mixed prefix":         {"10.0.0.0/8", "10.0.2.9", 2, true},
		"own address that a neighbour also has": {"10.0.2.9", "10.0.2.9", 2, true},
		"prefix without a foreign address":      {"10.0.3.0/24", "10.0.3.9", 1, true},
		"foreign address on another switch":     {"203.0.113.9", "203.0.113.9", 2, false},
		"external address":                      {"198.51.100.1", "198.51.100.1", 2, true},
		"external address of a wildcard":        {"0.0.0.0/0", "198.51.100.1", 2, false},
		"unlisted private address":              {"172.16.0.1", "172.16.0.1", 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			refused := newRefusedPacket("vm-1/eth0", "10.0.1.5", test.peer, "")
			if test.deniedCount == 1 && test.peer == "10.0.2.9" {
				// The node has the tuple of the packet that passed.
				refused = newRefusedPacket("vm-1/eth0", "10.0.1.5", "10.0.4.9", "")
			}
			text := readDenialAtFirstHop(t, foreignNIC, test.requested, test.peer, test.deniedCount, refused)
			if strings.Contains(text, "rule-17") != test.isShown || strings.Contains(text, "tenant-2") {
				t.Errorf("the replies are %s, expected no tenant-2 and isShown = %t for rule-17", text, test.isShown)
			}
		})
	}
}

func TestIncidentWithAHiddenRuleListsItsTracesButConfirmsNoGuess(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	limited := server.withCaller("support", "tenant-1")
	trace, err := limited.createTrace(t.Context(), newRequest("vm-1", "10.0.1.5", "203.0.113.9"), "")
	requireNoError(t, err)
	_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, pathToPeer{"203.0.113.9", "10.0.2.9", "host-3", "vm-3/ens3", "host-3"}.buildUpdate())
	requireNoError(t, err)
	for keySource, expectedCount := range map[*testServer]int{limited: 1, server: 0} {
		incidents, err := keySource.traces.ListIncidents(t.Context(), connect.NewRequest(&pb.ListIncidentsRequest{}))
		requireNoError(t, err)
		key := incidents.Msg.GetIncidents()[0].GetKey()
		listed, err := limited.traces.ListTraces(t.Context(), connect.NewRequest(&pb.ListTracesRequest{IncidentKey: key}))
		requireNoError(t, err)
		if count := len(listed.Msg.GetTraces()); count != expectedCount {
			t.Errorf("the key %q lists %d traces, expected %d", key, count, expectedCount)
		}
	}
}

func TestTraceIsCancelledWhenItsNICOrAddressMovesToAnotherTenant(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		request      *pb.TraceRequest
		replacements []string
		// keepsOutbound is set if a trace from vm-1 must go on.
		keepsOutbound bool
	}{
		"public address": {newRequest("vm-1", "198.51.100.1", "203.0.113.7"), []string{"203.0.113.7", "", "203.0.113.9", "203.0.113.9 203.0.113.7"}, true},
		"routed address": {
			newRequest("vm-1", "2001:db8:1::1", "2001:db8::5"),
			[]string{" 2001:db8::5", "", "net-2,10.0.2.9", "net-2,10.0.2.9 2001:db8::5", "net-2,tenant-2", "net-2,tenant-2,,gateway-2"}, true,
		},
		"sending NIC":   {newRequest("vm-1", "10.0.1.5", "203.0.113.9"), []string{"host-1,net-1", "host-1,net-2"}, false},
		"receiving NIC": {newRequest("vm-1", "2001:db8:1::1", "2001:db8::5"), []string{"host-1,net-1", "host-1,net-2"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startWithInventory(t, controller.Config{})
			unaffected, err := server.createTrace(t.Context(), newRequest("vm-2", "10.0.3.9", "203.0.113.7"), "")
			requireNoError(t, err)
			outbound, err := server.createTrace(t.Context(), newRequest("vm-1", "10.0.1.5", "203.0.113.9"), "")
			requireNoError(t, err)
			moved, err := server.createTrace(t.Context(), test.request, "")
			requireNoError(t, err)
			requireNoError(t, server.importFile(t.Context(), strings.NewReader(strings.NewReplacer(test.replacements...).Replace(testInventory))))
			isCancelled := func(trace *pb.Trace) bool {
				running, err := server.store.ListRunningTraces(t.Context())
				requireNoError(t, err)
				return running[mark.Tag(trace.GetTag())].State.GetRequestedEnd() == pb.EndCause_cancel_requested
			}
			testrequire.WaitUntil(t, time.Minute, "the trace is cancelled", func() bool { return isCancelled(moved) })
			if isCancelled(unaffected) {
				t.Error("the trace of vm-2 is cancelled, expected it to run")
			}
			if test.keepsOutbound && isCancelled(outbound) {
				t.Error("the outbound trace of vm-1 is cancelled, expected it to run")
			}
		})
	}
}
