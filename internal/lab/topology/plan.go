// Package topology compiles a scenario and a seed into a plan: switch tables, flows, traces, faults and the
// inventory. It is a pure function of its arguments, without I/O or clocks.
package topology

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// LeadTime is how long a flow runs before its arrival. The scenario's time 0 is the lab time LeadTime.
const LeadTime = 500 * time.Millisecond

// Plan is everything that a run does. Its times are lab times, which count from the start of the run; that holds for
// the spans of paths and network faults too.
type Plan struct {
	Scenario *scenario.Scenario
	Baseline faults.Baseline
	Switches []*Switch
	// Flows are in order of arrival, and Traces in order of submission.
	Flows  []*Flow
	Traces []*Trace
	Faults Faults

	random       *rand.Rand
	switchesByID map[string]*Switch
	fleet        *fleet
	networks     []*network
	// networksByTenant holds the networks of the fleet too.
	networksByTenant map[string]*network
	vmCount          int
	// The counters allocate flow IDs, fault IDs and addresses.
	flowIDCount, faultCount, addressCount uint32
}

// Switch is one stand-in switch with its initial tables.
type Switch struct {
	ID     string
	Role   scenario.Role
	Tables vswitch.Tables
	// failoverGroup is the ID of one of the switches with which a takeover connects this one. It is empty for a hypervisor.
	failoverGroup string
	zone, rack    string
	// partner is the other switch of its failover pair, or nil.
	partner *Switch
	// hasOffload is set if a use_offload fault covers the whole run.
	hasOffload bool
}

// Flow is one arrival of a flow group.
type Flow struct {
	// Name is the name of the group, followed by a number if the group has several flows.
	Name    string
	Tenant  string
	Group   *scenario.FlowGroup
	Arrival time.Duration
	// Traffic has one element, and one more for each migration of the source VM.
	Traffic []traffic.Flow
	Paths   []history.Path
	// Request traces the flow.
	Request *pb.TraceRequest
	// ReportGroups are the groups of the report that count the flow's traces.
	ReportGroups []string

	route      route
	migrations []*Migration
}

// Trace is one submission.
type Trace struct {
	Name       string
	SubmitTime time.Duration
	// Request may be shared with other traces, and may lack the note.
	Request *pb.TraceRequest
	Flow    *Flow
	// StaleInventory is set if the inventory does not name the switch that has the NIC at SubmitTime.
	StaleInventory bool
	// IsUnjudged leaves the trace out of the share that is judged against the ledger.
	IsUnjudged bool
}

// ErrRealNetwork is returned by Compile for a scenario that package realnet runs.
var ErrRealNetwork = errors.New("a scenario with a real_network works only with `hoptrace-lab run`")

// Compile returns the plan of source for seed.
func Compile(source *scenario.Scenario, seed uint64) (*Plan, error) {
	if source.RealNetwork != nil {
		return nil, ErrRealNetwork
	}
	plan := &Plan{
		Scenario: source,
		Baseline: faults.Baseline{
			Seed:        seed,
			ArmingDelay: faults.Delay(source.Switches.ArmingDelay),
			RecordDelay: faults.Delay(source.Switches.RecordDelay),
		},
		random:           rand.New(rand.NewPCG(seed, 0)),
		switchesByID:     map[string]*Switch{},
		networksByTenant: map[string]*network{},
	}
	if source.Fleet != nil {
		plan.generateFleet()
	}
	// The flows fail over in a zone loss, and the other faults choose their switches by the flows.
	if err := plan.compileScenarioFaults(true); err != nil {
		return nil, err
	}
	for index := range source.Flows {
		plan.addArrivals(&source.Flows[index])
	}
	slices.SortStableFunc(plan.Flows, func(a, b *Flow) int { return cmp.Compare(a.Arrival, b.Arrival) })
	for _, added := range plan.Flows {
		if err := plan.compileFlow(added); err != nil {
			return nil, fmt.Errorf("flow %s: %w", added.Name, err)
		}
	}
	slices.SortStableFunc(plan.Traces, func(a, b *Trace) int { return cmp.Compare(a.SubmitTime, b.SubmitTime) })
	if err := plan.compileScenarioFaults(false); err != nil {
		return nil, err
	}
	for _, member := range plan.Switches {
		if member.Role != scenario.Hypervisor && member.Role != scenario.Router {
			ensureExternalPort(&member.Tables)
		}
	}
	return plan, nil
}

// compileScenarioFaults compiles the top-level faults that are zone losses, or the others.
func (p *Plan) compileScenarioFaults(areZoneLosses bool) error {
	for index := range p.Scenario.Faults {
		fault := &p.Scenario.Faults[index]
		if fault.IsZoneLoss() != areZoneLosses {
			continue
		}
		if err := p.compileScenarioFault(&p.Faults, fault, LeadTime); err != nil {
			return fmt.Errorf("faults[%d]: %w", index, err)
		}
	}
	return nil
}

// OmitGroup removes the flows and the traces of the report group name. All else stays as the seed drew it.
func (p *Plan) OmitGroup(name string) error {
	flowCount := len(p.Flows)
	p.Flows = slices.DeleteFunc(p.Flows, func(member *Flow) bool { return slices.Contains(member.ReportGroups, name) })
	p.Traces = slices.DeleteFunc(p.Traces, func(trace *Trace) bool { return slices.Contains(trace.Flow.ReportGroups, name) })
	if len(p.Flows) == flowCount || len(p.Flows) == 0 {
		return fmt.Errorf("the omitted group is %q, expected a report group that has some of the flows", name)
	}
	return nil
}

// Shift moves every time of p later by offset, except that a fault that is active from 0 stays so.
func (p *Plan) Shift(offset time.Duration) {
	for _, shifted := range p.Flows {
		shifted.Arrival += offset
		for index := range shifted.Traffic {
			shifted.Traffic[index].Start += offset
			shiftUnlessZero(&shifted.Traffic[index].End, offset)
		}
		for index := range shifted.Paths {
			shiftUnlessZero(&shifted.Paths[index].Start, offset)
			shiftUnlessZero(&shifted.Paths[index].End, offset)
		}
	}
	for _, trace := range p.Traces {
		trace.SubmitTime += offset
	}
	p.Faults.shift(offset)
}

func shiftUnlessZero[T ~int64](instant *T, offset time.Duration) {
	if *instant != 0 {
		*instant += T(offset)
	}
}

// VMCount returns the number of VMs in the inventory.
func (p *Plan) VMCount() int { return p.vmCount }

// addArrivals appends one Flow, not yet compiled, for each arrival of group.
func (p *Plan) addArrivals(group *scenario.FlowGroup) {
	var arrivals []time.Duration
	for _, phase := range group.Arrivals {
		for index := range phase.Count {
			// Given their number, the arrivals of a Poisson process are independent and uniform.
			position := p.random.Float64()
			if phase.Pattern == traffic.Steady {
				position = float64(index) / float64(phase.Count)
			}
			arrivals = append(arrivals, LeadTime+*phase.Start+time.Duration(position*float64(phase.Duration)))
		}
	}
	slices.Sort(arrivals)
	for index, arrival := range arrivals {
		p.Flows = append(p.Flows, &Flow{Name: numberName(group.Name, "/", index, len(arrivals)), Group: group, Arrival: arrival})
	}
}

// numberName returns name for the only element of a list, and otherwise appends separator and index + 1.
func numberName(name, separator string, index, count int) string {
	if count == 1 {
		return name
	}
	return fmt.Sprint(name, separator, index+1)
}

func (p *Plan) compileFlow(added *Flow) error {
	group := added.Group
	path := drawWeighted(p.random, group.PathMix, func(choice scenario.WeightedPath) float64 { return choice.Weight }).Path
	added.route = p.drawRoute(group, path, added.Arrival)
	added.Tenant = added.route.network.tenant
	added.Traffic = []traffic.Flow{p.buildTraffic(added)}
	added.Request = buildRequest(added)
	for switchID, tables := range added.route.buildTables(added.Traffic[0].ID) {
		mergeTables(&p.switchesByID[switchID].Tables, tables)
	}

	flowFaults := group.Faults
	if len(group.FaultMix) > 0 {
		drawn := drawWeighted(p.random, group.FaultMix, func(choice scenario.WeightedFaults) float64 { return choice.Weight })
		flowFaults = slices.Concat(flowFaults, drawn.Faults)
	}
	var compiled Faults
	if err := p.compileFlowFaults(&compiled, added, flowFaults, added.Arrival); err != nil {
		return err
	}
	if added.ReportGroups = group.ReportGroups; p.losesBesideDeadStandby(&compiled, added) {
		added.ReportGroups = append(slices.Clip(added.ReportGroups), DeadStandbyGroup)
	}
	p.addFailovers(&compiled, added)
	for switchID, tables := range compiled.Tables {
		mergeTables(&p.switchesByID[switchID].Tables, tables)
	}
	p.Faults.append(&compiled)
	if group.Background {
		return nil
	}
	p.addTraces(added)
	var err error
	added.Paths, err = p.computePaths(added, &compiled)
	return err
}

// ensureSwitch returns the switch with id, which it creates with role if there is none.
func (p *Plan) ensureSwitch(id string, role scenario.Role) *Switch {
	found := p.switchesByID[id]
	if found == nil {
		found = &Switch{ID: id, Role: role}
		if role != scenario.Hypervisor {
			found.failoverGroup = id
		}
		p.switchesByID[id] = found
		p.Switches = append(p.Switches, found)
	}
	return found
}

func drawWeighted[T any](random *rand.Rand, choices []T, getWeight func(T) float64) T {
	var total float64
	for _, choice := range choices {
		total += getWeight(choice)
	}
	remaining := random.Float64() * total
	for _, choice := range choices {
		if remaining -= getWeight(choice); remaining < 0 {
			return choice
		}
	}
	return choices[len(choices)-1]
}
