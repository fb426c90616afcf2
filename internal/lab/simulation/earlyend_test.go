package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The faults sweep the seconds in which the trace stops marking and waits for the proof of its last packets.
func TestMarkingResumesIfTheProofOfAnEarlyEndIsWithdrawn(t *testing.T) {
	const (
		script = "settings seed=1 arm_ahead\nflow packets_per_second=40 reply\n" + routedHosts +
			"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=10 window=1m deadline=2m trace_replies\n"
		takeover = "node-fault kind=crash_collector node=collector-0 start=START end=END\ntracer-fault kind=restart_agent id=restart start=START"
	)
	for name, faults := range map[string]string{
		"a dead link, a takeover and restarts":  "network-fault kind=drop switch_id=r1 id=loss on_link flows=1\n" + takeover + " keeps_records",
		"a lossy link, a takeover and restarts": "network-fault kind=drop switch_id=r1 id=loss on_link flows=1 probability=0.3\n" + takeover + " keeps_records",
		"a lossy link, a takeover and reboots":  "network-fault kind=drop switch_id=r1 id=loss on_link flows=1 probability=0.3\n" + takeover,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			resumedCount := 0
			for start := 14 * time.Second; start < 22*time.Second; start += 500 * time.Millisecond {
				outcome := runScriptText(t, script+strings.NewReplacer("START", fmt.Sprint(start), "END", fmt.Sprint(start+2*time.Second)).Replace(faults))
				final := outcome.History.Traces[0].Final
				if len(outcome.Failures) > 0 || final.GetVerdict().GetOutcome() != pb.Outcome_dropped {
					t.Errorf("faults at %s: failures = %v and summary = %q, expected none and a site", start, outcome.Failures, final.GetSummary())
				}
				forwardCount := 0
				for _, origin := range final.GetEvidence().GetOrigins() {
					forwardCount += countIf(origin.GetDirection() == pb.Direction_forward)
				}
				resumedCount += countIf(forwardCount > 1)
			}
			if resumedCount == 0 {
				t.Error("no trace resumed its marking, expected at least one")
			}
		})
	}
}

func TestEarlyEndClaimsOnlyThePeriodOfItsSample(t *testing.T) {
	final := runScriptText(t, "flow packets_per_second=50\n"+routedHosts+strings.Replace(forwardTraceLine, "=30 ", "=10 ", 1)+
		"network-fault kind=drop switch_id=b id=earlier probability=0.2\nnetwork-fault kind=drop switch_id=r1 id=later probability=0.5 start=25s").History.Traces[0].Final
	if end := final.GetVerdict().GetDirections()[0].GetSamplePeriod().GetEnd().AsDuration(); end == 0 || end > 17*time.Second ||
		!strings.Contains(final.GetSummary(), "ended early, after sampling from 00:00:00 to ") {
		t.Errorf("sample_period ends after %s and summary = %q, expected a stated end before the second loss begins after 17s", end, final.GetSummary())
	}
}

func TestWaitForLossOutlastsAnInterruptionOfItsSample(t *testing.T) {
	for _, interruption := range []string{
		"tracer-fault kind=restart_agent id=reboot switches=a start=20s",
		"tracer-fault kind=restart_agent id=reboot switches=b start=20s",
		"reroute time=20s inventory_delay=1s\n stage switch_ids=c\n stage switch_ids=r1\n stage switch_ids=b",
		"node-fault kind=crash_collector node=collector-0 start=20s end=23s",
	} {
		result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=20 reply\n"+routedHosts+interruption+
			"\ntrace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=3m deadline=4m trace_replies wait_for_loss\n"+
			"network-fault kind=drop switch_id=r1 id=loss flows=1 start=100s end=104s")
		if result.GetOutcome() != pb.Outcome_dropped {
			t.Errorf("after %q: outcome = %s, expected dropped", interruption, result.GetOutcome())
		}
	}
}

// The link recovers, and reboots and a takeover destroy every record of its loss.
func TestResumedTraceNeverGivesNoLoss(t *testing.T) {
	resumedCount := 0
	for start := 16 * time.Second; start < 22*time.Second; start += 500 * time.Millisecond {
		outcome := runScriptText(t, "flow packets_per_second=25\n"+routedHosts+"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=15 window=30s deadline=1m\n"+
			fmt.Sprintf("network-fault kind=drop switch_id=r1 id=loss on_link end=%[1]s\ntracer-fault kind=restart_agent id=reboot start=%[1]s\n"+
				"node-fault kind=crash_collector node=collector-0 start=%[1]s end=%[2]s", start, start+2*time.Second))
		final := outcome.History.Traces[0].Final
		hasResumed := len(final.GetEvidence().GetOrigins()) > 1
		if resumedCount += countIf(hasResumed); len(outcome.Failures) > 0 || (hasResumed && final.GetVerdict().GetOutcome() == pb.Outcome_no_loss) {
			t.Errorf("faults at %s: failures = %v and summary = %q, expected none and no all-clear", start, outcome.Failures, final.GetSummary())
		}
	}
	if resumedCount == 0 {
		t.Error("no trace resumed its marking, expected at least one")
	}
}
