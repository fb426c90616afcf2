package explain

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// hasFlowCounts is false for a verdict from evidence of version 2, which says nothing of flow counters.
func hasFlowCounts(result *pb.DirectionResult) bool {
	return result.GetFlowCounts() != nil || result.GetSamplePeriod() != nil
}

// omitsLoss reports whether counts are partial and miss fewer packets than the lostCount marked ones that were lost there, as
// when a connection loses every packet. Their figure would contradict the verdict.
func omitsLoss(counts *pb.FlowCounts, lostCount uint32) bool {
	return counts.GetCoverage() == pb.CountCoverage_counts_partial && counts.GetMissingCount() < uint64(lostCount)
}

// isBlind reports whether counts are partial and miss nothing. A loss may be in the rest, so they state no zero.
func (w wording) isBlind(counts *pb.FlowCounts) bool {
	return counts.GetCoverage() == pb.CountCoverage_counts_partial && counts.GetMissingCount()+counts.GetLostOrLateCount() == 0 &&
		(w.trace.GetVerdict() == nil || fact.DeliveryBalances.AppliesTo(w.trace.GetVerdict().GetFormatVersion()))
}

// formatSectionCounts is formatFlowCounts by the rules of the verdict's format.
func (w wording) formatSectionCounts(counts *pb.FlowCounts, lostCount uint32) string {
	if w.isBlind(counts) && lostCount == 0 {
		return fmt.Sprintf("%d (partial)", counts.GetEnteredCount())
	}
	return formatFlowCounts(counts, lostCount)
}

// summarizePathCounts is summarizeFlowCounts by the rules of the verdict's format.
func (w wording) summarizePathCounts(result *pb.DirectionResult) string {
	if counts := result.GetFlowCounts(); w.isBlind(counts) {
		return "flow counts are partial and cover " + FormatCount(counts.GetEnteredCount(), "packet")
	}
	return summarizeFlowCounts(result)
}

// formatFlowCounts returns the counts of a hop or a link, which lost lostCount marked packets, as "5000, 3 missing".
func formatFlowCounts(counts *pb.FlowCounts, lostCount uint32) string {
	if omitsLoss(counts, lostCount) {
		return "partly counted"
	}
	text := fmt.Sprintf("%d, %d missing", counts.GetEnteredCount(), counts.GetMissingCount())
	if lateCount := counts.GetLostOrLateCount(); lateCount > 0 && counts.GetMissingCount() > 0 {
		text += fmt.Sprintf(", %d lost or late", lateCount)
	} else if lateCount > 0 {
		text = fmt.Sprintf("%d, %d lost or late", counts.GetEnteredCount(), lateCount)
	}
	switch counts.GetCoverage() {
	case pb.CountCoverage_counts_complete:
		return text
	case pb.CountCoverage_counts_partial:
		return text + " (partial)"
	default:
		return "not counted"
	}
}

// formatMissing returns "50 of 50000 packets (0.1%) missing".
func formatMissing(counts *pb.FlowCounts) string {
	missingCount, lateCount, entered := counts.GetMissingCount(), counts.GetLostOrLateCount(), FormatCount(counts.GetEnteredCount(), "packet")
	switch {
	case lateCount > 0 && missingCount > 0:
		return fmt.Sprintf("%d of %s missing and %d lost or late (%s in all)", missingCount, entered, lateCount, formatLossRate(missingCount+lateCount, counts))
	case lateCount > 0:
		return fmt.Sprintf("%d of %s lost or late", lateCount, entered)
	case missingCount == 0 || counts.GetEnteredCount() == 0:
		return fmt.Sprintf("%d of %s missing", missingCount, entered)
	default:
		return fmt.Sprintf("%d of %s (%s) missing", missingCount, entered, formatLossRate(missingCount, counts))
	}
}

// formatLossRate returns lostCount, which is not 0, as a percentage of the packets that counts saw enter.
func formatLossRate(lostCount uint64, counts *pb.FlowCounts) string {
	percentage := 100 * float64(lostCount) / float64(max(1, counts.GetEnteredCount()))
	precision := 1
	for scaled := percentage; scaled < 0.1; scaled *= 10 {
		precision++
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(percentage, 'f', precision, 64), 64)
	return formatNumber(rounded) + "%"
}

// summarizeFlowCounts returns a clause on the counts from the first hop to the last, or "" if result has none.
func summarizeFlowCounts(result *pb.DirectionResult) string {
	switch counts := result.GetFlowCounts(); {
	case !hasFlowCounts(result):
		return ""
	case counts.GetCoverage() == pb.CountCoverage_counts_absent && result.GetDeliveredCount() == 0:
		// The path has no last hop to count at.
		return ""
	case counts.GetCoverage() == pb.CountCoverage_counts_complete || counts.GetCoverage() == pb.CountCoverage_counts_partial:
		return describeFlowCounts(counts, counts.GetCoverage())
	default:
		return "flow counts are absent"
	}
}

// describeFlowCounts returns a clause on counts, which are those of a direction with coverage, or of a period of it.
func describeFlowCounts(counts *pb.FlowCounts, coverage pb.CountCoverage) string {
	switch {
	case coverage == pb.CountCoverage_counts_complete:
		return "flow counts show " + formatMissing(counts)
	case counts.GetMissingCount() > 0:
		return "flow counts are partial and show at least " + formatMissing(counts)
	default:
		return "flow counts are partial and show " + formatMissing(counts)
	}
}

// findCountsAt returns the counts of the hop or link that cause, an unsampled_loss, points to.
func findCountsAt(result *pb.DirectionResult, cause *pb.Uncertainty) *pb.FlowCounts {
	var largest *pb.FlowCounts
	consider := func(isAtCause bool, counts *pb.FlowCounts) {
		if isAtCause && counts.GetMissingCount() > largest.GetMissingCount() {
			largest = counts
		}
	}
	nodes := result.GetNodes()
	for _, node := range nodes {
		consider(!isOnLink(cause) && node.GetSwitchId() == cause.GetSwitchId(), node.GetFlowCounts())
	}
	for _, edge := range result.GetEdges() {
		if from, to := int(edge.GetFromNodeIndex()), int(edge.GetToNodeIndex()); from < len(nodes) && to < len(nodes) {
			consider(nodes[from].GetSwitchId() == cause.GetLastSeenSwitchId() && nodes[to].GetSwitchId() == cause.GetSwitchId(), edge.GetFlowCounts())
		}
	}
	return largest
}

func isOnLink(cause *pb.Uncertainty) bool {
	return cause.GetLastSeenSwitchId() != "" && cause.GetLastSeenSwitchId() != cause.GetSwitchId()
}

// formatCountedLocation returns where the packets of cause, an unsampled_loss, are missing, or "".
func formatCountedLocation(cause *pb.Uncertainty) string {
	if isOnLink(cause) {
		return "between " + cause.GetLastSeenSwitchId() + " and " + cause.GetSwitchId()
	}
	return prefixIfSet("at ", cause.GetSwitchId())
}

func (w wording) describeUnsampledLoss(result *pb.DirectionResult, cause *pb.Uncertainty) string {
	text := "no marked packet was lost, but flow counts show missing packets"
	counts, localCounts := result.GetFlowCounts(), findCountsAt(result, cause)
	if counts.GetMissingCount() == 0 {
		counts = localCounts
	}
	if counts.GetMissingCount() > 0 {
		text = "no marked packet was lost, but flow counts show " + formatMissing(counts)
	}
	text += prefixIfSet(" ", w.formatMissingTimes(result))
	share := ", most "
	if localCount := localCounts.GetMissingCount(); localCount > 0 && localCount >= counts.GetMissingCount() {
		share = ", all "
	} else if localCount > 0 {
		share = fmt.Sprintf(", %d of them ", localCount)
	}
	return text + prefixIfSet(share, formatCountedLocation(cause))
}

// formatMissingTimes returns when the counts of result miss packets, or "".
func (w wording) formatMissingTimes(result *pb.DirectionResult) string {
	return w.formatLossTimes(result, func(period *pb.TimelinePeriod) bool { return period.GetFlowMissingCount() > 0 })
}

// wholePathLocation is the location of missing packets that no single hop or link accounts for.
const wholePathLocation = "on the path"

// findMostMissing returns the hop or link of result whose counts miss most packets, or the path if none misses any.
func findMostMissing(result *pb.DirectionResult) (location string, missingCount uint64) {
	consider := func(counts *pb.FlowCounts, name string) {
		if count := counts.GetMissingCount() + counts.GetLostOrLateCount(); count > missingCount {
			location, missingCount = name, count
		}
	}
	nodes := result.GetNodes()
	for _, node := range nodes {
		consider(node.GetFlowCounts(), "at "+node.GetSwitchId())
	}
	for _, edge := range result.GetEdges() {
		if from, to := int(edge.GetFromNodeIndex()), int(edge.GetToNodeIndex()); from < len(nodes) && to < len(nodes) {
			consider(edge.GetFlowCounts(), "between "+nodes[from].GetSwitchId()+" and "+nodes[to].GetSwitchId())
		}
	}
	if missingCount == 0 {
		consider(result.GetFlowCounts(), wholePathLocation)
	}
	return location, missingCount
}

func countMostMissing(result *pb.DirectionResult) uint64 {
	_, missingCount := findMostMissing(result)
	return missingCount
}

func hasMissingCounts(result *pb.DirectionResult) bool { return countMostMissing(result) > 0 }

func suggestForMissingCounts(result *pb.DirectionResult) string {
	location, missingCount := findMostMissing(result)
	return fmt.Sprintf("Look first %s, where the flow counts miss %s. Counts are no proof: a packet may have been late or rerouted.", location, FormatCount(missingCount, "packet"))
}

// isAboutMissingPackets reports whether cause, a sample_incomplete, says that counted packets did not come out.
func isAboutMissingPackets(cause *pb.Uncertainty) bool {
	return strings.Contains(cause.GetDetail(), "dropped or rerouted") || strings.Contains(cause.GetDetail(), "lost or late")
}
