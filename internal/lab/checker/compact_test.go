package checker

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestOnlyRecordsOfSurplusArrivalsMayBeUnstored(t *testing.T) {
	// The packets 8 and 9 are equal, as are 0 and 1, and the records of 9 at b are not stored. The evidence has arrival_surplus
	// for checkedID at the hop with epochIndex.
	omitRecords := func(checkedID int, epochIndex uint32, foreignEquals ...mark.PacketID) func(*fixture) {
		return func(f *fixture) {
			f.sendCompactMarks("a", "b")
			f.NetworkFaults = []*history.NetworkFault{{SwitchID: "a", Fault: vswitch.Fault{Kind: vswitch.FaultFalseMark, OnLink: true, Flows: []packet.FlowID{1}}}}
			f.hops["a"].EqualPackets, f.hops["b"].ForeignEquals = [][2]mark.PacketID{{0, 1}, {8, 9}}, foreignEquals
			evidence := f.trace.Final.GetEvidence()
			evidence.Epochs[1].Sequences[0].Count -= 2
			evidence.Trails = []*pb.Trail{{PacketIds: makeIDs(checkedID, 1), Steps: []*pb.Step{{EpochIndex: epochIndex, MarkCheck: pb.MarkCheck_arrival_surplus}}}}
		}
	}
	const unstoredCause = "are not stored"
	runGateCases(t, UnattachedRecord, []gateCase{
		{"a surplus of the packet", delivered, omitRecords(9, 0, 8), ""},
		{"a surplus of an equal packet", delivered, omitRecords(8, 0, 8), ""},
		{"no surplus in the ledger", delivered, omitRecords(9, 0), unstoredCause},
		{"a surplus of other packets in the ledger", delivered, omitRecords(9, 0, 0), unstoredCause},
		{"a surplus of other packets in the evidence", delivered, omitRecords(0, 0, 8), unstoredCause},
		{"a surplus on another link in the evidence", delivered, omitRecords(9, 1, 8), unstoredCause},
	})
}
