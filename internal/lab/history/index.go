package history

import (
	"cmp"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Index looks up the parts of a History by switch, flow and tag. It is safe for concurrent use.
type Index struct {
	*History
	// ControlFaults are the node faults of collectors and controllers.
	ControlFaults []*NodeFault
	// Outages are the times without a quorum of controllers or without any collector, in order.
	Outages []Span

	networkFaults map[networkFaultKey][]*NetworkFault
	// tracerFaults holds indexes into TracerFaults by switch ID; the key "" is for those that cover all switches.
	tracerFaults map[string][]int
	switchFaults map[string][]*NodeFault
	switches     map[string]*ledger.Switch
	hops         map[mark.Tag][]*ledger.Hop
	flowCounts   map[packet.FlowID][]*ledger.FlowCounts
	traceCounts  map[string]int
	tracesByFlow map[packet.FlowID][]*Trace
}

// networkFaultKey has a flowID of 0 for the faults that select all flows.
type networkFaultKey struct {
	switchID string
	flowID   packet.FlowID
}

// NewIndex returns an index of h, which must not change afterwards.
func NewIndex(h *History) *Index {
	index := &Index{
		History: h, networkFaults: map[networkFaultKey][]*NetworkFault{}, tracerFaults: map[string][]int{},
		switchFaults: map[string][]*NodeFault{}, switches: map[string]*ledger.Switch{}, hops: map[mark.Tag][]*ledger.Hop{},
		traceCounts: map[string]int{}, tracesByFlow: map[packet.FlowID][]*Trace{}, flowCounts: map[packet.FlowID][]*ledger.FlowCounts{},
	}
	for _, fault := range h.NetworkFaults {
		for _, flowID := range listOrZero(fault.Fault.Flows) {
			key := networkFaultKey{fault.SwitchID, flowID}
			index.networkFaults[key] = append(index.networkFaults[key], fault)
		}
	}
	for faultIndex, fault := range h.TracerFaults {
		for _, switchID := range listOrZero(fault.Switches) {
			index.tracerFaults[switchID] = append(index.tracerFaults[switchID], faultIndex)
		}
	}
	for _, fault := range h.NodeFaults {
		if fault.Effect == CollectorFault || fault.Effect == ControllerFault || fault.Effect == StoreFault {
			index.ControlFaults = append(index.ControlFaults, fault)
		} else {
			index.switchFaults[fault.Node] = append(index.switchFaults[fault.Node], fault)
		}
	}
	index.Outages = findOutages(&h.Run, index.ControlFaults)
	for _, switchLedger := range h.Ledger.Switches {
		index.switches[switchLedger.SwitchID] = switchLedger
	}
	for _, hop := range h.Ledger.Hops {
		index.hops[hop.Tag] = append(index.hops[hop.Tag], hop)
	}
	delete(index.hops, 0) // They concern no trace, and every switch may have one. A refused trace has that tag.
	for _, counts := range h.Ledger.Flows {
		index.flowCounts[counts.FlowID] = append(index.flowCounts[counts.FlowID], counts)
	}
	for _, trace := range h.Traces {
		if len(trace.Flows) > 0 {
			index.tracesByFlow[trace.Flows[0].ID] = append(index.tracesByFlow[trace.Flows[0].ID], trace)
		}
		for _, switchID := range trace.ListSwitchIDs() {
			index.traceCounts[switchID]++
		}
	}
	return index
}

// listOrZero returns values, or one zero value if values is empty.
func listOrZero[Value comparable](values []Value) []Value {
	if len(values) == 0 {
		return make([]Value, 1)
	}
	return values
}

// ListNetworkFaults returns the faults of switchID that select flowID.
func (i *Index) ListNetworkFaults(switchID string, flowID packet.FlowID) []*NetworkFault {
	if flowID == 0 {
		return i.networkFaults[networkFaultKey{switchID, 0}]
	}
	return slices.Concat(i.networkFaults[networkFaultKey{switchID, 0}], i.networkFaults[networkFaultKey{switchID, flowID}])
}

var effectsByKind = map[faults.Kind]Effect{
	faults.RestartAgent: SwitchRestart, faults.StopSwitch: SwitchRestart, faults.StopAgent: AgentOutage,
	faults.PauseSwitch: SwitchPause, faults.StallDatapath: DatapathStall,
}

// ListSwitchFaults returns the node faults of switchID, and its tracer faults that have such an effect.
func (i *Index) ListSwitchFaults(switchID string) []*NodeFault {
	switchFaults := slices.Clip(i.switchFaults[switchID])
	for _, fault := range i.BuildPlan(switchID).Faults {
		if effect, found := effectsByKind[fault.Kind]; found {
			converted := &NodeFault{Span: i.Run.ConvertFaultSpan(fault), Effect: effect, Node: switchID, Name: fault.ID}
			switchFaults = append(switchFaults, converted)
		}
	}
	return switchFaults
}

// BuildPlan returns the tracer faults and the draws of switchID.
func (i *Index) BuildPlan(switchID string) faults.Plan {
	plan := faults.Plan{Baseline: i.Run.Baseline, SwitchID: switchID}
	faultIndexes := slices.Concat(i.tracerFaults[""], i.tracerFaults[switchID])
	slices.Sort(faultIndexes)
	for _, faultIndex := range slices.Compact(faultIndexes) {
		plan.Faults = append(plan.Faults, i.TracerFaults[faultIndex])
	}
	return plan
}

// GetSwitch returns the ledger of switchID, which is empty if the switch reported none.
func (i *Index) GetSwitch(switchID string) *ledger.Switch {
	if found := i.switches[switchID]; found != nil {
		return found
	}
	return &ledger.Switch{SwitchID: switchID}
}

// ListHops returns the ledger of tag.
func (i *Index) ListHops(tag mark.Tag) []*ledger.Hop { return i.hops[tag] }

// ListFlowCounts returns the ledger of the flows of trace in one direction.
func (i *Index) ListFlowCounts(trace *Trace, reply bool) FlowLedger {
	var listed FlowLedger
	for _, flowID := range trace.ListFlowIDs(reply) {
		listed = append(listed, i.flowCounts[flowID]...)
	}
	return listed
}

// CountTraces returns the number of traces that have switchID on a path.
func (i *Index) CountTraces(switchID string) int { return i.traceCounts[switchID] }

// ListFlowTraces returns the traces whose first flow has flowID.
func (i *Index) ListFlowTraces(flowID packet.FlowID) []*Trace { return i.tracesByFlow[flowID] }

// ConvertFaultSpan returns the time for which fault was in force.
func (r *Run) ConvertFaultSpan(fault *faults.Fault) Span {
	span := Span{Start: r.StartTime.Add(fault.Start)}
	if fault.Kind == faults.RestartAgent {
		span.End = span.Start + 1
	} else if fault.End != 0 {
		span.End = r.StartTime.Add(fault.End)
	}
	return span
}

// ListSwitchIDs returns each switch of t.Paths once.
func (t *Trace) ListSwitchIDs() []string {
	var switchIDs []string
	for _, path := range t.Paths {
		switchIDs = append(switchIDs, path.SwitchIDs...)
	}
	slices.Sort(switchIDs)
	return slices.Compact(switchIDs)
}

// ListFlowIDs returns the ID of each flow of t in one direction once.
func (t *Trace) ListFlowIDs(reply bool) []packet.FlowID {
	var flowIDs []packet.FlowID
	for index := range t.Flows {
		flowID := t.Flows[index].ID
		if reply {
			flowID = flowID.Reply()
		}
		if !slices.Contains(flowIDs, flowID) {
			flowIDs = append(flowIDs, flowID)
		}
	}
	return flowIDs
}

// Limits are the parameters of a trace.
type Limits struct {
	PacketCap        int
	MarksPerSecond   float64
	Window, Deadline time.Duration
	Probe            bool
	TracesReplies    bool
}

// ResolveLimits returns the parameters that the client asked for, with the controller's defaults for the others.
func (t *Trace) ResolveLimits() Limits {
	asked, stored := t.Request, t.Final.GetRequest()
	return Limits{
		PacketCap:      int(cmp.Or(asked.GetPacketCap(), stored.GetPacketCap(), 300)),
		MarksPerSecond: cmp.Or(asked.GetMarksPerSecond(), stored.GetMarksPerSecond(), 30),
		Window:         cmp.Or(asked.GetWindow().AsDuration(), stored.GetWindow().AsDuration(), time.Minute),
		Deadline:       cmp.Or(asked.GetDeadline().AsDuration(), stored.GetDeadline().AsDuration(), 5*time.Minute),
		Probe:          asked.GetProbe(),
		TracesReplies:  !asked.GetProbe() && asked.GetDirections() != pb.Directions_forward_only,
	}
}

// FindSubmission returns the first attempt to submit t, or nil.
func (t *Trace) FindSubmission() *Call {
	return t.FindFirstCall(func(call *Call) bool { return call.Method == CreateTrace }, func(call *Call) ledger.Time { return call.CallTime })
}

// IsRefused reports whether every submission of t got a definite refusal.
func (t *Trace) IsRefused() bool {
	return !slices.ContainsFunc(t.Calls, func(call Call) bool { return call.Method == CreateTrace && call.Status != StatusRefused })
}

// FindFirstCall returns the call of t for which isMatch holds and getTime is least, or nil.
func (t *Trace) FindFirstCall(isMatch func(*Call) bool, getTime func(*Call) ledger.Time) *Call {
	var first *Call
	for index := range t.Calls {
		if call := &t.Calls[index]; isMatch(call) && (first == nil || getTime(call) < getTime(first)) {
			first = call
		}
	}
	return first
}
