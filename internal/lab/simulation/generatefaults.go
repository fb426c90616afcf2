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
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// drawnKinds are the tracer faults that any schedule may have. A situation adds agents without compact marks.
var drawnKinds = slices.DeleteFunc(slices.Clone(faults.Kinds), func(kind faults.Kind) bool {
	return kind == faults.OmitCapabilities || kind == faults.OmitCompactMarks
})

// drawPathSwitchID returns a switch on a route of f.
func (g *generator) drawPathSwitchID(f *Flow) string {
	routes := f.listRoutes()
	stages := routes[g.random.IntN(len(routes))].stages
	return choose(g, stages[g.random.IntN(len(stages))].SwitchIDs...)
}

// addNetworkFault adds a fault of f that keeps the product's two assumptions: a link delivers within the transit bound
// or never, and a link that cleanly removes marks removes all of them.
func (g *generator) addNetworkFault(f *Flow, trace *Trace) {
	added := &history.NetworkFault{SwitchID: g.drawPathSwitchID(f), Fault: vswitch.Fault{
		ID: fmt.Sprint("network-", len(g.NetworkFaults)), Probability: choose(g, 1, 1, 1, 0.5, 0.3, 0.1), Flows: []packet.FlowID{f.ID},
	}}
	fault := &added.Fault
	if f.Reply {
		fault.Flows = [][]packet.FlowID{{f.ID}, {f.ID.Reply()}, {f.ID, f.ID.Reply()}}[g.random.IntN(3)]
	}
	if g.drawChance(0.3) {
		added.Start = ledger.Time(g.drawTime(trace))
	}
	if g.drawChance(0.2) {
		added.End = max(added.Start, ledger.Time(g.drawTime(trace))).Add(g.drawDuration(50*time.Millisecond, 3*time.Second))
	}
	switch g.random.IntN(20) {
	case 0, 1, 2:
		fault.Kind = vswitch.FaultDrop
	case 3, 4, 5, 6:
		fault.Kind, fault.OnLink = vswitch.FaultDrop, true
	case 7, 8:
		g.drawLoggedDrop(fault)
	case 9:
		fault.Kind, fault.Queue = vswitch.FaultExhaustQueue, choose(g, pb.Queue_receive, pb.Queue_receive, pb.Queue_transmit, pb.Queue_vm_nic)
		if g.drawChance(0.5) {
			fault.QueueLimit = vswitch.QueueLimit{Capacity: choose(g, 1, 8), PacketsPerSecond: choose[float64](g, 2, 6)}
		}
	case 10, 11:
		fault.Kind, fault.Delay, fault.Jitter = vswitch.FaultDelay, g.drawDuration(10*time.Millisecond, 8*time.Second), choose(g, 0, 500*time.Millisecond)
	case 12, 13:
		fault.Kind, fault.OnLink = vswitch.FaultDelay, true
		delay := g.TransitBound - 2*g.LinkDelay
		fault.Delay = time.Duration(float64(delay) * choose(g, 0, 0.5, 1))
		fault.Jitter = delay - fault.Delay
		if slices.ContainsFunc(g.NetworkFaults, func(other *history.NetworkFault) bool {
			return other.SwitchID == added.SwitchID && other.Fault.OnLink && other.Fault.Kind == vswitch.FaultDelay
		}) {
			return
		}
	case 14:
		fault.Kind, fault.OnLink = vswitch.FaultDuplicate, g.drawChance(0.5)
	case 15:
		fault.Kind = vswitch.FaultFragment
		if g.drawChance(0.5) {
			g.NetworkFaults = append(g.NetworkFaults, &history.NetworkFault{SwitchID: g.drawPathSwitchID(f), Fault: vswitch.Fault{
				ID: fault.ID + "-later", Kind: vswitch.FaultDrop, OnLink: g.drawChance(0.5), Probability: choose(g, 1, 0.3), Flows: fault.Flows, LaterFragmentsOnly: true,
			}})
		}
	case 16, 17:
		fault.Kind, fault.OnLink = vswitch.FaultSwapID, g.drawChance(0.5)
	case 18:
		fault.Kind, fault.OnLink = choose(g, vswitch.FaultStripMark, vswitch.FaultCorruptMark), g.drawChance(0.7)
		if fault.Kind == vswitch.FaultStripMark && fault.OnLink {
			g.stripAllMarks(added, trace)
		}
	default:
		fault.Kind = vswitch.FaultLoop
		if f.Reply || g.drawChance(0.7) {
			fault.Kind, fault.Reason, fault.MinSize, fault.MTU = vswitch.FaultDrop, pb.DropReason_mtu_exceeded, 1001, 1000
		}
	}
	g.NetworkFaults = append(g.NetworkFaults, added)
}

// stripAllMarks makes the fault stripping apply to every packet. Half of such links also lose packets, from some time on.
func (g *generator) stripAllMarks(stripping *history.NetworkFault, trace *Trace) {
	stripping.Span, stripping.Fault.Probability = history.Span{}, 1
	// Another stream keeps the rest of each seed's schedule independent of these draws.
	other := *g
	other.random = rand.New(rand.NewPCG(g.Seed, uint64(len(g.NetworkFaults))+1))
	if other.drawChance(0.5) {
		g.NetworkFaults = append(g.NetworkFaults, &history.NetworkFault{
			SwitchID: stripping.SwitchID, Span: history.Span{Start: ledger.Time(other.drawTime(trace))},
			Fault: vswitch.Fault{ID: stripping.Fault.ID + "-loss", Kind: vswitch.FaultDrop, OnLink: true, Probability: choose(&other, 1, 1, 0.5), Flows: stripping.Fault.Flows},
		})
	}
}

// removeConflictingFaults removes each network fault that conflicts with the rest of the schedule.
func (g *generator) removeConflictingFaults() {
	all := slices.Clone(g.NetworkFaults)
	g.NetworkFaults = slices.DeleteFunc(g.NetworkFaults, func(injected *history.NetworkFault) bool {
		f := g.findFlow(injected.Fault.Flows[0].Forward())
		hasOther := func(isMatch func(*vswitch.Fault) bool) bool {
			return slices.ContainsFunc(all, func(other *history.NetworkFault) bool {
				return other != injected && other.Fault.Flows[0].Forward() == f.ID && isMatch(&other.Fault)
			})
		}
		switch injected.Fault.Kind {
		case vswitch.FaultLoop:
			return f.Reply
		case vswitch.FaultFalseMark:
			// The product assumes that no packet with a false mark equals a marked one.
			return hasOther(func(other *vswitch.Fault) bool { return other.Kind == vswitch.FaultRetransmit })
		case vswitch.FaultDuplicate, vswitch.FaultFragment:
			// In a loop they would double a packet at every turn.
			return hasOther(func(other *vswitch.Fault) bool { return other.Kind == vswitch.FaultLoop })
		default:
			return false
		}
	})
}

func (g *generator) drawLoggedDrop(fault *vswitch.Fault) {
	fault.Kind, fault.Reason = vswitch.FaultDrop, pb.DropReason_acl_deny+pb.DropReason(g.random.IntN(int(pb.DropReason_queue_full-pb.DropReason_unknown)))
	if g.drawChance(0.4) {
		fault.Reason = pb.DropReason_acl_deny
	}
	switch fault.Reason {
	case pb.DropReason_acl_deny:
		fault.RuleID, fault.RuleGroup = "rule-"+fault.ID, "group"
	case pb.DropReason_queue_full:
		fault.Queue = pb.Queue_transmit
	}
}

// drawTarget returns a trace, and a switch on its flow's route.
func (g *generator) drawTarget() (*Trace, string) {
	trace := &g.Traces[g.random.IntN(len(g.Traces))]
	return trace, g.drawPathSwitchID(&g.Flows[trace.FlowID-1])
}

func (g *generator) addTracerFault(drawStart func(*Trace) time.Duration) {
	trace, switchID := g.drawTarget()
	fault := &faults.Fault{
		ID: fmt.Sprint("tracer-", len(g.TracerFaults)), Kind: choose(g, drawnKinds...), Switches: []string{switchID}, Start: drawStart(trace),
		Probability: choose(g, 0, 0, 0.5, 0.2),
	}
	if g.drawChance(0.25) {
		fault.Kind = choose(g, faults.RestartAgent, faults.RestartAgent, faults.StopAgent, faults.StallDatapath, faults.HoldRecords)
	}
	if fault.End = fault.Start + g.drawDuration(20*time.Millisecond, 25*time.Second); g.drawChance(0.04) {
		fault.End = choose(g, 0, fault.Start+70*time.Second)
	} else if g.drawChance(0.15) {
		fault.Switches = nil
	}
	switch fault.Kind {
	case faults.RestartAgent:
		fault.End, fault.Probability = 0, 0
	case faults.StopAgent, faults.StopSwitch, faults.PauseSwitch, faults.StallDatapath:
		fault.Probability = 0
	case faults.Partition, faults.PartitionToCollectors, faults.PartitionFromCollectors:
		if fault.Probability = 0; g.CollectorCount > 1 && g.drawChance(0.4) {
			fault.Collectors = []string{formatCollectorName(g.random.IntN(g.CollectorCount))}
		}
	case faults.LimitBuffers:
		if fault.Start, fault.End = 0, 0; g.drawChance(0.5) {
			fault.MaxTraceRecordCount = choose(g, 1, 5, 16, 40)
		} else {
			fault.MaxBufferBytes = choose(g, 1100, 2500, 5000)
		}
	case faults.SkewClock:
		fault.Start, fault.End, fault.Switches, fault.Probability = 0, 0, nil, 0
		fault.ClockOffset, fault.ClockRateErrorPPM, fault.RandomizeClock = 10*time.Minute, faults.MaxClockRateErrorPPM, true
	case faults.RefuseArming:
		fault.Start = choose(g, 0, fault.Start)
	case faults.SlowArming:
		fault.Start, fault.Delay = choose(g, 0, fault.Start), faults.Delay{Maximum: g.drawDuration(100*time.Millisecond, 12*time.Second)}
	case faults.LoseRecords, faults.LoseRequests, faults.LoseStatuses:
	default:
		fault.Delay = faults.Delay{Maximum: g.drawDuration(5*time.Millisecond, 6*time.Second)}
	}
	fault.KeepsRecords = fault.StopsAgent() && fault.Start/time.Microsecond%2 == 0
	g.TracerFaults = append(g.TracerFaults, fault)
}

func (g *generator) addNodeFault(drawStart func(*Trace) time.Duration) {
	trace, switchID := g.drawTarget()
	fault := NodeFault{
		Kind: choose(g, CrashCollector, CrashCollector, PauseCollector, IsolateCollector, DriveAllTraces, DriveAllTraces, StopStore, FillRuleTable),
		Node: formatCollectorName(g.random.IntN(g.CollectorCount)), Start: drawStart(trace),
	}
	fault.End = fault.Start + g.drawDuration(50*time.Millisecond, 10*time.Second)
	switch fault.Kind {
	case StopStore:
		fault.Node = ""
	case FillRuleTable:
		fault.Node = switchID
	case DriveAllTraces:
		fault.End += choose(g, 0, time.Minute)
	}
	g.NodeFaults = append(g.NodeFaults, fault)
}
