package simulation

import (
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestSingleQueryIsConclusiveAtAnAgentThatFollowsNoDeliveries(t *testing.T) {
	script := "settings seed=1 arm_ahead\nflow protocol=udp packets_per_second=0.1 reply end=15s\n stage switch_ids=a\n stage switch_ids=b\n stage switch_ids=c\n" +
		strings.Replace(defaultTraceLine, "\n", " hint_switch_ids=b,c\n", 1) + "tracer-fault kind=omit_capabilities id=old switches=c\n"
	for fault, expected := range map[string]pb.Outcome{
		"": pb.Outcome_no_loss, "network-fault kind=drop switch_id=a id=deny reason=acl_deny rule_id=7 " + replyFlowWord + "\n": pb.Outcome_denied,
	} {
		if result, _ := runScript(t, script+fault); result.GetOutcome() != expected {
			t.Errorf("outcome = %s with reason %s, expected %s", result.GetOutcome(), result.GetReason(), expected)
		}
	}
}
