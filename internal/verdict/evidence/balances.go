package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A balance is partial if it omits, or could hide the loss of, more than one in maxUncertainDivisor packets.
	maxUncertainDivisor = 400
	// Even beside a large loss, it omits at most one in maxOmittedDivisor.
	maxOmittedDivisor = 50
	// A deficit is not put down to overtaking if loss at its rate would take maxDoubtedMarkCount marks on average. Such a
	// loss was in a pause of marking, and no_loss would be far from true.
	maxDoubtedMarkCount = 6
)

// countChange is what a balance gained up to the packet with packetID.
type countChange struct {
	packetID                   int
	enteredCount, missingCount int64
	// isTail is set if it is what the balance gained after that packet, until the end of marking.
	isTail bool
}

// imbalance sums the deficits of the hops and links of one direction. hasSurplus is set if one of them gained packets, and
// isPartial if the counts of one are partial.
type imbalance struct {
	deficit               int64
	hasSurplus, isPartial bool
	// linkTailCount is the packets that links lost after their last anchors, and that no path has counted yet.
	linkTailCount int64
	// reroutedCount is likewise the packets that are overdue in hops whose marks have taken a new exit.
	reroutedCount int64
	// hasMerge is set if a hop changed the tuple and sent on more packets than it got, first at mergeHopIndex.
	hasMerge      bool
	mergeHopIndex uint32
	// hopNoise is the largest noise of a run in a hop.
	hopNoise int64
}

// addBalances compares each flow counter with the next, and those of the first hops with those of the last.
func (s *summarizer) addBalances() {
	s.measureHopNoise()
	for number := 1; number < len(s.passages); number++ {
		scope := pb.CountScope_hop_scope
		if s.log.counters.get(uint16(number)).key.kind == pb.EventKind_leave {
			scope = pb.CountScope_link_scope
		}
		s.compareCounters(s.passages[number], scope)
	}
	for _, deliveries := range s.deliveries {
		s.numberRoutes(deliveries)
		s.mergeBalancedRoutes(deliveries)
		s.compareCounters(deliveries, pb.CountScope_path_scope)
	}
	s.addWildcardBalances()
	// Later fragments are not counted, and a mark without its first hop's count delimits nothing.
	hasFragments := slices.ContainsFunc(s.log.events, func(event *pb.Event) bool { return event.GetFragmentLength() != 0 })
	for _, balance := range s.evidence.GetBalances() {
		if sums := s.imbalances[balance.GetDirection()]; sums.hasMerge && balance.GetScope() == pb.CountScope_hop_scope && !balance.GetCoversAllExits() && balance.GetHopIndex() > sums.mergeHopIndex {
			// This hop may divide the flows again, as a load balancer does with pings that a NAT gave one tuple.
			balance.IsPartial, balance.MissingCount, balance.RecentCount = balance.GetIsPartial() || balance.GetMissingCount() > 0, 0, 0
		}
		// Duplicates at one point of a path take the places of the packets that another loses.
		sums := s.imbalances[balance.GetDirection()]
		hidesLoss := sums.hasSurplus && (sums.isPartial ||
			isUncertain(sums.deficit-int64(balance.GetMissingCount()), int64(balance.GetEnteredCount()), int64(balance.GetMissingCount())))
		// Without the first hop's clock, the sample's period starts at the submission, before the counts.
		isUndated := !s.log.epochs[balance.GetFromEpochIndex()].clock.IsKnown()
		balance.IsPartial = balance.IsPartial || hasFragments ||
			(balance.GetScope() == pb.CountScope_path_scope && (hidesLoss || isUndated || slices.Contains(s.uncountedDirections, balance.GetDirection())))
	}
}

// isUncertain reports whether uncertainCount packets make a balance partial. They matter little beside a much larger loss.
func isUncertain(uncertainCount, enteredCount, missingCount int64) bool {
	return uncertainCount > max(enteredCount/maxUncertainDivisor, (missingCount-1)/2, fact.MinCountedLoss-1-missingCount)
}

func (s *summarizer) compareCounters(passages []passage, scope pb.CountScope) {
	if scope == pb.CountScope_hop_scope && hasRevisit(passages) {
		// In a loop, the packets of one counter go on to several others.
		return
	}
	// The sample's period begins after the packets that searched for the path.
	passages = passages[max(0, slices.IndexFunc(passages, func(mark passage) bool {
		return !fact.IsPathSearch(fact.FindGrant(s.evidence.GetGrants(), mark.packetID))
	})):]
	runs := splitRuns(passages)
	for index := range runs {
		run := &runs[index]
		first, last := run.passages[0], run.getLastAnchor()
		var end tail
		if last == passages[len(passages)-1] {
			end = s.measureTail(run)
		}
		anchoredCount := subtractCounts(last.from.flowCount, first.from.flowCount) + 1
		// Every packet that reordering moved across the first or the last anchor changes the deficit by one.
		allowance := 2*run.noise + s.estimateOvertaken(run)
		deficit := min(run.deficit, anchoredCount-run.anchorCount)
		if (deficit-2*run.noise)*run.anchorCount >= maxDoubtedMarkCount*anchoredCount {
			allowance = 2 * run.noise
		}
		anchoredMissingCount := max(0, deficit-allowance-s.excuseOvertakers(run, scope, &end)-s.excuseOvertaken(run, scope))
		recentCount := max(0, anchoredMissingCount-s.countLost(run, scope))
		refutedCount := min(recentCount, s.countLateArrivals(run, scope))
		anchoredMissingCount, recentCount = anchoredMissingCount-refutedCount, recentCount-refutedCount
		balance := s.openBalance(first, scope)
		sums, tailDeficit := &s.imbalances[balance.GetDirection()], max(0, end.missingCount-2*run.noise)
		tailMissingCount := s.attributeTail(balance, last, &end, tailDeficit)
		end.uncertainCount += tailDeficit - tailMissingCount
		if anchoredMissingCount > 0 && tailMissingCount == 0 && s.endsInPause(last.packetID) {
			// The tail's loss is unknown, and its packets would dilute the rate that the marks have delimited.
			end.enteredCount, balance.IsPartial = 0, true
		}
		enteredCount, missingCount := anchoredCount+end.enteredCount, anchoredMissingCount+tailMissingCount
		balance.EnteredCount += uint64(enteredCount)
		balance.MissingCount += uint64(min(missingCount, enteredCount))
		balance.RecentCount += uint64(recentCount)
		balance.LateCount += uint64(s.countLate(run, scope, anchoredMissingCount, recentCount))
		if tailMissingCount > 0 && s.mayHaveOvertakenLast(run, tailMissingCount) {
			balance.RecentCount, balance.LateCount = balance.RecentCount+uint64(tailMissingCount), balance.LateCount+uint64(tailMissingCount)
		}
		balance.UnaccountedCount += uint64(max(0, end.maskedCount-2*run.noise))
		if end.overdueCount > 2*run.noise {
			balance.OverdueCount, balance.DueTime = balance.OverdueCount+uint64(end.overdueCount-2*run.noise), max(balance.DueTime, end.dueTime)
		}
		omittedCount := subtractCounts(passages[len(passages)-1].from.flowCount, passages[0].from.flowCount) + 1 - anchoredCount
		anchoredUncertainCount := max(2*run.noise, run.deficit-anchoredMissingCount-refutedCount) + s.estimateHiddenLoss(run)
		uncertainCount := omittedCount + anchoredUncertainCount + end.uncertainCount
		balance.UncertainCount += uint64(max(0, uncertainCount-omittedCount))
		balance.IsPartial = balance.IsPartial || isUncertain(uncertainCount, enteredCount, missingCount) ||
			omittedCount > max(enteredCount/maxOmittedDivisor, fact.MinCountedLoss-1)
		if scope == pb.CountScope_path_scope {
			if omittedCount == 0 && !slices.Contains(s.uncountedDirections, balance.GetDirection()) {
				balance.AnchoredCount += uint64(anchoredCount)
				balance.AnchoredUncertainCount += uint64(anchoredUncertainCount)
			}
			if index > 0 {
				s.addRerouteDeficit(balance, &runs[index-1], run)
			}
			s.addCountChanges(run, anchoredMissingCount, end.enteredCount, tailMissingCount)
			s.addSpanBalances(run, anchoredMissingCount-recentCount)
		} else {
			sums.deficit, sums.hasSurplus = sums.deficit+max(0, run.deficit), sums.hasSurplus || run.deficit < 0
			if -run.deficit > 2*run.noise && first.from.flowIndex != first.to.flowIndex && (!sums.hasMerge || balance.GetHopIndex() < sums.mergeHopIndex) {
				sums.hasMerge, sums.mergeHopIndex = true, balance.GetHopIndex()
			}
			sums.isPartial = sums.isPartial || balance.GetIsPartial()
		}
	}
}

// addRerouteDeficit adds the packets that went missing between two runs of a path with the same counters. Those that
// marks on one route overtook on the other are in neither run, so the two are compared as a whole.
func (s *summarizer) addRerouteDeficit(balance *pb.CountBalance, earlier, later *anchoredRun) {
	first, last, before, after := earlier.passages[0], later.getLastAnchor(), earlier.getLastAnchor(), later.passages[0]
	if first.to.counterNumber != last.to.counterNumber {
		return
	}
	delay, betweenCount := s.measureLongestDelay(earlier)+s.measureLongestDelay(later), subtractCounts(after.from.flowCount, before.from.flowCount)-1
	missingCount := min(betweenCount, computeDeficit(first, last)-max(0, earlier.deficit)-max(0, later.deficit)-2*(earlier.noise+later.noise)-
		estimateCountWithin(delay, subtractCounts(last.from.flowCount, first.from.flowCount), last.from.time-first.from.time))
	if missingCount <= 0 {
		return
	}
	balance.EnteredCount, balance.MissingCount = balance.EnteredCount+uint64(betweenCount), balance.MissingCount+uint64(missingCount)
	if slices.ContainsFunc(earlier.passages[earlier.lastIndex+1:], s.mayBeHeld) {
		balance.RecentCount, balance.LateCount = balance.RecentCount+uint64(missingCount), balance.LateCount+uint64(missingCount)
		return
	}
	s.countChanges = append(s.countChanges, countChange{packetID: after.packetID, enteredCount: betweenCount, missingCount: missingCount})
	if timeout := s.evidence.GetTransitBound() + delay; last.from.time-after.from.time < timeout || s.mayHoldPackets(later, pb.CountScope_path_scope, delay+maxOrderedDelay) {
		balance.RecentCount += uint64(missingCount)
	}
}

// mayBeHeld reports whether the switch that the packet of mark last reached, or was sent to, has reported on no later time.
func (s *summarizer) mayBeHeld(mark passage) bool {
	last := &s.packets[mark.packetID][len(s.packets[mark.packetID])-1]
	holder := s.log.epochs[last.epochIndex]
	if event := s.log.events[last.eventIndex]; s.log.traits[last.eventIndex].carriesMark {
		holder = s.log.FindEpoch(event.GetPeer(), s.findHop(event.GetPeer()).GetCurrentEpoch())
	} else if event.GetKind() != pb.EventKind_arrive {
		return false
	}
	watermarkTime, _ := holder.WatermarkBounds()
	return int64(watermarkTime) < s.getLeaveTime(last)
}

// addSpanBalances looks for the missingCount packets of run, which has path scope, where its first and last anchors met
// different counters. It compares the nearest ones that both met.
func (s *summarizer) addSpanBalances(run *anchoredRun, missingCount int64) {
	firstRecords, lastRecords := s.packets[run.passages[0].packetID], s.packets[run.getLastAnchor().packetID]
	var firstFrom, lastFrom *record
	for index := 0; index < len(firstRecords) && missingCount > 0; index++ {
		firstTo := &firstRecords[index]
		lastIndex := slices.IndexFunc(lastRecords, func(held record) bool { return held.counterNumber == firstTo.counterNumber })
		if firstTo.counterNumber == 0 || lastIndex < 0 {
			continue
		}
		lastTo := &lastRecords[lastIndex]
		if firstFrom != nil {
			from, to := s.log.traits[firstFrom.eventIndex], s.log.traits[firstTo.eventIndex]
			deficit := computeDeficit(passage{from: firstFrom, to: firstTo}, passage{from: lastFrom, to: lastTo})
			if deficit > 0 && from.getKind() == pb.EventKind_leave && to.getKind() == pb.EventKind_arrive && to.getHopIndex() > from.getHopIndex()+1 {
				span := passage{from: firstFrom, to: firstTo, packetID: run.passages[0].packetID}
				s.openBalance(span, pb.CountScope_span_scope).MissingCount += uint64(min(deficit, missingCount))
			}
		}
		firstFrom, lastFrom = firstTo, lastTo
	}
}

func hasRevisit(passages []passage) bool {
	index := 1
	for index < len(passages) && passages[index-1].packetID < passages[index].packetID {
		index++
	}
	if index >= len(passages) {
		return false
	}
	var seen packetset.Set
	for index, current := range passages {
		// Copies and fragments of one visit have one event.
		if seen.Contains(current.packetID) && slices.ContainsFunc(passages[:index], func(earlier passage) bool {
			return earlier.packetID == current.packetID && earlier.from.eventIndex != current.from.eventIndex
		}) {
			return true
		}
		seen = seen.Add(current.packetID)
	}
	return false
}

func (s *summarizer) openBalance(anchor passage, scope pb.CountScope) *pb.CountBalance {
	direction := s.getDirection(anchor.packetID)
	hopIndex, fromIndex, toIndex := s.log.traits[anchor.from.eventIndex].getHopIndex(), uint32(anchor.from.epochIndex), uint32(anchor.to.epochIndex)
	for _, other := range s.evidence.GetBalances() {
		if other.Direction == direction && other.Scope == scope && other.HopIndex == hopIndex && other.FromEpochIndex == fromIndex && other.ToEpochIndex == toIndex {
			return other
		}
	}
	balance := &pb.CountBalance{Direction: direction, Scope: scope, HopIndex: hopIndex, FromEpochIndex: fromIndex, ToEpochIndex: toIndex}
	s.evidence.Balances = append(s.evidence.Balances, balance)
	return balance
}

// addCountChanges dates the missingCount packets between the anchors of run, and those of its tail.
func (s *summarizer) addCountChanges(run *anchoredRun, missingCount, tailEnteredCount, tailMissingCount int64) {
	previous := run.passages[0]
	s.countChanges = append(s.countChanges, countChange{packetID: previous.packetID, enteredCount: 1})
	// A deficit counts once it exceeds all earlier ones.
	var datedCount int64
	for _, anchor := range run.passages[1 : run.lastIndex+1] {
		if anchor.to != nil {
			change := countChange{anchor.packetID, subtractCounts(anchor.from.flowCount, previous.from.flowCount), max(0, min(computeDeficit(run.passages[0], anchor), missingCount)-datedCount), false}
			s.countChanges, previous, datedCount = append(s.countChanges, change), anchor, datedCount+change.missingCount
		}
	}
	s.countChanges = append(s.countChanges, countChange{previous.packetID, tailEnteredCount, tailMissingCount, true})
}
