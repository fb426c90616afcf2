package agent

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/curiocloud/hoptrace/flow"
)

// With many rings, a packet would wait for four cache misses on the way to its entry. The hooks therefore append to one queue,
// and a timer moves its entries into the rings in batches, whose misses overlap. A packet that finds the queue full goes to its
// ring directly, so a burst of one flow costs no other its entries. See journal/compact-visit-cost.md.

const (
	// A switch gets a ringQueue once it has minQueuedRingCount rings, if that takes at most one in ringQueueBudgetDivisor of their budget.
	minQueuedRingCount, ringQueueBudgetDivisor = 16, 16
	ringQueueLength, ringBatchLength           = 4096, 32
	ringQueueBytes                             = int(unsafe.Sizeof(ringQueue{}))
)

// ringQueue is a circular buffer. The hooks write it without a lock, and its reader holds the agent's mutex.
type ringQueue struct {
	// The entries from readCount up to writeCount are taken.
	writeCount, readCount atomic.Uint64
	// interval is the time between two turns of the timer, at the latest of which writeCount was timerCount.
	interval   time.Duration
	timerCount uint64
	timer      Timer
	entries    [ringQueueLength]queuedEntry
}

// queuedEntry is an entry for the rings with scopeKey. There may be none.
type queuedEntry struct {
	FingerprintEntry
	scopeKey flowKey
	linkKey  uint32
	state    atomic.Uint32
}

// The values of queuedEntry.state. An entry stays moved while a hook is still writing an earlier one.
const (
	entryUnwritten = iota
	entryWritten
	entryMoved
)

// findQueueKey returns the key under which a packet with tuple is queued, or 0 if no ring covers it. It reads only the filters,
// which also pass a few other flows. mayHaveWholeNetwork is set if the packet must not be queued.
func (t *ringTable) findQueueKey(tuple *flow.Tuple) (key flowKey, mayHaveWholeNetwork bool) {
	if t.wholeNetworkCount.Load() > 0 && t.mayContain(computeScopeKey(tuple.Network, 0, 0)) {
		return 0, true
	}
	if key = computeScopeKey(tuple.Network, hashAddress(&tuple.Source), hashAddress(&tuple.Destination)); !t.mayContain(key) {
		return 0, false
	}
	return key, false
}

func (t *ringTable) mayContain(key flowKey) bool {
	filterBits := key.getFilterBits()
	for level := t.newestLevel.Load(); level != nil; level = level.next.Load() {
		if level.mayContain(key, filterBits) {
			return true
		}
	}
	return false
}

// push returns false if q is full. It takes no lock.
func (q *ringQueue) push(scopeKey flowKey, linkKey uint32, entry *FingerprintEntry) bool {
	for {
		count := q.writeCount.Load()
		if int64(count-q.readCount.Load()) >= ringQueueLength {
			return false
		}
		if q.writeCount.CompareAndSwap(count, count+1) {
			target := &q.entries[count%ringQueueLength]
			target.FingerprintEntry, target.scopeKey, target.linkKey = *entry, scopeKey, linkKey
			target.state.Store(entryWritten)
			return true
		}
	}
}

// updateRingQueue creates or removes the queue after a change of the number of rings.
func (a *Agent) updateRingQueue() {
	table := &a.rings
	switch q := table.queue.Load(); {
	case q != nil && len(table.list) == 0:
		stopTimer(&q.timer)
		table.queue.Store(nil)
		table.sizeBytes -= ringQueueBytes
		a.stats.BufferBytes -= ringQueueBytes
	case q != nil || len(table.list) < minQueuedRingCount || a.config.FingerprintRings != nil:
	case ringQueueBudgetDivisor*ringQueueBytes <= a.config.MaxBufferBytes/ringBudgetDivisor &&
		table.sizeBytes+ringQueueBytes <= a.config.MaxBufferBytes/ringBudgetDivisor && a.reserveBuffer(ringQueueBytes):
		q = &ringQueue{interval: minRefillInterval}
		table.queue.Store(q)
		table.sizeBytes += ringQueueBytes
		q.timer = a.schedule(q.interval, func() { a.serveRingQueue(q) })
	}
}

// serveRingQueue empties q, and sets its timer for when it will be about a quarter full.
func (a *Agent) serveRingQueue(q *ringQueue) {
	writeCount := q.writeCount.Load()
	if a.moveQueuedEntries(q, a.yield); a.rings.queue.Load() != q {
		return
	}
	if addedCount := writeCount - q.timerCount; addedCount > ringQueueLength/2 {
		q.interval = max(q.interval/4, minRefillInterval)
	} else if addedCount < ringQueueLength/8 {
		q.interval = min(2*q.interval, maxRefillInterval)
	}
	q.timerCount, q.timer = writeCount, a.schedule(q.interval, func() { a.serveRingQueue(q) })
}

// moveQueuedEntries moves each entry whose push has returned into its rings. It calls yield between batches.
func (a *Agent) moveQueuedEntries(q *ringQueue, yield func()) {
	for count, endCount := q.readCount.Load(), q.writeCount.Load(); count < endCount; count = max(count, q.readCount.Load()) {
		var batch [ringBatchLength]*queuedEntry
		length := 0
		for ; count < endCount && length < len(batch); count++ {
			if entry := &q.entries[count%ringQueueLength]; entry.state.Load() == entryWritten {
				batch[length] = entry
				length++
			}
		}
		a.moveBatch(batch[:length])
		readCount := q.readCount.Load()
		for readCount < endCount && q.entries[readCount%ringQueueLength].state.CompareAndSwap(entryMoved, entryUnwritten) {
			readCount++
		}
		q.readCount.Store(readCount)
		yield()
	}
}

// moveBatch takes one step for all entries at a time, each of which loads what the next one needs.
func (a *Agent) moveBatch(batch []*queuedEntry) {
	table, sum := &a.rings, 0
	for level := table.newestLevel.Load(); level != nil; level = level.next.Load() {
		for _, entry := range batch {
			if level.mayContain(entry.scopeKey, entry.scopeKey.getFilterBits()) {
				sum += int(level.slots[level.getFirstIndex(entry.scopeKey)].key.Load())
			}
		}
	}
	var rings [ringBatchLength]*fingerprintRing
	var blocks [ringBatchLength]*ringBlock
	for level := table.newestLevel.Load(); level != nil; level = level.next.Load() {
		for index, entry := range batch {
			if !level.mayContain(entry.scopeKey, entry.scopeKey.getFilterBits()) {
				continue
			}
			for slot := range level.listSlots(entry.scopeKey, entry.scopeKey) {
				if rings[index] != nil { // Two scopes share a key. The key of the link tells their entries apart.
					a.appendQueuedEntry(rings[index], entry)
				}
				rings[index] = slot.entry.Load()
			}
		}
	}
	for index, ring := range rings[:len(batch)] {
		if ring != nil {
			blocks[index] = ring.current.Load()
		}
	}
	for _, block := range blocks[:len(batch)] {
		if block != nil {
			sum += len(block.entries)
		}
	}
	for _, block := range blocks[:len(batch)] {
		if block != nil && len(block.entries) > 0 {
			sum += int(block.entries[min(int(block.takenCount.Load()), len(block.entries)-1)].segments.Load())
		}
	}
	for index, entry := range batch {
		if rings[index] != nil {
			a.appendQueuedEntry(rings[index], entry)
		}
		entry.state.Store(entryMoved)
	}
	a.prefetchSum = sum
}

func (a *Agent) appendQueuedEntry(ring *fingerprintRing, entry *queuedEntry) {
	if entry.Fingerprint != 0 {
		if ring.append(entry.linkKey, &entry.FingerprintEntry) {
			return
		}
		if a.refillRing(ring); ring.append(entry.linkKey, &entry.FingerprintEntry) {
			return
		}
	}
	ring.missed.extend(entry.Time, entry.Time)
}
