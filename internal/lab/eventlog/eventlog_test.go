package eventlog

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type packetList []vswitch.Event

func (*packetList) AddCount(vswitch.FlowPoint, uint32, uint32) {}

func (l *packetList) Record(event vswitch.Event) { *l = append(*l, event) }
func (*packetList) RecordTracer(*TracerEvent)    {}

func openTestWriter(t testing.TB, directory string) *Writer {
	t.Helper()
	writer, err := NewWriter(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := writer.Close(); err != nil {
			t.Error(err)
		}
	})
	return writer
}

func newTestEvent(index, tagCount int) vswitch.Event {
	tag := mark.Tag(1 + index%tagCount)
	return vswitch.Event{
		Kind: vswitch.EventSent, Time: time.Duration(index) * 20 * time.Microsecond, Switch: fmt.Sprintf("switch-%d", tag%100), Tag: tag,
		PacketID: mark.PacketID(index / tagCount % 300), HopIndex: 2, VisitID: 0xDEADBEEF, NextVisitID: 0xFEEDBEEF, Peer: "router-7",
		Link: pb.Link_geneve, Size: 128, Mark: vswitch.MarkIntact, Logged: true, Epoch: uint64(tag) * 0x9E3779B97F4A7C15,
		Flow: flow.Tuple{
			Protocol: flow.TCP, Source: netip.MustParseAddr("10.0.1.5"), SourcePort: 51514,
			Destination: netip.MustParseAddr("10.0.2.9"), DestinationPort: 443, Network: 77,
		},
	}
}

func TestPacketEventsAreReadableWithoutCloseAcrossGrowthAndReset(t *testing.T) {
	slowtest.Skip(t)
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	writer := openTestWriter(t, directory)
	var expected, actual packetList
	for index := range 2*maxContextCount + 100 {
		event := newTestEvent(index/2, maxContextCount+10)
		event.Time -= time.Duration(random.IntN(1e6))
		event.Flow.SourcePort, event.Size = uint16(random.Uint32()), uint16(random.Uint32())
		expected.Record(event)
		writer.Record(event)
	}
	if err := ReadDirectory(directory, &actual); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("read %d events with error %v, expected the %d written", len(actual), err, len(expected))
	}
}

func TestLedgerPartsHoldEachHopOnce(t *testing.T) {
	const tagCount = 10
	directory := t.TempDir()
	writer := openTestWriter(t, directory)
	for index := range 5 * tagCount {
		writer.Record(newTestEvent(index, tagCount))
	}
	hopCount := 0
	for part := (ledger.Part{Count: 3}); part.Index < part.Count; part.Index++ {
		loaded, err := LoadLedgerPart(part, []string{directory})
		if err != nil {
			t.Fatal(err)
		}
		for _, hop := range loaded.Hops {
			if hopCount++; !part.Contains(hop.Tag) || len(hop.Events) != 5 {
				t.Errorf("part %v has tag %d with %d events, expected a tag of that part with 5", part, hop.Tag, len(hop.Events))
			}
		}
	}
	if hopCount != tagCount {
		t.Errorf("the parts have %d hops, expected %d", hopCount, tagCount)
	}
}

// recordScript records a trace at one switch whose process is killed at 50 and replaced at 60.
func recordScript(first, second interface {
	vswitch.Ledger
	TracerRecorder
}) {
	batch := &pb.RecordBatch{
		Tag: 7, Epoch: 11, Events: []*pb.Event{{Kind: pb.EventKind_arrive, HopIndex: 1}, {Kind: pb.EventKind_error, HopIndex: 1}},
		Flows: []*pb.NetworkFlow{{}}, Gaps: []*pb.Gap{{FirstSequence: 1, RecordCount: 2}}, Watermark: &pb.Watermark{Time: 999, RecordCount: 4},
		SequenceDeltas: []uint32{0, 3}, PacketIds: []uint32{4, 5}, EventIndexes: []uint32{0, 1},
		TimeDeltas: []int64{5, 5}, Sizes: []uint32{100, 100}, FlowIndexes: []uint32{0, 0},
	}
	for _, event := range []TracerEvent{
		{Time: 1, Kind: ProcessStarted}, {Time: 1, Kind: AgentStarted},
		{Time: 2, Kind: RuleRequested, RuleID: 1, RuleKind: agent.LogRule}, {Time: 3, Kind: RuleRefused, RuleID: 1},
		{Time: 10, Kind: SubscribeReceived, Tag: 7, Collector: "c1", DriverID: 9},
		{Time: 10, Kind: RuleRequested, Tag: 7, RuleID: 2, RuleKind: agent.LogRule}, {Time: 20, Kind: RuleLive, Tag: 7, RuleID: 2},
		{Time: 21, Kind: ArmingConfirmed, Tag: 7, Epoch: 11},
		{Time: 40, Kind: BatchSent, Tag: 7, Epoch: 11, Collector: "c1", Batch: batch, WatermarkTime: 35},
		{Time: 40, Kind: WorkerStalled, Duration: 15},
		{Time: 41, Kind: CountsChanged, Counts: Counts{ReceiveDropCount: 1}},
		{Time: 42, Kind: CountsChanged, Counts: Counts{ReceiveDropCount: 3, PeakBufferBytes: 900, UnmarkedEnteredCount: 5, UnmarkedExitedCount: 4}},
		{Time: 60, Kind: ProcessStarted}, {Time: 60, Kind: AgentStarted},
		{Time: 61, Kind: RuleRequested, Tag: 7, RuleID: 2, RuleKind: agent.SampleRule}, {Time: 62, Kind: RuleLive, Tag: 7, RuleID: 2},
		{Time: 63, Kind: RuleRemoved, Tag: 7, RuleID: 2},
		{Time: 64, Kind: CountsChanged, Counts: Counts{ReceiveDropCount: 2, PeakBufferBytes: 100, AlteredCount: 1}},
	} {
		if event.Switch = "s"; event.Time < 50 {
			first.RecordTracer(&event)
		} else {
			second.RecordTracer(&event)
		}
	}
	second.Record(vswitch.Event{Kind: vswitch.EventLost, Site: vswitch.SiteReceive, Time: 70, Switch: "s", Tag: 7, PacketID: 6, Peer: "r"})
	// One period has more packets than one count of a file holds, and an earlier period follows it.
	point := vswitch.FlowPoint{FlowID: 3, Switch: "s", Kind: vswitch.EventSent, Peer: "r", IsFiltered: true}
	for range 600 {
		first.CountPacket(point, 9)
	}
	first.CountPacket(point, 7)
	second.CountPacket(point, 9)
}

func TestLedgerSpansAKilledProcess(t *testing.T) {
	expected := ledger.Ledger{
		Flows: []*ledger.FlowCounts{{
			FlowPoint:    ledger.FlowPoint{FlowID: 3, SwitchID: "s", Action: ledger.Sent, Peer: "r", IsFiltered: true},
			PeriodLength: vswitch.CountPeriod, FirstPeriod: 7, Counts: []uint32{1, 0, 601},
		}},
		Switches: []*ledger.Switch{{
			SwitchID: "s", StandingRules: []ledger.Rule{{ID: 1, IsLogRule: true, RequestTime: 2, EndTime: 3, Refused: true}},
			RestartTimes: []ledger.Time{60}, Stalls: []ledger.Stall{{Start: 25, End: 40}}, ReceiveDropCount: 5, PeakBufferBytes: 900, UnmarkedEnteredCount: 5, UnmarkedExitedCount: 4, AlteredCount: 1,
		}},
		Hops: []*ledger.Hop{{
			Tag: 7, SwitchID: "s", Collectors: []string{"c1"}, Drivers: []ledger.Driver{{ID: 9, Collector: "c1", StartTime: 10}},
			Details: []ledger.Detail{{Action: ledger.LostInbound, Peer: "r"}}, Events: ledger.Events{{Time: 70, PacketID: 6}},
			Rules: []ledger.Rule{{ID: 2, IsLogRule: true, RequestTime: 10, LiveTime: 20, EndTime: 60}, {ID: 2, RequestTime: 61, LiveTime: 62, EndTime: 63}},
			Epochs: []*ledger.Epoch{{
				Epoch: 11, ConfirmTime: 21, Handovers: []ledger.Handover{{Time: 40, WatermarkTime: 35, WatermarkRecordCount: 4, Collector: "c1", EndSequence: 4}},
				Records: ledger.Records{
					{HandoverNumber: 1, PacketID: 4, HopIndex: 1, Kind: uint8(pb.EventKind_arrive)},
					{HandoverNumber: 1, Kind: ledger.GapKind}, {HandoverNumber: 1, Kind: ledger.GapKind},
					{HandoverNumber: 1, PacketID: 5, HopIndex: 1, Kind: uint8(pb.EventKind_error)},
				},
			}},
		}},
	}
	var builder Builder
	recordScript(&builder, &builder)
	directory := t.TempDir()
	recordScript(openTestWriter(t, directory), openTestWriter(t, directory))
	loaded, err := LoadLedger(t.TempDir(), directory)
	if err != nil {
		t.Fatal(err)
	}
	for name, actual := range map[string]ledger.Ledger{"built in memory": builder.Build(), "loaded from files": loaded} {
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("ledger %s has switch %+v and hop %+v, expected %+v and %+v", name, actual.Switches[0], actual.Hops[0], expected.Switches[0], expected.Hops[0])
		}
	}
}

func TestEachPacketEventHasItsAction(t *testing.T) {
	for _, test := range []struct {
		event    vswitch.Event
		expected ledger.Detail
	}{
		{vswitch.Event{Kind: vswitch.EventMarked, FlowID: 1<<31 | 1, HookDuration: 5}, ledger.Detail{Action: ledger.Marked, Reply: true, HookDuration: 5}},
		{vswitch.Event{Kind: vswitch.EventArrived, Link: pb.Link_vm_port, FragmentOffset: 8}, ledger.Detail{Action: ledger.Marked, FragmentOffset: 8}},
		{vswitch.Event{Kind: vswitch.EventArrived, Link: pb.Link_geneve, Mark: vswitch.MarkCorrupt}, ledger.Detail{Action: ledger.Arrived, MarkMissing: true}},
		{vswitch.Event{Kind: vswitch.EventSent, Mark: vswitch.MarkIntact, LinkMark: vswitch.MarkAbsent, Epoch: 3}, ledger.Detail{Action: ledger.Sent, Epoch: 3}},
		{vswitch.Event{Kind: vswitch.EventDelivered}, ledger.Detail{Action: ledger.Delivered}},
		{vswitch.Event{Kind: vswitch.EventWithheld}, ledger.Detail{Action: ledger.Withheld}},
		{vswitch.Event{Kind: vswitch.EventLost, Site: vswitch.SiteLink}, ledger.Detail{Action: ledger.LostOutbound}},
		{vswitch.Event{Kind: vswitch.EventLost, Site: vswitch.SiteHop, RuleID: "r"}, ledger.Detail{Action: ledger.Dropped, RuleID: "r"}},
	} {
		if actual := describeEvent(&test.event); actual != test.expected {
			t.Errorf("detail of %+v = %+v, expected %+v", test.event, actual, test.expected)
		}
	}
}

func TestReadFileRejectsAnotherVersionAndATruncatedFile(t *testing.T) {
	writer := openTestWriter(t, t.TempDir())
	writer.Record(newTestEvent(0, 1))
	data, err := LoadCommitted(writer.file.Name())
	if err != nil {
		t.Fatal(err)
	}
	for _, damaged := range [][]byte{data[:len(data)-1], data[:3], slices.Concat(data[:7], []byte{data[7] + 1}, data[8:])} {
		path := t.TempDir() + "/damaged.events"
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := ReadFile(path, &packetList{}); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("error for %d damaged bytes = %v, expected one that names the file", len(damaged), err)
		}
	}
}

func FuzzDecodeEntries(f *testing.F) {
	writer := openTestWriter(f, f.TempDir())
	recordScript(writer, writer)
	f.Add(slices.Clone(writer.mapping[headerSize:writer.size]))
	f.Fuzz(func(t *testing.T, data []byte) {
		var events packetList
		if err := decodeEntries(data, &events); len(events) > len(data) || (err != nil && !strings.HasPrefix(err.Error(), "offset ")) {
			t.Errorf("%d bytes gave %d events and the error %v", len(data), len(events), err)
		}
	})
}

// BenchmarkRecord writes 300 events for each context, with 4,000 contexts in use at a time.
func BenchmarkRecord(b *testing.B) {
	const tagCount = 4000
	writer, events := openTestWriter(b, b.TempDir()), make([]vswitch.Event, tagCount)
	for index := range events {
		events[index] = newTestEvent(index, tagCount)
	}
	for index := 0; b.Loop(); index++ {
		event := events[index%tagCount]
		event.Time, event.PacketID = time.Duration(index)*20*time.Microsecond, mark.PacketID(index/tagCount%300)
		event.Tag += mark.Tag(index / tagCount / 300 * tagCount)
		writer.Record(event)
	}
	b.ReportMetric(float64(writer.size)/float64(b.N), "bytes/event")
}
