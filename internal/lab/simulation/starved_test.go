package simulation

import (
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestRepliesKeepTheirIDsWhileTheirSamplerArms(t *testing.T) {
	result, _ := runScript(t, "settings seed=1 arm_ahead arming_delay.p50=9s arming_delay.p99=9s\nflow packets_per_second=50 reply\n"+routedHosts+
		strings.Replace(defaultTraceLine, "window=1m deadline=5m", "window=15s deadline=30s", 1)+
		"network-fault kind=drop switch_id=r1 id=deny reason=acl_deny rule_id=7 probability=0.2 "+replyFlowWord)
	if markedCount := result.GetDirections()[1].GetMarkedCount(); result.GetOutcome() != pb.Outcome_denied || markedCount < 66 {
		t.Errorf("outcome = %s with %d marked replies, expected denied with at least 66", result.GetOutcome(), markedCount)
	}
}
