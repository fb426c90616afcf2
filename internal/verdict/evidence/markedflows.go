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
	// isConnection is set if selector has the client's port. markTimes are on the collector's clock, in ascending order.
	isConnection bool
	markTimes    []int64
}

type markedPeriod struct{ start, end int64 }

const (
	// minLastingDivisor: the marks of a connection that may outlast the trace span at least one in so many parts of the sample.
	minLastingDivisor = 10
	// reusedPortDivisor: up to one in so many ports of short connections may be drawn twice during a sample.
	reusedPortDivisor = 10
)

// hasEnded reports whether f has had no mark for longer than it had marks, or had marks only briefly. omittedPause is not time with marks.
func (f *markedFlow) hasEnded(sample markedPeriod, omittedPause int64) bool {
	end := f.markTimes[len(f.markTimes)-1]
	return end-f.markTimes[0]-omittedPause < max(sample.end-end, (sample.end-sample.start)/minLastingDivisor)
}

func (f *markedFlow) findLongestPause() (pause int64) {
	for index := 1; index < len(f.markTimes); index++ {
		pause = max(pause, f.markTimes[index]-f.markTimes[index-1])
	}
	return pause
}

// omitEndedConnections returns flows without the connections that a new trace would probably not find, unless one has most of
// the undelivered packets. Two short connections with one port look like a lasting one, so among mostly short connections
// the longest pause of each does not count.
func omitEndedConnections(flows []markedFlow) []markedFlow {
	sample, undeliveredCount, lastingCount := markedPeriod{math.MaxInt64, math.MinInt64}, 0, 0
	for _, marked := range flows {
		sample = markedPeriod{min(sample.start, marked.markTimes[0]), max(sample.end, marked.markTimes[len(marked.markTimes)-1])}
		undeliveredCount += marked.undeliveredCount
	}
	for _, marked := range flows {
		if !marked.hasEnded(sample, 0) {
			lastingCount++
		}
	}
	mayReusePorts := reusedPortDivisor*lastingCount <= len(flows)
	return slices.DeleteFunc(flows, func(marked markedFlow) bool {
		var omittedPause int64
		if mayReusePorts {
			omittedPause = marked.findLongestPause()
		}
		return marked.isConnection && marked.hasEnded(sample, omittedPause) && 2*marked.undeliveredCount <= undeliveredCount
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
			added := markedFlow{selector: selector, isConnection: selector.SourcePort != 0 && selector.DestinationPort != 0}
			index, flowIndexes[selector], flows = len(flows), len(flows), append(flows, added)
		}
		flows[index].markTimes = append(flows[index].markTimes, s.getClock(first).Earliest(first.time))
		if flows[index].packetIDs = append(flows[index].packetIDs, packetID); !s.hasDelivery(packetID) {
			flows[index].undeliveredCount++
		}
	}
	for _, marked := range flows {
		slices.Sort(marked.markTimes)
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
