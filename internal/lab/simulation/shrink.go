package simulation

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
)

// Shrink returns a schedule for which isFailing still holds, and from which no single part can be removed.
func Shrink(schedule *Schedule, isFailing func(*Schedule) bool) *Schedule {
	for hasShrunk := true; hasShrunk; {
		hasShrunk = false
		for index := 0; ; index++ {
			candidate := schedule.clone()
			edits := candidate.listSimplifications()
			if index >= len(edits) {
				break
			}
			if edits[index](); isFailing(candidate) {
				schedule, hasShrunk = candidate, true
				index--
			}
		}
	}
	return schedule
}

func (s *Schedule) clone() *Schedule {
	encoded, err := json.Marshal(s)
	mustApply(err)
	copied := &Schedule{}
	mustApply(json.Unmarshal(encoded, copied))
	return copied
}

// editList collects edits, each of which makes a schedule strictly simpler.
type editList []func()

// addRemovals adds an edit for each element of list that removes it.
func addRemovals[Element any](edits *editList, list *[]Element) {
	for index := range *list {
		*edits = append(*edits, func() { *list = slices.Delete(*list, index, index+1) })
	}
}

// addReset adds the edit that sets field to value, unless it has that value.
func addReset[Value comparable](edits *editList, field *Value, value Value) {
	if *field != value {
		*edits = append(*edits, func() { *field = value })
	}
}

func (s *Schedule) listSimplifications() editList {
	var edits editList
	addRemovals(&edits, &s.Traces)
	addRemovals(&edits, &s.TracerFaults)
	addRemovals(&edits, &s.NodeFaults)
	addRemovals(&edits, &s.NetworkFaults)
	addReset(&edits, &s.Baseline.ArmingDelay, faults.Delay{})
	addReset(&edits, &s.Baseline.RecordDelay, faults.Delay{})
	if !slices.ContainsFunc(s.TracerFaults, func(fault *faults.Fault) bool { return len(fault.Collectors) > 0 }) {
		addReset(&edits, &s.CollectorCount, 1)
	}
	for index := range s.Traces {
		trace := &s.Traces[index]
		addReset(&edits, &trace.TraceReplies, false)
		addReset(&edits, &trace.Probe, false)
		addReset(&edits, &trace.WaitForLoss, false)
		addReset(&edits, &trace.CancelTime, 0)
		addReset(&edits, &trace.WatchTime, 0)
		addRemovals(&edits, &trace.HintSwitchIDs)
	}
	for index := range s.Flows {
		f := &s.Flows[index]
		if !slices.ContainsFunc(s.Traces, func(trace Trace) bool { return trace.FlowID == f.ID }) {
			edits = append(edits, func() { s.Flows = slices.Delete(s.Flows, index, index+1) })
			continue
		}
		f.addSimplifications(&edits)
	}
	s.addRoundings(&edits)
	return edits
}

// addRoundings adds the edits that only make the script of s shorter.
func (s *Schedule) addRoundings(edits *editList) {
	addReset(edits, &s.LinkDelay, min(s.LinkDelay, defaultSettings.LinkDelay))
	addReset(edits, &s.AgentDelay, defaultSettings.AgentDelay)
	addReset(edits, &s.StoreDelay, defaultSettings.StoreDelay)
	addReset(edits, &s.RecordLimit, 0)
	for index := range s.Traces {
		addRounding(edits, &s.Traces[index].SubmitTime)
		// A trace is cancelled after its submission, and a fault ends after its start.
		addRoundingUp(edits, &s.Traces[index].CancelTime)
	}
	for _, fault := range s.NetworkFaults {
		addRounding(edits, &fault.Start)
		addRoundingUp(edits, &fault.End)
	}
	for _, fault := range s.TracerFaults {
		addRounding(edits, &fault.Start)
		addRoundingUp(edits, &fault.End)
	}
	for index := range s.NodeFaults {
		addRounding(edits, &s.NodeFaults[index].Start)
		addRoundingUp(edits, &s.NodeFaults[index].End)
	}
}

// roundingUnit is the precision to which the times of a shrunk schedule are rounded if it still fails then.
const roundingUnit = 100 * time.Millisecond

func addRounding[Time ~int64](edits *editList, instant *Time) {
	addReset(edits, instant, Time(time.Duration(*instant).Truncate(roundingUnit)))
}

func addRoundingUp[Time ~int64](edits *editList, instant *Time) {
	addReset(edits, instant, Time((time.Duration(*instant) + roundingUnit - 1).Truncate(roundingUnit)))
}

func (f *Flow) addSimplifications(edits *editList) {
	addReset(edits, &f.Change, nil)
	addReset(edits, &f.Reply, false)
	addReset(edits, &f.End, 0)
	if f.Protocol == "udp" {
		addReset(edits, &f.Protocol, defaultFlow.Protocol)
	}
	addReset(edits, &f.SourcePortCount, 0)
	addReset(edits, &f.AnyProtocol, false)
	addReset(edits, &f.FilterMinSize, 0)
	addRemovals(edits, &f.Sizes)
	for index := range f.Route {
		addReset(edits, &f.Route[index].HasSourceNAT, false)
		addReset(edits, &f.Route[index].ResetsTTL, false)
		addReset(edits, &f.Route[index].HasNoHeadroom, false)
		addReset(edits, &f.Route[index].DenyRule, "")
		addReset(edits, &f.Route[index].Link, defaultStage.Link)
		// The stage before the last stays, because it may be a load balancer or keep two visits of a switch apart.
		if index > 0 && index < len(f.Route)-2 {
			*edits = append(*edits, func() { f.Route = slices.Delete(f.Route, index, index+1) })
		}
	}
}
