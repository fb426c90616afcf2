package evidence

import (
	"net/netip"
	"slices"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/fact"
	"github.com/curiocloud/hoptrace/internal/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A standby that does not answer cannot say whether it has taken over the address of a link's receiver. The other switches
// of the trace can say whether it forwarded a packet: they would have logged it, or counted it if it had lost its mark.

// ExternalPortSamplerID is that of a sampler without grants, whose state shows whether a switch has an external port.
const ExternalPortSamplerID = MinReplyCounterID

// maxStandbyFlowCount bounds the pairs of addresses that are counted for one link.
const maxStandbyFlowCount = 8

// StandbyRequest asks every switch that answers for Counters, and for a watermark from the collector's time DueTime or later.
type StandbyRequest struct {
	ReceiverID string
	Counters   []*pb.Counter
	// NeedsExternalPorts also asks for the sampler with ExternalPortSamplerID.
	NeedsExternalPorts bool
	DueTime            int64
}

// ListStandbyRequests returns what the links beside an unreachable standby need, as of the latest Summarize.
func (l *Log) ListStandbyRequests() []StandbyRequest { return l.standbyRequests }

// checkSilentStandbys sets passedNoStandby on each mark of link that the unreachable switches provably did not forward.
func (s *summarizer) checkSilentStandbys(link *suspectLink) {
	silentIDs := s.listSilentStandbys(link)
	if len(silentIDs) == 0 {
		return
	}
	request, idlePeriods := StandbyRequest{ReceiverID: link.receiverID, DueTime: fact.DistantPast}, map[uint32]timeRange{}
	forwarded := s.findForwardedAddresses(link)
	for _, mark := range link.vanished {
		tuple := s.log.tuples[mark.from.flowIndex]
		// The switches of the trace must include one that the packet would have reached from the standby.
		isWatched := link.direction == pb.Direction_reply || forwarded[tuple.Destination] ||
			slices.Contains(s.getDestination(link.direction).GetAddresses(), tuple.Destination.String())
		leavesCloud := !isWatched && len(silentIDs) == 1 && s.getDestination(link.direction) == nil && !tuple.Destination.IsPrivate() && s.isKnownOutside(tuple.Destination)
		counterID := computeStandbyCounterID(tuple, link.direction)
		_, isCounted := idlePeriods[counterID]
		if (!isWatched && !leavesCloud) || (!isCounted && len(idlePeriods) == maxStandbyFlowCount) || s.log.traits[mark.from.eventIndex].fragmentOffset != 0 {
			continue
		}
		if !isCounted {
			idlePeriods[counterID] = s.findIdlePeriod(silentIDs, counterID)
			request.Counters = append(request.Counters, buildStandbyCounters(silentIDs, counterID, tuple)...)
		}
		dueTime := s.getLeaveTime(mark.from) + s.getMaxDelay()
		request.DueTime, request.NeedsExternalPorts = max(request.DueTime, dueTime), request.NeedsExternalPorts || leavesCloud
		mark.from.passedNoStandby = idlePeriods[counterID].contains(s.findVisitStart(mark)) && idlePeriods[counterID].contains(dueTime) &&
			(isWatched || s.hasOtherExit(link))
	}
	if len(request.Counters) > 0 {
		s.log.standbyRequests = append(s.log.standbyRequests, request)
	}
}

// listSilentStandbys returns the unreachable switches, if each is a standby of the receiver of link that can only pass
// packets on to other switches, and none is known to have done so.
func (s *summarizer) listSilentStandbys(link *suspectLink) (switchIDs []string) {
	for _, hop := range s.evidence.GetHops() {
		if hop.GetState() != pb.ArmState_unreachable {
			continue
		}
		switchID := hop.GetSwitchId()
		if switchID == link.receiverID || hop.GetFailoverGroupMask()&s.findHop(link.receiverID).GetFailoverGroupMask() == 0 ||
			slices.ContainsFunc(s.evidence.GetOrigins(), func(origin *pb.Origin) bool { return origin.GetSwitchId() == switchID }) ||
			slices.ContainsFunc(s.evidence.GetDestinations(), func(listed *pb.Destination) bool { return slices.Contains(listed.GetSwitchIds(), switchID) }) ||
			slices.ContainsFunc(s.log.events, func(event *pb.Event) bool {
				return event.GetKind() == pb.EventKind_arrive && event.GetPeer() == switchID
			}) {
			return nil
		}
		switchIDs = append(switchIDs, switchID)
	}
	return switchIDs
}

// findHop returns the hop of the evidence with switchID, or nil.
func (s *summarizer) findHop(switchID string) *pb.HopEvidence {
	for _, hop := range s.evidence.GetHops() {
		if hop.GetSwitchId() == switchID {
			return hop
		}
	}
	return nil
}

// findForwardedAddresses returns the destinations of the marks that the receiver of link passed on, and for which its
// standby would choose a switch of the trace too. A load balancer may choose another backend.
func (s *summarizer) findForwardedAddresses(link *suspectLink) map[netip.Addr]bool {
	addresses, groupMask := map[netip.Addr]bool{}, s.findHop(link.receiverID).GetFailoverGroupMask()
	for packetID := range s.listPackets {
		records := s.packets[packetID]
		for index := 1; index < len(records); index++ {
			arrive, leave := &records[index-1], &records[index]
			if s.log.traits[arrive.eventIndex].getKind() != pb.EventKind_arrive || arrive.epochIndex != leave.epochIndex || s.getLoggingSwitchID(arrive) != link.receiverID {
				continue
			}
			event, address := s.log.events[leave.eventIndex], s.log.tuples[arrive.flowIndex].Destination
			if !addresses[address] && event.GetKind() == pb.EventKind_leave && proof.IsTunnel(event.GetLink()) && s.log.events[arrive.eventIndex].GetPeer() == link.senderID &&
				(address == s.log.tuples[leave.flowIndex].Destination || s.findHop(event.GetPeer()).GetFailoverGroupMask()&groupMask != 0) {
				addresses[address] = true
			}
		}
	}
	return addresses
}

// hasOtherExit reports whether the receiver of link has no external port, and another switch has one.
func (s *summarizer) hasOtherExit(link *suspectLink) bool {
	getState := func(hop *pb.HopEvidence) pb.SamplerState {
		return (&ReplyCounter{ID: ExternalPortSamplerID}).FindStatus(hop.GetSamplers()).GetState()
	}
	return getState(s.findHop(link.receiverID)) == pb.SamplerState_sampler_port_not_found && slices.ContainsFunc(s.evidence.GetHops(), func(hop *pb.HopEvidence) bool {
		state := getState(hop)
		return state == pb.SamplerState_sampler_installing || state == pb.SamplerState_sampler_open
	})
}

// findIdlePeriod returns the times in which every switch that answers had complete records, and counted no packet from silentIDs.
func (s *summarizer) findIdlePeriod(silentIDs []string, counterID uint32) timeRange {
	period, never := timeRange{fact.DistantPast, fact.DistantFuture}, timeRange{fact.DistantFuture, fact.DistantPast}
	for _, hop := range s.evidence.GetHops() {
		if slices.Contains(silentIDs, hop.GetSwitchId()) {
			continue
		}
		epoch := s.log.FindEpoch(hop.GetSwitchId(), hop.GetCurrentEpoch())
		if epoch == nil || !epoch.facts.GetConfirmed() || len(epoch.facts.GetGaps()) > 0 {
			return never
		}
		readings := epoch.Watermark().GetCounters()
		for _, silentID := range silentIDs {
			index := slices.IndexFunc(readings, func(value *pb.CounterReading) bool {
				return requestedReading{CounterReading: value}.isOf(silentID, false, counterID)
			})
			if index < 0 || readings[index].GetPacketCount() > 0 {
				return never
			}
			period.start = max(period.start, epoch.clock.Latest(max(readings[index].GetArmedSince(), epoch.facts.GetArmedSince())))
			period.end = min(period.end, epoch.clock.Earliest(readings[index].GetReadTime()))
		}
	}
	return period
}

// computeStandbyCounterID returns the ID of the counters of buildStandbyCounters. As in BuildCounter, its lowest bit is direction.
func computeStandbyCounterID(tuple flow.Tuple, direction pb.Direction) uint32 {
	tuple.Network = agent.AnyNetwork
	_, counterID := BuildCounter(&pb.Origin{Direction: direction, Selector: &pb.Flow{}}, tuple)
	return counterID
}

// buildStandbyCounters returns a counter of the packets from each of silentIDs. A standby may change the network and the
// ports of tuple, and one of its addresses.
func buildStandbyCounters(silentIDs []string, counterID uint32, tuple flow.Tuple) (counters []*pb.Counter) {
	tuple.SourcePort, tuple.DestinationPort = 0, 0
	fromSource, toDestination, anyAddress := tuple.Selector(), tuple.Selector(), netip.PrefixFrom(tuple.Source, 0).Masked()
	fromSource.Destination, toDestination.Source = anyAddress, anyAddress
	flows := []*pb.NetworkFlow{{Network: agent.AnyNetwork, Flow: fromSource.Proto()}, {Network: agent.AnyNetwork, Flow: toDestination.Proto()}}
	for _, silentID := range silentIDs {
		counters = append(counters, &pb.Counter{CounterId: counterID, Peer: silentID, Flows: flows})
	}
	return counters
}
