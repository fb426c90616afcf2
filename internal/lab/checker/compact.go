package checker

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
)

// maxJoinDelay is the longest time on a link and in a receive queue after which a fingerprint still identifies a packet.
const maxJoinDelay = mark.CompactKeyLifetime / 2

// isAttributable reports whether the stored records show that the record of hop with sequence is of this trace. That of a
// packet which arrived with the compact mark needs the leave of the previous hop, its own arrive, and the clocks of the
// epochs up to there. No collector can read the clock of an epoch that has ended, by a restart or in an outage.
func (c *traceCheck) isAttributable(hop *hopTruth, epoch *epochTruth, sequence int, stored *storedRecords) bool {
	if sequence >= len(epoch.Records) || epoch.Records[sequence].HandoverNumber == 0 {
		return !hop.mayHaveCompactVisits()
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
		isArrive := record.Kind == uint8(arrival.Action.GetRecordKind())
		hasLeave := p.has(func(sent *event) bool {
			return sent.Action == ledger.Sent && sent.IsCompact && arrival.receives(sent) && stored.hasAllRecords(sent, packetID) &&
				arrival.time.Sub(sent.time) <= maxJoinDelay
		})
		mayLackClock := len(c.listLongOutages()) > 0 || p.has(func(e *event) bool {
			return e.IsCompact && e.HopIndex <= arrival.HopIndex && e.hop.findRestart(e.time) != never
		})
		return !hasLeave || mayLackClock || (!isArrive && !stored.hasAllRecords(arrival, packetID))
	})
}

// isCompactMarkUnread reports whether e sends the compact mark to a switch that does not read it.
func (c *traceCheck) isCompactMarkUnread(e *event) bool {
	return e.Action == ledger.Sent && e.IsCompact && c.hasTracerFault(e.Peer, c.readableTime, faults.OmitCompactMarks, faults.UseProtocol1)
}

// mayStandForLostRetransmission reports whether p crossed the link of sent without its mark, and the link lost packets of
// its flow, one of which may equal p. No tracer can tell which of the two arrived.
func (c *traceCheck) mayStandForLostRetransmission(p *packetTruth, sent *event) bool {
	reply := p.mark.Reply
	hasRetransmissions := slices.ContainsFunc(c.listNetworkFaults(p.mark.hop.SwitchID, reply), func(fault *history.NetworkFault) bool {
		return fault.Fault.Kind == vswitch.FaultRetransmit
	})
	return hasRetransmissions && p.has(func(arrival *event) bool { return arrival.receives(sent) && arrival.MarkMissing }) &&
		c.index.ListFlowCounts(c.trace, reply).CountLostOnLink(c.getCountSpan(), sent.hop.SwitchID, sent.Peer) > 0
}

func (h *hopTruth) mayHaveCompactVisits() bool {
	return slices.ContainsFunc(h.Details, func(detail ledger.Detail) bool { return detail.Action == ledger.Arrived && detail.IsCompact }) ||
		slices.ContainsFunc(h.epochs, func(epoch *epochTruth) bool {
			return slices.ContainsFunc(epoch.Records, func(record ledger.Record) bool { return record.Kind == ledger.ForeignKind })
		})
}

// hasAllRecords reports whether the record of e is stored, and those of the same kind for the other copies and fragments of its visit.
func (s *storedRecords) hasAllRecords(e *event, packetID int) bool {
	if e.getHandoverTime(packetID) == never {
		return false
	}
	counts := s.counts[epochKey{e.hop.SwitchID, e.Epoch}]
	for sequence, record := range e.hop.findEpoch(e.Epoch).Records {
		isOfVisit := int(record.PacketID) == packetID && record.HopIndex == e.HopIndex && record.Kind == uint8(e.Action.GetRecordKind())
		if isOfVisit && (sequence >= len(counts) || counts[sequence] == 0) {
			return false
		}
	}
	return true
}
