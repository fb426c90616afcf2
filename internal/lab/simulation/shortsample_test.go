package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestShortSampleIsConclusive(t *testing.T) {
	const seedCount = 10
	trace := strings.Replace(defaultTraceLine, "=300", "=20", 1)
	for name, test := range map[string]struct{ script, expectedWord string }{
		"duplicates": {routedHosts + trace + "network-fault kind=duplicate switch_id=r1 id=copies probability=0.3", "outcome=no_loss"},
		"reordering": {routedHosts + trace + "network-fault kind=delay switch_id=r1 id=slow delay=1.5s probability=0.3", "outcome=no_loss"},
		"a dead link of one branch": {
			"source_port_count=10 reply\n stage switch_ids=a\n stage switch_ids=r1,r2\n stage switch_ids=b\n" + trace + "network-fault kind=drop switch_id=r1 id=dead on_link",
			"outcome=dropped",
		},
	} {
		t.Run(name, func(t *testing.T) {
			script := "store_delay=40ms\nflow pattern=poisson packets_per_second=50 " + strings.Replace(test.script, " stage", "\n stage", 1)
			if matchCount := countVerdicts(t, script, test.expectedWord, seedCount); matchCount < seedCount {
				t.Errorf("%d of %d verdicts have %s, expected all", matchCount, seedCount, test.expectedWord)
			}
		})
	}
}

func TestDiscoveryLeavesMostOfASlowSample(t *testing.T) {
	outcome := runScriptText(t, "settings arm_ahead=false\nflow packets_per_second=40 source_port_count=8\n"+routedHosts+
		"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=4 window=10s deadline=22s\n")
	var discoveryCount uint32
	for _, grant := range outcome.History.Traces[0].Final.GetEvidence().GetGrants() {
		if grant.GetIsDiscovery() && !grant.GetIsProvisional() {
			discoveryCount += grant.GetPacketIds().GetCount()
		}
	}
	if discoveryCount > 10 {
		t.Errorf("%d IDs searched for the path, expected at most 10 of the 40 marks that the window allows", discoveryCount)
	}
}

func TestShortSamplesThatAreStillInconclusive(t *testing.T) {
	const seedCount = 10
	for description, script := range map[string]string{
		"a short sample of a flow that begins later waits for grants": "start=10s\n" + twoHosts,
		"a short sample over several backends waits for grants":       "\n stage switch_ids=host\n stage switch_ids=lb\n stage " + formatSwitchIDs("backend", 4) + "\n",
	} {
		matchCount := countVerdicts(t, "store_delay=40ms\nflow pattern=poisson packets_per_second=50 source_port_count=10 reply "+script+
			strings.Replace(defaultTraceLine, "=300", "=20", 1), "outcome=no_loss", seedCount)
		expectedfailure.Run(t, description, func(t testing.TB) {
			if matchCount < seedCount {
				t.Errorf("%d of %d verdicts are no_loss, expected all", matchCount, seedCount)
			}
		})
	}
}

func TestPauseOfDiscoveryIsNoPauseOfTheSample(t *testing.T) {
	result, _ := runScript(t, "settings seed=1 arming_delay.p50=1s arming_delay.p99=1s\nflow packets_per_second=20 source_port_count=16 end=17s\n"+routedHosts+
		"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=20s deadline=5m\n")
	if result.GetOutcome() != pb.Outcome_no_loss {
		t.Errorf("outcome = %s with the cause {%v}, expected no_loss", result.GetOutcome(), result.GetDirections()[0].GetCause())
	}
}

func TestPeriodOfRepliesBeginsBeforeARestartWithPerTraceArming(t *testing.T) {
	result, _ := runScript(t, "settings seed=1\nflow packets_per_second=20 source_port_count=8 reply\n"+twoHosts+defaultTraceLine+
		"tracer-fault kind=restart_agent switches=b id=restart start=12s keeps_records\n")
	replies := result.GetDirections()[1]
	if start := replies.GetSamplePeriod().GetStart().AsDuration(); start >= 3*time.Second {
		t.Errorf("the period of the replies starts after %s, expected a time before the restart after 4s", start)
	}
}
