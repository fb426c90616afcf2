package history

import (
	"slices"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
)

func TestRefusedTraceHasNoHops(t *testing.T) {
	index := NewIndex(&History{Ledger: ledger.Ledger{Hops: []*ledger.Hop{{SwitchID: "a"}, {Tag: 7, SwitchID: "a"}}}})
	if len(index.ListHops(0)) != 0 || len(index.ListHops(7)) != 1 {
		t.Errorf("tags 0 and 7 have the hops %v and %v, expected none and one", index.ListHops(0), index.ListHops(7))
	}
}

func TestExcerptHasTheCountsOfBothDirectionsOfItsTraces(t *testing.T) {
	var source ledger.Ledger
	for _, flowID := range []packet.FlowID{1, packet.FlowID(1).Reply(), 2} {
		source.Flows = append(source.Flows, &ledger.FlowCounts{FlowPoint: ledger.FlowPoint{FlowID: flowID}})
	}
	excerpt := (&History{}).BuildExcerpt([]*Trace{{Flows: []traffic.Flow{{ID: 1}}}}, source)
	if !slices.Equal(excerpt.Ledger.Flows, source.Flows[:2]) {
		t.Errorf("counts = %v, expected those of flow 1 and of its replies", excerpt.Ledger.Flows)
	}
}
