package controller_test

import (
	"net/http"
	"testing"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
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
		plan := server.waitForActiveTrace(t, created).Plan
		if stored.GetRequest().GetIsBatch() != test.isBatchExpected || plan.GetIsBatch() != test.isBatchExpected {
			t.Errorf("%+v: is_batch is %t in the request and %t in the plan", test, stored.GetRequest().GetIsBatch(), plan.GetIsBatch())
		}
		if requesttext.NewRerun(stored.GetRequest()).GetIsBatch() {
			t.Errorf("%+v: a rerun inherits the class batch", test)
		}
	}
}
