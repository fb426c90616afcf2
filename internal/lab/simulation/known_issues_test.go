package simulation

import (
	"slices"
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/expectedfailure"
	"github.com/curiocloud/hoptrace/internal/testrequire"
)

const (
	forwardTraceLine = "trace tag=1 submit_time=8s packet_cap=300 marks_per_second=30 window=1m deadline=5m\n"
	// The checker's gate for a false claim, and the failure for a line after expectationSeparator.
	wrongVerdictKind, unexpectedVerdictKind = "wrong_verdict_count", "unexpected_verdict"
)

// knownIssue is a script that passes without trigger. With it, every failure has expectedKind and expectedCause.
type knownIssue struct {
	script, trigger, expectedVerdict string
	expectedKind, expectedCause      string
}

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
			failures := runScriptText(t, issue.script+issue.trigger+expectation).Failures
			if slices.ContainsFunc(failures, func(failure Failure) bool {
				return failure.Kind != issue.expectedKind || !strings.Contains(failure.Cause, issue.expectedCause)
			}) {
				t.Fatalf("failures = %v, expected only %s with %q", failures, issue.expectedKind, issue.expectedCause)
			}
			expectedfailure.Run(t, description, func(t testing.TB) {
				if len(failures) > 0 {
					t.Errorf("failures = %v, expected none", failures)
				}
			})
		})
	}
}

func TestLosslessLinkIsNeverNamed(t *testing.T) {
	const takeover = "flow to_outside packets_per_second=10\n stage switch_ids=a\n stage switch_ids=g1 standby_id=g2\n" + forwardTraceLine +
		"network-fault kind=takeover switch_id=a id=move on_link flows=1 next_hop=g1 receiver=g2\n"
	runKnownIssues(t, map[string]knownIssue{
		"a link that delays packets by 30 s is named": {
			script:       "flow packets_per_second=10\n" + twoHosts + forwardTraceLine,
			trigger:      "network-fault kind=delay switch_id=a id=slow on_link delay=30s\n",
			expectedKind: wrongVerdictKind, expectedCause: "site between a and b",
		},
		"the link to the old switch is named if its standby gets only damaged marks": {
			script: takeover, trigger: "network-fault kind=corrupt_mark switch_id=a id=damage on_link\n",
			expectedKind: wrongVerdictKind, expectedCause: "site between a and g1",
		},
	})
}

func TestEveryLossySiteIsNamed(t *testing.T) {
	const lossyLink = twoHosts + forwardTraceLine + "network-fault kind=drop switch_id=a id=loss on_link probability=0.03\n"
	runKnownIssues(t, map[string]knownIssue{
		"a link that loses a few percent is not named without flow counters": {
			script: "flow packets_per_second=50\n" + lossyLink, trigger: "tracer-fault kind=use_protocol_1 id=old\n",
			expectedVerdict: "trace-1 forward_site=a>b", expectedKind: unexpectedVerdictKind, expectedCause: "reason=mark_unverified",
		},
		"a link that loses a few percent is not named if it reorders packets": {
			script: "flow packets_per_second=200\n" + lossyLink, trigger: "network-fault kind=delay switch_id=a id=jitter on_link jitter=500ms\n",
			expectedVerdict: "trace-1 forward_site=a>b", expectedKind: unexpectedVerdictKind, expectedCause: "reason=mark_unverified",
		},
		"an early end omits a site whose loss begins later in the window": {
			script: "flow packets_per_second=50\n" + twoHosts + " stage switch_ids=c\n" + strings.Replace(forwardTraceLine, "=30 ", "=10 ", 1) +
				"network-fault kind=drop switch_id=b id=later probability=0.5 start=25s\n",
			trigger:         "network-fault kind=drop switch_id=c id=earlier probability=0.2\n",
			expectedVerdict: "trace-1 forward_site=b", expectedKind: unexpectedVerdictKind, expectedCause: "outcome=dropped forward_site=c",
		},
	})
}
