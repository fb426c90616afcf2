package inventory

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
)

const nameChunkBytes = 1 << 20

// nameIndex maps names to positions without a pointer or an allocation for each, of which an inventory would have 20 million.
type nameIndex struct {
	computeHash func(name string) uint32
	// offsets has the record of a name under its hash, or after a collision under the next free key.
	offsets map[uint32]uint32
	// chunks hold whole records: a position of 4 bytes, a length of 2, and the name.
	chunks [][]byte
}

func newNameIndex() *nameIndex {
	seed := maphash.MakeSeed()
	return &nameIndex{computeHash: func(name string) uint32 { return uint32(maphash.String(seed, name)) }, offsets: map[uint32]uint32{}, chunks: [][]byte{nil}}
}

// addName returns the position at which name was first added, and whether that was by an earlier call. name has under 64 KiB.
func (n *nameIndex) addName(name string, position int) (firstPosition int, isDuplicate bool, err error) {
	const headerBytes = 6
	key := n.computeHash(name)
	for offset, found := n.offsets[key]; found; offset, found = n.offsets[key] {
		record := n.chunks[offset/nameChunkBytes][offset%nameChunkBytes:]
		if string(record[headerBytes:][:binary.LittleEndian.Uint16(record[4:])]) == name {
			return int(binary.LittleEndian.Uint32(record)), true, nil
		}
		key++
	}
	last := len(n.chunks) - 1
	if len(n.chunks[last])+headerBytes+len(name) > nameChunkBytes {
		if last++; last > math.MaxUint32/nameChunkBytes {
			return 0, false, fmt.Errorf("the names of the NICs take more than %d MiB", last*(nameChunkBytes>>20))
		}
		n.chunks = append(n.chunks, make([]byte, 0, nameChunkBytes))
	}
	n.offsets[key] = uint32(last)*nameChunkBytes + uint32(len(n.chunks[last]))
	chunk := binary.LittleEndian.AppendUint32(n.chunks[last], uint32(position))
	n.chunks[last] = append(binary.LittleEndian.AppendUint16(chunk, uint16(len(name))), name...)
	return position, false, nil
}
