package evidence

import (
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A receive queue that overflows loses packets in runs and delays the others, which defeats the counts at both ends of a
// short sample. The receiver's own count of discarded packets then tells loss from stripping: marks would have to be
// stripped just while its NIC discards packets.

// minOverflowMarkCount marks are more than a few late packets could stand in for.
const minOverflowMarkCount = 3

// overflow is what the receiver of a link reports about its NIC.
type overflow struct {
	dropCount uint64
	// earliest and latest bound the collector's time of the last drop.
	earliest, latest int64
}

// findOverflow returns the report of the epoch that logged the marks which crossed link, or the zero overflow.
func (s *summarizer) findOverflow(link *suspectLink) overflow {
	if link.lastArrive == nil {
		return overflow{}
	}
	epoch := s.log.epochs[link.lastArrive.epochIndex]
	watermark := epoch.Watermark()
	if watermark.GetReceiveDropCount() < uint64(len(link.vanished)) || !epoch.clock.IsKnown() {
		return overflow{}
	}
	dropTime := watermark.GetLastReceiveDropTime()
	return overflow{watermark.GetReceiveDropCount(), epoch.clock.Earliest(dropTime), epoch.clock.Latest(dropTime)}
}

// isDuringOverflow reports whether the NIC of the receiver of link still discarded packets after mark had left.
func (s *summarizer) isDuringOverflow(link *suspectLink, mark passage) bool {
	clock := s.getClock(mark.from)
	return link.overflow.dropCount > 0 && clock.IsKnown() && clock.Earliest(mark.from.time) <= link.overflow.latest
}

// showsOverflowLoss reports whether the counts of link miss about a packet for each mark that vanished between its anchors,
// and none vanished after its receiver last discarded a packet.
func (s *summarizer) showsOverflowLoss(link *suspectLink) bool {
	b := &link.balance
	return b.vanishedCount >= minOverflowMarkCount && b.hasOldLoss && 5*(b.gainedCount-b.shortCount) <= b.vanishedCount && 2*b.replacedCount <= b.vanishedCount &&
		!slices.ContainsFunc(link.vanished, func(mark passage) bool { return !s.isDuringOverflow(link, mark) })
}

// checkOverflowedEnds takes the marks before the first crossing for lost packets if the overflow ended when marks began
// to cross, and those after the last if that one waited in the queue. The start of an overflow is unknown, so that holds
// only for marks that left within the transit bound before its end.
func (s *summarizer) checkOverflowedEnds(link *suspectLink) {
	if link.overflow.dropCount == 0 || link.firstLeave == nil || link.mayStrip || link.balance.gainedCount > 0 {
		return
	}
	hasEndedAtFirst := link.overflow.earliest <= s.getClock(link.firstLeave).Latest(link.firstLeave.time)+s.evidence.GetTransitBound()
	hasLastWaited := s.measureDelay(passage{from: link.lastLeave, to: link.lastArrive}) > maxOrderedDelay
	for _, mark := range link.vanished {
		if pb.MarkCheck(mark.from.markCheck) == pb.MarkCheck_marks_unchecked && s.isDuringOverflow(link, mark) &&
			s.getClock(mark.from).Earliest(mark.from.time)+s.evidence.GetTransitBound() >= link.overflow.latest &&
			((hasEndedAtFirst && mark.from.precedes(link.firstLeave)) || (hasLastWaited && link.lastLeave.precedes(mark.from))) {
			mark.from.setMarkCheck(pb.MarkCheck_receiver_overflowed)
		}
	}
}

// losesOnlyOverflowedEnds reports whether the marks that vanished on l are an end of the sample that met an overflow,
// and too many for random stripping.
func (l *suspectLink) losesOnlyOverflowedEnds() bool {
	return l.crossedCount >= minAnchorCount && l.computeChoiceProbability(0) <= maxWrongLinkProbability && !slices.ContainsFunc(l.vanished, l.isBetweenCrossings) &&
		slices.ContainsFunc(l.vanished, func(mark passage) bool { return pb.MarkCheck(mark.from.markCheck) == pb.MarkCheck_receiver_overflowed })
}
