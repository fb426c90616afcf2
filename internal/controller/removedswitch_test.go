package controller_test

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestPlanOmitsRemovedSwitches(t *testing.T) {
	t.Parallel()
	server := startWithAddedEntries(t, `kind,id,agent_address
switch,router-2,192.0.2.7:7400
switch,removed-router,192.0.2.8:7400
switch,removed-gateway,192.0.2.9:7400
switch,removed-host,192.0.2.10:7400
kind,id,tenant,router_ids,gateway_ids
network,net-3,tenant-1,router-1 removed-router router-2,gateway-1 removed-gateway
kind,vm,name,switch_id,network_id,addresses
nic,client,eth0,host-1,net-3,10.0.0.1
nic,server-1,eth0,host-2,net-3,10.0.0.2
nic,server-2,eth0,removed-host,net-3,10.0.0.2
`)
	removed := &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "removed-router"}, {Id: "removed-gateway"}, {Id: "removed-host"}}}
	_, err := server.inventory.UpdateInventory(t.Context(), connect.NewRequest(&pb.UpdateInventoryRequest{Remove: removed}))
	requireNoError(t, err)
	for _, destination := range []string{"10.0.0.2", "198.51.100.1"} {
		trace, err := server.createTrace(t.Context(), newRequest("client", "10.0.0.1", destination), "")
		requireNoError(t, err)
		plan := server.waitForActiveTrace(t, trace).GetPlan()
		groups := plan.GetFailoverGroups()
		if strings.Contains(plan.String(), "removed-") || len(groups) != 1 || !slices.Equal(groups[0].GetSwitchIds(), []string{"router-1", "router-2"}) {
			t.Errorf("the plan for %s is %v, expected no removed switch, and one failover group of router-1 and router-2", destination, plan)
		}
	}
}
