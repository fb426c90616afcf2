package controller_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestVagueRequestsAndTheirReruns(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	limited := server.withCaller("support", "tenant-1")
	for _, test := range []struct{ vm, flow, expectedOrigins, expectedError string }{
		{"vm-1", "", "vm-1/eth0 any 10.0.1.5:* -> 0.0.0.0/0:*, vm-1/eth0 any [2001:db8::5]:* -> [::/0]:*", ""},
		{"vm-2/eth1", "", "vm-2/eth1 any 10.0.3.9:* -> 0.0.0.0/0:*", ""},
		{"vm-2", "", "", `has 2 NICs, and a trace covers one; expected one of these as nic: eth0, eth1`},
		{"vm-3", "", "", "not in the inventory"},
		{"", "203.0.113.7:443", "external any 0.0.0.0/0:* -> 203.0.113.7:443, external any 0.0.0.0/0:* -> 203.0.113.7:443", ""},
		{"", "203.0.113.9", "", "no NIC has the public address"},
		{"", "10.0.2.9:443", "vm-2/eth0 any 10.0.2.9:443 -> 0.0.0.0/0:*", ""},
		{"", "2001:db8::5", "vm-1/eth0 any [2001:db8::5]:* -> [::/0]:*", ""},
		{"vm-1", "udp 10.0.2.9:53", "vm-1/eth0 udp 0.0.0.0/0:* -> 10.0.2.9:53", ""},
		{"", "10.0.1.5 -> 10.0.2.9", "vm-1/eth0 any 10.0.1.5:* -> 10.0.2.9:*", ""},
	} {
		request, _, err := requesttext.Parse(map[string]string{"vm": test.vm, "flow": test.flow}, &pb.TraceRequest{})
		requireNoError(t, err)
		for range 2 {
			trace, err := limited.createTrace(t.Context(), request, "")
			if test.expectedError != "" {
				requireError(t, err, connect.CodeInvalidArgument, test.expectedError)
				break
			}
			requireNoError(t, err)
			var origins []string
			for _, origin := range server.waitForActiveTrace(t, trace).GetPlan().GetOrigins() {
				origins = append(origins, origin.GetPort()+" "+explain.FormatFlow(origin.GetSelector()))
			}
			if actual := strings.Join(origins, ", "); actual != test.expectedOrigins {
				t.Errorf("{%v} has the origins %s, expected %s", request, actual, test.expectedOrigins)
			}
			request = requesttext.NewRerun(trace.GetRequest())
			requesttext.KeepNIC(request, trace)
		}
	}
	_, err := server.createTrace(t.Context(), &pb.TraceRequest{Vm: "vm-1", Probe: true}, "")
	requireError(t, err, connect.CodeInvalidArgument, "expected a flow with one protocol")
}

func TestLostFlowsAreHiddenOnceTheNICIsAnotherTenants(t *testing.T) {
	t.Parallel()
	const peer = "198.51.100.77"
	server, request := startWithInventory(t, controller.Config{}), &pb.TraceRequest{Vm: "vm-1"}
	limited := server.withCaller("support", "tenant-1")
	trace, err := limited.createTrace(t.Context(), request, "key")
	requireNoError(t, err)
	update, lost := pathToPeer{"10.0.2.9", "10.0.2.9", "host-2", "vm-2/eth0", "host-2"}.buildUpdate(), newRequest("", "10.0.1.5", peer).GetFlow()
	update.Verdict.Directions[0].LostFlows, update.Evidence.MarkedFlows = []*pb.LostFlow{{Flow: lost, MarkedCount: 1, LostCount: 1}}, []*pb.MarkedFlow{{Flow: lost}}
	_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, update)
	requireNoError(t, err)
	for _, isOwn := range []bool{true, false} {
		reply, err := limited.traces.GetTrace(t.Context(), connect.NewRequest(&pb.GetTraceRequest{Id: trace.GetId(), IncludeEvidence: true}))
		requireNoError(t, err)
		if text := prototext.Format(reply.Msg); strings.Contains(text, peer) != isOwn || reply.Msg.GetTrace().GetIsRedacted() == isOwn {
			t.Errorf("with isOwn = %t, the limited caller gets %s", isOwn, text)
		}
		requireNoError(t, server.importFile(t.Context(), strings.NewReader(strings.Replace(testInventory, "vm-1,eth0,host-1,net-1", "vm-1,eth0,host-1,net-2", 1))))
	}
}

func TestSwitchTenantsFollowTheInventory(t *testing.T) {
	t.Parallel()
	server := startWithAddedEntries(t, "nic,vm-4,eth0,host-2,net-2,10.0.2.4\n")
	limited := server.withCaller("support", "tenant-2")
	expectTenants := func(caller *testServer, switchID, expected string) {
		t.Helper()
		response, err := caller.inventory.ListSwitchTenants(t.Context(), connect.NewRequest(&pb.ListSwitchTenantsRequest{SwitchId: switchID}))
		requireNoError(t, err)
		var names []string
		for _, tenant := range response.Msg.GetTenants() {
			names = append(append(names, tenant.GetTenant()), tenant.GetRoutedNetworkIds()...)
			for _, nic := range tenant.GetNics() {
				names = append(names, nic.GetVm()+"/"+nic.GetName())
			}
		}
		if actual := strings.Join(names, " "); actual != expected {
			t.Errorf("%s has %q, expected %q", switchID, actual, expected)
		}
	}
	expectTenants(server, "host-2", "tenant-1 vm-2/eth0 vm-2/eth1 tenant-2 vm-4/eth0")
	expectTenants(server, "gateway-2", "tenant-1 net-1")
	expectTenants(limited, "host-2", "tenant-2 vm-4/eth0")
	expectTenants(limited, "gateway-2", "")
	expectTenants(limited, "absent", "")
	_, err := server.inventory.ListSwitchTenants(t.Context(), connect.NewRequest(&pb.ListSwitchTenantsRequest{SwitchId: "absent"}))
	requireError(t, err, connect.CodeNotFound, "not in the inventory")

	moved := &pb.NIC{Vm: "vm-4", Name: "eth0", SwitchId: "host-1", NetworkId: "net-2", Addresses: []string{"10.0.2.4"}, GatewayIds: []string{"gateway-2"}}
	_, err = server.inventory.UpdateInventory(t.Context(), connect.NewRequest(&pb.UpdateInventoryRequest{Put: &pb.InventoryEntries{Nics: []*pb.NIC{moved}}}))
	requireNoError(t, err)
	expectTenants(limited, "host-2", "")
	expectTenants(limited, "host-1", "tenant-2 vm-4/eth0")
	expectTenants(limited, "gateway-2", "tenant-2 vm-4/eth0")
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory+"nic,vm-5,eth0,router-1,net-2,10.0.2.5\n")))
	expectTenants(server, "router-1", "tenant-1 net-1 tenant-2 vm-5/eth0")
}
