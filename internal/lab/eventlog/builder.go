package eventlog

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// LoadLedger builds the ledger from the event logs in directories, which it reads concurrently. All logs of one
// switch are in one directory.
func LoadLedger(directories ...string) (ledger.Ledger, error) {
	return LoadLedgerPart(ledger.Part{Count: 1}, directories)
}

// partFilter passes on the events of a part's tags, and those that concern no trace.
type partFilter struct {
	*Builder
	part ledger.Part
}

func (f partFilter) Record(event vswitch.Event) {
	if f.part.Contains(event.Tag) {
		f.Builder.Record(event)
	}
}

func (f partFilter) RecordTracer(event *TracerEvent) {
	if event.Tag == 0 || f.part.Contains(event.Tag) {
		f.Builder.RecordTracer(event)
	}
}

// LoadLedgerPart is LoadLedger with all switches and flows, but only the hops of part.
func LoadLedgerPart(part ledger.Part, directories []string) (ledger.Ledger, error) {
	builders := make([]Builder, len(directories))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, directory := range directories {
		group.Go(func() error { return ReadDirectory(directory, partFilter{&builders[index], part}) })
	}
	err := group.Wait()
	var merged ledger.Ledger
	for index := range builders {
		built := builders[index].Build()
		merged.Switches, merged.Hops = append(merged.Switches, built.Switches...), append(merged.Hops, built.Hops...)
		merged.Flows = append(merged.Flows, built.Flows...)
	}
	return merged, err
}

// Builder is the Recorder that builds a ledger in memory. Its zero value is empty. It is safe for concurrent use.
type Builder struct {
	mutex    sync.Mutex // Guards all fields.
	switches map[string]*switchState
	// switchOrder and hops are in the order of their first events.
	switchOrder  []*switchState
	hops         []*ledger.Hop
	flows        []*ledger.FlowCounts
	flowsByPoint map[vswitch.FlowPoint]*ledger.FlowCounts
	deferredHops map[*ledger.Hop]*deferredHop
	// firstSenders has the first packet that left a hop with the compact mark and a fingerprint.
	firstSenders map[hopFingerprint]mark.PacketID
}

type switchState struct {
	ledger.Switch
	hops           map[mark.Tag]*ledger.Hop
	isAgentRunning bool
	// finishedCounts are those of the switch's earlier processes.
	finishedCounts, counts Counts
}

// Build returns the ledger so far. Its hops and flows may change with later events.
func (b *Builder) Build() ledger.Ledger {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	built := ledger.Ledger{Hops: slices.Clone(b.hops), Flows: slices.Clone(b.flows)}
	for index, hop := range built.Hops {
		if deferred := b.deferredHops[hop]; deferred != nil {
			built.Hops[index] = deferred.joinRecords(hop, b.switches[hop.SwitchID].StandingRules)
		}
	}
	for _, state := range b.switchOrder {
		totals, result := state.finishedCounts.combine(state.counts), state.Switch
		result.ReceiveDropCount, result.PeakBufferBytes, result.AlteredCount = totals.ReceiveDropCount, totals.PeakBufferBytes, totals.AlteredCount
		result.UnmarkedEnteredCount, result.UnmarkedExitedCount = totals.UnmarkedEnteredCount, totals.UnmarkedExitedCount
		if totals != (Counts{}) || len(result.Stalls)+len(result.StandingRules)+len(result.RestartTimes)+len(result.BlockedDialTimes) > 0 {
			built.Switches = append(built.Switches, &result)
		}
	}
	return built
}

func (c Counts) combine(other Counts) Counts {
	return Counts{
		ReceiveDropCount:     c.ReceiveDropCount + other.ReceiveDropCount,
		PeakBufferBytes:      max(c.PeakBufferBytes, other.PeakBufferBytes),
		UnmarkedEnteredCount: c.UnmarkedEnteredCount + other.UnmarkedEnteredCount,
		UnmarkedExitedCount:  c.UnmarkedExitedCount + other.UnmarkedExitedCount,
		AlteredCount:         c.AlteredCount + other.AlteredCount,
	}
}

// Record adds a packet event.
func (b *Builder) Record(event vswitch.Event) {
	detail := describeEvent(&event)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hop := b.ensureHop(b.ensureSwitch(event.Switch), event.Tag)
	hop.AddEvent(ledger.Time(event.Time), event.PacketID, detail)
	if detail.IsCompact && detail.Action == ledger.Sent {
		b.addCompactLeave(hop, &event)
	}
	if event.IsDeferred {
		b.ensureDeferredHop(hop).addEvent(&event)
	}
}

// CountPacket counts one packet of period at point.
func (b *Builder) CountPacket(point vswitch.FlowPoint, period uint32) { b.AddCount(point, period, 1) }

// AddCount counts packetCount packets of period at point.
func (b *Builder) AddCount(point vswitch.FlowPoint, period, packetCount uint32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	counts := b.flowsByPoint[point]
	if counts == nil {
		if b.flowsByPoint == nil {
			b.flowsByPoint = map[vswitch.FlowPoint]*ledger.FlowCounts{}
		}
		counts = &ledger.FlowCounts{PeriodLength: vswitch.CountPeriod, FlowPoint: ledger.FlowPoint{
			FlowID: point.FlowID, SwitchID: point.Switch, Action: countedActions[point.Kind], Peer: point.Peer, IsFiltered: point.IsFiltered,
			Reason: point.Reason,
		}}
		b.flowsByPoint[point], b.flows = counts, append(b.flows, counts)
	}
	counts.Add(period, packetCount)
}

var countedActions = map[vswitch.EventKind]ledger.Action{
	vswitch.EventEntered: ledger.Entered, vswitch.EventArrived: ledger.Arrived, vswitch.EventSent: ledger.Sent,
	vswitch.EventDelivered: ledger.Delivered, vswitch.EventLost: ledger.Dropped, vswitch.EventDisplaced: ledger.Displaced,
}

func describeEvent(event *vswitch.Event) ledger.Detail {
	detail := ledger.Detail{
		HopIndex: event.HopIndex, Peer: event.Peer, Receiver: event.Receiver, Epoch: event.Epoch, IsDeferred: event.IsDeferred,
		FragmentOffset: event.FragmentOffset, FragmentLength: event.FragmentLength,
		Reason: event.Reason, RuleID: event.RuleID, RuleGroup: event.RuleGroup, Queue: event.Queue, MTU: event.MTU,
	}
	isFromPort := event.Link == pb.Link_vm_port || event.Link == pb.Link_external_port
	switch {
	case event.Kind == vswitch.EventMarked, event.Kind == vswitch.EventArrived && isFromPort:
		detail.Action, detail.Reply, detail.HookDuration = ledger.Marked, event.FlowID.IsReply(), event.HookDuration
	case event.Kind == vswitch.EventArrived:
		detail.Action, detail.MarkMissing, detail.IsCompact = ledger.Arrived, !event.Mark.IsValid(), event.Mark == vswitch.MarkCompact
	case event.Kind == vswitch.EventSent:
		detail.Action, detail.MarkMissing, detail.IsCompact = ledger.Sent, !event.Mark.IsValid(), event.Mark == vswitch.MarkCompact
	case event.Kind == vswitch.EventDelivered:
		detail.Action = ledger.Delivered
	case event.Kind == vswitch.EventWithheld:
		detail.Action = ledger.Withheld
	case event.Site == vswitch.SiteLink:
		detail.Action = ledger.LostOutbound
	case event.Site == vswitch.SiteReceive:
		detail.Action = ledger.LostInbound
	default:
		detail.Action = ledger.Dropped
	}
	return detail
}

// RecordTracer adds a tracer event.
func (b *Builder) RecordTracer(event *TracerEvent) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	state, eventTime := b.ensureSwitch(event.Switch), ledger.Time(event.Time)
	switch event.Kind {
	case ProcessStarted:
		// The previous process was killed if its agent is still running. The time of the kill is not known here.
		state.stopAgent(eventTime)
		state.finishedCounts, state.counts = state.finishedCounts.combine(state.counts), Counts{}
	case AgentStarted:
		state.isAgentRunning = true
	case AgentStopped:
		state.stopAgent(eventTime)
	case RuleRequested, RuleLive, RuleRefused, RuleRemoved:
		rules := &state.StandingRules
		if event.Tag != 0 {
			rules = &b.ensureHop(state, event.Tag).Rules
		}
		applyRuleEvent(rules, event)
	case SubscribeReceived:
		b.ensureHop(state, event.Tag).AddSubscribe(eventTime, event.Collector, event.DriverID)
	case SamplerRequested:
		b.ensureHop(state, event.Tag).AddSamplerRequest(ledger.SamplerRequest{Time: eventTime, Epoch: event.Epoch, SamplerLimits: event.Sampler})
	case ArmingConfirmed:
		b.ensureHop(state, event.Tag).AddStatus(eventTime, &pb.HopStatus{State: pb.ArmState_armed, Epoch: event.Epoch})
	case ClaimIncomplete:
		b.ensureHop(state, event.Tag).AddIncompleteClaim(eventTime, event.Epoch)
	case BatchSent:
		b.addCompactRecords(b.ensureHop(state, event.Tag), event)
		b.ensureHop(state, event.Tag).AddBatch(eventTime, event.Collector, event.Batch, func(time.Duration) ledger.Time { return ledger.Time(event.WatermarkTime) })
	case WorkerStalled:
		state.Stalls = append(state.Stalls, ledger.Stall{Start: eventTime.Add(-event.Duration), End: eventTime})
	case CountsChanged:
		state.counts = event.Counts
	case RequestSent:
		hop := b.ensureHop(state, event.Tag)
		hop.RequestTimes = append(hop.RequestTimes, eventTime)
	case MessageLost:
		hop := b.ensureHop(state, event.Tag)
		hop.LostMessageTimes = append(hop.LostMessageTimes, eventTime)
	case DialBlocked:
		state.BlockedDialTimes = append(state.BlockedDialTimes, eventTime)
	}
}

func applyRuleEvent(rules *[]ledger.Rule, event *TracerEvent) {
	eventTime := ledger.Time(event.Time)
	if event.Kind == RuleRequested {
		*rules = append(*rules, ledger.Rule{
			ID: event.RuleID, IsLogRule: event.RuleKind == agent.LogRule, IsCountRule: event.RuleKind == agent.CountRule, IsPortRule: event.IsPortRule, RequestTime: eventTime,
		})
		return
	}
	index := slices.IndexFunc(*rules, func(rule ledger.Rule) bool { return rule.ID == event.RuleID && rule.EndTime == 0 })
	switch {
	case index < 0: // The agent has stopped, which ended the rule.
	case event.Kind == RuleLive:
		(*rules)[index].LiveTime = eventTime
	default:
		(*rules)[index].EndTime, (*rules)[index].Refused = eventTime, event.Kind == RuleRefused
	}
}

func (s *switchState) stopAgent(stopTime ledger.Time) {
	if !s.isAgentRunning {
		return
	}
	s.isAgentRunning = false
	s.RestartTimes = append(s.RestartTimes, stopTime)
	endRules(s.StandingRules, stopTime)
	for _, hop := range s.hops {
		endRules(hop.Rules, stopTime)
	}
}

func endRules(rules []ledger.Rule, endTime ledger.Time) {
	for index := range rules {
		rules[index].EndTime = cmp.Or(rules[index].EndTime, endTime)
	}
}

func (b *Builder) ensureSwitch(switchID string) *switchState {
	state := b.switches[switchID]
	if state == nil {
		if b.switches == nil {
			b.switches = map[string]*switchState{}
		}
		state = &switchState{Switch: ledger.Switch{SwitchID: switchID}, hops: map[mark.Tag]*ledger.Hop{}}
		b.switches[switchID], b.switchOrder = state, append(b.switchOrder, state)
	}
	return state
}

func (b *Builder) ensureHop(state *switchState, tag mark.Tag) *ledger.Hop {
	hop := state.hops[tag]
	if hop == nil {
		hop = &ledger.Hop{Tag: tag, SwitchID: state.SwitchID}
		state.hops[tag], b.hops = hop, append(b.hops, hop)
	}
	return hop
}
