package evidence

import (
	"cmp"
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// An outage of a link, or an overflow of its receiver, proves that the link loses packets. It says nothing about the marks
// that vanished at other times, which may have been stripped. Those need a proof from the counts between the outages.

// A run of vanished marks is an outage if the rate of the link's other runs gives it with at most maxRunProbability.
const maxRunProbability = 0.01

// timeRange is the collector's times from start to end, both included.
type timeRange struct{ start, end int64 }

func (r timeRange) contains(time int64) bool { return r.start <= time && time <= r.end }

// vanishedRun is the marks that vanished between two that crossed. Those left at the ends of timeRange.
type vanishedRun struct {
	timeRange
	marks []passage
}

func (s *summarizer) getLeaveTime(leave *record) int64 { return s.getClock(leave).Latest(leave.time) }

// listVanishedRuns returns the runs of link in order of time.
func (s *summarizer) listVanishedRuns(link *suspectLink) (runs []vanishedRun) {
	crossedTimes := slices.Concat([]int64{fact.DistantPast}, link.crossedTimes, []int64{fact.DistantFuture + 1})
	for _, mark := range slices.SortedStableFunc(slices.Values(link.vanished), func(left, right passage) int {
		return cmp.Compare(s.getLeaveTime(left.from), s.getLeaveTime(right.from))
	}) {
		index := countUntil(crossedTimes, s.getLeaveTime(mark.from))
		if between := (timeRange{crossedTimes[index-1], crossedTimes[index]}); len(runs) == 0 || runs[len(runs)-1].timeRange != between {
			runs = append(runs, vanishedRun{timeRange: between})
		}
		runs[len(runs)-1].marks = append(runs[len(runs)-1].marks, mark)
	}
	return runs
}

// checkMarksBesideOutages withdraws the loss of each mark of link for which only an outage at another time speaks.
func (s *summarizer) checkMarksBesideOutages(link *suspectLink) {
	if len(link.crossedTimes) == 0 {
		return
	}
	runs := s.listVanishedRuns(link)
	runRate := float64(len(runs)) / float64(len(link.crossedTimes)+2)
	// maxRunLength marks may vanish in a row by chance.
	maxRunLength := int(math.Ceil(math.Log(maxRunProbability/float64(len(runs))) / math.Log(runRate)))
	var longRuns []timeRange
	for _, run := range runs {
		if len(run.marks) > maxRunLength {
			longRuns = append(longRuns, run.timeRange)
		}
	}
	discards := s.listDiscardPeriods(link)
	outages := slices.Concat(longRuns, s.listSilences(link, int64(maxRunLength)))
	for _, period := range discards {
		// A receiver that stalls reports its discards afterwards. The stall began after the last mark that it did not delay.
		index := countUntil(link.promptTimes, period.start-s.evidence.GetTransitBound())
		period.start = slices.Concat([]int64{fact.DistantPast}, link.promptTimes)[index]
		outages = append(outages, period)
	}
	// A link that goes on losing packets after its last outage is lossy at all times.
	if last, found := findGap(outages, fact.DistantFuture); len(outages) == 0 || found && slices.ContainsFunc(slices.Concat(link.flowCounts, link.requestedCounts), func(counts linkCounts) bool {
		return len(counts.limitSent(last.start, last.end).listDeficits(s.getMaxDelay(), fact.DistantFuture)) > 0
	}) {
		return
	}
	mayStrip, isLossy := false, map[timeRange]bool{}
	for _, mark := range link.vanished {
		leaveTime, check := s.getLeaveTime(mark.from), pb.MarkCheck(mark.from.markCheck)
		if isNear(longRuns, leaveTime, 0) || isNear(discards, leaveTime, 0) || s.log.traits[mark.from.eventIndex].fragmentOffset != 0 ||
			check == pb.MarkCheck_nothing_arrived || check == pb.MarkCheck_receiver_overflowed || (check == pb.MarkCheck_counts_balance && link.balance.keepsOrder()) {
			continue
		}
		gap, isInGap := findGap(outages, leaveTime)
		if _, isKnown := isLossy[gap]; !isKnown {
			isLossy[gap] = isInGap && s.provesLossAmongCrossings(link, gap, fact.DistantFuture)
		}
		if !isLossy[gap] {
			// A mark that was delayed into an outage is no sign of stripping.
			mayStrip = mayStrip || !isNear(longRuns, leaveTime, link.longestPromptDelay)
			mark.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
		}
	}
	if b := &link.balance; !mayStrip && (b.keepsOrder() || (b.gainedCount == 0 && !b.mayBeReordered)) {
		return
	}
	// The ends of a long run may be stripped marks too.
	for _, run := range runs {
		for index, mark := range run.marks {
			if len(run.marks) > maxRunLength && min(index, len(run.marks)-1-index) < maxRunLength && pb.MarkCheck(mark.from.markCheck) != pb.MarkCheck_nothing_arrived {
				mark.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
			}
		}
	}
}

// isNear reports whether time is at most maxDistance from one of ranges.
func isNear(ranges []timeRange, time, maxDistance int64) bool {
	return slices.ContainsFunc(ranges, func(r timeRange) bool { return timeRange{r.start - maxDistance, r.end + maxDistance}.contains(time) })
}

// keepsOrder reports whether many anchors show that no packet which an interval misses arrives in another.
func (b *linkBalance) keepsOrder() bool {
	return b.anchorCount >= minAnchorCount && !b.showsReordering()
}

func (b *linkBalance) showsReordering() bool { return b.gainedCount > 0 || b.hasInversion }

// findGap returns the times around time that none of outages contains.
func findGap(outages []timeRange, time int64) (gap timeRange, found bool) {
	gap = timeRange{fact.DistantPast, fact.DistantFuture}
	for _, outage := range outages {
		switch {
		case outage.contains(time):
			return timeRange{}, false
		case outage.end < time:
			gap.start = max(gap.start, outage.end)
		default:
			gap.end = min(gap.end, outage.start)
		}
	}
	return gap, true
}

// listDiscardPeriods returns when the NIC of the receiver of link discarded packets.
func (s *summarizer) listDiscardPeriods(link *suspectLink) (periods []timeRange) {
	for _, epoch := range s.log.epochs {
		if epoch.facts.GetSwitchId() != link.receiverID {
			continue
		}
		for _, period := range epoch.Watermark().GetReceiveDropPeriods() {
			periods = append(periods, timeRange{epoch.clock.Earliest(period.GetStart()) - maxEvidentDelay, epoch.clock.Latest(period.GetEnd())})
		}
	}
	return periods
}

// listSilences returns the times after the last crossing, if the receiver of link has since counted none of over
// maxRunLength packets.
func (s *summarizer) listSilences(link *suspectLink, maxRunLength int64) []timeRange {
	lastCrossingTime := link.crossedTimes[len(link.crossedTimes)-1]
	for _, counts := range slices.Concat(link.flowCounts, link.requestedCounts) {
		firstIndex := 0
		for index, last := range counts.received {
			if last.count != counts.received[firstIndex].count {
				firstIndex = index
			}
			startTime := max(lastCrossingTime, counts.received[firstIndex].latest)
			if startTime < last.earliest-counts.delay && counts.limitSent(startTime, last.earliest-counts.delay).countSent() > maxRunLength {
				return []timeRange{{lastCrossingTime, fact.DistantFuture}}
			}
		}
	}
	return nil
}
