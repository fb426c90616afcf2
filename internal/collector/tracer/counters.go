package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Each requested counter covers one tuple. A hop gets up to maxRoutineCounterCount for links that have lost no mark. A
// link that has gets up to maxLinkCounterCount of its own, within the maxCounterCount that an agent keeps.
const maxRoutineCounterCount, maxLinkCounterCount, maxCounterCount = 16, 32, 128

// silentLink is a link on which marked packets were sent, and none is known to have arrived. Its receiver cannot learn
// the flow from a mark, so the collector asks for counters.
type silentLink struct {
	sender, receiver *session
	// liveTime is when the first counter was seen to be live. It suffices, because a flow may show new tuples for as long
	// as it is marked.
	since, liveTime time.Duration
}

// linkWatcher starts and reads the counters and rings that tell a lost packet from a lost mark.
type linkWatcher struct {
	*traceProgress
	standbyRings standbyRings
	// underlaySilentIDs are the switches that the watermarks show not to run, unless a report has since cleared hasCurrentSilences.
	underlaySilentIDs  []string
	hasCurrentSilences bool
}

// countSilentLinks starts counters on each link whose receiver sees no mark, or no longer does.
func (k *linkWatcher) countSilentLinks() {
	k.findSilentLinks()
	for _, link := range k.silentLinks {
		if k.wakeAt(link.since + timing.silentLinkDelay); k.now >= link.since+timing.silentLinkDelay {
			// A mark proves a loss only if the standbys count too, so they do not wait for an analysis.
			k.countSuspectLink(link.sender, link.receiver)
			k.countLinkStandbys(link.sender, link.receiver.switchID)
		}
		// Only a reading before the link recovers proves a loss, so the first few do not wait for a round.
		for delay := k.computeFirstProofTime(&link) - link.liveTime; link.liveTime != unset && delay < timing.sparseLossTime; delay *= 2 {
			if !link.receiver.mayHaveWatermark(link.liveTime + delay) {
				link.receiver.requestWatermark(k.now, link.liveTime+delay, false)
			}
		}
		// Telling stripped marks from heavy loss takes readings of both ends at about the same time.
		if link.hasUnmarkedArrivals() && !k.analysis.hasStrippedMarks {
			dueTime := link.receiver.fetches.time + timing.counterReadInterval<<min(link.receiver.fetches.unansweredCount/2, 4)
			link.receiver.requestWatermark(k.now, dueTime, false)
			link.sender.requestWatermark(k.now, dueTime, false)
		}
	}
	k.countWildcardLinks()
	for _, site := range k.analysis.unverifiedLinks {
		k.countSuspectLink(k.openSession(site.PreviousSwitchID), k.openSession(site.SwitchID))
	}
}

// countWildcardLinks starts counters on every link of a wildcard's path at the first sign of loss. Its connections may
// have one packet each, and a hop learns nothing from a packet that arrives without its mark. An outage gives
// that sign only when it is over, so a trace that watches its whole window counts from the start. So does any trace
// on a link with an agent that counts only on request, and any wildcard between agents with hop counters.
func (k *linkWatcher) countWildcardLinks() {
	watchesWindow := k.plan.GetWaitsForLoss() || k.computeMarkingTime(k.plan.GetPacketCap()) >= max(k.plan.GetWindow().AsDuration()/2, 2*timing.sparseLossTime)
	isWildcard := k.isWildcard()
	for _, sender := range k.sessions {
		for _, receiverID := range sender.status.GetNextSwitchIds() {
			receiver := k.openSession(receiverID)
			countsHops := isWildcard && !k.plan.GetProbe() && sender.status.GetCountsHops() && receiver.status.GetCountsHops()
			isWatched := countsHops || (isWildcard && watchesWindow) || sender.countsOnlyOnRequest() || receiver.countsOnlyOnRequest()
			if receiver.state == pb.ArmState_armed && (isWatched || (isWildcard && k.loss.signTime != unset)) {
				maxCount := maxRoutineCounterCount
				if countsHops {
					// Such a counter takes no rule of the datapath.
					maxCount = maxCounterCount - maxLinkCounterCount
				}
				k.countNewFlows(sender, receiver, sender.listDepartures(k.now, receiverID), maxCount)
				if isWatched {
					k.readWatchedLink(sender, receiver)
				}
			}
		}
	}
}

// countsOnlyOnRequest reports whether the agent has neither flow counters nor fingerprints, so that it keeps nothing about
// the unmarked packets from before a requested counter.
func (s *session) countsOnlyOnRequest() bool {
	return s.status.GetLacksFlowCounters() && !s.status.GetHasFingerprints()
}

// findSilentLinks compares the statuses of each two neighbours, so it needs no records.
func (k *linkWatcher) findSilentLinks() {
	known := k.silentLinks
	k.silentLinks = nil
	for _, sender := range k.sessions {
		for _, receiverID := range sender.status.GetNextSwitchIds() {
			receiver := k.openSession(sender.findAddressHolder(receiverID))
			if receiver.state != pb.ArmState_armed || slices.Contains(receiver.status.GetPreviousSwitchIds(), sender.switchID) {
				continue
			}
			link := silentLink{sender, receiver, k.now, unset}
			if index := slices.IndexFunc(known, func(other silentLink) bool { return other.sender == sender && other.receiver == receiver }); index >= 0 {
				link = known[index]
			}
			if link.liveTime == unset && slices.ContainsFunc(receiver.status.GetLiveCounters(), func(live *pb.Counter) bool { return live.GetPeer() == sender.switchID }) {
				link.liveTime = k.now
			}
			k.silentLinks = append(k.silentLinks, link)
		}
	}
}

// countSuspectLink counts the tuples with which marks have left on a link. Each tuple of a wildcard may have only one mark
// there, so it also counts those of the parallel links: from the sender to other switches, and to the receiver from others.
func (k *linkWatcher) countSuspectLink(sender, receiver *session) {
	own := sender.listDepartures(k.now, receiver.switchID)
	if k.countNewFlows(sender, receiver, own, maxCounterCount); !k.isWildcard() {
		return
	}
	parallel := slices.Clone(sender.status.GetDepartures())
	for _, other := range k.sessions {
		if slices.Contains(other.status.GetNextSwitchIds(), receiver.switchID) {
			parallel = append(parallel, other.listDepartures(k.now, receiver.switchID)...)
		}
	}
	isReply := func(departure *pb.Departure) bool {
		o := k.findMarker(departure.GetPacketId())
		return o != nil && o.isReply()
	}
	hasReply, hasForward := slices.ContainsFunc(own, isReply), slices.ContainsFunc(own, func(departure *pb.Departure) bool { return !isReply(departure) })
	k.countNewFlows(sender, receiver, slices.DeleteFunc(parallel, func(departure *pb.Departure) bool {
		return isReply(departure) && !hasReply || !isReply(departure) && !hasForward
	}), maxCounterCount/2)
}

// listDepartures returns those of the latest status of s that left for receiverID, and has later statuses list them.
func (s *session) listDepartures(now time.Duration, receiverID string) (departures []*pb.Departure) {
	if s.departureTime == unset {
		s.departureTime = now
	}
	for _, departure := range s.status.GetDepartures() {
		if departure.GetPeer() == receiverID || s.findAddressHolder(departure.GetPeer()) == receiverID {
			departures = append(departures, departure)
		}
	}
	return departures
}

// countNewFlows adds a pair of counters on the link for each tuple of departures that no counter covers yet, while both
// ends have fewer than maxCount. A NAT may change the tuple at any time.
func (k *linkWatcher) countNewFlows(sender, receiver *session, departures []*pb.Departure, maxCount int) {
	linkCount := 0
	for _, counter := range receiver.counters {
		if !counter.GetSent() && counter.GetPeer() == sender.switchID {
			linkCount++
		}
	}
	for _, departure := range departures {
		if max(len(sender.counters), len(receiver.counters)) >= maxCount || linkCount >= maxLinkCounterCount {
			return
		}
		o := k.findMarker(departure.GetPacketId())
		sent, err := flow.TupleFromProto(departure.GetFlow())
		if o == nil || err != nil {
			continue
		}
		tuple, counterID := evidence.BuildCounter(o.Origin, sent)
		prefixFlow, prefixID := evidence.BuildPrefixCounter(o.Origin, sent)
		countsPrefix := prefixFlow != nil && sender.status.GetCountsPrefixes() && receiver.status.GetCountsPrefixes()
		if countsPrefix {
			counterID = prefixID
		}
		if !slices.ContainsFunc(receiver.counters, func(counter *pb.Counter) bool {
			return !counter.GetSent() && counter.GetPeer() == sender.switchID && counter.GetCounterId() == counterID
		}) {
			linkCount++
			flows := []*pb.NetworkFlow{tuple.Proto()}
			if countsPrefix {
				flows[0] = prefixFlow
			}
			sender.counters = append(sender.counters, &pb.Counter{CounterId: counterID, Peer: sender.findAddressName(receiver.switchID), Sent: true, Flows: flows, Filter: o.GetFilter()})
			receiver.counters = append(receiver.counters, &pb.Counter{CounterId: counterID, Peer: sender.switchID, Flows: flows, Filter: o.GetFilter()})
		}
	}
}

// hasUnmarkedArrivals reports whether the receiver's latest reading has counted a packet from the sender.
func (l *silentLink) hasUnmarkedArrivals() bool {
	return slices.ContainsFunc(l.receiver.epoch.Watermark().GetCounters(), func(reading *pb.CounterReading) bool {
		return !reading.GetSent() && reading.GetPeer() == l.sender.switchID && reading.GetPacketCount() > 0
	})
}

// hasCounter reports whether one of counters counts the packets of direction that arrive on l.
func (l *silentLink) hasCounter(counters []*pb.Counter, direction pb.Direction) bool {
	return slices.ContainsFunc(counters, func(counter *pb.Counter) bool {
		return !counter.GetSent() && counter.GetPeer() == l.sender.switchID && evidence.GetCounterDirection(counter.GetCounterId()) == direction
	})
}

// computeFirstProofTime returns when the counters of l can have proven the loss of a packet.
func (t *traceContext) computeFirstProofTime(l *silentLink) time.Duration {
	return l.liveTime + t.getTransitBound() + timing.counterReadInterval
}

// chooseCounterLimit returns the mark limit that keeps a third of a small sample for the time in which the counters of a
// silent link are live, and a third for after their first proof. A short sample could end before a link is seen to be silent.
func (t *traceProgress) chooseCounterLimit(direction pb.Direction) uint32 {
	third, limit := max(1, min(proof.MinSampleCount, t.plan.GetPacketCap())/3), uint32(unlimited)
	if t.computeMarkingTime(t.plan.GetPacketCap()) < timing.shortSampleTime && !t.hasDelivery(direction) && t.loss.signTime == unset &&
		!slices.ContainsFunc(t.silentLinks, func(link silentLink) bool { return link.liveTime != unset }) {
		return third
	}
	for index := range t.silentLinks {
		link := &t.silentLinks[index]
		switch receiver := link.receiver; {
		case receiver.status.GetCounterError() != "" || !link.hasCounter(receiver.counters, direction):
		case len(receiver.status.GetEndedEpochs()) > 0 && t.hasDelivery(direction) && t.now < link.since+timing.silentLinkDelay:
			// A receiver that has just armed again has yet to get a mark, and a pause would keep it from getting one.
		case link.liveTime == unset:
			return third
		case t.awaitsStandbyCounters(link):
			limit = min(limit, max(3*third, t.countAssuredMarks(direction))-third, max(1, t.plan.GetPacketCap()-1))
		case t.now < t.computeFirstProofTime(link):
			limit = min(limit, max(3*third, t.countAssuredMarks(direction))-third)
		}
	}
	return limit
}

// countAssuredMarks returns the part of the cap that an origin of direction gets however many packets the others have.
func (t *traceContext) countAssuredMarks(direction pb.Direction) uint32 {
	switch packetCap := t.plan.GetPacketCap(); {
	case len(t.plan.GetOrigins()) > 1 || direction == pb.Direction_reply:
		// Any number of origins may share it.
		return 0
	case t.plan.GetTraceReplies():
		return packetCap / 3
	default:
		return packetCap
	}
}

// hasPendingCounter reports whether a receive counter of s is not known to be live.
func (s *session) hasPendingCounter() bool {
	receiveCount := 0
	for _, counter := range s.counters {
		if !counter.GetSent() {
			receiveCount++
		}
	}
	return receiveCount > len(s.status.GetLiveCounters())
}
