package controller_test

import (
	"fmt"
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
		for _, listed := range server.waitForActiveTrace(t, trace).Plan.GetDestinations() {
			actual += fmt.Sprintf("%s %s %s %s; ", listed.GetDirection(), listed.GetAddresses(), listed.GetPorts(), listed.GetSwitchIds())
		}
		if actual != expected {
			t.Errorf("the destinations of a flow to %s are %q, expected %q", destination, actual, expected)
		}
	}
}
