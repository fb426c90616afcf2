package faults

import "slices"

// IsPoweredOff reports whether a power loss is active now. The switch then sends nothing, not even a TCP reset.
func (i *Injector) IsPoweredOff() bool {
	now := i.config.Clock.Now()
	return slices.ContainsFunc(i.plan.Load().Faults, func(fault *Fault) bool { return fault.IsPowerLoss && fault.IsActive(now) })
}
