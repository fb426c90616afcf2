package ovs

import (
	"context"
	"regexp"
	"strings"
)

// maxRecirculationCount is the most that the operator's flows may take if a marked packet is to have its size checked. The
// datapath drops a packet beyond 6. The two tunnels and the check take one each, and one is left for a bond.
const maxRecirculationCount = 2

var (
	// stagePattern matches the table of a flow that is not in table 0, or the number of a group.
	stagePattern = regexp.MustCompile(`\btable=(\d+)|\bgroup_id=(\d+)`)
	// jumpPattern matches an action that continues in a table or a group. A resubmit without a table stays in its own.
	jumpPattern = regexp.MustCompile(`(?:goto_table:|resubmit\([^,)]*,|\bct\([^ ]*?table=)(\d+)|\bgroup:(\d+)|resubmit:`)
	// recirculationPattern matches what may recirculate a packet. A select group does so for its hash.
	recirculationPattern = regexp.MustCompile(`\bct\([^ ]*?table=|pop_mpls|decap\(|type=select`)
)

// pipelineRule is a flow or a group.
type pipelineRule struct {
	stage              string
	recirculationCount int
	nextStages         []string
}

func formatStage(submatches []string, fallback string) string {
	switch {
	case submatches != nil && submatches[1] != "":
		return "table " + submatches[1]
	case submatches != nil && submatches[2] != "":
		return "group " + submatches[2]
	}
	return fallback
}

// mayExhaustRecirculations reports whether a packet can take more than maxRecirculationCount in the flows and groups of dump,
// other than the adapter's own. It ignores their matches, so a loop with a recirculation counts as endless.
func mayExhaustRecirculations(dump string) bool {
	var rules []pipelineRule
	for line := range strings.Lines(dump) {
		header, actions, hasActions := strings.Cut(line, "actions=")
		if !hasActions || isOwnFlow(line) {
			continue
		}
		rule := pipelineRule{stage: formatStage(stagePattern.FindStringSubmatch(header), "table 0"), recirculationCount: len(recirculationPattern.FindAllString(line, -1))}
		for _, jump := range jumpPattern.FindAllStringSubmatch(actions, -1) {
			rule.nextStages = append(rule.nextStages, formatStage(jump, rule.stage))
		}
		rules = append(rules, rule)
	}
	counts := map[string]int{}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, rule := range rules {
			// A recirculation in one called stage also applies to the actions that follow the call.
			count := rule.recirculationCount
			for _, stage := range rule.nextStages {
				count += counts[stage]
			}
			if count = min(count, maxRecirculationCount+1); count > counts[rule.stage] {
				counts[rule.stage], hasChanged = count, true
			}
		}
	}
	return counts["table 0"] > maxRecirculationCount
}

// auditRecirculations decides whether the flows for the paths may check the size of a marked packet.
func (a *adapter) auditRecirculations(ctx context.Context) error {
	dump, err := a.dumpPipeline(ctx)
	if err != nil {
		return err
	}
	wasAllowed := !a.forbidsSizeChecks
	if a.forbidsSizeChecks = mayExhaustRecirculations(dump); a.forbidsSizeChecks && wasAllowed {
		a.logger.Warn("marks are removed toward peers that may have no room for them, because the flows may leave no recirculation for a size check",
			"max_recirculation_count", maxRecirculationCount)
	}
	return nil
}
