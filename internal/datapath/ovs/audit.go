package ovs

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// outputPattern matches each action by which a packet can leave the pipeline, as ovs-ofctl prints it.
var outputPattern = regexp.MustCompile(`(?:^|[=,(])(output[:(]|enqueue:|bundle\(|controller\(|CONTROLLER:|IN_PORT|LOCAL|NORMAL|FLOOD|ALL)`)

// auditResult says whether the operator's flows call outputHook before every output. Without that, a packet that
// arrived and logged nothing more may have been delivered.
type auditResult struct {
	isCurrent bool
	// violation is a flow or a group that breaks the rule, or "".
	violation string
}

// areOutputsHooked audits the flows at most once in each refresh period, because a dump takes the switch's main thread.
func (a *adapter) areOutputsHooked(ctx context.Context) bool {
	if a.audit.isCurrent {
		return a.audit.violation == ""
	}
	dump, err := a.dumpPipeline(ctx)
	if err != nil {
		return false
	}
	violation := a.pipeline.findUnhookedOutput(dump)
	if violation != "" && violation != a.audit.violation {
		a.logger.Warn("silent drops are inconclusive, because a flow outputs without the hook or changes the mark",
			"hook", a.pipeline.formatResubmit(outputHook), "flow", violation)
	}
	a.audit = auditResult{isCurrent: true, violation: violation}
	return violation == ""
}

// dumpPipeline returns a line for each flow and each group of the bridge.
func (a *adapter) dumpPipeline(ctx context.Context) (string, error) {
	flows, flowError := a.bridge.runFlowCommand(ctx, "", "dump-flows", "--no-stats")
	groups, groupError := a.bridge.runFlowCommand(ctx, "", "dump-groups")
	return flows + groups, errors.Join(flowError, groupError)
}

var ownFlowPrefix = fmt.Sprintf("cookie=%#x,", uint64(flowCookie))

func isOwnFlow(line string) bool { return strings.HasPrefix(strings.TrimSpace(line), ownFlowPrefix) }

// findUnhookedOutput returns the first line of dump, other than the adapter's own, with an output that does not
// directly follow outputHook, or with an action on the mark.
func (p pipeline) findUnhookedOutput(dump string) string {
	markField := regexp.MustCompile(fmt.Sprintf(`(?i)tun_metadata%d\b`, p.metadataIndex))
	for line := range strings.Lines(dump) {
		_, actions, _ := strings.Cut(line, "actions=")
		if line = strings.TrimSpace(line); isOwnFlow(line) {
			continue
		}
		if markField.MatchString(actions) {
			return line
		}
		for _, match := range outputPattern.FindAllStringSubmatchIndex(actions, -1) {
			// A bucket and write_actions are action sets, in which an output replaces the resubmit.
			isInActionSet := strings.HasPrefix(line, "group_id=") || strings.Contains(actions[:match[2]], "write_actions(")
			if isInActionSet || !strings.HasSuffix(actions[:match[2]], p.formatResubmit(outputHook)+",") {
				return line
			}
		}
	}
	return ""
}
