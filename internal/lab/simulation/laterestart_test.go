package simulation

import (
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

func TestRestartBeforeTheTraceIsTheReasonForDoubtfulArrivals(t *testing.T) {
	for _, restart := range []string{
		"kind=restart_agent start=95s keeps_records", "kind=stop_switch start=20s end=95s",
		"kind=restart_agent start=95s keeps_records\ntracer-fault id=receiver switches=c kind=restart_agent start=97s keeps_records",
	} {
		result, _ := runScript(t, `settings seed=1 arm_ahead
flow packets_per_second=20
 stage switch_ids=a link=vxlan
 stage switch_ids=b link=vxlan
 stage switch_ids=r link=vxlan
 stage switch_ids=c
trace tag=1 submit_time=100s packet_cap=60 marks_per_second=10 window=1m deadline=5m hint_switch_ids=c
trace tag=2 submit_time=5s packet_cap=10 marks_per_second=10 window=1m deadline=5m hint_switch_ids=c
network-fault id=slow kind=delay switch_id=r on_link delay=300ms
tracer-fault id=restart switches=a `+restart+"\n")
		if cause := result.GetDirections()[0].GetCause(); cause.GetReason() != pb.InconclusiveReason_hop_restarted || cause.GetSwitchId() != "a" {
			t.Errorf("%s: cause = %v, expected hop_restarted at a", restart, cause)
		}
	}
}
