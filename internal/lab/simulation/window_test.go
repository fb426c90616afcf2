package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const twoHosts = " stage switch_ids=a\n stage switch_ids=b\n"

func runScript(t *testing.T, script string) (*pb.Verdict, time.Duration) {
	t.Helper()
	parsed, err := ReadScript(strings.NewReader(script))
	if err != nil {
		t.Fatal(err)
	}
	outcome := Run(parsed.Schedule)
	if len(outcome.Failures) > 0 {
		t.Errorf("failures = %v, expected none", outcome.Failures)
	}
	t.Log(outcome.History.Traces[0].Final.GetSummary())
	return outcome.History.Traces[0].Final.GetVerdict(), outcome.Result.Traces[0].VerdictDelay
}

// The times are virtual.
func TestHealthyTraceLastsForItsWindow(t *testing.T) {
	const (
		migration = "reroute time=21s\n stage switch_ids=c\n stage switch_ids=b\n"
		trace     = "trace tag=1 submit_time=1s packet_cap=300 marks_per_second=10 window=30s deadline=45s\n"
	)
	for name, script := range map[string]string{
		"a takeover after a migration": "settings seed=1 arm_ahead\nflow packets_per_second=2\n" + twoHosts + migration + trace +
			"node-fault kind=crash_collector node=collector-0 start=25s end=25.5s\n",
		"a restart of the drained host": "settings seed=1 arm_ahead\nflow packets_per_second=2\n" + twoHosts + migration + trace +
			"tracer-fault kind=restart_agent switches=a id=restart start=26s keeps_records\n",
		"a reboot of the first hop": "settings seed=1 arm_ahead\nflow packets_per_second=50\n" + twoHosts + trace +
			"tracer-fault kind=restart_agent switches=a id=reboot start=5s\n",
		"discovery after an idle time": "settings seed=1\nflow packets_per_second=0.05\n" + twoHosts + strings.Replace(trace, "45s", "40s", 1),
	} {
		t.Run(name, func(t *testing.T) {
			if result, delay := runScript(t, script); result.GetOutcome() != pb.Outcome_no_loss || delay < 28*time.Second || delay > 34*time.Second {
				t.Errorf("outcome = %s after %s, expected no_loss after 28s to 34s", result.GetOutcome(), delay)
			}
		})
	}
}

func TestBothDirectionsLastForTheWindowAfterAReboot(t *testing.T) {
	for _, switchIDs := range []string{"a", "b", "a,b"} {
		for _, rebootSecond := range []int{4, 14, 20} {
			t.Run(fmt.Sprintf("%s at %d s", switchIDs, rebootSecond), func(t *testing.T) {
				result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=50 reply\n"+twoHosts+
					"trace tag=1 submit_time=1s packet_cap=300 marks_per_second=2.5 window=60s deadline=90s trace_replies\n"+
					fmt.Sprintf("tracer-fault kind=restart_agent switches=%s id=reboot start=%ds\n", switchIDs, rebootSecond))
				if result.GetOutcome() != pb.Outcome_no_loss || len(result.GetDirections()) != 2 {
					t.Fatalf("outcome = %s with %d directions, expected no_loss with 2", result.GetOutcome(), len(result.GetDirections()))
				}
				for _, direction := range result.GetDirections() {
					if end := direction.GetSamplePeriod().GetEnd().AsDuration(); end < 57*time.Second {
						t.Errorf("the %s sample ended after %s, expected at least 57s", direction.GetDirection(), end)
					}
				}
			})
		}
	}
}

func TestSampleOverBackendsHasNoPauseAfterAReboot(t *testing.T) {
	result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=100 reply source_port_count=64\n"+
		" stage switch_ids=a\n stage switch_ids=lb\n stage switch_ids=b1,b2,b3,b4\n"+
		"trace tag=1 submit_time=1s packet_cap=300 marks_per_second=3.75 window=40s deadline=90s trace_replies\n"+
		"tracer-fault kind=restart_agent switches=a id=reboot start=5s\nnetwork-fault kind=drop switch_id=lb id=outage start=33s end=38s\n")
	if result.GetOutcome() != pb.Outcome_dropped {
		t.Errorf("outcome = %s, expected dropped", result.GetOutcome())
	}
}

func TestNICIsFollowedFromADeadHost(t *testing.T) {
	result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=50\n"+twoHosts+"reroute time=6s\n stage switch_ids=c deny_rule=7\n stage switch_ids=b\n"+
		"trace tag=1 submit_time=1s packet_cap=300 marks_per_second=10 window=30s\ntracer-fault kind=stop_switch switches=a id=crash start=4s\n")
	if result.GetOutcome() != pb.Outcome_denied {
		t.Errorf("outcome = %s, expected denied at the new host", result.GetOutcome())
	}
}

func TestRepliesLeaveAThirdOfTheCap(t *testing.T) {
	result, _ := runScript(t, "settings seed=1 arm_ahead\nflow from_outside packets_per_second=50 reply filter_min_size=1000\n"+
		" size minimum=100 maximum=100 weight=9\n size minimum=1200 maximum=1200 weight=1\n stage switch_ids=g1,g2\n stage switch_ids=b\n"+defaultTraceLine)
	if markedCount := result.GetDirections()[0].GetMarkedCount(); result.GetOutcome() != pb.Outcome_no_loss || markedCount < 100 {
		t.Errorf("outcome = %s with %d forward marks, expected no_loss with at least 100", result.GetOutcome(), markedCount)
	}
}
