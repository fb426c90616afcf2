package history

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// NetworkFault is a fault in one switch or on its links. Span replaces Fault.StartAfter and Fault.Duration.
type NetworkFault struct {
	Span
	SwitchID string        `json:"switch_id"`
	Fault    vswitch.Fault `json:"fault"`
}

// Effect is what a NodeFault does, as far as scoring is concerned.
type Effect string

// The faults of switches. Node is a switch ID. One that is in History.TracerFaults needs no NodeFault.
const (
	// SwitchRestart loses the rules and records at Start. Until End the switch neither forwards nor answers; End
	// equals Start for a restart without a forwarding gap. A kill is a SwitchRestart.
	SwitchRestart Effect = "switch_restart"
	// AgentOutage is a SwitchRestart during which the switch keeps forwarding.
	AgentOutage Effect = "agent_outage"
	// SwitchPause stops forwarding and answering until End, and loses nothing.
	SwitchPause Effect = "switch_pause"
	// DatapathStall stops forwarding until End, while the agent answers. It loses nothing.
	DatapathStall Effect = "datapath_stall"
	// RuleTableFull refuses new rules until End.
	RuleTableFull Effect = "rule_table_full"
	// Migration moves a VM away from the switch at Start. Trace.Paths describes the result.
	Migration Effect = "migration"
)

// The faults of the control plane: a kill, a pause, a partition, a clock step, a bad disk or lost replies.
const (
	CollectorFault  Effect = "collector_fault"
	ControllerFault Effect = "controller_fault"
	// StoreFault is a ControllerFault that hits the store's leader or its quorum, and so every running trace.
	StoreFault Effect = "store_fault"
)

// NodeFault is a fault of a whole switch, collector or controller, with the times at which it was really in force.
type NodeFault struct {
	Span
	Effect Effect `json:"effect"`
	Node   string `json:"node"`
	// IsDown is set if the collector or controller does no work during the fault.
	IsDown bool `json:"is_down,omitempty"`
	// MayBeRestore is set if a StoreFault is a restore from a backup, or if its cause is unknown.
	MayBeRestore bool `json:"may_be_restore,omitempty"`
	// Name is the scenario's name for the fault.
	Name string `json:"name,omitempty"`
}

// findOutages returns the times at which controlFaults leave run without a quorum or without a collector.
func findOutages(run *Run, controlFaults []*NodeFault) []Span {
	var changeTimes []ledger.Time
	for _, fault := range controlFaults {
		changeTimes = append(changeTimes, fault.Start, fault.End)
	}
	slices.Sort(changeTimes)
	var outages []Span
	wasOut := false
	for _, changeTime := range changeTimes {
		collectors, controllers := map[string]bool{}, map[string]bool{}
		for _, fault := range controlFaults {
			switch {
			case !fault.IsDown || !fault.Contains(changeTime):
			case fault.Effect == CollectorFault:
				collectors[fault.Node] = true
			default:
				controllers[fault.Node] = true
			}
		}
		isOut := len(collectors) >= max(1, run.CollectorCount) || 2*len(controllers) >= max(1, run.ControllerCount)
		if isOut && !wasOut {
			outages = append(outages, Span{Start: changeTime})
		} else if wasOut && !isOut {
			outages[len(outages)-1].End = changeTime
		}
		wasOut = isOut
	}
	return outages
}
