package evidence

import (
	"iter"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// On a link where a mark takes longer than maxOrderedDelay, packets may have changed places although no anchors have.
	maxOrderedDelay = int64(100 * time.Millisecond)
	// Up to maxEvidentDelay, no packet overtakes the next mark.
	maxEvidentDelay = int64(20 * time.Millisecond)
	// Missing packets are lost, whatever their age, if they are minDeviationCount standard deviations of a balanced link.
	minDeviationCount = 3
	// minAnchorCount anchors suffice to estimate how a path reorders packets.
	minAnchorCount = 20
)

// A packet that a mark overtakes is missing when the mark arrives. This file bounds how much of a deficit may be such packets.

// A packet that takes up to maxPromptDelay longer than others is taken to keep its order.
const maxPromptDelay = int64(2 * time.Millisecond)

// countOvertaken returns how much of the deficit of run may be packets that overtook its first anchor, or that its last
// anchor overtook. Only a delayed packet is overtaken, so the delays of the anchors bound that.
func (s *summarizer) countOvertaken(run *anchoredRun) int64 {
	if run.deficit <= 0 {
		return 0
	}
	anchors := s.listAnchors(run)
	first, last := anchors[0], anchors[len(anchors)-1]
	firstExposure, lastExposure, isFirstLate := s.measureExposures(run, anchors)
	startIndex, endIndex := 0, len(anchors)-1
	for firstExposure > maxPromptDelay && startIndex < endIndex && anchors[startIndex].from.time < first.from.time+firstExposure {
		startIndex++
	}
	for lastExposure > maxPromptDelay && startIndex < endIndex && anchors[endIndex].from.time > last.from.time-lastExposure {
		endIndex--
	}
	if !run.showsReordering() {
		// A queue delays packets in order. Had an end been overtaken by more than its neighbour, the two would have changed places.
		if endIndex = max(endIndex, len(anchors)-2); !isFirstLate {
			startIndex = min(startIndex, 1)
		}
		return run.deficit - computeDeficit(anchors[min(startIndex, endIndex)], anchors[endIndex])
	}
	return subtractCounts(anchors[startIndex].from.flowCount, first.from.flowCount) + subtractCounts(last.from.flowCount, anchors[endIndex].from.flowCount)
}

// measureExposures returns for how long after the first of anchors, and before the last, a packet may have been sent and
// changed places with it. isFirstLate is set if the first was so much slower than the fastest that other packets need not have waited with it.
func (s *summarizer) measureExposures(run *anchoredRun, anchors []passage) (firstExposure, lastExposure int64, isFirstLate bool) {
	minDelay, maxDelay := fact.DistantFuture, int64(0)
	for _, anchor := range anchors {
		delay := s.measureDelay(anchor)
		minDelay, maxDelay = min(minDelay, delay), max(maxDelay, delay)
	}
	isFirstLate = s.measureDelay(anchors[0])-minDelay > maxOrderedDelay
	if len(anchors) < fact.MinOrderedMarkCount || run.showsReordering() {
		// So few anchors may all have been delayed, and other packets by more.
		minDelay, maxDelay = 0, 2*maxDelay
	}
	return s.measureDelay(anchors[0]) - minDelay, maxDelay - s.measureDelay(anchors[len(anchors)-1]), isFirstLate
}

// estimateOvertaken is countOvertaken for a flow that sent at up to twice its rate near the two anchors, and in no larger
// bursts than the other anchors show. A deficit beyond it is not proven lost, but is no sign of health either.
func (s *summarizer) estimateOvertaken(run *anchoredRun) int64 {
	maxCount := s.countOvertaken(run)
	if maxCount <= 0 {
		return maxCount
	}
	anchors := s.listAnchors(run)
	firstExposure, lastExposure, _ := s.measureExposures(run, anchors)
	first, last := anchors[0], anchors[len(anchors)-1]
	estimate := 2 * run.noise
	for _, anchor := range anchors[1:] {
		if duration := anchor.from.time - first.from.time; duration >= firstExposure || anchor == last {
			estimate += estimateCountWithin(firstExposure, subtractCounts(anchor.from.flowCount, first.from.flowCount), duration)
			break
		}
	}
	for _, anchor := range slices.Backward(anchors[:len(anchors)-1]) {
		if duration := last.from.time - anchor.from.time; duration >= lastExposure || anchor == first {
			estimate += estimateCountWithin(lastExposure, subtractCounts(last.from.flowCount, anchor.from.flowCount), duration)
			break
		}
	}
	return min(maxCount, estimate)
}

// estimateHiddenLoss returns how many later packets can have overtaken the last anchor of run, each in the place of a lost one.
// Many anchors show such reordering as noise. A few show only that the last took longer than another.
func (s *summarizer) estimateHiddenLoss(run *anchoredRun) int64 {
	if run.anchorCount >= minAnchorCount {
		return 0
	}
	first, last := run.passages[0], run.getLastAnchor()
	var extraDelay int64
	for _, anchor := range s.listAnchors(run) {
		extraDelay = max(extraDelay, s.measureDelay(last)-s.measureDelay(anchor))
	}
	if extraDelay <= maxEvidentDelay {
		return 0
	}
	packetCount := subtractCounts(last.from.flowCount, first.from.flowCount)
	return min(packetCount+1-run.anchorCount, estimateCountWithin(extraDelay, packetCount, last.from.time-first.from.time))
}

// estimateCountWithin bounds the packets in a period of the length window, for a flow that sent packetCount in duration. The flow may have doubled its rate.
func estimateCountWithin(window, packetCount, duration int64) int64 {
	return fact.MinCountedLoss + 2*packetCount*window/max(1, duration)
}

// listAnchors returns a list that is valid until the next call.
func (s *summarizer) listAnchors(run *anchoredRun) []passage {
	s.anchors = s.anchors[:0]
	for _, mark := range run.passages {
		if mark.to != nil {
			s.anchors = append(s.anchors, mark)
		}
	}
	return s.anchors
}

// measureDelay returns the time that anchor provably took between its two counters.
func (s *summarizer) measureDelay(anchor passage) int64 {
	if anchor.from.epochIndex == anchor.to.epochIndex {
		return anchor.to.time - anchor.from.time
	}
	return max(0, s.getClock(anchor.to).Earliest(anchor.to.time)-s.getClock(anchor.from).Latest(anchor.from.time))
}

// isDelayKnown reports whether the clocks exclude that anchor took much longer than measureDelay returns.
func (s *summarizer) isDelayKnown(anchor passage) bool {
	return anchor.from.epochIndex == anchor.to.epochIndex ||
		s.getClock(anchor.to).Latest(anchor.to.time)-s.getClock(anchor.from).Earliest(anchor.from.time) <= s.measureDelay(anchor)+s.evidence.GetTransitBound()/2
}

// countLost returns how many packets of the deficit of run cannot be late ones: they have been missing at every anchor
// for as long as a packet can be under way. Few anchors show that only of many packets.
func (s *summarizer) countLost(run *anchoredRun, scope pb.CountScope) int64 {
	if run.deficit <= 0 || !s.isDelayKnown(run.passages[0]) || !s.isDelayKnown(run.getLastAnchor()) {
		return 0
	}
	lostCount := s.measureLastingDeficit(run) - 2*run.noise - s.countOvertaken(run)
	if scope != pb.CountScope_link_scope && s.mayHoldPackets(run, scope, s.measureLongestDelay(run)+maxOrderedDelay) {
		lostCount = min(lostCount, s.countDiscarded(run, scope))
	}
	if lostCount < 0 || (run.anchorCount < minAnchorCount && lostCount < minDeviationCount*minDeviationCount) {
		return 0
	}
	return lostCount
}

// countLate returns how many of the missingCount packets of run its last anchor may have overtaken. The rest of recentCount
// is only not known to have left a hop, although many later marks have.
func (s *summarizer) countLate(run *anchoredRun, scope pb.CountScope, missingCount, recentCount int64) int64 {
	if recentCount == 0 || scope == pb.CountScope_link_scope || run.anchorCount < minAnchorCount {
		return recentCount
	}
	return min(recentCount, max(0, missingCount-s.measureLastingDeficit(run)))
}

// measureLastingDeficit returns the least deficit of run in the time before its last anchor for which a packet can be under way.
func (s *summarizer) measureLastingDeficit(run *anchoredRun) int64 {
	deficit, startTime := run.deficit, run.getLastAnchor().from.time-s.evidence.GetTransitBound()-s.measureLongestDelay(run)
	for _, anchor := range slices.Backward(run.passages[:run.lastIndex]) {
		if anchor.to == nil {
			continue
		}
		if deficit = min(deficit, computeDeficit(run.passages[0], anchor)); anchor.from.time <= startTime {
			break
		}
	}
	return deficit
}

// countDiscarded returns how many packets up to the last anchor of run its hop has counted as discarded. The hop does not hold those.
func (s *summarizer) countDiscarded(run *anchoredRun, scope pb.CountScope) (discardedCount int64) {
	last := run.getLastAnchor()
	arrivals, leaves := s.log.counters.get(last.from.counterNumber).readings, s.log.counters.get(last.to.counterNumber).readings
	if scope != pb.CountScope_hop_scope || len(arrivals) == 0 || len(leaves) == 0 || arrivals[len(arrivals)-1].time < leaves[len(leaves)-1].time {
		return 0
	}
	for _, loss := range s.collectDiscards([]anchoredRun{*run}) {
		discardedCount += int64(loss.GetPacketCount())
	}
	// Each packet that arrived after the anchor may be among them.
	return max(0, discardedCount-max(0, subtractCounts(arrivals[len(arrivals)-1].count, last.from.flowCount)))
}

// mayHoldPackets reports whether the hop of run, or any of its path, has no watermark since its last anchor, or took
// longer than maxDrainDuration to issue one. No bound applies to the time for which it holds packets.
func (s *summarizer) mayHoldPackets(run *anchoredRun, scope pb.CountScope, maxDrainDuration int64) bool {
	last := run.getLastAnchor()
	return slices.ContainsFunc(s.packets[last.packetID], func(held record) bool {
		if (scope != pb.CountScope_path_scope && held.epochIndex != last.from.epochIndex) || s.log.traits[held.eventIndex].getKind() != pb.EventKind_arrive || held.counterNumber == 0 {
			return false
		}
		readings := s.log.counters.get(held.counterNumber).readings
		index := slices.IndexFunc(readings, func(value reading) bool { return value.time >= held.time })
		return index < 0 || readings[index].readTime-readings[index].time > maxDrainDuration
	})
}

// excuseOvertakers accounts for the packets that were in a hop together with the first anchor of run, or that overtook it on a link.
// One that overtook it is missing from then on, so they make as much of the deficit up to the next anchor uncertain. It returns that
// count. Without a next anchor it changes end instead.
//
// If the hops reorder other connections, each of a few anchors may have been overtaken, and the deficit then shows only later.
func (s *summarizer) excuseOvertakers(run *anchoredRun, scope pb.CountScope, end *tail) int64 {
	first, concurrentCount := run.passages[0], int64(0)
	firstRank, lastRank := s.log.traits[first.from.eventIndex].rank, s.log.traits[first.to.eventIndex].rank
	for _, held := range s.packets[first.packetID] {
		if rank := s.log.traits[held.eventIndex].rank; firstRank <= rank && rank <= lastRank {
			concurrentCount += int64(s.log.events[held.loggedEventIndex].GetConcurrentCount())
		}
	}
	deficit := end.getDeficit()
	if run.anchorCount > 1 {
		deficit = computeDeficit(first, findFirstAnchor(slices.All(run.passages[1:])))
	}
	var excusedCount int64
	if deficit > 0 {
		excusedCount = min(deficit, concurrentCount+s.countReorderedOnLinks(first, afterAnchor, scope))
	}
	if run.anchorCount == 1 {
		end.excuse(excusedCount)
		return 0
	}
	if run.anchorCount < minAnchorCount {
		laterCount := max(0, min(concurrentCount-excusedCount, s.imbalances[s.getDirection(first.packetID)].hopNoise))
		anchoredCount := max(0, min(laterCount, run.deficit-excusedCount))
		end.excuse(laterCount - anchoredCount)
		excusedCount += anchoredCount
	}
	return excusedCount
}

func (t *tail) getDeficit() int64 { return max(t.missingCount, t.overdueCount, t.maskedCount) }

// excuse makes up to packetCount of the deficit of t uncertain.
func (t *tail) excuse(packetCount int64) {
	t.uncertainCount += min(packetCount, t.getDeficit())
	for _, count := range []*int64{&t.missingCount, &t.overdueCount, &t.maskedCount} {
		*count = max(0, *count-packetCount)
	}
}

// measureHopNoise sets the hopNoise of each direction, if a hop has reported concurrent packets.
func (s *summarizer) measureHopNoise() {
	if !slices.ContainsFunc(s.log.events, func(event *pb.Event) bool { return event.GetConcurrentCount() > 0 }) {
		return
	}
	for number := 1; number < len(s.passages); number++ {
		if s.log.counters.get(uint16(number)).key.kind != pb.EventKind_arrive {
			continue
		}
		for _, run := range splitRuns(s.passages[number]) {
			sums := &s.imbalances[s.getDirection(run.passages[0].packetID)]
			sums.hopNoise = max(sums.hopNoise, run.noise)
		}
	}
}

// excuseOvertaken returns how much of the deficit of run since its previous anchor is packets that the last one overtook on a link.
func (s *summarizer) excuseOvertaken(run *anchoredRun, scope pb.CountScope) int64 {
	if run.anchorCount == 1 {
		return 0
	}
	last := run.getLastAnchor()
	deficit := computeDeficit(findFirstAnchor(slices.Backward(run.passages[:run.lastIndex])), last)
	if deficit <= 0 {
		return 0
	}
	return min(deficit, s.countReorderedOnLinks(last, beforeAnchor, scope))
}

// countLateArrivals returns how many packets provably reached the downstream counter of run after its last anchor, although they
// had passed the upstream one before it. Receive offload holds segments back in this way, and so does a second CPU. A path has
// those of its hops and links.
func (s *summarizer) countLateArrivals(run *anchoredRun, scope pb.CountScope) (packetCount int64) {
	last := run.getLastAnchor()
	if run.deficit <= 0 || last.packetID != run.passages[len(run.passages)-1].packetID {
		return 0
	}
	if scope != pb.CountScope_path_scope {
		return s.measureLaterSurplus(last)
	}
	records := s.packets[last.packetID]
	for index := 1; index < len(records) && !records[index].hasCopies; index++ {
		if records[index-1].counterNumber != 0 && records[index].counterNumber != 0 {
			packetCount += s.measureLaterSurplus(passage{from: &records[index-1], to: &records[index]})
		}
	}
	return packetCount
}

// measureLaterSurplus returns by how much the downstream counter of anchor has gained on the upstream one since. Each downstream
// reading is compared with an upstream one that is no earlier, so packets that followed the anchor cannot cause a surplus.
func (s *summarizer) measureLaterSurplus(anchor passage) (surplus int64) {
	upstream, isOneHop := s.log.counters.get(anchor.from.counterNumber).readings, anchor.from.epochIndex == anchor.to.epochIndex
	for _, received := range s.log.counters.get(anchor.to.counterNumber).readings {
		index := slices.IndexFunc(upstream, func(sent reading) bool {
			return isOneHop && sent.time >= received.time || s.getClock(anchor.from).Earliest(sent.time) >= s.getClock(anchor.to).Latest(received.readTime)
		})
		if index >= 0 && received.time >= anchor.to.time {
			surplus = max(surplus, subtractCounts(received.count, anchor.to.flowCount)-subtractCounts(upstream[index].count, anchor.from.flowCount))
		}
	}
	return surplus
}

// findFirstAnchor returns the first anchor that passages yields. There must be one.
func findFirstAnchor(passages iter.Seq2[int, passage]) (anchor passage) {
	for _, anchor = range passages {
		if anchor.to != nil {
			break
		}
	}
	return anchor
}
