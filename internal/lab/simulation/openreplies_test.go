package simulation

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestFlowsThatAreStillInconclusive(t *testing.T) {
	const (
		query  = "flow protocol=udp packets_per_second=0.1 reply end=15s\n stage switch_ids=a\n stage switch_ids=b has_source_nat\n"
		denial = "network-fault kind=drop switch_id=a id=deny reason=acl_deny rule_id=7 " + replyFlowWord + "\n"
	)
	hintedTrace := strings.Replace(defaultTraceLine, "\n", " hint_switch_ids=b,c\n", 1)
	for reason, test := range map[string]struct {
		script   string
		expected pb.Outcome
	}{
		"the inventory does not know the backend of a single query": {query + " stage switch_ids=c,d\n" + hintedTrace + denial, pb.Outcome_denied},
		"an agent that does not follow deliveries misses the reply to a single query": {
			query + " stage switch_ids=c\n" + hintedTrace + denial + "tracer-fault kind=omit_capabilities id=old switches=c\n", pb.Outcome_denied,
		},
		"a small cap has no ID for the first packet at each gateway": {
			"flow protocol=udp from_outside packets_per_second=0.1 end=15s\n stage switch_ids=g1,g2\n stage switch_ids=b deny_rule=7\n" +
				"trace tag=1 submit_time=6s packet_cap=4 window=20s\n", pb.Outcome_denied,
		},
	} {
		t.Run(reason, func(t *testing.T) {
			result, _ := runScript(t, "settings seed=1 arm_ahead\n"+test.script)
			if result.GetOutcome() != pb.Outcome_inconclusive && result.GetOutcome() != test.expected {
				t.Errorf("outcome = %s, expected inconclusive or %s", result.GetOutcome(), test.expected)
			}
			expectedfailure.Run(t, reason, func(t testing.TB) {
				if result.GetOutcome() != test.expected {
					t.Errorf("outcome = %s, expected %s", result.GetOutcome(), test.expected)
				}
			})
		})
	}
}
