package simulation

import (
	"fmt"
	"testing"

	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestProbesNameOnlyAQueueThatOverflowsWithoutThem(t *testing.T) {
	const probeTrace = "trace tag=%d submit_time=%ds packet_cap=%d marks_per_second=30 window=1m deadline=5m probe\n"
	for name, test := range map[string]struct {
		traffic, otherTrace string
		serviceRate         float64
		expected            pb.Outcome
	}{
		"the flow fits":                {"packets_per_second=40", "", 50, pb.Outcome_inconclusive},
		"the flow is idle":             {"pattern=idle", "", 10, pb.Outcome_inconclusive},
		"another trace has probes too": {"packets_per_second=40", fmt.Sprintf(probeTrace, 2, 1, 900), 57, pb.Outcome_inconclusive},
		"the flow overflows":           {"pattern=poisson packets_per_second=100", "", 50, pb.Outcome_dropped},
		"other flows fill the queue":   {"pattern=idle", "", 0, pb.Outcome_dropped},
	} {
		for _, queue := range []string{"transmit", "receive"} {
			t.Run(name+"/"+queue, func(t *testing.T) {
				limit := "probability=0.5"
				if test.serviceRate > 0 {
					limit = fmt.Sprint("queue_limit.capacity=10 queue_limit.packets_per_second=", test.serviceRate)
				}
				result, _ := runScript(t, "settings seed=1 arm_ahead\nflow "+test.traffic+"\n"+twoHosts+" stage switch_ids=c\n"+fmt.Sprintf(probeTrace, 1, 8, 300)+test.otherTrace+
					"network-fault kind=exhaust_queue id=queue switch_id=b queue="+queue+" "+limit)
				cause := result.GetDirections()[0].GetCause()
				if result.GetOutcome() != test.expected || (test.expected == pb.Outcome_inconclusive && cause.GetDetail() != proof.ProbeCongestionDetail) {
					t.Errorf("outcome = %s with the cause {%v}, expected %s", result.GetOutcome(), cause, test.expected)
				}
			})
		}
	}
}
