package simulation

import (
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// expectNoFailures runs script with seedCount seeds from firstSeed on.
func expectNoFailures(t *testing.T, script string, firstSeed, seedCount uint64) {
	t.Helper()
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		schedule := parseSchedule(t, script)
		schedule.Seed = seed
		if failures := Run(schedule).Failures; len(failures) > 0 {
			t.Fatalf("seed %d: failures = %v, expected none", seed, failures)
		}
	}
}

func TestLinkIsNotNamedIfAStandbyGetsOnlyDamagedMarks(t *testing.T) {
	expectNoFailures(t, "settings arm_ahead\nflow to_outside packets_per_second=10\n stage switch_ids=a\n stage switch_ids=g1 standby_id=g2\n"+forwardTraceLine+
		"network-fault kind=takeover switch_id=a id=move on_link flows=1 next_hop=g1 receiver=g2\n"+
		"network-fault kind=corrupt_mark switch_id=a id=damage on_link\n", 1, 10)
}

func TestLinkIsNotNamedIfAStandbyGetsNoMark(t *testing.T) {
	for _, faults := range []string{formatLinkFault("strip_mark", "START"), formatLinkFault("corrupt_mark", "START") + "tracer-fault kind=omit_capabilities id=old\n"} {
		for _, start := range []string{"start=0s", "start=12s"} {
			for _, flow := range []string{"packets_per_second=10", "packets_per_second=100 source_port_count=500"} {
				expectNoFailures(t, strings.ReplaceAll("settings arm_ahead\nflow to_outside "+flow+"\n stage switch_ids=a\n stage switch_ids=g1 standby_id=g2\n"+forwardTraceLine+
					formatLinkFault("takeover", "next_hop=g1 receiver=g2 START")+faults, "START", start), 1, 4)
			}
		}
	}
}

func TestDeadLinkToASwitchWithAStandbyIsNamed(t *testing.T) {
	script := "flow to_outside packets_per_second=10\n stage switch_ids=a\n stage switch_ids=g1 standby_id=g2\n" + forwardTraceLine +
		formatLinkFault("drop", "") + expectationSeparator + "\ntrace-1 outcome=dropped forward_site=a>g1"
	if failures := runScriptText(t, script).Failures; len(failures) > 0 {
		t.Errorf("failures = %v, expected none", failures)
	}
}

func TestTakeoverOfTheLastHopIsNoCountedLoss(t *testing.T) {
	expectNoFailures(t, `settings arm_ahead
flow to_outside packets_per_second=50
  stage switch_ids=a
  stage switch_ids=g1 standby_id=g2
trace tag=1 submit_time=8s packet_cap=300 marks_per_second=0.1 window=20s deadline=2m
node-fault kind=pause_collector node=collector-0 start=9s end=80s
network-fault kind=takeover switch_id=a id=move on_link next_hop=g1 receiver=g2 start=20s`, 1, 10)
}

func TestCountsMissNoPacketThatAStandbyReceived(t *testing.T) {
	expectNoFailures(t, `settings arm_ahead
flow packets_per_second=50
  stage switch_ids=a
  stage switch_ids=r1 standby_id=r2
  stage switch_ids=b
trace tag=1 submit_time=8s packet_cap=300 marks_per_second=0.1 window=20s deadline=2m
node-fault kind=pause_collector node=collector-0 start=9s end=80s
network-fault kind=takeover switch_id=a id=move on_link next_hop=r1 receiver=r2 start=20s`, 1, 10)
}

func TestReasonIsTrueIfAStandbyTakesOverDuringALinkOutage(t *testing.T) {
	expectNoFailures(t, `settings seed=726938 transit_bound=300ms link_delay=80us arming_delay.p50=300ms arming_delay.p99=2s
flow id=2 to_outside pattern=poisson packets_per_second=9
  stage switch_ids=s9
  stage switch_ids=s4 standby_id=standby-2-1
trace tag=72516883272780817 flow_id=2 submit_time=6.4s packet_cap=30 deadline=1m30s hint_switch_ids=s4
network-fault kind=takeover switch_id=s9 id=situation-2 on_link flows=2 next_hop=s4 receiver=standby-2-1 start=7.9s
network-fault kind=drop switch_id=s9 id=situation-3 on_link flows=2 end=9.8s`, 726938, 1000)
}

// Only the marks after the standby has begun to count can prove the loss, so a small sample must keep some for then.
func TestDeadLinkToASwitchWithAStandbyIsNamedInASmallSample(t *testing.T) {
	for _, sample := range []struct{ settings, packetCap string }{{"arm_ahead", "2"}, {"arming_delay.p50=300ms arming_delay.p99=2s", "5"}} {
		result, _ := runScript(t, "settings seed=1 "+sample.settings+"\nflow packets_per_second=50\n stage switch_ids=a\n stage switch_ids=r1 standby_id=r2\n stage switch_ids=b\n"+
			"trace tag=1 submit_time=8s packet_cap="+sample.packetCap+"\n"+formatLinkFault("drop", ""))
		if sites := result.GetDirections()[0].GetLossSites(); len(sites) != 1 || sites[0].GetSwitchId() != "r1" {
			t.Errorf("%+v: the sites are %v, expected the link to r1", sample, sites)
		}
	}
}

func TestDeadLinkToASwitchWithAStandbyIsNamedForAShortFlow(t *testing.T) {
	result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=50 start=12s end=12.9s\n stage switch_ids=a\n stage switch_ids=r1 standby_id=r2\n stage switch_ids=b\n"+
		"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=20s\n"+formatLinkFault("drop", ""))
	if sites := result.GetDirections()[0].GetLossSites(); len(sites) != 1 || sites[0].GetSwitchId() != "r1" {
		t.Errorf("the sites are %v and the reason is %s, expected the link to r1", sites, result.GetReason())
	}
}

func TestDeadLinkIsNamedForAShortFlowIfTheStandbyIsAnUnlikelyHint(t *testing.T) {
	const hints = "r1,b,h3,h4,h5,h6,h7,h8,h9,h10,h11,h12,h13,h14,h15,h16" // The standby follows them.
	result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=50 start=12s end=12.9s\n stage switch_ids=a\n stage switch_ids=r1 standby_id=r2\n stage switch_ids=b\n"+
		"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=20s hint_switch_ids="+hints+"\n"+formatLinkFault("drop", ""))
	if result.GetOutcome() != pb.Outcome_dropped {
		t.Errorf("outcome = %s with the reason %s, expected dropped", result.GetOutcome(), result.GetReason())
	}
}

func TestRepliesAtAStalledGatewayAreNotCalledAbsent(t *testing.T) {
	expectNoFailures(t, `settings transit_bound=300ms link_delay=46us store_delay=19.42ms
flow to_outside packets_per_second=300
  stage switch_ids=a
  stage switch_ids=r
  stage switch_ids=g1 standby_id=g2
trace tag=1 submit_time=6.5s packet_cap=12 marks_per_second=30 deadline=15s trace_replies
network-fault kind=takeover switch_id=r id=move on_link next_hop=g1 receiver=g2 start=6.9s
tracer-fault kind=stall_datapath switches=g1 id=stall start=6.8s`, 1, 30)
}

// The flow ends before any counter of the standby can start.
func TestLinkIsNotNamedIfAStandbyGetsTheLastPacketsWithoutMarks(t *testing.T) {
	for name, route := range map[string]string{
		"idle standby":     "settings arm_ahead\nflow to_outside packets_per_second=10 end=13s\n stage switch_ids=a\n stage switch_ids=g1 standby_id=g2\n" + forwardTraceLine,
		"per-trace arming": "flow to_outside packets_per_second=10 end=13s\n stage switch_ids=a\n stage switch_ids=g1 standby_id=g2\n" + forwardTraceLine,
		"standby on the path": "settings arm_ahead omits_failover_groups\nflow packets_per_second=10 end=13s\n stage switch_ids=a\n stage switch_ids=g1\n stage switch_ids=g2\n stage switch_ids=b\n" +
			strings.Replace(forwardTraceLine, "\n", " hint_switch_ids=g1,g2\n", 1),
	} {
		t.Run(name, func(t *testing.T) {
			expectNoFailures(t, route+formatLinkFault("takeover", "next_hop=g1 receiver=g2 start=12s")+formatLinkFault("strip_mark", "start=12s"), 1, 5)
		})
	}
}

func TestLossyLinkToASwitchWithAStandbyIsNamed(t *testing.T) {
	for _, fault := range []string{formatLinkFault("drop", "probability=0.3"), formatLinkFault("drop", "start=11s"), "network-fault id=full switch_id=r1 kind=exhaust_queue queue=receive probability=0.3\n"} {
		result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=50\n stage switch_ids=a\n stage switch_ids=r1 standby_id=r2\n stage switch_ids=b\n"+forwardTraceLine+fault)
		if sites := result.GetDirections()[0].GetLossSites(); len(sites) != 1 || sites[0].GetSwitchId() != "r1" {
			t.Errorf("the sites are %v and the reason is %s, expected the link to r1 for %s", sites, result.GetReason(), fault)
		}
	}
}

// The loss is over before a counter that it starts could be live.
func TestBriefLossOnALinkToASwitchWithAStandbyIsNamed(t *testing.T) {
	result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=50\n stage switch_ids=a\n stage switch_ids=r1 standby_id=r2\n stage switch_ids=b\n"+
		forwardTraceLine+formatLinkFault("drop", "start=10s end=10.25s"))
	if sites := result.GetDirections()[0].GetLossSites(); len(sites) != 1 || sites[0].GetSwitchId() != "r1" {
		t.Errorf("the sites are %v and the reason is %s, expected the link to r1", sites, result.GetReason())
	}
}
