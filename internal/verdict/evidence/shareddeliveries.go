package evidence

import (
	"math"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Packets of other flows, as behind a source NAT, take the places of lost ones in a delivery counter. This file checks the
// same period hop by hop and link by link, where both counters of a comparison include the same flows.

// linkTotals sums the requested counters of the links of one direction over the period of an entryCounts.
type linkTotals struct {
	// missingCount is the packets that links lost, if beyond the tolerance of each. sharedCount of them may be of other flows.
	missingCount, sharedCount float64
	// firstSent is all packets that the first hops sent on links with a counter.
	firstSent deliveryCount
	// hasUncountedLink is set if the counters of a link that marks have crossed cannot be compared.
	hasUncountedLink bool
}

// computeTolerance returns by how much two counts may differ if estimatedCount of their packets are estimates. Those vary as the
// counts of random arrivals do, and a short burst may lie at either end.
func computeTolerance(estimatedCount float64) float64 {
	return minDeviationCount * max(minDeviationCount, math.Sqrt(estimatedCount))
}

// countMaskedPackets returns how many packets of entry may be lost although delivery counters with other flows do not miss them.
// hasSurplus says that those counters provably have other packets. unmarkedCount is the packets that no flow counter covers.
func (s *summarizer) countMaskedPackets(direction pb.Direction, entry *entryCounts, unmarkedCount float64, hasSurplus bool) float64 {
	gaps, links := &s.wildcardGaps[direction], s.sumLinkCounters(direction, entry)
	if !hasSurplus && max(float64(gaps.sharedLossCount), links.sharedCount) > unmarkedCount+computeTolerance(unmarkedCount) {
		// Other flows have lost packets, because this one has too few without a flow counter, and no surplus shows that any arrived.
		return links.missingCount - links.sharedCount
	}
	if isLargeShare(gaps.sharedLossCount, int64(entry.packetCount)) || (hasSurplus && (gaps.uncountedSwitchID != "" || links.hasUncountedLink)) {
		return unmarkedCount
	}
	// A burst may have passed before the counters of the links started.
	uncountedCount := entry.packetCount - links.firstSent.packetCount
	if hasSurplus && links.firstSent.packetCount > 0 && uncountedCount > computeTolerance(links.firstSent.estimatedCount+entry.estimatedCount) {
		return links.missingCount + uncountedCount
	}
	return links.missingCount
}

func (s *summarizer) sumLinkCounters(direction pb.Direction, entry *entryCounts) (totals linkTotals) {
	links, _ := s.listCountedSections()
	for _, link := range links {
		if s.getDirection(link.anchor.packetID) != direction || link.lastTime < entry.start {
			continue
		}
		sender, receiver := s.log.epochs[link.anchor.from.epochIndex], s.log.epochs[link.anchor.to.epochIndex]
		senderID, receiverID := sender.facts.GetSwitchId(), receiver.facts.GetSwitchId()
		for _, counterID := range link.counterIDs {
			allSent := s.convertCounter(sender, receiverID, true, counterID, true)
			if len(allSent.readings) > 0 && s.log.traits[link.anchor.from.eventIndex].getHopIndex() == 0 {
				sent := allSent.countBetween(entry.start, entry.end)
				totals.firstSent = deliveryCount{totals.firstSent.packetCount + sent.packetCount, totals.firstSent.estimatedCount + sent.estimatedCount}
			}
			sent, received := s.convertCounter(sender, receiverID, true, counterID, false), s.convertCounter(receiver, senderID, false, counterID, false)
			if len(sent.readings) == 0 || len(received.readings) == 0 || !s.areCountersComparable(sender, receiver) || !sender.countsMarks() {
				totals.hasUncountedLink = true
				continue
			}
			deficit := countLinkDeficit(&sent, &received, entry)
			if totals.missingCount += deficit; link.isShared {
				totals.sharedCount += deficit
			}
		}
	}
	return totals
}

// countLinkDeficit returns the packets that sent has counted and received has not, from when both were armed until the reading
// that follows the end of entry, or 0 if that is within the tolerance.
func countLinkDeficit(sent, received *countedPort, entry *entryCounts) float64 {
	startTime, endTime := max(entry.start, sent.readings[0].GetArmedSince(), received.readings[0].GetArmedSince()), entry.end
	if index := slices.IndexFunc(sent.readings, func(value *pb.CounterReading) bool { return value.GetReadTime() >= entry.end }); index >= 0 {
		endTime = min(sent.readings[index].GetReadTime(), entry.end+maxReadingDelay)
	}
	if startTime >= endTime {
		return 0
	}
	sentCount, receivedCount := sent.countBetween(startTime, endTime), received.countBetween(startTime, endTime)
	if deficit := sentCount.packetCount - receivedCount.packetCount; deficit > computeTolerance(sentCount.estimatedCount+receivedCount.estimatedCount) {
		return deficit
	}
	return 0
}

// countBetween returns the packets of p from startTime to endTime. Its mean rate stands for the time before it was armed.
func (p *countedPort) countBetween(startTime, endTime int64) deliveryCount {
	armedTime, last := p.readings[0].GetArmedSince(), p.readings[len(p.readings)-1]
	earlyCount := float64(last.GetPacketCount()) * float64(max(0, min(armedTime, endTime)-startTime)) / float64(max(1, last.GetReadTime()-armedTime))
	start, end := p.interpolateCount(max(startTime, armedTime)), p.interpolateCount(max(endTime, armedTime))
	return deliveryCount{earlyCount + end.packetCount - start.packetCount, earlyCount + start.estimatedCount + end.estimatedCount}
}

// convertCounter returns the readings of a requested counter of epoch on the clock of entryCounts. Without includesMarks they leave
// out the packets with the 16-byte mark, as a receiver does.
func (s *summarizer) convertCounter(epoch *Epoch, peer string, isSent bool, counterID uint32, includesMarks bool) (counter countedPort) {
	for _, value := range epoch.requestedReadings {
		if !value.isOf(peer, isSent, counterID) {
			continue
		}
		packetCount := value.GetPacketCount()
		if !includesMarks {
			packetCount += value.GetCompactCount() - value.GetMarkedCount()
		}
		counter.readings = append(counter.readings, &pb.CounterReading{
			ArmedSince: s.convertEntryTime(epoch.index, value.GetArmedSince()), ReadTime: s.convertEntryTime(epoch.index, value.GetReadTime()), PacketCount: packetCount,
		})
	}
	return counter
}
