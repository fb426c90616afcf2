package simulation

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	switchCount = 12
	// firstSubmitTime leaves time for most standing rules to become live.
	firstSubmitTime = 6 * time.Second
)

type generator struct {
	*Schedule
	random     *rand.Rand
	isFullSize bool
}

// Series is a family of schedules, one for each seed.
type Series struct {
	// FullSize gives every trace the product's default cap, window and deadline, for measuring conclusiveness.
	// Otherwise most traces are short, which tries ten times as many orders of events in the same time.
	FullSize bool
	// AttachmentFaults gives each schedule one flow, and adds faults between a verdict and the end of its attachment period.
	AttachmentFaults bool
	// CompactLinks makes most links plain VXLAN or leaves them no headroom, and adds the faults of compact marks.
	CompactLinks bool
	// AnyProtocol sets Flow.AnyProtocol for each flow without probes.
	AnyProtocol bool
	// Situation, if set, is one of situationNames that every schedule has, or anySituation for up to three of them.
	Situation string
}

// Generate returns the schedule of seed: a few flows over shared switches, their traces, and faults of every kind at
// times at which the traces run.
func (s Series) Generate(seed uint64) *Schedule {
	g := &generator{Schedule: &Schedule{FormatVersion: FormatVersion, Seed: seed}, random: rand.New(rand.NewPCG(seed, 0)), isFullSize: s.FullSize}
	g.ArmAhead, g.OmitsFailoverGroups = g.drawChance(0.5), seed%4 == 3
	g.Baseline = faults.Baseline{
		Seed:        seed,
		ArmingDelay: choose(g, faults.Delay{P50: 5 * time.Millisecond}, faults.Delay{P50: 300 * time.Millisecond, P99: 2 * time.Second}, faults.Delay{P50: 1500 * time.Millisecond, P99: 5 * time.Second}),
		RecordDelay: choose(g, faults.Delay{}, faults.Delay{P50: 200 * time.Millisecond, P99: 2 * time.Second}),
	}
	g.TransitBound = choose(g, time.Second, time.Second, 300*time.Millisecond)
	g.LinkDelay = g.drawDuration(20*time.Microsecond, 2*time.Millisecond)
	g.AgentDelay = g.drawDuration(50*time.Microsecond, 5*time.Millisecond)
	g.StoreDelay = g.drawDuration(500*time.Microsecond, 30*time.Millisecond)
	g.CollectorCount = choose(g, 1, 2, 2, 3)
	flowCount := choose(g, 2, 3, 4, 5)
	if s.AttachmentFaults {
		flowCount = 1
	}
	for index := range flowCount {
		g.addFlow(packet.FlowID(index + 1))
	}
	g.removeConflictingFaults()
	g.sortTraces()
	for range choose(g, 0, 1, 1, 2, 2, 3, 4, 6) {
		g.addTracerFault(g.drawTime)
	}
	for range choose(g, 0, 0, 0, 1, 1, 2) {
		g.addNodeFault(g.drawTime)
	}
	g.RecordLimit = choose[uint32](g, 0, 0, 0, 0, 10, 40)
	if s.Situation == anySituation {
		for range choose(g, 0, 1, 1, 1, 2, 3) {
			g.addSituation(choose(g, situationNames...))
		}
	} else if s.Situation != "" {
		g.addSituation(s.Situation)
	}
	if s.CompactLinks {
		g.addCompactLinks()
	}
	g.removeConflictingFaults()
	g.sortTraces()
	if s.AttachmentFaults {
		g.addAttachmentFaults()
	}
	for index := range g.Flows {
		f := &g.Flows[index]
		f.AnyProtocol = s.AnyProtocol && !slices.ContainsFunc(g.Traces, func(trace Trace) bool { return trace.FlowID == f.ID && (trace.Probe || trace.PacketCap < 2) })
	}
	return g.Schedule
}

func (g *generator) sortTraces() {
	slices.SortStableFunc(g.Traces, func(left, right Trace) int { return cmp.Compare(left.SubmitTime, right.SubmitTime) })
}

func choose[Value comparable](g *generator, values ...Value) Value {
	return values[g.random.IntN(len(values))]
}

func (g *generator) drawChance(probability float64) bool { return g.random.Float64() < probability }

// drawDuration returns a log-uniform duration, in whole microseconds.
func (g *generator) drawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), g.random.Float64())).Round(time.Microsecond)
}

// computeMarkingTime returns how long trace marks a flow that is fast enough.
func computeMarkingTime(trace *Trace) time.Duration {
	return min(trace.Window, time.Duration(float64(trace.PacketCap)/trace.MarksPerSecond*float64(time.Second)))
}

// drawTime returns a time at which trace probably arms, marks or waits for proof.
func (g *generator) drawTime(trace *Trace) time.Duration {
	activeTime := computeMarkingTime(trace) + 2*g.Baseline.ArmingDelay.P50 + 2*g.TransitBound + 2*g.Baseline.RecordDelay.P50
	return trace.SubmitTime + time.Duration((g.random.Float64()*1.15-0.15)*float64(min(activeTime, 30*time.Second))).Round(time.Microsecond)
}

// drawSwitchIDs returns count switches that are not in usedIDs, and adds them to it.
func (g *generator) drawSwitchIDs(count int, usedIDs *[]string) []string {
	var switchIDs []string
	for len(switchIDs) < count {
		if switchID := fmt.Sprint("s", g.random.IntN(switchCount)); !slices.Contains(*usedIDs, switchID) {
			switchIDs, *usedIDs = append(switchIDs, switchID), append(*usedIDs, switchID)
		}
	}
	return switchIDs
}

func (g *generator) addFlow(id packet.FlowID) {
	f := Flow{ID: id, IPv6: g.drawChance(0.2), Protocol: choose(g, "tcp", "tcp", "udp"), Reply: g.drawChance(0.3)}
	if g.drawChance(0.08) {
		f.Protocol = map[bool]string{false: "icmp", true: "icmpv6"}[f.IPv6]
	} else if g.drawChance(0.25) {
		f.SourcePortCount = choose(g, 2, 4, 6)
	}
	f.FromOutside = g.drawChance(0.12)
	f.ToOutside = !f.FromOutside && g.drawChance(0.15)
	if g.drawChance(0.25) {
		f.Sizes = []traffic.SizeRange{{Minimum: 100, Maximum: 300}, {Minimum: 1200, Maximum: 1400}}
	}
	f.Route = g.drawRoute(&f)

	first := g.drawTrace(&f, firstSubmitTime+g.drawDuration(time.Millisecond, 3*time.Second))
	f.Pattern = choose(g, traffic.Steady, traffic.Steady, traffic.Steady, traffic.Poisson, traffic.Poisson, traffic.Burst)
	f.PacketsPerSecond = first.MarksPerSecond * choose(g, 0.5, 0.9, 1, 1.2)
	switch {
	case g.drawChance(0.03):
		f.Pattern, f.PacketsPerSecond = traffic.Idle, 0
	case g.drawChance(0.06):
		f.Pattern, f.PacketsPerSecond = traffic.Sparse, choose(g, 0.2, 1)
	case g.drawChance(0.01):
		f.PacketsPerSecond = 10 * first.MarksPerSecond
	}
	if f.Pattern == traffic.Burst {
		f.BurstSize = choose(g, 2, 5)
	}
	if g.drawChance(0.04) {
		f.End = max(first.SubmitTime, g.drawTime(first))
	}
	if !f.FromOutside && !f.ToOutside && !f.hasLoadBalancer() && g.drawChance(0.15) {
		f.Change = g.drawChange(&f, first)
	}
	for range choose(g, 0, 0, 0, 0, 0, 0, 1, 2) {
		g.drawTrace(&f, first.SubmitTime+g.drawDuration(time.Millisecond, 2*time.Second))
	}
	g.Flows = append(g.Flows, f)
	for range choose(g, 0, 0, 1, 1, 1, 2, 3) {
		g.addNetworkFault(&f, first)
	}
}

func (g *generator) drawRoute(f *Flow) []Stage {
	route := make([]Stage, choose(g, 1, 2, 2, 3, 3, 3, 4, 4, 4, 5, 6, 8))
	lastIndex := len(route) - 1
	hasBackends := lastIndex > 0 && !f.ToOutside && (!f.FromOutside || lastIndex > 1) && g.drawChance(0.15)
	var usedIDs []string
	for index := range route {
		stage, branchCount := &route[index], 1
		isBalancer := hasBackends && index == lastIndex-1
		switch {
		case index == 0 && f.FromOutside && lastIndex > 0:
			branchCount = choose(g, 1, 2)
		case index == lastIndex && hasBackends:
			branchCount = 2
		case index > 0 && index < lastIndex && !isBalancer && len(usedIDs) < index+2 && g.drawChance(0.2):
			branchCount = 2
		default:
			stage.HasSourceNAT = g.drawChance(0.15)
		}
		stage.SwitchIDs, stage.Link = g.drawSwitchIDs(branchCount, &usedIDs), choose(g, pb.Link_geneve, pb.Link_geneve, pb.Link_vxlan_gpe)
		if g.drawChance(0.005) {
			stage.Link = pb.Link_vxlan
		}
		stage.HasNoHeadroom = f.Sizes == nil && g.drawChance(0.005)
		stage.ResetsTTL = stage.lacksSpaceForMark()
		if g.drawChance(0.02) {
			stage.DenyRule = choose(g, defaultDenyRule, "deny-443")
		}
	}
	if lastIndex >= 2 && !f.FromOutside && g.drawChance(0.1) {
		route[lastIndex].SwitchIDs[0] = route[0].SwitchIDs[0]
	}
	return route
}

// drawChange returns a reroute of f, on which either VM may migrate.
func (g *generator) drawChange(f *Flow, trace *Trace) *RouteChange {
	firstID, lastID := f.Route[0].SwitchIDs[0], f.Route[len(f.Route)-1].SwitchIDs[0]
	usedIDs := []string{firstID, lastID}
	change := &RouteChange{Time: g.drawTime(trace), InventoryDelay: choose(g, 0, time.Second, time.Hour)}
	switch g.random.IntN(3) {
	case 0:
		firstID = g.drawSwitchIDs(1, &usedIDs)[0]
	case 1:
		lastID, change.SenderDelay = g.drawSwitchIDs(1, &usedIDs)[0], choose(g, 0, 500*time.Millisecond, time.Hour)
	}
	for _, switchID := range slices.Concat([]string{firstID}, g.drawSwitchIDs(choose(g, 1, 2, 3), &usedIDs), []string{lastID}) {
		change.Route = append(change.Route, Stage{SwitchIDs: []string{switchID}, Link: pb.Link_geneve})
	}
	return change
}

// drawTrace adds a trace of f, and returns a copy of it.
func (g *generator) drawTrace(f *Flow, submitTime time.Duration) *Trace {
	trace := Trace{
		// The tag has bits in most of its bytes, so that a swap of its bytes changes it.
		Tag: g.random.Uint64()>>10<<4 | uint64(len(g.Traces)), FlowID: f.ID, SubmitTime: submitTime,
		PacketCap: choose[uint32](g, 1, 3, 8, 12, 12, 12, 20, 20, 20, 30), MarksPerSecond: choose[float64](g, 5, 10, 10, 30),
		Window: choose(g, 3*time.Second, 8*time.Second, 8*time.Second), Deadline: choose(g, 10*time.Second, time.Minute, time.Minute, time.Minute, 90*time.Second),
		Probe: g.drawChance(0.08) && f.FilterMinSize == 0,
	}
	if g.drawChance(0.02) {
		trace.PacketCap, trace.MarksPerSecond, trace.Window, trace.Deadline = choose[uint32](g, 80, 100, 150), 30, 20*time.Second, 90*time.Second
	}
	if g.isFullSize {
		trace.PacketCap, trace.MarksPerSecond, trace.Window, trace.Deadline = 300, max(10, trace.MarksPerSecond), time.Minute, 5*time.Minute
	}
	trace.TraceReplies = !trace.Probe && (f.Reply || g.drawChance(0.2))
	hintShare := choose(g, 0, 0.5, 1, 1)
	for _, stage := range f.Route[1:] {
		for _, switchID := range stage.SwitchIDs {
			if g.drawChance(hintShare) && !slices.Contains(trace.HintSwitchIDs, switchID) {
				trace.HintSwitchIDs = append(trace.HintSwitchIDs, switchID)
			}
		}
	}
	if g.drawChance(0.2) {
		g.drawSwitchIDs(1, &trace.HintSwitchIDs)
	}
	if g.drawChance(0.03) {
		trace.CancelTime = max(submitTime+time.Millisecond, g.drawTime(&trace))
	}
	if g.drawChance(0.05) {
		trace.WatchTime = g.drawTime(&trace)
	}
	g.Traces = append(g.Traces, trace)
	return &trace
}
