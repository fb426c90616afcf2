package simulation

import (
	"fmt"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestOutageOfAnEndHopWithholdsNoLoss(t *testing.T) {
	for _, switchID := range []string{"a", "b"} {
		for _, records := range []string{"keeps_records", ""} {
			for directions, traceLine := range map[string]string{"forward": forwardTraceLine, "both": defaultTraceLine} {
				t.Run(fmt.Sprintf("%s/%s/%s", switchID, directions, records), func(t *testing.T) {
					script := "settings seed=1 arm_ahead\nflow packets_per_second=50 reply\n" + routedHosts + traceLine +
						"tracer-fault id=outage start=9.5s end=13s switches=" + switchID + " " + records
					if result, _ := runScript(t, script+" kind=stop_switch"); result.GetReason() != pb.InconclusiveReason_hop_restarted {
						t.Errorf("verdict = %s %s although the switch was down, expected hop_restarted", result.GetOutcome(), result.GetReason())
					}
					if result, _ := runScript(t, script+" kind=stop_agent"); result.GetOutcome() != pb.Outcome_no_loss {
						t.Errorf("verdict = %s %s although the switch lost only its agent, expected no_loss", result.GetOutcome(), result.GetReason())
					}
				})
			}
		}
	}
}

func TestLossWhoseRecordsAnEndHopDestroysWithholdsNoLoss(t *testing.T) {
	for _, switchID := range []string{"a", "b"} {
		for name, fault := range map[string]string{
			"a hang":        "tracer-fault kind=stall_datapath switches=",
			"a silent drop": "network-fault kind=drop switch_id=",
			"a denial":      "network-fault kind=drop reason=acl_deny rule_id=7 switch_id=",
		} {
			t.Run(switchID+"/"+name, func(t *testing.T) {
				result, _ := runScript(t, "settings seed=1 arm_ahead\nflow packets_per_second=50\n"+routedHosts+forwardTraceLine+fault+switchID+" id=loss start=10s end=12s\n"+
					"tracer-fault kind=hold_records id=hold start=9.9s end=12.1s switches="+switchID+"\ntracer-fault kind=restart_agent id=reboot start=12s switches="+switchID)
				if result.GetOutcome() == pb.Outcome_no_loss {
					t.Error("outcome = no_loss although the switch forwarded nothing before its restart")
				}
			})
		}
	}
}
