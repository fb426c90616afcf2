package evidence

import (
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// A sampler that closes within minTailDuration of its last mark leaves no packets after it to count.
	minTailDuration = int64(50 * time.Millisecond)
	// A reading more than maxReadingDelay after the end of marking includes packets that are not the trace's concern.
	maxReadingDelay = int64(2 * time.Second)
)

// tail is the packets from the last anchor until the end of marking.
type tail struct {
	enteredCount, missingCount int64
	// overdueCount and dueTime are those of a pb.CountBalance.
	overdueCount, dueTime int64
	// maskedCount packets were overdue until packets from after the end of marking arrived, so they are lost or late.
	maskedCount int64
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
		// The sampler has counted its packets from the last mark until it closed. Those of a wildcard may be of other connections.
		matches := s.findSampler(anchor.packetID).GetTailMatches()
		if matches == nil || (sentCount > int64(matches.GetMatchedCount()) && proof.HasWildcard(s.evidence.Origins[0].GetSelector())) {
			return tail{uncertainCount: sentCount * tailDuration / max(tailDuration, sent.time-anchor.from.time)}
		}
		if sentCount = min(sentCount, int64(matches.GetMatchedCount())); sentCount == 0 {
			return tail{}
		}
	}
	end := tail{overdueCount: sentCount, dueTime: min(sent.latestReadTime, fromClock.Latest(sent.readTime)) + s.evidence.GetTransitBound() + s.measureLongestDelay(run)}
	receiveTime, finalTime := toClock.Earliest(anchor.to.time), end.dueTime+int64(proof.LateArrivalMargin)
	var dueCount int64
	for _, received := range downstream {
		receivedCount := max(0, subtractCounts(received.count, anchor.to.flowCount))
		if receivedCount > sentCount {
			end.maskedCount = dueCount
		}
		end.overdueCount, receiveTime = max(0, sentCount-receivedCount), max(receiveTime, received.earliestTime, toClock.Earliest(received.time))
		// Packets that were sent between the two readings take the places of lost ones. The flow may have doubled its rate.
		laterCount := 2 * sentCount * max(0, toClock.Latest(received.readTime)-fromClock.Earliest(sent.time)) / max(1, sent.time-anchor.from.time)
		end.uncertainCount = min(sentCount, max(laterCount, receivedCount-sentCount)+fact.MinCountedLoss)
		if isClosed && receiveTime >= finalTime {
			end.missingCount, end.overdueCount = end.overdueCount, 0
		} else if isClosed && (receiveTime >= end.dueTime || dueCount > 0) {
			end.dueTime, dueCount = finalTime, end.overdueCount
		}
		if isClosed && end.overdueCount == 0 {
			break
		}
	}
	// A datapath may have evicted the counter. What is not counted is unknown, and no reading is waited for.
	if watermark := s.log.epochs[anchor.to.epochIndex].Watermark(); end.overdueCount > 0 && watermark.GetTime() > anchor.to.time &&
		toClock.Earliest(watermark.GetTime()) >= end.dueTime && (len(downstream) == 0 || downstream[len(downstream)-1].time < watermark.GetTime()) {
		end.uncertainCount, end.overdueCount = sentCount, 0
	}
	if isClosed {
		end.enteredCount = sentCount
		return end
	}
	// While marking goes on, those that were sent after the downstream reading are not overdue.
	lag := max(0, end.dueTime-s.evidence.GetTransitBound()-receiveTime) + minTailDuration
	return tail{overdueCount: end.overdueCount - 1 - sentCount*lag/max(lag, sent.time-anchor.from.time), dueTime: end.dueTime}
}

// mayHaveOvertakenLast reports whether packetCount packets that followed the last anchor of run may have arrived before it.
func (s *summarizer) mayHaveOvertakenLast(run *anchoredRun, packetCount int64) bool {
	first, last := run.passages[0], run.getLastAnchor()
	delay := s.measureDelay(last)
	maxCount := estimateCountWithin(delay, subtractCounts(last.from.flowCount, first.from.flowCount), last.from.time-first.from.time)
	return delay > maxOrderedDelay || (delay > maxEvidentDelay && packetCount <= maxCount)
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
	first, sampler := &s.packets[packetID][0], s.findSampler(packetID)
	if sampler == nil || sampler.CloseTime == nil {
		return 0, 0, false
	}
	return s.getClock(first).Earliest(sampler.GetCloseTime()), sampler.GetCloseTime() - first.time, true
}

// endsInPause reports whether the sampler of packetID could not mark most of the packets between its last mark and its end.
// A busy flow passes some packets while a sampler closes after its last ID, which is no pause.
func (s *summarizer) endsInPause(packetID int) bool {
	if _, tailDuration, isClosed := s.findCloseTime(packetID); isClosed && tailDuration < minTailDuration {
		return false
	}
	matches := s.findSampler(packetID).GetTailMatches()
	return matches.GetUnmarkableCount() >= fact.MinCountedLoss && 2*matches.GetUnmarkableCount() > matches.GetMatchedCount()
}

func (s *summarizer) isSamplerClosed(packetID int) bool {
	return fact.IsClosed(s.findSampler(packetID).GetState())
}

// findSampler returns the latest status of the sampler of packetID, or nil.
func (s *summarizer) findSampler(packetID int) *pb.SamplerStatus {
	watermark := s.log.epochs[s.packets[packetID][0].epochIndex].Watermark()
	return fact.FindSampler(watermark.GetSamplers(), int(fact.FindGrant(s.evidence.GetGrants(), packetID).GetOriginIndex()))
}

// attributeTail returns how many of the deficit packets of end, which follows anchor, are lost. After the last mark a hop
// may have sent packets another way, so only those that a link was given are. Hops and links must precede paths.
func (s *summarizer) attributeTail(balance *pb.CountBalance, anchor passage, end *tail, deficit int64) (missingCount int64) {
	sums := &s.imbalances[balance.GetDirection()]
	switch {
	case balance.GetScope() == pb.CountScope_link_scope && deficit+end.overdueCount > 0 &&
		(s.hasOtherReceiver(anchor) || (!sums.hasSurplus && deficit >= fact.MinCountedLoss && s.countBypassed(anchor) >= deficit)):
		sums.reroutedCount, end.overdueCount = sums.reroutedCount+deficit+end.overdueCount, 0
	case balance.GetScope() == pb.CountScope_link_scope && deficit > 0 && s.mayHaveLostAddress(anchor):
		balance.UnaccountedCount += uint64(deficit)
	case balance.GetScope() == pb.CountScope_link_scope:
		sums.linkTailCount += deficit
		return deficit
	case balance.GetScope() == pb.CountScope_path_scope:
		missingCount = min(deficit, sums.linkTailCount)
		reroutedCount := max(0, min(end.overdueCount, sums.reroutedCount))
		sums.linkTailCount, sums.reroutedCount = sums.linkTailCount-missingCount, sums.reroutedCount-reroutedCount
		end.overdueCount, end.uncertainCount = end.overdueCount-reroutedCount, end.uncertainCount+reroutedCount
		reroutedCount = min(deficit-missingCount, sums.reroutedCount)
		sums.reroutedCount -= reroutedCount
		balance.UnaccountedCount += uint64(deficit - missingCount - reroutedCount)
		return missingCount
	case deficit+end.overdueCount > 0 && s.hasNewExit(anchor):
		sums.reroutedCount, end.overdueCount = sums.reroutedCount+deficit+end.overdueCount, 0
	default:
		balance.UnaccountedCount += uint64(deficit)
	}
	return 0
}

// hasOtherReceiver reports whether marks that left for the peer of anchor arrived at another switch, as at a standby.
func (s *summarizer) hasOtherReceiver(anchor passage) bool {
	key, receiverID := s.log.counters.get(anchor.from.counterNumber).key, s.log.epochs[anchor.to.epochIndex].facts.GetSwitchId()
	return slices.ContainsFunc(s.passages, func(passages []passage) bool {
		return slices.ContainsFunc(passages, func(mark passage) bool {
			other := s.log.counters.get(mark.from.counterNumber).key
			return mark.to != nil && other.epochIndex == key.epochIndex && other.kind == key.kind && other.peer == key.peer &&
				s.log.epochs[mark.to.epochIndex].facts.GetSwitchId() != receiverID
		})
	})
}

// countBypassed returns how many more packets the last counter of anchor has counted since than the receiver of its link.
// Those took another way, as through a standby.
func (s *summarizer) countBypassed(anchor passage) (packetCount int64) {
	records, received := s.packets[anchor.packetID], s.log.counters.get(anchor.to.counterNumber).readings
	last := &records[len(records)-1]
	if last.counterNumber == 0 || len(received) == 0 {
		return 0
	}
	latest := received[len(received)-1]
	for _, value := range s.log.counters.get(last.counterNumber).readings {
		// The flow may have doubled its rate between the two readings.
		count, gap := subtractCounts(value.count, last.flowCount), max(0, s.getClock(last).Latest(value.readTime)-s.getClock(anchor.to).Earliest(latest.time))
		laterShare := min(1, 2*float64(gap)/float64(max(1, value.time-last.time)))
		packetCount = max(packetCount, int64(float64(count)*(1-laterShare))-subtractCounts(latest.count, anchor.to.flowCount))
	}
	return packetCount
}

// hasNewExit reports whether, after anchor, marks of its direction left its hop for a peer, or in a network, that none had gone to before.
func (s *summarizer) hasNewExit(anchor passage) bool {
	type exit struct {
		peer    string
		network uint32
	}
	firstTimes := map[exit]int64{}
	for packetID := range s.listPackets {
		for _, held := range s.packets[packetID] {
			event := s.log.events[held.eventIndex]
			if held.epochIndex != anchor.to.epochIndex || event.GetKind() != pb.EventKind_leave || s.getDirection(packetID) != s.getDirection(anchor.packetID) {
				continue
			}
			key := exit{event.GetPeer(), s.log.tuples[held.flowIndex].Network}
			if firstTime, found := firstTimes[key]; !found || held.time < firstTime {
				firstTimes[key] = held.time
			}
		}
	}
	return slices.Max(slices.Collect(maps.Values(firstTimes))) > anchor.to.time
}
