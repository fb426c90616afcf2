package evidence

import (
	"cmp"
	"slices"
	"sync"

	"github.com/curiocloud/hoptrace/mark"
)

// storedRecord takes 32 bytes. The indexes refer to the log's tables.
type storedRecord struct {
	time int64
	// flowCount has the low bits of the value of the flow counter with counterNumber, unless that is 0.
	flowCount uint32
	// fingerprint is 0 if it is unknown. It derives from the tenant's bytes, so it never leaves the log.
	fingerprint                                uint32
	packetID                                   mark.PacketID
	eventIndex, flowIndex, size, counterNumber uint16
	// outerHeaderNumber is a result of outerHeaderTable.intern.
	outerHeaderNumber uint16
	// visitNumber is 0 unless the packet arrived with the compact mark.
	visitNumber mark.PacketID
	attribution attribution
	// hopLimit is that of the logged event.
	hopLimit uint8
}

// attribution is how surely the record of a visit belongs to its packet ID. It is 0 if that is certain.
type attribution uint8

const (
	// interchangeablePacket: it may be that of an equal packet with another ID, so that its flowCount is no anchor.
	interchangeablePacket attribution = iota + 1
	// unknownPacket: summaries leave it out.
	unknownPacket
)

// recordRun is records of one epoch with consecutive sequence numbers. Records stay in the order of arrival, and are
// sorted by packet only while the log is summarized: a list for each packet took twice the memory.
type recordRun struct {
	epochIndex    uint16
	firstSequence uint32
	records       []storedRecord
}

// record is one record of the packet whose list holds it.
type record struct {
	time                                                   int64
	flowCount, fingerprint                                 uint32
	epochIndex, eventIndex, flowIndex, size, counterNumber uint16
	// loggedEventIndex is that of the event as it was logged, with its receive delay.
	loggedEventIndex  uint16
	outerHeaderNumber uint16
	// markCheck is a pb.MarkCheck. hasVanished is set on a leave with a mark that no record follows.
	markCheck   uint8
	hasVanished bool
	// hasCopies is set if a record of the packet has isCopy.
	hasCopies bool
	stepFlags
}

// stepFlags are as in pb.Step.
type stepFlags struct {
	isAtOtherPort, mayBeDestination, isCopy, isAtDestinationSwitch, isAtDestinationPort, mayReenter bool
}

// packetTable has the records of each packet, ordered by hop index and kind, and the other memory that summaries reuse.
type packetTable struct {
	// packets is indexed by packet ID, and refers to storage.
	packets [][]record
	storage []record
	counts  []int
	// permutation and unsorted belong to sortRecords.
	permutation []int
	unsorted    []record
	// shapes is indexed by packet ID. See numberShapes.
	shapes []int
	// passages and deliveries are indexed by counter number.
	passages, deliveries [][]passage
	// routes is indexed by shape, and refers to routeSteps. See findRoute.
	routes     []packetRoute
	routeSteps []routeStep
	// classes belongs to checkFingerprints.
	classes []equalMarks
	// countChanges are the parts of the balances with path scope, for the timeline.
	countChanges []countChange
	// These hold the latest results of listCopyRuns, listAnchors, collectPassages and groupPackets.
	copyPassages, anchors, vanished []passage
	packetGroups                    [][]int
}

var packetTables = sync.Pool{New: func() any { return new(packetTable) }}

// sortByPacket returns a table that the caller must put back into packetTables.
func (l *Log) sortByPacket() *packetTable {
	table := packetTables.Get().(*packetTable)
	table.counts, table.packets, table.countChanges = table.counts[:0], table.packets[:0], table.countChanges[:0]
	for _, run := range l.runs {
		for index := range run.records {
			for len(table.counts) <= int(run.records[index].packetID) {
				table.counts = append(table.counts, 0)
			}
			table.counts[run.records[index].packetID]++
		}
	}
	table.storage = slices.Grow(table.storage[:0], l.recordCount)[:l.recordCount]
	storage := table.storage
	for _, count := range table.counts {
		table.packets, storage = append(table.packets, storage[:0:count]), storage[count:]
	}
	// With the runs in this order, the records of most packets need no sorting.
	slices.SortStableFunc(l.runs, func(left, right recordRun) int {
		return cmp.Compare(l.traits[left.records[0].eventIndex].rank, l.traits[right.records[0].eventIndex].rank)
	})
	for _, run := range l.runs {
		for _, stored := range run.records {
			if stored.attribution == unknownPacket {
				continue
			}
			if stored.attribution == interchangeablePacket {
				stored.counterNumber = 0
			}
			eventIndex := l.traits[stored.eventIndex].promptIndex
			table.packets[stored.packetID] = append(table.packets[stored.packetID], record{
				time: stored.time, epochIndex: run.epochIndex, eventIndex: eventIndex, flowIndex: stored.flowIndex, size: stored.size,
				loggedEventIndex: stored.eventIndex, flowCount: stored.flowCount, fingerprint: stored.fingerprint, counterNumber: stored.counterNumber,
				outerHeaderNumber: stored.outerHeaderNumber,
			})
		}
	}
	for _, records := range table.packets {
		for index := 1; index < len(records); index++ {
			if l.traits[records[index-1].eventIndex].rank >= l.traits[records[index].eventIndex].rank {
				l.sortRecords(records, table)
				break
			}
		}
	}
	table.numberShapes()
	return table
}

// sortRecords sorts the records of one packet. Replies pass the hops in the reverse order of the runs, so it first tries
// the permutation that sorted the previous packet.
func (l *Log) sortRecords(records []record, table *packetTable) {
	fits := len(table.permutation) == len(records)
	for index := 1; index < len(records) && fits; index++ {
		fits = l.traits[records[table.permutation[index-1]].eventIndex].rank < l.traits[records[table.permutation[index]].eventIndex].rank
	}
	if !fits {
		table.permutation = table.permutation[:0]
		for index := range records {
			table.permutation = append(table.permutation, index)
		}
		slices.SortFunc(table.permutation, func(left, right int) int { return l.compareRecords(&records[left], &records[right]) })
	}
	table.unsorted = append(table.unsorted[:0], records...)
	for index, unsortedIndex := range table.permutation {
		records[index] = table.unsorted[unsortedIndex]
	}
}

func (l *Log) compareRecords(left, right *record) int {
	if order := cmp.Compare(l.traits[left.eventIndex].rank, l.traits[right.eventIndex].rank); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(left.epochIndex, right.epochIndex), cmp.Compare(left.eventIndex, right.eventIndex), cmp.Compare(left.time, right.time))
}

// CountRecords returns the records that the log keeps in memory.
func (l *Log) CountRecords() int { return l.recordCount + l.join.unjoinedCount }

// freeSummaryState frees what only summaries read. A trace that waits for a dead switch is attached for minutes.
func (l *Log) freeSummaryState() {
	l.queries, l.deficitEnds, l.listingStarts, l.counters.deliveryReadings, l.initialClaims = nil, nil, nil, nil, nil
	for index := range l.counters.list {
		l.counters.list[index].readings, l.counters.list[index].discards = nil, nil
	}
	for _, epoch := range l.epochs {
		epoch.queries.byID, epoch.queries.open, epoch.requestedReadings, epoch.hopSnapshots = nil, nil, nil, nil
	}
}

// DiscardRecords frees the records, all of which must be stored. Their sequence numbers stay, so that a repeated
// record is still recognized. The log must not be summarized afterwards.
func (l *Log) DiscardRecords() { l.runs, l.recordCount = nil, 0 }
