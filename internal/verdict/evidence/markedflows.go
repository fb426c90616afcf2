package evidence

import (
	"cmp"
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxMarkedFlowCount bounds Evidence.marked_flows.
const maxMarkedFlowCount = 20

type markedFlow struct {
	selector         flow.Selector
	packetIDs        []int
	undeliveredCount int
	// isConnection is set if selector has the client's port. marked is when its packets were marked, on the collector's clock.
	isConnection bool
	marked       markedPeriod
}

type markedPeriod struct{ start, end int64 }

// minLastingDivisor: the marks of a connection that may outlast the trace span at least one in so many parts of the sample.
const minLastingDivisor = 10

// omitEndedConnections returns flows without the connections that a new trace would probably not find, unless one has most of
// the undelivered packets. A connection has ended if it has had no mark for longer than it had marks.
func omitEndedConnections(flows []markedFlow) []markedFlow {
	sample, undeliveredCount := markedPeriod{math.MaxInt64, math.MinInt64}, 0
	for _, marked := range flows {
		sample, undeliveredCount = markedPeriod{min(sample.start, marked.marked.start), max(sample.end, marked.marked.end)}, undeliveredCount+marked.undeliveredCount
	}
	return slices.DeleteFunc(flows, func(marked markedFlow) bool {
		duration := marked.marked.end - marked.marked.start
		hasEnded := duration < max(sample.end-marked.marked.end, (sample.end-sample.start)/minLastingDivisor)
		return marked.isConnection && hasEnded && 2*marked.undeliveredCount <= undeliveredCount
	})
}

// addMarkedFlows sets the marked_flows of a wildcard. A step group has the tuple of only one of its packets.
func (s *summarizer) addMarkedFlows() {
	if len(s.evidence.GetOrigins()) == 0 || s.evidence.GetProbe() || !proof.HasWildcard(s.evidence.Origins[0].GetSelector()) || !s.hasUndeliveredPacket() {
		return
	}
	flows := slices.DeleteFunc(omitEndedConnections(s.groupByFlow()), func(marked markedFlow) bool { return marked.undeliveredCount == 0 })
	slices.SortStableFunc(flows, func(left, right markedFlow) int { return cmp.Compare(right.undeliveredCount, left.undeliveredCount) })
	for _, marked := range flows[:min(len(flows), maxMarkedFlowCount)] {
		var packetIDs packetset.Set
		for _, packetID := range marked.packetIDs {
			packetIDs = packetIDs.Add(packetID)
		}
		s.evidence.MarkedFlows = append(s.evidence.MarkedFlows, &pb.MarkedFlow{Flow: marked.selector.Proto(), PacketIds: packetIDs})
	}
}

func (s *summarizer) hasDelivery(packetID int) bool {
	return slices.ContainsFunc(s.packets[packetID], func(held record) bool { return s.log.traits[held.eventIndex].isDelivery && !held.isAtOtherPort })
}

func (s *summarizer) hasUndeliveredPacket() bool {
	for packetID := range s.listPackets {
		if !s.hasDelivery(packetID) {
			return true
		}
	}
	return false
}

// groupByFlow omits a packet unless a forward origin matches its tuple, or that of its request. So no flow has a translated address.
func (s *summarizer) groupByFlow() (flows []markedFlow) {
	var wildcards []flow.Selector
	for _, origin := range s.evidence.GetOrigins() {
		if selector, err := flow.SelectorFromProto(origin.GetSelector()); err == nil && origin.GetDirection() == pb.Direction_forward {
			wildcards = append(wildcards, selector)
		}
	}
	requests, flowIndexes := s.mapRepliesToRequests(), map[flow.Selector]int{}
	for packetID, grant := range s.listPackets {
		first := &s.packets[packetID][0]
		tuple := s.log.tuples[first.flowIndex]
		if s.getOrigin(grant).GetDirection() == pb.Direction_reply {
			tuple = cmp.Or(requests[tuple.Selector()], tuple.Reverse())
		}
		wildcardIndex := slices.IndexFunc(wildcards, func(wildcard flow.Selector) bool { return wildcard.Matches(&tuple) })
		if wildcardIndex < 0 || s.log.traits[first.eventIndex].getHopIndex() != 0 {
			continue
		}
		selector := narrowWildcard(wildcards[wildcardIndex], tuple)
		index, found := flowIndexes[selector]
		if !found {
			added := markedFlow{selector: selector, isConnection: selector.SourcePort != 0 && selector.DestinationPort != 0, marked: markedPeriod{math.MaxInt64, math.MinInt64}}
			index, flowIndexes[selector], flows = len(flows), len(flows), append(flows, added)
		}
		markTime := s.getClock(first).Earliest(first.time)
		flows[index].marked = markedPeriod{min(flows[index].marked.start, markTime), max(flows[index].marked.end, markTime)}
		if flows[index].packetIDs = append(flows[index].packetIDs, packetID); !s.hasDelivery(packetID) {
			flows[index].undeliveredCount++
		}
	}
	return flows
}

// mapRepliesToRequests returns the first tuple of each delivered forward packet, by the tuple of its replies.
func (s *summarizer) mapRepliesToRequests() map[flow.Selector]flow.Tuple {
	requests := map[flow.Selector]flow.Tuple{}
	for packetID, grant := range s.listPackets {
		records := s.packets[packetID]
		if s.getOrigin(grant).GetDirection() != pb.Direction_forward || s.log.traits[records[0].eventIndex].getHopIndex() != 0 {
			continue
		}
		for index := range records {
			if s.log.traits[records[index].eventIndex].isDelivery {
				requests[s.log.tuples[records[index].flowIndex].Reverse().Selector()] = s.log.tuples[records[0].flowIndex]
			}
		}
	}
	return requests
}

// narrowWildcard returns the part of wildcard that has tuple: all connections to its service, because one may have ended before
// the next trace, or else its connection if wildcard has no other service.
func narrowWildcard(wildcard flow.Selector, tuple flow.Tuple) flow.Selector {
	connection := tuple.Selector()
	service := connection.OmitClientPort()
	if wildcard.SourcePort != 0 || wildcard.DestinationPort != 0 {
		service.SourcePort, service.DestinationPort = wildcard.SourcePort, wildcard.DestinationPort
	}
	if service == wildcard {
		return connection
	}
	return service
}
