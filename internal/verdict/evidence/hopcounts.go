package evidence

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A hop counter follows all unmarked packets of a wildcard through one switch; see pb.HopReading.

// hopSnapshot is the hop counters of one watermark, and the sums of its sent counters for each direction.
type hopSnapshot struct {
	time, readTime   int64
	readings         []*pb.HopReading
	sentCounts       [pb.Direction_reply + 1]int64
	sentCounterCount int
}

// hopEntry is a port or a tunnel by which marked packets entered a hop.
type hopEntry struct {
	epochIndex uint16
	direction  pb.Direction
	peer       string
	// originIndex is -1 for a tunnel.
	originIndex int
	// isShared is set where the counters can include other flows.
	isShared bool
}

// hopEntryMarks is the delivered marks of one hopEntry.
type hopEntryMarks struct {
	hopEntry
	first      passage
	counterIDs []uint32
}

// hopTotals sums the readings of one hopEntry in one snapshot.
type hopTotals struct {
	readingCount                             int
	enteredCount, missingCount, doubtedCount int64
}

func (e *Epoch) addHopSnapshot(watermark *pb.Watermark) {
	if len(watermark.GetHopReadings()) == 0 {
		return
	}
	snapshot := hopSnapshot{time: watermark.GetTime(), readTime: watermark.GetReadTime(), readings: watermark.GetHopReadings()}
	for _, value := range watermark.GetCounters() {
		if value.GetSent() {
			snapshot.sentCounts[GetCounterDirection(value.GetCounterId())] += int64(value.GetPacketCount() - value.GetMarkedCount())
			snapshot.sentCounterCount++
		}
	}
	e.hopSnapshots = insertReading(e.hopSnapshots, snapshot,
		func(left, right hopSnapshot) int { return cmp.Compare(left.time, right.time) }, func(hopSnapshot) bool { return true })
}

// addHopBalances raises the balance of each hop to what its hop counters miss, and notes the hops that have none.
func (s *summarizer) addHopBalances() {
	totalsByBalance := map[*pb.CountBalance]hopTotals{}
	for _, entry := range s.listHopEntries() {
		epoch, gaps := s.log.epochs[entry.epochIndex], &s.wildcardGaps[entry.direction]
		switchID, snapshots := epoch.facts.GetSwitchId(), s.listHopSnapshots(entry.first)
		var worst hopTotals
		for _, snapshot := range snapshots {
			totals := entry.sumReadings(snapshot)
			totals.missingCount = max(totals.missingCount, worst.missingCount)
			worst = totals
		}
		bypassCount, lastingBypassCount := s.countUncountedExits(snapshots, entry.direction)
		gaps.bypassCount = max(gaps.bypassCount, bypassCount)
		if !s.hasHopCounter(&entry) || isLargeShare(worst.doubtedCount, worst.enteredCount) || isLargeShare(lastingBypassCount, s.countForwardMatches()) {
			gaps.uncountedSwitchID = cmp.Or(gaps.uncountedSwitchID, switchID)
		}
		if entry.isShared {
			gaps.addSharedLoss(switchID, worst.missingCount)
		} else if worst.missingCount > 0 {
			balance := s.openBalance(entry.first, pb.CountScope_hop_scope)
			sum := totalsByBalance[balance]
			totalsByBalance[balance] = hopTotals{enteredCount: sum.enteredCount + worst.enteredCount, missingCount: sum.missingCount + worst.missingCount}
		}
	}
	for balance, totals := range totalsByBalance {
		raiseBalance(balance, totals.enteredCount, totals.missingCount)
		balance.CoversAllExits = totals.missingCount >= fact.MinCountedLoss
	}
}

func (s *summarizer) listHopEntries() (entries []hopEntryMarks) {
	for packetID, grant := range s.listPackets {
		records := s.packets[packetID]
		if !s.log.traits[records[len(records)-1].eventIndex].isDelivery {
			continue
		}
		for index := range records {
			held := &records[index]
			event := s.log.events[held.eventIndex]
			if event.GetKind() != pb.EventKind_arrive || event.GetFragmentOffset() != 0 {
				continue
			}
			key := hopEntry{held.epochIndex, s.getOrigin(grant).GetDirection(), event.GetPeer(), -1, s.isCounterShared(held, packetID)}
			if event.GetHopIndex() == 0 {
				key.originIndex, key.isShared = int(grant.GetOriginIndex()), !s.hasClientAddress(held, packetID)
			}
			entryIndex := slices.IndexFunc(entries, func(other hopEntryMarks) bool { return other.hopEntry == key })
			if entryIndex < 0 {
				entryIndex, entries = len(entries), append(entries, hopEntryMarks{hopEntry: key, first: passage{from: held, to: held, packetID: packetID}})
			}
			if key.originIndex < 0 && len(s.log.epochs[held.epochIndex].hopSnapshots) > 0 {
				entries[entryIndex].addCounterIDs(s.getOrigin(grant), s.log, held)
			}
		}
	}
	return entries
}

// addCounterIDs adds the IDs that the receive counter for held, a record of a packet of origin, can have.
func (e *hopEntryMarks) addCounterIDs(origin *pb.Origin, log *Log, held *record) {
	_, counterID := BuildCounter(origin, log.tuples[held.flowIndex])
	if !slices.Contains(e.counterIDs, counterID) {
		_, prefixID := BuildPrefixCounter(origin, log.tuples[held.flowIndex])
		e.counterIDs = append(e.counterIDs, counterID, prefixID)
	}
}

// listHopSnapshots returns those of the hop of anchor that concern the trace.
func (s *summarizer) listHopSnapshots(anchor passage) []hopSnapshot {
	epoch := s.log.epochs[anchor.from.epochIndex]
	lateIndex := slices.IndexFunc(epoch.hopSnapshots, func(snapshot hopSnapshot) bool {
		return s.isAfterMarking(newCountPoint(epoch.clock, snapshot.time, snapshot.readTime, 0), anchor)
	})
	if lateIndex < 0 {
		return epoch.hopSnapshots
	}
	return epoch.hopSnapshots[:lateIndex]
}

// hasHopCounter reports whether any epoch of the switch of entry has read a counter for it.
func (s *summarizer) hasHopCounter(entry *hopEntryMarks) bool {
	switchID := s.log.epochs[entry.epochIndex].facts.GetSwitchId()
	return slices.ContainsFunc(s.log.epochs, func(epoch *Epoch) bool {
		return epoch.facts.GetSwitchId() == switchID && len(epoch.hopSnapshots) > 0 && entry.sumReadings(epoch.hopSnapshots[len(epoch.hopSnapshots)-1]).readingCount > 0
	})
}

// sumReadings takes skipped packets and copies as doubted, because they can hide lost ones.
func (e *hopEntryMarks) sumReadings(snapshot hopSnapshot) (totals hopTotals) {
	for _, value := range snapshot.readings {
		isOwn := value.GetPeer() == e.peer && slices.Contains(e.counterIDs, value.GetCounterId())
		if value.SamplerId != nil {
			isOwn = int64(value.GetSamplerId()) == int64(e.originIndex)
		}
		if isOwn {
			deficit := int64(value.GetEnteredCount() - value.GetTunnelCount() - value.GetPortCount())
			totals.readingCount++
			totals.enteredCount += int64(value.GetEnteredCount())
			totals.missingCount += max(0, deficit)
			totals.doubtedCount += max(0, -deficit) + int64(value.GetSkippedCount())
		}
	}
	return totals
}

// countUncountedExits returns how many packets of direction left for tunnels without a sent counter, as to a backend that
// has had no mark: in all of snapshots that have such counters, and since the last counter was added.
func (s *summarizer) countUncountedExits(snapshots []hopSnapshot, direction pb.Direction) (totalCount, lastingCount int64) {
	var previousExcess int64
	for index, snapshot := range snapshots {
		excess := -snapshot.sentCounts[direction]
		for _, value := range snapshot.readings {
			if s.getHopReadingDirection(value) == direction {
				excess += int64(value.GetTunnelCount())
			}
		}
		if index > 0 && snapshot.sentCounterCount == snapshots[index-1].sentCounterCount && len(snapshot.readings) == len(snapshots[index-1].readings) {
			lastingCount += excess - previousExcess
			if snapshot.sentCounterCount > 0 {
				totalCount += excess - previousExcess
			}
		} else {
			lastingCount = 0
		}
		previousExcess = excess
	}
	return totalCount, lastingCount
}

func (s *summarizer) getHopReadingDirection(value *pb.HopReading) pb.Direction {
	switch {
	case value.SamplerId == nil:
		return GetCounterDirection(value.GetCounterId())
	case value.GetSamplerId() < uint64(len(s.evidence.GetOrigins())):
		return s.evidence.Origins[value.GetSamplerId()].GetDirection()
	}
	return pb.Direction_direction_unspecified
}
