package agent

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/curiocloud/hoptrace/agent/wire"
	_ "github.com/curiocloud/hoptrace/internal/testutil/propertyseed"
	"github.com/curiocloud/hoptrace/mark"
)

func TestRecordListReadsBackAnyRange(t *testing.T) {
	generator := rapid.Custom(func(t *rapid.T) wire.Record {
		return wire.Record{
			Time: time.Duration(rapid.Int64().Draw(t, "time")), PacketID: mark.PacketID(rapid.Uint16Max(uint16(mark.MaxPacketID)).Draw(t, "packet ID")),
			FlowCount: rapid.Uint64().Draw(t, "flow count"),
			Size:      rapid.Uint16().Draw(t, "size"), EventIndex: uint32(rapid.Uint16().Draw(t, "event")), FlowIndex: uint32(rapid.Uint16().Draw(t, "flow")),
		}
	})
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOfN(generator, 100, 200).Draw(t, "records")
		list := recordList{usedSize: chunkSize}
		reserveEntry := func() {
			if list.isFull() {
				list.addChunk(epochKey{1, 1}, &chunk{})
			}
		}
		for _, record := range records {
			for table := make([]byte, rapid.SampledFrom([]int{0, 0, 0, 40, 1200}).Draw(t, "table size")); len(table) > 0; table = list.appendTable(table) {
				reserveEntry()
			}
			reserveEntry()
			list.append(record)
		}
		first := rapid.Uint32Max(list.count).Draw(t, "first")
		end := rapid.Uint32Range(first, list.count).Draw(t, "end")
		var actual []wire.Record
		copied := list.copyRange(first, end)
		for _, record := range copied.listRecords {
			actual = append(actual, record)
		}
		if !slices.Equal(actual, records[first:end]) {
			t.Fatalf("records %d to %d = %v, expected %v", first, end, actual, records[first:end])
		}
	})
}
