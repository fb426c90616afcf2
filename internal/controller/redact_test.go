package controller_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// pathToPeer is a flow of vm-1 that router-1 may translate. Half of its packets are denied at ruleSwitchID.
type pathToPeer struct{ requested, translated, switchID, port, ruleSwitchID string }

func (p pathToPeer) buildUpdate() *pb.TraceUpdate {
	sent, received := newRequest("", "10.0.1.5", p.requested).GetFlow(), newRequest("", "10.0.1.5", p.translated).GetFlow()
	drop := &pb.Drop{Reason: pb.DropReason_acl_deny, RuleId: "rule-17", RuleGroup: "group-17", RuleText: "text-17"}
	return &pb.TraceUpdate{
		Finished: true,
		Verdict: &pb.Verdict{Outcome: pb.Outcome_denied, Direction: pb.Direction_forward, Directions: []*pb.DirectionResult{{
			Direction: pb.Direction_forward, Outcome: pb.Outcome_denied, MarkedCount: 2, LostCount: 1, DeliveredCount: 1,
			LossSites: []*pb.LossSite{{Kind: pb.SiteKind_at_hop, SwitchId: p.ruleSwitchID, Drop: drop, PacketCount: 1}},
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
	peerValues, ruleValues := []string{"vm-3", "10.0.2.9"}, []string{"rule-17", "group-17", "text-17"}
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
		"own rule on the way to another":      {pathToPeer{"203.0.113.9", "10.0.2.9", "host-3", "vm-3/ens3", "host-1"}, true, false},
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
	for secret, update := range map[string]*pb.TraceUpdate{"rule-17": withRule, "vm-3": withoutPackets} {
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
