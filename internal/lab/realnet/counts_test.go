package realnet

import (
	"fmt"
	"maps"
	"testing"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/mark"
)

func TestCapturesGiveCountsLossesAndDisplacedPackets(t *testing.T) {
	first, last := &hop{RealHop: scenario.RealHop{ID: "a"}}, &hop{RealHop: scenario.RealHop{ID: "b"}}
	tuple := flow.Tuple{Protocol: flow.UDP, Source: clientSide.Addr(), Destination: virtualAddress, SourcePort: 1, DestinationPort: 2}
	guests := &tenant{RealTenant: &scenario.RealTenant{}, client: &guest{hop: first}, server: &guest{hop: last}, flows: []*guestFlow{{id: 1, tuple: tuple}}}
	b := &truthBuilder{
		Network: &Network{hops: []*hop{first, last}}, ledger: &ledger.Ledger{}, stopTime: 1000,
		guestFrames: map[*guest]sightings{guests.client: newSightings(), guests.server: newSightings()}, hopPackets: map[*hop]sightings{first: newSightings(), last: newSightings()},
	}
	captures := []map[packetKey]sighting{b.guestFrames[guests.client].sent, b.hopPackets[first].sent, b.hopPackets[last].received, b.guestFrames[guests.server].received}
	const markedIndex = 3
	for index, times := range [][]ledger.Time{
		{1}, {2, 3}, {4, 5, 6},
		// The marked packet is overtaken on the link. The last two change places with each other only.
		markedIndex: {10, 11, 20, 21}, {12, 13, 14, 15}, {30, 31, 32, 50}, {33, 34, 35, 36},
	} {
		for position, seenTime := range times {
			seen := sighting{time: seenTime, tuple: tuple}
			if index == markedIndex {
				seen.carried = mark.Mark{Tag: 1}
			}
			captures[position][packetKey{identification: uint32(index)}] = seen
		}
	}
	b.countFlows(guests)
	counts := map[string]uint32{}
	for _, counted := range b.ledger.Flows {
		counts[fmt.Sprint(counted.SwitchID, " ", counted.Action, " ", counted.Peer)] = counted.Counts[0]
	}
	expected := map[string]uint32{"a entered ": 7, "a dropped ": 1, "a sent b": 6, "b arrived a": 5, "b displaced a": 1, "a possibly_displaced ": 1, "b dropped ": 1, "b delivered ": 4}
	if !maps.Equal(counts, expected) {
		t.Errorf("the counts are %v, expected %v", counts, expected)
	}
}
