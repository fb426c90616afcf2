package simulation

import (
	"fmt"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func findLinkReason(t *testing.T, seed int, faults string) pb.InconclusiveReason {
	t.Helper()
	result, _ := runScript(t, fmt.Sprintf("settings seed=%d arm_ahead\nflow packets_per_second=50\n%s", seed, twoHosts)+
		"trace tag=1 submit_time=6s packet_cap=300 marks_per_second=30 window=30s\n"+faults)
	return result.GetReason()
}

func TestBriefDelayDoesNotHideLaterStripping(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 20; seed++ {
		for _, delay := range []string{"120ms", "400ms"} {
			startMilliseconds := 6100 + 70*seed
			faults := formatLinkFault("delay", fmt.Sprintf("delay=%s start=%dms end=%dms", delay, startMilliseconds, startMilliseconds+200)) + formatLinkFault("strip_mark", "start=7.6s")
			if reason := findLinkReason(t, seed, faults); reason != pb.InconclusiveReason_mark_lost {
				t.Errorf("seed %d: the reason is %s, expected mark_lost with\n%s", seed, reason, faults)
			}
		}
	}
}

func TestLinkThatFailsAfterJitterIsNotTakenForStripping(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 20; seed++ {
		for _, end := range []string{"", " end=9s"} {
			faults := formatLinkFault("delay", "jitter=990ms") + formatLinkFault("drop", "start=7.6s"+end)
			if reason := findLinkReason(t, seed, faults); reason == pb.InconclusiveReason_mark_lost {
				t.Errorf("seed %d: the reason is mark_lost with\n%s", seed, faults)
			}
		}
	}
}
