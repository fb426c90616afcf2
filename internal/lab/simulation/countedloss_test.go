package simulation

import (
	"fmt"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Only the first packet of the burst is marked, and the queue delivers it.
func TestDroppedBurstWithholdsNoLossAfterATracerFault(t *testing.T) {
	const script = "settings seed=1 arm_ahead\nflow protocol=udp pattern=burst burst_size=100 packets_per_second=1000 start=3s end=3.1s\n" + routedHosts +
		"trace tag=1 submit_time=1s packet_cap=300 marks_per_second=5 window=10s\n"
	const queue = "network-fault kind=exhaust_queue switch_id=r1 id=queue queue=transmit queue_limit.capacity=10 queue_limit.packets_per_second=200\n"
	for name, fault := range map[string]string{
		"none":                   "",
		"the collector restarts": "node-fault kind=crash_collector node=collector-0 start=10s end=14s\n",
		"the first agent stops":  "tracer-fault kind=stop_agent switches=a id=outage start=6s end=7s\n",
		"the last agent stops":   "tracer-fault kind=stop_agent switches=b id=outage start=6s end=7s\n",
		"the last hop restarts":  "tracer-fault kind=restart_agent switches=b id=outage start=6s\n",
	} {
		t.Run(name, func(t *testing.T) {
			if result, _ := runScript(t, script+queue+fault); result.GetOutcome() == pb.Outcome_no_loss {
				t.Error("outcome = no_loss although r1 dropped most of the burst")
			}
		})
	}
}

// countNoLoss returns how many of seedCount traces with script give no_loss.
func countNoLoss(t *testing.T, script string, seedCount int) (noLossCount int) {
	t.Helper()
	for seed := range seedCount {
		result, _ := runScript(t, fmt.Sprintf("settings seed=%d arm_ahead\n", seed)+script)
		noLossCount += countIf(result.GetOutcome() == pb.Outcome_no_loss)
	}
	return noLossCount
}

func TestOutageBetweenTwoMarksWithholdsNoLoss(t *testing.T) {
	const (
		seedCount = 8
		trace     = "trace tag=1 submit_time=1s packet_cap=30 window=60s deadline=2m wait_for_loss\n"
		single    = "flow packets_per_second=200\n" + routedHosts + "trace tag=1 submit_time=1s packet_cap=10 marks_per_second=0.167 window=60s deadline=2m\n"
		wildcard  = "flow packets_per_second=100 source_port_count=1024\n" + routedHosts + trace
		jitter    = "network-fault kind=delay switch_id=a id=jitter on_link delay=60ms jitter=20ms\n"
	)
	for name, test := range map[string]struct{ script, outage string }{
		"a link with jitter":            {single + jitter, "switch_id=a on_link start=2.5s end=3s"},
		"a link of a wildcard":          {wildcard, "switch_id=r1 on_link start=14s end=16s"},
		"a short outage of that link":   {wildcard, "switch_id=r1 on_link start=14s end=14.6s"},
		"a link of a wildcard's jitter": {wildcard + jitter, "switch_id=a on_link start=14s end=16s"},
		"a hop of a wildcard":           {wildcard, "switch_id=r1 start=14s end=16s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if count := countNoLoss(t, test.script, seedCount); count != seedCount {
				t.Errorf("%d of %d traces give no_loss without the outage, expected all", count, seedCount)
			}
			if count := countNoLoss(t, test.script+"network-fault kind=drop id=outage "+test.outage+"\n", seedCount); count != 0 {
				t.Errorf("%d of %d traces give no_loss, expected none", count, seedCount)
			}
		})
	}
}

func TestOutageOfAnEndHopBetweenTwoMarksOfAWildcardWithholdsNoLoss(t *testing.T) {
	const script = "flow packets_per_second=100 source_port_count=1024\n" + routedHosts + "trace tag=1 submit_time=1s packet_cap=30 window=60s deadline=2m wait_for_loss\n"
	for _, switchID := range []string{"a", "b"} {
		count := countNoLoss(t, script+"network-fault kind=drop id=outage start=14s end=16s switch_id="+switchID+"\n", 2)
		if count != 0 {
			t.Errorf("%d traces give no_loss for an outage of %s, expected none", count, switchID)
		}
	}
}

func TestOutageBeforeARerouteWithholdsNoLoss(t *testing.T) {
	const script = "flow packets_per_second=100\n" + routedHosts + "reroute time=16s\n stage switch_ids=a\n stage switch_ids=r2\n stage switch_ids=b\n" +
		"trace tag=1 submit_time=1s packet_cap=10 marks_per_second=0.167 window=60s deadline=2m\n"
	if count := countNoLoss(t, script+"network-fault kind=delay switch_id=r1 id=delay on_link delay=300ms\n", 4); count != 4 {
		t.Errorf("%d of 4 traces give no_loss for a reroute to a faster path, expected all", count)
	}
	if count := countNoLoss(t, script+"network-fault kind=drop switch_id=r1 id=outage start=14.5s\n", 4); count != 0 {
		t.Errorf("%d of 4 traces give no_loss, expected none", count)
	}
}
