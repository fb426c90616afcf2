package controller_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
)

func TestNICMayBeNamedInBothFields(t *testing.T) {
	t.Parallel()
	server, request := startWithInventory(t, controller.Config{}), newValidRequest()
	request.Vm, request.Nic = "vm-1/eth0", "eth0"
	trace, err := server.createTrace(t.Context(), request, "")
	if requireNoError(t, err); trace.GetRequest().GetVm() != "vm-1" {
		t.Errorf("vm = %q, expected vm-1", trace.GetRequest().GetVm())
	}
}

func TestWildcardSelectsNoNIC(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	trace, err := server.createTrace(t.Context(), newRequest("vm-2", "0.0.0.0/0", "10.0.3.9"), "")
	if requireNoError(t, err); trace.GetRequest().GetNic() != "eth1" {
		t.Errorf("nic = %q, expected eth1, which has the destination address", trace.GetRequest().GetNic())
	}
	_, err = server.createTrace(t.Context(), newRequest("vm-2", "0.0.0.0/0", "198.51.100.1"), "")
	requireError(t, err, connect.CodeInvalidArgument, "eth0, eth1")
}
