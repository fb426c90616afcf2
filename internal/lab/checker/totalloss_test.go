package checker

import (
	"strings"
	"testing"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// newTotalLossFixture returns a trace with a cap of 300 that ended on a total loss of markCount packets, of which the
// verdict proves provenCount. By the reference, its site takes 80% of the packets and c takes the others.
func newTotalLossFixture(state packetState, markCount, provenCount int) *fixture {
	f := newFixture(state)
	for packetID := packetCount; packetID < markCount; packetID++ {
		f.sendPacket(packetID, at(markSecond+float64(packetID)/10), state)
	}
	f.trace.Request.PacketCap, f.verdict.EndCause = 300, pb.EndCause_total_loss
	f.getSite().PacketCount, f.getSite().PacketIds = uint32(provenCount), makeIDs(0, provenCount)
	f.NetworkFaults[0].Fault.Probability = 0.8
	f.NetworkFaults = append(f.NetworkFaults, &history.NetworkFault{SwitchID: "c", Fault: vswitch.Fault{Kind: vswitch.FaultDrop, Probability: 1, Flows: []packet.FlowID{1}}})
	return f
}

func TestOnlyATotalLossOf66PacketsExcusesAnOmittedSite(t *testing.T) {
	for _, test := range []struct {
		name                   string
		packetState            packetState
		markCount, provenCount int
		change                 func(*fixture)
		isMiss                 bool
	}{
		{name: "66 at a hop", packetState: droppedAtB, markCount: 66, provenCount: 66},
		{name: "65 at a hop", packetState: droppedAtB, markCount: 65, provenCount: 65, isMiss: true},
		{name: "66 at a hop, 65 proven", packetState: droppedAtB, markCount: 66, provenCount: 65, isMiss: true},
		{name: "66 on a link, 10 proven", packetState: lostBeforeB, markCount: 66, provenCount: 10},
		{name: "65 on a link", packetState: lostBeforeB, markCount: 65, provenCount: 65, isMiss: true},
		{name: "65 on a link and one delivered", packetState: lostBeforeB, markCount: 65, provenCount: 65, isMiss: true,
			change: func(f *fixture) { f.sendPacket(65, at(markSecond+6.5), delivered) }},
		{name: "another end cause", packetState: droppedAtB, markCount: 66, provenCount: 66, isMiss: true,
			change: func(f *fixture) { f.verdict.EndCause = pb.EndCause_sample_complete }},
		{name: "two sites", packetState: droppedAtB, markCount: 66, provenCount: 66, isMiss: true, change: func(f *fixture) {
			f.direction.LossSites = append(f.direction.LossSites, &pb.LossSite{Kind: pb.SiteKind_at_hop, SwitchId: "a", PacketCount: 1})
		}},
	} {
		f := newTotalLossFixture(test.packetState, test.markCount, test.provenCount)
		if test.change != nil {
			test.change(f)
		}
		result, _ := f.check()
		if !result.Answerable || (result.Miss != "") != test.isMiss || (test.isMiss && !strings.Contains(result.Miss, "SwitchID:c")) {
			t.Errorf("%s: answerable = %t and miss = %q, expected an answerable trace and a miss of c = %t", test.name, result.Answerable, result.Miss, test.isMiss)
		}
	}
}
