package evidence

import (
	"cmp"
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The rate limit and other traces decide which packets get a mark, so the marks of a wildcard need not stand for its other
// connections. This file compares all packets that the samplers matched with all that the last hops delivered.

const (
	// Delivery counters that should match no other flow do so if they exceed the samplers' count by one in maxSurplusDivisor.
	maxSurplusDivisor = 10
	// The rate of a sampler stands for at most maxExtrapolationFactor times as long as it was open.
	maxExtrapolationFactor = 2
)

// entryCounts is the packets that the samplers of one direction matched from start to end, on the collector's clock.
type entryCounts struct {
	start, end             int64
	packetCount, markCount float64
	// markedConnectionCount of the packets followed a mark of their connection, so that flow counters cover them.
	markedConnectionCount float64
	// unmatchedCount estimates the further packets that entered while their own sampler was closed.
	unmatchedCount float64
	// estimatedCount of packetCount rest on a sampler's mean rate.
	estimatedCount float64
}

// samplerEntries is the packets of one sampler from its first mark on. earlierCount more had matched since openTime.
type samplerEntries struct {
	entryCounts
	openTime     int64
	earlierCount float64
	// hasSiblings is set for a gateway or a backend.
	isRestarted, hasLostPort, hasSiblings bool
}

// samplerKey identifies the sampler of an origin in one epoch.
type samplerKey struct{ originIndex, epochIndex int }

// samplerMarks is the first hop's records of the marks of one sampler's sample. connections has the first and the last of
// each flow counter.
type samplerMarks struct {
	firstTime      int64
	count          int
	uncountedCount int
	connections    [][2]*record
}

// addDeliveryBalances stores a balance for each direction of a wildcard that has packets on unmarked connections. It follows
// addWildcardBalances.
func (s *summarizer) addDeliveryBalances() {
	if len(s.evidence.GetOrigins()) == 0 || s.evidence.GetProbe() || !proof.HasWildcard(s.evidence.Origins[0].GetSelector()) {
		return
	}
	if forward := s.countEntries(pb.Direction_forward, fact.DistantPast); forward.markCount > 0 {
		s.addDeliveryBalance(pb.Direction_forward, &forward)
		if reply := s.countEntries(pb.Direction_reply, s.findFirstMarkTime()); reply.markCount > 0 {
			reply.packetCount += s.countMissedReplies(&forward, reply.start)
			s.addDeliveryBalance(pb.Direction_reply, &reply)
		}
	}
}

// countMissedReplies estimates the replies that entered at a port after startTime and before their sampler had opened there, as
// those to a burst do. It takes one for each request, beyond the requests that the marks stand for.
func (s *summarizer) countMissedReplies(forward *entryCounts, startTime int64) (replyCount float64) {
	for _, port := range s.listCountedPorts(pb.Direction_forward, forward) {
		epoch := s.log.epochs[port.epochIndex]
		for _, sampler := range epoch.Watermark().GetSamplers() {
			if sampler.GetSamplerId() >= uint64(len(s.evidence.GetOrigins())) || sampler.OpenTime == nil || port.marks[0].entryTime < startTime {
				continue
			}
			origin := s.evidence.Origins[sampler.GetSamplerId()]
			hasReplies := sampler.GetHasMissedReplies() || (!origin.GetFollowsDeliveries() && sampler.GetMatchedCount() > 0)
			if origin.GetDirection() == pb.Direction_reply && origin.GetPort() == port.port && hasReplies {
				representedCount := (1 + port.countMarks(port.marks[0].time, sampler.GetOpenTime())) * forward.packetCount / forward.markCount
				replyCount += max(0, s.countEarlyDeliveries(&port, sampler.GetOpenTime())-representedCount)
				break
			}
		}
	}
	return replyCount
}

// findFirstMarkTime returns when the trace marked its first packet, discovery packets included.
func (s *summarizer) findFirstMarkTime() int64 {
	firstTime := fact.DistantFuture
	for packetID := range s.listPackets {
		firstTime = min(firstTime, s.convertEntryTime(s.packets[packetID][0].epochIndex, s.packets[packetID][0].time))
	}
	return firstTime
}

func (s *summarizer) addDeliveryBalance(direction pb.Direction, entry *entryCounts) {
	balance := &pb.DeliveryBalance{Direction: direction, EnteredCount: uint64(entry.packetCount)}
	var delivered deliveryCount
	coveredCount, isShared := entry.markedConnectionCount, false
	for _, port := range s.listCountedPorts(direction, entry) {
		if !s.addDeliveries(&delivered, &port, entry) {
			balance.UncountedSwitchId = cmp.Or(balance.GetUncountedSwitchId(), s.log.epochs[port.epochIndex].facts.GetSwitchId())
		}
		isShared = isShared || s.isCounterShared(port.marks[0].record, port.marks[0].packetID)
		if slices.ContainsFunc(port.readings, (*pb.CounterReading).GetIsFiltered) {
			// Flow counters include the packets that fail the filter.
			coveredCount = entry.markCount
		}
	}
	unmarkedCount := math.Round(entry.packetCount - coveredCount)
	if unmarkedCount < fact.MinCountedLoss {
		return
	}
	tolerance := computeTolerance(delivered.estimatedCount + entry.estimatedCount + entry.unmatchedCount)
	deficit := entry.packetCount + entry.unmatchedCount - delivered.packetCount
	hasSurplus := -deficit > entry.packetCount/maxSurplusDivisor+tolerance || (isShared && -deficit > entry.packetCount/largeShareDivisor+tolerance)
	if isShared || hasSurplus {
		if maskedCount := s.countMaskedPackets(direction, entry, unmarkedCount, hasSurplus); maskedCount > max(0, deficit+tolerance) {
			balance.HasOtherFlows, deficit = true, maskedCount
		}
	}
	if deficit > tolerance || balance.GetHasOtherFlows() {
		balance.UnverifiedCount = uint64(math.Round(min(deficit, unmarkedCount)))
	}
	s.evidence.DeliveryBalances = append(s.evidence.DeliveryBalances, balance)
}

// convertEntryTime returns the collector's time for hopTime of the epoch with epochIndex. Only differences are used, so an
// unknown clock matters only beside another first hop.
func (s *summarizer) convertEntryTime(epochIndex uint16, hopTime int64) int64 {
	if clock := s.log.epochs[epochIndex].clock; clock.IsKnown() {
		return (clock.Earliest(hopTime) + clock.Latest(hopTime)) / 2
	}
	return hopTime
}

// countEntries sums the samplers of direction, from the first mark after the latest restart of a first or last hop. The result has no
// marks if an origin has one connection, whose flow counters cover it. The flow has had packets since activeTime.
func (s *summarizer) countEntries(direction pb.Direction, activeTime int64) entryCounts {
	samplers := s.listSamplerEntries(direction, activeTime)
	total, restartTime, hasMigrated := entryCounts{start: fact.DistantFuture, end: fact.DistantPast}, s.findResumeTime(direction), false
	for _, sampler := range samplers {
		if total.end = max(total.end, sampler.end); sampler.markCount > 0 {
			total.start = min(total.start, sampler.start)
		}
		if hasMigrated = hasMigrated || sampler.hasLostPort; sampler.isRestarted {
			restartTime = max(restartTime, sampler.start)
		}
	}
	total.start = max(total.start, restartTime)
	for _, sampler := range samplers {
		share := measureShareAfter(sampler.start, sampler.end, total.start)
		total.packetCount += share*sampler.packetCount + measureShareAfter(sampler.openTime, sampler.start, total.start)*sampler.earlierCount
		if share < 1 {
			total.estimatedCount += share * sampler.packetCount
		}
		total.markCount, total.markedConnectionCount = total.markCount+share*sampler.markCount, total.markedConnectionCount+share*sampler.markedConnectionCount
		// Gateways and backends open and close one by one, and the delivery counters include their packets throughout.
		if openDuration := sampler.end - sampler.openTime; sampler.hasSiblings && !hasMigrated && total.start <= total.end {
			closedDuration := max(0, sampler.openTime-total.start) + total.end - max(total.start, sampler.end)
			total.unmatchedCount += (sampler.earlierCount + sampler.packetCount) * min(maxExtrapolationFactor, float64(closedDuration)/float64(max(1, openDuration)))
		}
	}
	return total
}

// findResumeTime returns when the first mark of direction entered that was delivered after the last undelivered one, or after
// a restart of its last hop. The premises about restarts and unarmed hops judge the time before.
func (s *summarizer) findResumeTime(direction pb.Direction) int64 {
	resumeTime, isInterrupted, epochIndexes := fact.DistantPast, false, map[string]uint16{}
	for packetID, grant := range s.listPackets {
		records := s.packets[packetID]
		if s.getOrigin(grant).GetDirection() != direction || fact.IsPathSearch(grant) || s.log.traits[records[0].eventIndex].getHopIndex() != 0 {
			continue
		}
		delivery := s.findDelivery(packetID)
		if delivery == nil {
			isInterrupted = true
			continue
		}
		switchID := s.getLoggingSwitchID(delivery)
		if earlierIndex, found := epochIndexes[switchID]; isInterrupted || (found && earlierIndex != delivery.epochIndex) {
			resumeTime = max(resumeTime, s.convertEntryTime(records[0].epochIndex, records[0].time))
		}
		isInterrupted, epochIndexes[switchID] = false, delivery.epochIndex
	}
	return resumeTime
}

// measureShareAfter returns the part of the time from start to end that is not before minTime.
func measureShareAfter(start, end, minTime int64) float64 {
	if start >= minTime {
		return 1
	}
	return float64(max(0, end-minTime)) / float64(max(1, end-start))
}

func (s *summarizer) listSamplerEntries(direction pb.Direction, activeTime int64) (entries []samplerEntries) {
	marksBySampler := s.collectSamplerMarks(direction)
	for epochIndex, epoch := range s.log.epochs {
		for _, sampler := range epoch.Watermark().GetSamplers() {
			if sampler.GetSamplerId() >= uint64(len(s.evidence.GetOrigins())) || sampler.GetMatchedCount() == 0 {
				continue
			}
			key := samplerKey{int(sampler.GetSamplerId()), epochIndex}
			switch origin := s.evidence.Origins[key.originIndex]; {
			case origin.GetDirection() != direction || (s.hasEnded(epoch) && !fact.IsClosed(sampler.GetState())):
			case !proof.HasWildcard(origin.GetSelector()):
				return nil
			default:
				entry := s.countSamplerEntries(epoch, sampler, marksBySampler[key], activeTime)
				entry.isRestarted, entry.hasSiblings = hasEarlierSampler(marksBySampler, key), direction == pb.Direction_reply || origin.GetPort() == agent.ExternalPortName
				entries = append(entries, entry)
			}
		}
	}
	return entries
}

func (s *summarizer) hasEnded(epoch *Epoch) bool {
	return s.findHop(epoch.facts.GetSwitchId()).GetCurrentEpoch() != epoch.ID()
}

// hasEarlierSampler reports whether the origin of key has made marks in an earlier epoch.
func hasEarlierSampler(marksBySampler map[samplerKey]*samplerMarks, key samplerKey) bool {
	for other := range marksBySampler {
		if other.originIndex == key.originIndex && other.epochIndex < key.epochIndex {
			return true
		}
	}
	return false
}

// countSamplerEntries returns the packets of sampler. marks is nil if its sample has none.
func (s *summarizer) countSamplerEntries(epoch *Epoch, sampler *pb.SamplerStatus, marks *samplerMarks, activeTime int64) samplerEntries {
	startTime, endTime := sampler.GetOpenTime(), cmp.Or(sampler.GetCloseTime(), epoch.Watermark().GetTime())
	entry := samplerEntries{hasLostPort: sampler.GetState() == pb.SamplerState_sampler_port_removed}
	if entry.packetCount = float64(sampler.GetMatchedCount()); marks != nil {
		entry.packetCount = min(entry.packetCount, float64(sampler.GetSampleMatches().GetMatchedCount()+sampler.GetTailMatches().GetMatchedCount()))
		startTime, entry.markCount, entry.markedConnectionCount = marks.firstTime, float64(marks.count), float64(marks.uncountedCount)
		for _, ends := range marks.connections {
			entry.markedConnectionCount += s.countFlowPackets(ends[0], ends[1], max(endTime, ends[1].time))
		}
	}
	entry.start, entry.end = s.convertEntryTime(epoch.index, startTime), s.convertEntryTime(epoch.index, endTime)
	entry.openTime = min(entry.start, max(activeTime, s.convertEntryTime(epoch.index, sampler.GetOpenTime())))
	totalCount := float64(sampler.GetMatchedCount() + sampler.GetUnattributedCount())
	if sampler.GetUnattributedCount() > 0 {
		// A sampler that follows deliveries has only a total for the connections without a marked request.
		entry.packetCount = max(entry.packetCount, totalCount*measureShareAfter(entry.openTime, entry.end, entry.start))
	}
	entry.earlierCount = totalCount - entry.packetCount
	return entry
}

func (s *summarizer) collectSamplerMarks(direction pb.Direction) map[samplerKey]*samplerMarks {
	marksBySampler, connectionIndexes := map[samplerKey]*samplerMarks{}, map[uint16]int{}
	for packetID, grant := range s.listPackets {
		first := &s.packets[packetID][0]
		if s.getOrigin(grant).GetDirection() != direction || fact.IsPathSearch(grant) || s.log.traits[first.eventIndex].getHopIndex() != 0 {
			continue
		}
		key := samplerKey{int(grant.GetOriginIndex()), int(first.epochIndex)}
		if marksBySampler[key] == nil {
			marksBySampler[key] = &samplerMarks{firstTime: first.time}
		}
		marks := marksBySampler[key]
		marks.count++
		switch index, found := connectionIndexes[first.counterNumber]; {
		case first.counterNumber == 0:
			marks.uncountedCount++
		case !found:
			connectionIndexes[first.counterNumber], marks.connections = len(marks.connections), append(marks.connections, [2]*record{first, first})
		case index < len(marks.connections) && marks.connections[index][0].counterNumber == first.counterNumber:
			marks.connections[index][1] = first
		}
	}
	return marksBySampler
}
