package switchhost

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
)

// validateUpdate returns every error in update, so that applyUpdate changes all or nothing.
func (f *fleet) validateUpdate(update *Update) error {
	var problems []error
	check := func(field string, index int, switchID string, err error) {
		if f.switches[switchID] == nil {
			err = fmt.Errorf("switch is %q, expected one that process %q runs", switchID, f.config.Name)
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("%s[%d]: %w", field, index, err))
		}
	}
	for index, entry := range update.RemoveTables {
		check("remove_tables", index, entry.Switch, nil)
	}
	for index, entry := range update.ApplyTables {
		check("apply_tables", index, entry.Switch, entry.Tables.Validate())
	}
	for index, limit := range update.RuleLimits {
		check("rule_limits", index, limit.Switch, nil)
	}
	for index, fault := range update.NetworkFaults {
		err := fault.Fault.Validate()
		if fault.End != 0 && fault.End <= fault.Start {
			err = fmt.Errorf("end is %s, expected a time after start %s", fault.End, fault.Start)
		}
		check("network_faults", index, fault.Switch, err)
	}
	for index := range update.TracerFaults {
		problems = append(problems, update.TracerFaults[index].Validate())
	}
	for index := range update.StartFlows {
		check("start_flows", index, update.StartFlows[index].Switch, update.StartFlows[index].Validate())
	}
	return errors.Join(problems...)
}

// applyUpdate returns the lab time at which it began to apply update, which it retains. Flows start and stop when
// their worker next runs, but no table is removed before the flows have stopped.
func (f *fleet) applyUpdate(update *Update) (time.Duration, error) {
	if err := f.validateUpdate(update); err != nil {
		return 0, err
	}
	f.updateMutex.Lock()
	defer f.updateMutex.Unlock()
	f.stopFlows(update.StopFlows)
	if len(update.StopFlows) > 0 && len(update.RemoveTables) > 0 {
		// A migrating guest would otherwise send its last packets to a removed port.
		if err := f.waitForPostedTasks(); err != nil {
			return 0, err
		}
	}
	now := f.clock.Now()
	for _, id := range update.ClearFaults {
		f.clearFault(id)
	}
	for _, entry := range update.RemoveTables {
		f.switches[entry.Switch].Remove(entry.Tables)
	}
	var err error
	for _, entry := range update.ApplyTables {
		f.internPeers(&entry.Tables)
		err = errors.Join(err, f.switches[entry.Switch].Apply(entry.Tables))
	}
	for _, limit := range update.RuleLimits {
		f.switches[limit.Switch].SetMaxRuleCount(limit.MaxRuleCount)
	}
	for _, fault := range update.NetworkFaults {
		err = errors.Join(err, f.injectNetworkFault(fault))
	}
	for index := range update.TracerFaults {
		f.injectTracerFault(&update.TracerFaults[index])
	}
	f.startFlows(update, now)
	return now, err
}

func (f *fleet) stopFlows(ids []packet.FlowID) {
	if len(ids) == 0 {
		return
	}
	for _, w := range f.workers {
		w.post(func() {
			for _, id := range ids {
				delete(w.flows, id)
			}
		})
	}
}

func (f *fleet) waitForPostedTasks() error {
	for _, w := range f.workers {
		if err := w.runTask(func() {}); err != nil {
			return err
		}
	}
	return nil
}

func (f *fleet) startFlows(update *Update, now time.Duration) {
	if len(update.StartFlows) == 0 {
		return
	}
	for _, w := range f.workers {
		w.post(func() {
			for index := range update.StartFlows {
				flow := &update.StartFlows[index]
				delete(w.flows, flow.ID)
				if source := f.switches[flow.Switch]; source.worker == w {
					w.startFlow(source, flow, now)
				}
			}
		})
	}
}

func (f *fleet) clearFault(id string) {
	for _, s := range f.faultSwitches[id] {
		s.ClearFault(id)
		wasPoweredOff := s.injector.IsPoweredOff()
		if s.injector.Clear(id); wasPoweredOff {
			s.worker.post(s.reconcilePower)
		}
	}
	delete(f.faultSwitches, id)
}

func (f *fleet) injectNetworkFault(injected NetworkFault) error {
	s, fault, now := f.switches[injected.Switch], injected.Fault, f.clock.Now()
	if injected.Start != 0 {
		fault.StartAfter = max(injected.Start-now, 0)
	}
	if injected.End != 0 {
		if fault.Duration = injected.End - now - fault.StartAfter; fault.Duration <= 0 {
			return nil
		}
	}
	f.faultSwitches[fault.ID] = append(f.faultSwitches[fault.ID], s)
	return s.InjectFault(fault)
}

func (f *fleet) injectTracerFault(fault *faults.Fault) {
	switchIDs := fault.Switches
	if len(switchIDs) == 0 {
		switchIDs = slices.Collect(maps.Keys(f.switches))
	}
	for _, id := range switchIDs {
		if s := f.switches[id]; s != nil {
			f.faultSwitches[fault.ID] = append(f.faultSwitches[fault.ID], s)
			s.injector.Inject(fault)
		}
	}
	if fault.IsPowerLoss {
		f.schedulePowerLoss(fault, f.faultSwitches[fault.ID])
	}
}
