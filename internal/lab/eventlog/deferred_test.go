package eventlog

import (
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestRecordsOfCompactVisitsAreJoinedByFingerprint(t *testing.T) {
	t.Run("built in memory", func(t *testing.T) {
		var builder Builder
		checkCompactJoin(t, &builder, builder.Build)
	})
	t.Run("loaded from a file", func(t *testing.T) {
		directory := t.TempDir()
		checkCompactJoin(t, openTestWriter(t, directory), func() ledger.Ledger {
			loaded, err := LoadLedger(directory)
			if err != nil {
				t.Fatal(err)
			}
			return loaded
		})
	})
}

// checkCompactJoin passes arrivals and their records to recorder, and checks the result of buildLedger.
func checkCompactJoin(t *testing.T, recorder interface {
	Record(vswitch.Event)
	RecordTracer(*TracerEvent)
}, buildLedger func() ledger.Ledger) {
	const tag, epoch, loggedID, unloggedID, ownFingerprint = 1, 9, 7, 8, 70
	for _, packetID := range []mark.PacketID{loggedID, unloggedID} {
		recorder.Record(vswitch.Event{
			Kind: vswitch.EventArrived, Time: time.Duration(packetID), Switch: "b", Tag: tag, PacketID: packetID, HopIndex: 2, Peer: "a",
			Link: pb.Link_vxlan, Mark: vswitch.MarkCompact, Fingerprint: 10 * uint32(packetID), IsDeferred: true,
		})
	}
	// The rows are a packet of another trace, one of this trace, and a record of a packet that the switch never had.
	firstVisit := uint32(mark.FirstVisitNumber)
	recorder.RecordTracer(&TracerEvent{Kind: BatchSent, Time: time.Second, Switch: "b", Tag: tag, Epoch: epoch, VisitTimes: []time.Duration{1, loggedID}, Batch: &pb.RecordBatch{
		Epoch: epoch, SequenceDeltas: []uint32{0, 1, 1}, PacketIds: []uint32{firstVisit, firstVisit + 1, 3}, Fingerprints: []uint32{5, ownFingerprint, 6},
		TimeDeltas: make([]int64, 3), Sizes: make([]uint32, 3), EventIndexes: make([]uint32, 3), FlowIndexes: make([]uint32, 3),
		Events: []*pb.Event{{Kind: pb.EventKind_arrive, HopIndex: 1, Peer: "a"}},
	}})
	hop := buildLedger().Hops[0]
	if logged, unlogged := hop.Details[hop.Events[0].DetailIndex], hop.Details[hop.Events[1].DetailIndex]; logged.Epoch != epoch || unlogged.Epoch != 0 {
		t.Errorf("epochs of the arrivals = %d and %d, expected %d and 0", logged.Epoch, unlogged.Epoch, epoch)
	}
	expectedRecords := ledger.Records{{HandoverNumber: 1, Kind: ledger.ForeignKind}, {HandoverNumber: 1, PacketID: loggedID, HopIndex: 2, Kind: uint8(pb.EventKind_arrive)}}
	if joined := hop.Epochs[0]; !slices.Equal(joined.Records[:2], expectedRecords) || !slices.Equal(joined.RecordTimes, []ledger.Time{ledger.Time(time.Second), loggedID}) {
		t.Errorf("records = %+v with the times %v, expected %+v and no time for the third", joined.Records, joined.RecordTimes, expectedRecords)
	}
}
