package inventory

import (
	"iter"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// IterateSources yields the field source of each of entries.
func IterateSources(entries *pb.InventoryEntries) iter.Seq[*string] {
	return func(yield func(*string) bool) {
		for _, entry := range entries.GetSwitches() {
			if !yield(&entry.Source) {
				return
			}
		}
		for _, entry := range entries.GetNetworks() {
			if !yield(&entry.Source) {
				return
			}
		}
		for _, entry := range entries.GetNics() {
			if !yield(&entry.Source) {
				return
			}
		}
	}
}

// SetDefaultSource gives source to each of entries that has none.
func SetDefaultSource(entries *pb.InventoryEntries, source string) {
	for stated := range IterateSources(entries) {
		if *stated == "" {
			*stated = source
		}
	}
}
