package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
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

func TestDamagedMarksOfAnotherTraceDoNotEndDiscovery(t *testing.T) {
	const stages = " stage switch_ids=r1\n stage switch_ids=r2\n stage switch_ids=r3\n stage switch_ids=b\n"
	result, _ := runScript(t, "settings seed=1 link_delay=150ms arming_delay.p50=300ms arming_delay.p99=400ms\nflow packets_per_second=40 source_port_count=10\n stage switch_ids=a\n"+stages+
		"flow id=2 packets_per_second=40\n stage switch_ids=c\n stage switch_ids=d\n"+
		"trace tag=1 submit_time=8s packet_cap=30 marks_per_second=30 window=10s deadline=1m trace_replies hint_switch_ids=d\n"+
		"trace tag=2 flow_id=2 submit_time=5s packet_cap=300 marks_per_second=30 window=1m deadline=5m hint_switch_ids=d\n"+
		"network-fault kind=corrupt_mark switch_id=c id=damage on_link\n")
	if result.GetOutcome() != pb.Outcome_no_loss {
		t.Errorf("outcome = %s with the cause {%v}, expected no_loss", result.GetOutcome(), result.GetDirections()[0].GetCause())
	}
}

// 40% of the requests are lost, so the replies have IDs left that no marked request entitles them to use.
func TestRepliesThatCannotMarkEndWithTheForwardSample(t *testing.T) {
	for seed := 1; seed <= 10; seed++ {
		outcome := runScriptText(t, fmt.Sprintf("settings seed=%d\n", seed)+"flow pattern=poisson packets_per_second=40 source_port_count=8 reply\n"+routedHosts+
			"trace tag=1 submit_time=8s packet_cap=45 marks_per_second=4 window=20s deadline=1m trace_replies\n"+
			"network-fault kind=drop switch_id=r1 id=loss flows=1 probability=0.4\n")
		var closeTimes [2]time.Duration
		evidence := outcome.History.Traces[0].Final.GetEvidence()
		for index := range closeTimes {
			closeTimes[index] = time.Duration(fact.NewSet(evidence).GetSampling(index).Open.End.Earliest())
		}
		if delay := closeTimes[1] - closeTimes[0]; delay > 2*time.Second {
			t.Errorf("seed %d: the sampler of the replies closed %s after the forward one, expected at most 2s", seed, delay)
		}
	}
}

func TestSampleThatOutlastsItsRateLimitIsGrantedInRounds(t *testing.T) {
	for _, traffic := range []string{"packets_per_second=20", "pattern=burst packets_per_second=20 burst_size=40 start=8.05s"} {
		outcome := runScriptText(t, "flow "+traffic+"\n"+twoHosts+strings.Replace(defaultTraceLine, "=30 ", "=100 ", 1))
		for _, grant := range outcome.History.Traces[0].Final.GetEvidence().GetGrants() {
			if count := grant.GetPacketIds().GetCount(); count > 100 {
				t.Errorf("%s: a grant has %d IDs, expected at most a third of the cap, so that later replies get some", traffic, count)
			}
		}
	}
}
