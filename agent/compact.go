package agent

import (
	"hash/maphash"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A packet with the compact mark does not name its trace. The agent holds the records of its visit, and copies them into
// the traces that claim its flow or name its key, before or afterwards. The collector finds the packet ID by the fingerprint.

var ownerSeed = maphash.MakeSeed()

// computeCompactKey returns what identifies a packet with the compact mark on a link.
func computeCompactKey(packet *Packet, fingerprint uint32) uint64 {
	addresses := flow.Tuple{Network: packet.Flow.Network, Source: packet.Flow.Source, Destination: packet.Flow.Destination}
	return mixBits(uint64(locateFlow(&addresses)), uint64(packet.HopLimit)<<32|uint64(fingerprint))
}

// ReserveCompactMark reports whether packet may be sent to a tunnel with the compact mark. It must be called before each
// such send, except with Config.Offload. It refuses a probe, and a packet that equals one of another trace which had the mark
// within mark.CompactKeyLifetime, because the receiver could not tell them apart. It also refuses a fragment that equals one of
// another packet, because the fragments of the two could be combined. packet.HopLimit must be set as for LeaveToTunnel.
func (a *Agent) ReserveCompactMark(visit Visit, _ string, packet *Packet) bool {
	canCarryMark := a.config.HasCompactMarks && visit.IsMarked() && !visit.Mark().Probe && visit.Mark().HopIndex < mark.MaxHopIndex
	if !canCarryMark || packet.getSegmentCount() > 1 {
		return false
	}
	fingerprint := packet.getFingerprint()
	if fingerprint == 0 {
		return false
	}
	a.lockForHook()
	defer a.unlock()
	owner := uint64(visit.tag)
	if visit.IsCompact() {
		if s, found := a.held.findSeriesVisit(visit); s != nil {
			owner = s.records[0].computeOwner(found.fingerprints[0])
		} else if held := a.held.byID[uint64(visit.tag)]; held != nil {
			owner = held.records[0].computeOwner(held.records[0].packet.Fingerprint)
		} else {
			return false
		}
	}
	if packet.FragmentOffset != 0 || packet.FragmentLength != 0 {
		owner = mixBits(mixBits(owner, uint64(visit.tag)), uint64(visit.Mark().PacketID))
	}
	return !a.closed && a.reserveKey(computeCompactKey(packet, fingerprint), owner)
}

// computeOwner returns sentKey.owner for a packet with fingerprint that has arrived like r.
func (r *heldRecord) computeOwner(fingerprint uint32) uint64 {
	return mixBits(computeCompactKey(&r.packet, fingerprint), maphash.String(ownerSeed, r.event.peer))
}

// arriveCompact counts packet for its flow and holds its arrival. The result is unmarked if the agent cannot hold it. packet
// has no Fingerprinter.
func (a *Agent) arriveCompact(arrival event, packet *Packet) Visit {
	arrival.hopLimit = packet.HopLimit
	counted := a.countVisit(Visit{}, countingPoint{kind: pb.EventKind_arrive, peer: arrival.peer}, packet)
	a.lockForHook()
	defer a.unlock()
	if a.closed {
		return Visit{}
	}
	now := a.now()
	if s := a.findOrStartSeries(&arrival, counted, packet, now); s != nil {
		return a.addSeriesVisit(s, &arrival, counted, packet, now)
	}
	held := a.addHeldVisit(arrival.peer, packet, now)
	if held == nil {
		return Visit{}
	}
	visit := Visit{tag: mark.Tag(held.id), fields: compactField}
	if !held.isClaimed() {
		visit.fields |= unclaimedField
	}
	record := heldRecord{event: arrival, counted: counted, packet: *packet}
	a.completeRecord(&record, held.isClaimed())
	a.holdRecord(held, &record)
	return visit
}

// holdOutcome adds a leave or a discard to the held visit. The fingerprint of a leave to a tunnel is resolved.
func (a *Agent) holdOutcome(visit Visit, outcome event, counted flowCount, packet *Packet) {
	record := heldRecord{event: outcome, counted: counted, packet: *packet}
	record.packet.Fingerprinter = nil
	s, found := a.held.findSeriesVisit(visit)
	if s != nil {
		if a.completeRecord(&record, true); a.addSeriesOutcome(s, found, &record) {
			return
		}
		// The end of the series must not free what record refers to.
		record.retain()
		defer a.releaseHeldRecord(&record)
	}
	held := a.findHeldVisit(visit)
	if held == nil || len(held.records) == maxHeldRecordCount {
		a.declareUnknownCompactOutcome(held, a.startTime, a.now())
		return
	}
	if s == nil {
		a.completeRecord(&record, held.isClaimed())
	}
	a.holdRecord(held, &record)
}

// completeRecord gives record its flow counter and its request. The caller must retain those.
func (a *Agent) completeRecord(record *heldRecord, isClaimed bool) {
	// The counter must start with the visit and not with its claim. Packets that no trace claims get at most half of the counters.
	mayCreateCounter := isClaimed || a.flowCounters.entryCount < a.config.MaxFlowCounterCount/2
	isCountable := a.config.HooksAllPackets && record.counted.point.kind != pb.EventKind_event_kind_unspecified
	if (!isCountable || !a.ensureFlowCounter(&record.counted, &record.packet, mayCreateCounter)) && a.config.Offload == nil {
		record.counted = flowCount{}
	}
	if portName := record.event.peer; a.isFollowed(&record.event, &record.packet) {
		record.request = a.describeRequest(a.findConnection(portName, &record.packet), portName, &record.packet)
		a.watchUnclaimedDelivery(portName, record)
	}
}

// holdRecord adds record to held, and to the traces that have claimed it.
func (a *Agent) holdRecord(held *heldVisit, record *heldRecord) {
	record.retain()
	held.records = append(held.records, *record)
	lastIndex := len(held.records) - 1
	for index := range held.claimants {
		a.logHeldRecord(held, &held.claimants[index], lastIndex, false)
	}
	if record.packet.Time == 0 {
		held.records[lastIndex].packet.Time = a.now()
	}
}

// isFollowed reports whether the agent watches for the replies to packet, a marked one with the event logged.
func (a *Agent) isFollowed(logged *event, packet *Packet) bool {
	return a.config.ReportsDeliveriesFirst && logged.isDelivery() && packet.FragmentOffset == 0
}

// declareUnknownCompactOutcome is DeclareUnknownOutcome for held, which is nil if the visit is no longer held.
func (a *Agent) declareUnknownCompactOutcome(held *heldVisit, firstTime, lastTime time.Duration) {
	if held == nil {
		// Any trace with a claim may have the arrive. A hook must not wait for all of them, and the gap need only precede
		// their next watermarks.
		a.held.lostOutcomeTime = a.now()
		return
	}
	held.unknownOutcome = &unknownOutcome{firstTime, lastTime}
	for _, claimant := range held.claimants {
		a.appendGap(claimant.claim.trace, firstTime, lastTime, gapKind{lacksOnlyOutcomes: true, isUnobserved: true})
	}
}

// declareLostOutcomes adds a gap to t if the outcome of a visit that it may have claimed was lost since its last such gap.
func (a *Agent) declareLostOutcomes(t *trace) {
	if lostTime := a.held.lostOutcomeTime; len(t.claims.list) > 0 && lostTime > t.claims.checkTime {
		a.appendGap(t, t.claims.checkTime, lostTime, gapKind{lacksOnlyOutcomes: true})
		t.claims.checkTime = lostTime
	}
}
