package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

const referenceDelays = "arming_delay.p50=1.5s arming_delay.p99=5s record_delay.p50=200ms record_delay.p99=2s"

const dropFault = "network-fault kind=drop id=loss flows=1 "

// referenceFaults has the faults of scenarios/peak.yaml, an overloaded gateway and a dead switch, on a flow over a, r1, r2, r3 and b.
var referenceFaults = []struct{ name, denyRule, fault string }{
	{name: "healthy"},
	{name: "denied", denyRule: "deny_rule=deny-443"},
	{name: "hop-total", fault: dropFault + "switch_id=r2"},
	{name: "hop-partial", fault: dropFault + "switch_id=r2 probability=0.15"},
	{name: "link-total", fault: dropFault + "switch_id=r2 on_link"},
	{name: "link-partial", fault: dropFault + "switch_id=r2 on_link probability=0.3"},
	{name: "link-rare", fault: dropFault + "switch_id=r2 on_link probability=0.02"},
	{name: "gateway", fault: "network-fault kind=exhaust_queue id=overload switch_id=r2 flows=1,2147483649 queue=receive probability=0.35\n" +
		"tracer-fault kind=lose_requests id=requests switches=r2 probability=0.05\ntracer-fault kind=lose_statuses id=statuses switches=r2 probability=0.05\n" +
		"tracer-fault kind=lose_records id=records switches=r2 probability=0.05"},
	{name: "dead-first-hop", fault: "tracer-fault kind=partition id=outage switches=a start=1s end=5m"},
}

// referenceSettings has the traffic and the trace settings of scenarios/peak.yaml, those with replies, and the product's defaults.
var referenceSettings = []struct{ name, flow, trace string }{
	{"peak", "packets_per_second=12", "marks_per_second=10"},
	{"incident", "packets_per_second=12 reply", "marks_per_second=10 trace_replies"},
	{"defaults", "packets_per_second=100 reply", "marks_per_second=30 trace_replies"},
}

// BenchmarkReferenceTrace runs one trace with the delays of scenarios/peak.yaml, and reports its wait in virtual time.
// A CPU profile that is focused on the package engine shows the collector's share of the time.
func BenchmarkReferenceTrace(b *testing.B) {
	for _, settings := range referenceSettings {
		for _, fault := range referenceFaults {
			text := fmt.Sprintf("flow %s\n stage switch_ids=a\n stage switch_ids=r1\n stage switch_ids=r2\n stage switch_ids=r3\n stage switch_ids=b %s\n"+
				"trace tag=1 packet_cap=300 window=1m deadline=5m %s submit_time=SUBMIT\n", settings.flow, fault.denyRule, settings.trace)
			if fault.fault != "" {
				text += fault.fault + "\n"
			}
			b.Run(settings.name+"/"+fault.name, func(b *testing.B) { measureWaits(b, text) })
		}
	}
}

// measureWaits runs the script text with a new seed and submit time in each iteration.
func measureWaits(b *testing.B, text string) {
	var waits []time.Duration
	missCount := 0
	for seed := uint64(1); b.Loop(); seed++ {
		submitTime := 15*time.Second + time.Duration(rand.New(rand.NewPCG(seed, 0)).Int64N(int64(5*time.Second)))
		script, err := ReadScript(strings.NewReader(fmt.Sprintf("settings seed=%d arm_ahead %s\n", seed, referenceDelays) +
			strings.Replace(text, "SUBMIT", submitTime.String(), 1)))
		if err != nil {
			b.Fatal(err)
		}
		outcome := script.Run()
		if len(outcome.Failures) > 0 {
			b.Fatalf("seed %d: failures = %v, expected none", seed, outcome.Failures)
		}
		waits = append(waits, outcome.Result.Traces[0].VerdictDelay)
		missCount += countIf(outcome.Result.Traces[0].Miss != "")
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds(), "wait-p50-s")
	b.ReportMetric(waits[len(waits)*99/100].Seconds(), "wait-p99-s")
	b.ReportMetric(float64(missCount), "misses")
}
