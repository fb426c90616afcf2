// Package packetset reads and builds the packet ID bitmaps of verdicts and evidence.
package packetset

import (
	"iter"
	"math/bits"
)

// Set is a bitmap: bit i (least significant first) of byte j stands for packet ID 8j + i.
type Set []byte

// Add returns s with packetID added. It may modify s.
func (s Set) Add(packetID int) Set {
	s = s.grow(packetID/8 + 1)
	s[packetID/8] |= 1 << (packetID % 8)
	return s
}

// Union returns s with all IDs of other added. It may modify s.
func (s Set) Union(other Set) Set {
	s = s.grow(len(other))
	for index, value := range other {
		s[index] |= value
	}
	return s
}

// Contains reports whether packetID is in s.
func (s Set) Contains(packetID int) bool {
	return packetID/8 < len(s) && s[packetID/8]&(1<<(packetID%8)) != 0
}

// Count returns the number of IDs in s.
func (s Set) Count() int {
	count := 0
	for _, value := range s {
		count += bits.OnesCount8(value)
	}
	return count
}

// First returns the lowest ID in s, or -1 if s is empty.
func (s Set) First() int {
	for packetID := range s.All() {
		return packetID
	}
	return -1
}

// All yields the IDs of s in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, value := range s {
			for ; value != 0; value &= value - 1 {
				if !yield(8*index + bits.TrailingZeros8(value)) {
					return
				}
			}
		}
	}
}

func (s Set) grow(size int) Set {
	if size <= len(s) {
		return s
	}
	return append(s, make(Set, size-len(s))...)
}
