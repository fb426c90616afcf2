package simulation

import (
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Most connections get no mark, so the counts do not cover a pause.
func TestSlowLinkDoesNotPauseALargeSample(t *testing.T) {
	result, _ := runScript(t, "settings seed=1 arm_ahead agent_delay=50ms\nflow packets_per_second=100 source_port_count=1000\n"+twoHosts+
		forwardTraceLine+"network-fault kind=delay switch_id=a id=slow on_link delay=6s\n")
	if result.GetOutcome() != pb.Outcome_no_loss {
		t.Errorf("outcome = %s with the cause {%v}, expected no_loss", result.GetOutcome(), result.GetDirections()[0].GetCause())
	}
}
