package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const forwardTraceLine = "trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=1m deadline=5m\n"

// knownIssue is a script that passes, with expectedVerdict if that is set. With trigger appended, it fails with expectedCause.
type knownIssue struct{ script, trigger, expectedVerdict, expectedCause string }

func runScriptText(t testing.TB, text string) Outcome {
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

func TestLosslessRerouteGivesNoLoss(t *testing.T) {
	const armPerTrace, noLoss = "settings arm_ahead=false\n", "trace-1 outcome=no_loss"
	runKnownIssues(t, map[string]knownIssue{
		"with per-trace arming, a migration of the destination during a trace is inconclusive": {
			script:          armPerTrace + "flow packets_per_second=30\n stage switch_ids=a\n stage switch_ids=r1\n stage switch_ids=b\n" + forwardTraceLine,
			trigger:         "reroute time=16s\n stage switch_ids=a\n stage switch_ids=r2\n stage switch_ids=c\n",
			expectedVerdict: noLoss, expectedCause: "reason=hop_not_armed",
		},
	})
	lateReroute := armPerTrace + "flow packets_per_second=12 source_port_count=6\n stage switch_ids=a\n stage switch_ids=r1,r2\n stage switch_ids=r3\n stage switch_ids=b\n" +
		strings.Replace(forwardTraceLine, "=30 ", "=10 ", 1) + "reroute time=36s\n stage switch_ids=a\n stage switch_ids=r4\n stage switch_ids=r5\n stage switch_ids=b\n"
	if failures := runScriptText(t, lateReroute+expectationSeparator+"\n"+noLoss).Failures; len(failures) > 0 {
		t.Errorf("failures with a late reroute of several connections = %v, expected none", failures)
	}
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
