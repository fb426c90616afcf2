package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	shortConnections = "flow protocol=udp packets_per_second=40 source_port_count=500 reply"
	waitingTraceLine = "trace tag=1 submit_time=1s packet_cap=300 marks_per_second=30 window=60s deadline=2m trace_replies wait_for_loss\n"
)

// Each route has the switches a, m and b.
var wildcardRoutes = map[string]string{
	"router":        "\n stage switch_ids=a\n stage switch_ids=m\n stage switch_ids=b\n",
	"ecmp":          "\n stage switch_ids=a\n stage switch_ids=m,m2\n stage switch_ids=b\n",
	"load balancer": "\n stage switch_ids=a\n stage switch_ids=m\n stage switch_ids=b,b2\n",
	"source nat":    " to_outside\n stage switch_ids=a\n stage switch_ids=m has_source_nat\n stage switch_ids=b\n",
}

// Each site is a hop or a link, in one direction. At a, only the requests have a next hop, and only the replies a previous one.
var wildcardLossSites = []string{
	"a next_hop=m", "a on_link next_hop=m", "m previous_hop=a", "m on_link next_hop=b", "b previous_hop=m",
	"b next_hop=m", "b on_link next_hop=m", "m previous_hop=b", "m on_link next_hop=a", "a previous_hop=m",
}

func TestRareLossOfShortConnectionsWithholdsNoLoss(t *testing.T) {
	const trace = "trace tag=1 submit_time=1s packet_cap=18 deadline=2m trace_replies window=40s "
	for routeName, route := range wildcardRoutes {
		// The 9 marks of a direction miss a loss of 6% in over half of the traces.
		for _, pace := range []string{"marks_per_second=30 wait_for_loss", "marks_per_second=0.225"} {
			t.Run(routeName+"/"+pace, func(t *testing.T) {
				t.Parallel()
				script := shortConnections + route + trace + pace + "\n"
				if countNoLoss(t, script, 1) != 1 {
					t.Error("a healthy flow does not give no_loss")
				}
				for _, site := range wildcardLossSites {
					if countNoLoss(t, script+"network-fault kind=drop id=loss probability=0.06 switch_id="+site+"\n", 1) != 0 {
						t.Errorf("a loss at %s gives no_loss", site)
					}
				}
			})
		}
	}
}

func TestLossOfUnmarkedConnectionsInAHopWithholdsNoLossFromAShortSample(t *testing.T) {
	const trace = "trace tag=1 submit_time=1s packet_cap=20 marks_per_second=2 window=30s deadline=2m\n"
	for _, switchID := range []string{"a", "m", "b"} {
		if count := countNoLoss(t, shortConnections+wildcardRoutes["load balancer"]+trace+"network-fault kind=drop id=loss probability=0.05 switch_id="+switchID+"\n", 4); count != 0 {
			t.Errorf("%d traces give no_loss for a loss at %s, expected none", count, switchID)
		}
	}
}

// A race in connection tracking drops 1% of DNS queries, which come in pairs.
func TestWaitingWildcardLocatesRareLossAtItsFirstHop(t *testing.T) {
	const seedCount = 10
	t.Parallel()
	namedCount := 0
	for seed := range seedCount {
		result, _ := runScript(t, fmt.Sprintf("settings seed=%d arm_ahead\n", seed)+shortConnections+" pattern=burst burst_size=2"+wildcardRoutes["load balancer"]+waitingTraceLine+
			"network-fault kind=drop id=loss probability=0.01 switch_id=a next_hop=m\n")
		forward := result.GetDirections()[0]
		isNamed := slices.ContainsFunc(forward.GetLossSites(), func(site *pb.LossSite) bool { return site.GetSwitchId() == "a" })
		if namedCount += countIf(isNamed); !isNamed && (result.GetReason() != pb.InconclusiveReason_unsampled_loss || forward.GetCause().GetSwitchId() != "a") {
			t.Errorf("seed %d: verdict = %s, cause %v, expected a loss at a", seed, result.GetOutcome(), forward.GetCause())
		}
	}
	// The 50 marks of a healthy flow would name the hop in 40% of the traces.
	if namedCount < 3*seedCount/5 {
		t.Errorf("%d of %d traces name the hop, expected 60%%", namedCount, seedCount)
	}
}

func TestWaitingWildcardFindsADeadBackendAmongMany(t *testing.T) {
	const seedCount = 1
	t.Parallel()
	script := shortConnections + "\n stage switch_ids=a\n stage switch_ids=m\n stage " + formatSwitchIDs("backend", 20) + "\n" + waitingTraceLine
	if count := countNoLoss(t, script, seedCount); count != seedCount {
		t.Errorf("%d of %d traces give no_loss without a fault, expected all", count, seedCount)
	}
	if count := countNoLoss(t, script+"network-fault kind=drop id=loss switch_id=m on_link next_hop=backend7\n", seedCount); count != 0 {
		t.Errorf("%d of %d traces give no_loss, expected none", count, seedCount)
	}
}

func TestWaitingWildcardNeedsHopOrDeliveryCounters(t *testing.T) {
	const script = "settings seed=1 arm_ahead\n" + shortConnections + "\n stage switch_ids=a\n stage switch_ids=m\n stage switch_ids=b\n" + waitingTraceLine
	result, _ := runScript(t, script+"tracer-fault kind=omit_capabilities id=old switches=b\n")
	if cause := result.GetDirections()[0].GetCause(); result.GetReason() != pb.InconclusiveReason_sample_incomplete || cause.GetSwitchId() != "b" {
		t.Errorf("verdict = %s, cause %v, expected sample_incomplete at b", result.GetOutcome(), cause)
	}
	const oldRouter = "tracer-fault kind=omit_capabilities id=old switches=m\n"
	if result, _ := runScript(t, script+oldRouter); result.GetOutcome() != pb.Outcome_no_loss {
		t.Errorf("verdict = %s, expected no_loss from the delivery counters beside a router without counters", result.GetOutcome())
	}
	if result, _ := runScript(t, script+oldRouter+"network-fault kind=drop id=loss switch_id=m probability=0.01\n"); result.GetOutcome() == pb.Outcome_no_loss {
		t.Error("verdict = no_loss, expected another for a loss of 1% at a router without counters")
	}
}

func TestBriefOutageOfALinkOfShortConnectionsIsNamed(t *testing.T) {
	script := "flow packets_per_second=10 source_port_count=1000\n" + twoHosts + strings.Replace(forwardTraceLine, "=300 ", "=150 ", 1) +
		"network-fault kind=drop switch_id=a id=loss on_link start=9s end=9.8s\n" + expectationSeparator + "\ntrace-1 forward_site=a>b\n"
	if failures := runScriptText(t, script).Failures; len(failures) > 0 {
		t.Errorf("failures = %v, expected none", failures)
	}
}
