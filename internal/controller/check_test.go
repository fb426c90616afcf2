package controller_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func (progressFunc) DescribeAgents(context.Context, *connect.Request[pb.DescribeAgentsRequest]) (*connect.Response[pb.DescribeAgentsResponse], error) {
	return nil, connect.NewError(connect.CodeUnimplemented, nil)
}

func TestCheckRefusesWhatTheCallerMayNotSee(t *testing.T) {
	t.Parallel()
	server := startWithInventory(t, controller.Config{})
	limited := server.withCaller("support", "tenant-1")
	for _, test := range []struct {
		server   *testServer
		request  *pb.CheckSwitchesRequest
		expected connect.Code
	}{
		{limited, &pb.CheckSwitchesRequest{}, connect.CodePermissionDenied},
		{limited, &pb.CheckSwitchesRequest{SwitchIds: []string{"host-1"}}, connect.CodePermissionDenied},
		{limited, &pb.CheckSwitchesRequest{Vm: "vm-3"}, connect.CodeNotFound},
		{server, &pb.CheckSwitchesRequest{SwitchIds: []string{"absent"}}, connect.CodeNotFound},
		{server, &pb.CheckSwitchesRequest{SwitchIds: []string{"host-1"}, Vm: "vm-1"}, connect.CodeInvalidArgument},
		// Without a collector nothing is known of the switches.
		{limited, &pb.CheckSwitchesRequest{Vm: "vm-1"}, connect.CodeUnavailable},
	} {
		if _, err := test.server.traces.CheckSwitches(t.Context(), connect.NewRequest(test.request)); connect.CodeOf(err) != test.expected {
			t.Errorf("{%v} gives %v, expected %s", test.request, err, test.expected)
		}
	}
}
