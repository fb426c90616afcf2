package checker

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// isAttributable reports whether the stored records show that the record of hop with sequence is of this trace. That of a
// packet which arrived with the compact mark needs the leave of the previous hop, and its own arrive.
func (c *traceCheck) isAttributable(hop *hopTruth, epoch *epochTruth, sequence int, stored *storedRecords) bool {
	if sequence >= len(epoch.Records) || epoch.Records[sequence].HandoverNumber == 0 {
		return !hop.mayHaveCompactVisits() || c.hasUnfetchedVisit(hop, epoch.recordTimes[sequence], stored)
	}
	record := epoch.Records[sequence]
	if record.Kind == ledger.ForeignKind {
		return false
	}
	packetID := int(record.PacketID)
	if packetID >= len(c.packets) {
		return true
	}
	p := &c.packets[packetID]
	return !p.has(func(arrival *event) bool {
		if arrival.hop != hop || arrival.HopIndex != record.HopIndex || arrival.Action != ledger.Arrived || !arrival.IsCompact {
			return false
		}
		if c.isAmongSurplusArrivals(packetID, arrival) {
			return true
		}
		isArrive := record.Kind == uint8(arrival.Action.GetRecordKind())
		return !stored.hasCompactLeave(p, arrival, packetID) || (!isArrive && !stored.hasAllRecords(p, arrival, packetID))
	})
}

// hasUnfetchedVisit reports whether a packet with a stored leave had arrived at hop by recordTime with the compact mark, and hop
// never handed over the record of that arrival. The trace of a record is unknown until it is fetched, so each one is then due.
func (c *traceCheck) hasUnfetchedVisit(hop *hopTruth, recordTime ledger.Time, stored *storedRecords) bool {
	for packetID := range c.packets {
		if p := &c.packets[packetID]; p.has(func(arrival *event) bool {
			return arrival.hop == hop && arrival.Action == ledger.Arrived && arrival.IsCompact && arrival.time <= recordTime &&
				arrival.getHandoverTime(packetID) == never && stored.hasCompactLeave(p, arrival, packetID)
		}) {
			return true
		}
	}
	return false
}

// hasCompactLeave reports whether the records of the send that caused arrival are stored, and it had the compact mark.
func (s *storedRecords) hasCompactLeave(p *packetTruth, arrival *event, packetID int) bool {
	return p.has(func(sent *event) bool {
		return sent.Action == ledger.Sent && sent.IsCompact && arrival.receives(sent) && s.hasAllRecords(p, sent, packetID)
	})
}

// checkWatermarks checks that the hop had handed over each record or gap before a watermark of the evidence. That includes the
// records of other traces' packets, which the evidence omits.
func (c *traceCheck) checkWatermarks() {
	for _, stated := range c.trace.Final.GetEvidence().GetEpochs() {
		epoch, missingCount := c.getHop(stated.GetSwitchId()).findEpoch(stated.GetEpoch()), 0
		for sequence := range int(stated.GetWatermark().GetRecordCount()) {
			if epoch == nil || epoch.getHandoverTime(sequence) == never {
				missingCount++
			}
		}
		if missingCount > 0 {
			c.addFinding(UnattachedRecord, missingCount, "the evidence has a watermark of %s after %d records, of which %d were never handed over",
				stated.GetSwitchId(), stated.GetWatermark().GetRecordCount(), missingCount)
		}
	}
}

// isCompactMarkUnread reports whether e sends the compact mark to a switch that does not read it.
func (c *traceCheck) isCompactMarkUnread(e *event) bool {
	return e.Action == ledger.Sent && e.IsCompact && c.hasTracerFault(e.Peer, c.readableTime, faults.OmitCompactMarks, faults.OmitCapabilities)
}

// isAmongSurplusArrivals reports whether the evidence has left out the arrivals of the packets that equal packetID on the link of
// arrival, and they did outnumber their sends. Any of them may then be of an unmarked packet.
func (c *traceCheck) isAmongSurplusArrivals(packetID int, arrival *event) bool {
	equalIDs, evidence := c.listEqualPackets(packetID), c.trace.Final.GetEvidence()
	hasCheck := slices.ContainsFunc(evidence.GetTrails(), func(trail *pb.Trail) bool {
		return slices.ContainsFunc(equalIDs, packetset.Set(trail.GetPacketIds()).Contains) && slices.ContainsFunc(trail.GetSteps(), func(step *pb.Step) bool {
			return step.GetMarkCheck() == pb.MarkCheck_arrival_surplus && int(step.GetEpochIndex()) < len(evidence.GetEpochs()) &&
				evidence.Epochs[step.GetEpochIndex()].GetSwitchId() == arrival.Peer
		})
	})
	if len(equalIDs) < 2 || !hasCheck {
		return false
	}
	surplusCount := 0
	for _, equalID := range arrival.hop.ForeignEquals {
		if slices.Contains(equalIDs, int(equalID)) {
			surplusCount++
		}
	}
	for _, equalID := range equalIDs {
		for _, e := range c.packets[equalID].events {
			switch {
			case e.IsCompact && e.Action == ledger.Arrived && e.hop == arrival.hop && e.Peer == arrival.Peer:
				surplusCount++
			case e.IsCompact && e.Action == ledger.Sent && arrival.receives(&e):
				surplusCount--
			}
		}
	}
	return surplusCount > 0
}

// mayHaveSurplusArrivals reports whether a link of senderID duplicated packets or gave them false compact marks.
func (c *traceCheck) mayHaveSurplusArrivals(senderID string, reply bool) bool {
	return slices.ContainsFunc(c.listNetworkFaults(senderID, reply), func(fault *history.NetworkFault) bool {
		return fault.Fault.OnLink && (fault.Fault.Kind == vswitch.FaultFalseMark || fault.Fault.Kind == vswitch.FaultDuplicate)
	})
}

// mayStandForLostRetransmission reports whether p crossed the link of sent without its mark, and the link lost packets of
// its flow, one of which may equal p. No tracer can tell which of the two arrived.
func (c *traceCheck) mayStandForLostRetransmission(p *packetTruth, sent *event) bool {
	if sent.Action != ledger.Sent || p.mark == nil {
		return false
	}
	reply := p.mark.Reply
	hasRetransmissions := slices.ContainsFunc(c.listNetworkFaults(p.mark.hop.SwitchID, reply), func(fault *history.NetworkFault) bool {
		return fault.Fault.Kind == vswitch.FaultRetransmit
	})
	return hasRetransmissions && p.has(func(arrival *event) bool { return arrival.receives(sent) && arrival.MarkMissing }) &&
		c.index.ListFlowCounts(c.trace, reply).CountLostOnLink(c.getCountSpan(), sent.hop.SwitchID, sent.Peer) > 0
}

// checkEachPacket calls check for each of packetIDs, and returns the first error. Equal packets with the compact mark are
// interchangeable, so one that passes may take the place of one that fails, if it is not in packetIDs itself or has a duplicate.
func (c *traceCheck) checkEachPacket(packetIDs packetset.Set, check func(packetID int) error) error {
	var substituteIDs []int
	for packetID := range packetIDs.All() {
		err := check(packetID)
		if err == nil {
			continue
		}
		equalIDs := c.listEqualPackets(packetID)
		index := slices.IndexFunc(equalIDs, func(otherID int) bool {
			return (!packetIDs.Contains(otherID) || c.hasEquivalentDuplicate(otherID, packetID)) && !slices.Contains(substituteIDs, otherID) && check(otherID) == nil
		})
		if index < 0 {
			return err
		}
		substituteIDs = append(substituteIDs, equalIDs[index])
	}
	return nil
}

// hasEquivalentDuplicate reports whether a compact link lost otherID or its mark, or both were delivered, and the link delivered the equal packetID twice, not clearly before that
// was sent. A link that duplicates one and loses the other gives both its ends, and the tenant, the same bytes as a healthy one.
func (t *truth) hasEquivalentDuplicate(packetID, otherID int) bool {
	if packetID == otherID {
		return false
	}
	p, other := &t.packets[packetID], &t.packets[otherID]
	// If otherID was delivered, it makes no difference whose records show that.
	isDelivered := other.isEverDelivered() && p.isEverDelivered() && !p.has(func(e *event) bool { return e.Action == ledger.Dropped })
	return p.has(func(second *event) bool {
		isReplacedOnSameLink := func(sent *event) bool {
			return second.receives(sent) && (isDelivered || other.vanishesAfter(sent)) && second.time >= sent.time.Add(-armingTolerance)
		}
		return second.Action == ledger.Arrived && second.IsCompact && other.has(isReplacedOnSameLink) && p.has(func(first *event) bool {
			return first != second && first.Action == ledger.Arrived && first.isAtSameVisit(second) && first.hasSameFragment(second)
		})
	})
}

// isMatchWithDuplicates reports whether isMatch holds for packetID, or for an equal packet whose duplicate stands for it.
func (t *truth) isMatchWithDuplicates(packetID int, isMatch func(*packetTruth) bool) bool {
	return isMatch(&t.packets[packetID]) || slices.ContainsFunc(t.listEqualPackets(packetID), func(otherID int) bool {
		return t.hasEquivalentDuplicate(otherID, packetID) && isMatch(&t.packets[otherID])
	})
}

// listEqualPackets returns packetID and the packets that left a hop with the same compact mark.
func (t *truth) listEqualPackets(packetID int) []int {
	equalIDs := []int{packetID}
	for index := 0; index < len(equalIDs); index++ {
		for _, hop := range t.hops {
			for _, pair := range hop.EqualPackets {
				if side := slices.Index(pair[:], mark.PacketID(equalIDs[index])); side >= 0 && !slices.Contains(equalIDs, int(pair[1-side])) {
					equalIDs = append(equalIDs, int(pair[1-side]))
				}
			}
		}
	}
	return equalIDs
}

func (h *hopTruth) mayHaveCompactVisits() bool {
	return slices.ContainsFunc(h.Details, func(detail ledger.Detail) bool { return detail.Action == ledger.Arrived && detail.IsCompact }) ||
		slices.ContainsFunc(h.epochs, func(epoch *epochTruth) bool {
			return slices.ContainsFunc(epoch.Records, func(record ledger.Record) bool { return record.Kind == ledger.ForeignKind })
		})
}

// hasAllRecords reports whether the record of e is stored, and those of the same kind for the other copies and fragments of its visit.
func (s *storedRecords) hasAllRecords(p *packetTruth, e *event, packetID int) bool {
	if e.getHandoverTime(packetID) == never {
		return false
	}
	counts := s.counts[epochKey{e.hop.SwitchID, e.Epoch}]
	storedCount := 0
	for sequence, record := range e.hop.findEpoch(e.Epoch).Records {
		isOfVisit := int(record.PacketID) == packetID && record.HopIndex == e.HopIndex && record.Kind == uint8(e.Action.GetRecordKind())
		if isOfVisit && (sequence >= len(counts) || counts[sequence] == 0) {
			return false
		}
		if isOfVisit {
			storedCount++
		}
	}
	// The record of a fragment or a copy may lie in a gap.
	for index := range p.events {
		if other := &p.events[index]; other.isAtSameVisit(e) && other.Action == e.Action && other.Epoch == e.Epoch {
			storedCount--
		}
	}
	return storedCount >= 0
}
