package evidence

import (
	"cmp"
	"slices"

	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The first hop of the replies cannot see that a NAT has given a tuple to another client. Only the records from the NAT on show it.

// ownNetworks has the networks of the flow's records, and the switches of its requests.
type ownNetworks struct {
	networks  map[uint32]bool
	switchIDs map[string]bool
	// isKnown is set if the client's port has a network, and hasReplies if networks has those of a reply that reached it.
	isKnown, hasReplies bool
}

func (s *summarizer) listOwnNetworks() ownNetworks {
	own := ownNetworks{networks: map[uint32]bool{}, switchIDs: map[string]bool{}}
	for packetID, grant := range s.listPackets {
		records, isForward := s.packets[packetID], s.getOrigin(grant).GetDirection() == pb.Direction_forward
		if !isForward && !s.isDeliveredToClient(records) {
			continue
		}
		own.hasReplies = own.hasReplies || !isForward
		own.isKnown = own.isKnown || (isForward && s.log.traits[records[0].eventIndex].getHopIndex() == 0 && s.log.tuples[records[0].flowIndex].Network != 0)
		for _, held := range records {
			if own.networks[s.log.tuples[held.flowIndex].Network] = true; isForward {
				own.switchIDs[s.log.epochs[held.epochIndex].facts.GetSwitchId()] = true
			}
		}
	}
	return own
}

func (s *summarizer) isDeliveredToClient(records []record) bool {
	return slices.ContainsFunc(records, func(held record) bool {
		return s.log.traits[held.eventIndex].isDelivery && slices.ContainsFunc(s.evidence.GetOrigins(), func(origin *pb.Origin) bool {
			return origin.GetDirection() == pb.Direction_forward && origin.GetPort() == s.log.events[held.eventIndex].GetPeer()
		})
	})
}

// isInOtherNetwork reports whether the reply that ends with last has entered another tenant's network, whose addresses may be
// the same. The two directions may use different identifiers, so those of the requests alone decide nothing on their path.
func (s *summarizer) isInOtherNetwork(own ownNetworks, last *record) bool {
	network := s.log.tuples[last.flowIndex].Network
	return own.isKnown && network != 0 && !own.networks[network] &&
		(own.hasReplies || s.log.traits[last.eventIndex].isDelivery || !own.switchIDs[s.log.epochs[last.epochIndex].facts.GetSwitchId()])
}

// isClientTranslated reports whether a hop has changed the destination of the reply with records.
func (s *summarizer) isClientTranslated(records []record) bool {
	first, last := &s.log.tuples[records[0].flowIndex], &s.log.tuples[records[len(records)-1].flowIndex]
	return first.Destination != last.Destination || first.DestinationPort != last.DestinationPort
}

// tupleUse is a marked packet at the server's port, as a reply or as a request with the reversed tuple.
type tupleUse struct {
	time     int64
	packetID int
	// hasKnownClient is clear for a reply that ended before its translation.
	hasKnownClient, isForeign bool
}

// listAmbiguousReplies returns the replies that ended before their translation, if the previous or the next packet of their
// tuple with a known client is one of reusedIDs.
func (s *summarizer) listAmbiguousReplies(reusedIDs map[int]bool) (packetIDs []int) {
	if len(reusedIDs) == 0 {
		return nil
	}
	type portTuple struct {
		epochIndex uint16
		selector   flow.Selector
	}
	uses := map[portTuple][]tupleUse{}
	for delivery := range s.listRequestDeliveries {
		key := portTuple{delivery.epochIndex, s.log.tuples[delivery.flowIndex].Reverse().Selector()}
		uses[key] = append(uses[key], tupleUse{time: delivery.time, hasKnownClient: true})
	}
	for packetID, grant := range s.listPackets {
		if records := s.packets[packetID]; s.getOrigin(grant).GetDirection() == pb.Direction_reply {
			key := portTuple{records[0].epochIndex, s.log.tuples[records[0].flowIndex].Selector()}
			uses[key] = append(uses[key], tupleUse{records[0].time, packetID, s.isClientTranslated(records) || s.isDeliveredToClient(records), reusedIDs[packetID]})
		}
	}
	for _, timeline := range uses {
		slices.SortStableFunc(timeline, func(left, right tupleUse) int { return cmp.Compare(left.time, right.time) })
		var undecidedIDs []int
		isAfterForeign := false
		for _, use := range append(timeline, tupleUse{hasKnownClient: true}) {
			if !use.hasKnownClient {
				undecidedIDs = append(undecidedIDs, use.packetID)
				continue
			}
			if isAfterForeign || use.isForeign {
				packetIDs = append(packetIDs, undecidedIDs...)
			}
			undecidedIDs, isAfterForeign = nil, use.isForeign
		}
	}
	return packetIDs
}

// markedRequest is the first record and the delivery of a marked request.
type markedRequest struct{ entry, delivery *record }

// listRepliesToLostTuples returns those of replyIDs that ended before their translation, and followed the last marked request of a
// tuple which its connection has lost.
func (s *summarizer) listRepliesToLostTuples(replyIDs []int) (packetIDs []int) {
	undecidedIDs := slices.DeleteFunc(slices.Clone(replyIDs), func(packetID int) bool {
		return s.isClientTranslated(s.packets[packetID]) || s.isDeliveredToClient(s.packets[packetID])
	})
	if len(undecidedIDs) == 0 {
		return nil
	}
	// Both have the last request with a translated source: by its reversed tuple at the server, and by its tuple at the client.
	lastByReply, lastByConnection := map[flow.Selector]markedRequest{}, map[uint16]markedRequest{}
	for packetID, grant := range s.listPackets {
		records := s.packets[packetID]
		request := markedRequest{&records[0], &records[len(records)-1]}
		sent, delivered := &s.log.tuples[request.entry.flowIndex], &s.log.tuples[request.delivery.flowIndex]
		traits := s.log.traits[request.delivery.eventIndex]
		if s.getOrigin(grant).GetDirection() == pb.Direction_forward && traits.isDelivery && traits.fragmentOffset == 0 && !hasEqualSource(sent, delivered) {
			lastByReply[delivered.Reverse().Selector()], lastByConnection[request.entry.flowIndex] = request, request
		}
	}
	return slices.DeleteFunc(undecidedIDs, func(packetID int) bool {
		reply := &s.packets[packetID][0]
		last, isTranslated := lastByReply[s.log.tuples[reply.flowIndex].Selector()]
		if !isTranslated || last.delivery.epochIndex != reply.epochIndex || reply.time < last.delivery.time {
			return true
		}
		current := lastByConnection[last.entry.flowIndex]
		return hasEqualSource(&s.log.tuples[current.delivery.flowIndex], &s.log.tuples[last.delivery.flowIndex]) && !s.hasForeignRequests(last, reply)
	})
}

func hasEqualSource(left, right *flow.Tuple) bool {
	return left.Source == right.Source && left.SourcePort == right.SourcePort
}

// hasForeignRequests reports whether more packets were delivered with the tuple of last, after it, than its connection has sent.
func (s *summarizer) hasForeignRequests(last markedRequest, reply *record) bool {
	if last.entry.counterNumber == 0 || last.delivery.counterNumber == 0 {
		return false
	}
	entryReadings := s.log.counters.get(last.entry.counterNumber).readings
	if len(entryReadings) == 0 {
		return false
	}
	sent := entryReadings[len(entryReadings)-1]
	sentCount, sentTime := subtractCounts(sent.count, last.entry.flowCount), s.getClock(last.entry).Earliest(sent.time)
	// A connection that has sent nothing until the reply needs no reading that is later than the server's.
	isIdle := sentCount == 0 && sentTime >= s.getClock(reply).Latest(reply.time)
	return slices.ContainsFunc(s.log.counters.get(last.delivery.counterNumber).readings, func(delivered reading) bool {
		return (isIdle || s.getClock(last.delivery).Latest(delivered.readTime) <= sentTime) && subtractCounts(delivered.count, last.delivery.flowCount) > sentCount
	})
}
