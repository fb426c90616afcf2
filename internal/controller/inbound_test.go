package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/controller"
)

// routedInventory gives tenant-1 further networks. Two of them have 10.0.5.1, and one has the address of vm-1 too.
const routedInventory = testInventory + `kind,id,tenant,router_ids,gateway_ids
network,net-3,tenant-1
network,net-4,tenant-1
network,net-5,tenant-1
network,net-6,tenant-1,host-2,host-3
network,net-7,tenant-1,,gateway-2
kind,vm,name,switch_id,network_id,addresses,public_addresses,gateway_ids
nic,vm-4,eth0,host-3,net-3,10.0.4.1 10.0.5.1,203.0.113.4,host-3 gateway-1
nic,vm-5,eth0,host-2,net-4,10.0.5.1
nic,vm-6,eth0,host-2,net-5,10.0.6.1 10.0.1.5
nic,vm-7,eth0,host-1,net-6,10.0.7.1 2001:db8:7::1
nic,vm-8,eth0,host-2,net-7,10.0.8.1 2001:db8:8::1
`

func TestPlanWatchesWhereTheRequestedFlowCanEnter(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(routedInventory)))
	for _, test := range []struct{ name, vm, source, destination, expected string }{
		{"a source in another network of the tenant", "vm-1", "10.0.4.1", "10.0.1.5", "host-3 vm-4/eth0 10.0.1.5 ; "},
		{"a source in two such networks", "vm-1", "10.0.5.1", "10.0.1.5", "several networks"},
		{
			"a source whose own network has the destination", "vm-1", "10.0.6.1", "10.0.1.5",
			"gateway-1 external 203.0.113.7 ; gateway-1 external 10.0.1.5 ; gateway-2 external 203.0.113.7 ; gateway-2 external 10.0.1.5 ; ",
		},
		{"a source behind other gateways", "vm-8", "2001:db8:7::1", "2001:db8:8::1", "gateway-2 external 2001:db8:8::1 ; "},
		{"a source behind the same gateway", "vm-1", "10.0.8.1", "10.0.1.5", "host-2 vm-8/eth0 10.0.1.5 ; "},
		{"a source that its gateway translates", "vm-1", "10.0.7.1", "203.0.113.7", "host-1 vm-7/eth0 203.0.113.7 ; "},
		{"a NIC that is its own gateway", "vm-4", "198.51.100.1", "203.0.113.4", "gateway-1 external 203.0.113.4 ; host-3 external 203.0.113.4 vm-4/eth0; "},
	} {
		trace, err := server.createTrace(t.Context(), newRequest(test.vm, test.source, test.destination), "")
		if err != nil {
			if !strings.Contains(err.Error(), test.expected) {
				t.Errorf("%s: the request is refused with %v, expected %q", test.name, err, test.expected)
			}
			continue
		}
		actual := ""
		for _, origin := range server.waitForActiveTrace(t, trace).GetPlan().GetOrigins() {
			actual += fmt.Sprintf("%s %s %s %s; ", origin.GetSwitchId(), origin.GetPort(), origin.GetSelector().GetDestinationAddress(), origin.GetFollowedPort())
		}
		if actual != test.expected {
			t.Errorf("%s: the origins are %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestPlanHasADestinationInAnyNetworkOfTheTenant(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(routedInventory)))
	for address, expected := range map[string]string{
		"10.0.4.1": "[vm-4/eth0] [203.0.113.4] true", "203.0.113.9": "[vm-3/ens3] [203.0.113.9] false", "10.0.2.9": "[vm-2/eth0] [] false",
	} {
		trace, err := server.createTrace(t.Context(), newRequest("vm-1", "10.0.1.5", address), "")
		requireNoError(t, err)
		destinations := server.waitForActiveTrace(t, trace).GetPlan().GetDestinations()
		forward := destinations[len(destinations)-1]
		if actual := fmt.Sprint(forward.GetPorts(), forward.GetPublicAddresses(), forward.GetIsRouted()); actual != expected {
			t.Errorf("the destination of %s is %q, expected %q", address, actual, expected)
		}
	}
}

func TestPlanHasTheRoutersAndGatewaysOfARoutedDestination(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(routedInventory)))
	trace, err := server.createTrace(t.Context(), newRequest("vm-1", "10.0.1.5", "10.0.7.1"), "")
	requireNoError(t, err)
	if hintIDs := server.waitForActiveTrace(t, trace).GetPlan().GetHintSwitchIds(); !slices.Contains(hintIDs, "host-2") || !slices.Contains(hintIDs, "host-3") {
		t.Errorf("the hints are %v, expected host-2 and host-3 of net-6 among them", hintIDs)
	}
}

func TestGlobalAddressInAnotherNetworkIsPublicInThePlan(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	const sibling = "kind,vm,name,switch_id,network_id,addresses\nnic,vm-9,eth0,host-2,net-3,2001:db8:9::1\n"
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(routedInventory+sibling)))
	for _, vm := range []string{"vm-9", "vm-8"} {
		trace, err := server.createTrace(t.Context(), newRequest(vm, "2001:db8:9::1", "2001:db8:8::1"), "")
		requireNoError(t, err)
		destinations := server.waitForActiveTrace(t, trace).GetPlan().GetDestinations()
		if actual := destinations[len(destinations)-1].GetPublicAddresses(); !slices.Equal(actual, []string{"2001:db8:8::1"}) {
			t.Errorf("the trace of %s has the public addresses %v, expected 2001:db8:8::1", vm, actual)
		}
	}
}
