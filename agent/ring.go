package agent

import (
	"math"
	"sync/atomic"
	"time"
	"unsafe"
)

const (
	// A ring keeps reserveFactor times as many free entries as it has ever taken between two refills, within these bounds.
	reserveFactor                    = 8
	minReserveCount, maxReserveCount = 128, 1 << 18
	// A ring that has taken one in lowReserveDivisor of its reserve would exhaust it if the interval between refills doubled.
	lowReserveDivisor = 3
	// A block has room for reserveFactor times the latest use, so that of a slow flow is shorter than its reserve.
	minBlockLength, maxBlockLength = 16, 4096
	ringEntryBytes                 = int(unsafe.Sizeof(ringEntry{}))
)

// ringEntry is a FingerprintEntry with the key of its link. The time has two halves so that the entry is aligned to 4 bytes.
type ringEntry struct {
	// segments is SegmentCount<<16 | SegmentPayloadSize. It is written last, and is 0 until then.
	segments                                atomic.Uint32
	fingerprint, linkKey, timeLow, timeHigh uint32
	connectionKey                           uint16
	isClaimed                               bool
}

func (e *ringEntry) getTime() time.Duration {
	return time.Duration(uint64(e.timeHigh)<<32 | uint64(e.timeLow))
}

// ringBlock is a part of a ring. Each entry is written once, so a reader needs no lock.
type ringBlock struct {
	entries []ringEntry
	// takenCount counts the attempts to append, so it can exceed the length of entries.
	takenCount atomic.Int64
	next       atomic.Pointer[ringBlock]
}

func (b *ringBlock) getTakenEntries() []ringEntry {
	return b.entries[:min(b.takenCount.Load(), int64(len(b.entries)))]
}

// missedPeriod covers the times of all packets that a ring has missed. It is empty while first is after last.
type missedPeriod struct{ first, last atomic.Int64 }

func (p *missedPeriod) reset() {
	p.first.Store(math.MaxInt64)
	p.last.Store(math.MinInt64)
}

func (p *missedPeriod) extend(first, last time.Duration) {
	for known := p.last.Load(); int64(last) > known && !p.last.CompareAndSwap(known, int64(last)); {
		known = p.last.Load()
	}
	for known := p.first.Load(); int64(first) < known && !p.first.CompareAndSwap(known, int64(first)); {
		known = p.first.Load()
	}
}

// fingerprintRing has the unmarked tunnel packets of one scope, as a list of blocks. A hook takes no lock and allocates
// nothing, so a timer adds free blocks at the end, and drops the oldest when memory is short. A buffer that is overwritten in
// place was rejected: it would need its largest size from the start. With Config.FingerprintRings a ring has no blocks.
type fingerprintRing struct {
	scope FingerprintScope
	// current is the block that is being filled.
	current atomic.Pointer[ringBlock]
	missed  missedPeriod

	// The agent's mutex guards the other fields.
	position  slotReference[fingerprintRing]
	listIndex int
	userCount int
	// installation is live from the start, and has no rule ID, if the ring needs no rule.
	installation installation
	// waitingUsers are the traces that get a status when the installation has a result.
	waitingUsers   []*trace
	oldest, newest *ringBlock
	sizeBytes      int
	// reserveCount is the number of free entries that a refill aims at, and freeCount that which the latest one left.
	reserveCount, freeCount int
	refillInterval          time.Duration
	// droppedUntil is after the time of each dropped entry.
	droppedUntil time.Duration
}

// append returns false if the ring has no free entry. It takes no lock.
func (r *fingerprintRing) append(linkKey uint32, entry *FingerprintEntry) bool {
	for {
		block := r.current.Load()
		if index := block.takenCount.Add(1) - 1; index < int64(len(block.entries)) {
			target := &block.entries[index]
			target.fingerprint, target.linkKey, target.timeLow, target.timeHigh = entry.Fingerprint, linkKey, uint32(entry.Time), uint32(entry.Time>>32)
			target.connectionKey, target.isClaimed = entry.ConnectionKey, entry.IsClaimed
			target.segments.Store(uint32(entry.SegmentCount)<<16 | uint32(entry.SegmentPayloadSize))
			return true
		}
		next := block.next.Load()
		if next == nil {
			return false
		}
		r.current.CompareAndSwap(block, next)
	}
}

// appendToRing is append, which may wait for a refill if the hooks do not delay packets.
func (a *Agent) appendToRing(ring *fingerprintRing, linkKey uint32, entry *FingerprintEntry) bool {
	if ring.append(linkKey, entry) {
		return true
	}
	if !a.config.DefersHooks {
		return false
	}
	a.lockForHook()
	defer a.unlock()
	if ring.userCount > 0 {
		a.refillRing(ring)
	}
	return ring.append(linkKey, entry)
}

// countFreeEntries is negative by the number of packets that found the ring full.
func (r *fingerprintRing) countFreeEntries() (count int) {
	for block := r.current.Load(); block != nil; block = block.next.Load() {
		count += len(block.entries) - int(block.takenCount.Load())
	}
	return count
}

// refillRing restores the reserve of ring as far as the budget allows, and reports whether much of it had been taken.
func (a *Agent) refillRing(ring *fingerprintRing) (wasLow bool) {
	freeCount := ring.countFreeEntries()
	takenCount := ring.freeCount - freeCount
	if freeCount < 0 {
		// Those packets must not count again at the next refill.
		ring.newest.takenCount.Store(int64(len(ring.newest.entries)))
		freeCount = 0
	}
	wasLow = takenCount*lowReserveDivisor > ring.freeCount
	ring.reserveCount = min(max(ring.reserveCount, reserveFactor*takenCount), maxReserveCount)

	// A quarter of the budget stays free for new rings. Beyond that, each ring shrinks to an equal share.
	table, budget := &a.rings, a.config.MaxBufferBytes/ringBudgetDivisor
	sharedBudget := budget / 4 * 3
	share := sharedBudget / len(table.list)
	for table.sizeBytes > sharedBudget && ring.sizeBytes > share && ring.oldest != ring.current.Load() {
		a.dropOldestBlock(ring)
	}
	allowedBytes := max(share, ring.sizeBytes+sharedBudget-table.sizeBytes)
	targetCount := min(ring.reserveCount, allowedBytes/4/ringEntryBytes)
	for freeCount < targetCount {
		length := min(max(targetCount-freeCount, reserveFactor*takenCount, minBlockLength), targetCount, maxBlockLength)
		size := length * ringEntryBytes
		if table.sizeBytes+size > budget || !a.reserveBuffer(size) {
			break
		}
		added := &ringBlock{entries: make([]ringEntry, length)}
		ring.newest.next.Store(added)
		ring.newest, ring.sizeBytes, table.sizeBytes, freeCount = added, ring.sizeBytes+size, table.sizeBytes+size, freeCount+length
	}
	ring.freeCount = freeCount
	return wasLow
}

func (a *Agent) dropOldestBlock(ring *fingerprintRing) {
	entries := ring.oldest.entries
	for index := range entries {
		if entry := &entries[index]; entry.segments.Load() != 0 {
			ring.droppedUntil = max(ring.droppedUntil, entry.getTime()+1)
		} else { // A hook is still writing it.
			ring.droppedUntil = max(ring.droppedUntil, a.now()+1)
		}
	}
	ring.oldest = ring.oldest.next.Load()
	a.freeRingBytes(ring, len(entries)*ringEntryBytes)
}

func (a *Agent) freeRingBytes(ring *fingerprintRing, size int) {
	ring.sizeBytes -= size
	a.rings.sizeBytes -= size
	a.stats.BufferBytes -= size
}

// visitEntries calls visit for each entry from the block first on that is dated from start to end.
func visitEntries(first *ringBlock, start, end time.Duration, visit func(linkKey uint32, entry FingerprintEntry)) {
	for block := first; block != nil; block = block.next.Load() {
		entries := block.getTakenEntries()
		for index := range entries {
			entry := &entries[index]
			if segments := entry.segments.Load(); segments != 0 && start <= entry.getTime() && entry.getTime() <= end {
				visit(entry.linkKey, FingerprintEntry{entry.getTime(), entry.fingerprint, uint16(segments >> 16), uint16(segments), entry.connectionKey, entry.isClaimed})
			}
		}
	}
}
