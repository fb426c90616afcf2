package evidence

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// replyOrigin is an origin of replies, and the deliveries that it has the connections of.
type replyOrigin struct {
	fact.Sampling
	index    int
	selector flow.Selector
	// A reply to earlyDeliveryCount of deliveryCount may have passed before an origin was open.
	deliveryCount, earlyDeliveryCount uint32
	// hasSeenDelivery is set if the origin was open at one of them.
	hasSeenDelivery bool
}

// addReplyCoverage counts, for each origin of replies, the deliveries whose replies it watched.
func (s *summarizer) addReplyCoverage() {
	coverage := s.evidence.GetReplyCoverage()
	if coverage == nil {
		return
	}
	var origins []replyOrigin
	for index, origin := range s.evidence.GetOrigins() {
		if selector, err := flow.SelectorFromProto(origin.GetSelector()); err == nil && origin.GetDirection() == pb.Direction_reply {
			origins = append(origins, replyOrigin{Sampling: s.prover.GetSampling(index), index: index, selector: selector})
		}
	}
	coverage.WatchedDeliveryCounts, coverage.UnwatchedDeliveryCount, coverage.EarlyDeliveryCount = make([]uint32, len(s.evidence.GetOrigins())), 0, 0
	for packetID, grant := range s.listPackets {
		deliveryIndex := slices.IndexFunc(s.packets[packetID], func(held record) bool {
			return s.log.traits[held.eventIndex].isDelivery && s.log.traits[held.eventIndex].fragmentOffset == 0
		})
		if deliveryIndex >= 0 && s.getOrigin(grant).GetDirection() == pb.Direction_forward && !s.assignDelivery(origins, &s.packets[packetID][deliveryIndex]) {
			coverage.UnwatchedDeliveryCount++
		}
	}
	coverage.LongestRequestGap = s.findLongestRequestGap()
	s.addUnmatchedReplies(coverage, origins)
	s.passOnUnwatchedDeliveries(origins)
	for _, origin := range origins {
		// The deliveries at an origin that follows the sample are after its period.
		if s.hasWatched(&origin, origins) || origin.GetFollowsSample() {
			coverage.WatchedDeliveryCounts[origin.index] = origin.deliveryCount
			coverage.EarlyDeliveryCount += origin.earlyDeliveryCount
		} else {
			coverage.UnwatchedDeliveryCount += origin.deliveryCount
		}
	}
}

// passOnUnwatchedDeliveries gives the deliveries of each origin that lost its port before it could watch them to the origin that
// has matched replies at the port's new switch. They precede its opening, like the first ones at a port that has not moved.
func (s *summarizer) passOnUnwatchedDeliveries(origins []replyOrigin) {
	for index := range origins {
		earlier := &origins[index]
		if !earlier.LacksPort() || s.hasWatched(earlier, origins) {
			continue
		}
		for laterIndex := index + 1; laterIndex < len(origins); laterIndex++ {
			if later := &origins[laterIndex]; later.MatchedCount > 0 && proof.IsSameEntry(later.Origin, earlier.Origin) {
				later.deliveryCount, later.earlyDeliveryCount = later.deliveryCount+earlier.deliveryCount, later.earlyDeliveryCount+earlier.deliveryCount
				earlier.deliveryCount, earlier.earlyDeliveryCount = 0, 0
			}
		}
	}
}

// findLongestRequestGap relies on the ascending order in which a sampler uses its grants and their IDs.
func (s *summarizer) findLongestRequestGap() (longestGap int64) {
	previous := make([]*record, len(s.evidence.GetOrigins()))
	for packetID, grant := range s.listPackets {
		first, earlier := &s.packets[packetID][0], previous[grant.GetOriginIndex()]
		if s.getOrigin(grant).GetDirection() != pb.Direction_forward {
			continue
		}
		if previous[grant.GetOriginIndex()] = first; earlier != nil && earlier.epochIndex == first.epochIndex {
			longestGap = max(longestGap, first.time-earlier.time)
		}
	}
	return longestGap
}

// assignDelivery adds delivery to the first of origins that can match its replies, and reports whether there is one.
func (s *summarizer) assignDelivery(origins []replyOrigin, delivery *record) bool {
	epoch, reversed := &s.prover.Epochs[delivery.epochIndex], s.log.tuples[delivery.flowIndex].Reverse()
	deliveryTime := epoch.NewTime(delivery.time)
	var first *replyOrigin
	isEarly := true
	for index := range origins {
		origin := &origins[index]
		if origin.Hop != epoch.Hop || origin.GetPort() != s.log.events[delivery.eventIndex].GetPeer() ||
			!origin.GetFollowsDeliveries() && !origin.selector.Matches(&reversed) {
			continue
		}
		if origin.LacksPort() && origin.Open.End.Precedes(deliveryTime) {
			// The NIC has returned to the switch.
			continue
		}
		first, isEarly = cmp.Or(first, origin), isEarly && s.mayHaveOpenedLate(origin, deliveryTime)
	}
	if first == nil {
		return false
	}
	first.deliveryCount++
	first.hasSeenDelivery = first.hasSeenDelivery || proof.WasOpenAt(&first.Sampling, deliveryTime)
	if isEarly {
		first.earlyDeliveryCount++
	}
	return true
}

// mayHaveOpenedLate reports whether a reply to the delivery at deliveryTime may have passed before origin opened.
func (s *summarizer) mayHaveOpenedLate(origin *replyOrigin, deliveryTime fact.Time) bool {
	return deliveryTime.Precedes(origin.Open.Start) && (!origin.GetFollowsDeliveries() || !s.prover.HasFollowedDeliveries(&origin.Sampling))
}

// hasWatched reports whether origin has seen replies to its deliveries, or would have if there were any.
func (s *summarizer) hasWatched(origin *replyOrigin, origins []replyOrigin) bool {
	switch {
	case origin.MatchedCount > 0:
		return true
	case origin.GetFollowsDeliveries():
		return s.prover.HasFollowedDeliveries(&origin.Sampling)
	}
	// Records have no echo identifier, so the deliveries of several pings cannot be told apart.
	return origin.hasSeenDelivery && !slices.ContainsFunc(origins, func(other replyOrigin) bool {
		return other.Hop == origin.Hop && other.selector == origin.selector && other.GetEchoIdentifier() != origin.GetEchoIdentifier()
	})
}

// excludeForeignReplies removes the records of each marked reply that a hop has translated to an endpoint which the
// forward packets never had. A first hop marks such replies after a NAT has reused a port.
func (s *summarizer) excludeForeignReplies() {
	if s.evidence.GetReplyCoverage() == nil {
		return
	}
	var replyIDs []int
	for packetID, grant := range s.listPackets {
		records := s.packets[packetID]
		if last := &records[len(records)-1]; s.getOrigin(grant).GetDirection() == pb.Direction_reply && s.log.traits[last.eventIndex].fragmentOffset == 0 {
			replyIDs = append(replyIDs, packetID)
		}
	}
	if len(replyIDs) == 0 {
		return
	}
	own, reusedIDs := s.listOwnEndpoints(), map[int]bool{}
	getNetworks := sync.OnceValue(s.listOwnNetworks)
	var excludedIDs []int
	for _, packetID := range replyIDs {
		records, origin := s.packets[packetID], s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), packetID))
		first, last := &s.log.tuples[records[0].flowIndex], &s.log.tuples[records[len(records)-1].flowIndex]
		hasOtherClient := s.isClientTranslated(records) && (!own.hasClient(last) || (!s.isDeliveredToClient(records) && s.isInOtherNetwork(getNetworks(), &records[len(records)-1])))
		// A wildcard at the server also matches the connections that reach it through another address.
		hasOtherServer := first.Source != last.Source && !own.servers[last.Source] && !origin.GetFollowsDeliveries() && proof.HasWildcard(origin.GetSelector())
		// Without the records of every hop, an endpoint between two NATs may only be unknown.
		isDecided := s.log.traits[records[len(records)-1].eventIndex].isDelivery || own.tracedReplies[first.Selector()] ||
			(len(own.tracedReplies) > 0 && !origin.GetFollowsDeliveries() && proof.HasWildcard(origin.GetSelector()))
		// A predicted selector marks before any request. Until the first, its packets are no replies.
		requestTime, hasRequest := own.firstDeliveryTimes[deliveryPort{records[0].epochIndex, origin.GetPort()}]
		lacksRequest := origin.GetIsPredicted() && !origin.GetFollowsDeliveries() &&
			(!hasRequest || (records[0].time < requestTime && !s.opensExchange(packetID, requestTime)))
		// A selector without ports also matches the flows that the server starts.
		lacksRequest = lacksRequest || !origin.GetFollowsDeliveries() && first.Protocol.HasPorts() && !s.log.traits[records[len(records)-1].eventIndex].isDelivery &&
			origin.GetSelector().GetSourcePort() == 0 && origin.GetSelector().GetDestinationPort() == 0 && !own.services[netip.AddrPortFrom(first.Source, first.SourcePort)]
		// Behind the compact mark, a hop may have followed a delivery of another trace's packet.
		lacksOwnRequest := origin.GetFollowsDeliveries() && s.log.HasCompactRecords() && !own.hasClient(first)
		// A wildcard for a public address also matches the other users of that address, which only its translation tells apart.
		lacksRequest = lacksRequest || !origin.GetFollowsDeliveries() && proof.HasWildcard(origin.GetSelector()) && !own.hasClient(last)
		if lacksRequest || lacksOwnRequest || isDecided && (hasOtherClient || hasOtherServer) {
			excludedIDs = append(excludedIDs, packetID)
		}
		if lacksOwnRequest || isDecided && hasOtherClient {
			reusedIDs[packetID] = true
		}
	}
	var foreignIDs packetset.Set
	excludedIDs = append(excludedIDs, s.listAmbiguousReplies(reusedIDs)...)
	for _, packetID := range s.listRepliesToLostTuples(replyIDs) {
		excludedIDs, reusedIDs[packetID] = append(excludedIDs, packetID), true
	}
	for _, packetID := range excludedIDs {
		if records := s.packets[packetID]; len(reusedIDs) > 0 && records != nil {
			s.log.noteForeignPacket(packetID, records[0].flowIndex)
		}
		foreignIDs, s.packets[packetID] = foreignIDs.Add(packetID), nil
	}
	s.evidence.ReplyCoverage.ForeignPacketIds = foreignIDs
}

// opensExchange reports whether packetID, marked before the first request came at requestTime, was delivered on the one
// connection of its origin, which has marked replies since.
func (s *summarizer) opensExchange(packetID int, requestTime int64) bool {
	grant, records := fact.FindGrant(s.evidence.GetGrants(), packetID), s.packets[packetID]
	if selector := s.getOrigin(grant).GetSelector(); proof.HasWildcard(selector) || selector.GetSourcePort() == 0 ||
		!proof.IsDelivery(s.log.events[records[len(records)-1].eventIndex]) {
		return false
	}
	for laterID, later := range s.listPackets {
		if first := s.packets[laterID][0]; later.GetOriginIndex() == grant.GetOriginIndex() && first.epochIndex == records[0].epochIndex && first.time >= requestTime {
			return true
		}
	}
	return false
}

type deliveryPort struct {
	epochIndex uint16
	name       string
}

// ownEndpoints is what the forward packets are known to have had as their source and destination, at any hop.
type ownEndpoints struct {
	clients   map[netip.AddrPort]bool
	servers   map[netip.Addr]bool
	services  map[netip.AddrPort]bool
	selectors []flow.Selector
	// tracedReplies has the reversed tuple of each delivery that has a record from every hop.
	tracedReplies      map[flow.Selector]bool
	firstDeliveryTimes map[deliveryPort]int64
}

func (s *summarizer) listOwnEndpoints() ownEndpoints {
	own := ownEndpoints{clients: map[netip.AddrPort]bool{}, servers: map[netip.Addr]bool{}, tracedReplies: map[flow.Selector]bool{}, firstDeliveryTimes: map[deliveryPort]int64{}, services: map[netip.AddrPort]bool{}}
	for _, origin := range s.evidence.GetOrigins() {
		if selector, err := flow.SelectorFromProto(origin.GetSelector()); err == nil && origin.GetDirection() == pb.Direction_forward {
			own.selectors, own.servers[selector.Destination.Addr()] = append(own.selectors, selector), true
		}
	}
	isSeen, isTraced := make([]bool, len(s.log.tuples)), make([]bool, len(s.log.tuples))
	for packetID, grant := range s.listPackets {
		if s.getOrigin(grant).GetDirection() != pb.Direction_forward {
			continue
		}
		nextHopIndex := uint32(0)
		for _, held := range s.packets[packetID] {
			tuple, traits := &s.log.tuples[held.flowIndex], s.log.traits[held.eventIndex]
			if !isSeen[held.flowIndex] {
				isSeen[held.flowIndex], own.clients[netip.AddrPortFrom(tuple.Source, tuple.SourcePort)], own.servers[tuple.Destination] = true, true, true
				own.services[netip.AddrPortFrom(tuple.Destination, tuple.DestinationPort)] = true
			}
			if traits.getHopIndex() == nextHopIndex {
				nextHopIndex++
			}
			if traits.isDelivery {
				port := deliveryPort{held.epochIndex, s.log.events[held.eventIndex].GetPeer()}
				if firstTime, found := own.firstDeliveryTimes[port]; !found || held.time < firstTime {
					own.firstDeliveryTimes[port] = held.time
				}
			}
			if traits.isDelivery && traits.getHopIndex() < nextHopIndex && !isTraced[held.flowIndex] {
				isTraced[held.flowIndex], own.tracedReplies[tuple.Reverse().Selector()] = true, true
			}
		}
	}
	return own
}

// hasClient reports whether reply is addressed to a source of the flow.
func (e ownEndpoints) hasClient(reply *flow.Tuple) bool {
	return e.clients[netip.AddrPortFrom(reply.Destination, reply.DestinationPort)] || slices.ContainsFunc(e.selectors, func(selector flow.Selector) bool {
		// A prefix may contain the addresses of other VMs, so it counts only without records.
		return selector.Source.Contains(reply.Destination) && (selector.SourcePort == 0 || selector.SourcePort == reply.DestinationPort) &&
			(selector.Source.IsSingleIP() || len(e.clients) == 0)
	})
}

// hideForeignEvents overwrites the events of sealed that no step has, if it omits foreign replies. They name the other
// flow's rules and ports.
func (l *Log) hideForeignEvents(sealed *pb.Evidence) {
	if len(sealed.GetReplyCoverage().GetForeignPacketIds()) == 0 && len(l.foreignFlowIndexes) == 0 {
		return
	}
	isUsed := make([]bool, len(sealed.GetEvents()))
	for _, stepGroup := range sealed.GetTrails() {
		for _, step := range stepGroup.GetSteps() {
			isUsed[step.GetEventIndex()] = true
		}
	}
	for index, event := range sealed.GetEvents() {
		if !isUsed[index] && (event.GetKind() == pb.EventKind_error || proof.IsDelivery(event)) {
			sealed.Events[index] = makeHiddenEvent(event.GetHopIndex())
		}
	}
}

func makeHiddenEvent(hopIndex uint32) *pb.Event {
	return &pb.Event{Kind: pb.EventKind_error, HopIndex: hopIndex, Drop: &pb.Drop{Reason: pb.DropReason_unknown}}
}
