package evidence

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Flow counters cover only the marked connections of a wildcard. Its requested counters cover all of them, but have no
// anchors, so they are compared by their readings.

// A hop's counters are compared only if they balance over an interval with minBalancedCount packets.
const minBalancedCount = 30

// countedSection is a link or a hop with requested counters at both ends.
type countedSection struct {
	// anchor is a mark that passed it.
	anchor passage
	// counterIDs are those of the marks that crossed a link.
	counterIDs []uint32
	// delay is the longest time that one of them provably took, and lastTime by when the last had entered.
	delay, lastTime int64
	// isOpen is set if packets may enter or leave a hop where no requested counter is.
	isOpen bool
	// isShared is set on a link whose counters can include other flows.
	isShared bool
}

// offsetPoint is the difference of two counters when the upstream one had the value entered. The downstream one may lack
// the packets of lag before that, and include those of lead after it.
type offsetPoint struct {
	entered           countPoint
	offset, lag, lead int64
}

// addWildcardBalances raises the balances of links and hops to what the requested counters of a wildcard miss.
func (s *summarizer) addWildcardBalances() {
	if len(s.evidence.GetOrigins()) == 0 || !proof.HasWildcard(s.evidence.Origins[0].GetSelector()) {
		return
	}
	s.lastCloseTime = s.findLastCloseTime()
	links, hops := s.listCountedSections()
	for _, link := range links {
		s.compareLinkCounters(link)
	}
	for _, hop := range hops {
		if !hop.isOpen && len(s.log.epochs[hop.anchor.from.epochIndex].hopSnapshots) == 0 {
			s.compareHopCounters(hop)
		}
	}
	if !s.evidence.GetProbe() {
		s.addHopBalances()
	}
}

func (s *summarizer) listCountedSections() (links, hops []countedSection) {
	for _, passages := range s.passages {
		for _, mark := range passages {
			sections, isLink := &hops, s.log.traits[mark.from.eventIndex].getKind() == pb.EventKind_leave
			if mark.to == nil || len(s.log.epochs[mark.from.epochIndex].requestedReadings) == 0 {
				continue
			}
			isShared := isLink && s.isCounterShared(mark.from, mark.packetID)
			if isLink {
				sections = &links
			}
			index := slices.IndexFunc(*sections, func(other countedSection) bool {
				return other.anchor.from.epochIndex == mark.from.epochIndex && other.anchor.to.epochIndex == mark.to.epochIndex &&
					s.getDirection(other.anchor.packetID) == s.getDirection(mark.packetID) && other.isShared == isShared
			})
			if index < 0 {
				index, *sections = len(*sections), append(*sections, countedSection{anchor: mark, lastTime: fact.DistantPast, isShared: isShared})
			}
			section := &(*sections)[index]
			section.lastTime = max(section.lastTime, s.getClock(mark.from).Latest(mark.from.time))
			section.isOpen = section.isOpen || (!isLink && s.mayHaveUncountedExit(section.anchor, mark))
			if section.delay = max(section.delay, s.measureDelay(mark)); isLink && !slices.Contains(section.counterIDs, s.getRequestedCounterID(mark)) {
				section.counterIDs = append(section.counterIDs, s.getRequestedCounterID(mark))
			}
		}
	}
	return links, hops
}

// hasClientAddress reports whether held, a record of packetID, has the client's own address. A counter for the address
// of a source NAT includes other VMs.
func (s *summarizer) hasClientAddress(held *record, packetID int) bool {
	records, tuple := s.packets[packetID], s.log.tuples[held.flowIndex]
	if s.getDirection(packetID) == pb.Direction_forward {
		return tuple.Source == s.log.tuples[records[0].flowIndex].Source
	}
	last := records[len(records)-1]
	return s.log.traits[last.eventIndex].isDelivery && tuple.Destination == s.log.tuples[last.flowIndex].Destination
}

// mayHaveUncountedExit reports whether the hop that first and mark passed has a port, or may send connections without a
// mark to another ECMP branch, backend or host. Only the host of the one destination VM has no alternative.
func (s *summarizer) mayHaveUncountedExit(first, mark passage) bool {
	peer, origin := s.log.events[mark.to.eventIndex].GetPeer(), s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), mark.packetID))
	_, prefixError := netip.ParseAddr(origin.GetSelector().GetDestinationAddress())
	isLastLink := slices.ContainsFunc(s.packets[mark.packetID], func(held record) bool {
		return s.log.traits[held.eventIndex].isDelivery && s.log.events[held.eventIndex].GetLink() == pb.Link_vm_port && s.log.epochs[held.epochIndex].facts.GetSwitchId() == peer
	})
	return s.log.traits[mark.from.eventIndex].getHopIndex() == 0 || !isLastLink || prefixError != nil || !s.hasClientAddress(mark.from, mark.packetID) ||
		!s.hasClientAddress(mark.to, mark.packetID) || s.log.tuples[mark.from.flowIndex].Destination != s.log.tuples[mark.to.flowIndex].Destination || peer != s.log.events[first.to.eventIndex].GetPeer() || s.hasStandby(peer)
}

// isAfterMarking reports whether point was read too long after the sampler of anchor, and every other, had closed to concern
// the trace. The backends of a wildcard close one by one.
func (s *summarizer) isAfterMarking(point countPoint, anchor passage) bool {
	closeTime, _, isClosed := s.findCloseTime(anchor.packetID)
	return isClosed && point.earliest > max(closeTime, s.lastCloseTime)+maxReadingDelay
}

// findLastCloseTime returns the earliest time by which each sampler that has marked and closed can have done so.
func (s *summarizer) findLastCloseTime() int64 {
	lastTime := fact.DistantPast
	for _, epoch := range s.log.epochs {
		for _, sampler := range epoch.Watermark().GetSamplers() {
			if sampler.GetMarkedCount() > 0 && sampler.CloseTime != nil {
				lastTime = max(lastTime, epoch.clock.Earliest(sampler.GetCloseTime()))
			}
		}
	}
	return lastTime
}

func (s *summarizer) compareLinkCounters(link countedSection) {
	sender, receiver := s.log.epochs[link.anchor.from.epochIndex], s.log.epochs[link.anchor.to.epochIndex]
	senderID, receiverID := sender.facts.GetSwitchId(), receiver.facts.GetSwitchId()
	if !s.areCountersComparable(sender, receiver) || !sender.countsMarks() {
		return
	}
	var enteredCount, lostCount, missingCount int64
	for _, counterID := range link.counterIDs {
		sent := slices.DeleteFunc(sender.listUnmarkedCounts(receiverID, counterID), func(point countPoint) bool { return s.isAfterMarking(point, link.anchor) })
		received := s.listRequestedCounts(receiver, senderID, false, counterID)
		if len(sent) == 0 || len(received) == 0 {
			continue
		}
		var points []offsetPoint
		for _, point := range sent {
			nearest := slices.MinFunc(received, func(left, right countPoint) int {
				return cmp.Compare(measureDistance(point, left), measureDistance(point, right))
			})
			points = append(points, offsetPoint{point, point.count - nearest.count, max(0, point.latest-nearest.earliest) + link.delay, max(0, nearest.latest-point.earliest)})
		}
		enteredCount += sent[len(sent)-1].count - sent[0].count
		// After the last mark the link may have become slow.
		sent = slices.DeleteFunc(sent, func(point countPoint) bool { return point.latest > link.lastTime })
		lostCount, missingCount = lostCount+countOverdue(sent, received, s.evidence.GetTransitBound()+link.delay), missingCount+s.estimateLastingRise(points)
	}
	if max(lostCount, missingCount) < fact.MinCountedLoss {
		return
	}
	if link.isShared {
		s.wildcardGaps[s.getDirection(link.anchor.packetID)].addSharedLoss(receiverID, max(lostCount, missingCount))
		return
	}
	balance := s.openBalance(link.anchor, pb.CountScope_link_scope)
	if min(lostCount, missingCount) < fact.MinCountedLoss || s.hasStandby(receiverID) {
		balance.UnaccountedCount, balance.IsPartial = max(balance.GetUnaccountedCount(), uint64(max(lostCount, missingCount))), true
		return
	}
	raiseBalance(balance, enteredCount, lostCount)
}

// measureDistance returns the longest time that can lie between the two readings.
func measureDistance(left, right countPoint) int64 {
	return max(left.latest-right.earliest, right.latest-left.earliest)
}

// countOverdue returns how many packets provably had not arrived after timeout, and have not since.
func countOverdue(sent, received []countPoint, timeout int64) (overdueCount int64) {
	minOffset := fact.DistantFuture
	for _, point := range sent {
		if after := slices.IndexFunc(received, func(other countPoint) bool { return other.earliest >= point.latest+timeout }); after >= 0 && minOffset != fact.DistantFuture {
			overdueCount = max(overdueCount, point.count-received[after].count-minOffset)
		}
		for _, before := range slices.Backward(received) {
			if before.latest <= point.earliest {
				minOffset = min(minOffset, point.count-before.count)
				overdueCount = min(overdueCount, point.count-before.count-minOffset)
				break
			}
		}
	}
	return overdueCount
}

// compareHopCounters compares the sums of the counters that one watermark has read at the entries and the exits of hop,
// whose agent has no hop counters.
func (s *summarizer) compareHopCounters(hop countedSection) {
	epoch, direction := s.log.epochs[hop.anchor.from.epochIndex], s.getDirection(hop.anchor.packetID)
	type readingSum struct {
		offsetPoint
		entryCount, exitCount int
	}
	sumsByTime := map[int64]readingSum{}
	for _, value := range epoch.requestedReadings {
		if GetCounterDirection(value.GetCounterId()) != direction {
			continue
		}
		sum, count := sumsByTime[value.earliestReadTime], int64(value.GetPacketCount()-value.GetMarkedCount())
		if value.GetSent() {
			sum.exitCount, sum.offset = sum.exitCount+1, sum.offset-count
		} else {
			sum.entryCount, sum.offset = sum.entryCount+1, sum.offset+count
			sum.entered = newCountPoint(epoch.clock, value.earliestReadTime, value.latestReadTime, sum.entered.count+count)
		}
		sum.lead = max(sum.lead, value.latestReadTime-value.earliestReadTime)
		sum.lag = sum.lead + hop.delay
		sumsByTime[value.earliestReadTime] = sum
	}
	// A new counter starts at 0, so only readings of the same counters compare.
	pointsByCounters := map[[2]int][]offsetPoint{}
	for _, sum := range sumsByTime {
		if key := [2]int{sum.entryCount, sum.exitCount}; sum.entryCount > 0 && sum.exitCount > 0 && epoch.countsMarks() && !s.isAfterMarking(sum.entered, hop.anchor) {
			pointsByCounters[key] = append(pointsByCounters[key], sum.offsetPoint)
		}
	}
	var enteredCount, missingCount int64
	for _, points := range pointsByCounters {
		slices.SortFunc(points, func(left, right offsetPoint) int { return cmp.Compare(left.entered.earliest, right.entered.earliest) })
		if hasBalancedInterval(points) {
			enteredCount, missingCount = enteredCount+points[len(points)-1].entered.count-points[0].entered.count, missingCount+s.estimateLastingRise(points)
		}
	}
	if missingCount >= fact.MinCountedLoss {
		raiseBalance(s.openBalance(hop.anchor, pb.CountScope_hop_scope), enteredCount, missingCount)
	}
}

func hasBalancedInterval(points []offsetPoint) bool {
	for index, first := range points {
		if slices.ContainsFunc(points[index+1:], func(last offsetPoint) bool {
			return last.entered.count-first.entered.count >= minBalancedCount && last.offset == first.offset
		}) {
			return true
		}
	}
	return false
}

// estimateLastingRise returns by how much the offset of points has risen for good: at two readings a transit bound apart
// and at no later one less, beyond the packets under way and beyond its own falls.
func (s *summarizer) estimateLastingRise(points []offsetPoint) (rise int64) {
	points = slices.DeleteFunc(slices.Clone(points), func(point offsetPoint) bool { return max(point.lag, point.lead) > s.evidence.GetTransitBound() })
	if len(points) < 2 {
		return 0
	}
	first, last := points[0].entered, points[len(points)-1].entered
	lowerBounds, upperBounds := make([]int64, len(points)), make([]int64, len(points))
	noise, maxLowerBound := int64(0), fact.DistantPast
	for index, point := range points {
		lowerBound := point.offset - estimateCountWithin(point.lag, last.count-first.count, last.latest-first.earliest)
		upperBound := point.offset + estimateCountWithin(point.lead, last.count-first.count, last.latest-first.earliest)
		maxLowerBound = max(maxLowerBound, lowerBound)
		noise, lowerBounds[index], upperBounds[index] = max(noise, maxLowerBound-upperBound), lowerBound, upperBound
	}
	for index, point := range points {
		// Readings that lie far apart have loose bounds, which neither confirm nor refute a rise.
		laterIndex := slices.IndexFunc(points, func(later offsetPoint) bool {
			return later.entered.earliest >= point.entered.latest+s.evidence.GetTransitBound()
		})
		if laterIndex >= 0 {
			lastingOffset := min(lowerBounds[index], slices.Max(lowerBounds[laterIndex:]), slices.Min(upperBounds[index:]))
			rise = max(rise, lastingOffset-slices.Min(upperBounds[:index+1])-2*noise)
		}
	}
	return rise
}

// raiseBalance makes balance show at least missingCount packets of enteredCount as missing for good.
func raiseBalance(balance *pb.CountBalance, enteredCount, missingCount int64) {
	if count := uint64(missingCount); count > balance.GetMissingCount()-min(balance.GetMissingCount(), balance.GetRecentCount()) {
		balance.EnteredCount, balance.MissingCount = max(balance.GetEnteredCount(), uint64(enteredCount), count), max(balance.GetMissingCount(), count)
		balance.RecentCount, balance.IsPartial = balance.GetMissingCount()-count, true
	}
}

// countsMarks reports whether the sent counters of e tell marked packets from others.
func (e *Epoch) countsMarks() bool {
	return slices.ContainsFunc(e.requestedReadings, func(value requestedReading) bool { return value.MarkedCount != nil })
}

func (s *summarizer) hasStandby(switchID string) bool {
	return slices.ContainsFunc(s.evidence.GetHops(), func(hop *pb.HopEvidence) bool {
		return hop.GetSwitchId() == switchID && hop.GetFailoverGroupMask() != 0
	})
}
