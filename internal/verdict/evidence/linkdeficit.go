package evidence

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A device that removes a mark may also change the bytes of the fingerprint, as a firewall does that randomizes the IPv4
// identification. The packet then matches nothing at the receiver, and only the counts show that it has arrived.

// linkDeficit sums the runs of a link's flow counters.
type linkDeficit struct {
	// enclosedCount is the vanished marks between two anchors.
	enclosedCount int64
	// hasDeficit is set if some run misses at least half as many packets as marks have vanished in it. isBalanced is set if none misses any.
	hasDeficit, isBalanced bool
}

// doubtUncountedLoss withdraws the proofs by fingerprint of a link whose counters cover vanished marks and miss too few packets, or
// whose receiver got packets that the sender did not send.
func (s *summarizer) doubtUncountedLoss(link *suspectLink) {
	mayBeLost := func(mark passage) bool {
		return mark.from.isProvenLost() || mark.from.getMarkCheck() == pb.MarkCheck_fingerprint_awaited
	}
	if link.hasCheck(pb.MarkCheck_nothing_arrived) || !slices.ContainsFunc(link.vanished, mayBeLost) {
		return
	}
	counted := s.measureLinkDeficit(link)
	if counted.hasDeficit || s.missesUnmarkedAfterAnchor(link) || s.missesUnmarkedByRequest(link) {
		return
	}
	check := pb.MarkCheck_marks_unchecked
	if counted.isBalanced && counted.enclosedCount >= minMarkedLossCount {
		check = pb.MarkCheck_marks_stripped
	}
	if counted.enclosedCount == 0 {
		switch s.checkAlteredArrivals(link) {
		case listingsUnknown, arrivalsUnaltered:
			return
		case listingsAwaited:
			check = pb.MarkCheck_fingerprint_awaited
		case arrivalsAltered:
			check = pb.MarkCheck_marks_stripped
		}
	}
	for _, mark := range link.vanished {
		if mark.from.isProvenLost() {
			mark.from.setMarkCheck(check)
		}
	}
}

func (s *summarizer) measureLinkDeficit(link *suspectLink) linkDeficit {
	counted := linkDeficit{isBalanced: true}
	for number, passages := range s.passages {
		if !slices.ContainsFunc(passages, func(mark passage) bool { return s.isOnLink(mark.from, link) }) || s.getDirection(passages[0].packetID) != link.direction {
			continue
		}
		for _, run := range s.listCopyRuns(uint16(number)) {
			enclosedCount := countVanished(run.passages[:run.lastIndex+1])
			counted.enclosedCount += enclosedCount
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
