package simulation

import (
	"strings"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// defaultSettingsTrace has the product's default cap, rate, window and deadline.
const defaultSettingsTrace = "trace tag=1 submit_time=9s packet_cap=300 marks_per_second=30 window=1m deadline=5m\n"

// runDefaultTrace returns the forward result of the only trace of text, and its wait in virtual time.
func runDefaultTrace(t *testing.T, text string) (result *pb.DirectionResult, wait time.Duration) {
	t.Helper()
	outcome := runScriptText(t, text+defaultSettingsTrace)
	if len(outcome.Failures) > 0 {
		t.Fatalf("failures = %v, expected none", outcome.Failures)
	}
	return outcome.History.Traces[0].Final.GetVerdict().GetDirections()[0], outcome.Result.Traces[0].VerdictDelay
}

func TestOnlyADenialOfAWholeConnectionEndsWithAShortSample(t *testing.T) {
	deniedHosts := strings.Replace(routedHosts, "switch_ids=b", "switch_ids=b deny_rule=deny-443", 1)
	for name, test := range map[string]struct {
		script            string
		isShort           bool
		expectedSiteCount int
	}{
		"a whole connection": {"flow packets_per_second=100\n" + deniedHosts, true, 1},
		"a wildcard":         {"flow packets_per_second=100 source_port_count=4\n" + deniedHosts, false, 1},
		"a loss at an earlier hop": {
			"flow packets_per_second=100\n" + deniedHosts + "network-fault kind=drop switch_id=r1 id=loss flows=1 probability=0.2\n", false, 2,
		},
		"a queue that drops another flow": {
			"flow packets_per_second=100\n" + deniedHosts + "flow id=2 packets_per_second=100\n" + routedHosts + "trace tag=2 flow_id=2 submit_time=9s packet_cap=10\n" +
				"network-fault kind=exhaust_queue switch_id=r1 id=full flows=2 queue=receive probability=0.3\n", false, 1,
		},
		"a loss on the link before": {
			"flow packets_per_second=100\n" + deniedHosts + "network-fault kind=drop switch_id=r1 id=loss flows=1 on_link probability=0.3\n", false, 2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			result, wait := runDefaultTrace(t, test.script)
			if isShort := result.GetMarkedCount() < 66; isShort != test.isShort || len(result.GetLossSites()) != test.expectedSiteCount {
				t.Errorf("%d marks show the sites %v, expected %d sites and a short sample = %t", result.GetMarkedCount(), result.GetLossSites(), test.expectedSiteCount, test.isShort)
			}
			if test.isShort && wait > time.Second {
				t.Errorf("wait = %s, expected at most 1s without delays of arming and records", wait)
			}
		})
	}
}

func TestLossyLinkWaitsForOneMargin(t *testing.T) {
	// 66 marks take 2.2 s, and the transit bound and the margin 5 s.
	const maxWait = 8 * time.Second
	for _, probability := range []string{"0.3", "1"} {
		result, wait := runDefaultTrace(t, "flow packets_per_second=100\n"+twoHosts+formatLinkFault("drop", "probability="+probability))
		if result.GetOutcome() != pb.Outcome_dropped || result.GetMarkedCount() < 66 || wait > maxWait {
			t.Errorf("probability %s: %s with %d marks after %s, expected dropped with 66 or more within %s", probability, result.GetOutcome(), result.GetMarkedCount(), wait, maxWait)
		}
	}
}

func TestMarkingGoesOnAfterAPauseThatEndsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		faults            string
		expectedOutcome   pb.Outcome
		expectedSiteCount int
	}{
		"late packets":        {formatLinkFault("delay", "probability=0.2 delay=2s"), pb.Outcome_no_loss, 0},
		"a slow link":         {formatLinkFault("delay", "delay=3s"), pb.Outcome_no_loss, 0},
		"a loss that is over": {formatLinkFault("drop", "probability=0.5 end=10s"), pb.Outcome_dropped, 1},
		"a second site that begins in the pause": {
			formatLinkFault("drop", "probability=0.3") + "network-fault kind=drop switch_id=a id=later flows=1 probability=0.5 start=12s\n", pb.Outcome_dropped, 2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			result, _ := runDefaultTrace(t, "flow packets_per_second=100\n"+twoHosts+test.faults)
			if result.GetOutcome() != test.expectedOutcome || result.GetMarkedCount() < 100 || len(result.GetLossSites()) != test.expectedSiteCount {
				t.Errorf("%s with %d marks and the sites %v, expected %s with 100 or more and %d sites",
					result.GetOutcome(), result.GetMarkedCount(), result.GetLossSites(), test.expectedOutcome, test.expectedSiteCount)
			}
		})
	}
}

func TestDenialWaitsForRecordsOnce(t *testing.T) {
	_, wait := runDefaultTrace(t, "settings record_delay.p50=800ms\nflow packets_per_second=100\n"+strings.Replace(routedHosts, "switch_ids=b", "switch_ids=b deny_rule=deny-443", 1))
	if maxWait := 1600 * time.Millisecond; wait > maxWait {
		t.Errorf("wait = %s, expected at most %s for 16 marks and one record delay of 800ms", wait, maxWait)
	}
}

// The denying hop cannot tell the compact marks of one trace from those of another.
func TestDenialsOfOtherTracesDoNotShortenASample(t *testing.T) {
	hosts := strings.NewReplacer("switch_ids=a", "switch_ids=a link=vxlan", "switch_ids=b", "switch_ids=b deny_rule=deny-443").Replace(twoHosts)
	outcome := runScriptText(t, "flow packets_per_second=100\n"+hosts+"trace tag=2 submit_time=9s packet_cap=300 marks_per_second=5 window=1m deadline=5m\n"+defaultSettingsTrace)
	for index, trace := range outcome.History.Traces {
		if result := trace.Final.GetVerdict().GetDirections()[0]; result.GetLostCount() < 16 || result.GetLostCount() >= 66 || len(outcome.Failures) > 0 {
			t.Errorf("trace %d has %d denied marks and the failures %v, expected 16 to 65 and none", index, result.GetLostCount(), outcome.Failures)
		}
	}
}
