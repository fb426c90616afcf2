package evidence

import (
	"cmp"
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The rate limit and other traces decide which packets get a mark, so the marks of a wildcard need not stand for its other
// connections. This file compares all packets that the samplers matched with all that the last hops delivered.

// Delivery counters include other flows if they exceed the samplers' count by one in maxSurplusDivisor.
const maxSurplusDivisor = 10

// entryCounts is the packets that the samplers of one direction matched from start to end, on the collector's clock.
type entryCounts struct {
	start, end             int64
	packetCount, markCount float64
	// markedConnectionCount of the packets followed a mark of their connection, so that flow counters cover them.
	markedConnectionCount float64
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
	for _, direction := range []pb.Direction{pb.Direction_forward, pb.Direction_reply} {
		if entry := s.countEntries(direction); entry.markCount > 0 {
			s.addDeliveryBalance(direction, &entry)
		}
	}
}

func (s *summarizer) addDeliveryBalance(direction pb.Direction, entry *entryCounts) {
	balance := &pb.DeliveryBalance{Direction: direction, EnteredCount: uint64(entry.packetCount)}
	var deliveredCount float64
	coveredCount := entry.markedConnectionCount
	for _, port := range s.listCountedPorts(direction, entry) {
		count, isCounted := s.countDeliveries(&port, entry)
		if deliveredCount += count; !isCounted {
			balance.UncountedSwitchId = cmp.Or(balance.GetUncountedSwitchId(), s.log.epochs[port.epochIndex].facts.GetSwitchId())
		}
		if slices.ContainsFunc(port.readings, (*pb.CounterReading).GetIsFiltered) {
			// Flow counters include the packets that fail the filter.
			coveredCount = entry.markCount
		}
	}
	unmarkedCount := math.Round(entry.packetCount - coveredCount)
	if unmarkedCount < fact.MinCountedLoss {
		return
	}
	deficit := math.Round(entry.packetCount - deliveredCount)
	if -deficit > entry.packetCount/maxSurplusDivisor+fact.MinCountedLoss {
		// Packets of other flows, as behind a source NAT, take the places of lost ones. Hop counters do not mix them.
		gaps := &s.wildcardGaps[direction]
		if balance.HasOtherFlows = gaps.uncountedSwitchID != "" || isLargeShare(gaps.sharedLossCount, int64(entry.packetCount)); balance.GetHasOtherFlows() {
			deficit = unmarkedCount
		}
	}
	balance.UnverifiedCount = uint64(max(0, min(deficit, unmarkedCount)))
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

// countEntries sums the samplers of direction, from the first mark after the latest restart of a first hop. The result has no
// marks if an origin has one connection, whose flow counters cover it.
func (s *summarizer) countEntries(direction pb.Direction) entryCounts {
	type part struct {
		entryCounts
		isRestarted bool
	}
	var parts []part
	marksBySampler := s.collectSamplerMarks(direction)
	for epochIndex, epoch := range s.log.epochs {
		for _, sampler := range epoch.Watermark().GetSamplers() {
			if sampler.GetSamplerId() >= uint64(len(s.evidence.GetOrigins())) || sampler.GetMatchedCount() == 0 {
				continue
			}
			origin := s.evidence.Origins[sampler.GetSamplerId()]
			switch isCurrent := s.findHop(origin.GetSwitchId()).GetCurrentEpoch() == epoch.ID(); {
			case origin.GetDirection() != direction || (!isCurrent && !fact.IsClosed(sampler.GetState())):
			case !proof.HasWildcard(origin.GetSelector()):
				return entryCounts{}
			default:
				originIndex := int(sampler.GetSamplerId())
				isRestarted := hasEarlierSampler(marksBySampler, samplerKey{originIndex, epochIndex})
				parts = append(parts, part{s.countSamplerEntries(uint16(epochIndex), sampler, marksBySampler[samplerKey{originIndex, epochIndex}]), isRestarted})
			}
		}
	}
	total, restartTime := entryCounts{start: fact.DistantFuture, end: fact.DistantPast}, fact.DistantPast
	for _, part := range parts {
		if total.start, total.end = min(total.start, part.start), max(total.end, part.end); part.isRestarted {
			restartTime = max(restartTime, part.start)
		}
	}
	total.start = max(total.start, restartTime)
	for _, part := range parts {
		share := 1.0
		if part.start < total.start {
			share = float64(max(0, part.end-total.start)) / float64(max(1, part.end-part.start))
		}
		total.packetCount, total.markCount = total.packetCount+share*part.packetCount, total.markCount+share*part.markCount
		total.markedConnectionCount += share * part.markedConnectionCount
	}
	return total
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

// countSamplerEntries returns the packets of sampler from the first of marks on. marks is nil if it has none.
func (s *summarizer) countSamplerEntries(epochIndex uint16, sampler *pb.SamplerStatus, marks *samplerMarks) entryCounts {
	startTime, endTime := sampler.GetOpenTime(), cmp.Or(sampler.GetCloseTime(), s.log.epochs[epochIndex].Watermark().GetTime())
	// A sampler that follows deliveries counts the connections without a marked request separately.
	entry := entryCounts{packetCount: float64(sampler.GetSampleMatches().GetMatchedCount() + sampler.GetTailMatches().GetMatchedCount() + sampler.GetUnattributedCount())}
	if marks != nil {
		startTime, entry.markCount, entry.markedConnectionCount = marks.firstTime, float64(marks.count), float64(marks.uncountedCount)
		for _, ends := range marks.connections {
			entry.markedConnectionCount += s.countFlowPackets(ends[0], ends[1], max(endTime, ends[1].time))
		}
	}
	entry.start, entry.end = s.convertEntryTime(epochIndex, startTime), s.convertEntryTime(epochIndex, endTime)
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
