// Package ownership decides which collectors are live, which traces each drives, how old those are, and which switches
// are down. It has no I/O, clock or goroutine. Safety never depends on it: two drivers of one trace only waste work.
package ownership

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/curiocloud/hoptrace/mark"
)

// PartitionCount is the number of fixed groups in which traces are assigned. With 1,024, the busiest of 16 collectors
// gets about a quarter more than the mean.
const PartitionCount = 4096

// Table has the two collectors that rank first for each partition. It is immutable.
type Table struct {
	names []string
	// drivers holds the owner and the second driver. A name is empty if there are too few collectors.
	drivers [PartitionCount][2]string
}

// NewTable ranks names by a rendezvous hash, so a collector that joins or leaves changes the owner of its own share only.
func NewTable(names []string) *Table {
	table := &Table{names: slices.Compact(slices.Sorted(slices.Values(names)))}
	var scores [PartitionCount][2]uint64
	for _, name := range table.names {
		key := append(make([]byte, 2), name...)
		for partition := range table.drivers {
			binary.BigEndian.PutUint16(key, uint16(partition))
			drivers, best, score := &table.drivers[partition], &scores[partition], xxhash.Sum64(key)
			if score >= best[0] {
				*drivers, *best = [2]string{name, drivers[0]}, [2]uint64{score, best[0]}
			} else if score >= best[1] {
				drivers[1], best[1] = name, score
			}
		}
	}
	return table
}

// GetPartition hashes tag, because a lightly loaded controller uses only the first tags of each block.
func GetPartition(tag mark.Tag) int {
	var key [8]byte
	binary.BigEndian.PutUint64(key[:], uint64(tag))
	return int(xxhash.Sum64(key[:]) % PartitionCount)
}

// GetDrivers returns the owner of the trace with tag, and the collector that also drives it when the owner cannot reach
// a switch. Either may be empty.
func (t *Table) GetDrivers(tag mark.Tag) [2]string { return t.drivers[GetPartition(tag)] }
