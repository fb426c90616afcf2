package scenario

import (
	"fmt"
	"math"
)

// Scale multiplies the counts of s by factor and keeps its timings. It scales the fleet, the switch processes, the
// arrivals, the switches and records that a fault counts, and the queues that all flows share.
// No count falls below what the paths need.
func (s *Scenario) Scale(factor float64) error {
	if !(factor > 0 && factor <= 100) {
		return fmt.Errorf("scale is %v, expected more than 0 and at most 100", factor)
	}
	scaleCount := func(count *int, minimum int) {
		if *count > 0 {
			*count = max(minimum, int(math.Round(float64(*count)*factor)))
		}
	}
	scaleCount(&s.Cluster.SwitchProcessCount, min(2, s.Cluster.SwitchProcessCount))
	for _, group := range s.Flows {
		for index := range group.Arrivals {
			scaleCount(&group.Arrivals[index].Count, 1)
		}
	}
	for index := range s.Faults {
		scaleCount(&s.Faults[index].UntilRecordCount, 1)
		if s.Faults[index].Switch != "" {
			scaleCount(&s.Faults[index].Count, 1)
			scaleCount(&s.Faults[index].Capacity, 1)
			s.Faults[index].PacketsPerSecond *= factor
		}
	}
	if fleet := s.Fleet; fleet != nil {
		for role, count := range fleet.getCountFields() {
			minimum := max(min(2, *count), s.CountRequiredSwitches(role))
			if scaleCount(count, minimum); fleet.HasPairs(role) && *count > 0 {
				*count = max(2*minimum, *count+*count%2)
			}
		}
		scaleCount(&fleet.TenantCount, 1)
		scaleCount(&fleet.VMCount, fleet.TenantCount)
	}
	if err := s.checkSize(); err != nil {
		return fmt.Errorf("at scale %v, %w", factor, err)
	}
	return nil
}

// CountRequiredSwitches returns the largest number of switches with role that one path takes from the fleet.
func (s *Scenario) CountRequiredSwitches(role Role) int {
	count := 0
	for _, group := range s.Flows {
		for _, alternative := range group.PathMix {
			count = max(count, alternative.Path.CountFleetSwitches(role))
		}
	}
	return count
}

func (s *Scenario) checkSize() error {
	if s.Cluster.UsesTrunks && s.Cluster.SwitchProcessCount > MaxTrunkProcessCount {
		return fmt.Errorf("the scenario has %d switch processes with trunks, expected at most %d", s.Cluster.SwitchProcessCount, MaxTrunkProcessCount)
	}
	flowCount, traceCount, switchCount := 0, 0, 0
	for _, group := range s.Flows {
		for _, phase := range group.Arrivals {
			flowCount, traceCount = flowCount+phase.Count, traceCount+phase.Count*group.Trace.Count
		}
	}
	if judgedCount := max(flowCount, int(float64(traceCount)*s.Clients.JudgedShare)); judgedCount > MaxFlowCount {
		return fmt.Errorf("the scenario has %d flows and traces, expected at most %d", judgedCount, MaxFlowCount)
	}
	if traceCount > maxTraceCount {
		return fmt.Errorf("the scenario has %d traces, judged or not, expected at most %d", traceCount, maxTraceCount)
	}
	if s.Fleet == nil {
		return nil
	}
	for _, role := range SwitchRoles {
		switchCount += s.Fleet.GetSwitchCount(role)
	}
	if switchCount > MaxSwitchCount || s.Fleet.VMCount > maxVMCount {
		return fmt.Errorf("the fleet has %d switches and %d VMs, expected at most %d and %d",
			switchCount, s.Fleet.VMCount, MaxSwitchCount, maxVMCount)
	}
	return nil
}
