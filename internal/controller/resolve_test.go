package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func startWithAddedEntries(t *testing.T, rows string) *testServer {
	server := startWithInventory(t, controller.Config{})
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory+rows)))
	return server
}

func TestInboundTraceNeedsAnAddressThatIdentifiesItsNetwork(t *testing.T) {
	t.Parallel()
	server := startWithAddedEntries(t, `kind,id,agent_address
switch,gateway-10,192.0.2.7:7400
kind,id,tenant,router_ids,gateway_ids
network,shared,tenant-3,,gateway-2
network,sibling,tenant-1,,gateway-1
network,apart,tenant-4,gateway-1,gateway-10
kind,vm,name,switch_id,network_id,addresses,public_addresses
nic,private-twin,eth0,host-1,net-1,10.1.0.1
nic,other-1,eth0,host-3,shared,10.1.0.1
nic,private-unique,eth0,host-1,net-1,10.1.0.2
nic,other-2,eth0,host-3,apart,10.1.0.2
nic,private-like-public,eth0,host-1,net-1,203.0.113.20
nic,other-3,eth0,host-3,shared,10.1.0.30,203.0.113.20 203.0.113.21
nic,public-twin,eth0,host-1,net-1,10.1.0.4,203.0.113.21
nic,public-of-tenant,eth0,host-1,net-1,10.1.0.1 10.1.0.5,203.0.113.22
nic,other-4,eth0,host-3,sibling,10.1.0.6,203.0.113.22
nic,sibling-twin,eth0,host-1,net-1,10.1.0.6
`)
	for vm, isRefused := range map[string]bool{
		"private-twin": true, "private-like-public": true, "public-twin": true, "sibling-twin": true, "private-unique": false, "public-of-tenant": false,
	} {
		nics, err := server.inventory.GetVM(t.Context(), connect.NewRequest(&pb.GetVMRequest{Vm: vm}))
		requireNoError(t, err)
		_, err = server.createTrace(t.Context(), newRequest(vm, "0.0.0.0/0", nics.Msg.GetNics()[0].GetAddresses()[0]), "")
		if isRefused {
			requireError(t, err, connect.CodeInvalidArgument, `cannot be attributed to network "net-1"`)
		} else if err != nil {
			t.Errorf("%s: %v", vm, err)
		}
	}
}

func TestProbeNeedsOneTuple(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	anyPort := newValidRequest()
	anyPort.Flow.DestinationPort = nil
	for _, request := range []*pb.TraceRequest{
		newRequest("vm-1", "10.0.1.5", "10.0.2.0/24"), newRequest("vm-1", "0.0.0.0/0", "10.0.2.9"), newRequest("vm-1", "0.0.0.0/0", "203.0.113.7"), anyPort,
	} {
		request.Probe = true
		_, err := server.createTrace(t.Context(), request, "")
		requireError(t, err, connect.CodeInvalidArgument, "with probe, expected")
	}
}

func TestEveryNICWithTheSourceAddressIsAFirstHop(t *testing.T) {
	t.Parallel()
	for _, nicCount := range []int{64, 65} {
		rows := ""
		for index := range nicCount {
			rows += fmt.Sprintf("nic,node-%d,eth0,host-3,net-1,10.9.9.9\n", index)
		}
		server := startWithAddedEntries(t, rows)
		trace, err := server.createTrace(t.Context(), newRequest("vm-1", "10.9.9.9", "10.0.1.5"), "")
		if nicCount > 64 {
			requireError(t, err, connect.CodeFailedPrecondition, "in 65 ways")
			continue
		}
		requireNoError(t, err)
		if count := len(server.waitForActiveTrace(t, trace).GetPlan().GetOrigins()); count != nicCount {
			t.Errorf("the plan has %d origins, expected %d", count, nicCount)
		}
	}
}

func TestPlanHasEveryRouterGatewayAndDestination(t *testing.T) {
	t.Parallel()
	var routerIDs, hostIDs []string
	switchRows, nicRows := "kind,id,agent_address\n", "kind,vm,name,switch_id,network_id,addresses\nnic,client,eth0,host-1,large,10.0.0.1\n"
	for index := range 20 {
		routerIDs, hostIDs = append(routerIDs, fmt.Sprintf("spare-%02d", index)), append(hostIDs, fmt.Sprintf("backend-%02d", index))
		switchRows += fmt.Sprintf("switch,%s,192.0.2.%d:7401\nswitch,%s,192.0.2.%[2]d:7402\n", routerIDs[index], index+1, hostIDs[index])
		nicRows += fmt.Sprintf("nic,server-%d,eth0,%s,large,10.0.0.2\n", index, hostIDs[index])
	}
	server := startWithAddedEntries(t,
		switchRows+"kind,id,tenant,router_ids,gateway_ids\nnetwork,large,tenant-1,"+strings.Join(routerIDs, " ")+",gateway-1 gateway-2\n"+nicRows)
	trace, err := server.createTrace(t.Context(), newRequest("client", "10.0.0.1", "10.0.0.2"), "")
	requireNoError(t, err)
	plan, expectedGroups := server.waitForActiveTrace(t, trace).GetPlan(), [][]string{hostIDs, routerIDs, {"gateway-1", "gateway-2"}}
	if !slices.EqualFunc(plan.GetFailoverGroups(), expectedGroups, func(group *pb.FailoverGroup, ids []string) bool { return slices.Equal(group.GetSwitchIds(), ids) }) {
		t.Errorf("failover_groups = %v, expected %v", plan.GetFailoverGroups(), expectedGroups)
	}
	if count := len(plan.GetHintSwitchIds()); count != 42 {
		t.Errorf("the plan has %d hints, expected 42", count)
	}
}

func TestNICThatAlsoListsTheSourceAddressCanBeTheReceiver(t *testing.T) {
	t.Parallel()
	server := startWithAddedEntries(t, "nic,active,eth0,host-1,net-1,10.5.0.1 10.5.0.100\nnic,standby,eth0,host-2,net-1,10.5.0.2 10.5.0.100\n")
	for _, test := range []struct {
		source, destination string
		isInbound           bool
	}{{"10.5.0.100", "10.5.0.2", true}, {"10.5.0.2", "10.5.0.100", false}} {
		if trace, err := server.createTrace(t.Context(), newRequest("standby", test.source, test.destination), ""); err != nil || trace.GetInbound() != test.isInbound {
			t.Errorf("%+v gives %v with the error %v", test, trace, err)
		}
	}
}

func TestReplySaysWhatWasLookedUpAndWhatWasRepeated(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	for _, isRepeated := range []bool{false, true} {
		request := &pb.CreateTraceRequest{Request: newRequest("", "0.0.0.0/0", "203.0.113.7"), IdempotencyKey: "key"}
		response, err := server.traces.CreateTrace(t.Context(), connect.NewRequest(request))
		requireNoError(t, err)
		if rerun := requesttext.NewRerun(response.Msg.GetTrace().GetRequest()); response.Msg.GetIsRepeated() != isRepeated || rerun.GetVm()+rerun.GetNic() != "" {
			t.Errorf("is_repeated is %t and the rerun is %v, expected %t and no vm or nic", response.Msg.GetIsRepeated(), rerun, isRepeated)
		}
	}
}

func TestRerunKeepsItsNICUnlessItsAddressChanges(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	for _, test := range []struct {
		first *pb.TraceRequest
		// Each flow is that of a rerun of the trace before it. The last must be at expectedPort.
		flows        [][2]string
		expectedPort string
	}{
		{newRequest("", "10.0.1.5", "203.0.113.9"), [][2]string{{"10.0.1.5", "203.0.113.9"}}, "vm-1/eth0"},
		{newRequest("", "10.0.1.5", "198.51.100.1"), [][2]string{{"10.0.1.5", "203.0.113.9"}}, "vm-1/eth0"},
		{newRequest("", "0.0.0.0/0", "203.0.113.7"), [][2]string{{"0.0.0.0/0", "203.0.113.7"}, {"203.0.113.9", "198.51.100.1"}}, "vm-3/ens3"},
		{newRequest("vm-2", "10.0.2.9", "10.0.1.5"), [][2]string{{"10.0.2.9", "10.0.1.5"}, {"0.0.0.0/0", "10.0.3.9"}}, "vm-2/eth1"},
		{newRequest("vm-2/eth0", "10.0.2.9", "10.0.1.5"), [][2]string{{"0.0.0.0/0", "10.0.3.9"}}, "vm-2/eth0"},
	} {
		trace, err := server.withCaller("portal", "tenant-1").createTrace(t.Context(), test.first, "")
		requireNoError(t, err)
		for _, addresses := range test.flows {
			rerun := requesttext.NewRerun(trace.GetRequest())
			rerun.Flow = newRequest("", addresses[0], addresses[1]).GetFlow()
			requesttext.KeepNIC(rerun, trace)
			trace, err = server.createTrace(t.Context(), rerun, "")
			requireNoError(t, err)
		}
		if port := trace.GetRequest().GetVm() + "/" + trace.GetRequest().GetNic(); port != test.expectedPort {
			t.Errorf("%v traces %s, expected %s", test, port, test.expectedPort)
		}
	}
}

func TestOriginOfProbesSaysWhetherItWasLookedUp(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	for vm, expected := range map[string]bool{"vm-1": false, "vm-2/eth0": true, "": true} {
		request := newRequest(vm, "10.0.1.5", "10.0.2.9")
		request.Probe, request.Tenant = true, "tenant-1"
		trace, err := server.createTrace(t.Context(), request, "")
		requireNoError(t, err)
		if origin := server.waitForActiveTrace(t, trace).GetPlan().GetOrigins()[0]; origin.GetIsLookedUp() != expected {
			t.Errorf("with vm %q the origin is {%v}, expected is_looked_up = %t", vm, origin, expected)
		}
	}
}
