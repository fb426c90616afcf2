package evidence

import (
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A pooled table keeps the records of its previous trace in the slots of unattributed records.
func TestAddressHolderIsNotNamedInUnusedStorage(t *testing.T) {
	stale := record{eventIndex: 8}
	s := summarizer{log: &Log{}, packetTable: &packetTable{storage: []record{stale}}}
	s.packets = [][]record{s.storage[:0:1]}
	if s.nameAddressHolder(&Epoch{}, &pb.AddressPeriod{}); s.storage[0] != stale {
		t.Errorf("the unused slot has %+v, expected %+v", s.storage[0], stale)
	}
}
