package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// compactStream is the random stream of addCompactLinks, which leaves the rest of a seed's schedule as it is.
const compactStream = 1 << 32

// compactSituations are those that addCompactLinks adds to some flows.
var compactSituations = []string{"ttl_reset", "false_marks", "retransmissions", "late_claims", "competing_traces", "offload", "mixed_releases"}

// addCompactLinks makes most links carry only the compact mark, and adds the faults that concern it.
func (g *generator) addCompactLinks() {
	g.random = rand.New(rand.NewPCG(g.Seed, compactStream))
	for index := range g.Flows {
		f, compactShare := &g.Flows[index], choose(g, 1, 1, 0.5)
		for _, route := range f.listRoutes() {
			for stageIndex := range route.stages {
				switch stage := &route.stages[stageIndex]; {
				case !g.drawChance(compactShare):
				case f.Sizes == nil && g.drawChance(0.3):
					stage.HasNoHeadroom = true
				default:
					stage.Link = pb.Link_vxlan
				}
			}
		}
	}
	for range choose(g, 0, 1, 1, 2, 3) {
		g.addSituation(choose(g, compactSituations...))
	}
}

// drawCompactSenderID makes a link of f plain VXLAN, if f has a link, and returns a switch that sends on it.
func (g *generator) drawCompactSenderID(f *Flow) string {
	stage := &f.Route[g.random.IntN(max(1, len(f.Route)-1))]
	stage.Link = pb.Link_vxlan
	return choose(g, stage.SwitchIDs...)
}

// injectIntoBothDirections is injectIntoFlow for the replies too.
func (g *generator) injectIntoBothDirections(f *Flow, switchID string, fault vswitch.Fault) *history.NetworkFault {
	fault.Flows = []packet.FlowID{f.ID, f.ID.Reply()}
	return g.injectIntoFlow(f, switchID, fault)
}

// addTTLReset makes the underlay reset the TTL of all packets of a link, of some, or from some time on. The link may also lose packets.
func (g *generator) addTTLReset(f *Flow, trace *Trace) {
	senderID := g.drawCompactSenderID(f)
	added := g.injectIntoBothDirections(f, senderID, vswitch.Fault{Kind: vswitch.FaultResetTTL, OnLink: true, Probability: choose(g, 1, 1, 0.8, 0.1)})
	if g.drawChance(0.3) {
		added.Start = ledger.Time(g.drawTime(trace))
	}
	if g.drawChance(0.3) {
		g.injectIntoFlow(f, senderID, g.drawDrop(choose(g, 1, 0.3)))
	}
}

// addFalseMarks gives unmarked packets of a link a TTL in the range of the compact mark.
func (g *generator) addFalseMarks(f *Flow, trace *Trace) {
	senderID := g.drawCompactSenderID(f)
	if f.Pattern != traffic.Idle {
		f.PacketsPerSecond = max(f.PacketsPerSecond, trace.MarksPerSecond*choose(g, 1.0, 3))
	}
	g.injectIntoBothDirections(f, senderID, vswitch.Fault{Kind: vswitch.FaultFalseMark, OnLink: true, Probability: choose(g, 1, 0.5, 0.05)})
	if g.drawChance(0.5) {
		g.injectIntoFlow(f, senderID, g.drawDrop(choose(g, 1, 0.3, 0.1)))
	}
}

// addRetransmissions makes the client send some packets twice. A hop or a link usually loses some.
func (g *generator) addRetransmissions(f *Flow, _ *Trace) {
	g.injectIntoFlow(f, f.Route[0].SwitchIDs[0], vswitch.Fault{
		Kind: vswitch.FaultRetransmit, Probability: choose(g, 1, 0.3, 0.05), Delay: g.drawDuration(time.Millisecond, 3*time.Second),
	})
	if senderID := g.drawCompactSenderID(f); g.drawChance(0.7) {
		g.injectIntoFlow(f, senderID, g.drawDrop(choose(g, 1, 0.3, 0.1)))
	}
}

// addLateClaims delays, repeats or loses the requests to a switch behind a compact link, which may also restart.
func (g *generator) addLateClaims(f *Flow, trace *Trace) {
	f.Route[0].Link = pb.Link_vxlan
	receiverIDs := f.Route[max(min(1, len(f.Route)-1), g.random.IntN(len(f.Route)))].SwitchIDs
	fault := faults.Fault{
		Kind:     choose(g, faults.DelayRequests, faults.ReorderRequests, faults.DuplicateRequests, faults.ReplayRequests, faults.LoseRequests),
		Switches: receiverIDs, Probability: choose(g, 1, 0.5), Start: g.drawTime(trace),
	}
	if fault.End = fault.Start + g.drawDuration(time.Second, 80*time.Second); fault.Kind != faults.LoseRequests {
		fault.Delay = faults.Delay{Maximum: g.drawDuration(100*time.Millisecond, 20*time.Second)}
	}
	if g.injectTracerFault(fault); g.drawChance(0.4) {
		g.injectTracerFault(faults.Fault{Kind: faults.RestartAgent, Switches: receiverIDs, Start: g.drawTime(trace), KeepsRecords: g.drawChance(0.5)})
	}
}

// addOffload gives some or all switches an offload. A TCP flow then usually sends segmentation buffers, with retransmissions.
func (g *generator) addOffload(f *Flow, trace *Trace) {
	g.injectTracerFault(faults.Fault{Kind: faults.UseOffload, Probability: choose(g, 0.5, 1, 1)})
	if f.Protocol == "tcp" && f.Pattern != traffic.Idle && f.Sizes == nil && g.drawChance(0.6) {
		f.Pattern, f.BurstSize = traffic.Burst, choose(g, 3, 10)
		f.PacketsPerSecond = min(150, trace.MarksPerSecond*float64(f.BurstSize))
		g.addRetransmissions(f, trace)
	}
}

// addMixedReleases makes some agents know no compact mark, as during an upgrade.
func (g *generator) addMixedReleases(f *Flow, _ *Trace) {
	g.drawCompactSenderID(f)
	g.injectTracerFault(faults.Fault{Kind: faults.OmitCompactMarks, Probability: choose(g, 0.1, 0.5)})
}

// addEqualPackets makes several traces mark the retransmissions of one flow. A restart or a reroute usually hides the
// first packet from the switch that sends the second, and a later link or queue delays them and loses some.
func (g *generator) addEqualPackets(f *Flow, trace *Trace) {
	for range choose(g, 1, 1, 2, 3) {
		g.drawTrace(f, trace.SubmitTime+g.drawDuration(time.Millisecond, 2*time.Second))
	}
	for index := range f.Route {
		f.Route[index].Link, f.Route[index].ResetsTTL = pb.Link_vxlan, false
	}
	g.injectIntoFlow(f, f.Route[0].SwitchIDs[0], vswitch.Fault{Kind: vswitch.FaultRetransmit, Probability: 1, Delay: g.drawDuration(50*time.Millisecond, 3*time.Second)})
	canReroute := len(f.Route) > 3 && f.Change == nil && !f.FromOutside && !f.ToOutside && !f.hasLoadBalancer() &&
		!slices.ContainsFunc(f.Route, func(stage Stage) bool { return stage.HasSourceNAT || stage.StandbyID != "" })
	if canReroute && g.drawChance(0.7) {
		f.Route[0].Link = pb.Link_geneve
		f.Change = &RouteChange{Time: g.drawTime(trace), Route: slices.Clone(f.Route)}
		f.Change.Route[1].SwitchIDs = []string{fmt.Sprint("detour-", f.ID)}
	} else if g.drawChance(0.8) {
		switchID := choose(g, f.Route[0].SwitchIDs[0], g.drawSenderID(f))
		g.injectTracerFault(faults.Fault{Kind: faults.RestartAgent, Switches: []string{switchID}, Start: g.drawTime(trace), KeepsRecords: g.drawChance(0.5)})
	}
	senderID := g.drawSenderID(f)
	if g.drawChance(0.3) {
		g.injectIntoFlow(f, g.drawPathSwitchID(f), vswitch.Fault{
			Kind: vswitch.FaultExhaustQueue, Probability: 1, Queue: pb.Queue_receive, QueueLimit: vswitch.QueueLimit{Capacity: 8, PacketsPerSecond: choose[float64](g, 2, 6)},
		})
	} else if !slices.ContainsFunc(g.NetworkFaults, func(other *history.NetworkFault) bool {
		return other.SwitchID == senderID && other.Fault.OnLink && other.Fault.Kind == vswitch.FaultDelay
	}) {
		g.injectIntoFlow(f, senderID, vswitch.Fault{Kind: vswitch.FaultDelay, OnLink: true, Probability: choose(g, 1, 0.3), Jitter: g.TransitBound - 2*g.LinkDelay})
	}
	g.injectIntoFlow(f, choose(g, senderID, g.drawPathSwitchID(f)), g.drawDrop(0.3))
	if g.drawChance(0.2) {
		g.injectIntoFlow(f, g.drawSenderID(f), vswitch.Fault{Kind: choose(g, vswitch.FaultFragment, vswitch.FaultFragment, vswitch.FaultLoop), Probability: choose(g, 1, 0.5)})
	}
}
