package ovs_test

import (
	"testing"

	"github.com/curiocloud/hoptrace/agent/conformance"
)

func TestDeliveryFromAnActionSetIsNoSilentDrop(t *testing.T) {
	const output = "set_field:2->reg15,resubmit(,241),output:2"
	for name, actions := range map[string]string{"bucket": "group:1", "write_actions": "write_actions(" + output + ")"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startSwitch(t)
			if name == "bucket" {
				f.runFlowCommand(t, "add-group", "group_id=1,type=select,bucket=actions="+output)
			}
			requireSuccess(t, f.AddFlows("table=1,priority=40000,actions="+actions))
			f.startAgent(t)
			actual := formatObservation(f.observeFrames(t, conformance.ToPort.BuildFrame(1)))
			if expected := "arrive geneve previous; gap"; !f.receiveOutput(t).IsPort || actual != expected {
				t.Errorf("for a delivered packet the agent reported %q, expected %q", actual, expected)
			}
		})
	}
}

func TestLeaveToATunnelIsNotStatedToBeRouted(t *testing.T) {
	t.Parallel()
	events := startFixture(t).observeFrames(t, conformance.ToTunnel.BuildFrame(1)).Events
	if len(events) != 2 || events[1].GetPeer() != conformance.NextSwitchID || events[1].GetIsRouted() {
		t.Errorf("the records are %v, expected an arrive and a leave without is_routed", events)
	}
}
