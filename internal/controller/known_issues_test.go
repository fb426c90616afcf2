package controller_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
)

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
