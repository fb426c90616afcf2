package evidence

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The surplus of a link is the unmarked packets that arrived, minus those that were sent. A stripped mark adds one, and a
// lost mark adds none. Marked packets are left out at both ends, so it does not matter how they are reordered or copied.

const (
	// On a link where a mark takes longer than maxOrderedDelay, packets may have changed places although no anchors have.
	maxOrderedDelay = int64(100 * time.Millisecond)
	// neighbourCount intervals on either side absorb an unmarked packet that changed places with an anchor.
	neighbourCount = 1
)

// markInterval is the marks from one anchor until the next.
type markInterval struct {
	marks []passage
	// closing is the next anchor.
	closing                           passage
	sentCount, vanishedCount, surplus int64
}

// listCopyRuns divides the marks that left at one counter into runs. Any copy of a mark that arrived is an anchor.
func (s *summarizer) listCopyRuns(counterNumber uint16) []anchoredRun {
	passages := slices.Clone(s.passages[counterNumber])
	for index := range passages {
		passages[index].to = passages[index].anyCopy
	}
	return splitRuns(passages)
}

// countUnmarkedArrivals returns a value that grows by one with each unmarked packet at the counter of arrive.
func (s *summarizer) countUnmarkedArrivals(arrive *record) uint32 {
	markCount, _ := slices.BinarySearchFunc(s.passages[arrive.counterNumber], passage{from: arrive}, comparePassages)
	return arrive.flowCount - uint32(markCount)
}

func (s *summarizer) listIntervals(run *anchoredRun) (intervals []markInterval) {
	startIndex := 0
	for index := 1; index <= run.lastIndex; index++ {
		if opening, closing := run.passages[startIndex], run.passages[index]; closing.to != nil {
			marks, sentCount := run.passages[startIndex:index], subtractCounts(closing.from.flowCount, opening.from.flowCount)
			arrivedCount := subtractCounts(s.countUnmarkedArrivals(closing.to), s.countUnmarkedArrivals(opening.to))
			intervals = append(intervals, markInterval{marks, closing, sentCount, countVanished(marks), arrivedCount - (sentCount - int64(len(marks)))})
			startIndex = index
		}
	}
	return intervals
}

func sumSurplus(intervals []markInterval) (surplus int64) {
	for _, interval := range intervals {
		surplus += interval.surplus
	}
	return surplus
}

// checkBetweenAnchors takes the marks that vanished between two anchors of run for lost packets, unless there is a surplus.
func (s *summarizer) checkBetweenAnchors(link *suspectLink, run *anchoredRun) {
	intervals := s.listIntervals(run)
	// With reordering, the surplus of one interval says little, and that of all decides.
	isReordered := run.hasInversion || slices.ContainsFunc(intervals, func(interval markInterval) bool { return interval.surplus > interval.vanishedCount })
	losesPackets := sumSurplus(intervals) <= 0 && run.deficit > 2*run.noise+s.countOvertaken(run)
	// A packet without its mark may still be under way, or may take the place of one that is.
	mayHideSurplus := (isReordered || s.measureLongestDelay(run) > maxOrderedDelay) && !losesPackets &&
		(!s.hasOldVanishedMark(run) || slices.ContainsFunc(intervals, func(interval markInterval) bool { return interval.surplus != 0 }))
	for index, interval := range intervals {
		check, hasSurplus := pb.MarkCheck_counts_balance, interval.surplus > 0 && (!isReordered || !losesPackets)
		if mayHideSurplus || hasSurplus {
			check = pb.MarkCheck_marks_unchecked
		}
		for _, mark := range interval.marks {
			if mark.from.hasVanished {
				mark.from.setMarkCheck(check)
			}
		}
		if !s.isSilenceReal(interval.closing.to) {
			continue
		}
		link.balance.add(interval, s.measureDelay(interval.closing) <= maxOrderedDelay)
		neighbours := intervals[max(0, index-neighbourCount):min(index+neighbourCount+1, len(intervals))]
		link.mayStrip = link.mayStrip || (hasSurplus && sumSurplus(neighbours) > 0)
	}
}

// hasOldVanishedMark reports whether a mark of run vanished the transit bound or more before its last anchor left.
func (s *summarizer) hasOldVanishedMark(run *anchoredRun) bool {
	index := slices.IndexFunc(run.passages, func(mark passage) bool { return mark.from.hasVanished })
	return index >= 0 && run.passages[index].from.time+s.evidence.GetTransitBound() < run.getLastAnchor().from.time
}

// linkBalance sums the intervals of a link.
type linkBalance struct {
	sentCount int64
	// replacedCount counts the vanished marks for which an unmarked packet arrived, and irregularCount the packets by
	// which the two ends differ otherwise.
	replacedCount, irregularCount int64
}

// add adds interval. Unless its closing anchor isPrompt, a surplus may be packets that overtook it.
func (b *linkBalance) add(interval markInterval, isPrompt bool) {
	missingCount := interval.vanishedCount - interval.surplus
	b.sentCount += interval.sentCount
	if isPrompt {
		b.replacedCount += max(0, min(interval.surplus, interval.vanishedCount))
	}
	b.irregularCount += max(missingCount, -missingCount)
}

// showsStripping reports whether the link is too regular to have lost those marks, and copied or reordered a packet for each.
func (b *linkBalance) showsStripping() bool {
	return computeLossProbability(b.sentCount, b.irregularCount, int(b.replacedCount)) <= maxCoincidenceProbability
}
