package simulation

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// addUnmarkedLoss gives a flow with 50 packets for each mark a rare loss, or faults that look like one to its counts, or both.
func (g *generator) addUnmarkedLoss(f *Flow, trace *Trace) {
	f.Pattern, f.PacketsPerSecond = choose(g, traffic.Steady, traffic.Poisson), 100
	g.editTraces(f, func(edited *Trace) {
		edited.Probe, edited.PacketCap, edited.MarksPerSecond, edited.Window, edited.Deadline = false, choose[uint32](g, 12, 20), 2, 15*time.Second, 90*time.Second
	})
	senderID, probability := g.drawPathSwitchID(f), choose(g, 0.01, 0.02)
	if g.drawChance(0.7) {
		g.injectIntoBothDirections(f, choose(g, senderID, g.drawPathSwitchID(f)), g.drawDrop(probability))
	}
	for range choose(g, 0, 1, 2) {
		delay := g.drawDuration(10*time.Millisecond, g.TransitBound)
		decoys := []vswitch.Fault{
			{Kind: vswitch.FaultDelay, OnLink: true, Probability: 3 * probability, Delay: delay},
			{Kind: vswitch.FaultDuplicate, OnLink: g.drawChance(0.5), Probability: probability},
			{Kind: vswitch.FaultFalseMark, OnLink: true, Probability: 3 * probability},
		}
		g.injectIntoBothDirections(f, senderID, decoys[g.random.IntN(len(decoys))])
	}
	if g.drawChance(0.2) {
		g.addRetransmissions(f, trace)
	}
}
