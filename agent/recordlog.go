package agent

import (
	"cmp"
	"time"
	"unique"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// The most recent eventSearchDepth events and flowSearchDepth flows are searched for one to share.
	eventSearchDepth = 256
	flowSearchDepth  = 16
	eventBytes       = int(unsafe.Sizeof(event{}))
	flowBytes        = int(unsafe.Sizeof(flow.Tuple{}))
)

// event is a pb.Event.
type event struct {
	kind                                       pb.EventKind
	hopIndex                                   uint8
	receiveDelayExponent, hopLimit             uint8
	markMissing, isFlooded, isRouted, isUnread bool
	isOuterFragment                            bool
	isAddressed, hasCompactMark                bool
	fragmentOffset, fragmentLength             uint16
	concurrentCount, siblingCount              uint16
	link                                       pb.Link
	peer                                       string
	outerHeader                                outerHeaderHandle
	// drop is set only for an error.
	drop unique.Handle[Drop]
}

// gap is a pb.Gap. It lies before the stored record at position.
type gap struct {
	position, firstSequence, recordCount uint32
	firstTime, lastTime                  time.Duration
	gapKind
	hasReplayedRecords bool
}

// gapKind has the fields of pb.Gap that hold for a gap only if they hold for each of its records.
type gapKind struct{ lacksOnlyOutcomes, isUnobserved bool }

// recordLog holds the records of one epoch. events and flows are append-only, so they can be read without the mutex.
type recordLog struct {
	records      recordList
	events       []event
	flows        []flow.Tuple
	gaps         []gap
	nextSequence uint32
	sizeBytes    int
}

// appendRecord numbers a record and then stores it, or declares it in a gap if a limit is reached. It returns the record as a departure.
func (a *Agent) appendRecord(visit Visit, logged event, counted flowCount, packet *Packet) (stored departure, isStored bool) {
	t := visit.trace
	if t.removed.Load() || a.closed {
		return stored, false
	}
	logged.hopIndex = visit.Mark().HopIndex
	logged.fragmentOffset, logged.fragmentLength = packet.FragmentOffset, packet.FragmentLength
	log := &t.log
	eventIndex, flowIndex := log.findEvent(&logged), findRecent(log.flows, &packet.Flow, flowSearchDepth)
	isNew := eventIndex == len(log.events) || flowIndex == len(log.flows)
	a.stats.RecordCount++
	now := max(a.now(), t.minRecordTime)
	isNewDeparture, recordFingerprint := false, a.fingerprintRecord(t, &logged, packet)
	isStored = int(log.records.count) < a.config.MaxTraceRecordCount &&
		(!isNew || a.extendTables(t, logged, eventIndex, packet.Flow, flowIndex)) && a.reserveEntry(t)
	if value := a.useFlowCounter(t, counted, logged.peer, packet, isStored, flowIndex); isStored {
		log.records.append(wire.Record{
			Time: cmp.Or(packet.Time, now), PacketID: visit.Mark().PacketID, Size: packet.Size, EventIndex: uint32(eventIndex), FlowIndex: uint32(flowIndex),
			FlowCount: value, Fingerprint: recordFingerprint,
		})
		if logged.kind == pb.EventKind_arrive {
			t.outline.noteArrival(cmp.Or(packet.Time, now))
		}
		stored = departure{uint32(eventIndex), uint32(flowIndex), visit.Mark().PacketID, packet.EchoIdentifier}
		isNewDeparture = visit.fields&unconfirmedField == 0 && t.outline.addDeparture(log, stored)
	} else {
		a.stats.DiscardedRecordCount++
		log.extendGap(now, now, gapKind{})
	}
	log.nextSequence++
	// Keys come in batches, so the deliveries that they replay show no gap in the flow.
	if logged.isDelivery() && !t.claims.requiresKeys {
		a.watchDelivery(t, now, visit.Mark().Flush)
	}
	if t.outline.add(&logged, visit.Mark()) {
		a.publishStatus(t)
	}
	for _, subscription := range t.subscriptions {
		if isNewDeparture && subscription.reports(&logged) {
			subscription.queueStatus()
		}
		subscription.scheduleFlush()
	}
	return stored, isStored
}

func (e *event) isAtPort() bool { return e.link == pb.Link_vm_port || e.link == pb.Link_external_port }

func (e *event) isDelivery() bool { return e.kind == pb.EventKind_leave && e.isAtPort() }

// extendTables adds logged and tuple to the tables of t if their indexes lie beyond them, and reports whether they fit.
func (a *Agent) extendTables(t *trace, logged event, eventIndex int, tuple flow.Tuple, flowIndex int) bool {
	log, added := &t.log, &pb.RecordBatch{}
	if eventIndex == len(log.events) {
		added.Events = []*pb.Event{logged.encode()}
	}
	if flowIndex == len(log.flows) {
		added.Flows = []*pb.NetworkFlow{tuple.Proto()}
	}
	table, err := proto.Marshal(added)
	if err != nil {
		return false
	}
	for len(table) > 0 && log.records.isRecoverable() {
		if !a.reserveEntry(t) {
			return false
		}
		table = log.records.appendTable(table)
	}
	size := len(added.Events)*eventBytes + len(added.Flows)*flowBytes
	if !a.reserveBuffer(size) {
		return false
	}
	log.sizeBytes += size
	if len(added.Events) > 0 {
		log.events = append(log.events, logged)
	}
	if len(added.Flows) > 0 {
		log.flows = append(log.flows, tuple)
	}
	return true
}

// reserveEntry reports whether t has, or could be given, space for one more entry.
func (a *Agent) reserveEntry(t *trace) bool {
	if !t.log.records.isFull() {
		return true
	}
	if !a.reserveBuffer(chunkSize) {
		return false
	}
	a.addChunk(t)
	t.log.sizeBytes += chunkSize
	return true
}

// freeLog empties log. The first chunk is freed first, so a later agent cannot recover a part. A closed agent leaves
// the chunks to the next one.
func (a *Agent) freeLog(log *recordLog) {
	for index := 0; index < len(log.records.chunks)-log.records.heapChunkCount && !a.closed; index++ {
		a.chunks.put(log.records.chunks[index].chunk)
	}
	a.stats.BufferBytes -= log.sizeBytes
	*log = recordLog{}
}

// findRecent returns the index of value among the last depth values, or len(values).
func findRecent[Value event | flow.Tuple](values []Value, value *Value, depth int) int {
	for index := len(values) - 1; index >= max(0, len(values)-depth); index-- {
		if values[index] == *value {
			return index
		}
	}
	return len(values)
}

// markReplayedGaps notes that the records from firstSequence on were replayed.
func (l *recordLog) markReplayedGaps(firstSequence uint32) {
	for index := len(l.gaps) - 1; index >= 0 && l.gaps[index].firstSequence+l.gaps[index].recordCount > firstSequence; index-- {
		l.gaps[index].hasReplayedRecords = true
	}
}

func (l *recordLog) extendGap(firstTime, lastTime time.Duration, kind gapKind) {
	l.records.noteGap()
	if len(l.gaps) == 0 || l.gaps[len(l.gaps)-1].position != l.records.count {
		l.gaps = append(l.gaps, gap{position: l.records.count, firstSequence: l.nextSequence, firstTime: firstTime, lastTime: lastTime, gapKind: kind})
	}
	last := &l.gaps[len(l.gaps)-1]
	last.recordCount++
	last.gapKind = gapKind{last.lacksOnlyOutcomes && kind.lacksOnlyOutcomes, last.isUnobserved && kind.isUnobserved}
	last.firstTime, last.lastTime = min(last.firstTime, firstTime), max(last.lastTime, lastTime)
}
