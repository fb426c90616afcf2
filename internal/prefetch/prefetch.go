// Package prefetch asks the processor to load memory into its cache, so that independent cache misses overlap. A
// request never faults, and has no other effect. See journal/prefetching.md.
package prefetch

import "unsafe"

// Value requests each cache line of *pointer. pointer may be nil.
func Value[Type any](pointer *Type) {
	if pointer != nil {
		requestLines(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}

// Tail requests the cache lines of the last count elements of values, or of all if there are fewer.
func Tail[Element any](values []Element, count int) {
	if count = min(count, len(values)); count > 0 {
		requestLines(unsafe.Pointer(&values[len(values)-count]), uintptr(count)*unsafe.Sizeof(values[0]))
	}
}
