package evidence

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestPacketsShareANumberOnlyWithTheirShape(t *testing.T) {
	for seed := range uint64(200) {
		random, table := rand.New(rand.NewPCG(seed, 0)), packetTable{}
		shapeCount := 1 + random.IntN(2*maxRecentShapeCount)
		for range 100 {
			shape := uint16(random.IntN(shapeCount))
			table.packets = append(table.packets, slices.Repeat([]record{
				{time: random.Int64(), epochIndex: shape & 1, eventIndex: shape >> 1 & 1, flowIndex: shape >> 2 & 1},
			}, 1+int(shape>>3)))
		}
		table.numberShapes()
		for packetID, shape := range table.shapes {
			own, example := table.packets[packetID], table.packets[shape]
			if len(own) != len(example) || own[0].epochIndex != example[0].epochIndex || own[0].eventIndex != example[0].eventIndex || own[0].flowIndex != example[0].flowIndex {
				t.Fatalf("seed %d: packet %d has the records %v and the number of %v", seed, packetID, own, example)
			}
		}
		numberCount := len(slices.Compact(slices.Sorted(slices.Values(table.shapes))))
		if shapeCount <= maxRecentShapeCount && numberCount > shapeCount {
			t.Errorf("seed %d: %d shapes have %d numbers, expected one each", seed, shapeCount, numberCount)
		}
	}
}

const testSwitchCount, testPacketCount = 4, 60

// drawShape returns the switch and the event of each record of a packet that may be dropped, copied, flooded or forwarded unlogged.
func drawShape(random *rand.Rand) (switchIndexes []int, events []*pb.Event) {
	add := func(switchIndex int, event *pb.Event) {
		event.HopIndex = uint32(switchIndex)
		if switchIndex == 0 || random.IntN(8) > 0 {
			switchIndexes, events = append(switchIndexes, switchIndex), append(events, event)
		}
	}
	drawPeer := func(index int) string { return fmt.Sprint("s", index+random.IntN(10)/9) }
	add(0, &pb.Event{Kind: pb.EventKind_arrive, Link: pb.Link_vm_port, Peer: "client/eth0"})
	for index := range testSwitchCount {
		switch choice := random.IntN(12); {
		case choice == 0:
			add(index, &pb.Event{Kind: pb.EventKind_error, Drop: &pb.Drop{Reason: pb.DropReason_acl_deny}})
			return switchIndexes, events
		case choice == 1 || index == testSwitchCount-1:
			add(index, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_vm_port, Peer: []string{"server/eth0", "server/eth0", "other/eth0"}[random.IntN(3)]})
		}
		if index < testSwitchCount-1 {
			add(index, &pb.Event{Kind: pb.EventKind_leave, Link: pb.Link_geneve, Peer: drawPeer(index + 1), IsFlooded: random.IntN(10) == 0})
			add(index+1, &pb.Event{Kind: pb.EventKind_arrive, Link: pb.Link_geneve, Peer: drawPeer(index)})
		}
	}
	return switchIndexes, events
}

// buildRandomLog returns a log with packets of a few shapes, and the evidence that it is to complete.
func buildRandomLog(t *testing.T, seed uint64) (*Log, *pb.Evidence) {
	random, log := rand.New(rand.NewPCG(seed, 1)), &Log{}
	tuple := flow.Tuple{Protocol: flow.TCP, Source: netip.MustParseAddr("10.0.0.1"), Destination: netip.MustParseAddr("10.0.0.2"), SourcePort: 1, DestinationPort: 2}
	evidence := &pb.Evidence{
		PacketCap: testPacketCount, TransitBound: int64(time.Second), Grants: []*pb.Grant{{Epoch: 1, PacketIds: &pb.Range{Count: testPacketCount}}},
		Origins:      []*pb.Origin{{Direction: pb.Direction_forward, SwitchId: "s0", Port: "client/eth0", Selector: tuple.Selector().Proto()}},
		Destinations: []*pb.Destination{{Direction: pb.Direction_forward, Addresses: []string{"10.0.0.2"}, Ports: []string{"server/eth0"}, SwitchIds: []string{"s3"}}},
	}
	for index := range testSwitchCount {
		if err := log.AddStatus(fmt.Sprint("s", index), &pb.HopStatus{Epoch: 1, State: pb.ArmState_armed}, time.Millisecond); err != nil {
			t.Fatal(err)
		}
	}
	flowIndex, sequence, shapeCount := log.internFlow(tuple), uint32(0), 1+random.IntN(12)
	for packetID := range testPacketCount {
		switchIndexes, events := drawShape(rand.New(rand.NewPCG(seed, uint64(2+random.IntN(shapeCount)))))
		for index, event := range events {
			epoch, eventIndex := log.epochs[switchIndexes[index]], log.internEvent(event)
			log.addRun(epoch, recordRun{epochIndex: epoch.index, firstSequence: sequence, records: []storedRecord{{
				time: int64(100*packetID+index) * int64(time.Millisecond), packetID: mark.PacketID(packetID), eventIndex: eventIndex, flowIndex: flowIndex,
				size: uint16(100 + random.IntN(10)/9), flowCount: uint32(2*packetID + 1), counterNumber: log.internCounter(epoch, eventIndex, flowIndex),
			}}})
			sequence++
		}
	}
	return log, evidence
}

func TestSummaryByShapesEqualsThatOfEveryPacket(t *testing.T) {
	for seed := range uint64(500) {
		log, actual := buildRandomLog(t, seed)
		log.Summarize(actual)
		log, expected := buildRandomLog(t, seed)
		table := log.sortByPacket()
		for packetID := range table.shapes {
			table.shapes[packetID] = packetID
		}
		log.summarizeTable(table, expected)
		if !proto.Equal(actual, expected) {
			t.Fatalf("seed %d: evidence = %v, expected %v", seed, actual, expected)
		}
	}
}

func TestRecordsAreSortedWhateverThePreviousPermutation(t *testing.T) {
	for seed := range uint64(100) {
		log, _ := buildRandomLog(t, seed)
		random, table := rand.New(rand.NewPCG(seed, 2)), log.sortByPacket()
		for packetID, expected := range table.packets {
			actual := slices.Clone(expected)
			if slices.Reverse(actual); random.IntN(4) == 0 {
				random.Shuffle(len(actual), func(left, right int) { actual[left], actual[right] = actual[right], actual[left] })
			}
			log.sortRecords(actual, table)
			if isSorted := slices.IsSortedFunc(actual, func(left, right record) int { return log.compareRecords(&left, &right) }); !isSorted || !slices.Equal(actual, expected) {
				t.Fatalf("seed %d: packet %d has the records %v, expected %v", seed, packetID, actual, expected)
			}
		}
	}
}
