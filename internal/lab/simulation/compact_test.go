package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const compactTraceLine = "trace tag=1 submit_time=6s packet_cap=40 marks_per_second=20 window=20s deadline=2m\n"

// formatCompactPath returns a flow through a, b and c, whose stages have linkWords.
func formatCompactPath(flowWords, linkWords string) string {
	return fmt.Sprintf("flow %s\n stage switch_ids=a %s\n stage switch_ids=b has_source_nat %[2]s\n stage switch_ids=c\n", flowWords, linkWords) + compactTraceLine
}

func TestCompactLinksGiveTheVerdictsOfOtherLinks(t *testing.T) {
	networks := map[string]string{
		"plain VXLAN": formatCompactPath("packets_per_second=60", "link=vxlan"),
		"no headroom": formatCompactPath("packets_per_second=60 ipv6", "has_no_headroom"),
		"offload":     formatCompactPath("pattern=burst burst_size=10 packets_per_second=200", "link=vxlan") + "tracer-fault kind=use_offload id=offload\n",
	}
	for name, network := range networks {
		for fault, expected := range map[string]string{
			"":                                              "outcome=no_loss",
			"kind=false_mark switch_id=a on_link":           "outcome=no_loss",
			"kind=drop switch_id=b probability=0.5":         "outcome=dropped forward_site=b",
			"kind=drop switch_id=c reason=acl_deny":         "outcome=denied forward_site=c",
			"kind=drop switch_id=a on_link":                 "outcome=dropped forward_site=a>b",
			"kind=drop switch_id=b on_link probability=0.3": "outcome=dropped forward_site=b>c",
			"kind=reset_ttl switch_id=b on_link":            "outcome=inconclusive reason=mark_lost",
		} {
			script := network
			if fault != "" {
				script += "network-fault id=fault " + fault + "\n"
			}
			if failures := runScriptText(t, script+expectationSeparator+"\ntrace-1 "+expected).Failures; len(failures) > 0 {
				t.Errorf("%s with %q: failures = %v, expected none", name, fault, failures)
			}
		}
	}
}

// A packet with a false mark may pass for the marked packet that it equals, so the checker's gates do not apply.
func TestFalseMarksOnEqualPacketsNameNoHealthySite(t *testing.T) {
	const equalPackets = "network-fault id=false kind=false_mark switch_id=a on_link\nnetwork-fault id=equal kind=retransmit switch_id=a delay=50ms\n"
	for fault, site := range map[string]string{"switch_id=a on_link": "a>b", "switch_id=b": "b", "switch_id=b on_link": "b>c"} {
		for seed := 1; seed <= 10; seed++ {
			script, err := ReadScript(strings.NewReader(fmt.Sprintf("settings seed=%d arm_ahead\n", seed) + formatCompactPath("packets_per_second=30", "link=vxlan") +
				equalPackets + "network-fault id=loss kind=drop probability=0.2 " + fault + "\n"))
			testrequire.NoError(t, err)
			outcome := script.Run()
			words := strings.Fields(outcome.DescribeVerdicts()[0])
			if slices.ContainsFunc(words, func(word string) bool {
				return word == "outcome=no_loss" || (strings.HasPrefix(word, "forward_site=") && word != "forward_site="+site)
			}) {
				t.Errorf("seed %d with a loss at %s: verdict = %v, expected that site or none, and no no_loss", seed, site, words)
			}
		}
	}
}

// formatTwoWayScript returns a trace of both directions over plain VXLAN, with the delays of a region.
func formatTwoWayScript(seed int, flowWords, faultLines string) string {
	return fmt.Sprintf("settings seed=%d arm_ahead arming_delay.p50=1.5s arming_delay.p99=3s record_delay.p50=200ms record_delay.p99=2s agent_delay=2ms\n", seed) +
		"flow reply " + flowWords + "\n stage switch_ids=a link=vxlan\n stage switch_ids=r link=vxlan\n stage switch_ids=b\n" +
		"trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=1m deadline=5m trace_replies hint_switch_ids=r,b\n" + faultLines
}

func TestTwoWayTracesOverCompactLinks(t *testing.T) {
	for name, testCase := range map[string]struct{ flowWords, faultLines, expected string }{
		"the only reply precedes every claim": {"packets_per_second=2 start=15s end=15.5s", "", "outcome=no_loss"},
		"the only reply is denied":            {"packets_per_second=2 start=15s end=15.5s", "network-fault id=f kind=drop switch_id=a reason=acl_deny flows=2147483649\n", "outcome=denied reply_site=a"},
		"a loop through the first hop":        {"packets_per_second=50", "network-fault id=f kind=loop switch_id=r\n", "outcome=dropped forward_site=r"},
		"the middle hop restarts":             {"packets_per_second=50", "tracer-fault id=f kind=restart_agent switches=r start=12s\n", "outcome=no_loss"},
		"the middle hop's agent stops":        {"packets_per_second=50", "tracer-fault id=f kind=stop_agent switches=r start=12s end=14s\n", "outcome=no_loss"},
	} {
		for seed := 3; seed <= 6; seed++ {
			script := formatTwoWayScript(seed, testCase.flowWords, testCase.faultLines) + expectationSeparator + "\ntrace-1 " + testCase.expected
			if failures := runScriptText(t, script).Failures; len(failures) > 0 {
				t.Errorf("%s, seed %d: failures = %v, expected none", name, seed, failures)
			}
		}
	}
}

// Each turn of a packet has the same fingerprint, and follows the last sooner than the clocks can tell.
func TestLoopOverCompactLinksNamesNoHealthyLink(t *testing.T) {
	for _, switchID := range []string{"b", "c"} {
		for _, fault := range []string{"", "kind=retransmit switch_id=a delay=50ms", "kind=drop switch_id=b on_link probability=0.02"} {
			for seed := 1; seed <= 3; seed++ {
				script := fmt.Sprintf("settings seed=%d arm_ahead record_delay.p50=200ms record_delay.p99=2s agent_delay=2ms\nflow packets_per_second=30\n", seed) +
					" stage switch_ids=a link=vxlan\n stage switch_ids=b link=vxlan\n stage switch_ids=c link=vxlan\n stage switch_ids=d\n" +
					compactTraceLine + "network-fault id=loop kind=loop switch_id=" + switchID + "\n"
				if fault != "" {
					script += "network-fault id=fault " + fault + "\n"
				} else {
					script += expectationSeparator + "\ntrace-1 outcome=dropped forward_site=b"
				}
				if failures := runScriptText(t, script).Failures; len(failures) > 0 {
					t.Errorf("loop at %s with %q, seed %d: failures = %v, expected none", switchID, fault, seed, failures)
				}
			}
		}
	}
}

func TestWildcardOverALoadBalancerGetsNoIDAfterItsSample(t *testing.T) {
	for seed := range 8 {
		script := strings.Replace(formatTwoWayScript(seed, "packets_per_second=100 source_port_count=500", ""), "switch_ids=b\n", "switch_ids=b,b2,b3\n", 1)
		if failures := runScriptText(t, script+expectationSeparator+"\ntrace-1 outcome=no_loss").Failures; len(failures) > 0 {
			t.Errorf("seed %d: failures = %v, expected none", seed, failures)
		}
	}
}

// The last hop counts the deliveries of all four traces, so a deficit gives no sign of loss in time for the standbys' counters.
func TestCompetingTracesNameALossyCompactLinkInALargeFailoverGroup(t *testing.T) {
	script := "omits_failover_groups arming_delay.p50=150ms arming_delay.p99=500ms\nflow packets_per_second=100 pattern=poisson\n" + formatRoute("vxlan", "a", "r1", "r2", "r3", "b") +
		"network-fault id=loss kind=drop switch_id=r2 on_link probability=0.3\n"
	for tag := 1; tag <= 4; tag++ {
		script += fmt.Sprintf("trace tag=%d submit_time=6.%[1]ds packet_cap=200 marks_per_second=20 window=20s hint_switch_ids=r1,r2,r3,r4,r5,r6,b\n", tag)
	}
	const seedCount = 4
	if matchCount := countVerdicts(t, script, "forward_site=r2>r3", seedCount); matchCount < seedCount {
		t.Errorf("%d of %d verdicts name the link from r2 to r3, expected all", matchCount, seedCount)
	}
}

// So many traces make each hop require keys.
func TestManyTracesOfOneFlowOverCompactLinks(t *testing.T) {
	const traceCount = 12
	for fault, expected := range map[string]string{
		"":                                      "outcome=no_loss",
		"kind=drop switch_id=b probability=0.5": "outcome=dropped forward_site=b",
		"kind=drop switch_id=c reason=acl_deny": "outcome=denied forward_site=c",
		"kind=drop switch_id=b on_link":         "outcome=dropped forward_site=b>c",
		"kind=drop switch_id=b on_link probability=0.3": "outcome=dropped forward_site=b>c",
	} {
		script := "settings seed=1 arm_ahead\nflow reply packets_per_second=600\n stage switch_ids=a link=vxlan\n stage switch_ids=b has_source_nat link=vxlan\n stage switch_ids=c\n"
		var expectations string
		for tag := 1; tag <= traceCount; tag++ {
			script += fmt.Sprintf("trace tag=%d submit_time=%dms packet_cap=200 marks_per_second=20 window=30s deadline=2m trace_replies\n", tag, 6000+200*tag)
			expectations += fmt.Sprintf("\ntrace-%d %s", tag, expected)
		}
		if fault != "" {
			script += "network-fault id=fault " + fault + "\n"
		}
		if failures := runScriptText(t, script+expectationSeparator+expectations).Failures; len(failures) > 0 {
			t.Errorf("%q: failures = %v, expected none", fault, failures)
		}
	}
}

// Each connection has one packet, so its reply precedes its key.
func TestShortConnectionsBehindANATHaveTheirRepliesSampledOverCompactLinks(t *testing.T) {
	for fault, expected := range map[string]string{"": "outcome=no_loss", "network-fault id=f kind=drop switch_id=a reason=acl_deny flows=2147483649\n": "outcome=denied reply_site=a"} {
		script := "settings seed=1 arm_ahead\nflow reply packets_per_second=10 source_port_count=60\n stage switch_ids=a link=vxlan\n stage switch_ids=b has_source_nat link=vxlan\n stage switch_ids=c\n" +
			"trace tag=1 submit_time=6s packet_cap=300 marks_per_second=30 window=30s deadline=2m trace_replies\n"
		if failures := runScriptText(t, script+fault+expectationSeparator+"\ntrace-1 "+expected).Failures; len(failures) > 0 {
			t.Errorf("%q: failures = %v, expected none", fault, failures)
		}
	}
}

// A connection that is used again gets a marked reply before the gateway has found the connections short.
func TestRepliesThatPrecedeTheFirstKeysWithholdNoLossOnlyIfLost(t *testing.T) {
	const (
		seedCount = 8
		script    = "flow reply pattern=poisson packets_per_second=100 source_port_count=500 to_outside\n stage switch_ids=a link=vxlan\n stage switch_ids=b has_source_nat link=vxlan\n" +
			" stage switch_ids=c\ntrace tag=1 submit_time=6s packet_cap=300 marks_per_second=30 window=30s deadline=2m trace_replies\n"
	)
	if count := countNoLoss(t, script, seedCount); count != seedCount {
		t.Errorf("%d of %d healthy flows give no_loss, expected all", count, seedCount)
	}
	for _, fault := range []string{"switch_id=c next_hop=b probability=0.1", "switch_id=b on_link next_hop=a probability=0.1", "switch_id=b on_link next_hop=a start=7s end=7.6s", "switch_id=c next_hop=b start=7s end=7.6s"} {
		if count := countNoLoss(t, script+"network-fault kind=drop id=loss "+fault+"\n", seedCount); count != 0 {
			t.Errorf("%d of %d traces give no_loss for replies lost with %s, expected none", count, seedCount, fault)
		}
	}
}
