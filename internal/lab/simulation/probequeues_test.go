package simulation

import (
	"fmt"
	"testing"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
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

func TestPauseOfProbesShowsWhetherAnotherFlowOverloadsTheQueue(t *testing.T) {
	for name, test := range map[string]struct {
		otherTraffic, limits string
		expected             pb.Outcome
	}{
		"an overload from 2 s into the trace": {"packets_per_second=300 start=10s", "window=1m", pb.Outcome_dropped},
		"an overload from 8 s into the trace": {"packets_per_second=300 start=16s", "window=1m", pb.Outcome_dropped},
		"a slight overload":                   {"packets_per_second=210 start=10s", "window=1m", pb.Outcome_dropped},
		"the window ends before the cap":      {"packets_per_second=300 start=10s", "window=6s", pb.Outcome_dropped},
		"a load of 99%":                       {"packets_per_second=198 start=10s", "window=1m", pb.Outcome_inconclusive},
		"a load of 90%":                       {"packets_per_second=180 start=10s", "window=1m", pb.Outcome_inconclusive},
	} {
		for _, queue := range []string{"transmit", "receive"} {
			t.Run(name+"/"+queue, func(t *testing.T) {
				result, _ := runScript(t, "settings seed=1 arm_ahead\nflow pattern=idle\n"+twoHosts+" stage switch_ids=c\n"+
					"flow id=2 "+test.otherTraffic+"\n stage switch_ids=d\n stage switch_ids=b\n stage switch_ids=e\n"+
					"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 deadline=5m probe "+test.limits+"\n"+
					// The simulation sends only the packets of traced flows.
					"trace tag=2 flow_id=2 submit_time=9s packet_cap=300 marks_per_second=0.01 window=1m deadline=5m\n"+
					"network-fault kind=exhaust_queue id=queue switch_id=b queue_limit.capacity=30 queue_limit.packets_per_second=200 queue="+queue)
				if result.GetOutcome() != test.expected {
					t.Errorf("outcome = %s with the cause {%v}, expected %s", result.GetOutcome(), result.GetDirections()[0].GetCause(), test.expected)
				}
			})
		}
	}
}
