package cli

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

const inventoryFile = "kind,id,agent_address,tenant,vm,name,switch_id,network_id,addresses\n" +
	"switch,host-1,127.0.0.1:7000\nnetwork,net-1,,acme\nnic,,,,vm-1,eth0,host-1,net-1,10.0.1.5\n"

// inventoryRecorder knows only vm-1/eth0, and records the changes that would be committed.
type inventoryRecorder struct {
	hoptracev1connect.UnimplementedInventoryServiceHandler
	importCount atomic.Int32
	update      atomic.Pointer[pb.UpdateInventoryRequest]
}

func newNIC(switchID string) *pb.NIC {
	return &pb.NIC{Vm: "vm-1", Name: "eth0", SwitchId: switchID, NetworkId: "net-1", Addresses: []string{"10.0.1.5"}}
}

func (r *inventoryRecorder) ImportInventory(_ context.Context, stream *connect.ClientStream[pb.ImportInventoryRequest]) (*connect.Response[pb.ImportInventoryResponse], error) {
	counts := &pb.ImportInventoryResponse{}
	for stream.Receive() {
		counts.SwitchCount += uint64(len(stream.Msg().GetEntries().GetSwitches()))
		counts.NicCount += uint64(len(stream.Msg().GetEntries().GetNics()))
	}
	if stream.Err() == nil {
		r.importCount.Add(1)
	}
	return connect.NewResponse(counts), stream.Err()
}

func (r *inventoryRecorder) UpdateInventory(_ context.Context, request *connect.Request[pb.UpdateInventoryRequest]) (*connect.Response[pb.UpdateInventoryResponse], error) {
	r.update.Store(request.Msg)
	return connect.NewResponse(&pb.UpdateInventoryResponse{}), nil
}

func (r *inventoryRecorder) GetVM(context.Context, *connect.Request[pb.GetVMRequest]) (*connect.Response[pb.GetVMResponse], error) {
	nic := newNIC("host-1")
	return connect.NewResponse(&pb.GetVMResponse{Tenant: "acme", TenantsByNetworkId: map[string]string{nic.GetNetworkId(): "acme"}, Nics: []*pb.NIC{nic}}), nil
}

func useInventory(t *testing.T) *inventoryRecorder {
	recorder, mux := &inventoryRecorder{}, http.NewServeMux()
	mux.Handle("/", apitest.NewService().NewHandler())
	mux.Handle(hoptracev1connect.NewInventoryServiceHandler(recorder))
	useServer(t, mux)
	return recorder
}

func TestImportWithABadLastRowCommitsNothing(t *testing.T) {
	var recorder *inventoryRecorder
	t.Run("import", func(t *testing.T) { // Its end waits for the server's handlers.
		recorder = useInventory(t)
		var file strings.Builder
		file.WriteString(inventoryFile)
		for index := range 20000 {
			fmt.Fprintf(&file, "nic,,,,other-%d,eth0,host-1,net-1,10.1.%d.%d\n", index, index/250, index%250+1)
		}
		runWithInput(t.Context(), file.String(), "inventory", "import", "-").assert(t, exitSuccess, "1 switch,", "20001 NICs")
		runWithInput(t.Context(), file.String()+"nic,,,,vm-2,eth0,host-1,net-1,10.0.1\n", "inventory", "import", "-").
			assert(t, exitInvalidInput, "line 20005", "nothing was imported")
	})
	if importCount := recorder.importCount.Load(); importCount != 1 {
		t.Errorf("import count = %d, expected 1", importCount)
	}
}

func TestInventoryUpdates(t *testing.T) {
	recorder := useInventory(t)
	run(t, "inventory", "get", "vm-1").assert(t, exitSuccess, "vm-1  eth0  acme    host-1  net-1    10.0.1.5   -")
	for command, expected := range map[string]*pb.UpdateInventoryRequest{
		"update nic vm-1 eth0 --switch host-9":                                        {Put: &pb.InventoryEntries{Nics: []*pb.NIC{newNIC("host-9")}}, ExpectedNics: []*pb.NIC{newNIC("host-1")}},
		"update switch s --agent-address h:1":                                         {Put: &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "s", AgentAddress: "h:1"}}}},
		"update switch s --agent-address h:1 --failover-group edge --zone z --rack r": {Put: &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "s", AgentAddress: "h:1", FailoverGroup: "edge", Zone: "z", Rack: "r"}}}},
		"update network n --tenant t --gateways g,g2":                                 {Put: &pb.InventoryEntries{Networks: []*pb.Network{{Id: "n", Tenant: "t", GatewayIds: []string{"g", "g2"}}}}},
		"remove nic vm-1 eth0":                                                        {Remove: &pb.InventoryEntries{Nics: []*pb.NIC{{Vm: "vm-1", Name: "eth0"}}}},
		"remove switch s":                                                             {Remove: &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "s"}}}},
	} {
		if run(t, strings.Fields("inventory "+command)...).assert(t, exitSuccess); !proto.Equal(recorder.update.Load(), expected) {
			t.Errorf("%s sent %v, expected %v", command, recorder.update.Load(), expected)
		}
	}
}
