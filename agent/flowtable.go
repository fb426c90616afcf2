package agent

import (
	"iter"
	"sync/atomic"
)

const (
	// slotsPerFilterWord gives a full level a filter that passes 6% of other flows. See journal/tenant-traffic.md.
	slotsPerFilterWord = 32
	// minSlotsPerEntry bounds the load of a level.
	minSlotsPerEntry = 3
	// Each new level is levelGrowth times as large as the one before, within these bounds.
	minLevelSlotCount, maxLevelSlotCount = 32, 32768
	levelGrowth                          = 16
)

// The fields of flowSlot.state, from the low bits up.
const (
	// overflowFlag is set while a search must continue in the next slot.
	overflowFlag = 1
	// The generation changes with each entry, so that a delayed packet cannot be counted for a later one.
	generationUnit = 2
	packetUnit     = 1 << 16
	generationMask = packetUnit - generationUnit
)

// flowSlot holds a packet count in the table itself, because a packet's cost is that of its cache misses when
// thousands of flows are traced. Readers load state first. The other fields belong to that generation if state still
// has it afterwards.
type flowSlot[Entry any] struct {
	// key is 0 in a free slot.
	key   atomic.Uint64
	state atomic.Uint64
	entry atomic.Pointer[Entry]
	// bypass is a bypassLimit in the table of samplers, and unused in the others.
	bypass atomic.Uint64
}

func (s *flowSlot[Entry]) getPacketCount() uint64 { return s.state.Load() / packetUnit }

// addPackets returns the new packet count, if the slot still has key.
func (s *flowSlot[Entry]) addPackets(key flowKey, count uint64) (sum uint64, hasKey bool) {
	for {
		state := s.state.Load()
		if flowKey(s.key.Load()) != key {
			return 0, false
		}
		if s.state.CompareAndSwap(state, state+count*packetUnit) {
			return state/packetUnit + count, true
		}
	}
}

// startGeneration clears the packet count. The key must be 0.
func (s *flowSlot[Entry]) startGeneration() {
	state := s.state.Load()
	s.state.Store((state+generationUnit)&generationMask | state&overflowFlag)
}

// tableLevel is a hash table with linear probing behind a Bloom filter. A packet reads one word of the filter, and then
// usually at most one cache line of slots.
type tableLevel[Entry any] struct {
	// next is the level that was created before this one. The first four fields fill one cache line.
	next atomic.Pointer[tableLevel[Entry]]
	// filter has the bits of each locator in the word for its first slot.
	filter []atomic.Uint64
	// The length of slots is a power of 2.
	slots []flowSlot[Entry]
	// inlineFilter is the filter of the smallest level.
	inlineFilter [minLevelSlotCount / slotsPerFilterWord]atomic.Uint64
	// details has an element for each slot.
	details    []slotDetails
	entryCount int
	// The padding to 128 bytes aligns a level with the cache lines.
	_ [32]byte
}

// slotDetails is the part of a slot that only writers use.
type slotDetails struct {
	// locator chose the entry's first slot and its filter bits.
	locator flowKey
	// overflowCount is the number of entries that found the slot full and lie in a later one.
	overflowCount uint32
}

// flowTable finds entries without a lock. Writers hold the agent's mutex. An entry never moves: the table grows by a
// new level, and a level ends with its last entry. Rehashing was rejected, because a marked packet would wait for it.
type flowTable[Entry any] struct {
	// newestLevel is nil while the table is empty.
	newestLevel atomic.Pointer[tableLevel[Entry]]
	entryCount  int
}

// slotReference is the position of an entry in a flowTable.
type slotReference[Entry any] struct {
	level *tableLevel[Entry]
	index int
}

func (r slotReference[Entry]) getSlot() *flowSlot[Entry] { return &r.level.slots[r.index] }

// getFirstIndex returns an even index, so that two entries with one locator usually share a cache line.
func (l *tableLevel[Entry]) getFirstIndex(locator flowKey) int {
	return int(locator) & (len(l.slots) - 2)
}

func (l *tableLevel[Entry]) getNextIndex(index int) int { return (index + 1) & (len(l.slots) - 1) }

func (l *tableLevel[Entry]) getFilterIndex(locator flowKey) int {
	return int(uint(l.getFirstIndex(locator)) / slotsPerFilterWord)
}

// mayContain takes the filterBits of locator, which are the same in each level.
func (l *tableLevel[Entry]) mayContain(locator flowKey, filterBits uint64) bool {
	return filterBits&^l.filter[l.getFilterIndex(locator)].Load() == 0
}

// listEntries yields the entries that the search for locator passes. They include all with that locator.
func (l *tableLevel[Entry]) listEntries(locator flowKey) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for index, remainingCount := l.getFirstIndex(locator), len(l.slots); remainingCount > 0; index, remainingCount = l.getNextIndex(index), remainingCount-1 {
			slot := &l.slots[index]
			if entry := slot.entry.Load(); entry != nil && !yield(entry) || slot.state.Load()&overflowFlag == 0 {
				return
			}
		}
	}
}

// listSlots yields each slot of the search for locator that has key.
func (l *tableLevel[Entry]) listSlots(locator, key flowKey) iter.Seq[*flowSlot[Entry]] {
	return func(yield func(*flowSlot[Entry]) bool) {
		for index, remainingCount := l.getFirstIndex(locator), len(l.slots); remainingCount > 0; index, remainingCount = l.getNextIndex(index), remainingCount-1 {
			slot := &l.slots[index]
			if flowKey(slot.key.Load()) == key && !yield(slot) || slot.state.Load()&overflowFlag == 0 {
				return
			}
		}
	}
}

// rebuildFilterWord reads the slots of the word at filterIndex, and those into which they have overflowed.
func (l *tableLevel[Entry]) rebuildFilterWord(filterIndex int) {
	var word uint64
	for offset := range l.slots {
		index := (filterIndex*slotsPerFilterWord + offset) & (len(l.slots) - 1)
		slot, locator := &l.slots[index], l.details[index].locator
		if slot.key.Load() != 0 && l.getFilterIndex(locator) == filterIndex {
			word |= locator.getFilterBits()
		}
		if offset+1 >= slotsPerFilterWord && slot.state.Load()&overflowFlag == 0 {
			break
		}
	}
	l.filter[filterIndex].Store(word)
}

func (t *flowTable[Entry]) isEmpty() bool { return t.newestLevel.Load() == nil }

// add inserts entry with a packet count of 0. key must not be 0.
func (t *flowTable[Entry]) add(locator, key flowKey, entry *Entry) slotReference[Entry] {
	level := t.findOrCreateLevel()
	index := level.getFirstIndex(locator)
	for ; level.slots[index].key.Load() != 0; index = level.getNextIndex(index) {
		level.details[index].overflowCount++
		level.slots[index].state.Or(overflowFlag)
	}
	slot := &level.slots[index]
	level.details[index].locator = locator
	slot.bypass.Store(0)
	slot.entry.Store(entry)
	slot.startGeneration()
	slot.key.Store(uint64(key))
	level.filter[level.getFilterIndex(locator)].Or(locator.getFilterBits())
	level.entryCount++
	t.entryCount++
	return slotReference[Entry]{level, index}
}

// findOrCreateLevel prefers the newest level, so that the smaller ones become empty.
func (t *flowTable[Entry]) findOrCreateLevel() *tableLevel[Entry] {
	slotCount := minLevelSlotCount
	for level := t.newestLevel.Load(); level != nil; level = level.next.Load() {
		if minSlotsPerEntry*(level.entryCount+1) <= len(level.slots) {
			return level
		}
		slotCount = min(max(slotCount, levelGrowth*len(level.slots)), maxLevelSlotCount)
	}
	created := &tableLevel[Entry]{slots: make([]flowSlot[Entry], slotCount), details: make([]slotDetails, slotCount)}
	if created.filter = created.inlineFilter[:]; slotCount > minLevelSlotCount {
		created.filter = make([]atomic.Uint64, slotCount/slotsPerFilterWord)
	}
	created.next.Store(t.newestLevel.Load())
	t.newestLevel.Store(created)
	return created
}

func (t *flowTable[Entry]) remove(removed slotReference[Entry]) {
	level, slot, locator := removed.level, removed.getSlot(), removed.level.details[removed.index].locator
	slot.key.Store(0)
	slot.entry.Store(nil)
	for index := level.getFirstIndex(locator); index != removed.index; index = level.getNextIndex(index) {
		if level.details[index].overflowCount--; level.details[index].overflowCount == 0 {
			level.slots[index].state.And(^uint64(overflowFlag))
		}
	}
	level.rebuildFilterWord(level.getFilterIndex(locator))
	t.entryCount--
	if level.entryCount--; level.entryCount == 0 {
		link := &t.newestLevel
		for link.Load() != level {
			link = &link.Load().next
		}
		// A reader that is in level still finds the older ones.
		link.Store(level.next.Load())
	}
}
