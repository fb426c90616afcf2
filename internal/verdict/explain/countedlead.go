package explain

import (
	"cmp"
	"slices"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Marks and flow counts measure loss in different units. From evidence format 5 on, both are converted to packets of the
// flow, so that the advice begins where most are missing.

// leadPhrase begins a step that names a location from counts.
const leadPhrase = "Look first "

// step is a sentence or two of advice about an estimated packetCount packets of the flow.
type step struct {
	text        string
	packetCount float64
}

// estimateFlowCount returns how many packets of the flow are missing for the cause of g.
func (g packetGroup) estimateFlowCount() float64 {
	if g.site == nil && g.packetCount == 0 {
		if g.cause.GetReason() == pb.InconclusiveReason_unsampled_loss || isAboutMissingPackets(g.cause) {
			return float64(countMostMissing(g.result))
		}
		return 0
	}
	if g.unmarkedCount > 0 {
		return float64(max(uint64(g.unmarkedCount), findSiteCounts(g.result, g.site).GetMissingCount()))
	}
	// Complete counts at a site are exact. Otherwise each mark stands for its share of the flow.
	if counts := findSiteCounts(g.result, g.site); counts.GetCoverage() == pb.CountCoverage_counts_complete {
		return float64(max(uint64(g.packetCount), counts.GetMissingCount()))
	}
	return float64(g.getSeenCount()) * max(1, float64(g.result.GetMatchedCount())/float64(max(1, g.result.GetMarkedCount())))
}

// isOutweighedBy reports whether the counts at location, which is no loss site, miss many times as many packets as the site of g.
func (g packetGroup) isOutweighedBy(location string, missingCount uint64) bool {
	return location != wholePathLocation && float64(missingCount) > majorGroupDivisor*g.estimateFlowCount() &&
		!slices.ContainsFunc(g.result.GetLossSites(), func(site *pb.LossSite) bool { return FormatSiteLocation(site) == location })
}

// findSiteCounts returns nil if site is nil, or its counts miss no packet.
func findSiteCounts(result *pb.DirectionResult, site *pb.LossSite) *pb.FlowCounts {
	if site == nil {
		return nil
	}
	location := &pb.Uncertainty{SwitchId: site.GetSwitchId()}
	if site.GetKind() == pb.SiteKind_before_hop {
		location.LastSeenSwitchId = site.GetPreviousSwitchId()
	}
	return findCountsAt(result, location)
}

// estimateLargestLoss returns the most packets of the flow that one group or one counter of d misses.
func (d directionGroups) estimateLargestLoss() float64 {
	largest := float64(countMostMissing(d.result))
	for _, group := range d.groups {
		largest = max(largest, group.estimateFlowCount())
	}
	return largest
}

// listGroupSteps returns the steps for groups, and for counted loss that no group accounts for.
func (w wording) listGroupSteps(groups []packetGroup) (texts []string) {
	var steps []step
	for _, group := range groups {
		location, missingCount := findMostMissing(group.result)
		counted := step{suggestForMissingCounts(group.result), float64(missingCount)}
		if group.site == nil {
			if hasUnreportedCountedLoss(group.result, group.cause) {
				steps = append(steps, counted)
			}
			steps = append(steps, step{w.suggestForUncertainty(group.result, group.cause).text, group.estimateFlowCount()})
			continue
		}
		if w.advisesByObstacle() && group.isOutweighedBy(location, missingCount) {
			steps = append(steps, counted)
		}
		steps = append(steps, step{w.suggestForSite(group.site, group.result).text, group.estimateFlowCount()})
	}
	if w.advisesByObstacle() {
		steps = orderCountedSteps(steps)
	}
	for _, current := range steps {
		texts = append(texts, current.text)
	}
	return texts
}

// orderCountedSteps puts the steps with leadPhrase first, largest first, but after each step about many times as many
// packets. Only the first step keeps that phrase.
func orderCountedSteps(steps []step) []step {
	var ordered, counted []step
	for _, current := range steps {
		if !strings.HasPrefix(current.text, leadPhrase) {
			ordered = append(ordered, current)
		} else if !slices.Contains(counted, current) {
			counted = append(counted, current)
		}
	}
	slices.SortStableFunc(counted, func(left, right step) int { return cmp.Compare(right.packetCount, left.packetCount) })
	index := 0
	for _, current := range counted {
		isMuchLarger := func(other step) bool { return other.packetCount > majorGroupDivisor*current.packetCount }
		for slices.ContainsFunc(ordered[index:], isMuchLarger) {
			index++
		}
		if index > 0 {
			current.text = "Also look " + strings.TrimPrefix(current.text, leadPhrase)
		}
		ordered, index = slices.Insert(ordered, index, current), index+1
	}
	return ordered
}
