package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// lossySampleSize is the number of marks after which the trace of a lossy flow may end.
const lossySampleSize = 66

// Faults are the occurrences of faults, with their targets chosen and their times drawn.
type Faults struct {
	// The switches time the Network and Tracer faults themselves.
	Network []*history.NetworkFault
	Tracer  []*faults.Fault
	// The lab performs Migrations and Actions at their times.
	Migrations []*Migration
	Actions    []*Action
	// Backlogs end some of the Tracer faults early.
	Backlogs []Backlog
	// ZoneLosses describe some of the Tracer faults.
	ZoneLosses []history.ZoneLoss
	// Tables are the routes of detours. Those of Plan.Faults are already part of Plan.Switches.
	Tables TableSet
}

// Backlog is a hold of records that the lab ends as soon as RecordCount more records wait than at its start.
type Backlog struct {
	Hold        *faults.Fault
	RecordCount int
}

// Action is a fault that the lab applies from outside: any fault of a controller or collector, whose nodes are
// selected at Start, and at SwitchIDs fill_rule_table and the faults of their processes.
type Action struct {
	ID string
	// An End of 0 means that the fault does not end.
	Start, End time.Duration
	Fault      *scenario.Fault
	SwitchIDs  []string
}

// Delay returns a copy of a that starts and ends later by offset.
func (a *Action) Delay(offset time.Duration) *Action {
	delayed := *a
	if delayed.Start += offset; a.End != 0 {
		delayed.End += offset
	}
	return &delayed
}

func (f *Faults) append(other *Faults) {
	f.Network = append(f.Network, other.Network...)
	f.Tracer = append(f.Tracer, other.Tracer...)
	f.Migrations = append(f.Migrations, other.Migrations...)
	f.Actions = append(f.Actions, other.Actions...)
	f.Backlogs = append(f.Backlogs, other.Backlogs...)
}

func (f *Faults) shift(offset time.Duration) {
	for _, fault := range f.Network {
		shiftUnlessZero(&fault.Start, offset)
		shiftUnlessZero(&fault.End, offset)
	}
	for _, fault := range f.Tracer {
		shiftUnlessZero(&fault.Start, offset)
		shiftUnlessZero(&fault.End, offset)
	}
	for index := range f.ZoneLosses {
		shiftUnlessZero(&f.ZoneLosses[index].Start, offset)
		shiftUnlessZero(&f.ZoneLosses[index].End, offset)
	}
	for _, migration := range f.Migrations {
		migration.Time += offset
	}
	for _, action := range f.Actions {
		action.Start += offset
		shiftUnlessZero(&action.End, offset)
	}
}

// occurrence is one repetition of a fault. A start of 0 precedes the first agents, and an end of 0 is never.
type occurrence struct {
	*scenario.Fault
	id         string
	start, end time.Duration
}

// isLastingOffload reports whether o gives every agent of its switches an offload.
func (o *occurrence) isLastingOffload() bool {
	return o.Kind == scenario.Kind(faults.UseOffload) && o.start == 0 && o.end == 0 && *o.Probability == 1
}

// drawOccurrences returns the repetitions of fault, whose times count from origin. A lasting fault without a start
// begins at earlyStart, so that it is active before the first packet.
func (p *Plan) drawOccurrences(fault *scenario.Fault, origin, earlyStart time.Duration) []occurrence {
	drawDelay := func(delay scenario.Delay) time.Duration {
		return faults.Delay(delay).ComputeQuantile(max(p.random.Float64(), 1e-12))
	}
	occurrences := make([]occurrence, fault.RepeatCount)
	for index := range occurrences {
		p.faultCount++
		drawn := occurrence{Fault: fault, id: fmt.Sprintf("%s-%d", fault.Kind, p.faultCount)}
		drawn.start = origin + time.Duration(index)*fault.RepeatInterval + drawDelay(fault.Start)
		if fault.Duration != (scenario.Delay{}) {
			drawn.end = drawn.start + max(1, drawDelay(fault.Duration))
		}
		isInstant := fault.Kind == scenario.Restart || fault.Kind == scenario.Migrate ||
			fault.IsControlPlaneFault() || fault.IsSwitchProcessFault()
		if fault.Start == (scenario.Delay{}) && index == 0 && !isInstant {
			drawn.start = earlyStart
			if drawn.end != 0 {
				drawn.start = max(earlyStart, origin-LeadTime, 1)
			}
		}
		occurrences[index] = drawn
	}
	return occurrences
}

// CompileFault returns the occurrences of fault for a cluster that runs p, with times that count from now. The fault
// applies to each flow of the group groupName, or to nodes if groupName is empty.
func (p *Plan) CompileFault(fault *scenario.Fault, groupName string, now time.Duration) (*Faults, error) {
	started := *fault
	started.Start = cmp.Or(fault.Start, scenario.Delay{P50: time.Nanosecond})
	var compiled Faults
	if groupName == "" {
		return &compiled, p.compileScenarioFault(&compiled, &started, now)
	}
	if (fault.Kind == scenario.Reroute || fault.Kind == scenario.Migrate || fault.Kind == scenario.Takeover) && p.switchesByID[fault.To] == nil {
		return nil, fmt.Errorf("to is %q, expected the name of a running switch", fault.To)
	}
	for _, member := range p.Flows {
		if member.Group.Name == groupName {
			if err := p.compileFlowFaults(&compiled, member, []scenario.Fault{started}, now); err != nil {
				return nil, err
			}
		}
	}
	return &compiled, nil
}

// compileScenarioFault appends the occurrences of fault, which belongs to no flow, to compiled.
func (p *Plan) compileScenarioFault(compiled *Faults, fault *scenario.Fault, origin time.Duration) error {
	for _, drawn := range p.drawOccurrences(fault, origin, 0) {
		if fault.IsControlPlaneFault() {
			compiled.Actions = append(compiled.Actions, &Action{ID: drawn.id, Start: drawn.start, End: drawn.end, Fault: fault})
			continue
		}
		switchIDs, err := p.selectSwitches(fault, drawn.start)
		if err != nil {
			return err
		}
		if fault.IsZoneLoss() {
			span := history.Span{Start: ledger.Time(drawn.start), End: ledger.Time(drawn.end)}
			compiled.ZoneLosses = append(compiled.ZoneLosses, history.ZoneLoss{Span: span, Zone: fault.Zone, FaultID: drawn.id})
		}
		if !fault.IsNetworkFault() {
			p.addSwitchFault(compiled, drawn, switchIDs)
			continue
		}
		for _, switchID := range switchIDs {
			if err := p.addNetworkFault(compiled, switchID, drawn, buildNetworkFault(drawn)); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectSwitches returns the switches that fault selects at instant.
func (p *Plan) selectSwitches(fault *scenario.Fault, instant time.Duration) ([]string, error) {
	if !slices.Contains([]string{scenario.All, scenario.Random, scenario.Busiest}, fault.Switch) {
		if p.switchesByID[fault.Switch] == nil {
			return nil, fmt.Errorf("switch is %q, expected all, random, busiest or the name of a switch of the scenario", fault.Switch)
		}
		return []string{fault.Switch}, nil
	}
	var candidates []string
	for _, member := range p.Switches {
		if member.Role == cmp.Or(fault.Role, member.Role) && member.zone == cmp.Or(fault.Zone, member.zone) {
			candidates = append(candidates, member.ID)
		}
	}
	if len(candidates) == 0 {
		return nil, fmt.Errorf("role is %q and zone is %q, but the scenario has no such switch", fault.Role, fault.Zone)
	}
	if fault.Switch == scenario.All {
		return candidates, nil
	}
	// A random switch is one that a running trace crosses, while there are any: most of a fleet is idle.
	loads := p.computeLoads(instant)
	if fault.Switch == scenario.Random {
		for id := range maps.Keys(loads) {
			loads[id] = min(1, float64(int(loads[id])))
		}
	}
	p.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b string) int { return cmp.Compare(loads[b], loads[a]) })
	return candidates[:min(fault.Count, len(candidates))], nil
}

// computeLoads returns, by switch, the number of flows that are being traced at instant if nothing delays their
// traces. The other flows add less than 1 in all, to break ties.
func (p *Plan) computeLoads(instant time.Duration) map[string]float64 {
	loads := map[string]float64{}
	lossyFlows, lossySwitches := map[packet.FlowID]bool{}, map[string]bool{}
	for _, fault := range p.Faults.Network {
		if fault.Fault.Kind != vswitch.FaultDrop && fault.Fault.Kind != vswitch.FaultExhaustQueue || !fault.Contains(ledger.Time(instant)) {
			continue
		}
		if len(fault.Fault.Flows) == 0 {
			lossySwitches[fault.SwitchID] = true
		} else {
			lossyFlows[fault.Fault.Flows[0].Forward()] = true
		}
	}
	for _, member := range p.Flows {
		load, trace := 1/float64(2*len(p.Flows)+1), &member.Group.Trace
		packetCount, switchIDs := trace.PacketCap, member.route.listSwitchIDs()
		if lossyFlows[member.Traffic[0].ID] || slices.ContainsFunc(switchIDs, func(id string) bool { return lossySwitches[id] }) {
			packetCount = min(packetCount, lossySampleSize)
		}
		markingTime := time.Duration(float64(packetCount) / trace.MarksPerSecond * float64(time.Second))
		if age := instant - member.Arrival; !member.Group.Background && age >= 0 && age < min(markingTime, trace.Window) {
			load = 1
		}
		for _, id := range switchIDs {
			loads[id] += load
		}
	}
	return loads
}

// addSwitchFault appends drawn, a tracer fault of switchIDs, to compiled.
func (p *Plan) addSwitchFault(compiled *Faults, drawn occurrence, switchIDs []string) {
	if drawn.Kind == scenario.FillRuleTable || drawn.IsSwitchProcessFault() {
		compiled.Actions = append(compiled.Actions,
			&Action{ID: drawn.id, Start: drawn.start, End: drawn.end, Fault: drawn.Fault, SwitchIDs: switchIDs})
		return
	}
	if drawn.Switch == scenario.All && drawn.Role == "" && drawn.Zone == "" {
		switchIDs = nil
	}
	fault := &faults.Fault{
		ID: drawn.id, Kind: faults.Kind(drawn.Kind), Switches: switchIDs, Collectors: drawn.Peers, Start: drawn.start, End: drawn.end,
		Probability: *drawn.Probability, Delay: faults.Delay(drawn.Delay), StandingRuleOnly: drawn.StandingRuleOnly, SampleRulesOnly: drawn.SampleRulesOnly,
		MaxBufferBytes: drawn.MaxBufferBytes, MaxTraceRecordCount: drawn.MaxTraceRecordCount,
		ClockOffset: drawn.Offset, ClockRateErrorPPM: drawn.RateErrorPPM, RandomizeClock: drawn.Randomize,
	}
	switch drawn.Kind {
	case scenario.Kill:
		fault.Kind = faults.StopSwitch
	case scenario.PowerLoss:
		fault.Kind, fault.IsPowerLoss = faults.StopSwitch, true
	case scenario.Pause:
		fault.Kind = faults.PauseSwitch
	case scenario.LoseReplies:
		fault.Kind = faults.LoseStatuses
	case scenario.Restart:
		fault.Kind = faults.RestartAgent
		if drawn.ForwardingGap > 0 {
			fault.Kind, fault.End = faults.StopSwitch, fault.Start+drawn.ForwardingGap
		}
	case scenario.Partition:
		fault.Kind = map[string]faults.Kind{
			"": faults.Partition, scenario.Outgoing: faults.PartitionToCollectors, scenario.Incoming: faults.PartitionFromCollectors,
		}[drawn.OneWay]
	}
	fault.KeepsRecords = fault.StopsAgent() && !drawn.LosesRecords && !fault.IsPowerLoss
	compiled.Tracer = append(compiled.Tracer, fault)
	if drawn.UntilRecordCount > 0 {
		compiled.Backlogs = append(compiled.Backlogs, Backlog{fault, drawn.UntilRecordCount})
	}
}
