package controller_test

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestLimitedCallerSeesNoRuleOfAPeeredTenantOnItsSwitch(t *testing.T) {
	t.Parallel()
	server, request := startWithInventory(t, controller.Config{}), newRequest("vm-1", "10.0.1.5", "10.0.4.9")
	requireNoError(t, server.importFile(t.Context(), strings.NewReader(testInventory+"nic,vm-4,eth0,host-1,net-2,10.0.4.9\n")))
	limited := server.withCaller("support", "tenant-1")
	trace, err := limited.createTrace(t.Context(), request, "key")
	requireNoError(t, err)
	// A rule of vm-4 denies half of the packets, and host-1 delivers the others to it.
	update := pathToPeer{"10.0.4.9", "10.0.4.9", "host-1", "vm-4/eth0", "host-1"}.buildUpdate()
	forward := update.GetVerdict().GetDirections()[0]
	forward.Nodes = forward.GetNodes()[:1]
	forward.Nodes[0].ExitPort, forward.Nodes[0].DeliveredCount = "vm-4/eth0", 1
	_, _, _, err = server.store.UpdateTrace(t.Context(), mark.Tag(trace.GetTag()), 1, update)
	requireNoError(t, err)
	reply, err := limited.traces.GetTrace(t.Context(), connect.NewRequest(&pb.GetTraceRequest{Id: trace.GetId()}))
	requireNoError(t, err)
	expectedfailure.Run(t, "a limited caller sees the rule of a peered tenant's VM on the traced NIC's switch", func(t testing.TB) {
		if strings.Contains(prototext.Format(reply.Msg), "rule-17") {
			t.Error("the reply of GetTrace has rule-17, expected a hidden rule")
		}
	})
}

func TestControllersTogetherKeepTheAdmissionLimit(t *testing.T) {
	t.Parallel()
	limits := controller.DefaultLimits()
	limits.MaxRunningTracesPerTenant = 2
	first := startWithInventory(t, controller.Config{Limits: limits})
	second := startController(t, controller.Config{Limits: limits, Store: first.store, Archive: first.archive})
	_, err := second.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	// The second controller's watch of the store lags from here on.
	second.stop()
	_, err = first.createTrace(t.Context(), newValidRequest(), "")
	requireNoError(t, err)
	_, err = second.createTrace(t.Context(), newValidRequest(), "")
	expectedfailure.Run(t, "a controller that has not yet seen another's trace admits one beyond the limit", func(t testing.TB) {
		if err == nil {
			t.Error("a third trace was admitted, expected a refusal at 2")
		}
	})
}
