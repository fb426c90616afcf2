package realnet

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/curiocloud/hoptrace/internal/lab/scenario"
)

func TestWaitForFaultsWaitsForTheTenantsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Network{}
		for _, name := range []string{"other", "own"} {
			n.tenants = append(n.tenants, &tenant{RealTenant: &scenario.RealTenant{Name: name}, faultsInjected: make(chan struct{})})
		}
		returned, noteReturn := context.WithCancel(t.Context())
		go func() {
			defer noteReturn()
			n.WaitForFaults(t.Context(), "own")
		}()
		for _, injected := range n.tenants {
			close(injected.faultsInjected)
			if synctest.Wait(); (returned.Err() != nil) != (injected.Name == "own") {
				t.Errorf("after the faults of %q, WaitForFaults has returned: %t", injected.Name, returned.Err() != nil)
			}
		}
	})
}
