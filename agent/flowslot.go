package agent

import (
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/flow"
)

// progress is a word that one compare-and-swap both validates and updates. From the low bits up, it holds:
//   - the skip count: how many more packets are counted without a look at the clock;
//   - openFlag, set while the slot counts for its entry;
//   - overflowFlag, set while a search must continue in the next slot;
//   - the generation, which changes with each entry, so that a delayed packet cannot be counted for a later one;
//   - the number of packets that have matched since the latest mark.
type progress uint64

const (
	skipCountMask  progress = maxClockStride - 1
	openFlag       progress = maxClockStride
	overflowFlag   progress = openFlag << 1
	generationUnit progress = overflowFlag << 1
	packetUnit     progress = 1 << 20
	generationMask progress = packetUnit - generationUnit
)

func (p progress) getPacketCount() uint64 { return uint64(p / packetUnit) }

// isSameEntry reports whether p and other were read while one entry was in the slot.
func (p progress) isSameEntry(other progress) bool { return (p^other)&(generationMask|openFlag) == 0 }

// flowSlot is all that an unmarked packet reads or writes of an entry. It lies in the table itself, in one cache line,
// because a packet's cost is that of its cache misses when thousands of flows are traced.
//
// Readers load progress first. The other fields belong to that generation if progress still has it afterwards.
type flowSlot struct {
	key      atomic.Uint64
	progress atomic.Uint64
	// eligibleTime is a copy of that of the entry.
	eligibleTime atomic.Int64
	entry        atomic.Pointer[flowEntry]
}

func (s *flowSlot) loadProgress() progress { return progress(s.progress.Load()) }

func (s *flowSlot) swapProgress(old, next progress) bool {
	return s.progress.CompareAndSwap(uint64(old), uint64(next))
}

// findEntry returns the entry of s if it has key and matches port and tuple.
func (s *flowSlot) findEntry(key flowKey, port PortID, tuple *flow.Tuple) *flowEntry {
	if entry := s.entry.Load(); entry != nil && entry.key == key && entry.port == port && entry.selector.Matches(tuple) {
		return entry
	}
	return nil
}

// flowEntry belongs to a sampler or to a counter.
type flowEntry struct {
	// These fields do not change while the entry is in a table. key is set by flowTable.add.
	selector flow.Selector
	port     PortID
	network  uint32
	sampler  *sampler
	counter  *counter
	key      flowKey

	// spilledCount holds the packets since the latest mark that slot does not: those of earlier slots, and probes.
	spilledCount atomic.Uint64

	// The agent's mutex guards these fields. slot is nil outside a table.
	slot *flowSlot
	// eligibleTime is when the sampler may next mark a packet, or never, or awaitingDemand.
	eligibleTime time.Duration
}

// openSlot puts e into the free slot.
func (e *flowEntry) openSlot(slot *flowSlot) {
	e.slot = slot
	slot.key.Store(uint64(e.key))
	slot.eligibleTime.Store(int64(e.eligibleTime))
	slot.entry.Store(e)
	// No packet writes the progress of a slot that is not open.
	slot.progress.Store(uint64((slot.loadProgress()+generationUnit)&(generationMask|overflowFlag) | openFlag))
}

// closeSlot ends the counting in the slot of e. The slot still points to e.
func (e *flowEntry) closeSlot() {
	e.spilledCount.Add(progress(e.slot.progress.And(uint64(generationMask | overflowFlag))).getPacketCount())
	e.slot = nil
}

func (e *flowEntry) setEligibleTime(eligibleTime time.Duration) {
	if e.eligibleTime = eligibleTime; e.slot != nil {
		e.slot.eligibleTime.Store(int64(eligibleTime))
	}
}

// countSinceMark returns the number of packets that have matched since the latest takeCountSinceMark.
func (e *flowEntry) countSinceMark() uint64 {
	if e.slot == nil {
		return e.spilledCount.Load()
	}
	return e.spilledCount.Load() + e.slot.loadProgress().getPacketCount()
}

// takeCountSinceMark returns countSinceMark, and clears it and the skip count.
func (e *flowEntry) takeCountSinceMark() uint64 {
	if e.slot == nil {
		return e.spilledCount.Swap(0)
	}
	return e.spilledCount.Swap(0) + progress(e.slot.progress.And(uint64(generationMask|overflowFlag|openFlag))).getPacketCount()
}
