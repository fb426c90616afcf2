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
// Their silence does not exclude a loss at or behind the standby, so marks must also keep crossing the link.

// maxStandbyFlowCount bounds the tuples that are counted for one link.
const maxStandbyFlowCount = 16

var emptyRange = timeRange{fact.DistantFuture, fact.DistantPast}

// StandbyRequest asks every switch that answers for Counters, and for a watermark from the collector's time DueTime or later.
type StandbyRequest struct {
	ReceiverID string
	Counters   []*pb.Counter
	DueTime    int64
}

// ListStandbyRequests returns what the links beside an unreachable standby need, as of the latest Summarize.
func (l *Log) ListStandbyRequests() []StandbyRequest { return l.standbyRequests }

// checkSilentStandbys sets passedNoStandby on each mark of link that vanished between two crossings, and that the
// unreachable switches provably did not forward.
func (s *summarizer) checkSilentStandbys(link *suspectLink) {
	silentIDs := s.listSilentStandbys(link)
	// A switch without its agent does not forward probes.
	if len(silentIDs) == 0 || s.evidence.GetProbe() {
		return
	}
	request, idlePeriods := StandbyRequest{ReceiverID: link.receiverID, DueTime: fact.DistantPast}, map[flow.Tuple]timeRange{}
	forwarded, isIntermittent := s.findForwardedAddresses(link), s.countLossRuns(link) >= proof.MinSeparateLossCount
	for _, mark := range link.vanished {
		tuple, _ := BuildCounter(s.getOrigin(fact.FindGrant(s.evidence.GetGrants(), mark.packetID)), s.log.tuples[mark.from.flowIndex])
		// If the receiver drops the flow, so would its standby.
		if !forwarded[tuple.Destination] || !link.isBetweenCrossings(mark) {
			continue
		}
		if _, isKnown := idlePeriods[tuple]; !isKnown && len(idlePeriods) < maxStandbyFlowCount {
			idlePeriods[tuple] = s.watchStandbyFlow(silentIDs, tuple, &request)
		}
		if period, isKnown := idlePeriods[tuple]; isKnown && s.log.traits[mark.from.eventIndex].fragmentOffset == 0 {
			dueTime := s.getLeaveTime(mark.from) + s.getMaxDelay()
			request.DueTime = max(request.DueTime, dueTime)
			mark.from.passedNoStandby = isIntermittent && period.contains(s.findVisitStart(mark)) && period.contains(dueTime)
		}
	}
	if len(request.Counters) > 0 && request.DueTime != fact.DistantPast {
		s.log.standbyRequests = append(s.log.standbyRequests, request)
	}
}

// countLossRuns returns the number of intervals between consecutive crossings of link in which a mark vanished.
func (s *summarizer) countLossRuns(link *suspectLink) int {
	intervalIndexes := map[int]bool{}
	for _, mark := range link.vanished {
		if index := countUntil(link.crossedTimes, s.getLeaveTime(mark.from)); index > 0 && index < len(link.crossedTimes) {
			intervalIndexes[index] = true
		}
	}
	return len(intervalIndexes)
}

// watchStandbyFlow adds the counters for tuple to request, and returns the times in which they show that silentIDs passed
// none of its packets on.
func (s *summarizer) watchStandbyFlow(silentIDs []string, tuple flow.Tuple, request *StandbyRequest) timeRange {
	var answeringIDs []string
	for _, hop := range s.evidence.GetHops() {
		if !slices.Contains(silentIDs, hop.GetSwitchId()) {
			answeringIDs = append(answeringIDs, hop.GetSwitchId())
		}
	}
	period := timeRange{fact.DistantPast, fact.DistantFuture}
	// A standby may change the network and the ports, and one of the addresses.
	selector, anyAddress := tuple.Selector(), netip.PrefixFrom(tuple.Source, 0).Masked()
	fromSource := flow.Selector{Protocol: tuple.Protocol, Source: selector.Source, Destination: anyAddress}
	toDestination := flow.Selector{Protocol: tuple.Protocol, Source: anyAddress, Destination: selector.Destination}
	for _, silentID := range silentIDs {
		counter := buildAnyNetworkCounter(silentID, fromSource, toDestination)
		idle := s.findIdlePeriod(counter, answeringIDs)
		request.Counters, period = append(request.Counters, counter), timeRange{max(period.start, idle.start), min(period.end, idle.end)}
	}
	return period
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

// findForwardedAddresses returns the destinations of the delivered marks that the receiver of link passed on, and for which its
// standby would choose a switch of the trace too. A load balancer may choose another backend.
func (s *summarizer) findForwardedAddresses(link *suspectLink) map[netip.Addr]bool {
	addresses, groupMask := map[netip.Addr]bool{}, s.findHop(link.receiverID).GetFailoverGroupMask()
	for packetID := range s.listPackets {
		records := s.packets[packetID]
		for index := 1; index < len(records) && s.log.traits[records[len(records)-1].eventIndex].isDelivery; index++ {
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

// findIdlePeriod returns the times in which each of switchIDs had complete records, and counter had counted nothing there.
// It is empty if switchIDs is.
func (s *summarizer) findIdlePeriod(counter *pb.Counter, switchIDs []string) timeRange {
	if len(switchIDs) == 0 {
		return emptyRange
	}
	period := timeRange{fact.DistantPast, fact.DistantFuture}
	for _, switchID := range switchIDs {
		epoch := s.log.FindEpoch(switchID, s.findHop(switchID).GetCurrentEpoch())
		if epoch == nil || !epoch.facts.GetConfirmed() || len(epoch.facts.GetGaps()) > 0 {
			return emptyRange
		}
		readings := epoch.Watermark().GetCounters()
		index := slices.IndexFunc(readings, func(value *pb.CounterReading) bool {
			return requestedReading{CounterReading: value}.isOf(counter.GetPeer(), false, counter.GetCounterId())
		})
		if index < 0 || readings[index].GetPacketCount() > 0 {
			return emptyRange
		}
		period.start = max(period.start, epoch.clock.Latest(max(readings[index].GetArmedSince(), epoch.facts.GetArmedSince())))
		period.end = min(period.end, epoch.clock.Earliest(readings[index].GetReadTime()))
	}
	return period
}

// buildAnyNetworkCounter returns a counter of the unmarked packets from peer that match one of selectors.
func buildAnyNetworkCounter(peer string, selectors ...flow.Selector) *pb.Counter {
	counter := &pb.Counter{Peer: peer}
	for _, selector := range selectors {
		first := selector.FirstTuple()
		first.Network = agent.AnyNetwork
		counter.CounterId = 31*counter.CounterId + first.Hash()
		counter.Flows = append(counter.Flows, &pb.NetworkFlow{Network: agent.AnyNetwork, Flow: selector.Proto()})
	}
	return counter
}
