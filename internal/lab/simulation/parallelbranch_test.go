package simulation

import (
	"fmt"
	"strings"
	"testing"
)

// runOnBranches traces a flow over r1 and r2, each of which may be the other's standby, and returns the broken promises.
func runOnBranches(t *testing.T, seed int, flowFields, faults string) []Failure {
	t.Helper()
	return runScriptText(t, fmt.Sprintf("settings seed=%d omits_failover_groups\nflow source_port_count=8 %s\n", seed, flowFields)+
		" stage switch_ids=a\n stage switch_ids=r1,r2\n stage switch_ids=b\n"+strings.Replace(forwardTraceLine, "\n", " hint_switch_ids=r1,r2\n", 1)+faults).Failures
}

func TestLinkIsNotNamedIfAParallelBranchGetsItsPacketsWithoutMarks(t *testing.T) {
	faults := formatLinkFault("takeover", "next_hop=r1 receiver=r2 start=12s") + formatLinkFault("strip_mark", "start=12s")
	for seed := 1; seed <= 8; seed++ {
		if failures := runOnBranches(t, seed, "packets_per_second=10 end=13s", faults); len(failures) > 0 {
			t.Errorf("seed %d: failures = %v, expected none", seed, failures)
		}
	}
}

func TestLossyLinkIsNamedBesideAParallelBranch(t *testing.T) {
	faults := formatLinkFault("drop", "next_hop=r1 probability=0.3") + expectationSeparator + "\ntrace-1 outcome=dropped forward_site=a>r1"
	for seed := 1; seed <= 8; seed++ {
		if failures := runOnBranches(t, seed, "packets_per_second=100", faults); len(failures) > 0 {
			t.Errorf("seed %d: failures = %v, expected none", seed, failures)
		}
	}
}
