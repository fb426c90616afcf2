package controller_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/controller"
)

func TestPlanHasThePortsOfBothDestinations(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	const reply = "reply [10.0.1.5 2001:db8::5] [vm-1/eth0] [host-1]"
	for destination, expected := range map[string]string{
		"10.0.2.9": reply + "; forward [10.0.2.9] [vm-2/eth0] [host-2]; ", "198.51.100.1": reply + "; ",
	} {
		trace, err := server.createTrace(t.Context(), newRequest("vm-1", "10.0.1.5", destination), "")
		requireNoError(t, err)
		actual := ""
		for _, listed := range server.waitForActiveTrace(t, trace).GetPlan().GetDestinations() {
			actual += fmt.Sprintf("%s %s %s %s; ", listed.GetDirection(), listed.GetAddresses(), listed.GetPorts(), listed.GetSwitchIds())
		}
		if actual != expected {
			t.Errorf("the destinations of a flow to %s are %q, expected %q", destination, actual, expected)
		}
	}
}

func TestPlanHasAGatewayOnlyIfItIsTheOnlyExit(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	for index, test := range []struct{ routersAndGateways, expected string }{
		{",gateway-1", "gateway-1"}, {"gateway-1,gateway-1", "gateway-1"}, {"router-1,gateway-1", ""}, {",gateway-1 gateway-2", ""}, {",", ""},
	} {
		requireNoError(t, server.importFile(t.Context(), strings.NewReader(strings.Replace(testInventory, "router-1,gateway-1 gateway-2", test.routersAndGateways, 1))))
		trace, err := server.createTrace(t.Context(), newRequest("vm-1", "10.0.1.5", fmt.Sprint("198.51.100.", index+1)), "")
		requireNoError(t, err)
		if actual := server.waitForActiveTrace(t, trace).GetPlan().GetSoleGatewayId(); actual != test.expected {
			t.Errorf("the sole gateway for %q is %q, expected %q", test.routersAndGateways, actual, test.expected)
		}
	}
}
