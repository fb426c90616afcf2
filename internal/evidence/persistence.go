package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/fact"
	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Most tests take the delays of the marks that crossed a link for those of all its packets. A detour that strips marks
// delays no mark, so its packets only seem lost. They arrive within the maximum delay, and a loss persists beyond it.

// A deficit may be that of successive detours if over one in lateArrivalDivisor of its packets provably arrived late.
const lateArrivalDivisor = 8

// getMaxDelay returns the longest time that a link may take to deliver a packet.
func (s *summarizer) getMaxDelay() int64 {
	return s.evidence.GetTransitBound() + int64(proof.LateArrivalMargin)
}

// checkPersistence withdraws the loss of each mark of link that may have arrived late and stripped.
func (s *summarizer) checkPersistence(link *suspectLink) {
	isSilenceBrief := link.silence.isBrief(s.getMaxDelay())
	doubted := slices.DeleteFunc(slices.Clone(link.vanished), func(mark passage) bool {
		check := pb.MarkCheck(mark.from.markCheck)
		return check == pb.MarkCheck_marks_unchecked || (check == pb.MarkCheck_nothing_arrived && !isSilenceBrief)
	})
	if len(doubted) == 0 {
		return
	}
	firstTime, lastTime := s.findLeaveTimes(doubted)
	if index := countUntil(link.crossedTimes, lastTime); index < len(link.crossedTimes) {
		// A detour may have lasted until the next mark crossed.
		lastTime = link.crossedTimes[index]
	}
	var isPersistent, hasLateArrivals bool
	for _, allCounts := range [][]linkCounts{link.flowCounts, link.spanCounts, link.requestedCounts} {
		sums := s.sumDeficits(allCounts, firstTime, lastTime)
		isPersistent = isPersistent || (sums.laterCount > 0 && 2*sums.laterCount >= sums.earlierCount)
		hasLateArrivals = hasLateArrivals || (!link.hasDuplicates && lateArrivalDivisor*sums.lateArrivalCount > sums.earlierCount)
		for _, counts := range allCounts {
			s.requestReadings(link, counts, lastTime+s.getMaxDelay())
		}
	}
	if isPersistent && !hasLateArrivals {
		return
	}
	for _, mark := range doubted {
		mark.from.setMarkCheck(pb.MarkCheck_marks_unchecked)
	}
}

// findLeaveTimes returns by when the first and the last of marks had left.
func (s *summarizer) findLeaveTimes(marks []passage) (firstTime, lastTime int64) {
	firstTime, lastTime = fact.DistantFuture, fact.DistantPast
	for _, mark := range marks {
		leaveTime := s.getLeaveTime(mark.from)
		firstTime, lastTime = min(firstTime, leaveTime), max(lastTime, leaveTime)
	}
	return firstTime, lastTime
}

// deficitSums is the packets that a link missed while marks vanished, those that it missed the maximum delay later, and
// those that provably arrived late.
type deficitSums struct{ earlierCount, laterCount, lateArrivalCount int64 }

// sumDeficits sums allCounts for the marks from firstTime to lastTime. If the counts end too soon for the last mark, they
// must cover the first.
func (s *summarizer) sumDeficits(allCounts []linkCounts, firstTime, lastTime int64) (sums deficitSums) {
	endTime := fact.DistantPast
	for _, counts := range allCounts {
		endTime = max(endTime, counts.findLastComparison())
	}
	// The last readings of the two ends may be far apart.
	dueTime := max(firstTime+s.getMaxDelay(), endTime-s.evidence.GetTransitBound())
	if endTime >= lastTime+s.getMaxDelay() {
		dueTime = lastTime + s.getMaxDelay()
	}
	for _, counts := range allCounts {
		if counts.start != nil {
			counts.received = append(slices.Clip(counts.received), *counts.start)
			counts.sortReceived()
		}
		var earlierCount, laterCount int64
		for _, found := range counts.listDeficits(s.getMaxDelay(), fact.DistantFuture) {
			laterCount = max(laterCount, found.count)
		}
		for _, found := range counts.listDeficits(counts.delay, fact.DistantFuture) {
			if found.time >= dueTime {
				laterCount = max(laterCount, found.count)
			} else if found.time <= lastTime+s.evidence.GetTransitBound() {
				earlierCount = max(earlierCount, found.count)
			}
		}
		sums = deficitSums{sums.earlierCount + earlierCount, sums.laterCount + laterCount, sums.lateArrivalCount + counts.countLateArrivals()}
	}
	return sums
}

// findLastComparison returns the time of the last count of the sender that one of the receiver follows by c.delay.
func (c linkCounts) findLastComparison() int64 {
	receiveTime, sendTime := fact.DistantPast, fact.DistantPast
	for _, point := range c.received {
		receiveTime = max(receiveTime, point.earliest)
	}
	for _, point := range c.sent {
		if point.latest+c.delay <= receiveTime {
			sendTime = max(sendTime, point.latest)
		}
	}
	return sendTime
}

// countLateArrivals returns the most packets that arrived in one interval, and were copies or took longer than c.delay.
func (c linkCounts) countLateArrivals() (packetCount int64) {
	// They are a deficit of the sender against the receiver.
	reversed := linkCounts{sent: make([]sentPoint, 0, len(c.received)), received: make([]countPoint, 0, len(c.sent))}
	for _, point := range c.received {
		reversed.sent = append(reversed.sent, sentPoint{countPoint: countPoint{point.earliest - c.delay, point.latest, point.count}})
	}
	reversed.sortSent()
	var uncertainCount int64
	for _, point := range c.sent {
		reversed.received, uncertainCount = append(reversed.received, point.countPoint), max(uncertainCount, point.uncertainCount)
	}
	reversed.sortReceived()
	for _, found := range reversed.listDeficits(0, fact.DistantFuture) {
		packetCount = max(packetCount, found.count-uncertainCount)
	}
	return packetCount
}

// requestReadings notes the next reading that counts needs for a comparison at dueTime: of its sender, and then of its receiver.
func (s *summarizer) requestReadings(link *suspectLink, counts linkCounts, dueTime int64) {
	if counts.findLastComparison() >= dueTime {
		return
	}
	epoch := counts.sender
	if later := counts.limitSent(dueTime, fact.DistantFuture).sent; len(later) > 0 {
		epoch, dueTime = counts.receiver, later[0].latest+counts.delay
	}
	// A watermark has no reading of a counter that the datapath has evicted.
	request := ReadingRequest{link.senderID, link.receiverID, epoch, dueTime}
	if earliest, _ := epoch.WatermarkBounds(); int64(earliest) < dueTime && !slices.Contains(s.log.readingRequests, request) {
		s.log.readingRequests = append(s.log.readingRequests, request)
	}
}

// ReadingRequest asks, for a link, for a watermark of Epoch from the collector's time DueTime or later.
type ReadingRequest struct {
	SenderID, ReceiverID string
	Epoch                *Epoch
	DueTime              int64
}

// ListReadingRequests returns the readings that can show whether a deficit persists, as of the latest Summarize.
func (l *Log) ListReadingRequests() []ReadingRequest { return l.readingRequests }
