package controller_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func (s *testServer) withClass(name, class string) *testServer {
	return s.withHeader(http.Header{"Caller": {name}, "Class": {class}})
}

func TestClassIsStoredWithTheTrace(t *testing.T) {
	server := startWithInventory(t, controller.Config{Limits: controller.DefaultLimits()})
	for _, test := range []struct {
		class                          string
		requestsBatch, isBatchExpected bool
	}{{"interactive", false, false}, {"interactive", true, true}, {"batch", false, true}} {
		request := newValidRequest()
		request.IsBatch = test.requestsBatch
		created, err := server.withClass("caller", test.class).createTrace(t.Context(), request, "")
		requireNoError(t, err)
		stored, err := server.getTrace(t.Context(), created.GetId(), 0)
		requireNoError(t, err)
		plan := server.waitForActiveTrace(t, created).GetPlan()
		if stored.GetRequest().GetIsBatch() != test.isBatchExpected || plan.GetIsBatch() != test.isBatchExpected {
			t.Errorf("%+v: is_batch is %t in the request and %t in the plan", test, stored.GetRequest().GetIsBatch(), plan.GetIsBatch())
		}
		if requesttext.NewRerun(stored.GetRequest()).GetIsBatch() {
			t.Errorf("%+v: a rerun inherits the class batch", test)
		}
	}
}

func TestBatchFloodLeavesSlotsForLightTenantsAndEngineers(t *testing.T) {
	t.Parallel()
	limits := controller.DefaultLimits()
	limits.MaxRunningTraces = 40
	server := startWithInventory(t, controller.Config{Limits: limits})
	fill := func(class string, request *pb.TraceRequest) (admittedCount int) {
		for caller := server.withClass("shared", class); ; admittedCount++ {
			if _, err := caller.createTrace(t.Context(), request, ""); err != nil {
				requireError(t, err, connect.CodeResourceExhausted, "running traces")
				return admittedCount
			}
		}
	}
	heavyCount := fill("batch", newValidRequest())
	lightCount := fill("batch", newRequest("vm-3", "10.0.2.9", "10.0.1.5"))
	interactiveCount := fill("interactive", newValidRequest())
	if heavyCount != 26 || lightCount < 5 || interactiveCount < 4 {
		t.Errorf("admitted %d batch traces of the heavy tenant, %d of a light one and %d interactive ones; expected 26, 5 or more and 4 or more",
			heavyCount, lightCount, interactiveCount)
	}
}
