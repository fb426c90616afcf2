package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const routedHosts = " stage switch_ids=a\n stage switch_ids=r1\n stage switch_ids=b\n"

func TestSampleBeginsAgainAfterAnInterruption(t *testing.T) {
	const migration = "reroute time=11s inventory_delay=1s\n stage switch_ids=c\n stage switch_ids=b\n"
	for name, test := range map[string]struct {
		script         string
		expectedReason pb.InconclusiveReason
		minStart       time.Duration
	}{
		"a migration": {"flow packets_per_second=50\n" + twoHosts + migration + defaultTraceLine, pb.InconclusiveReason_nic_not_found, 4 * time.Second},
		"a reroute to unarmed hops": {
			"settings arm_ahead=false\nflow packets_per_second=30\n" + routedHosts + "reroute time=12s\n stage switch_ids=a\n stage switch_ids=r2\n stage switch_ids=c\n" + forwardTraceLine,
			pb.InconclusiveReason_hop_not_armed, 4 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) {
			result, _ := runScript(t, "settings seed=1 arm_ahead\n"+test.script)
			forward := result.GetDirections()[0]
			if result.GetOutcome() != pb.Outcome_no_loss || forward.GetSampleRestart().GetReason() != test.expectedReason || forward.GetSamplePeriod().GetStart().AsDuration() < test.minStart {
				t.Errorf("outcome = %s with sample_restart {%v} and sample_period {%v}, expected no_loss after %s and from %s or later",
					result.GetOutcome(), forward.GetSampleRestart(), forward.GetSamplePeriod(), test.expectedReason, test.minStart)
			}
			loss := "network-fault kind=drop switch_id=a id=loss on_link start=9s end=9.5s\n"
			if result, _ = runScript(t, "settings seed=1 arm_ahead\n"+test.script+loss); result.GetOutcome() == pb.Outcome_no_loss {
				t.Error("outcome = no_loss although packets were lost before the interruption")
			}
		})
	}
}

func TestHealthyWildcardGivesNoLossAfterAnAgentOutage(t *testing.T) {
	for _, stages := range []string{routedHosts, " stage switch_ids=a\n stage switch_ids=r1,r2\n stage switch_ids=b\n"} {
		script := "settings seed=1 arm_ahead\nflow packets_per_second=60 source_port_count=40\n" + stages + forwardTraceLine +
			"tracer-fault kind=stop_agent switches=r1 id=outage start=10s end=21s\n"
		if result, _ := runScript(t, script+"network-fault kind=drop switch_id=a id=loss on_link start=9s end=9.5s\n"); result.GetOutcome() == pb.Outcome_no_loss {
			t.Error("outcome = no_loss although packets were lost before the outage")
		}
		result, _ := runScript(t, script)
		expectedfailure.Run(t, "the counts of a wildcard do not cover an agent outage", func(t testing.TB) {
			if result.GetOutcome() != pb.Outcome_no_loss {
				t.Errorf("outcome = %s, expected no_loss", result.GetOutcome())
			}
		})
	}
}

// No mark is in flight when the agent stops, and marking pauses until it is back.
func TestSampleBeginsAgainAfterAShortAgentOutage(t *testing.T) {
	const script = "settings seed=1 arm_ahead\nflow packets_per_second=5 source_port_count=4096\n" + routedHosts + forwardTraceLine
	const outage = "tracer-fault kind=stop_agent switches=r1 id=outage start=10.1s end=19s\n"
	result, _ := runScript(t, script+outage)
	if forward := result.GetDirections()[0]; result.GetOutcome() != pb.Outcome_no_loss || forward.GetSampleRestart().GetSwitchId() != "r1" ||
		forward.GetSamplePeriod().GetStart().AsDuration() < 11*time.Second {
		t.Errorf("outcome = %s with sample_restart {%v} and sample_period {%v}, expected no_loss after the outage of r1", result.GetOutcome(), forward.GetSampleRestart(), forward.GetSamplePeriod())
	}
	for name, faults := range map[string]string{
		"the switch stopped forwarding":    strings.Replace(outage, "stop_agent", "stop_switch", 1),
		"it dropped marks before it ended": outage + "network-fault kind=drop switch_id=r1 id=loss start=9.5s end=10.1s\ntracer-fault kind=hold_records switches=r1 id=hold start=9s end=19s\n",
	} {
		if result, _ := runScript(t, script+faults); result.GetOutcome() == pb.Outcome_no_loss {
			t.Errorf("outcome = no_loss although %s", name)
		}
	}
}

// Each connection has at most one mark, so no count covers the packets that the router drops.
func TestUncountedLossAtAHopWithoutARuleIsNotLeftOut(t *testing.T) {
	const shortConnections = "flow packets_per_second=30 source_port_count=4096\n" + routedHosts
	for name, script := range map[string]string{
		"a router that hangs and reboots": "settings seed=1 arm_ahead\n" + shortConnections + forwardTraceLine +
			"tracer-fault kind=hold_records switches=r1 id=hold start=9.9s end=12.1s\ntracer-fault kind=restart_agent switches=r1 id=reboot start=12s\n" +
			"network-fault kind=drop switch_id=r1 id=loss start=10s end=12s\n",
		"a reroute to an unarmed router": "settings seed=1 arm_ahead=false\n" + shortConnections +
			"reroute time=12s\n stage switch_ids=a\n stage switch_ids=r2\n stage switch_ids=b\n" + forwardTraceLine +
			"network-fault kind=drop switch_id=r2 id=loss start=12s end=12.02s\n",
	} {
		t.Run(name, func(t *testing.T) {
			if result, _ := runScript(t, script); result.GetOutcome() == pb.Outcome_no_loss {
				t.Error("outcome = no_loss although the router dropped marked packets")
			}
		})
	}
}

func TestCountedLossInAnAgentOutageIsNotLeftOut(t *testing.T) {
	result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=60 source_port_count=40\n"+routedHosts+forwardTraceLine+
		"tracer-fault kind=stop_agent switches=r1 id=outage start=10s end=21s\nnetwork-fault kind=drop switch_id=r1 id=loss start=15s end=15.2s\n")
	if result.GetOutcome() != pb.Outcome_inconclusive {
		t.Errorf("outcome = %s, expected inconclusive", result.GetOutcome())
	}
}

func TestEarlyRebootOfAnEndHopGivesNoLoss(t *testing.T) {
	for _, switchID := range []string{"a", "b"} {
		script := "\nflow packets_per_second=50 reply\n" + routedHosts + defaultTraceLine + "tracer-fault kind=restart_agent id=reboot start=9.6s switches=" + switchID
		for _, storeDelay := range []string{"store_delay=2ms", "store_delay=100ms"} {
			if matchCount := countVerdicts(t, storeDelay+script, "outcome=no_loss", 5); matchCount < 5 {
				t.Errorf("reboot of %s with %s: %d of 5 verdicts are no_loss, expected all", switchID, storeDelay, matchCount)
			}
		}
	}
}

func TestPeriodOfRepliesIncludesTheMarksBeforeARestart(t *testing.T) {
	result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=30 source_port_count=4 reply\n"+routedHosts+
		"trace tag=1 submit_time=8s window=8s deadline=5m packet_cap=300 marks_per_second=3 trace_replies\n"+
		"tracer-fault kind=restart_agent id=restart start=14s switches=b keeps_records\ntracer-fault kind=hold_records id=hold end=14.1s switches=b")
	if replies := result.GetDirections()[1]; replies.GetDiscoveryCount() > 0 || replies.GetSamplePeriod().GetStart().AsDuration() > 500*time.Millisecond {
		t.Errorf("sample_period = {%v} with discovery_count %d, expected a start at the first mark", replies.GetSamplePeriod(), replies.GetDiscoveryCount())
	}
}
