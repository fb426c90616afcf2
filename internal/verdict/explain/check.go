package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxListedSwitchCount bounds the switches that a CheckFinding names.
const maxListedSwitchCount = 10

// CheckFinding is one limitation, and the switches that have it. Its texts are sanitized.
type CheckFinding struct {
	IsBlocking            bool
	Topic, Effect, Remedy string
	// Switches names the first ones, and Example is the detail of one.
	Switches, Example string
	switchIDs         []string
}

// SummarizeChecks counts the switches of checks by their traceability.
func SummarizeChecks(checks []*pb.SwitchCheck) string {
	counts := map[pb.Traceability]int{}
	for _, check := range checks {
		counts[check.GetTraceability()]++
	}
	return fmt.Sprintf("Of %s, %d can be traced in full, %d in part and %d not at all.", FormatCount(len(checks), "switch"),
		counts[pb.Traceability_traceable], counts[pb.Traceability_partly_traceable], counts[pb.Traceability_untraceable])
}

// GroupLimitations returns the distinct limitations of checks: first those that block, and then those of the most switches.
func GroupLimitations(checks []*pb.SwitchCheck) (findings []*CheckFinding) {
	byText := map[[2]string]*CheckFinding{}
	for _, check := range checks {
		for _, limitation := range check.GetLimitations() {
			key := [2]string{limitation.GetEffect(), limitation.GetRemedy()}
			if byText[key] == nil {
				byText[key] = &CheckFinding{
					IsBlocking: limitation.GetIsBlocking(), Topic: strings.TrimPrefix(limitation.GetTopic().String(), "topic_"),
					Effect: Sanitize(limitation.GetEffect()), Remedy: Sanitize(limitation.GetRemedy()),
					Example: Sanitize(prefixIfSet(check.GetSwitchId()+": ", limitation.GetDetail())),
				}
				findings = append(findings, byText[key])
			}
			byText[key].switchIDs = append(byText[key].switchIDs, check.GetSwitchId())
		}
	}
	for _, finding := range findings {
		finding.switchIDs = slices.Compact(finding.switchIDs)
		listed := slices.Clone(finding.switchIDs[:min(len(finding.switchIDs), maxListedSwitchCount)])
		if omittedCount := len(finding.switchIDs) - len(listed); omittedCount > 0 {
			listed = append(listed, fmt.Sprint(omittedCount, " more"))
		}
		finding.Switches = Sanitize(joinList(listed))
	}
	rank := map[bool]int{true: 0, false: 1}
	slices.SortStableFunc(findings, func(left, right *CheckFinding) int {
		return cmp.Or(rank[left.IsBlocking]-rank[right.IsBlocking], len(right.switchIDs)-len(left.switchIDs))
	})
	return findings
}

// FormatStatus returns what f means for its switches.
func (f *CheckFinding) FormatStatus() string {
	if f.IsBlocking {
		return "not traceable"
	}
	return "partly traceable"
}
