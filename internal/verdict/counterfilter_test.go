package verdict_test

import (
	"testing"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The packets of a script have 100 bytes.
func TestFilteredCounterProvesOnlyTheLossOfPacketsThatPassItsFilter(t *testing.T) {
	for minSize, expected := range map[uint32]string{100: "dropped before_hop:b:unknown=2", 101: "inconclusive mark_unverified b unproven=2"} {
		s := newScript()
		s.filter, countOnLink(s, second/2, 20, 0).IsFiltered = &pb.PacketFilter{MinSize: minSize}, true
		s.checkInAnyOrder(t, expected)
	}
}
