package controller_test

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestCreateTraceFindsTheNICByAnAddress(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	const overlappingNetwork = "kind,id,tenant\nnetwork,net-3,tenant-1\nkind,vm,name,switch_id,network_id,addresses\nnic,team/vm-4,eth0,host-3,net-3,10.0.3.9\n"
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory+overlappingNetwork)))
	for _, test := range []struct{ vm, tenant, network, source, destination, expectedPort, expectedError string }{
		{source: "0.0.0.0/0", destination: "203.0.113.7", expectedPort: "vm-1/eth0"},
		{source: "198.51.100.1", destination: "203.0.113.7", expectedPort: "vm-1/eth0"},
		{source: "203.0.113.9", destination: "203.0.113.7", expectedPort: "vm-3/ens3"},
		{tenant: "tenant-2", source: "10.0.2.9", destination: "10.0.1.5", expectedPort: "vm-3/ens3"},
		{tenant: "tenant-1", source: "10.0.2.9", destination: "10.0.1.5", expectedPort: "vm-2/eth0"},
		{network: "net-3", source: "10.0.3.9", destination: "10.0.1.5", expectedPort: "team/vm-4/eth0"},
		{vm: "vm-2/eth1", source: "10.0.3.9", destination: "10.0.2.9", expectedPort: "vm-2/eth1"},
		{vm: "team/vm-4", source: "10.0.3.9", destination: "10.0.2.9", expectedPort: "team/vm-4/eth0"},
		{tenant: "tenant-1", source: "10.0.3.9", destination: "10.0.1.5", expectedError: "team/vm-4/eth0 (network net-3, tenant tenant-1), vm-2/eth1 (network net-1"},
		{source: "10.0.1.5", destination: "10.0.2.9", expectedError: "a tenant or a network for a private address"},
		{tenant: "tenant-2", source: "10.0.1.5", destination: "203.0.113.7", expectedError: `10.0.1.5 or 203.0.113.7 with tenant "tenant-2"`},
		{source: "10.0.1.0/24", destination: "10.0.2.0/24", expectedError: "no single address"},
		{vm: "vm-1", tenant: "tenant-2", source: "10.0.1.5", destination: "10.0.2.9", expectedError: `belongs to tenant "tenant-1"`},
		{vm: "vm-1", network: "net-2", source: "10.0.1.5", destination: "10.0.2.9", expectedError: `is in network "net-1"`},
	} {
		request := newRequest(test.vm, test.source, test.destination)
		request.Tenant, request.Network = test.tenant, test.network
		trace, err := server.createTrace(t.Context(), request, "")
		if test.expectedError != "" {
			requireError(t, err, connect.CodeInvalidArgument, test.expectedError)
		} else if port := trace.GetRequest().GetVm() + "/" + trace.GetRequest().GetNic(); err != nil || port != test.expectedPort {
			t.Errorf("%+v: port = %s, error %v", test, port, err)
		}
	}
}

func TestTheFilterReachesEveryForwardOrigin(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	request := newRequest("vm-1", "198.51.100.1", "203.0.113.7")
	request.Filter, request.PacketCap = &pb.PacketFilter{TcpFlagMask: 0x12, TcpFlags: 0x02, MaxSize: 100}, 20
	trace, err := server.createTrace(t.Context(), request, "")
	requireNoError(t, err)
	origins := server.waitForActiveTrace(t, trace).GetPlan().GetOrigins()
	if len(origins) != 2 || slices.ContainsFunc(origins, func(origin *pb.Origin) bool { return !proto.Equal(origin.GetFilter(), request.GetFilter()) }) {
		t.Errorf("origins = %v, expected two with the filter", origins)
	}
	if actual, expected := trace.GetRequest().GetDefaultedFields(), []string{"marks_per_second", "window", "deadline", "nic", "directions"}; !slices.Equal(actual, expected) {
		t.Errorf("defaulted_fields = %q, expected %q", actual, expected)
	}
	for expectedText, modify := range map[string]func(*pb.TraceRequest){
		"filter: tcp_flags is 0x4": func(r *pb.TraceRequest) { r.Filter.TcpFlags = 4 },
		"protocol is udp":          func(r *pb.TraceRequest) { r.Flow.Protocol = "udp" },
		"filter is set with probe": func(r *pb.TraceRequest) { r.Probe = true },
	} {
		invalid := proto.CloneOf(request)
		modify(invalid)
		_, err := server.createTrace(t.Context(), invalid, "")
		requireError(t, err, connect.CodeInvalidArgument, expectedText)
	}
}

func TestRerunInANamedVMFollowsTheAddress(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	setAddresses := func(first, second []string) {
		requireNoError(t, server.store.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{
			{Vm: "vm-2", Name: "eth0", SwitchId: "host-2", NetworkId: "net-1", Addresses: []string{"10.0.2.9"}, PublicAddresses: first},
			{Vm: "vm-2", Name: "eth1", SwitchId: "host-2", NetworkId: "net-1", Addresses: []string{"10.0.3.9"}, PublicAddresses: second},
		}}, nil))
	}
	public := []string{"203.0.113.8"}
	for _, isInbound := range []bool{false, true} {
		request := newRequest("vm-2", public[0], "0.0.0.0/0")
		if isInbound {
			request = newRequest("vm-2", "0.0.0.0/0", public[0])
		}
		setAddresses(nil, public)
		earlier, err := server.createTrace(t.Context(), request, "")
		requireNoError(t, err)
		// An empty expectedNIC stands for a refusal.
		for expectedNIC, addresses := range map[string][2][]string{"eth0": {public, nil}, "eth1": {public, public}, "": {nil, nil}} {
			setAddresses(addresses[0], addresses[1])
			rerun := requesttext.NewRerun(earlier.GetRequest())
			requesttext.KeepNIC(rerun, earlier)
			trace, err := server.createTrace(t.Context(), rerun, "")
			if trace.GetRequest().GetNic() != expectedNIC || err == nil && trace.GetInbound() != isInbound {
				t.Errorf("with %v the rerun is {%v} and the error %v, expected nic %q and inbound = %t", addresses, trace, err, expectedNIC, isInbound)
			}
		}
	}
}

func TestRerunOfAWildcardKeepsItsNIC(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	earlier, err := server.createTrace(t.Context(), newRequest("vm-1", "0.0.0.0/0", "10.0.9.9"), "")
	requireNoError(t, err)
	for _, address := range []string{"10.0.3.9", "10.0.9.9"} {
		added := &pb.NIC{Vm: "vm-1", Name: "eth1", SwitchId: "host-1", NetworkId: "net-1", Addresses: []string{address}}
		requireNoError(t, server.store.UpdateInventory(t.Context(), &pb.InventoryEntries{Nics: []*pb.NIC{added}}, nil))
		rerun := requesttext.NewRerun(earlier.GetRequest())
		requesttext.KeepNIC(rerun, earlier)
		if earlier, err = server.createTrace(t.Context(), rerun, ""); earlier.GetRequest().GetNic() != "eth0" || earlier.GetInbound() {
			t.Fatalf("with %s at eth1 the rerun is {%v} and the error %v, expected an outbound trace of eth0", address, earlier, err)
		}
	}
}

func TestSecondRerunOfAWildcardLooksUpTheNICOfAnotherFlow(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	first, err := server.createTrace(t.Context(), newRequest("vm-1", "0.0.0.0/0", "10.0.9.9"), "")
	requireNoError(t, err)
	rerun := requesttext.NewRerun(first.GetRequest())
	requesttext.KeepNIC(rerun, first)
	second, err := server.createTrace(t.Context(), rerun, "")
	requireNoError(t, err)
	rerun = requesttext.NewRerun(second.GetRequest())
	rerun.Flow.SourceAddress = "10.0.3.9"
	requesttext.KeepNIC(rerun, second)
	expectedfailure.Run(t, "the rerun of a wildcard stores its NIC as named", func(t testing.TB) {
		if rerun.GetNic() != "" {
			t.Errorf("nic = %q for another source address, expected a new lookup", rerun.GetNic())
		}
	})
}
