package explain

import (
	"fmt"
	"slices"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxFindingGroupCount = 3

// FormatStatus returns the outcome of trace, or "running".
func FormatStatus(trace *pb.Trace) string {
	if trace.GetVerdict() == nil {
		return "running"
	}
	return trace.GetVerdict().GetOutcome().String()
}

// FormatFinding returns the verdict of trace in a few words, for a table: the major groups of packets that were not shown
// delivered, largest first, and the longest delay if it stands out. For a running trace it has the notices.
func FormatFinding(trace *pb.Trace) string { return FormatFindingAt(trace, "") }

// FormatFindingAt is FormatFinding with every group that names switchID, in any letter case, however small it is.
func FormatFindingAt(trace *pb.Trace, switchID string) string {
	verdict := trace.GetVerdict()
	var labels []string
	if verdict == nil {
		for _, notice := range trace.GetNotices() {
			labels = append(labels, wording{trace: trace}.describeUncertainty(nil, notice))
		}
		return prefixIfSet("provisional: ", joinClauses(labels...))
	}
	directions := listDirections(verdict)
	// The largest site is shown however small it is, unless the outcome is not its own.
	needsSite := verdict.GetOutcome() != pb.Outcome_inconclusive
	for _, group := range mergeGroups(directions) {
		if group.isMajor && len(labels) < maxFindingGroupCount || group.site != nil && needsSite || group.namesSwitch(switchID) {
			labels = append(labels, labelDirection(group.result.GetDirection())+labelGroup(group))
			needsSite = needsSite && group.site == nil
		}
	}
	if delays := listHeadlineDelays(verdict); len(delays) > 0 {
		labels = append(labels, fmt.Sprintf("%sdelay of %s %s", labelDirection(delays[0].direction), FormatDuration(delays[0].mean), delays[0].formatLocation()))
	}
	if verdict.GetOutcome() == pb.Outcome_no_loss {
		labels = append(labels, fmt.Sprintf("%d delivered", directions[0].result.GetDeliveredCount()))
		if interruptions := directions[0].result.GetInterruptions(); len(interruptions) > 0 {
			labels = append(labels, Sanitize(interruptions[0].GetSwitchId()+" "+getInterruptionVerb(interruptions[0])))
		}
	}
	if verdict.GetProbe() {
		return "probes: " + joinClauses(labels...)
	}
	return joinClauses(labels...)
}

func (g packetGroup) namesSwitch(switchID string) bool {
	return switchID != "" && slices.ContainsFunc([]string{g.site.GetSwitchId(), g.site.GetPreviousSwitchId(), g.cause.GetSwitchId()},
		func(named string) bool { return strings.EqualFold(named, switchID) })
}

func labelDirection(direction pb.Direction) string {
	if direction == pb.Direction_reply {
		return "reply: "
	}
	return ""
}

func labelGroup(group packetGroup) string {
	site, cause, markedCount := group.site, group.cause, group.result.GetMarkedCount()
	share := fmt.Sprintf("%d/%d", site.GetPacketCount(), markedCount)
	if group.unmarkedCount > 0 {
		share = fmt.Sprintf("%d unmarked", group.unmarkedCount)
	}
	switch {
	case site.GetKind() == pb.SiteKind_before_hop:
		return share + " " + FormatSiteLocation(site)
	case site != nil:
		return fmt.Sprintf("%s %s (%s)", share, FormatSiteLocation(site), labelSite(site))
	case cause.GetReason() == pb.InconclusiveReason_unsampled_loss:
		return Sanitize(cause.GetReason().String() + prefixIfSet(" ", formatCountedLocation(cause)))
	case cause.GetReason() == pb.InconclusiveReason_no_traffic:
		return cause.GetReason().String()
	case group.packetCount == 0:
		return Sanitize(cause.GetReason().String() + prefixIfSet(": ", cause.GetSwitchId()))
	default:
		return Sanitize(fmt.Sprintf("%s%s (%d unproven)", cause.GetReason(), prefixIfSet(": ", cause.GetSwitchId()), group.packetCount))
	}
}

// labelSite returns the rule or the reason of site in a word or two.
func labelSite(site *pb.LossSite) string {
	if IsDenial(site) {
		return labelDenial(site.GetDrop())
	}
	return max(site.GetDrop().GetReason(), pb.DropReason_unknown).String()
}
