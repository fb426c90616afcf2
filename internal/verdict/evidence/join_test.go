package evidence

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	leaveTime       = 100 * time.Second
	sentFingerprint = 77
	sentPacketID    = 5
)

// visitCase is an arrive at b. The switch a has sent one packet with the compact mark at leaveTime, and all clocks agree.
type visitCase struct {
	name        string
	peer        string
	fingerprint uint32
	delay       time.Duration
	// watermark precedes the arrive's batch, and has none of its records.
	watermark      *pb.Watermark
	expectedJoined bool
}

func makeBatch(record wire.Record, event *pb.Event) *pb.RecordBatch {
	builder := wire.NewBatchBuilder(1, 1, 1, wire.Tables{
		EventCount: 1, EncodeEvent: func(uint32) *pb.Event { return event },
		FlowCount: 1, EncodeFlow: func(uint32) *pb.NetworkFlow {
			return &pb.NetworkFlow{Flow: &pb.Flow{Protocol: "icmp", SourceAddress: "10.0.0.1", DestinationAddress: "10.0.0.2"}}
		},
	})
	builder.Append(record)
	return builder.Batch
}

func (c visitCase) buildLog(t *testing.T, isLeaveFirst bool) *Log {
	log := &Log{}
	for _, switchID := range []string{"a", "b"} {
		testrequire.NoError(t, log.AddStatus(switchID, &pb.HopStatus{Epoch: 1, State: pb.ArmState_armed}, 0))
	}
	testrequire.NoError(t, log.AddBatch("b", &pb.RecordBatch{Tag: 1, Epoch: 1, Watermark: c.watermark}))
	batches := map[string]*pb.RecordBatch{
		"a": makeBatch(wire.Record{Time: leaveTime, PacketID: sentPacketID, Fingerprint: sentFingerprint},
			&pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vxlan, Peer: "b", HopIndex: 2, MarkMissing: true, HasCompactMark: true}),
		"b": makeBatch(wire.Record{Time: leaveTime + c.delay, PacketID: mark.FirstVisitNumber, Fingerprint: c.fingerprint},
			&pb.Event{Kind: pb.EventKind_arrive, Link: pb.Link_vxlan, Peer: c.peer, HopIndex: 1}),
	}
	order := []string{"b", "a", "b"}
	if isLeaveFirst {
		order = []string{"a", "b", "b"}
	}
	for _, switchID := range order {
		testrequire.NoError(t, log.AddBatch(switchID, batches[switchID]))
	}
	return log
}

func TestVisitJoinsTheLeaveWithItsKey(t *testing.T) {
	for _, testCase := range []visitCase{
		{"the packet", "a", sentFingerprint, time.Millisecond, nil, true},
		{"after a long stall", "a", sentFingerprint, 50 * time.Second, nil, true},
		{"another packet", "a", sentFingerprint + 1, time.Millisecond, nil, false},
		{"another sender", "c", sentFingerprint, time.Millisecond, nil, false},
		{"an equal packet of a later trace", "a", sentFingerprint, mark.CompactKeyLifetime, nil, false},
		{"an equal packet of an earlier trace", "a", sentFingerprint, 5*time.Second - mark.CompactKeyLifetime, nil, false},
		{"after a watermark", "a", sentFingerprint, time.Millisecond, &pb.Watermark{Time: int64(leaveTime)}, true},
		{"replayed behind a watermark", "a", sentFingerprint, time.Millisecond, &pb.Watermark{Time: int64(2 * leaveTime)}, false},
	} {
		for _, isLeaveFirst := range []bool{true, false} {
			log := testCase.buildLog(t, isLeaveFirst)
			table := log.sortByPacket()
			records := table.packets[sentPacketID]
			if isJoined := len(records) == 2; isJoined != testCase.expectedJoined || len(log.Events()) != len(records) || log.CountRecords() != 2 {
				t.Errorf("%s: the packet has %d of %d records and %d events, expected joined = %t", testCase.name, len(records), log.CountRecords(), len(log.Events()), testCase.expectedJoined)
			} else if isJoined && (log.Events()[1].GetHopIndex() != 3 || log.Events()[0].GetMarkMissing()) {
				t.Errorf("%s: events = %v, expected a leave with its mark and the hop index 3", testCase.name, log.Events())
			}
		}
	}
}

func TestSlowArrivalIsAmbiguousUntilItsSenderHasReported(t *testing.T) {
	log := visitCase{peer: "a", fingerprint: sentFingerprint, delay: time.Second}.buildLog(t, true)
	expectAttribution := func(situation string, expectedAmbiguous bool, expectedRecordCount int) {
		t.Helper()
		log.attributeVisits(int64(5 * time.Second))
		isAmbiguous, records := log.join.ambiguousIDs.Contains(sentPacketID), log.sortByPacket().packets[sentPacketID]
		if isAmbiguous != expectedAmbiguous || len(records) != expectedRecordCount {
			t.Errorf("%s: ambiguous = %t with %d records, expected %t with %d", situation, isAmbiguous, len(records), expectedAmbiguous, expectedRecordCount)
		}
	}
	expectAttribution("without a watermark", true, 1)
	testrequire.NoError(t, log.AddBatch("a", &pb.RecordBatch{Tag: 1, Epoch: 1, Watermark: &pb.Watermark{Time: int64(2 * leaveTime), RecordCount: 1}}))
	expectAttribution("with a watermark", true, 2)
	expectAttribution("in a later summary", false, 2)
}

func TestWatermarkFromBeforeAJoinedReplayIsIgnored(t *testing.T) {
	log := visitCase{peer: "a", fingerprint: sentFingerprint}.buildLog(t, true)
	for recordCount, expectedPassed := range []bool{false, true} {
		watermark := &pb.Watermark{Time: int64(2 * leaveTime), RecordCount: uint32(recordCount)}
		testrequire.NoError(t, log.AddBatch("b", &pb.RecordBatch{Tag: 1, Epoch: 1, Watermark: watermark}))
		if hasPassed := log.FindEpoch("b", 1).Watermark() != nil; hasPassed != expectedPassed {
			t.Errorf("a watermark with %d records: passed = %t, expected %t", recordCount, hasPassed, expectedPassed)
		}
	}
}

func TestClaimCoversOnlyWhatItsWatermarkHas(t *testing.T) {
	departure := &CompactDeparture{Origin: &pb.Origin{Selector: &pb.Flow{}}, SenderID: "a", StartTime: int64(leaveTime)}
	for _, testCase := range []struct {
		name     string
		status   *pb.ClaimStatus
		expected pb.MarkCheck
	}{
		{"unconfirmed", nil, pb.MarkCheck_claim_awaited},
		{"complete", &pb.ClaimStatus{}, pb.MarkCheck_marks_unchecked},
		{"complete only after the leave", &pb.ClaimStatus{CompleteSince: int64(leaveTime + 1)}, pb.MarkCheck_claim_incomplete},
		{"replayed after the watermark", &pb.ClaimStatus{RecordCount: 2}, pb.MarkCheck_claim_awaited},
	} {
		log := visitCase{peer: "c", watermark: &pb.Watermark{Time: int64(2 * leaveTime)}}.buildLog(t, true)
		status := &pb.HopStatus{Epoch: 1, State: pb.ArmState_armed, HasCompactMarks: true}
		testrequire.NoError(t, log.AddStatus("b", status, 0))
		departure.Flow = log.tuples[0]
		log.FindEpoch("b", 1).RequestClaim(departure)
		if testCase.status != nil {
			testCase.status.ClaimId, status.Claims = log.FindEpoch("b", 1).ListOpenClaims()[0].GetClaimId(), []*pb.ClaimStatus{testCase.status}
			testrequire.NoError(t, log.AddStatus("b", status, 0))
		}
		s := summarizer{log: log}
		if actual := s.checkClaim(&pb.HopEvidence{SwitchId: "b", CurrentEpoch: 1}, departure); actual != testCase.expected {
			t.Errorf("%s: mark check = %s, expected %s", testCase.name, actual, testCase.expected)
		}
	}
}

func TestEqualMarksAreMatchedInOrder(t *testing.T) {
	makeRecords := func(times ...int64) (records []timedRecord) {
		for _, estimate := range times {
			records = append(records, timedRecord{timeRange: timeRange{estimate - 1, estimate + 1}, minArrivalTime: estimate - 70})
		}
		return records
	}
	leaves := makeRecords(0, 100, 200, 300)
	for _, testCase := range []struct {
		name            string
		arrivals        []timedRecord
		expected        []int
		expectedCertain bool
	}{
		{"all arrive", makeRecords(1, 101, 201, 301), []int{0, 1, 2, 3}, true},
		{"all arrive late", makeRecords(250, 350, 450, 550), []int{0, 1, 2, 3}, true},
		{"one is lost", makeRecords(1, 201, 301), []int{0, 2, 3}, true},
		{"one is lost and the others are late", makeRecords(250, 450, 550), []int{1, 2, 3}, false},
		{"an arrival between two leaves", makeRecords(140), []int{1}, false},
		{"a duplicate", makeRecords(1, 101, 102, 201, 301), []int{0, 1, 1, 2, 3}, true},
		{"a duplicate among late arrivals", makeRecords(250, 350, 351, 450, 550), []int{0, 1, 2, 3, 3}, false},
		{"a duplicate precedes a lost packet", makeRecords(1, 101, 102, 301), []int{0, 1, 1, 3}, true},
		{"a duplicate precedes a late packet", makeRecords(1, 2, 199, 201, 301), []int{0, 0, 1, 2, 3}, false},
		{"an arrival precedes every leave", makeRecords(-100, 101), []int{noLeave, 1}, true},
		{"two arrivals are nearest to one leave", makeRecords(240, 241), []int{2, 3}, false},
	} {
		if actual, isCertain := matchInOrder(leaves, testCase.arrivals); !slices.Equal(actual, testCase.expected) || isCertain != testCase.expectedCertain {
			t.Errorf("%s: indexes = %v and certain = %t, expected %v and %t", testCase.name, actual, isCertain, testCase.expected, testCase.expectedCertain)
		}
	}
}

// A leave without an arrival counts as lost, so no arrival may be wasted on a leave that has one.
func TestEqualMarksGetAMaximumMatching(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var leaves, arrivals []timedRecord
		leaveTime, arrivedCount := int64(0), 0
		for range 1 + random.IntN(8) {
			leaveTime += random.Int64N(50)
			leaves = append(leaves, timedRecord{timeRange: timeRange{leaveTime, leaveTime + 10}, minArrivalTime: leaveTime})
			copyCount := random.IntN(3)
			for range copyCount {
				arrivalTime := leaveTime + random.Int64N(100)
				arrivals = append(arrivals, timedRecord{timeRange: timeRange{arrivalTime - 10, arrivalTime}})
			}
			arrivedCount += min(1, copyCount)
		}
		slices.SortFunc(arrivals, func(left, right timedRecord) int { return cmp.Compare(left.end, right.end) })
		indexes, _ := matchInOrder(leaves, arrivals)
		for index, arrival := range arrivals {
			if !arrival.mayFollow(leaves[indexes[index]]) {
				t.Fatalf("indexes = %v for leaves %v and arrivals %v, expected no arrival before its leave", indexes, leaves, arrivals)
			}
		}
		if matchedCount := len(slices.Compact(slices.Sorted(slices.Values(indexes)))); matchedCount < arrivedCount {
			t.Fatalf("indexes = %v for leaves %v and arrivals %v, expected at least %d distinct ones", indexes, leaves, arrivals, arrivedCount)
		}
	}
}

// The packet goes from a to b, back to a and to b again, all within the uncertainty of the clocks.
func TestHopLimitSeparatesTheTurnsOfALoop(t *testing.T) {
	for name, testCase := range map[string]struct {
		hopLimits       [3]uint32
		expectedIndexes []uint32
	}{
		"routers": {[3]uint32{64, 63, 62}, []uint32{0, 1, 1, 2, 2, 3}},
		"bridges": {[3]uint32{64, 64, 64}, []uint32{0}},
		"unknown": {[3]uint32{}, []uint32{0}},
	} {
		log, switchIDs, sequences := &Log{}, []string{"a", "b"}, map[string]uint32{}
		addRecord := func(switchID string, packetID mark.PacketID, event *pb.Event) {
			status := &pb.HopStatus{Epoch: 1, State: pb.ArmState_armed, RequestTime: int64(leaveTime), ReceiveTime: int64(leaveTime), ReplyTime: int64(leaveTime)}
			testrequire.NoError(t, log.AddStatus(switchID, status, leaveTime))
			record := wire.Record{Time: leaveTime, Sequence: sequences[switchID], PacketID: packetID, Fingerprint: sentFingerprint}
			testrequire.NoError(t, log.AddBatch(switchID, makeBatch(record, event)))
			sequences[switchID]++
		}
		packetID := mark.PacketID(sentPacketID)
		for turn, hopLimit := range testCase.hopLimits {
			senderID, receiverID := switchIDs[turn%2], switchIDs[1-turn%2]
			addRecord(senderID, packetID, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vxlan, Peer: receiverID, HopIndex: uint32(min(turn, 1)), HasCompactMark: true, HopLimit: hopLimit})
			packetID = mark.FirstVisitNumber + mark.PacketID(turn)
			addRecord(receiverID, packetID, &pb.Event{Kind: pb.EventKind_arrive, Link: pb.Link_vxlan, Peer: senderID, HopIndex: 1, HopLimit: hopLimit})
		}
		log.attributeVisits(int64(time.Second))
		var hopIndexes []uint32
		for _, held := range log.sortByPacket().packets[sentPacketID] {
			hopIndexes = append(hopIndexes, log.events[held.eventIndex].GetHopIndex())
		}
		// A leave whose arrival is left out must not count as lost.
		if isWithheld := len(log.listUnjoinedArrivals(nil)) > 0; !slices.Equal(hopIndexes, testCase.expectedIndexes) || isWithheld != (len(hopIndexes) == 1) {
			t.Errorf("%s: hop indexes = %v and withheld = %t, expected %v, and withheld only without arrivals", name, hopIndexes, isWithheld, testCase.expectedIndexes)
		}
	}
}

// Every packet of the link has a false mark, so each batch brings one more visit that joins no leave.
func BenchmarkBatchesOfFalseMarks(b *testing.B) {
	const batchCount = 10_000
	arrive := &pb.Event{Kind: pb.EventKind_arrive, Link: pb.Link_vxlan, Peer: "a", HopIndex: 1}
	for b.Loop() {
		log := &Log{}
		testrequire.NoError(b, log.AddStatus("b", &pb.HopStatus{Epoch: 1, State: pb.ArmState_armed}, 0))
		for sequence := range uint32(batchCount) {
			record := wire.Record{Time: leaveTime, Sequence: sequence, PacketID: mark.FirstVisitNumber + mark.PacketID(sequence), Fingerprint: sequence + 1}
			testrequire.NoError(b, log.AddBatch("b", makeBatch(record, arrive)))
		}
	}
}
