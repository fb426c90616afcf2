package agent_test

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// restart returns the next agent of memory, with a subscription to testTag.
func restart(tb testing.TB, memory agent.RecordMemory) *fixture {
	f := newFixture(tb, agent.Config{ArmPerTrace: true, RecordMemory: memory, HasFingerprints: true}, &fakeDatapath{})
	f.subscribe(testTag)
	return f
}

func (f *fixture) fetchEnded(epoch uint64) {
	f.session.Handle(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: testTag, ResendEpoch: epoch}}})
	f.read()
}

// logVariedPackets makes two records a packet, with several flows and with events that are larger than a chunk.
func (f *fixture) logVariedPackets(packetCount int) {
	for packetID := range mark.PacketID(packetCount) {
		packet := testPacket
		packet.Flow.Source, packet.Flow.SourcePort = netip.AddrFrom4([4]byte{10, 0, 0, byte(packetID % 3)}), 1000+uint16(packetID%7)
		visit := f.ArriveFromTunnel("peer", pb.Link_geneve, mark.Mark{Tag: testTag, PacketID: packetID, HopIndex: 1}.Append(nil), &packet)
		text := strings.Repeat(string(rune('a'+packetID%2)), 250)
		f.Discard(visit, &agent.Drop{Reason: pb.DropReason_acl_deny, RuleID: text, RuleGroup: text, RuleText: text}, &packet)
	}
}

func TestRecordsOutliveTheirAgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := &agent.HeapMemory{}
		first := restart(t, memory)
		first.logVariedPackets(300)
		first.advance(time.Second)
		first.Close()
		restart(t, memory).Close()

		third := restart(t, memory)
		expected := &pb.EndedEpoch{Epoch: first.status.GetEpoch(), RecordCount: 600, IsComplete: true}
		if ended := third.status.GetEndedEpochs(); len(ended) != 2 || !slices.ContainsFunc(ended, func(e *pb.EndedEpoch) bool { return proto.Equal(e, expected) }) {
			t.Fatalf("ended epochs = %v, expected %v and an empty one", ended, expected)
		}
		if third.fetchEnded(expected.GetEpoch()); len(third.batches) != 1 || !proto.Equal(third.batches[0], first.batches[0]) {
			t.Errorf("%d batches with %d records, expected the first agent's batch and no watermark", len(third.batches), len(third.listRecords()))
		}
		third.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: testTag}}})
		if size := third.Stats().BufferBytes; size != 0 {
			t.Errorf("BufferBytes = %d after the release, expected 0", size)
		}
		third.Close()
		if ended := restart(t, memory).status.GetEndedEpochs(); len(ended) != 0 {
			t.Errorf("ended epochs = %v after the release, expected none", ended)
		}
	})
}

// boundedMemory fails to grow while isFull is set.
type boundedMemory struct {
	agent.HeapMemory
	isFull atomic.Bool
}

func (m *boundedMemory) Grow(size int) ([]byte, error) {
	if m.isFull.Load() {
		return nil, errors.New("no space left on device")
	}
	return m.HeapMemory.Grow(size)
}

func TestEndedEpochWithAGapIsIncomplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := &agent.HeapMemory{}
		first := restart(t, memory)
		for packetID := range mark.PacketID(1000) {
			if first.receiveMarked(packetID); packetID == 600 {
				first.DeclareLostRecords(testTag, 0, 0)
			}
		}
		first.advance(time.Second)
		first.Close()
		gaps, ended := first.batches[0].GetGaps(), restart(t, memory).status.GetEndedEpochs()
		if len(gaps) != 1 || len(ended) != 1 || ended[0].GetIsComplete() || ended[0].GetRecordCount() != gaps[0].GetFirstSequence() {
			t.Errorf("gaps = %v and ended epochs = %v, expected an incomplete epoch that ends at the gap", gaps, ended)
		}
	})
}

func TestRecordsWaitOnTheHeapUntilTheMemoryGrows(t *testing.T) {
	const packetCount = 2000
	for _, staysFull := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			memory := &boundedMemory{}
			first := restart(t, memory)
			first.advance(0)
			memory.isFull.Store(true)
			for packetID := range mark.PacketID(packetCount) {
				first.receiveMarked(packetID)
			}
			first.advance(time.Second)
			memory.isFull.Store(staysFull)
			if first.advance(time.Second); len(first.listRecords()) != packetCount {
				t.Errorf("%d records, expected %d", len(first.listRecords()), packetCount)
			}
			// The first agent is not closed, as after a kill.
			second := restart(t, copyMemory(memory.ListSegments()...))
			ended := second.status.GetEndedEpochs()[0]
			second.fetchEnded(ended.GetEpoch())
			if records := second.listRecords(); ended.GetIsComplete() == staysFull || (len(records) < packetCount) != staysFull ||
				len(records) == 0 || !slices.Equal(records, first.listRecords()[:ended.GetRecordCount()]) {
				t.Errorf("staysFull %t: the ended epoch is %v with %d records", staysFull, ended, len(records))
			}
		})
	}
}

func copyMemory(segments ...[]byte) *agent.HeapMemory {
	memory, content := &agent.HeapMemory{}, slices.Concat(segments...)
	segment, _ := memory.Grow(len(content))
	copy(segment, content)
	return memory
}

func TestFingerprintsOutliveTheirAgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := &agent.HeapMemory{}
		first := restart(t, memory)
		var expected []uint32
		for packetID := range mark.PacketID(300) {
			expected = append(expected, uint32(packetID%3)*0x7FFFFFFF)
			first.ArriveFromTunnel("peer", pb.Link_geneve, mark.Mark{Tag: testTag, PacketID: packetID, HopIndex: 1}.Append(nil), makeFingerprinted(expected[packetID]))
		}
		first.Close()
		second := restart(t, memory)
		if second.fetchEnded(first.status.GetEpoch()); !slices.Equal(second.batches[0].GetFingerprints(), expected) {
			t.Errorf("fingerprints = %x, expected %x", second.batches[0].GetFingerprints(), expected)
		}
	})
}

// An agent of each chunk format wrote its file, with logVariedPackets(20).
func TestRecordsOfEarlierChunkFormatsAreRecovered(t *testing.T) {
	for _, path := range []string{"testdata/chunk-format-1.bin", "testdata/chunk-format-2.bin"} {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			expected, actual := restart(t, &agent.HeapMemory{}), restart(t, copyMemory(content))
			expected.logVariedPackets(20)
			expected.advance(time.Second)
			ended := actual.status.GetEndedEpochs()[0]
			actual.fetchEnded(ended.GetEpoch())
			if expected.batches[0].Epoch = ended.GetEpoch(); !ended.GetIsComplete() || !proto.Equal(actual.batches[0], expected.batches[0]) {
				t.Errorf("%s: the ended epoch %v has the batch %v, expected %v", path, ended, actual.batches[0], expected.batches[0])
			}
		})
	}
}

func TestEndedEpochIsKeptUntilItIsStoredOrExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := &agent.HeapMemory{}
		first := restart(t, memory)
		first.logVariedPackets(2)
		first.Close()
		second := newFixture(t, agent.Config{ArmPerTrace: true, RecordMemory: memory}, &fakeDatapath{})
		second.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{Tag: testTag, StoredEpoch: first.status.GetEpoch(), StoredRecordCount: new(uint32(3))}}})
		if second.advance(agent.DefaultRetention + 24*time.Hour - time.Second); !second.status.GetReleaseDeclined() || second.Stats().BufferBytes == 0 {
			t.Errorf("status = %v, expected a declined release that keeps the fourth record", second.status)
		}
		if second.advance(time.Second); second.Stats().BufferBytes != 0 {
			t.Errorf("BufferBytes = %d after the retention, expected 0", second.Stats().BufferBytes)
		}
	})
}

func TestRecoveryLeavesBufferSpaceForASubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := agent.Config{ArmPerTrace: true, RecordMemory: &agent.HeapMemory{}, MaxBufferBytes: 16 << 10}
		first := newFixture(t, config, &fakeDatapath{})
		first.subscribe(testTag)
		for packetID := range mark.PacketID(5000) {
			first.receiveMarked(packetID)
		}
		first.Close()
		second := newFixture(t, config, &fakeDatapath{})
		if second.subscribe(testTag); second.status.GetState() != pb.ArmState_armed {
			t.Errorf("status = %v after a restart with a full buffer, expected armed", second.status)
		}
	})
}

// Whatever the memory holds, an agent starts and serves well-formed batches with the records that it announces.
func FuzzRecovery(f *testing.F) {
	memory := &agent.HeapMemory{}
	first := restart(f, memory)
	first.logVariedPackets(20)
	first.Close()
	f.Add(slices.Concat(memory.ListSegments()...))
	f.Fuzz(func(t *testing.T, content []byte) {
		next := restart(t, copyMemory(content))
		for _, ended := range next.status.GetEndedEpochs() {
			next.batches = nil
			next.fetchEnded(ended.GetEpoch())
			for _, batch := range next.batches {
				if err := wire.ValidateBatch(batch); err != nil {
					t.Fatal(err)
				}
			}
			if count := len(next.listRecords()); count != int(ended.GetRecordCount()) {
				t.Fatalf("%d records, expected those of %v", count, ended)
			}
		}
	})
}
