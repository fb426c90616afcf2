package simulation

import (
	"strings"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// These tests check that a verdict's wording is true at the limits in docs/limits.md and docs/known-issues.md.

func runForTrace(t *testing.T, script string) *pb.Trace {
	t.Helper()
	return runScriptText(t, script).History.Traces[0].Final
}

func requireInSummary(t *testing.T, trace *pb.Trace, expected string) {
	t.Helper()
	if !strings.Contains(trace.GetSummary(), expected) {
		t.Errorf("summary = %q, expected %q in it", trace.GetSummary(), expected)
	}
}

func TestVerySlowLinkIsSaidOnlyToMissItsTimeout(t *testing.T) {
	script := func(delay string) string {
		return "flow packets_per_second=10\n" + twoHosts + forwardTraceLine + "network-fault kind=delay switch_id=a id=slow on_link delay=" + delay + "\n"
	}
	requireInSummary(t, runForTrace(t, script("30s")), "sent by a, not seen by b within 5 s")
	if result, _ := runScript(t, "settings seed=1 arm_ahead\n"+script("4.5s")); len(result.GetDirections()[0].GetLossSites()) > 0 {
		t.Errorf("sites = %v for a link that delivers within 5 s, expected none", result.GetDirections()[0].GetLossSites())
	}
}

func TestEarlyEndStatesAPeriodBeforeTheLossOfALaterSite(t *testing.T) {
	const submitTime, laterLossTime = 8 * time.Second, 25 * time.Second
	trace := runForTrace(t, "flow packets_per_second=50\n"+twoHosts+" stage switch_ids=c\n"+strings.Replace(forwardTraceLine, "=30 ", "=10 ", 1)+
		"network-fault kind=drop switch_id=b id=later probability=0.5 start="+laterLossTime.String()+"\n"+
		"network-fault kind=drop switch_id=c id=earlier probability=0.2\n")
	requireInSummary(t, trace, "so it shows no loss that began later")
	if period := trace.GetVerdict().GetDirections()[0].GetSamplePeriod(); period == nil || submitTime+period.GetEnd().AsDuration() >= laterLossTime {
		t.Errorf("sample_period = %v, expected an end before %s of the run", period, laterLossTime)
	}
}

func TestVerySlowLinkAndLaterSiteGetTheirTrueVerdicts(t *testing.T) {
	runKnownIssues(t, map[string]knownIssue{
		"a link that delays packets by 30 s is named": {
			script:  "flow packets_per_second=10\n" + twoHosts + forwardTraceLine,
			trigger: "network-fault kind=delay switch_id=a id=slow on_link delay=30s\n", expectedCause: "site between a and b",
		},
		"an early end omits a site whose loss begins later in the window": {
			script: "flow packets_per_second=50\n" + twoHosts + " stage switch_ids=c\n" + strings.Replace(forwardTraceLine, "=30 ", "=10 ", 1) +
				"network-fault kind=drop switch_id=b id=later probability=0.5 start=25s\n",
			trigger:         "network-fault kind=drop switch_id=c id=earlier probability=0.2\n",
			expectedVerdict: "trace-1 forward_site=b", expectedCause: "outcome=dropped forward_site=c",
		},
	})
}

func TestLossRateIsGivenOnlyByCompleteCounts(t *testing.T) {
	const script = "flow pattern=poisson packets_per_second=20\n" + twoHosts + forwardTraceLine + "network-fault kind=drop switch_id=a id=loss probability=0.2\n"
	const caveat = "marks do not give the flow's loss rate"
	requireInSummary(t, runForTrace(t, script+"tracer-fault kind=omit_capabilities id=old\n"), caveat)
	counted := runForTrace(t, script)
	if requireInSummary(t, counted, "flow counts show"); strings.Contains(counted.GetSummary(), caveat) {
		t.Errorf("summary = %q, expected no caveat beside complete counts", counted.GetSummary())
	}
}

func TestRepliesOfABalancedWildcardAreClearedOnlyForMarkedConnections(t *testing.T) {
	trace := runForTrace(t, shortConnections+wildcardRoutes["load balancer"]+defaultTraceLine)
	if requireInSummary(t, trace, "only connections with a marked request are covered"); trace.GetVerdict().GetOutcome() != pb.Outcome_no_loss {
		t.Errorf("outcome = %s, expected no_loss", trace.GetVerdict().GetOutcome())
	}
}
