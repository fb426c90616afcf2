package evidence

import (
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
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
	return s.hasCountedNothingUntil(receiver, link, counterID, mark, s.getLeaveTime(mark.from)+s.evidence.GetTransitBound())
}

// hasCountedNothingUntil is hasCountedNothing for the collector's time until.
func (s *summarizer) hasCountedNothingUntil(receiver *Epoch, link *suspectLink, counterID uint32, mark passage, until int64) bool {
	from, earlierCount := s.findVisitStart(mark), int64(-1)
	for _, value := range receiver.requestedReadings {
		if !value.isOf(link.senderID, false, counterID) {
			continue
		}
		point := receiver.convertReading(value)
		if s.hasCompactMark(mark) {
			// The trace's own claim has logged those arrivals.
			point.count -= int64(value.GetCompactCount())
		}
		if point.earliest >= until {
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

// convertReading includes the arrivals with the compact mark, which may be false.
func (e *Epoch) convertReading(value requestedReading) countPoint {
	point := newCountPoint(e.clock, value.GetReadTime(), value.latestReadTime, int64(value.GetPacketCount()))
	if !value.GetSent() {
		point.count += int64(value.GetCompactCount())
	}
	point.latest = max(point.latest, value.receiveTime)
	return point
}

// listUnmarkedCounts returns the packets that e had sent to peer without the 16-byte mark at each reading.
func (e *Epoch) listUnmarkedCounts(peer string, counterID uint32) (points []countPoint) {
	for _, value := range e.requestedReadings {
		if value.isOf(peer, true, counterID) {
			count := int64(value.GetPacketCount() - value.GetMarkedCount() + value.GetCompactCount())
			points = append(points, newCountPoint(e.clock, value.GetReadTime(), value.latestReadTime, count))
		}
	}
	return points
}

// areCountersComparable reports whether the requested counters of sender and receiver count the same packets. The
// receiver leaves out the marks of other traces.
func (s *summarizer) areCountersComparable(sender, receiver *Epoch) bool {
	countsMarks := slices.ContainsFunc(sender.requestedReadings, func(value requestedReading) bool { return value.MarkedCount != nil })
	return sender.appliesCounterFilters() == receiver.appliesCounterFilters() && (countsMarks || !s.hasCompetingTrace())
}

func (s *summarizer) hasCompetingTrace() bool {
	return slices.ContainsFunc(s.log.epochs, func(epoch *Epoch) bool {
		return slices.ContainsFunc(epoch.Watermark().GetSamplers(), func(sampler *pb.SamplerStatus) bool { return sampler.GetCompetingTraceCount() > 0 })
	})
}
