package realnet

import (
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
)

func TestGuestComparisonFindsAlteredAndLostPackets(t *testing.T) {
	const sendTime = ledger.Time(10 * time.Second)
	tuple := flow.Tuple{Protocol: flow.UDP, Source: clientSide.Addr(), Destination: virtualAddress, SourcePort: 1, DestinationPort: 2}
	sent := packet.Build(nil, &packet.Template{Flow: tuple, Size: 100})
	tuple.Source, tuple.SourcePort, tuple.Destination = natAddress, 3, backendAddresses[0]
	translated := packet.Build(nil, &packet.Template{Flow: tuple, Size: 100})
	copy(translated[packet.EthernetHeaderSize+28:], sent[packet.EthernetHeaderSize+28:])
	altered := slices.Clone(translated)
	altered[len(altered)-1]++
	losses := []Loss{{Span: history.Span{Start: sendTime, End: sendTime}, Site: "in first", PacketCount: 1}}
	for name, test := range map[string]struct {
		received []byte
		outages  []*history.NodeFault
		expected Totals
	}{
		"translated":        {received: translated, expected: Totals{DeliveredCount: 1, DueCount: 1}},
		"altered":           {received: altered, expected: Totals{DeliveredCount: 1, AlteredCount: 1, DueCount: 1, LostCount: 1, Losses: losses}},
		"extended":          {received: append(slices.Clone(translated), 0), expected: Totals{DeliveredCount: 1, AlteredCount: 1, DueCount: 1}},
		"lost":              {expected: Totals{DueCount: 1, LostCount: 1, Losses: losses}},
		"lost in an outage": {outages: []*history.NodeFault{{Span: history.Span{Start: sendTime, End: sendTime + 1}}}},
	} {
		first := &hop{RealHop: scenario.RealHop{ID: "first"}}
		guests := &tenant{client: &guest{hop: first}, server: &guest{hop: first}}
		b := &truthBuilder{
			Network: &Network{hops: []*hop{first}, nodeFaults: test.outages}, ledger: &ledger.Ledger{}, stopTime: 2 * sendTime,
			guestFrames: map[*guest]sightings{guests.client: newSightings(), guests.server: newSightings()},
		}
		for g, frame := range map[*guest][]byte{guests.client: sent, guests.server: test.received} {
			if key, seen, isValid := identifyPacket(firstNetwork, frame); isValid {
				seen.time = sendTime
				b.guestFrames[g].add(g == guests.client, key, seen)
			}
		}
		b.compareGuests(guests, guests.client, guests.server)
		charged := b.ledger.Switches[0]
		if b.totals.String() != test.expected.String() || int(charged.AlteredCount) != b.totals.AlteredCount || int(charged.UnmarkedEnteredCount) != b.totals.LostCount {
			t.Errorf("%s: the totals are {%v} and the ledger has %+v, expected {%v}", name, b.totals, charged, test.expected)
		}
	}
}

func TestUntranslatedReplyIsExcusedOnlyAfterARestartOfTheNAT(t *testing.T) {
	const sendTime = ledger.Time(time.Minute)
	type run struct {
		fault          history.NodeFault
		reply, request sighting
		stopTime       ledger.Time
	}
	for name, test := range map[string]struct {
		change            func(*run)
		expectedLostCount int
	}{
		"lost session":                   {func(*run) {}, 0},
		"translated":                     {func(r *run) { r.reply.tuple.Destination = clientSide.Addr() }, 1},
		"pause":                          {func(r *run) { r.fault.Effect = history.SwitchPause }, 1},
		"restart of another hop":         {func(r *run) { r.fault.Node = "first" }, 1},
		"later restart":                  {func(r *run) { r.fault.Span = history.Span{Start: 2 * sendTime} }, 1},
		"the client has sent since":      {func(r *run) { r.request.time = sendTime / 2 }, 1},
		"the client has stopped since":   {func(r *run) { r.request.time, r.stopTime = sendTime/2, sendTime-1 }, 0},
		"another connection has traffic": {func(r *run) { r.request.time, r.request.tuple.SourcePort = sendTime/2, 9 }, 0},
	} {
		tuple := flow.Tuple{Protocol: flow.TCP, Source: natAddress, SourcePort: 1, Destination: virtualAddress, DestinationPort: 2}
		r := run{
			fault:   history.NodeFault{Span: history.Span{Start: 2, End: 3}, Effect: history.SwitchRestart, Node: "nat"},
			request: sighting{time: 1, tuple: tuple}, reply: sighting{tuple: tuple.Reverse()},
		}
		test.change(&r)
		first, nat := &hop{RealHop: scenario.RealHop{ID: "first"}}, &hop{RealHop: scenario.RealHop{ID: "nat", Role: scenario.NAT}}
		guests, key := &tenant{client: &guest{hop: first}, server: &guest{hop: nat}}, packetKey{isReply: true}
		guests.stopTime.Store(int64(r.stopTime))
		b := &truthBuilder{
			Network: &Network{hops: []*hop{first, nat}, nodeFaults: []*history.NodeFault{&r.fault}}, ledger: &ledger.Ledger{}, stopTime: 3 * sendTime,
			guestFrames: map[*guest]sightings{guests.server: {sent: map[packetKey]sighting{key: {time: sendTime}}}},
			hopPackets:  map[*hop]sightings{first: {received: map[packetKey]sighting{key: r.reply}}, nat: {sent: map[packetKey]sighting{{}: r.request}}},
		}
		if b.compareGuests(guests, guests.server, guests.client); b.totals.LostCount != test.expectedLostCount {
			t.Errorf("%s: LostCount = %d, expected %d", name, b.totals.LostCount, test.expectedLostCount)
		}
	}
}
