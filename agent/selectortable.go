package agent

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/curiocloud/hoptrace/flow"
)

// selectorEntry is shared by all users of one scope, selector and qualifier, so that a packet's cost does not grow
// with the number of traces of its flow.
type selectorEntry[Qualifier comparable, Value any] struct {
	value Value
	// These fields do not change. scope is a port or a network.
	scope     uint32
	qualifier Qualifier
	selector  flow.Selector
	position  slotReference[selectorEntry[Qualifier, Value]]

	userCount int // Guarded by the agent's mutex.
}

// selectorTable finds the entries whose selector matches a packet, without a lock. Writers hold the agent's mutex.
type selectorTable[Qualifier comparable, Value any] struct {
	flowTable[selectorEntry[Qualifier, Value]]
	shapes atomic.Pointer[[]shape]
	// shapeCounts holds the number of entries of each of shapes.
	shapeCounts []int
}

func (t *selectorTable[Qualifier, Value]) getShapes() []shape {
	if shapes := t.shapes.Load(); shapes != nil {
		return *shapes
	}
	return nil
}

// matches reports whether e, which may be nil, is for scope and tuple.
func (e *selectorEntry[Qualifier, Value]) matches(scope uint32, tuple *flow.Tuple) bool {
	return e != nil && e.scope == scope && e.selector.Matches(tuple)
}

// findSlots yields each slot that has a key of scope and tuple, with that key.
func (t *selectorTable[Qualifier, Value]) findSlots(scope uint32, tuple *flow.Tuple) iter.Seq2[*flowSlot[selectorEntry[Qualifier, Value]], flowKey] {
	return func(yield func(*flowSlot[selectorEntry[Qualifier, Value]], flowKey) bool) {
		input, shapes := makeKeyInput(scope, tuple), t.getShapes()
		for index := range shapes {
			key := shapes[index].computeKey(input)
			filterBits := key.getFilterBits()
			for level := t.newestLevel.Load(); level != nil; level = level.next.Load() {
				if !level.mayContain(key, filterBits) {
					continue
				}
				for slot := range level.listSlots(key, key) {
					if !yield(slot, key) {
						return
					}
				}
			}
		}
	}
}

// findEntries yields each entry of scope whose selector matches tuple.
func (t *selectorTable[Qualifier, Value]) findEntries(scope uint32, tuple *flow.Tuple) iter.Seq[*selectorEntry[Qualifier, Value]] {
	return func(yield func(*selectorEntry[Qualifier, Value]) bool) {
		for slot := range t.findSlots(scope, tuple) {
			if entry := slot.entry.Load(); entry.matches(scope, tuple) && !yield(entry) {
				return
			}
		}
	}
}

// acquire returns the entry for its arguments, whose value is zero if it is new. The caller must release it.
func (t *selectorTable[Qualifier, Value]) acquire(scope uint32, selector flow.Selector, qualifier Qualifier) *selectorEntry[Qualifier, Value] {
	tuple := selector.FirstTuple()
	for entry := range t.findEntries(scope, &tuple) {
		if entry.selector == selector && entry.qualifier == qualifier {
			entry.userCount++
			return entry
		}
	}
	exact := findShape(&selector)
	t.countShape(exact, 1)
	entry := &selectorEntry[Qualifier, Value]{scope: scope, selector: selector, qualifier: qualifier, userCount: 1}
	key := exact.computeKey(makeKeyInput(scope, &tuple))
	entry.position = t.add(key, key, entry)
	return entry
}

func (t *selectorTable[Qualifier, Value]) release(entry *selectorEntry[Qualifier, Value]) {
	if entry.userCount--; entry.userCount == 0 {
		t.remove(entry.position)
		t.countShape(findShape(&entry.selector), -1)
	}
}

// countShape adds change to the number of entries of the shape exact.
func (t *selectorTable[Qualifier, Value]) countShape(exact shape, change int) {
	shapes := t.getShapes()
	if index := slices.Index(shapes, exact); index < 0 {
		t.shapeCounts = append(t.shapeCounts, change)
		t.shapes.Store(new(append(slices.Clip(shapes), exact)))
	} else if t.shapeCounts[index] += change; t.shapeCounts[index] == 0 {
		t.shapeCounts = slices.Delete(t.shapeCounts, index, index+1)
		t.shapes.Store(new(slices.Delete(slices.Clone(shapes), index, index+1)))
	}
}
