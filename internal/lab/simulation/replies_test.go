package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	replyFlowWord = "flows=2147483649"
	// defaultTraceLine has the API's defaults.
	defaultTraceLine = "trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=1m deadline=5m trace_replies\n"
)

func formatSwitchIDs(prefix string, count int) string {
	switchIDs := make([]string, count)
	for index := range switchIDs {
		switchIDs[index] = fmt.Sprint(prefix, index)
	}
	return "switch_ids=" + strings.Join(switchIDs, ",")
}

// countVerdicts runs script with seedCount seeds, and returns how many verdicts have expectedWord.
func countVerdicts(t *testing.T, script, expectedWord string, seedCount int) (matchCount int) {
	t.Helper()
	for seed := range seedCount {
		parsed, err := ReadScript(strings.NewReader(fmt.Sprintf("settings seed=%d arm_ahead %s", seed+1, script)))
		if err != nil {
			t.Fatal(err)
		}
		outcome := Run(parsed.Schedule)
		if len(outcome.Failures) > 0 {
			t.Errorf("seed %d: failures = %v, expected none", seed+1, outcome.Failures)
		}
		if strings.Contains(outcome.DescribeVerdicts()[0]+" ", expectedWord+" ") {
			matchCount++
		} else {
			t.Logf("seed %d: %s", seed+1, outcome.History.Traces[0].Final.GetSummary())
		}
	}
	return matchCount
}

// One router carries 4% of the connections, which a sample of 150 misses in 0.2% of the traces.
func TestWildcardOverRoutersNATAndBackendsGetsItsSite(t *testing.T) {
	const seedCount, minMatchCount = 5, 4
	route := "flow packets_per_second=500 source_port_count=1000 reply\n stage switch_ids=host\n stage " + formatSwitchIDs("router", 24) +
		"\n stage switch_ids=nat has_source_nat\n stage switch_ids=lb\n stage " + formatSwitchIDs("backend", 20) + "\n" + defaultTraceLine
	for expectedWord, fault := range map[string]string{
		"outcome=no_loss":           "",
		"forward_site=router7":      "switch_id=router7 flows=1",
		"forward_site=host>router7": "switch_id=host on_link next_hop=router7 flows=1",
		"forward_site=lb>backend7":  "switch_id=lb on_link next_hop=backend7 flows=1",
		"reply_site=backend7":       "switch_id=backend7 reason=acl_deny rule_id=7 " + replyFlowWord,
		"reply_site=backend7>lb":    "switch_id=backend7 on_link " + replyFlowWord,
		"reply_site=lb>nat":         "switch_id=lb on_link " + replyFlowWord,
		"reply_site=router7":        "switch_id=router7 " + replyFlowWord,
		"reply_site=nat>router7":    "switch_id=nat on_link next_hop=router7 " + replyFlowWord,
	} {
		script := "\n" + route
		if fault != "" {
			script = "arming_delay.p50=1.5s arming_delay.p99=5s" + script + "network-fault kind=drop id=fault " + fault
		}
		t.Run(expectedWord, func(t *testing.T) {
			t.Parallel()
			if matchCount := countVerdicts(t, script, expectedWord, seedCount); matchCount < minMatchCount {
				t.Errorf("%d of %d verdicts have %s, expected at least %d", matchCount, seedCount, expectedWord, minMatchCount)
			}
		})
	}
}

// Each backend is a first hop of the replies, and together they must not use their IDs before the window ends.
func TestWindowIsSpreadOverBackends(t *testing.T) {
	script := "\nflow packets_per_second=100 source_port_count=512 reply\n stage switch_ids=host\n stage switch_ids=lb\n stage " + formatSwitchIDs("backend", 8) +
		"\ntrace tag=1 submit_time=1s packet_cap=300 marks_per_second=2.5 window=1m deadline=5m trace_replies" +
		"\nnetwork-fault kind=drop id=fault switch_id=lb start=50s " + replyFlowWord
	if matchCount := countVerdicts(t, script, "reply_site=lb", 3); matchCount < 3 {
		t.Errorf("%d of 3 verdicts name the loss of the last 10 s, expected all", matchCount)
	}
}

// Replies take any load balancer, and keep the address of their backend. So each mark on their link has another tuple.
func TestDeadLinkToOneOfManyLoadBalancersIsNamed(t *testing.T) {
	script := "\nflow packets_per_second=500 source_port_count=1000 reply\n stage switch_ids=host\n stage switch_ids=nat has_source_nat\n stage " +
		formatSwitchIDs("lb", 24) + "\n stage " + formatSwitchIDs("backend", 20) + "\n" + defaultTraceLine
	for expectedWord, fault := range map[string]string{
		"forward_site=nat>lb7": "switch_id=nat next_hop=lb7 flows=1", "reply_site=lb7>nat": "switch_id=lb7 next_hop=nat " + replyFlowWord,
	} {
		if matchCount := countVerdicts(t, script+"network-fault kind=drop id=fault on_link "+fault, expectedWord, 5); matchCount < 4 {
			t.Errorf("%d of 5 verdicts have %s, expected at least 4", matchCount, expectedWord)
		}
	}
}

func TestRestartsOfAnIdleGatewayDoNotRenewTheWindow(t *testing.T) {
	for _, packetCap := range []int{2, 300} {
		script := fmt.Sprintf("settings seed=1 arm_ahead\nflow from_outside pattern=idle\n stage switch_ids=g1,g2\n stage switch_ids=b\n"+
			"trace tag=1 submit_time=1s packet_cap=%d window=10s\n", packetCap)
		for index := range 3 {
			script += fmt.Sprintf("tracer-fault kind=restart_agent switches=g1 id=restart-%d start=%ds\n", index, 9+8*index)
		}
		parsed, err := ReadScript(strings.NewReader(script))
		if err != nil {
			t.Fatal(err)
		}
		if delay := Run(parsed.Schedule).Result.Traces[0].VerdictDelay; delay > 15*time.Second {
			t.Errorf("packet_cap %d: the verdict comes after %s of virtual time, expected at most 15s", packetCap, delay)
		}
	}
}

func TestRepliesAreMarkedUntilTheWindowEnds(t *testing.T) {
	script := "\nflow packets_per_second=40 reply\n stage switch_ids=a\n stage switch_ids=router\n stage switch_ids=b" +
		"\ntrace tag=1 submit_time=1s packet_cap=300 marks_per_second=2.5 window=1m deadline=5m trace_replies" +
		"\nnetwork-fault kind=drop id=fault switch_id=router start=58s " + replyFlowWord
	if matchCount := countVerdicts(t, script, "reply_site=router", 3); matchCount < 3 {
		t.Errorf("%d of 3 verdicts name the loss of the last 3 s, expected all", matchCount)
	}
}

func formatBalancedFlow(fields string) string {
	return "\nflow packets_per_second=200 source_port_count=64 reply " + fields + "\n stage switch_ids=host\n stage switch_ids=lb\n stage " +
		formatSwitchIDs("backend", 4) + "\n" + defaultTraceLine
}

func TestBalancedFlowThatStartsLateGivesNoLoss(t *testing.T) {
	if matchCount := countVerdicts(t, formatBalancedFlow("start=18s"), "outcome=no_loss", 4); matchCount < 4 {
		t.Errorf("%d of 4 verdicts are no_loss, expected all", matchCount)
	}
}

func TestDiscoveryAtBackendsDoesNotCountAsUncovered(t *testing.T) {
	for seed := range 5 {
		if result, _ := runScript(t, fmt.Sprint("settings seed=", seed+1, formatBalancedFlow(""))); result.GetOutcome() != pb.Outcome_no_loss {
			t.Errorf("seed %d: outcome = %s, expected no_loss", seed+1, result.GetOutcome())
		}
	}
}

// At the rate limit each sample lasts half a second at most, and one wait for the store leaves over a tenth of it unmarkable.
func TestWildcardWithASmallCapDoesNotWaitForGrants(t *testing.T) {
	smallCap := strings.Replace(defaultTraceLine, "=300", "=20", 1)
	for _, script := range []string{
		"packets_per_second=50 source_port_count=10 reply\n" + twoHosts + smallCap,
		"packets_per_second=50 source_port_count=10\n" + twoHosts + smallCap,
		"packets_per_second=500 source_port_count=300 reply\n" + twoHosts + strings.Replace(defaultTraceLine, "=30 ", "=300 ", 1),
	} {
		matchCount := countVerdicts(t, "store_delay=40ms\nflow pattern=poisson "+script, "outcome=no_loss", 10)
		if matchCount < 10 {
			t.Errorf("%d of 10 verdicts are no_loss, expected all, for %s", matchCount, script)
		}
	}
}

func TestForwardSampleOutlastsTheArmingOfBackends(t *testing.T) {
	const seedCount, minMatchCount = 40, 39
	script := "arming_delay.p50=1.5s arming_delay.p99=5s\nflow packets_per_second=100 source_port_count=512 reply\n stage switch_ids=host\n stage switch_ids=lb\n stage " +
		formatSwitchIDs("backend", 20) + "\n" + defaultTraceLine
	matchCount := countVerdicts(t, script, "outcome=no_loss", seedCount)
	if matchCount < minMatchCount {
		t.Errorf("%d of %d verdicts are no_loss, expected at least %d", matchCount, seedCount, minMatchCount)
	}
}

func TestRunningFlowKeepsNoLossWhileItsRepliesArm(t *testing.T) {
	for _, fields := range []string{"packets_per_second=3", "packets_per_second=3 pattern=poisson", "packets_per_second=5 pattern=burst burst_size=10"} {
		script := "arming_delay.p50=3s arming_delay.p99=3s\nflow reply " + fields + "\n stage switch_ids=a\n stage switch_ids=b has_source_nat\n stage switch_ids=c\n" +
			strings.Replace(defaultTraceLine, "window=1m", "window=20s", 1)
		if matchCount := countVerdicts(t, script, "outcome=no_loss", 10); matchCount < 10 {
			t.Errorf("%s: %d of 10 verdicts are no_loss, expected all", fields, matchCount)
		}
	}
}

// The first mark is made at once, and stands for no other request. Only a few of those precede the replies' sampler.
func TestFirstMarkOfASmallSampleDoesNotWithholdNoLoss(t *testing.T) {
	for _, start := range []string{"0s", "30s"} {
		script := "arming_delay.p50=50ms arming_delay.p99=50ms\nflow packets_per_second=50 reply start=" + start + "\n stage switch_ids=a\n stage switch_ids=lb\n stage switch_ids=c,d\n" +
			"trace tag=1 submit_time=8s packet_cap=12 marks_per_second=0.4 window=1m deadline=5m trace_replies\n"
		if matchCount := countVerdicts(t, script, "outcome=no_loss", 5); matchCount < 5 {
			t.Errorf("start %s: %d of 5 verdicts are no_loss, expected all", start, matchCount)
		}
	}
}

// Without hints, the sampler of the replies opens after the first of them. Every request has a mark, so the verdict is about each packet.
func TestMissedFirstReplyOfAShortFlowWithholdsNoLoss(t *testing.T) {
	for _, end := range []string{"19s", "60s"} {
		script := "\nflow protocol=icmp packets_per_second=1 reply start=15s end=" + end + "\n stage switch_ids=a\n stage switch_ids=b\n stage switch_ids=c\n" + defaultTraceLine +
			"network-fault kind=drop switch_id=b id=drop flows=2147483649 reason=no_neighbor end=16s\n"
		if matchCount := countVerdicts(t, script, "reply_reason=sample_incomplete", 5); matchCount < 5 {
			t.Errorf("end %s: %d of 5 verdicts are sample_incomplete for the replies, expected all", end, matchCount)
		}
	}
}
