package agent

import (
	"math"
	"time"

	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Offload is what a datapath provides that matches, marks and counts by itself, as one in a kernel does. It calls the
// hooks afterwards and only for marked packets: ArriveMarked in place of ArriveFromPort, each with Packet.Time and
// Packet.FlowCounter. Grants, rates and windows stay in the agent, which offers one mark at a time to each SampleRule.
//
// The agent calls these methods with its mutex held, so they must not block or call the agent.
type Offload interface {
	// OfferMark is called only while the rule has no offer.
	OfferMark(ruleID uint64, offer Offer)
	// WithdrawOffer atomically ends the rule's offer. If a packet has taken it, its call of ArriveMarked must
	// precede the end of any later Drain.
	WithdrawOffer(ruleID uint64) (wasTaken bool)
	// CountMatches returns the number of packets that a live SampleRule has matched, or that a live CountRule has counted.
	CountMatches(ruleID uint64) uint64
	// ReadFlowCounter returns the value of the counter with that FlowCounter.ID, if it still exists.
	ReadFlowCounter(id uint64) (count uint64, found bool)
}

// RequestTracker is part of an Offload that applies Rule.RequiresRequest. Without it, the replies of each ping need a sampler
// of their own, and a packet that precedes the first request can take the mark of the first reply.
type RequestTracker interface {
	// HasUnrequestedPackets reports whether a packet other than ICMP would have matched the live rule but for Rule.RequiresRequest.
	HasUnrequestedPackets(ruleID uint64) bool
}

// CompetitorCounter is part of an Offload whose samplers can match the same packets. Without it, the lost marks of one trace pass for
// unmarked packets in another.
type CompetitorCounter interface {
	// ReadCompetition returns the most samplers of other traces that one packet of the live rule has matched, and the rule's matches
	// that those have marked, with their siblings.
	ReadCompetition(ruleID uint64) (samplerCount uint32, takenCount uint64)
}

// QueueDropCounter is part of an Offload that counts the packets which a full queue drops just before a counter of leaves. Without
// it, a hop is not named for a loss that meets no mark.
type QueueDropCounter interface {
	// ReadQueueDrops returns the low bits of that count for the counter with that FlowCounter.ID, and the kind of the queue.
	ReadQueueDrops(id uint64) (count uint32, queue pb.Queue, found bool)
}

func (a *Agent) tracksRequests() bool {
	_, isTracker := a.config.Offload.(RequestTracker)
	return isTracker
}

// FlowCounter is the datapath's flow counter for a packet at a hook. See pb.RecordBatch.FlowCounts.
type FlowCounter struct {
	// ID is never used for another counter, and is 0 if the packet has none. A datapath may evict a counter: a trace
	// that has a value of it then gets no further value for that flow.
	ID uint64
	// Count includes the packet, unless that is a probe. A counter counts no packet with a valid mark of a probe.
	Count uint64
	// QueueDropCount is the result of QueueDropCounter.ReadQueueDrops at that time.
	QueueDropCount uint32
}

// Offer lets the datapath mark one packet. From StartTime on it passes over SkipCount matching packets, but over none
// after SkipEndTime, and marks the next. The times are on Config.Clock.
type Offer struct {
	Mark        mark.Mark
	StartTime   time.Duration
	SkipCount   uint32
	SkipEndTime time.Duration
}

// offerState is a sampler's part of an Offload. The agent does not see the times of packets, so it reads their count
// once in each interval, and skips a random number of the packets that an interval has.
type offerState struct {
	isOffered bool
	offered   Offer
	// drawCount is the number of packets among which offered was drawn.
	drawCount uint64
	// arrivedCount counts the marks for which ArriveMarked has been called.
	arrivedCount uint32
	// siblingCount is the sum of their Packet.SiblingCount. takenCount is that of CompetitorCounter.
	siblingCount, takenCount uint64
	// matchedCount, and markableCount of those, were read at pollTime. hasTraffic is set if markableCount had grown since
	// the reading before.
	hasTraffic                  bool
	pollTime                    time.Duration
	matchedCount, markableCount uint64
	// intervalCounts are the markable packets of the latest two intervals that had any.
	intervalCounts [2]uint64
}

// predictPacketCount returns the number of packets among which the next mark is drawn. It is a count that an interval
// really had, and so a multiple of the size of regular bursts; with a mean their heads would be marked more often.
func (s *offerState) predictPacketCount() uint64 {
	smaller, larger := min(s.intervalCounts[0], s.intervalCounts[1]), max(s.intervalCounts[0], s.intervalCounts[1])
	if smaller == 0 || larger > 2*smaller+2 {
		return larger
	}
	return smaller
}

// ArriveMarked is called, with Config.Offload, for a packet or a fragment that has taken the offer of assigned.
func (a *Agent) ArriveMarked(assigned mark.Mark, packet *Packet) Visit {
	a.lockForHook()
	defer a.unlock()
	t := a.traces[assigned.Tag]
	if t == nil {
		return newVisit(nil, assigned)
	}
	s, found := t.findSampler(assigned.PacketID)
	if !found {
		return newVisit(nil, assigned)
	}
	visit := newVisit(t, assigned)
	a.appendRecord(visit, s.makeArriveEvent(), a.countVisit(visit, countingPoint{kind: pb.EventKind_arrive, port: s.port}, packet), packet)
	if packet.FragmentOffset == 0 {
		s.offer.arrivedCount++
		s.offer.siblingCount += uint64(packet.SiblingCount)
	}
	if s.offer.isOffered && s.offer.offered.Mark.PacketID == assigned.PacketID {
		now := a.now()
		a.countOfferedMark(s, min(max(packet.Time, s.offer.offered.StartTime), now))
		a.offerInTurn(s, now)
	}
	a.noteMarkedConnection(s, packet)
	return visit
}

func (a *Agent) countOfferedMark(s *sampler, markTime time.Duration) {
	s.offer.isOffered = false
	a.countMark(s, markTime)
}

// withdrawOffer makes markedCount of s exact. It must precede any change that an outstanding offer could violate.
func (a *Agent) withdrawOffer(s *sampler) {
	if !s.offer.isOffered {
		return
	}
	if s.offer.isOffered = false; a.config.Offload.WithdrawOffer(s.installation.rule.ID) {
		a.countOfferedMark(s, a.now())
	}
}

// EndOffers withdraws all offers for good. A datapath with Config.Offload calls it before Close, and again once it has
// reported the marks that were taken. The next agent can then report an epoch as complete if each of its marks has a record.
func (a *Agent) EndOffers() {
	a.lock()
	defer a.unlock()
	a.areOffersEnded = true
	a.visitTraces(func(t *trace) {
		hasUnrecordedMark := false
		for _, s := range t.samplers {
			a.withdrawOffer(s)
			hasUnrecordedMark = hasUnrecordedMark || (!s.probe && s.offer.arrivedCount != s.markedCount)
		}
		if t.log.records.mayLagMarks && !hasUnrecordedMark {
			t.log.records.mayLagMarks = false
			t.log.records.commit()
		}
	})
}

// updateOffer offers the next mark of s if that is possible, and returns when it should be called again.
func (a *Agent) updateOffer(s *sampler, now time.Duration) time.Duration {
	state, pollInterval := &s.offer, max(s.interval, packetTimeResolution)
	if elapsed := now - state.pollTime; elapsed >= pollInterval {
		a.updateMatchHistory(s)
		matchedCount := s.history.current.matched
		markableCount := matchedCount - s.history.unmarkableCount
		if matchedCount > state.matchedCount {
			a.stalls.notePacket(state.pollTime)
		}
		if state.hasTraffic = markableCount > state.markableCount; state.hasTraffic {
			intervalCount := uint64((elapsed + s.interval/2) / s.interval)
			state.intervalCounts = [2]uint64{max((markableCount-state.markableCount)/intervalCount, 1), state.intervalCounts[0]}
		}
		state.pollTime, state.matchedCount, state.markableCount = now, matchedCount, markableCount
		// The flow has become much slower, and would take many intervals to pass the packets that the offer skips.
		if state.drawCount > 2*state.predictPacketCount()+2 {
			a.withdrawOffer(s)
		}
	}
	a.offerInTurn(s, now)
	if s.markedCount == s.grantedCount && !s.awaitingGrant {
		return min(state.pollTime+pollInterval, now+demandPollInterval)
	}
	return state.pollTime + pollInterval
}

// offerInTurn gives the next mark of the rate group of s to the sampler with traffic that has waited longest. A group
// has one offer at a time, because two could be taken at once.
func (a *Agent) offerInTurn(s *sampler, now time.Duration) {
	var holder, chosen *sampler
	for _, other := range s.trace.samplers {
		if other.rateGroup != s.rateGroup || other.probe || !other.canMark() {
			continue
		}
		if other.offer.isOffered {
			holder = other
		}
		if chosen == nil || other.offer.hasTraffic && (!chosen.offer.hasTraffic || other.waitStart < chosen.waitStart) {
			chosen = other
		}
	}
	if holder != nil {
		if holder.offer.hasTraffic || !chosen.offer.hasTraffic {
			return
		}
		a.withdrawOffer(holder)
	}
	if chosen != nil && !a.areOffersEnded {
		a.offerMark(chosen, now)
	}
}

func (a *Agent) offerMark(s *sampler, now time.Duration) {
	state := &s.offer
	// SkipEndTime bounds the wait after a flow has become much slower.
	offer := Offer{Mark: s.makeNextMark(), StartTime: max(s.slotTime, time.Duration(a.nextMarkTime.Load())), SkipEndTime: now + spanIntervalCount*s.interval}
	if state.drawCount = 0; s.markedCount > 0 {
		if state.drawCount = state.predictPacketCount(); state.drawCount == 0 {
			return
		}
		offer.SkipCount = uint32(s.drawRandom() % min(state.drawCount, math.MaxUint32))
	}
	a.chargeSwitchRate(now)
	state.isOffered, state.offered = true, offer
	a.config.Offload.OfferMark(s.installation.rule.ID, offer)
}
