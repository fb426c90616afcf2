package agent

import (
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/flow"
)

// slotsPerFilterWord gives 5,000 entries a filter of 4 KiB, which stays in the cache between system calls and passes
// 6% of other flows. See journal/tenant-traffic.md.
const slotsPerFilterWord = 32

// flowView is what readers see: a hash table with linear probing behind a Bloom filter. For each shape, a packet
// reads one word of the filter, and then usually at most one slot. A writer changes single slots, or replaces the view.
type flowView struct {
	shapes []shape
	// filter has the bits of each key in the word for its first slot.
	filter []atomic.Uint64
	// The length of slots is a power of 2.
	slots []flowSlot
	// overflowCounts holds, for each slot, the number of entries that found it full and lie in a later one. Only
	// writers use it; readers see overflowFlag.
	overflowCounts []uint32
}

// flowTable finds the entries that match a packet, without a lock. Writers hold the agent's mutex.
type flowTable struct {
	// view is nil while the table is empty.
	view atomic.Pointer[flowView]
	// shapeCounts holds the number of entries of each of view.shapes.
	shapeCounts []int
	entryCount  int
}

func (v *flowView) getIndex(position flowKey) uint64 {
	return uint64(position) & uint64(len(v.slots)-1)
}

func (v *flowView) getFilterIndex(key flowKey) uint64 { return v.getIndex(key) / slotsPerFilterWord }

func (v *flowView) mayContain(key flowKey) bool {
	return key.getFilterBits()&^v.filter[v.getFilterIndex(key)].Load() == 0
}

// listSlots yields each slot that has key, with a progress that was loaded before that key.
func (v *flowView) listSlots(key flowKey) iter.Seq2[*flowSlot, progress] {
	return func(yield func(*flowSlot, progress) bool) {
		for position := key; ; {
			slot := &v.slots[v.getIndex(position)]
			current := slot.loadProgress()
			if flowKey(slot.key.Load()) == key && !yield(slot, current) {
				return
			}
			if position++; current&overflowFlag == 0 || position-key == flowKey(len(v.slots)) {
				return
			}
		}
	}
}

// findEntries yields each entry of port whose selector matches tuple.
func (v *flowView) findEntries(port PortID, tuple *flow.Tuple) iter.Seq[*flowEntry] {
	return func(yield func(*flowEntry) bool) {
		input := makeKeyInput(port, tuple)
		for index := range v.shapes {
			key := v.shapes[index].computeKey(input)
			if !v.mayContain(key) {
				continue
			}
			for slot := range v.listSlots(key) {
				if entry := slot.findEntry(key, port, tuple); entry != nil && !yield(entry) {
					return
				}
			}
		}
	}
}

func (v *flowView) insertEntry(entry *flowEntry) {
	index := v.getIndex(entry.key)
	for ; v.slots[index].entry.Load() != nil; index = v.getIndex(flowKey(index + 1)) {
		v.overflowCounts[index]++
		v.slots[index].progress.Or(uint64(overflowFlag))
	}
	entry.openSlot(&v.slots[index])
	v.filter[v.getFilterIndex(entry.key)].Or(entry.key.getFilterBits())
}

func (v *flowView) deleteEntry(entry *flowEntry) {
	slot := entry.slot
	entry.closeSlot()
	slot.entry.Store(nil)
	slot.key.Store(0)
	for index := v.getIndex(entry.key); &v.slots[index] != slot; index = v.getIndex(flowKey(index + 1)) {
		if v.overflowCounts[index]--; v.overflowCounts[index] == 0 {
			v.slots[index].progress.And(^uint64(overflowFlag))
		}
	}
	v.rebuildFilterWord(v.getFilterIndex(entry.key))
}

// rebuildFilterWord reads the slots of the word at filterIndex, and those into which they have overflowed.
func (v *flowView) rebuildFilterWord(filterIndex uint64) {
	var word uint64
	for offset := range uint64(len(v.slots)) {
		slot := &v.slots[v.getIndex(flowKey(filterIndex*slotsPerFilterWord+offset))]
		if key := flowKey(slot.key.Load()); slot.entry.Load() != nil && v.getFilterIndex(key) == filterIndex {
			word |= key.getFilterBits()
		}
		if offset+1 >= slotsPerFilterWord && slot.loadProgress()&overflowFlag == 0 {
			break
		}
	}
	v.filter[filterIndex].Store(word)
}

// resize moves the entries into slotCount new slots. The old ones are closed and keep their entries, so that a packet
// that still reads them can add itself to spilledCount.
func (v *flowView) resize(slotCount int) {
	oldSlots := v.slots
	v.slots, v.overflowCounts = make([]flowSlot, slotCount), make([]uint32, slotCount)
	v.filter = make([]atomic.Uint64, max(1, slotCount/slotsPerFilterWord))
	for index := range oldSlots {
		if entry := oldSlots[index].entry.Load(); entry != nil {
			entry.closeSlot()
			v.insertEntry(entry)
		}
	}
}

// add inserts entry, which must never have been in a table.
func (t *flowTable) add(entry *flowEntry) {
	exact, tuple := findShape(&entry.selector), entry.selector.FirstTuple()
	entry.key = exact.computeKey(makeKeyInput(entry.port, &tuple))
	t.countEntries(exact, 1)
	t.view.Load().insertEntry(entry)
}

// remove deletes entry, which must be in the table.
func (t *flowTable) remove(entry *flowEntry) {
	t.view.Load().deleteEntry(entry)
	t.countEntries(findShape(&entry.selector), -1)
}

// countEntries adds change to the number of entries of the shape exact, and replaces the view if it no longer fits.
// Between a sixteenth and a third of its slots are in use.
func (t *flowTable) countEntries(exact shape, change int) {
	if t.entryCount += change; t.entryCount == 0 {
		t.shapeCounts = nil
		t.view.Store(nil)
		return
	}
	var view flowView
	if current := t.view.Load(); current != nil {
		view = *current
	}
	oldShapeCount := len(view.shapes)
	if index := slices.Index(view.shapes, exact); index < 0 {
		view.shapes, t.shapeCounts = append(slices.Clip(view.shapes), exact), append(t.shapeCounts, change)
	} else if t.shapeCounts[index] += change; t.shapeCounts[index] == 0 {
		view.shapes, t.shapeCounts = slices.Delete(slices.Clone(view.shapes), index, index+1), slices.Delete(t.shapeCounts, index, index+1)
	}
	if 3*t.entryCount > len(view.slots) || 16*t.entryCount < len(view.slots) {
		view.resize(1 << bits.Len(uint(3*t.entryCount)))
	} else if len(view.shapes) == oldShapeCount {
		return
	}
	t.view.Store(new(view))
}
