package evidence

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A device that removes a mark may also change the bytes of the fingerprint, as a firewall does that randomizes the IPv4
// identification. The packet then matches nothing at the receiver, and only the counts show that it has arrived.

// linkDeficit sums the runs of a link's flow counters.
type linkDeficit struct {
	// crossedFlowIndexes has the connections with an anchor.
	crossedFlowIndexes map[uint16]bool
	// enclosedCount is the vanished marks between two anchors.
	enclosedCount int64
	// hasDeficit is set if some run misses at least half as many packets as marks have vanished in it. isBalanced is set if none misses any.
	hasDeficit, isBalanced bool
}

// doubtUncountedLoss withdraws the proofs by fingerprint of a link whose counters should miss packets and do not: marks have vanished
// between two anchors, or only on connections that no mark has crossed, as if those took another path.
func (s *summarizer) doubtUncountedLoss(link *suspectLink) {
	if link.hasCheck(pb.MarkCheck_nothing_arrived) || !slices.ContainsFunc(link.vanished, func(mark passage) bool { return mark.from.isProvenLost() }) {
		return
	}
	counted := s.measureLinkDeficit(link)
	// No counter has a later fragment, or a packet from before the first anchor of its connection.
	isUncountable := counted.enclosedCount == 0 && slices.ContainsFunc(link.vanished, func(mark passage) bool {
		return counted.crossedFlowIndexes[mark.from.flowIndex] || s.log.traits[mark.from.eventIndex].fragmentOffset != 0
	})
	if len(counted.crossedFlowIndexes) == 0 || isUncountable || counted.hasDeficit || s.missesUnmarkedAfterAnchor(link) || s.missesUnmarkedByRequest(link) {
		return
	}
	check := pb.MarkCheck_marks_unchecked
	if counted.isBalanced && counted.enclosedCount >= minMarkedLossCount {
		check = pb.MarkCheck_marks_stripped
	}
	for _, mark := range link.vanished {
		if mark.from.isProvenLost() {
			mark.from.setMarkCheck(check)
		}
	}
}

func (s *summarizer) measureLinkDeficit(link *suspectLink) linkDeficit {
	counted := linkDeficit{isBalanced: true, crossedFlowIndexes: map[uint16]bool{}}
	for number, passages := range s.passages {
		if !slices.ContainsFunc(passages, func(mark passage) bool { return s.isOnLink(mark.from, link) }) || s.getDirection(passages[0].packetID) != link.direction {
			continue
		}
		for _, run := range s.listCopyRuns(uint16(number)) {
			enclosedCount := countVanished(run.passages[:run.lastIndex+1])
			counted.crossedFlowIndexes[run.passages[0].from.flowIndex], counted.enclosedCount = true, counted.enclosedCount+enclosedCount
			// Duplicates in other intervals lower the deficit of the whole run.
			deficit := max(run.deficit, sumEnclosingDeficits(&run))
			counted.hasDeficit = counted.hasDeficit || (deficit > 0 && 2*deficit >= enclosedCount)
			counted.isBalanced = counted.isBalanced && run.deficit == 0 && !run.showsReordering()
		}
	}
	return counted
}

// sumEnclosingDeficits returns the packets that went missing between those consecutive anchors of run that enclose a vanished mark.
func sumEnclosingDeficits(run *anchoredRun) (deficit int64) {
	startIndex := 0
	for index, current := range run.passages[:run.lastIndex+1] {
		if current.to == nil {
			continue
		}
		if countVanished(run.passages[startIndex:index]) > 0 {
			deficit += computeDeficit(run.passages[startIndex], current)
		}
		startIndex = index
	}
	return deficit
}
