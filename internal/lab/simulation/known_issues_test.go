package simulation

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testrequire"
)

const forwardTraceLine = "trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=1m deadline=5m\n"

// knownIssue is a script that passes, with expectedVerdict if that is set. With trigger appended, it fails with expectedCause.
type knownIssue struct{ script, trigger, expectedVerdict, expectedCause string }

func runScriptText(t *testing.T, text string) Outcome {
	t.Helper()
	script, err := ReadScript(strings.NewReader("settings seed=1 arm_ahead\n" + text))
	testrequire.NoError(t, err)
	return script.Run()
}

func runKnownIssues(t *testing.T, issuesByDescription map[string]knownIssue) {
	for description, issue := range issuesByDescription {
		t.Run(description, func(t *testing.T) {
			t.Parallel()
			expectation := expectationSeparator + "\n" + issue.expectedVerdict
			if failures := runScriptText(t, issue.script+expectation).Failures; len(failures) > 0 {
				t.Fatalf("failures without %q = %v, expected none", issue.trigger, failures)
			}
			expectFailures(t, description, runScriptText(t, issue.script+issue.trigger+expectation).Failures, issue.expectedCause)
		})
	}
}

// expectFailures reports failures as the expected failure description. One without expectedCause fails t.
func expectFailures(t *testing.T, description string, failures []Failure, expectedCause string) {
	t.Helper()
	if slices.ContainsFunc(failures, func(failure Failure) bool { return !strings.Contains(failure.Cause, expectedCause) }) {
		t.Fatalf("failures = %v, expected only ones with %q", failures, expectedCause)
	}
	expectedfailure.Run(t, description, func(t testing.TB) {
		if len(failures) > 0 {
			t.Errorf("failures = %v, expected none", failures)
		}
	})
}

func TestLosslessLinkIsNeverNamed(t *testing.T) {
	runKnownIssues(t, map[string]knownIssue{
		// Whichever router the flow is sent to, the other receives it.
		"the link to the old switch is named if the inventory does not list its standby": {
			script: "flow packets_per_second=10\n stage switch_ids=a\n stage switch_ids=r1,r2\n stage switch_ids=b\n" + forwardTraceLine,
			trigger: "network-fault kind=takeover switch_id=a id=move-1 on_link next_hop=r1 receiver=r2\n" +
				"network-fault kind=takeover switch_id=a id=move-2 on_link next_hop=r2 receiver=r1\n",
			expectedCause: "site between a and r",
		},
	})
}

func TestStrippedMarkIsNeverAmongTheLosses(t *testing.T) {
	runKnownIssues(t, map[string]knownIssue{
		"a link that loses packets while it strips a few marks has stripped marks among its losses": {
			script:  "flow packets_per_second=100\n" + twoHosts + forwardTraceLine + formatLinkFault("drop", "probability=0.5"),
			trigger: formatLinkFault("strip_mark", "probability=0.05"), expectedCause: "site between a and b",
		},
	})
}

func TestEveryLossySiteIsNamed(t *testing.T) {
	const lossyLink = twoHosts + forwardTraceLine + "network-fault kind=drop switch_id=a id=loss on_link probability=0.03\n"
	runKnownIssues(t, map[string]knownIssue{
		"a link that loses a few percent is not named if it reorders packets": {
			script: "flow packets_per_second=200\n" + lossyLink, trigger: "network-fault kind=delay switch_id=a id=jitter on_link jitter=500ms\n",
			expectedVerdict: "trace-1 forward_site=a>b", expectedCause: "reason=mark_unverified",
		},
		"an outage of 3 s that begins in the last second of the sample is not named": {
			script:        "flow packets_per_second=50\n" + twoHosts + forwardTraceLine,
			trigger:       "network-fault kind=drop switch_id=a id=loss on_link start=17.3s end=20.3s\n" + expectationSeparator + "\ntrace-1 forward_site=a>b\n",
			expectedCause: "reason=mark_unverified",
		},
		"a link that is dead just before its sender restarts is not named": {
			script:          "flow packets_per_second=50\n" + twoHosts + forwardTraceLine + "network-fault kind=drop switch_id=a id=loss on_link start=12s end=13s\n",
			trigger:         "tracer-fault kind=restart_agent switches=a id=restart start=13s keeps_records\n",
			expectedVerdict: "trace-1 forward_site=a>b", expectedCause: "reason=mark_unverified",
		},
	})
}

func TestSlightlyLossyLinkWithoutFlowCountersIsNamed(t *testing.T) {
	runRareIssue(t, "a link that loses a few percent is often not named without flow counters",
		"settings arm_ahead\nflow packets_per_second=50\n"+twoHosts+forwardTraceLine+"network-fault kind=drop switch_id=a id=loss on_link probability=0.03\n"+
			"tracer-fault kind=use_protocol_1 id=old\n"+expectationSeparator+"\ntrace-1 forward_site=a>b", 1, "reason=mark_unverified")
}

func TestRareLinkFaultsKeepEveryPromise(t *testing.T) {
	for name, issue := range map[string]struct {
		description, expectedCause string
		firstSeed                  uint64
	}{
		"two-brief-detours":            {"a lossless link is named if a second detour that strips marks coincides with its last reading", "site between a and b", 121},
		"late-packets-beside-a-loss":   {"beside a real loss, missing_count includes late packets", "missing_count is", 1},
		"untrue-mark-lost-with-jitter": {"a lossy link with a second of jitter gives mark_lost", "the reason mark_lost", 1},
	} {
		t.Run(name, func(t *testing.T) {
			script, err := os.ReadFile("testdata/open/" + name + ".txt")
			testrequire.NoError(t, err)
			runRareIssue(t, issue.description, string(script), issue.firstSeed, issue.expectedCause)
		})
	}
}

func TestLosslessRerouteGivesNoLoss(t *testing.T) {
	const armPerTrace, noLoss = "settings arm_ahead=false\n", "trace-1 outcome=no_loss"
	runKnownIssues(t, map[string]knownIssue{
		"with per-trace arming, a migration of the destination during a trace is inconclusive": {
			script:          armPerTrace + "flow packets_per_second=30\n stage switch_ids=a\n stage switch_ids=r1\n stage switch_ids=b\n" + forwardTraceLine,
			trigger:         "reroute time=16s\n stage switch_ids=a\n stage switch_ids=r2\n stage switch_ids=c\n",
			expectedVerdict: noLoss, expectedCause: "reason=hop_not_armed",
		},
		"with per-trace arming, a reroute of several connections late in the sample is inconclusive": {
			script: armPerTrace + "flow packets_per_second=12 source_port_count=6\n stage switch_ids=a\n stage switch_ids=r1,r2\n stage switch_ids=r3\n stage switch_ids=b\n" +
				strings.Replace(forwardTraceLine, "=30 ", "=10 ", 1),
			trigger:         "reroute time=36s\n stage switch_ids=a\n stage switch_ids=r4\n stage switch_ids=r5\n stage switch_ids=b\n",
			expectedVerdict: noLoss, expectedCause: "reason=sample_incomplete",
		},
	})
}

// runRareIssue runs script with firstSeed, and then with others until one fails, because any change of timing moves a rare
// failure to other seeds. Every failure must have expectedCause.
func runRareIssue(t *testing.T, description, script string, firstSeed uint64, expectedCause string) {
	const seedCount = 1000
	t.Parallel()
	parsed, err := ReadScript(strings.NewReader(script))
	testrequire.NoError(t, err)
	var failures []Failure
	for parsed.Schedule.Seed = firstSeed; len(failures) == 0 && parsed.Schedule.Seed < firstSeed+seedCount; parsed.Schedule.Seed++ {
		failures = parsed.Run().Failures
	}
	expectFailures(t, description, failures, expectedCause)
}

func TestHealthyBackendsThatArmSlowlyGiveNoLoss(t *testing.T) {
	runRareIssue(t, "a healthy flow over 20 backends that arm slowly is often inconclusive",
		"settings arm_ahead arming_delay.p50=1.5s arming_delay.p99=5s\nflow packets_per_second=100 source_port_count=512 reply\n"+
			" stage switch_ids=host\n stage switch_ids=lb\n stage "+formatSwitchIDs("backend", 20)+"\n"+defaultTraceLine+expectationSeparator+"\ntrace-1 outcome=no_loss",
		4, "reply_reason=sample_incomplete")
}
