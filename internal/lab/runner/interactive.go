package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/scenario"
)

// StartTraffic starts the flows and the faults of the scenario, and submits no trace. A flow without a duration runs
// until the lab is closed.
func (l *Lab) StartTraffic() error {
	for _, planned := range l.Plan.Flows {
		for index := range planned.Traffic {
			planned.Traffic[index].IsCounted = false // Nothing is judged, and the event logs would grow without a bound.
		}
	}
	return l.startPlan()
}

// FaultInfo names one fault and what it applies to.
type FaultInfo struct {
	ID     string `json:"id"`
	Target string `json:"target"`
}

// InjectFault applies the fault in the YAML text definition, whose times count from now. It applies to the flow group
// groupName, or to nodes if groupName is empty.
func (l *Lab) InjectFault(definition, groupName string) ([]FaultInfo, error) {
	fault, err := l.options.Scenario.ParseFault([]byte(definition), groupName)
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	compiled, err := l.Plan.CompileFault(fault, groupName, l.clock.Now())
	earlierCount := len(l.faults)
	l.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	if err := l.injectFaults(compiled, l.switches.newBatch()); err != nil {
		return nil, err
	}
	var injected []FaultInfo
	for _, migration := range compiled.Migrations {
		injected = append(injected, FaultInfo{migration.ID, migration.OldSwitchID + " to " + migration.NewSwitchID})
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, fault := range l.faults[earlierCount:] {
		injected = append(injected, FaultInfo{fault.id, fault.target})
	}
	return injected, nil
}

// WaitUntilApplied returns when each fault of injected that is due has taken effect, or with the error of one.
func (l *Lab) WaitUntilApplied(ctx context.Context, injected []FaultInfo) error {
	dueTime := l.clock.Now() + time.Millisecond
	for _, info := range injected {
		l.mutex.Lock()
		outcome := l.faultOutcomes[info.ID]
		l.mutex.Unlock()
		if outcome == nil || outcome.start > dueTime {
			continue
		}
		select {
		case <-outcome.applied.Done():
		case <-ctx.Done():
			return ctx.Err()
		}
		l.mutex.Lock()
		err := outcome.err
		l.mutex.Unlock()
		if err != nil {
			return fmt.Errorf("fault %s failed: %w", info.ID, err)
		}
	}
	return nil
}

// ListFaults returns the faults that are active or will be, and those that have failed.
func (l *Lab) ListFaults() []FaultInfo {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var listed []FaultInfo
	for _, fault := range l.faults {
		if outcome := l.faultOutcomes[fault.id]; outcome != nil && outcome.err != nil {
			listed = append(listed, FaultInfo{fault.id, fmt.Sprintf("%s (failed: %v)", fault.target, outcome.err)})
		} else if fault.end == 0 || fault.end > l.clock.Now() {
			listed = append(listed, FaultInfo{fault.id, fault.target})
		}
	}
	return listed
}

// ClearFault ends the fault with id, or every fault if id is "all", and returns what it ended.
func (l *Lab) ClearFault(id string) ([]FaultInfo, error) {
	cleared := slices.DeleteFunc(l.ListFaults(), func(info FaultInfo) bool { return id != scenario.All && info.ID != id })
	if len(cleared) == 0 && id != scenario.All {
		return nil, fmt.Errorf("ID is %q, expected all or one that `hoptrace-lab fault list` shows", id)
	}
	batch := l.switches.newBatch()
	l.mutex.Lock()
	for _, fault := range l.faults {
		if id != scenario.All && fault.id != id {
			continue
		}
		if fault.end = l.clock.Now(); fault.cancel != nil {
			fault.cancel()
			l.faultOutcomes[fault.id].err = nil
		} else {
			batch.clearFault(fault.id)
		}
	}
	l.mutex.Unlock()
	return cleared, batch.send(l.ctx)
}
