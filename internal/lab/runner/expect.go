package runner

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// checkExpectation returns one line if the final verdict of trace differs from expected, and otherwise none.
func checkExpectation(expected *scenario.Expectation, trace *history.Trace, wait time.Duration) []string {
	if trace.Final.GetVerdict() == nil {
		return []string{trace.Name + " has no verdict to compare with its expectation"}
	}
	actual := describeVerdict(trace.Final)
	var differences []string
	compare := func(key, expectedValue, actualValue string) {
		if expectedValue != "" && expectedValue != actualValue {
			differences = append(differences, fmt.Sprintf("%s is %q, expected %q", key, actualValue, expectedValue))
		}
	}
	compare("outcome", expected.Outcome, actual.Outcome)
	compare("reason", expected.Reason, actual.Reason)
	compare("direction", expected.Direction, actual.Direction)
	compare("at", expected.At, actual.At)
	compare("before", expected.Before, actual.Before)
	compare("from", expected.From, actual.From)
	compare("rule_id", expected.RuleID, actual.RuleID)
	compare("rule_group", expected.RuleGroup, actual.RuleGroup)
	if expected.MTU != 0 {
		compare("mtu", fmt.Sprint(expected.MTU), fmt.Sprint(actual.MTU))
	}
	if expected.SiteCount != 0 {
		compare("site_count", strconv.Itoa(expected.SiteCount), strconv.Itoa(actual.SiteCount))
	}
	compare("path", strings.Join(expected.Path, " "), strings.Join(actual.Path, " "))
	compare("loop", strings.Join(slices.Sorted(slices.Values(expected.Loop)), " "), strings.Join(actual.Loop, " "))
	compare("forward", expected.Forward, actual.Forward)
	compare("reply", expected.Reply, actual.Reply)
	if expected.LateRecords && !actual.LateRecords {
		differences = append(differences, "no late record was attached")
	}
	compare("end_cause", expected.EndCause, actual.EndCause)
	compare("coverage", expected.Coverage, actual.Coverage)
	compare("missing_at", expected.MissingAt, actual.MissingAt)
	compare("missing_before", expected.MissingBefore, actual.MissingBefore)
	require := func(isMet bool, format string, arguments ...any) {
		if !isMet {
			differences = append(differences, fmt.Sprintf(format, arguments...))
		}
	}
	require(expected.ExcludedOutcome != actual.Outcome, "outcome is the excluded %q", actual.Outcome)
	require(expected.ExcludedReason == "" || expected.ExcludedReason != actual.Reason, "reason is the excluded %q", actual.Reason)
	require(actual.MinMissingCount >= expected.MinMissingCount, "missing_count is %d, expected at least %d", actual.MinMissingCount, expected.MinMissingCount)
	requireShare := func(name string, share, minShare, maxShare float64) {
		require(share >= minShare && share <= maxShare, "the %s share is %.3f, expected %g to %g", name, share, minShare, maxShare)
	}
	requireShare("lost", actual.MinLostShare, expected.MinLostShare, cmp.Or(expected.MaxLostShare, 1))
	requireShare("missing", actual.MinMissingShare, expected.MinMissingShare, cmp.Or(expected.MaxMissingShare, 1))
	require(regexp.MustCompile(expected.Mentions).MatchString(trace.Final.GetSummary()+" "+trace.Final.GetNextStep()),
		"the headline and the next step do not match %q", expected.Mentions)
	require(expected.MaxWait == 0 || wait <= expected.MaxWait, "the wait is %s, expected at most %s", wait.Round(time.Millisecond), expected.MaxWait)
	if len(differences) == 0 || expected.Alternative != nil && len(checkExpectation(expected.Alternative, trace, wait)) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s (%s): %s. Its verdict: %s", trace.Name, trace.Final.GetId(), strings.Join(differences, "; "), trace.Final.GetSummary())}
}

// describeVerdict returns the expectation that states everything about the verdict of trace.
func describeVerdict(trace *pb.Trace) scenario.Expectation {
	verdict := trace.GetVerdict()
	described := scenario.Expectation{
		Outcome: verdict.GetOutcome().String(), Direction: verdict.GetDirection().String(), LateRecords: trace.GetLateRecordCount() > 0,
		EndCause: verdict.GetEndCause().String(),
	}
	var deciding *pb.DirectionResult
	for _, result := range verdict.GetDirections() {
		if result.GetDirection() == pb.Direction_reply {
			described.Reply = result.GetOutcome().String()
		} else {
			described.Forward = result.GetOutcome().String()
		}
		if deciding == nil || result.GetDirection() == verdict.GetDirection() {
			deciding = result
		}
		described.SiteCount += len(result.GetLossSites())
	}
	describeCounts(deciding, &described)
	nodes := slices.SortedStableFunc(slices.Values(deciding.GetNodes()), func(a, b *pb.PathNode) int {
		return cmp.Or(cmp.Compare(a.GetHopIndex(), b.GetHopIndex()), cmp.Compare(a.GetSwitchId(), b.GetSwitchId()))
	})
	for _, node := range nodes {
		described.Path = append(described.Path, node.GetSwitchId())
	}
	described.Loop = slices.Compact(slices.Sorted(slices.Values(deciding.GetLoopSwitchIds())))
	if verdict.GetOutcome() == pb.Outcome_inconclusive {
		described.Reason = verdict.GetReason().String()
		described.At, described.From = deciding.GetCause().GetSwitchId(), deciding.GetCause().GetLastSeenSwitchId()
	} else if sites := deciding.GetLossSites(); len(sites) > 0 {
		site, drop := sites[0], sites[0].GetDrop()
		described.Reason, described.From = drop.GetReason().String(), site.GetPreviousSwitchId()
		described.RuleID, described.RuleGroup, described.MTU = cmp.Or(drop.GetRuleId(), scenario.NoRule), drop.GetRuleGroup(), drop.GetMtu()
		if site.GetKind() == pb.SiteKind_before_hop {
			described.Before = site.GetSwitchId()
		} else {
			described.At = site.GetSwitchId()
		}
	}
	return described
}

// describeCounts sets the fields of described that concern the flow counts and the lost share of result.
func describeCounts(result *pb.DirectionResult, described *scenario.Expectation) {
	described.Coverage = result.GetFlowCounts().GetCoverage().String()
	described.MinLostShare = float64(result.GetLostCount()) / float64(max(1, result.GetMarkedCount()))
	if counts := result.GetFlowCounts(); counts.GetMissingCount() > 0 {
		described.MinMissingShare = float64(counts.GetMissingCount()+counts.GetLostOrLateCount()) / float64(max(1, counts.GetEnteredCount()))
	}
	nodes := result.GetNodes()
	for _, node := range nodes {
		if missingCount := node.GetFlowCounts().GetMissingCount(); missingCount > described.MinMissingCount {
			described.MinMissingCount, described.MissingAt = missingCount, node.GetSwitchId()
		}
	}
	for _, edge := range result.GetEdges() {
		if missingCount := edge.GetFlowCounts().GetMissingCount(); missingCount > described.MinMissingCount && int(edge.GetToNodeIndex()) < len(nodes) {
			described.MinMissingCount, described.MissingAt, described.MissingBefore = missingCount, "", nodes[edge.GetToNodeIndex()].GetSwitchId()
		}
	}
}
