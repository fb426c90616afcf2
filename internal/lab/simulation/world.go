package simulation

import (
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

const (
	// startTime is when the switches start. The ledger takes 0 for no time.
	startTime = time.Millisecond
	// settleTime follows the last deadline. It covers the faults, the attachment period and the expiry of rules.
	settleTime = 5 * time.Minute
	// detectionDelay is how long after the end of a fault the collectors may still be taking traces back.
	detectionDelay = time.Second
	// maxCallbackCount in one second of virtual time ends a run as a livelock.
	maxCallbackCount = 500_000
)

// Failure is a broken promise. Kind is a gate of the checker, "refused_commit" (which covers verdict.Verify),
// "collector_warning", "unexpected_verdict", "livelock" or "panic".
type Failure struct {
	Kind, Cause string
	// Stack is set for a panic.
	Stack string
}

// Outcome is the result of one schedule. History and Result are nil after a panic or a livelock.
type Outcome struct {
	History  *history.History
	Result   *checker.Result
	Failures []Failure
}

// world is the state of one run.
type world struct {
	schedule *Schedule
	clock    virtualClock
	ledger   eventlog.Builder
	history  *history.History
	failures []Failure

	nodes     []*node
	nodesByID map[string]*node
	// survey is set while packets take no time and are followed.
	survey      *survey
	guestStats  *traffic.Stats
	frameBuffer []byte

	collectors []*collector
	controller *controller
	// traces are those that have been acknowledged.
	traces        []*storedTrace
	finishedCount int
}

// Run simulates schedule and judges the run.
func Run(schedule *Schedule) (outcome Outcome) {
	defer func() {
		if cause := recover(); cause != nil {
			outcome = Outcome{Failures: []Failure{{Kind: "panic", Cause: fmt.Sprint(cause), Stack: string(debug.Stack())}}}
		}
	}()
	w := newWorld(schedule)
	if !w.clock.runUntil(time.Duration(w.history.Run.EndTime), maxCallbackCount) {
		return Outcome{Failures: []Failure{{Kind: "livelock", Cause: fmt.Sprintf("%d callbacks in one second, at %s", maxCallbackCount, w.clock.now)}}}
	}
	for _, n := range w.nodes {
		n.recordCounts()
	}
	w.history.Ledger = w.ledger.Build()
	result := checker.Check(w.history)
	w.addFindings("run", result.Findings)
	for index, trace := range w.history.Traces {
		w.addFindings(trace.Name, result.Traces[index].Findings)
	}
	return Outcome{History: w.history, Result: result, Failures: w.failures}
}

func (w *world) addFindings(name string, findings []checker.Finding) {
	for _, finding := range findings {
		w.failures = append(w.failures, Failure{Kind: string(finding.Gate), Cause: name + ": " + finding.Cause})
	}
}

func newWorld(schedule *Schedule) *world {
	w := &world{schedule: schedule, clock: virtualClock{now: startTime}, nodesByID: map[string]*node{}, guestStats: &traffic.Stats{}}
	w.history = &history.History{
		Run: history.Run{
			Scenario: "simulation", Seed: schedule.Seed, Baseline: schedule.Baseline, Scale: 1, ArmAhead: schedule.ArmAhead,
			TransitBound: schedule.TransitBound, AttachmentPeriod: attachmentPeriod, ClockTolerance: time.Microsecond,
			ControllerCount: 1, CollectorCount: schedule.CollectorCount,
		},
		NetworkFaults: schedule.NetworkFaults, TracerFaults: schedule.TracerFaults,
	}
	for flowIndex := range schedule.Flows {
		var running *runningFlow
		for traceIndex := range schedule.Traces {
			if trace := &schedule.Traces[traceIndex]; trace.FlowID == schedule.Flows[flowIndex].ID {
				if running == nil {
					running = w.addFlow(&schedule.Flows[flowIndex], trace.SubmitTime-leadTime)
				}
				w.addTrace(trace, running)
				w.history.Run.EndTime = max(w.history.Run.EndTime, ledger.Time(trace.SubmitTime+trace.Deadline+settleTime))
			}
		}
	}
	for _, fault := range schedule.NodeFaults {
		w.history.Run.EndTime = max(w.history.Run.EndTime, ledger.Time(fault.End+settleTime))
	}
	w.injectFaults()
	for _, n := range w.nodes {
		n.injector.Start(n.vswitch)
	}
	w.history.Run.SwitchCount = len(w.nodes)
	w.startCollectors()
	w.startController()
	return w
}

func (w *world) injectFaults() {
	for _, injected := range w.schedule.NetworkFaults {
		fault := injected.Fault
		fault.StartAfter = max(0, time.Duration(injected.Start)-startTime)
		if injected.End != 0 {
			fault.Duration = time.Duration(injected.End) - startTime - fault.StartAfter
		}
		mustApply(w.getNode(injected.SwitchID).vswitch.InjectFault(fault))
	}
	for _, fault := range w.schedule.NodeFaults {
		recorded := &history.NodeFault{
			Span: history.Span{Start: ledger.Time(fault.Start), End: ledger.Time(fault.End + detectionDelay)}, Effect: history.CollectorFault,
			Node: fault.Node, Name: string(fault.Kind), IsDown: slices.Contains([]NodeFaultKind{CrashCollector, PauseCollector, IsolateCollector, StopStore}, fault.Kind),
		}
		switch fault.Kind {
		case StopStore:
			recorded.Effect = history.StoreFault
		case DriveAllTraces:
			// Only the start and the end of a second driver disturb a trace.
			ending := *recorded
			ending.Start, recorded.End = ledger.Time(fault.End), ledger.Time(fault.Start+detectionDelay)
			w.history.NodeFaults = append(w.history.NodeFaults, &ending)
		case RestoreStore:
			recorded.Effect, recorded.MayBeRestore = history.StoreFault, true
			w.scheduleRestore(fault)
		case FillRuleTable:
			recorded.Effect, recorded.End = history.RuleTableFull, ledger.Time(fault.End)
			target := w.getNode(fault.Node).vswitch
			w.clock.runAt(fault.Start, func() { target.SetMaxRuleCount(0) })
			w.clock.runAt(fault.End, func() { target.SetMaxRuleCount(vswitch.DefaultMaxRuleCount) })
		}
		w.history.NodeFaults = append(w.history.NodeFaults, recorded)
	}
	for _, fault := range w.schedule.TracerFaults {
		mustApply(fault.Validate())
		for _, n := range w.nodes {
			if fault.CoversSwitch(n.id) {
				n.injector.Inject(fault)
			}
		}
	}
}
