package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// formatStandbyScript returns a flow from a through b, which has a standby, to c. The inventory knows that c has the destination.
func formatStandbyScript(flowOptions, standbyFault string) string {
	return "settings arm_ahead\nflow " + flowOptions + "\n stage switch_ids=a\n stage switch_ids=b standby_id=standby\n stage switch_ids=c\n" +
		strings.Replace(defaultTraceLine, "\n", " hint_switch_ids=c\n", 1) + "tracer-fault switches=standby id=dead kind=" + standbyFault + "\n"
}

var faultsOfTheLinkToB = []string{
	"kind=drop switch_id=a on_link probability=0.3", "kind=drop switch_id=a on_link", "kind=drop switch_id=a on_link start=10s",
}

// checkLinkIsNamed expects the link from a to receiverID, with either mark.
func checkLinkIsNamed(t *testing.T, script, receiverID string) {
	t.Helper()
	for seed := range 5 {
		for _, link := range []string{"geneve", "vxlan"} {
			seeded := strings.NewReplacer("settings", fmt.Sprint("settings seed=", seed), "switch_ids=a\n", "switch_ids=a link="+link+"\n").Replace(script)
			expectNoFailures(t, seeded, uint64(seed), 1)
			result, _ := runScript(t, seeded)
			sites := result.GetDirections()[0].GetLossSites()
			if result.GetOutcome() != pb.Outcome_dropped || len(sites) != 1 || sites[0].GetSwitchId() != receiverID || sites[0].GetPreviousSwitchId() != "a" {
				t.Errorf("outcome = %s with the sites %v, expected the link to %s for\n%s", result.GetOutcome(), sites, receiverID, seeded)
			}
		}
	}
}

func TestLinkIsNamedBesideAStandbyThatIsDown(t *testing.T) {
	for _, fault := range append(faultsOfTheLinkToB, "kind=exhaust_queue switch_id=b queue=receive probability=0.3") {
		checkLinkIsNamed(t, formatStandbyScript("packets_per_second=50", "stop_switch")+"network-fault id=link "+fault, "b")
	}
}

func TestLinkIsNamedToAStandbyThatHasTheAddressOfASwitchThatIsDown(t *testing.T) {
	script := strings.Replace(formatStandbyScript("packets_per_second=50", "stop_switch"), "switches=standby", "switches=b", 1) + standbyTakeover + "id=move\n"
	for _, fault := range faultsOfTheLinkToB {
		checkLinkIsNamed(t, script+"network-fault id=link "+fault, "standby")
	}
}

func TestLinkFromAnOffloadingSwitchIsNamedBesideAStandbyThatIsDown(t *testing.T) {
	for _, fault := range faultsOfTheLinkToB {
		checkLinkIsNamed(t, formatStandbyScript("packets_per_second=50", "stop_switch")+"tracer-fault kind=use_offload switches=a id=offload\nnetwork-fault id=link "+fault, "b")
	}
}

// The standby answers the echoes, so it may take the address at any time and drop the flow.
func TestLinkIsNotNamedBesideAStandbyThatRunsAndIsUnreachable(t *testing.T) {
	for _, standbyFault := range []string{"partition", "stop_agent"} {
		for _, fault := range faultsOfTheLinkToB {
			result, _ := runScript(t, formatStandbyScript("packets_per_second=50", standbyFault)+"network-fault id=link "+fault)
			if result.GetOutcome() != pb.Outcome_inconclusive {
				t.Errorf("%s, %s: outcome = %s, expected inconclusive", fault, standbyFault, result.GetOutcome())
			}
		}
	}
}

// The address stays with the switch that is down, or returns to it.
func TestLinkIsNotNamedIfTheSwitchThatIsDownHasTheAddress(t *testing.T) {
	for _, period := range []string{"", " start=10s", " end=10s"} {
		expectNoFailures(t, formatStandbyScript("packets_per_second=50", "stop_switch")+standbyTakeover+"id=move"+period+"\n", 1, 3)
	}
}

const standbyTakeover = "network-fault switch_id=a on_link kind=takeover next_hop=b receiver=standby "

// formatFlappingFaults moves the address of b to the standby and back moveCount times.
func formatFlappingFaults(moveCount int) (faults string) {
	for index := range moveCount {
		faults += fmt.Sprintf("%sid=move-%d start=%dms end=%dms\n", standbyTakeover, index, 9000+800*index, 9300+800*index)
	}
	return faults
}

// Without its agent, the standby forwards the packets without their marks, and into another network.
func TestLinkIsNotNamedIfASilentStandbyForwards(t *testing.T) {
	for _, flowOptions := range []string{"packets_per_second=50", "packets_per_second=5", "packets_per_second=50 source_port_count=100", "packets_per_second=50 to_outside"} {
		for _, standbyFault := range []string{"partition", "stop_agent"} {
			for _, faults := range []string{standbyTakeover + "id=move\n", standbyTakeover + "id=move start=10s\n", formatFlappingFaults(12)} {
				script := formatStandbyScript(flowOptions, standbyFault) + faults
				for _, failure := range Run(parseSchedule(t, script)).Failures {
					t.Errorf("failure = %v, expected none for\n%s", failure, script)
				}
			}
		}
	}
}

const silentTakeoverFaults = "tracer-fault kind=partition switches=standby id=dead\n" +
	"network-fault id=move switch_id=a on_link kind=takeover next_hop=b receiver=standby start=9s end=11s\n"

func TestBriefTakeoverByASilentStandbyNamesNoLink(t *testing.T) {
	expectNoFailures(t, "settings arm_ahead\nflow to_outside packets_per_second=50\n stage switch_ids=a\n stage switch_ids=b standby_id=standby\n"+
		forwardTraceLine+silentTakeoverFaults, 1, 5)
}

func TestBriefTakeoverByASilentRouterIsNoCountedLoss(t *testing.T) {
	expectNoFailures(t, "settings arm_ahead\nflow packets_per_second=50\n stage switch_ids=a\n stage switch_ids=b standby_id=standby\n stage switch_ids=c\n"+
		defaultTraceLine+silentTakeoverFaults, 1, 5)
}

func TestLinkIsNotNamedIfASilentStandbyDropsThePackets(t *testing.T) {
	script := formatStandbyScript("packets_per_second=50", "stop_agent")
	unlistedScript := strings.Replace(script, " stage switch_ids=c", " stage switch_ids=unlisted\n stage switch_ids=c", 1)
	const standbyDrop = "network-fault id=drop switch_id=standby kind=drop\n"
	for lossName, lossScript := range map[string]string{
		"at the standby":               script + standbyDrop,
		"at a partitioned standby":     formatStandbyScript("packets_per_second=50", "partition") + standbyDrop,
		"on the link after it":         script + "network-fault id=drop switch_id=standby kind=drop on_link\n",
		"denied by an unlisted router": strings.Replace(unlistedScript, "=unlisted", "=unlisted deny_rule=deny-443", 1),
	} {
		for takeoverName, faults := range map[string]string{
			"from the start": standbyTakeover + "id=move\n", "in mid-trace": standbyTakeover + "id=move start=10s\n",
			"for 6 s": standbyTakeover + "id=move start=9s end=15s\n", "3 times": formatFlappingFaults(3),
		} {
			t.Run(lossName+", "+takeoverName, func(t *testing.T) { expectNoFailures(t, lossScript+faults, 1, 2) })
		}
	}
}

func TestLinkIsNotNamedIfAFlappingSilentStandbyDropsThePackets(t *testing.T) {
	script := formatStandbyScript("packets_per_second=50", "partition") + formatFlappingFaults(24) + "network-fault id=drop switch_id=standby kind=drop\n"
	expectNoFailures(t, script, 1, 5)
}

func TestPacketsOfAFlappingSilentStandbyAreNotAmongTheLossesOfAnOverflow(t *testing.T) {
	script := formatStandbyScript("packets_per_second=50", "partition") + formatFlappingFaults(24) + "network-fault id=drop switch_id=standby kind=drop\n" +
		"network-fault id=overflow switch_id=b kind=exhaust_queue queue=receive probability=0.3\n"
	expectNoFailures(t, script, 1, 5)
}

func TestLinkToAGatewayIsNamedBesideAStandbyThatIsDown(t *testing.T) {
	checkLinkIsNamed(t, "settings arm_ahead\nflow to_outside packets_per_second=50\n stage switch_ids=a\n stage switch_ids=b standby_id=standby\n"+forwardTraceLine+
		formatLinkFault("drop", "")+"tracer-fault kind=stop_switch switches=standby id=dead\n", "b")
}

func TestLinkIsNotNamedIfASilentStandbyForwardsToAnUnlistedRouter(t *testing.T) {
	for _, unlistedStage := range []string{" stage switch_ids=unlisted\n", " stage switch_ids=unlisted has_source_nat\n"} {
		expectNoFailures(t, strings.Replace(formatStandbyScript("packets_per_second=50", "stop_agent"), " stage switch_ids=c", unlistedStage+" stage switch_ids=c", 1)+
			"network-fault id=move switch_id=a on_link kind=takeover next_hop=b receiver=standby\n", 1, 2)
	}
}

func TestLinkIsNotNamedIfASilentStandbyWouldNotForward(t *testing.T) {
	const takeover = "network-fault id=move switch_id=a on_link kind=takeover next_hop=b receiver=standby start=9s\n"
	t.Run("the receiver denies the flow", func(t *testing.T) {
		expectNoFailures(t, strings.Replace(formatStandbyScript("packets_per_second=50", "partition"), "standby_id=", "deny_rule=deny-443 standby_id=", 1)+takeover, 1, 2)
	})
	t.Run("a switch without its agent drops probes", func(t *testing.T) {
		expectNoFailures(t, strings.Replace(formatStandbyScript("pattern=idle", "stop_agent"), "trace_replies", "probe", 1)+takeover, 1, 2)
	})
}

func TestLinkIsNotNamedIfASilentStandbyChoosesAnotherBranch(t *testing.T) {
	expectNoFailures(t, strings.Replace(formatStandbyScript("packets_per_second=50", "stop_agent"), " stage switch_ids=c", " stage switch_ids=r1,r2,r3\n stage switch_ids=c", 1)+
		"network-fault id=move switch_id=a on_link kind=takeover next_hop=b receiver=standby start=10s\n", 1, 3)
}

func TestPacketsOfASilentStandbyAreNotMissingAtTheNextHop(t *testing.T) {
	expectNoFailures(t, `settings arm_ahead
flow protocol=udp packets_per_second=80 source_port_count=1000
 stage switch_ids=a
 stage switch_ids=b standby_id=standby
 stage switch_ids=healthy
 stage switch_ids=c
trace tag=1 submit_time=8s packet_cap=300 window=30s deadline=45s hint_switch_ids=healthy,c
tracer-fault switches=standby id=dead kind=partition
network-fault id=outage switch_id=a on_link kind=drop start=10s end=11.8s
network-fault id=m1 switch_id=a on_link kind=takeover next_hop=b receiver=standby start=15s end=16.5s
network-fault id=m2 switch_id=a on_link kind=takeover next_hop=b receiver=standby start=19s end=20.5s
network-fault id=m3 switch_id=a on_link kind=takeover next_hop=b receiver=standby start=23s end=24.5s`, 1, 6)
}

// The first marks precede the first echo, so only the later ones name the standby as their peer.
func TestCountsAreCompleteThroughAStandbyThatHasTheAddress(t *testing.T) {
	script := strings.Replace(formatStandbyScript("packets_per_second=50", "stop_switch"), "switches=standby", "switches=b", 1) + standbyTakeover + "id=move\n"
	result, _ := runScript(t, script)
	if counts := result.GetDirections()[0].GetFlowCounts(); result.GetOutcome() != pb.Outcome_no_loss || counts.GetCoverage() != pb.CountCoverage_counts_complete {
		t.Errorf("outcome = %s with the flow counts %v, expected no_loss and counts_complete", result.GetOutcome(), counts)
	}
}

func formatChangingStandbyScript(traceOptions, stopPeriod string) string {
	return `settings seed=3 arm_ahead arming_delay.p50=1.5s arming_delay.p99=3s record_delay.p50=200ms record_delay.p99=1s agent_delay=2ms
flow reply packets_per_second=40
 stage switch_ids=a link=vxlan
 stage switch_ids=b standby_id=standby link=vxlan
 stage switch_ids=c
network-fault id=link kind=drop switch_id=a on_link probability=0.3
trace tag=1 submit_time=100s window=1m deadline=5m hint_switch_ids=c ` + traceOptions + "\ntracer-fault switches=standby id=dead kind=stop_switch " + stopPeriod + "\n"
}

func TestLinkIsNamedBesideAStandbyThatStopsOrReturnsDuringTheSample(t *testing.T) {
	for _, stopPeriod := range []string{"start=102s", "start=104s", "end=108s", "end=110s"} {
		result, wait := runScript(t, formatChangingStandbyScript("packet_cap=300 marks_per_second=30 trace_replies", stopPeriod))
		if result.GetOutcome() != pb.Outcome_dropped || wait > 25*time.Second {
			t.Errorf("%s: outcome = %s after %s, expected dropped within 25 s", stopPeriod, result.GetOutcome(), wait)
		}
	}
}

func TestQueryToAStandbyThatHasStoppedDoesNotLastUntilTheDeadline(t *testing.T) {
	if _, wait := runScript(t, formatChangingStandbyScript("packet_cap=60 marks_per_second=10", "start=110s")); wait > 100*time.Second {
		t.Errorf("wait = %s, expected at most 100 s", wait)
	}
}

// The second trace makes b known to be down. The first marks seem to end there, until the first echo is answered.
func TestHealthyTraceDoesNotEndAtADownSwitchWhoseStandbyForwards(t *testing.T) {
	for seed := range 20 {
		result, _ := runScript(t, fmt.Sprint("settings seed=", seed)+` arm_ahead arming_delay.p50=1.5s arming_delay.p99=5s record_delay.p50=200ms record_delay.p99=2s agent_delay=30ms
flow reply packets_per_second=40
 stage switch_ids=a link=vxlan
 stage switch_ids=r link=vxlan
 stage switch_ids=b standby_id=standby link=vxlan
 stage switch_ids=d link=vxlan
 stage switch_ids=e link=vxlan
 stage switch_ids=c
trace tag=1 submit_time=100s packet_cap=300 marks_per_second=30 window=1m deadline=5m trace_replies hint_switch_ids=c
trace tag=2 submit_time=5s packet_cap=10 marks_per_second=30 window=1m deadline=5m hint_switch_ids=c
tracer-fault switches=b id=dead kind=stop_switch
network-fault switch_id=r on_link kind=takeover next_hop=b receiver=standby id=move
network-fault switch_id=d on_link kind=takeover next_hop=b receiver=standby id=move-replies
`)
		if result.GetOutcome() != pb.Outcome_no_loss {
			t.Errorf("seed %d: outcome = %s with the end cause %s, expected no_loss", seed, result.GetOutcome(), result.GetEndCause())
		}
	}
}
