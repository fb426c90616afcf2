package simulation

import (
	"fmt"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The first restart loses the report that the window has ended. The second closes the connection while the trace waits for records.
func TestAgentThatRestartsAsTheTraceEndsIsNotCalledUnreachable(t *testing.T) {
	const script = "settings seed=1 arm_ahead\nflow packets_per_second=50\n stage switch_ids=a\n stage switch_ids=r\n stage switch_ids=b\n" +
		"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=2s deadline=5m\n" +
		"tracer-fault kind=hold_records id=hold start=8.5s end=11.2s\ntracer-fault kind=restart_agent id=first start=11.2s keeps_records\n" +
		"tracer-fault kind=stop_agent id=second keeps_records start=12.1s "
	for end, expectedReason := range map[string]pb.InconclusiveReason{
		"end=13.1s": pb.InconclusiveReason_hop_restarted, "": pb.InconclusiveReason_hop_unreachable,
	} {
		if result, _ := runScript(t, script+end+"\n"); result.GetReason() != expectedReason {
			t.Errorf("%q: reason = %s, expected %s", end, result.GetReason(), expectedReason)
		}
	}
}

// formatRestartScript returns a trace that begins at 100 s, over three links with the compact mark. That from slowSenderID takes 300 ms.
func formatRestartScript(packetCap int, slowSenderID, restart string) string {
	return fmt.Sprintf(`settings seed=1 arm_ahead
flow packets_per_second=20
 stage switch_ids=a link=vxlan
 stage switch_ids=b link=vxlan
 stage switch_ids=r link=vxlan
 stage switch_ids=c
trace tag=1 submit_time=100s packet_cap=%d marks_per_second=10 window=1m deadline=5m hint_switch_ids=c
trace tag=2 submit_time=5s packet_cap=10 marks_per_second=10 window=1m deadline=5m hint_switch_ids=c
network-fault id=slow kind=delay switch_id=%s on_link delay=300ms
tracer-fault id=restart switches=a %s
`, packetCap, slowSenderID, restart)
}

var restartsBeforeTheTrace = []string{
	"kind=restart_agent start=98s keeps_records", "kind=stop_agent start=20s end=98s", "kind=stop_switch start=20s end=98s",
	"kind=restart_agent start=98s keeps_records\ntracer-fault id=receiver switches=c kind=restart_agent start=99s keeps_records",
}

func TestRestartBeforeTheTraceIsTheReasonForDoubtfulArrivals(t *testing.T) {
	for _, restart := range restartsBeforeTheTrace {
		result, _ := runScript(t, formatRestartScript(20, "a", restart))
		if cause := result.GetDirections()[0].GetCause(); cause.GetReason() != pb.InconclusiveReason_hop_restarted || cause.GetSwitchId() != "a" {
			t.Errorf("%s: cause = %v, expected hop_restarted at a", restart, cause)
		}
	}
}

// The later hops have had no equal packet, so none can be on the links that they send on.
func TestRestartPutsNoArrivalOnALaterLinkInDoubt(t *testing.T) {
	for _, restart := range restartsBeforeTheTrace {
		for _, slowSenderID := range []string{"b", "r"} {
			result, _ := runScript(t, formatRestartScript(60, slowSenderID, restart))
			if deliveredCount := result.GetDirections()[0].GetDeliveredCount(); result.GetOutcome() != pb.Outcome_no_loss || deliveredCount != 60 {
				t.Errorf("%s, slow link from %s: outcome = %s with %d deliveries, expected no_loss with 60", restart, slowSenderID, result.GetOutcome(), deliveredCount)
			}
		}
	}
}

// Trace 2 marks packets before the restart of a, and the link from b delays them. Trace 1 marks their retransmissions, which that link drops.
func TestPacketFromBeforeARestartIsNotAttributedOnALaterLink(t *testing.T) {
	expectNoFailures(t, `settings arm_ahead
flow packets_per_second=10 start=9s end=10s
 stage switch_ids=a link=vxlan
 stage switch_ids=b link=vxlan
 stage switch_ids=c
trace tag=2 submit_time=5s packet_cap=10 marks_per_second=30 window=10s deadline=1m hint_switch_ids=b,c
trace tag=1 submit_time=10.5s packet_cap=20 marks_per_second=30 window=10s deadline=1m hint_switch_ids=b,c
network-fault id=retransmit kind=retransmit switch_id=a delay=3s
network-fault id=slow kind=delay switch_id=b on_link delay=3500ms end=11s
network-fault id=drop kind=drop switch_id=b on_link start=11s
tracer-fault id=restart switches=a kind=restart_agent start=10.2s keeps_records
`, 1, 5)
}

// A record gives a wait of 17 s only as one of up to 33 s, which reaches back to the restart.
func TestLongWaitAndNotAnEarlyRestartIsTheReasonForDoubtfulArrivals(t *testing.T) {
	script := formatRestartScript(20, "r", "kind=restart_agent start=90s keeps_records") + "tracer-fault id=stall switches=b kind=stall_datapath start=100s end=119s\n"
	result, _ := runScript(t, script)
	if cause := result.GetDirections()[0].GetCause(); cause.GetReason() != pb.InconclusiveReason_hop_stalled || cause.GetSwitchId() != "b" {
		t.Errorf("cause = %v, expected hop_stalled at b", cause)
	}
}

// Trace 2 uses the record memory, which shows the next agents that they have a predecessor.
func TestOutageJustAfterABootIsSampled(t *testing.T) {
	for _, switchIDs := range []string{"a", "b", "a,b"} {
		for _, directions := range []string{"", " trace_replies"} {
			script := "arming_delay.p50=1s arming_delay.p99=1s\nflow packets_per_second=20 reply\n stage switch_ids=a link=vxlan\n stage switch_ids=b link=vxlan\n stage switch_ids=c link=vxlan\n" +
				"trace tag=1 submit_time=100s packet_cap=60 marks_per_second=10 window=1m deadline=5m hint_switch_ids=b,c" + directions + "\n" +
				"flow id=2 packets_per_second=20\n stage switch_ids=a\n stage switch_ids=b\n stage switch_ids=c\ntrace tag=2 flow_id=2 submit_time=5s packet_cap=10\n" +
				"tracer-fault id=outage kind=stop_switch start=20s end=98s switches=" + switchIDs + "\n" +
				"network-fault id=drop kind=drop switch_id=c start=102s end=103s\n"
			if matchCount := countVerdicts(t, script, "forward_site=c", 2); matchCount < 2 {
				t.Errorf("boot of %s%s: %d of 2 verdicts name c, expected all", switchIDs, directions, matchCount)
			}
		}
	}
}

// The flow moves to a router whose rule is not live yet, and which forwards the packets of that time without their marks.
func TestSampleSurvivesAMoveToARouterThatHasJustBooted(t *testing.T) {
	const stages = " stage switch_ids=a link=vxlan\n stage switch_ids=%s link=vxlan\n stage switch_ids=r link=vxlan\n stage switch_ids=c\n"
	script := "arming_delay.p50=1500ms arming_delay.p99=1500ms\nflow packets_per_second=12\n" + fmt.Sprintf(stages, "standby") + "reroute time=100.2s\n" + fmt.Sprintf(stages, "b") +
		"trace tag=1 submit_time=97s packet_cap=60 marks_per_second=10 window=1m deadline=5m hint_switch_ids=standby,b,r,c\n" +
		"tracer-fault id=outage switches=b kind=stop_switch start=99s end=100s\n"
	if matchCount := countVerdicts(t, script, "outcome=no_loss", 5); matchCount < 5 {
		t.Errorf("%d of 5 verdicts are no_loss, expected all", matchCount)
	}
	if matchCount := countVerdicts(t, script+"network-fault id=drop kind=drop switch_id=b start=100.2s end=100.3s\n", "outcome=no_loss", 5); matchCount > 0 {
		t.Errorf("with a drop at the move, %d of 5 verdicts are no_loss, expected none", matchCount)
	}
}
