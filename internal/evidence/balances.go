package evidence

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/fact"
	"github.com/curiocloud/hoptrace/internal/packetset"
	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A sampler that closes within minTailDuration of its last mark leaves no packets after it to count.
	minTailDuration = int64(50 * time.Millisecond)
	// A reading more than maxReadingDelay after the end of marking includes packets that are not the trace's concern.
	maxReadingDelay = int64(2 * time.Second)
	// A balance is partial if it omits, or could hide the loss of, more than one in maxUncertainDivisor packets.
	maxUncertainDivisor = 400
	// A deficit is not put down to overtaking if loss at its rate would take maxDoubtedMarkCount marks on average. Such a
	// loss was in a pause of marking, and no_loss would be far from true.
	maxDoubtedMarkCount = 6
	// A deficit that never falls over minOrderedAnchorCount anchors shows that packets keep their order. A packet that
	// takes up to maxPromptDelay longer than others is taken to keep it too.
	minOrderedAnchorCount = 30
	maxPromptDelay        = int64(2 * time.Millisecond)
)

// countChange is what a balance gained up to the packet with packetID.
type countChange struct {
	packetID                   int
	enteredCount, missingCount int64
}

// imbalance sums the deficits of the hops and links of one direction. hasSurplus is set if one of them gained packets.
type imbalance struct {
	deficit    int64
	hasSurplus bool
}

// addBalances compares each flow counter with the next, and those of the first hops with those of the last.
func (s *summarizer) addBalances() {
	clear(s.imbalances[:])
	for number := 1; number < len(s.passages); number++ {
		scope := pb.CountScope_hop_scope
		if s.log.counters.get(uint16(number)).key.kind == pb.EventKind_leave {
			scope = pb.CountScope_link_scope
		}
		s.compareCounters(s.passages[number], scope)
		s.compareCounters(s.deliveries[number], pb.CountScope_path_scope)
	}
	// Later fragments are not counted, and a mark without its first hop's count delimits nothing.
	hasFragments := slices.ContainsFunc(s.log.events, func(event *pb.Event) bool { return event.GetFragmentLength() != 0 })
	for _, balance := range s.evidence.GetBalances() {
		// Duplicates at one point of a path take the places of the packets that another loses.
		sums := s.imbalances[balance.GetDirection()]
		hidesLoss := sums.hasSurplus && isUncertain(sums.deficit-int64(balance.GetMissingCount()), int64(balance.GetEnteredCount()), int64(balance.GetMissingCount()))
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
		allowance := 2*run.noise + s.countOvertaken(run)
		deficit := min(run.deficit, anchoredCount-run.anchorCount)
		if (deficit-2*run.noise)*run.anchorCount >= maxDoubtedMarkCount*anchoredCount {
			allowance = 2 * run.noise
		}
		anchoredMissingCount := max(0, deficit-allowance)
		enteredCount, missingCount := anchoredCount+end.enteredCount, anchoredMissingCount+max(0, end.missingCount-2*run.noise)
		balance := s.openBalance(first, scope)
		balance.EnteredCount += uint64(enteredCount)
		balance.MissingCount += uint64(min(missingCount, enteredCount))
		if end.overdueCount > 2*run.noise {
			balance.OverdueCount, balance.DueTime = balance.OverdueCount+uint64(end.overdueCount-2*run.noise), max(balance.DueTime, end.dueTime)
		}
		omittedCount := subtractCounts(passages[len(passages)-1].from.flowCount, passages[0].from.flowCount) + 1 - anchoredCount
		uncertainCount := omittedCount + max(2*run.noise, run.deficit-anchoredMissingCount) + end.uncertainCount
		balance.UncertainCount += uint64(max(0, uncertainCount-omittedCount))
		balance.IsPartial = balance.IsPartial || isUncertain(uncertainCount, enteredCount, missingCount)
		if scope == pb.CountScope_path_scope {
			s.addCountChanges(run, anchoredMissingCount, end.enteredCount, missingCount-anchoredMissingCount)
		} else {
			sums := &s.imbalances[balance.GetDirection()]
			sums.deficit, sums.hasSurplus = sums.deficit+max(0, run.deficit), sums.hasSurplus || run.deficit < 0
		}
	}
}

func hasRevisit(passages []passage) bool {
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

// countOvertaken returns how much of the deficit of run may be packets that overtook its first anchor, or that its last
// anchor overtook. Only a delayed packet is overtaken, so the delays of the anchors bound that.
func (s *summarizer) countOvertaken(run *anchoredRun) int64 {
	if run.deficit <= 0 {
		return 0
	}
	anchors := slices.DeleteFunc(slices.Clone(run.passages), func(mark passage) bool { return mark.to == nil })
	first, last := anchors[0], anchors[len(anchors)-1]
	minDelay, maxDelay := fact.DistantFuture, int64(0)
	for _, anchor := range anchors {
		delay := s.measureDelay(anchor)
		minDelay, maxDelay = min(minDelay, delay), max(maxDelay, delay)
	}
	if len(anchors) < minOrderedAnchorCount || run.showsReordering() {
		// So few anchors may all have been delayed, and other packets by more.
		minDelay, maxDelay = 0, 2*maxDelay
	}
	startIndex, endIndex := 0, len(anchors)-1
	for exposure := s.measureDelay(first) - minDelay; exposure > maxPromptDelay && startIndex < endIndex && anchors[startIndex].from.time < first.from.time+exposure; {
		startIndex++
	}
	for exposure := maxDelay - s.measureDelay(last); exposure > maxPromptDelay && startIndex < endIndex && anchors[endIndex].from.time > last.from.time-exposure; {
		endIndex--
	}
	if !run.showsReordering() {
		// A queue delays packets in order. Had an end been overtaken by more than its neighbour, the two would have changed places.
		startIndex, endIndex = min(startIndex, 1), max(endIndex, len(anchors)-2)
		return run.deficit - computeDeficit(anchors[min(startIndex, endIndex)], anchors[endIndex])
	}
	return subtractCounts(anchors[startIndex].from.flowCount, first.from.flowCount) + subtractCounts(last.from.flowCount, anchors[endIndex].from.flowCount)
}

// measureDelay returns the time that anchor provably took between its two counters.
func (s *summarizer) measureDelay(anchor passage) int64 {
	if anchor.from.epochIndex == anchor.to.epochIndex {
		return anchor.to.time - anchor.from.time
	}
	return max(0, s.getClock(anchor.to).Earliest(anchor.to.time)-s.getClock(anchor.from).Latest(anchor.from.time))
}

func (s *summarizer) openBalance(anchor passage, scope pb.CountScope) *pb.CountBalance {
	direction := s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), anchor.packetID)).GetDirection()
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

// tail is the packets from the last anchor until the end of marking.
type tail struct {
	enteredCount, missingCount int64
	// overdueCount and dueTime are those of a pb.CountBalance.
	overdueCount, dueTime int64
	// uncertainCount bounds the packets whose loss would not show.
	uncertainCount int64
}

// measureTail compares the readings of the two counters of run. A deficit needs a downstream reading that is the transit
// bound and the late-arrival margin later than the upstream one, because packets may be under way.
func (s *summarizer) measureTail(run *anchoredRun) tail {
	anchor := run.getLastAnchor()
	upstream, downstream := s.log.counters.get(anchor.from.counterNumber).readings, s.log.counters.get(anchor.to.counterNumber).readings
	fromClock, toClock := s.getClock(anchor.from), s.getClock(anchor.to)
	closeTime, tailDuration, isClosed := s.findCloseTime(anchor.packetID)
	index := len(upstream) - 1
	if isClosed {
		index = slices.IndexFunc(upstream, func(value reading) bool { return fromClock.Latest(value.time) >= closeTime })
	}
	if index < 0 || (isClosed && tailDuration < minTailDuration) {
		return tail{}
	}
	sent := upstream[index]
	sentCount := subtractCounts(sent.count, anchor.from.flowCount)
	if sentCount <= 0 {
		return tail{}
	}
	if isClosed && fromClock.Earliest(sent.time) > closeTime+maxReadingDelay {
		return tail{uncertainCount: sentCount * tailDuration / max(tailDuration, sent.time-anchor.from.time)}
	}
	end := tail{overdueCount: sentCount, dueTime: fromClock.Latest(sent.readTime) + s.evidence.GetTransitBound() + s.measureLongestDelay(run)}
	receiveTime, finalTime := toClock.Earliest(anchor.to.time), end.dueTime+int64(proof.LateArrivalMargin)
	for _, received := range downstream {
		receivedCount := max(0, subtractCounts(received.count, anchor.to.flowCount))
		end.overdueCount, receiveTime = max(0, sentCount-receivedCount), max(receiveTime, toClock.Earliest(received.time))
		// Packets that were sent between the two readings take the places of lost ones.
		laterCount := sentCount * max(0, toClock.Latest(received.readTime)-fromClock.Earliest(sent.time)) / max(1, sent.time-anchor.from.time)
		end.uncertainCount = min(sentCount, max(laterCount, receivedCount-sentCount)+fact.MinCountedLoss)
		if isClosed && receiveTime >= finalTime {
			end.missingCount, end.overdueCount = end.overdueCount, 0
		} else if isClosed && receiveTime >= end.dueTime {
			end.dueTime = finalTime
		}
		if isClosed && end.overdueCount == 0 {
			break
		}
	}
	if isClosed {
		end.enteredCount = sentCount
		return end
	}
	// While marking goes on, those that were sent after the downstream reading are not overdue.
	lag := max(0, end.dueTime-s.evidence.GetTransitBound()-receiveTime) + minTailDuration
	return tail{overdueCount: end.overdueCount - 1 - sentCount*lag/max(lag, sent.time-anchor.from.time), dueTime: end.dueTime}
}

// measureLongestDelay returns the longest time that one of the last anchors of run provably took.
func (s *summarizer) measureLongestDelay(run *anchoredRun) (longest int64) {
	const anchorCount = 32
	for _, anchor := range run.passages[max(0, run.lastIndex-anchorCount) : run.lastIndex+1] {
		if anchor.to != nil {
			longest = max(longest, s.measureDelay(anchor))
		}
	}
	return longest
}

// findCloseTime returns the earliest time, on the collector's clock, at which the sampler of packetID may have closed,
// and how long that was after the mark.
func (s *summarizer) findCloseTime(packetID int) (closeTime, sinceMark int64, isClosed bool) {
	first := s.packets[packetID][0]
	epoch := s.log.epochs[first.epochIndex]
	sampler := fact.FindSampler(epoch.Watermark().GetSamplers(), int(fact.FindGrant(s.evidence.GetGrants(), packetID).GetOriginIndex()))
	if sampler == nil || sampler.CloseTime == nil {
		return 0, 0, false
	}
	return epoch.clock.Earliest(sampler.GetCloseTime()), sampler.GetCloseTime() - first.time, true
}

// addCountChanges dates the missingCount packets between the anchors of run, and those of its tail.
func (s *summarizer) addCountChanges(run *anchoredRun, missingCount, tailEnteredCount, tailMissingCount int64) {
	previous := run.passages[0]
	s.countChanges = append(s.countChanges, countChange{packetID: previous.packetID, enteredCount: 1})
	// A deficit counts once it exceeds all earlier ones.
	var datedCount int64
	for _, anchor := range run.passages[1 : run.lastIndex+1] {
		if anchor.to != nil {
			change := countChange{anchor.packetID, subtractCounts(anchor.from.flowCount, previous.from.flowCount), max(0, min(computeDeficit(run.passages[0], anchor), missingCount)-datedCount)}
			s.countChanges, previous, datedCount = append(s.countChanges, change), anchor, datedCount+change.missingCount
		}
	}
	s.countChanges = append(s.countChanges, countChange{previous.packetID, tailEnteredCount, tailMissingCount})
}
