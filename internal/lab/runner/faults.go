package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/cluster"
	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/lab/topology"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

// injectedFault is what an operator needs to list and clear a fault.
type injectedFault struct {
	id, target string
	// end is 0 for a fault that lasts until it is cleared.
	start, end time.Duration
	// cancel ends an action. It is nil for a fault that the switches time.
	cancel context.CancelFunc
}

// faultOutcome is the result of an action or a migration. Lab.mutex guards err.
type faultOutcome struct {
	start time.Duration
	// applied ends when the fault has taken effect, has failed or has been cleared.
	applied     context.Context
	markApplied context.CancelFunc
	err         error
}

// startFaultLocked runs perform in the background. The fault with id is over when perform returns.
func (l *Lab) startFaultLocked(id string, start time.Duration, perform func() error) {
	outcome := &faultOutcome{start: start}
	outcome.applied, outcome.markApplied = context.WithCancel(context.Background())
	l.faultOutcomes[id] = outcome
	l.background.Go(func() {
		defer outcome.markApplied()
		err := perform()
		l.reportFaultError(id, err)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if !errors.Is(err, context.Canceled) {
			outcome.err = err
		}
		for _, fault := range l.faults {
			if fault.id == id {
				fault.end = l.clock.Now()
			}
		}
	})
}

// markApplied tells those who wait for action that it has taken effect.
func (l *Lab) markApplied(action *topology.Action) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.faultOutcomes[action.ID].markApplied()
}

// needsLocalNodes reports whether action works on the processes of nodes, and not through the switches' control API.
func needsLocalNodes(action *topology.Action) bool {
	return action.Fault.Kind != scenario.FillRuleTable
}

// injectFaults sends batch with the faults of compiled that the switches time, and schedules the others.
func (l *Lab) injectFaults(compiled *topology.Faults, batch *updateBatch) error {
	var injected []*injectedFault
	for switchID, tables := range compiled.Tables {
		batch.applyTables(switchID, *tables)
	}
	for _, fault := range compiled.Network {
		batch.addNetworkFault(fault)
		injected = append(injected, &injectedFault{id: fault.Fault.ID, target: fault.SwitchID, start: time.Duration(fault.Start), end: time.Duration(fault.End)})
	}
	for _, fault := range compiled.Tracer {
		if fault.Start != 0 { // The others were part of the setup.
			batch.addTracerFault(fault)
		}
		end := fault.End
		if fault.Kind == faults.RestartAgent {
			end = fault.Start
		}
		injected = append(injected, &injectedFault{id: fault.ID, target: describeSwitches(fault.Switches), start: fault.Start, end: end})
	}
	if err := batch.send(l.ctx); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var holds sync.WaitGroup
	for _, backlog := range compiled.Backlogs {
		holds.Add(1)
		l.background.Go(func() {
			defer holds.Done()
			l.reportFaultError(backlog.Hold.ID, l.limitBacklog(backlog))
		})
	}
	for _, action := range compiled.Actions {
		ctx, cancel := context.WithCancel(l.ctx)
		injected = append(injected, &injectedFault{id: action.ID, target: describeTarget(action), start: action.Start, end: action.End, cancel: cancel})
		random := rand.New(rand.NewPCG(l.random.Uint64(), 0))
		l.startFaultLocked(action.ID, action.Start, func() error {
			defer cancel()
			if action.Fault.AfterBacklog {
				holds.Wait()
				return l.performAction(ctx, action.Delay(compiled.Backlogs[0].Hold.End-l.startTime), random)
			}
			return l.performAction(ctx, action, random)
		})
	}
	for _, migration := range compiled.Migrations {
		l.startFaultLocked(migration.ID, migration.Time, func() error { return l.performMigration(migration) })
	}
	l.faults = append(l.faults, injected...)
	return nil
}

// warnOfLateFaults names the faults that have not started by now, when every trace has its verdict.
func (l *Lab) warnOfLateFaults() {
	lateFaults := slices.DeleteFunc(slices.Clone(l.faults), func(fault *injectedFault) bool { return fault.start <= l.clock.Now() })
	if len(lateFaults) > 0 {
		l.logf("warning: %s, such as %s, would start after the last verdict", explain.FormatCount(len(lateFaults), "fault"), lateFaults[0].id)
	}
}

func describeSwitches(switchIDs []string) string {
	switch {
	case len(switchIDs) == 0:
		return "all switches"
	case len(switchIDs) > 4:
		return fmt.Sprintf("%d switches", len(switchIDs))
	default:
		return strings.Join(switchIDs, ", ")
	}
}

func describeTarget(action *topology.Action) string {
	if action.SwitchIDs != nil {
		return describeSwitches(action.SwitchIDs)
	}
	var selectors []string
	if action.Fault.Controller != "" {
		selectors = append(selectors, "controller: "+action.Fault.Controller)
	}
	if action.Fault.Collector != "" {
		selectors = append(selectors, "collector: "+action.Fault.Collector)
	}
	return strings.Join(selectors, ", ")
}

// reportFaultError fails the run: one in which a fault was not applied would pass more easily than its scenario says.
func (l *Lab) reportFaultError(id string, err error) {
	if err != nil && l.ctx.Err() == nil {
		l.logf("fault %s failed: %v", id, err)
		l.addProblem("fault %s failed: %v", id, err)
	}
}

// performAction applies action from its start until its end, or until ctx ends.
func (l *Lab) performAction(ctx context.Context, action *topology.Action, random *rand.Rand) error {
	if action.Fault.Kind == scenario.OldDisk && !l.Cluster.IsAttached() {
		if action.Fault.Age != 0 && !l.sleepUntil(ctx, action.Start-action.Fault.Age) {
			return nil
		}
		if err := l.Cluster.SnapshotDisks(action.ID); err != nil {
			return err
		}
	}
	switch {
	case !l.sleepUntil(ctx, action.Start):
		return nil
	case !needsLocalNodes(action):
		return l.fillRuleTables(ctx, action)
	case l.Cluster.IsAttached():
		l.logf("operator: apply %s now (%s)", action.ID, describeTarget(action))
		l.markApplied(action)
		if action.End != 0 && l.sleepUntil(ctx, action.End) {
			l.logf("operator: end %s now", action.ID)
		}
		return nil
	case action.Fault.IsSwitchProcessFault():
		return l.holdProcessFault(ctx, action)
	}
	selection, err := l.Cluster.SelectNodes(ctx, action.Fault, random)
	if err != nil {
		return err
	}
	if action.Fault.Kind != scenario.Restart {
		return l.holdFault(ctx, action, selection)
	}
	for _, node := range selection.Nodes {
		if node.IsRemoved() { // It would never become ready.
			continue
		}
		if err := l.holdFault(ctx, action, cluster.Selection{Nodes: []*cluster.Node{node}, Leader: selection.Leader}); err != nil {
			return err
		}
		l.markApplied(action) // The node may never become ready.
		if err := cluster.WaitUntilReady(ctx, node); err != nil {
			return err
		}
	}
	return nil
}

// holdFault applies action to the nodes of selection, and ends it after its duration.
func (l *Lab) holdFault(ctx context.Context, action *topology.Action, selection cluster.Selection) error {
	var names []string
	var records []*history.NodeFault
	controllerCount := len(slices.DeleteFunc(slices.Clone(selection.Nodes), func(node *cluster.Node) bool { return node.Role != cluster.Controller }))
	for _, node := range selection.Nodes {
		names = append(names, node.Name)
		switch {
		case node.Role == cluster.Collector:
			records = append(records, l.beginNodeFault(history.CollectorFault, node.Name, action.ID))
		case node.Role == cluster.Controller && (node == selection.Leader || 2*controllerCount > len(l.controllers)):
			records = append(records, l.beginNodeFault(history.StoreFault, node.Name, action.ID))
		case node.Role == cluster.Controller:
			records = append(records, l.beginNodeFault(history.ControllerFault, node.Name, action.ID))
		}
	}
	for _, record := range records {
		record.IsDown = action.Fault.StopsNode()
	}
	l.logf("%s: %s", action.ID, strings.Join(names, ", "))
	endFault, err := l.Cluster.ApplyFault(action.Fault, selection.Nodes, action.ID)
	kind := action.Fault.Kind
	if err != nil || kind == scenario.AddCollector {
		l.endNodeFaults(records...)
		return err
	}
	if isInstant := action.End == 0 && (kind == scenario.Restart || kind == scenario.EmptyDisk || kind == scenario.OldDisk); !isInstant {
		if l.waitForEnd(ctx, action); l.ctx.Err() != nil {
			return nil
		}
		l.logf("%s ends", action.ID)
	}
	defer l.endNodeFaults(records...)
	return endFault()
}

// waitForEnd returns when action, which has taken effect, has lasted its duration from now, or ctx ends.
func (l *Lab) waitForEnd(ctx context.Context, action *topology.Action) {
	l.markApplied(action)
	if action.End == 0 {
		<-ctx.Done()
		return
	}
	l.sleepUntil(ctx, l.clock.Now()+action.End-max(action.Start, l.startTime-topology.LeadTime))
}

func (l *Lab) beginNodeFault(effect history.Effect, node, name string) *history.NodeFault {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record := &history.NodeFault{Span: history.Span{Start: l.getTime()}, Effect: effect, Node: node, Name: name}
	l.history.NodeFaults = append(l.history.NodeFaults, record)
	return record
}

func (l *Lab) endNodeFaults(records ...*history.NodeFault) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range records {
		record.End = l.getTime()
	}
}
