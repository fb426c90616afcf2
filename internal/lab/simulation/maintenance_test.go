package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// The forward sample of defaultTraceLine then runs from 9.5s to 15.3s, and its replies from 11s.
	maintenanceSettings = "settings seed=1 arm_ahead arming_delay.p50=1.5s arming_delay.p99=1.6s agent_delay=2ms\n"
	oneConnection       = "flow packets_per_second=50 reply\n"
	manyConnections     = "flow packets_per_second=100 reply source_port_count=20\n"
)

func formatRoute(link string, switchIDs ...string) (stages string) {
	for _, switchID := range switchIDs {
		stages += " stage switch_ids=" + switchID + " link=" + link + "\n"
	}
	return stages
}

// formatReroute returns a script in which flow moves from a, r and b to newSwitchIDs at changeTime.
func formatReroute(flow, link string, changeTime time.Duration, newSwitchIDs ...string) string {
	return maintenanceSettings + flow + formatRoute(link, "a", "r", "b") + fmt.Sprintf("reroute time=%s inventory_delay=1s\n", changeTime) +
		formatRoute(link, newSwitchIDs...) + defaultTraceLine
}

func forEachLink(t *testing.T, verify func(t *testing.T, link string)) {
	for _, link := range []string{"geneve", "vxlan"} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			verify(t, link)
		})
	}
}

func TestLosslessMigrationGivesNoLossAtAnyTime(t *testing.T) {
	forEachLink(t, func(t *testing.T, link string) {
		for _, flow := range []string{oneConnection, manyConnections} {
			for _, route := range [][]string{{"a2", "r", "b"}, {"a", "r", "b2"}} {
				for changeTime := 10500 * time.Millisecond; changeTime < 15*time.Second; changeTime += time.Second {
					if result, _ := runScript(t, formatReroute(flow, link, changeTime, route...)); result.GetOutcome() != pb.Outcome_no_loss {
						t.Errorf("outcome = %s for %q, which moves to %v at %s, expected no_loss", result.GetOutcome(), flow, route, changeTime)
					}
				}
			}
		}
	})
}

func TestSampleEndsWithALateMigration(t *testing.T) {
	const changeTime, submitTime = 14500 * time.Millisecond, 8 * time.Second
	for directionIndex, route := range [][]string{{"a2", "r", "b"}, {"a", "r", "b2"}} {
		oldSwitchID, newSwitchID := strings.TrimSuffix(route[2*directionIndex], "2"), route[2*directionIndex]
		script := formatReroute(oneConnection, "geneve", changeTime, route...)
		result, _ := runScript(t, script)
		direction := result.GetDirections()[directionIndex]
		if direction.GetSampleEnd().GetSwitchId() != oldSwitchID || direction.GetDiscoveryCount() == 0 ||
			direction.GetSamplePeriod().GetEnd().AsDuration() > changeTime-submitTime+100*time.Millisecond {
			t.Errorf("sample_end = {%v} with sample_period {%v} and discovery_count %d, expected an end when the NIC left %s, and later packets",
				direction.GetSampleEnd(), direction.GetSamplePeriod(), direction.GetDiscoveryCount(), oldSwitchID)
		}
		for name, fault := range map[string]string{
			"the new switch drops packets":           "network-fault kind=drop id=loss switch_id=" + newSwitchID + "\n",
			"the new switch stops":                   "tracer-fault kind=stop_switch id=stop start=15s end=400s switches=" + newSwitchID + "\n",
			"packets were lost before the migration": "network-fault kind=drop id=loss on_link start=12s end=12.5s switch_id=" + oldSwitchID + "\n",
		} {
			if result, _ := runScript(t, script+fault); result.GetDirections()[directionIndex].GetOutcome() == pb.Outcome_no_loss {
				t.Errorf("outcome = no_loss after a migration to %s, although %s", newSwitchID, name)
			}
		}
	}
}

// The direction whose sample ended before the reboot may be no_loss, which is true of its period. The trace must not be.
func TestRebootOfTheNewHostWithholdsNoLoss(t *testing.T) {
	for newSwitchID, route := range map[string][]string{"a2": {"a2", "r", "b"}, "b2": {"a", "r", "b2"}} {
		for _, period := range []string{"start=14s end=26s", "start=15s end=15.3s", "start=16s end=20s", "start=17s end=17.2s"} {
			script := formatReroute(oneConnection, "geneve", 14500*time.Millisecond, route...) + "tracer-fault kind=stop_switch id=reboot switches=" + newSwitchID + " " + period + "\n"
			if result, _ := runScript(t, script); result.GetOutcome() == pb.Outcome_no_loss {
				t.Errorf("outcome = no_loss after a migration to %s, which is down with %s", newSwitchID, period)
			}
		}
	}
}

func TestDrainedGatewayThatStopsDelaysNoVerdict(t *testing.T) {
	forEachLink(t, func(t *testing.T, link string) {
		// A NAT changes the packets, so only its own records connect its two compact links.
		script := strings.ReplaceAll(formatReroute("flow packets_per_second=50\n", link, 12*time.Second, "a", "r2", "b"), "switch_ids=r", "has_source_nat switch_ids=r")
		if result, delay := runScript(t, script+"tracer-fault kind=stop_switch id=stop switches=r start=13s end=400s\n"); result.GetOutcome() != pb.Outcome_no_loss || delay > 15*time.Second {
			t.Errorf("outcome = %s after %s, expected no_loss within 15s", result.GetOutcome(), delay)
		}
	})
}

func TestAgentUpgradeGivesNoLoss(t *testing.T) {
	forEachLink(t, func(t *testing.T, link string) {
		for name, test := range map[string]struct{ flow, fault string }{
			"a router, before the first reply": {oneConnection, "switches=r start=10.511s"},
			"a router of a wildcard":           {manyConnections, "switches=r start=11.511s"},
			"the first hop of a wildcard":      {manyConnections, "switches=a start=13.511s"},
			"the first hop of the replies":     {oneConnection, "switches=b start=13.511s"},
		} {
			script := "arming_delay.p50=1.5s arming_delay.p99=3s agent_delay=2ms\n" + test.flow + formatRoute(link, "a", "r", "b") + defaultTraceLine +
				"tracer-fault kind=restart_agent id=upgrade keeps_records " + test.fault + "\n"
			const seedCount = 4
			if matchCount := countVerdicts(t, script, "outcome=no_loss", seedCount); matchCount < seedCount {
				t.Errorf("upgrade of %s: %d of %d verdicts are no_loss, expected all", name, matchCount, seedCount)
			}
		}
	})
}
