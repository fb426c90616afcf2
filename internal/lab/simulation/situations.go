package simulation

import (
	"fmt"
	"maps"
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

// lateArrivalMargin is how far beyond the transit bound the product assumes that a link may still deliver.
const lateArrivalMargin = 4 * time.Second

// situations are combinations of traffic and faults that independent draws would seldom give. Each changes the flow f,
// whose first trace is trace, and leaves the other faults of the schedule in place.
var situations = map[string]func(g *generator, f *Flow, trace *Trace){
	"burst_loss":        (*generator).addBurstLoss,
	"rare_loss":         (*generator).addRareLoss,
	"unmarked_loss":     (*generator).addUnmarkedLoss,
	"competing_traces":  (*generator).addCompetingTraces,
	"slow_reply_arming": (*generator).addSlowReplyArming,
	"first_hop_stall":   (*generator).addFirstHopStall,
	"first_hop_restart": (*generator).addFirstHopRestart,
	"partial_stripping": (*generator).addPartialStripping,
	"stragglers":        (*generator).addStragglers,
	"damaged_marks":     (*generator).addDamagedMarks,
	"slow_link":         (*generator).addSlowLink,
	"recovering_link":   (*generator).addRecoveringLink,
	"address_takeover":  (*generator).addAddressTakeover,
	"collector_outage":  (*generator).addCollectorOutage,
	"offload":           (*generator).addOffload,
	"mixed_releases":    (*generator).addMixedReleases,
	"ttl_reset":         (*generator).addTTLReset,
	"false_marks":       (*generator).addFalseMarks,
	"retransmissions":   (*generator).addRetransmissions,
	"late_claims":       (*generator).addLateClaims,
	"equal_packets":     (*generator).addEqualPackets,
	"dead_switch":       (*generator).addDeadSwitch,
	"packet_filter":     (*generator).addPacketFilter,
	"wait_for_loss":     (*generator).addWaitForLoss,
	"restore":           (*generator).addRestore,
}

const anySituation = "any"

var situationNames = slices.Sorted(maps.Keys(situations))

// addSituation applies the situation with name to one of the flows.
func (g *generator) addSituation(name string) {
	f := &g.Flows[g.random.IntN(len(g.Flows))]
	trace := g.Traces[slices.IndexFunc(g.Traces, func(trace Trace) bool { return trace.FlowID == f.ID })]
	situations[name](g, f, &trace)
}

// editTraces calls edit for each trace of f.
func (g *generator) editTraces(f *Flow, edit func(*Trace)) {
	for index := range g.Traces {
		if g.Traces[index].FlowID == f.ID {
			edit(&g.Traces[index])
		}
	}
}

// injectIntoFlow adds fault at switchID for the forward packets of f, unless it selects flows itself.
func (g *generator) injectIntoFlow(f *Flow, switchID string, fault vswitch.Fault) *history.NetworkFault {
	if fault.ID = fmt.Sprint("situation-", len(g.NetworkFaults)); fault.Flows == nil {
		fault.Flows = []packet.FlowID{f.ID}
	}
	return *appendElement(&g.NetworkFaults, &history.NetworkFault{SwitchID: switchID, Fault: fault})
}

func (g *generator) injectTracerFault(fault faults.Fault) {
	fault.ID = fmt.Sprint("tracer-", len(g.TracerFaults))
	g.TracerFaults = append(g.TracerFaults, &fault)
}

// drawSenderID returns a switch from which the packets of f enter a link, if it has one.
func (g *generator) drawSenderID(f *Flow) string {
	return choose(g, f.Route[g.random.IntN(max(1, len(f.Route)-1))].SwitchIDs...)
}

func (g *generator) drawDrop(probability float64) vswitch.Fault {
	fault := vswitch.Fault{Kind: vswitch.FaultDrop, Probability: probability, OnLink: g.drawChance(0.4)}
	if !fault.OnLink && g.drawChance(0.5) {
		fault.Reason = pb.DropReason_rate_limit
	}
	return fault
}

// addBurstLoss makes a queue drop the tail of each burst.
func (g *generator) addBurstLoss(f *Flow, trace *Trace) {
	f.Pattern, f.BurstSize, f.PacketsPerSecond = traffic.Burst, choose(g, 6, 12, 20), trace.MarksPerSecond*choose(g, 1.0, 2, 4)
	g.injectIntoFlow(f, g.drawPathSwitchID(f), vswitch.Fault{
		Kind: vswitch.FaultExhaustQueue, Probability: 1, Queue: choose(g, pb.Queue_receive, pb.Queue_transmit, pb.Queue_transmit, pb.Queue_vm_nic),
		QueueLimit: vswitch.QueueLimit{Capacity: choose(g, f.BurstSize/3, f.BurstSize-2), PacketsPerSecond: 1000},
	})
}

// addRareLoss gives a fast flow a loss that its sample probably misses.
func (g *generator) addRareLoss(f *Flow, trace *Trace) {
	f.Pattern, f.PacketsPerSecond = choose(g, traffic.Steady, traffic.Poisson), min(100, trace.MarksPerSecond*choose(g, 4.0, 8))
	fault := g.drawDrop(choose(g, 0.02, 0.05))
	if f.Reply && g.drawChance(0.5) {
		fault.Flows = []packet.FlowID{f.ID.Reply()}
	}
	g.injectIntoFlow(f, g.drawPathSwitchID(f), fault)
}

// addPacketFilter traces only the large packets of f. Half of the time, packets of one size are lost.
func (g *generator) addPacketFilter(f *Flow, _ *Trace) {
	if slices.ContainsFunc(f.Route, func(stage Stage) bool { return stage.HasNoHeadroom }) {
		return
	}
	f.Sizes, f.FilterMinSize = []traffic.SizeRange{{Minimum: 100, Maximum: 300}, {Minimum: 1200, Maximum: 1400}}, 1000
	g.editTraces(f, func(edited *Trace) { edited.Probe = false })
	if fault := g.drawDrop(choose(g, 1, 0.3)); g.drawChance(0.5) {
		fault.MinSize, fault.MaxSize = 1000, choose(g, 0, 0, 999)
		if fault.MaxSize != 0 {
			fault.MinSize = 0
		}
		g.injectIntoFlow(f, g.drawPathSwitchID(f), fault)
	}
}

// addWaitForLoss makes the traces of f wait for a loss, which usually comes and goes within the window.
func (g *generator) addWaitForLoss(f *Flow, trace *Trace) {
	g.editTraces(f, func(edited *Trace) { edited.WaitForLoss = !edited.Probe })
	if g.drawChance(0.7) {
		added := g.injectIntoFlow(f, g.drawPathSwitchID(f), g.drawDrop(choose(g, 1, 0.5, 0.1)))
		added.Start = ledger.Time(trace.SubmitTime + g.drawDuration(trace.Window/10, trace.Window))
		added.End = added.Start.Add(g.drawDuration(200*time.Millisecond, 5*time.Second))
	}
}

func (g *generator) addCompetingTraces(f *Flow, trace *Trace) {
	for range choose(g, 3, 5, 9) {
		g.drawTrace(f, trace.SubmitTime+g.drawDuration(time.Millisecond, time.Second))
	}
	if g.drawChance(0.7) {
		g.injectIntoFlow(f, g.drawPathSwitchID(f), g.drawDrop(0.2))
	}
}

// addSlowReplyArming delays the sampler of the replies, which are usually lost.
func (g *generator) addSlowReplyArming(f *Flow, trace *Trace) {
	f.Reply = true
	g.editTraces(f, func(edited *Trace) { edited.TraceReplies = !edited.Probe })
	lastIDs, delay := f.Route[len(f.Route)-1].SwitchIDs, g.drawDuration(time.Second, 20*time.Second)
	if g.drawChance(0.7) {
		g.injectTracerFault(faults.Fault{Kind: faults.SlowArming, Switches: lastIDs, SampleRulesOnly: true, Delay: faults.Delay{P50: delay}})
	} else {
		g.NodeFaults = append(g.NodeFaults, NodeFault{Kind: FillRuleTable, Node: lastIDs[0], Start: trace.SubmitTime, End: trace.SubmitTime + delay})
	}
	if g.drawChance(0.7) {
		fault := g.drawDrop(choose(g, 1, 1, 0.5))
		fault.Flows = []packet.FlowID{f.ID.Reply()}
		g.injectIntoFlow(f, g.drawPathSwitchID(f), fault)
	}
}

// drawOriginIDs returns the first hops of one direction of f.
func (g *generator) drawOriginIDs(f *Flow) []string {
	if f.Reply && g.drawChance(0.3) {
		return f.Route[len(f.Route)-1].SwitchIDs
	}
	return f.Route[0].SwitchIDs
}

func (g *generator) addFirstHopStall(f *Flow, trace *Trace) {
	start := g.drawTime(trace)
	g.injectTracerFault(faults.Fault{
		Kind: choose(g, faults.StallDatapath, faults.StallDatapath, faults.PauseSwitch), Switches: g.drawOriginIDs(f),
		Start: start, End: start + g.drawDuration(time.Second, 70*time.Second),
	})
}

// addFirstHopRestart restarts a first hop, which may lose packets from then on.
func (g *generator) addFirstHopRestart(f *Flow, trace *Trace) {
	fault := faults.Fault{Kind: faults.RestartAgent, Switches: g.drawOriginIDs(f), Start: g.drawTime(trace), KeepsRecords: g.drawChance(0.5)}
	if g.drawChance(0.5) {
		fault.Kind, fault.End = choose(g, faults.StopAgent, faults.StopSwitch), fault.Start+g.drawDuration(100*time.Millisecond, 5*time.Second)
	}
	if g.injectTracerFault(fault); g.drawChance(0.6) {
		g.injectIntoFlow(f, fault.Switches[0], g.drawDrop(0.5)).Start = ledger.Time(fault.Start)
	}
}

// addPartialStripping makes a link remove some marks.
func (g *generator) addPartialStripping(f *Flow, trace *Trace) {
	added := g.injectIntoFlow(f, g.drawSenderID(f), vswitch.Fault{Kind: vswitch.FaultStripMark, OnLink: true, Probability: 1})
	switch g.random.IntN(3) {
	case 0:
		added.Fault.Probability = choose(g, 0.1, 0.3, 0.8)
	case 1:
		added.Start = ledger.Time(g.drawTime(trace))
	default:
		added.Fault.MarkCount = choose(g, 1, 3, 5)
	}
}

// addStragglers makes a link delay a few packets of a fast flow by up to the transit bound. It may also strip some marks, or lose packets.
func (g *generator) addStragglers(f *Flow, _ *Trace) {
	senderID, delay := g.drawSenderID(f), g.TransitBound-2*g.LinkDelay
	g.NetworkFaults = slices.DeleteFunc(g.NetworkFaults, func(other *history.NetworkFault) bool {
		return other.SwitchID == senderID && other.Fault.OnLink && other.Fault.Kind == vswitch.FaultDelay
	})
	f.Pattern, f.PacketsPerSecond = choose(g, traffic.Steady, traffic.Poisson), choose[float64](g, 40, 100)
	fault := vswitch.Fault{Kind: vswitch.FaultDelay, OnLink: true, Probability: choose(g, 0.02, 0.05, 0.2), Delay: delay * 7 / 10}
	if g.drawChance(0.3) {
		fault.Probability, fault.Delay, fault.Jitter = 1, 0, delay*3/10
	}
	g.injectIntoFlow(f, senderID, fault)
	if g.drawChance(0.8) {
		g.injectIntoFlow(f, senderID, vswitch.Fault{Kind: choose(g, vswitch.FaultStripMark, vswitch.FaultStripMark, vswitch.FaultDrop), OnLink: true, Probability: choose(g, 0.1, 0.3)})
	}
}

// addDamagedMarks makes a link corrupt the first marks, or some of all.
func (g *generator) addDamagedMarks(f *Flow, trace *Trace) {
	fault := vswitch.Fault{Kind: vswitch.FaultCorruptMark, OnLink: true, Probability: 1, MarkCount: choose(g, 0, 1, 5)}
	if fault.MarkCount == 0 {
		fault.Probability = choose(g, 0.1, 0.5)
	}
	if g.injectIntoFlow(f, g.drawSenderID(f), fault); g.drawChance(0.4) {
		g.addCollectorOutage(f, trace)
	}
}

// addSlowLink makes a link deliver after the transit bound, but within the margin. It may also strip marks.
func (g *generator) addSlowLink(f *Flow, trace *Trace) {
	senderID := g.drawSenderID(f)
	g.NetworkFaults = slices.DeleteFunc(g.NetworkFaults, func(other *history.NetworkFault) bool {
		return other.SwitchID == senderID && other.Fault.OnLink && other.Fault.Kind == vswitch.FaultDelay
	})
	delay := g.TransitBound - 2*g.LinkDelay + g.drawDuration(200*time.Millisecond, lateArrivalMargin)
	fault := vswitch.Fault{Kind: vswitch.FaultDelay, OnLink: true, Probability: 1, Delay: delay}
	if added := g.injectIntoFlow(f, senderID, fault); g.drawChance(0.6) {
		added.Start = ledger.Time(g.drawTime(trace))
	}
	if g.drawChance(0.3) {
		g.injectIntoFlow(f, senderID, vswitch.Fault{Kind: vswitch.FaultStripMark, OnLink: true, Probability: choose(g, 0.1, 0.3, 1)})
	}
}

// addRecoveringLink makes a link lose everything until about the end of the sample.
func (g *generator) addRecoveringLink(f *Flow, trace *Trace) {
	end := trace.SubmitTime + computeMarkingTime(trace) + g.Baseline.ArmingDelay.P50 + g.drawDuration(10*time.Millisecond, 3*time.Second)
	g.injectIntoFlow(f, g.drawSenderID(f), vswitch.Fault{Kind: vswitch.FaultDrop, OnLink: true, Probability: 1}).End = ledger.Time(end)
}

// addAddressTakeover moves the tunnel address of a router or gateway without sessions to a standby.
func (g *generator) addAddressTakeover(f *Flow, trace *Trace) {
	candidateCount := len(f.Route) - 2 + countIf(f.ToOutside)
	if candidateCount < 1 || f.Change != nil {
		return
	}
	index := 1 + g.random.IntN(candidateCount)
	stage := &f.Route[index]
	if stage.HasSourceNAT || stage.StandbyID != "" || (index == len(f.Route)-2 && f.hasLoadBalancer()) {
		return
	}
	stage.StandbyID = fmt.Sprint("standby-", f.ID, "-", index)
	start := choose(g, 0, g.drawTime(trace), g.drawTime(trace))
	for _, senderID := range f.Route[index-1].SwitchIDs {
		g.injectIntoFlow(f, senderID, vswitch.Fault{
			Kind: vswitch.FaultTakeover, OnLink: true, Probability: 1, NextHop: stage.SwitchIDs[0], Receiver: stage.StandbyID,
		}).Start = ledger.Time(start)
	}
}

// addCollectorOutage stops every collector at once, for up to several deadlines.
func (g *generator) addCollectorOutage(_ *Flow, trace *Trace) {
	fault := NodeFault{Kind: choose(g, CrashCollector, CrashCollector, PauseCollector), Start: g.drawTime(trace)}
	fault.End = fault.Start + g.drawDuration(15*time.Second, 4*time.Minute)
	for index := range g.CollectorCount {
		fault.Node = formatCollectorName(index)
		g.NodeFaults = append(g.NodeFaults, fault)
	}
}

// addDeadSwitch stops a switch for good. Its host answers nothing, or refuses connections.
func (g *generator) addDeadSwitch(f *Flow, trace *Trace) {
	g.editTraces(f, func(edited *Trace) { edited.Deadline = max(edited.Deadline, choose(g, 0, 2*time.Minute)) })
	fault := faults.Fault{Kind: faults.StopSwitch, Switches: []string{g.drawPathSwitchID(f)}, Start: choose(g, time.Second, g.drawTime(trace))}
	if g.injectTracerFault(fault); g.drawChance(0.6) {
		fault.Kind = faults.Partition
		g.injectTracerFault(fault)
	}
}

// addRestore restores a backup while writes are pending.
func (g *generator) addRestore(_ *Flow, trace *Trace) {
	backupTime := max(trace.SubmitTime+g.drawDuration(time.Millisecond, 100*time.Millisecond), g.drawTime(trace))
	stopTime := backupTime + g.drawDuration(50*time.Millisecond, 3*time.Second)
	restoreTime := stopTime + g.drawDuration(500*time.Millisecond, 10*time.Second)
	g.NodeFaults = append(g.NodeFaults,
		NodeFault{Kind: RestoreStore, Start: backupTime, End: restoreTime}, NodeFault{Kind: StopStore, Start: stopTime, End: restoreTime + time.Millisecond})
}
