package eventlog

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/internal/testutil/slowtest"
	"github.com/curiocloud/hoptrace/mark"
)

type countKey struct {
	point  vswitch.FlowPoint
	period uint32
}

// countingList keeps the events and the sums of the counts.
type countingList struct {
	packetList
	counts map[countKey]uint32
}

func (l *countingList) AddCount(point vswitch.FlowPoint, period, packetCount uint32) {
	l.counts[countKey{point, period}] += packetCount
}

func TestRecentEntriesSurviveEvictionAndReset(t *testing.T) {
	slowtest.Skip(t)
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	writer := openTestWriter(t, directory)
	expected, actual := countingList{counts: map[countKey]uint32{}}, countingList{counts: map[countKey]uint32{}}
	kinds := [...]vswitch.EventKind{vswitch.EventArrived, vswitch.EventSent, vswitch.EventLost}
	for index := range 3 * maxContextCount {
		// Half of the packets belong to a few flows, whose entries are cached when the contexts are reset.
		flowID := packet.FlowID(random.IntN([...]int{8, 16 * recentVisitCount}[index%2]))
		event := vswitch.Event{Kind: kinds[random.IntN(len(kinds))], Switch: "s", FlowID: flowID, Tag: mark.Tag(flowID)}
		point, period := vswitch.FlowPoint{FlowID: flowID, Switch: "s", Kind: event.Kind}, uint32(index/50_000)
		writer.Record(event)
		writer.CountPacket(point, period)
		expected.Record(event)
		expected.AddCount(point, period, 1)
	}
	if err := ReadDirectory(directory, &actual); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(actual.packetList, expected.packetList) {
		t.Errorf("the %d events that were read differ from the %d that were written", len(actual.packetList), len(expected.packetList))
	}
	if !maps.Equal(actual.counts, expected.counts) {
		t.Errorf("the %d counts that were read differ from the %d that were written", len(actual.counts), len(expected.counts))
	}
}
