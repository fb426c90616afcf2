package checker

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// failoverPeriod is how long after its start a fault of a collector or of the store's leader hits new traces.
const failoverPeriod = 10 * time.Second

// listSwitchIDs returns the switches on the expected paths and those that the packets really passed.
func (c *traceCheck) listSwitchIDs() []string {
	switchIDs := c.trace.ListSwitchIDs()
	for _, hop := range c.hops {
		if len(hop.Events) > 0 && !slices.Contains(switchIDs, hop.SwitchID) {
			switchIDs = append(switchIDs, hop.SwitchID)
		}
	}
	return switchIDs
}

// hasSwitchFault reports whether switchID had a node fault with one of effects, or any if there are none, between
// the submission and endTime.
func (c *traceCheck) hasSwitchFault(switchID string, endTime ledger.Time, effects ...history.Effect) bool {
	return slices.ContainsFunc(c.index.ListSwitchFaults(switchID), func(fault *history.NodeFault) bool {
		return (len(effects) == 0 || slices.Contains(effects, fault.Effect)) && fault.Overlaps(c.submitTime, endTime)
	})
}

// hasTracerFault is like hasSwitchFault for the tracer faults that select the trace.
func (c *traceCheck) hasTracerFault(switchID string, endTime ledger.Time, kinds ...faults.Kind) bool {
	plan := c.index.BuildPlan(switchID)
	return slices.ContainsFunc(plan.Faults, func(fault *faults.Fault) bool {
		return (len(kinds) == 0 || slices.Contains(kinds, fault.Kind)) && c.run.ConvertFaultSpan(fault).Overlaps(c.submitTime, endTime) &&
			plan.AffectsTag(fault, mark.Tag(c.trace.Final.GetTag()))
	})
}

// isHitByControlFault reports whether a fault hit a collector of the trace or the store, from submission to endTime.
func (c *traceCheck) isHitByControlFault(endTime ledger.Time) bool {
	return slices.ContainsFunc(c.index.ControlFaults, func(fault *history.NodeFault) bool {
		if !fault.Overlaps(c.submitTime, endTime) {
			return false
		}
		isInFailover := fault.Start.Add(failoverPeriod) > c.submitTime
		switch fault.Effect {
		case history.CollectorFault:
			// The first owner of a trace leaves nothing in the ledger if it fails before it has requested a rule.
			return (isInFailover && fault.Start <= c.findFirstRequestTime()) ||
				slices.ContainsFunc(c.hops, func(hop *hopTruth) bool { return slices.Contains(hop.Collectors, fault.Node) })
		case history.StoreFault:
			return isInFailover || slices.ContainsFunc(c.trace.Calls, func(call history.Call) bool {
				return call.Status == history.StatusUnknown && fault.Overlaps(call.CallTime, call.ReturnTime)
			})
		default:
			return false
		}
	})
}

// mayHaveLackedOwner reports whether a controller, or a collector that can have owned the trace, had a fault from submission
// until the verdict. The ledger shows an owner only once it has reached a switch.
func (c *traceCheck) mayHaveLackedOwner() bool {
	owners := c.listOwners()
	return slices.ContainsFunc(c.index.ControlFaults, func(fault *history.NodeFault) bool {
		return fault.Overlaps(c.submitTime.Add(-commitAllowance), c.readableTime) &&
			(fault.Effect != history.CollectorFault || len(owners) == 0 || slices.Contains(owners, fault.Node) || fault.Start <= c.findFirstRequestTime())
	})
}

func (c *traceCheck) listOwners() (owners []string) {
	for _, hop := range c.hops {
		owners = append(owners, hop.Collectors...)
	}
	return owners
}

// hadStarvedNode reports whether a controller, or a collector that drove the trace, waited for a processor for half of period,
// which may be nil, and for longer than it ran. That happens without a fault on an overloaded machine.
func (c *traceCheck) hadStarvedNode(period *pb.Period) bool {
	span, owners := c.convertPeriod(period, 0), c.listOwners()
	minWait := (period.GetEnd().AsDuration() - period.GetStart().AsDuration()) / 2
	previous, waits, runTimes := map[string]history.Usage{}, map[string]float64{}, map[string]float64{}
	for _, usage := range c.index.Usage {
		earlier, found := previous[usage.Node]
		if previous[usage.Node] = usage; !found || !span.Overlaps(earlier.Time, usage.Time) || usage.Role == history.Collector && !slices.Contains(owners, usage.Node) {
			continue
		}
		waits[usage.Node] += max(0, usage.CPUWaitSeconds-earlier.CPUWaitSeconds)
		runTimes[usage.Node] += max(0, usage.CPUSeconds-earlier.CPUSeconds)
	}
	for node, wait := range waits {
		if minWait > 0 && wait >= minWait.Seconds() && wait > runTimes[node] {
			return true
		}
	}
	return false
}

// findFirstRequestTime returns when a switch first got a request for a rule of the trace, or the acknowledgement if none did.
func (c *traceCheck) findFirstRequestTime() ledger.Time {
	firstTime := never
	for _, hop := range c.hops {
		for _, rule := range hop.Rules {
			firstTime = min(firstTime, rule.RequestTime)
		}
	}
	if firstTime == never {
		return c.storeTime
	}
	return max(firstTime, c.storeTime)
}

// isHitByFault reports whether a tracer fault hit the trace's path, owner or controller before its verdict was readable.
// Of the faults of messages and agent settings, only those of kinds count, or all if there are none.
func (c *traceCheck) isHitByFault(kinds ...faults.Kind) bool {
	return c.isHitByControlFault(c.readableTime) ||
		slices.ContainsFunc(c.listSwitchIDs(), func(switchID string) bool {
			return c.hasTracerFault(switchID, c.readableTime, kinds...) ||
				c.hasSwitchFault(switchID, c.readableTime, history.SwitchRestart, history.AgentOutage, history.SwitchPause, history.DatapathStall, history.RuleTableFull)
		}) ||
		slices.ContainsFunc(c.index.ControlFaults, func(fault *history.NodeFault) bool {
			return slices.ContainsFunc(c.trace.Calls, func(call history.Call) bool {
				return call.Controller == fault.Node && call.CallTime <= c.readableTime && fault.Overlaps(call.CallTime, min(call.ReturnTime, c.readableTime))
			})
		})
}

// findMigration returns when a VM first moved away from switchID after the submission, or never.
func (c *traceCheck) findMigration(switchID string) ledger.Time {
	migrationTime := never
	for _, fault := range c.index.ListSwitchFaults(switchID) {
		if fault.Effect == history.Migration && fault.Start >= c.submitTime {
			migrationTime = min(migrationTime, fault.Start)
		}
	}
	return migrationTime
}
