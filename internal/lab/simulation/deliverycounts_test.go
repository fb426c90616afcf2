package simulation

import (
	"strings"
	"testing"
)

// An offload has no hop counters, as the Linux agent has none.
const offloadedSwitches = "tracer-fault kind=use_offload id=offload\n"

func TestLossOfUnmarkedConnectionsWithholdsNoLossOnAnOffload(t *testing.T) {
	const seedCount = 8
	// The 6 marks miss a loss of 15% in over a third of the traces.
	script := shortConnections + wildcardRoutes["router"] + "trace tag=1 submit_time=1s packet_cap=6 marks_per_second=1 window=30s deadline=2m\n" + offloadedSwitches
	if count := countNoLoss(t, script, seedCount); count != seedCount {
		t.Errorf("%d of %d healthy flows give no_loss, expected all", count, seedCount)
	}
	for _, site := range wildcardLossSites[:5] {
		if count := countNoLoss(t, script+"network-fault kind=drop id=loss probability=0.15 switch_id="+site+"\n", seedCount); count != 0 {
			t.Errorf("%d traces give no_loss for a loss at %s, expected none", count, site)
		}
	}
}

func TestWaitingTraceOfShortConnectionsIsConclusiveOnAnOffload(t *testing.T) {
	const seedCount = 3
	script := shortConnections + wildcardRoutes["router"] + strings.Replace(waitingTraceLine, "window=60s", "window=30s", 1) + offloadedSwitches
	if count := countNoLoss(t, script, seedCount); count != seedCount {
		t.Errorf("%d of %d healthy flows give no_loss, expected all", count, seedCount)
	}
	for _, site := range wildcardLossSites {
		if countNoLoss(t, script+"network-fault kind=drop id=loss start=15s end=15.5s switch_id="+site+"\n", 1) != 0 {
			t.Errorf("an outage of 500 ms at %s gives no_loss", site)
		}
	}
}
