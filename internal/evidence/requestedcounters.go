package evidence

import (
	"math"
	"slices"
	"sort"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// appliesCounterFilters reports whether a requested counter of e has left out the packets that fail its filter.
func (e *Epoch) appliesCounterFilters() bool {
	return slices.ContainsFunc(e.requestedReadings, requestedReading.GetIsFiltered)
}

// wouldCount reports whether a requested counter of receiver counts the packet of mark if it arrives without its mark.
// The counter has the filter of the packet's origin, and a hop may have changed the size since, as NAT64 does.
func (s *summarizer) wouldCount(receiver *Epoch, mark passage) bool {
	if s.log.traits[mark.from.eventIndex].fragmentOffset != 0 {
		// The receiver may not know the ports of a later fragment.
		return false
	}
	filter := s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), mark.packetID)).GetFilter()
	if filter == nil {
		return true
	}
	sizes, err := flow.FilterFromProto(&pb.PacketFilter{MinSize: filter.GetMinSize(), MaxSize: filter.GetMaxSize()})
	return err == nil && sizes.Matches(0, 0, mark.from.size) || s.log.events[mark.from.eventIndex].GetFragmentLength() != 0 || !receiver.appliesCounterFilters()
}

// checkRequestedCounters uses the counters that the collector asked for. They need no mark to start.
func (s *summarizer) checkRequestedCounters(link *suspectLink) {
	for _, receiver := range s.log.epochs {
		if receiver.facts.GetSwitchId() != link.receiverID || len(receiver.requestedReadings) == 0 {
			continue
		}
		for _, mark := range link.vanished {
			if mark.from.isCompared || !s.wouldCount(receiver, mark) {
				continue
			}
			if counterID := s.getRequestedCounterID(mark); s.hasCountedNothing(receiver, link, counterID, mark) {
				link.noteSilence(mark, s.getLeaveTime(mark.from), s.listRequestedCounts(receiver, link.senderID, false, counterID), s.evidence.GetTransitBound())
			}
		}
		for counterID, marks := range s.groupByRequestedCounter(receiver, link) {
			// Anchors compare the two ends more exactly than readings do.
			if !link.balance.showsLoss() {
				s.compareRequestedCounters(receiver, link, counterID, marks)
			}
			link.hasRequestedDeficit = link.hasRequestedDeficit || (link.lastCrossedID >= 0 && s.showsRequestedDeficit(receiver, link, counterID, marks))
		}
	}
}

// leaveKey is all that decides which requested counter covers a mark.
type leaveKey struct{ originIndex, epochIndex, eventIndex, flowIndex uint16 }

func (s *summarizer) getRequestedCounterID(mark passage) uint32 {
	key := leaveKey{uint16(fact.FindGrant(s.evidence.GetGrants(), mark.packetID).GetOriginIndex()), mark.from.epochIndex, mark.from.eventIndex, mark.from.flowIndex}
	counterID, found := s.counterIDs[key]
	if !found {
		counterID = s.computeRequestedCounterID(key)
		s.counterIDs[key] = counterID
	}
	return counterID
}

func (s *summarizer) computeRequestedCounterID(key leaveKey) uint32 {
	origin, tuple := s.evidence.Origins[key.originIndex], s.log.tuples[key.flowIndex]
	if counted, counterID := BuildPrefixCounter(origin, tuple); counted != nil &&
		slices.ContainsFunc(s.log.epochs[key.epochIndex].Watermark().GetCounters(), func(value *pb.CounterReading) bool {
			return requestedReading{CounterReading: value}.isOf(s.log.events[key.eventIndex].GetPeer(), true, counterID)
		}) {
		return counterID
	}
	_, counterID := BuildCounter(origin, tuple)
	return counterID
}

// groupByRequestedCounter returns the leaves of the marks that vanished on link, by the counter of receiver that would count them.
func (s *summarizer) groupByRequestedCounter(receiver *Epoch, link *suspectLink) map[uint32][]*record {
	marksByCounter := map[uint32][]*record{}
	for _, mark := range link.vanished {
		if s.wouldCount(receiver, mark) {
			counterID := s.getRequestedCounterID(mark)
			marksByCounter[counterID] = append(marksByCounter[counterID], mark.from)
		}
	}
	return marksByCounter
}

// findVisitStart returns a time on the collector's clock before mark reached its sender.
func (s *summarizer) findVisitStart(mark passage) int64 {
	firstTime := mark.from.time
	for _, held := range s.packets[mark.packetID] {
		if held.epochIndex == mark.from.epochIndex && s.log.traits[held.eventIndex].getHopIndex() == s.log.traits[mark.from.eventIndex].getHopIndex() {
			firstTime = min(firstTime, held.time)
		}
	}
	return s.getClock(mark.from).Earliest(firstTime)
}

// hasCountedNothing reports whether the counter of receiver was live before mark reached the sender, and had the same value the
// transit bound after it left.
func (s *summarizer) hasCountedNothing(receiver *Epoch, link *suspectLink, counterID uint32, mark passage) bool {
	from, until := s.findVisitStart(mark), s.getLeaveTime(mark.from)+s.evidence.GetTransitBound()
	earlierCount := int64(-1)
	for _, value := range receiver.requestedReadings {
		if !value.isOf(link.senderID, false, counterID) {
			continue
		}
		if point := receiver.convertReading(value); point.earliest >= until {
			return point.count == earlierCount || (point.count == 0 && receiver.clock.Latest(value.GetArmedSince()) <= from)
		} else if point.latest <= from {
			earlierCount = point.count
		}
	}
	return false
}

func (r requestedReading) isOf(peer string, isSent bool, counterID uint32) bool {
	return r.GetCounterId() == counterID && r.GetSent() == isSent && r.GetPeer() == peer
}

// requestedCounterKey identifies one requested counter of a log.
type requestedCounterKey struct {
	epoch     *Epoch
	peer      string
	isSent    bool
	counterID uint32
}

// listRequestedCounts returns the readings of a requested counter of epoch, oldest first. The caller must not change them.
func (s *summarizer) listRequestedCounts(epoch *Epoch, peer string, isSent bool, counterID uint32) []countPoint {
	key := requestedCounterKey{epoch, peer, isSent, counterID}
	points, found := s.requestedCounts[key]
	if !found {
		for _, value := range epoch.requestedReadings {
			if value.isOf(peer, isSent, counterID) {
				points = append(points, epoch.convertReading(value))
			}
		}
		s.requestedCounts[key] = points
	}
	return points
}

func (e *Epoch) convertReading(value requestedReading) countPoint {
	point := newCountPoint(e.clock, value.GetReadTime(), value.latestReadTime, int64(value.GetPacketCount()))
	point.latest = max(point.latest, value.receiveTime)
	return point
}

// compareRequestedCounters checks whether the counters with counterID show that link strips marks.
func (s *summarizer) compareRequestedCounters(receiver *Epoch, link *suspectLink, counterID uint32, marks []*record) {
	sender, transitBound := s.log.epochs[marks[len(marks)-1].epochIndex], s.evidence.GetTransitBound()
	sent, received := slices.Clone(s.listRequestedCounts(sender, link.receiverID, true, counterID)), s.listRequestedCounts(receiver, link.senderID, false, counterID)
	if len(sent) == 0 || sender.appliesCounterFilters() != receiver.appliesCounterFilters() || receiver.mayLackArrivals() {
		return
	}
	// Packets that may have been sent before the link failed, or before the sender counted, are left out.
	startTime := max(s.getClock(marks[0]).Latest(marks[0].time)+transitBound, sent[0].latest)
	receivedIndex := slices.IndexFunc(received, func(point countPoint) bool { return point.earliest >= startTime })
	if receivedIndex < 0 {
		return
	}
	for len(sent) > 1 && sent[1].latest <= received[receivedIndex].earliest {
		sent = sent[1:]
	}
	// The receiver leaves out marked arrivals. A mark that is still under way, or is another trace's, counts as missing.
	markTimes, vanishTimes := s.listLeaveTimes(sender, link, counterID)
	for index, point := range sent {
		sent[index].count -= int64(countUntil(markTimes, point.latest) - countUntil(vanishTimes, point.latest))
	}
	comparison := countComparison{sent: subtractFirst(sent), received: subtractFirst(received[receivedIndex:]), isFairSample: !link.isFiltered && link.lastCrossedID < 0}
	for _, mark := range marks {
		if clock := s.getClock(mark); clock.Earliest(mark.time) >= received[receivedIndex].latest {
			comparison.vanishTimes = append(comparison.vanishTimes, clock.Latest(mark.time))
		}
	}
	comparison.apply(link)
}

// showsRequestedDeficit reports whether the counters with counterID show that link loses packets about as often as it
// loses marks, of which vanished are those that they cover. It serves connections that have too few marks for anchors.
func (s *summarizer) showsRequestedDeficit(receiver *Epoch, link *suspectLink, counterID uint32, vanished []*record) bool {
	sender := s.log.epochs[vanished[len(vanished)-1].epochIndex]
	if !s.areCountersComparable(sender, receiver) {
		return false
	}
	markTimes, vanishTimes := s.listLeaveTimes(sender, link, counterID)
	lossShare := float64(len(vanishTimes)) / float64(max(1, len(markTimes)))
	sent, received := sender.listUnmarkedCounts(link.receiverID, counterID, markTimes), s.listRequestedCounts(receiver, link.senderID, false, counterID)
	// Two readings of the sender are compared with the receiver's last before them and its first after them. An interval
	// must be half as long as the first that can be compared, because some short one always has a few packets under way.
	var minDuration int64
	for firstIndex, first := range sent {
		before := slices.IndexFunc(received, func(point countPoint) bool { return point.latest > first.latest }) - 1
		for _, last := range slices.Backward(sent[firstIndex+1:]) {
			after := sort.Search(len(received), func(index int) bool { return received[index].earliest >= last.earliest })
			// Only a mark that crossed about then shows that the link has not become slow.
			if before < 0 || after == len(received) || link.lastLeave == nil || last.earliest > s.getClock(link.lastLeave).Latest(link.lastLeave.time)+maxOrderedDelay {
				continue
			}
			unmarkedCount, vanishedCount := float64(last.count-first.count), float64(countUntil(vanishTimes, last.latest)-countUntil(vanishTimes, first.latest))
			missingCount := vanishedCount + unmarkedCount - float64(received[after].count-received[before].count+link.balance.overtakenCount)
			// Loss takes the vanished marks and a like share of the other packets. Some of those may only be under way,
			// and a delay that has just begun makes up for none.
			isInitial := link.firstLeave != nil && first.latest < s.getClock(link.firstLeave).Latest(link.firstLeave.time)+s.evidence.GetTransitBound()
			duration := last.latest - first.latest
			if (isInitial && unmarkedCount != 0) || duration < minDuration {
				continue
			}
			if missingCount >= max(vanishedCount/2+lossShare*unmarkedCount/4, 1+math.Sqrt(max(0, unmarkedCount)), fact.MinCountedLoss) {
				return true
			}
			minDuration = max(minDuration, duration/2)
		}
	}
	return false
}

// listUnmarkedCounts returns the unmarked packets that e had sent to peer at each reading. An agent that does not count
// marked packets is taken to have sent no others than those at markTimes.
func (e *Epoch) listUnmarkedCounts(peer string, counterID uint32, markTimes []int64) (points []countPoint) {
	for _, value := range e.requestedReadings {
		if value.isOf(peer, true, counterID) {
			point := newCountPoint(e.clock, value.GetReadTime(), value.latestReadTime, int64(value.GetPacketCount()-value.GetMarkedCount()))
			if value.MarkedCount == nil {
				point.count -= int64(countUntil(markTimes, point.latest))
			}
			points = append(points, point)
		}
	}
	return points
}

// leaveTimes has, in order, by when the marks of one requested counter had left, and those of them that vanished.
type leaveTimes struct{ markTimes, vanishTimes []int64 }

// listLeaveTimes returns the leaveTimes of sender and counterID on link. The caller must not change them.
func (s *summarizer) listLeaveTimes(sender *Epoch, link *suspectLink, counterID uint32) (markTimes, vanishTimes []int64) {
	if link.leaveTimes[sender] == nil {
		link.leaveTimes[sender] = s.groupLeaveTimes(sender, link)
	}
	times := link.leaveTimes[sender][counterID]
	return times.markTimes, times.vanishTimes
}

// groupLeaveTimes returns the leaveTimes of sender on link, by counter ID.
func (s *summarizer) groupLeaveTimes(sender *Epoch, link *suspectLink) map[uint32]leaveTimes {
	timesByCounter := map[uint32]leaveTimes{}
	// A sender without flow counters has no passages.
	for packetID := range s.listPackets {
		for index := range s.packets[packetID] {
			leave := &s.packets[packetID][index]
			if leave.epochIndex != sender.index {
				continue
			}
			if traits := s.log.traits[leave.eventIndex]; !traits.carriesMark || traits.fragmentOffset != 0 || !s.isOnLink(leave, link) {
				continue
			}
			counterID, leaveTime := s.getRequestedCounterID(passage{from: leave, packetID: packetID}), s.getLeaveTime(leave)
			times := timesByCounter[counterID]
			if times.markTimes = append(times.markTimes, leaveTime); leave.hasVanished {
				times.vanishTimes = append(times.vanishTimes, leaveTime)
			}
			timesByCounter[counterID] = times
		}
	}
	for _, times := range timesByCounter {
		slices.Sort(times.markTimes)
		slices.Sort(times.vanishTimes)
	}
	return timesByCounter
}
