package eventlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A switch cannot say whether a deferred event gets a record. This file finds that out from the records that were handed
// over. The record of a compact visit has a visit number in place of a packet ID, and is joined to the ledger's packet
// by the fingerprint, the sender and the time of its arrival.

// unknownGapTime dates a gap that stands for no known event. It precedes every packet.
const unknownGapTime ledger.Time = 1

// joinTolerances are the times between the record of an arrival and its event, in the order in which they are tried. The second
// allows for a thread that was held up. Trying it last keeps an equal packet of another trace from taking the event.
var joinTolerances = [...]time.Duration{100 * time.Microsecond, time.Second}

// deferredHop is what the join needs beyond a ledger.Hop.
type deferredHop struct {
	// arrivals has the marked packets that arrived with a compact mark, by fingerprint.
	arrivals     map[uint32][]compactArrival
	visitRecords map[recordPosition]visitRecord
}

type compactArrival struct {
	packetVisit
	peer string
	time time.Duration
}

// visitRecord is what a ledger.Record lacks of the record of a compact visit.
type visitRecord struct {
	fingerprint uint32
	peer        string
	time        time.Duration
}

type hopFingerprint struct {
	hop         *ledger.Hop
	fingerprint uint32
}

type packetVisit struct {
	packetID mark.PacketID
	hopIndex uint8
}

type recordPosition struct {
	epoch    uint64
	sequence uint32
}

type recordKey struct {
	packetVisit
	kind pb.EventKind
}

func (b *Builder) ensureDeferredHop(hop *ledger.Hop) *deferredHop {
	if b.deferredHops == nil {
		b.deferredHops = map[*ledger.Hop]*deferredHop{}
	}
	if b.deferredHops[hop] == nil {
		b.deferredHops[hop] = &deferredHop{arrivals: map[uint32][]compactArrival{}, visitRecords: map[recordPosition]visitRecord{}}
	}
	return b.deferredHops[hop]
}

func (d *deferredHop) addEvent(event *vswitch.Event) {
	if event.Kind == vswitch.EventArrived && event.Mark == vswitch.MarkCompact {
		d.arrivals[event.Fingerprint] = append(d.arrivals[event.Fingerprint], compactArrival{packetVisit{event.PacketID, event.HopIndex}, event.Peer, event.Time})
	}
}

// addCompactLeave notes in hop if the packet of sent equals an earlier one.
func (b *Builder) addCompactLeave(hop *ledger.Hop, sent *vswitch.Event) {
	if b.firstSenders == nil {
		b.firstSenders = map[hopFingerprint]mark.PacketID{}
	}
	key := hopFingerprint{hop, sent.Fingerprint}
	if firstID, found := b.firstSenders[key]; !found {
		b.firstSenders[key] = sent.PacketID
	} else if firstID != sent.PacketID {
		hop.EqualPackets = append(hop.EqualPackets, [2]mark.PacketID{firstID, sent.PacketID})
	}
}

func (b *Builder) addCompactRecords(hop *ledger.Hop, sent *TracerEvent) {
	visitTimes := sent.VisitTimes
	for record := range wire.Records(sent.Batch) {
		if record.PacketID.IsVisitNumber() && len(visitTimes) > 0 {
			peer := sent.Batch.GetEvents()[record.EventIndex].GetPeer()
			b.ensureDeferredHop(hop).visitRecords[recordPosition{sent.Batch.GetEpoch(), record.Sequence}] = visitRecord{record.Fingerprint, peer, visitTimes[0]}
			visitTimes = visitTimes[1:]
		}
	}
}

// matchArrivals returns the arrival of each arrive record of a compact visit in epoch that has one, by sequence number.
func (d *deferredHop) matchArrivals(epoch *ledger.Epoch) map[int]*compactArrival {
	matched, taken := map[int]*compactArrival{}, map[*compactArrival]bool{}
	for _, tolerance := range joinTolerances {
		for sequence, record := range epoch.Records {
			if matched[sequence] != nil || !record.PacketID.IsVisitNumber() || pb.EventKind(record.Kind) != pb.EventKind_arrive {
				continue
			}
			arrive := d.visitRecords[recordPosition{epoch.Epoch, uint32(sequence)}]
			arrivals, minDistance := d.arrivals[arrive.fingerprint], tolerance
			for index := range arrivals {
				if distance := (arrivals[index].time - arrive.time).Abs(); distance < minDistance && arrivals[index].peer == arrive.peer && !taken[&arrivals[index]] {
					matched[sequence], minDistance = &arrivals[index], distance
				}
			}
			taken[matched[sequence]] = true
		}
	}
	return matched
}

// joinRecords returns a copy of hop in which each deferred event with a record has its epoch, each record of a compact
// visit its packet, and each epoch its RecordTimes.
func (d *deferredHop) joinRecords(hop *ledger.Hop, standingRules []ledger.Rule) *ledger.Hop {
	joined := *hop
	joined.Details, joined.Events, joined.Epochs = nil, nil, nil
	logRules := slices.Concat(standingRules, slices.DeleteFunc(slices.Clone(hop.Rules), func(rule ledger.Rule) bool { return !rule.IsLogRule }))
	eventEpochs := make([]uint64, len(hop.Events))
	for _, epoch := range hop.Epochs {
		copied := *epoch
		var arrivalTimes map[int]ledger.Time
		copied.Records, arrivalTimes = d.identifyRecords(epoch)
		copied.RecordTimes = matchEvents(hop, logRules, &copied, arrivalTimes, eventEpochs)
		joined.Epochs, joined.ForeignEquals = append(joined.Epochs, &copied), append(joined.ForeignEquals, d.listForeignEquals(epoch, copied.Records)...)
	}
	for index, event := range hop.Events {
		detail := hop.Details[event.DetailIndex]
		if detail.IsDeferred {
			detail.Epoch = eventEpochs[index]
		}
		joined.AddEvent(event.Time, event.PacketID, detail)
	}
	return &joined
}

// listForeignEquals returns the part of ledger.Hop.ForeignEquals for epoch. identified is its result of identifyRecords.
func (d *deferredHop) listForeignEquals(epoch *ledger.Epoch, identified ledger.Records) (packetIDs []mark.PacketID) {
	for sequence, record := range epoch.Records {
		if identified[sequence].Kind != ledger.ForeignKind || pb.EventKind(record.Kind) != pb.EventKind_arrive {
			continue
		}
		if arrivals := d.arrivals[d.visitRecords[recordPosition{epoch.Epoch, uint32(sequence)}].fingerprint]; len(arrivals) > 0 {
			packetIDs = append(packetIDs, arrivals[0].packetID)
		}
	}
	return packetIDs
}

// identifyRecords returns the records of epoch without visit numbers, and for each that had one the time of its arrival, by sequence number.
func (d *deferredHop) identifyRecords(epoch *ledger.Epoch) (records ledger.Records, arrivalTimes map[int]ledger.Time) {
	records, arrivalTimes = slices.Clone(epoch.Records), map[int]ledger.Time{}
	visitsByNumber, arrivals := map[mark.PacketID]compactArrival{}, d.matchArrivals(epoch)
	for sequence := range records {
		record := &records[sequence]
		if !record.PacketID.IsVisitNumber() {
			continue
		}
		if arrival := arrivals[sequence]; arrival != nil {
			visitsByNumber[record.PacketID] = *arrival
		}
		visit, isOwn := visitsByNumber[record.PacketID]
		if record.PacketID, record.HopIndex = visit.packetID, visit.hopIndex; !isOwn {
			record.Kind = ledger.ForeignKind
		}
		arrivalTimes[sequence] = ledger.Time(visit.time)
	}
	return records, arrivalTimes
}

// matchEvents returns the time of each record of epoch. It sets the element of eventEpochs for each event that has one.
func matchEvents(hop *ledger.Hop, logRules []ledger.Rule, epoch *ledger.Epoch, arrivalTimes map[int]ledger.Time, eventEpochs []uint64) []ledger.Time {
	unmatched := map[recordKey][]int{}
	for index, event := range hop.Events {
		if detail := &hop.Details[event.DetailIndex]; detail.IsDeferred || detail.Epoch == epoch.Epoch {
			key := recordKey{packetVisit{event.PacketID, detail.HopIndex}, detail.Action.GetRecordKind()}
			unmatched[key] = append(unmatched[key], index)
		}
	}
	// Of the copies and fragments of a packet, those that met a log rule and have no record in an earlier epoch take the records first.
	for _, indexes := range unmatched {
		slices.SortStableFunc(indexes, func(left, right int) int {
			return cmp.Or(cmp.Compare(min(eventEpochs[left], 1), min(eventEpochs[right], 1)),
				countLiveRules(logRules, hop.Events[right].Time)-countLiveRules(logRules, hop.Events[left].Time))
		})
	}
	recordTimes, inventedCount := listLatestRecordTimes(epoch), 0
	for sequence, record := range epoch.Records {
		key := recordKey{packetVisit{record.PacketID, record.HopIndex}, pb.EventKind(record.Kind)}
		switch indexes := unmatched[key]; {
		case record.HandoverNumber == 0 || record.Kind == ledger.ForeignKind:
		case record.Kind == ledger.GapKind:
			recordTimes[sequence] = unknownGapTime
		case len(indexes) == 0:
			inventedCount++
		default:
			// An earlier fragment or copy may have come from a sender whose packets no claim covered.
			position := max(0, slices.IndexFunc(indexes, func(index int) bool { return hop.Events[index].Time >= arrivalTimes[sequence] }))
			recordTimes[sequence], eventEpochs[indexes[position]] = hop.Events[indexes[position]].Time, epoch.Epoch
			unmatched[key] = slices.Delete(indexes, position, position+1)
		}
	}
	// The checker takes a stored record beyond the epoch's count for one that was never generated.
	return recordTimes[:len(recordTimes)-inventedCount]
}

func countLiveRules(rules []ledger.Rule, instant ledger.Time) (count int) {
	for _, rule := range rules {
		if rule.LiveTime != 0 && rule.LiveTime <= instant && (rule.EndTime == 0 || instant <= rule.EndTime) {
			count++
		}
	}
	return count
}

// listLatestRecordTimes returns, for each sequence number, the first handover which shows that it had been assigned.
func listLatestRecordTimes(epoch *ledger.Epoch) (latestTimes []ledger.Time) {
	for _, handover := range epoch.Handovers {
		for len(latestTimes) < int(max(handover.EndSequence, handover.WatermarkRecordCount)) {
			latestTimes = append(latestTimes, handover.Time)
		}
	}
	return latestTimes
}
