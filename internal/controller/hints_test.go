package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const groupedNICRows = "kind,vm,name,switch_id,network_id,addresses\nnic,client,eth0,host-1,grouped,10.0.0.1\n"

func formatGroups(groups []*pb.FailoverGroup) string {
	var texts []string
	for _, group := range groups {
		texts = append(texts, strings.Join(group.GetSwitchIds(), " "))
	}
	return strings.Join(texts, "; ")
}

func TestPlanHasTheDeclaredFailoverGroups(t *testing.T) {
	t.Parallel()
	server := startWithAddedEntries(t, `kind,id,agent_address,failover_group
switch,exclusive,192.0.2.7:7400,alone
switch,active,192.0.2.8:7400,pair
switch,unlisted-standby,192.0.2.9:7400,pair
switch,nat,192.0.2.10:7400,edge
switch,edge-gateway,192.0.2.11:7400,edge
switch,undeclared,192.0.2.12:7400,
kind,id,tenant,router_ids,gateway_ids
network,grouped,tenant-1,exclusive active nat undeclared router-1,edge-gateway gateway-1
`+groupedNICRows)
	checkPlan := func(expectedGroups string) {
		t.Helper()
		trace, err := server.createTrace(t.Context(), newRequest("client", "10.0.0.1", "198.51.100.1"), "")
		requireNoError(t, err)
		plan := server.waitForActiveTrace(t, trace).GetPlan()
		if groups := formatGroups(plan.GetFailoverGroups()); groups != expectedGroups {
			t.Errorf("failover_groups = %q, expected %q", groups, expectedGroups)
		}
		if groups, expected := formatGroups(plan.GetExitGroups()), "active exclusive nat router-1 undeclared; edge-gateway gateway-1"; groups != expected {
			t.Errorf("exit_groups = %q, expected %q", groups, expected)
		}
		if !slices.Contains(plan.GetHintSwitchIds(), "unlisted-standby") {
			t.Errorf("hint_switch_ids = %v, expected unlisted-standby among them", plan.GetHintSwitchIds())
		}
	}
	checkPlan("router-1 undeclared; edge-gateway nat; active unlisted-standby")
	added := &pb.InventoryEntries{Switches: []*pb.Switch{{Id: "added", AgentAddress: "192.0.2.13:7400", FailoverGroup: "alone"}}}
	_, err := server.inventory.UpdateInventory(t.Context(), connect.NewRequest(&pb.UpdateInventoryRequest{Put: added}))
	requireNoError(t, err)
	checkPlan("router-1 undeclared; added exclusive; edge-gateway nat; active unlisted-standby")
}

// startWithGroups returns a server whose network lists the first member of each of groupCount groups.
func startWithGroups(t *testing.T, groupCount, groupSize int) *testServer {
	rows, routerIDs := "kind,id,agent_address,failover_group\n", ""
	for groupIndex := range groupCount {
		routerIDs += fmt.Sprintf(" member-%d-0", groupIndex)
		for memberIndex := range groupSize {
			rows += fmt.Sprintf("switch,member-%d-%d,192.0.2.%d:%d,group-%[1]d\n", groupIndex, memberIndex, groupIndex+1, 8000+memberIndex)
		}
	}
	return startWithAddedEntries(t, rows+"kind,id,tenant,router_ids\nnetwork,grouped,tenant-1,"+routerIDs+"\n"+groupedNICRows)
}

func TestFailoverGroupsBeyondTheMaskAreMerged(t *testing.T) {
	t.Parallel()
	const groupCount = 70
	server := startWithGroups(t, groupCount, 2)
	trace, err := server.createTrace(t.Context(), newRequest("client", "10.0.0.1", "198.51.100.1"), "")
	requireNoError(t, err)
	groups := server.waitForActiveTrace(t, trace).GetPlan().GetFailoverGroups()
	if len(groups) != 32 {
		t.Errorf("the plan has %d failover groups, expected 32", len(groups))
	}
	for index := range groupCount {
		if !slices.ContainsFunc(groups, func(group *pb.FailoverGroup) bool {
			_, hasActive := slices.BinarySearch(group.GetSwitchIds(), fmt.Sprintf("member-%d-0", index))
			_, hasStandby := slices.BinarySearch(group.GetSwitchIds(), fmt.Sprintf("member-%d-1", index))
			return hasActive && hasStandby
		}) {
			t.Errorf("failover_groups = %q, expected one with both members of group-%d", formatGroups(groups), index)
		}
	}
}

func TestOversizedFailoverGroupIsRefused(t *testing.T) {
	t.Parallel()
	_, err := startWithGroups(t, 1, 1025).createTrace(t.Context(), newRequest("client", "10.0.0.1", "198.51.100.1"), "")
	if connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), `failover_group "group-0" has 1025 switches`) {
		t.Errorf("error = %v, expected failed_precondition with the group and its size", err)
	}
}

func TestRefusedReplyIsAnsweredWithItsRequest(t *testing.T) {
	t.Parallel()
	server, reply := startWithInventory(t, controller.Config{}), newRequest("vm-3", "172.16.0.1", "10.0.2.9")
	reply.Flow.SourcePort, reply.Flow.DestinationPort = new(uint32(443)), new(uint32(51514))
	if _, err := server.createTrace(t.Context(), reply, ""); err == nil || !strings.Contains(err.Error(), `"tcp 10.0.2.9:51514 -> 172.16.0.1:443"`) {
		t.Errorf("error = %v, expected one with the flow of the request", err)
	}
}
