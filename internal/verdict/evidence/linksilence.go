package evidence

import (
	"cmp"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A counter is a ring whose fingerprints have no bits. It proves a loss only if nothing arrives at all, but every agent
// has one.

// checkSilence decides each mark that vanished on link while receiver counted no packet of its flow. Until the longest
// delay has passed, the result rests on the latest watermark, and the premise MarginPassed keeps it from being a proof.
func (s *summarizer) checkSilence(link *suspectLink, receiver *Epoch) {
	if !receiver.hasWatermarkBounds {
		return
	}
	flowCounts := map[uint16][]countPoint{}
	for _, mark := range link.vanished {
		leaveTime := s.getLeaveTime(mark.from)
		endTime := min(leaveTime+s.getMaxDelay(), receiver.watermarkBounds.start)
		if endTime < leaveTime+s.evidence.GetTransitBound() {
			continue
		}
		if _, isListed := flowCounts[mark.from.flowIndex]; !isListed {
			flowCounts[mark.from.flowIndex] = s.listArrivalCounts(receiver, link.senderID, mark)
		}
		// The receiver's flow counter leaves out later fragments, and the pings of other identifiers than the first.
		hasFlowCount := mark.from.counterNumber != 0 && isConstant(flowCounts[mark.from.flowIndex], s.findVisitStart(mark), endTime)
		if hasFlowCount || (s.wouldCount(receiver, mark) && s.hasCountedNothingUntil(receiver, link, s.getRequestedCounterID(mark), mark, endTime)) {
			mark.from.raiseMarkCheck(pb.MarkCheck_nothing_arrived)
		}
	}
}

// listArrivalCounts returns the values of the flow counter of receiver for the packets from senderID that have the tuple of
// mark, oldest first. They are its readings, and its counts in the records of the marks that crossed.
func (s *summarizer) listArrivalCounts(receiver *Epoch, senderID string, mark passage) (points []countPoint) {
	number := s.log.counters.numbers[counterKey{receiver.index, mark.from.flowIndex, pb.EventKind_arrive, senderID}]
	if number == 0 {
		return nil
	}
	readings := s.log.counters.get(number).readings
	points = make([]countPoint, 0, len(readings)+len(s.passages[mark.from.counterNumber]))
	for _, value := range readings {
		points = append(points, newCountPoint(receiver.clock, value.time, value.readTime, int64(value.count)))
	}
	for _, anchor := range s.passages[mark.from.counterNumber] {
		if anchor.to != nil && anchor.to.counterNumber == number {
			points = append(points, newCountPoint(receiver.clock, anchor.to.time, anchor.to.time, int64(anchor.to.flowCount)))
		}
	}
	slices.SortStableFunc(points, func(left, right countPoint) int { return cmp.Compare(left.earliest, right.earliest) })
	return points
}

// isConstant reports whether points, which are in order, show the same count at startTime and at endTime.
func isConstant(points []countPoint, startTime, endTime int64) bool {
	index := slices.IndexFunc(points, func(point countPoint) bool { return point.earliest >= endTime })
	return index >= 0 && slices.ContainsFunc(points[:index], func(earlier countPoint) bool {
		return earlier.latest <= startTime && earlier.count == points[index].count
	})
}
