// Package simulation runs the real agent, stand-in switch, tracer and verdict code on one goroutine and on virtual
// time, under seeded random schedules of faults, and judges each run with the checker.
package simulation

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// FormatVersion is the version of the JSON form of a Schedule.
const FormatVersion = 1

// Schedule is the whole input of one run: equal schedules give equal histories.
type Schedule struct {
	FormatVersion int             `json:"format_version"`
	Seed          uint64          `json:"seed"`
	ArmAhead      bool            `json:"arm_ahead,omitempty"`
	Baseline      faults.Baseline `json:"baseline"`
	TransitBound  time.Duration   `json:"transit_bound"`
	// LinkDelay applies between switches, AgentDelay between a collector and an agent, each one way.
	// StoreDelay is the time of a write, and the round trip between a collector and the controller.
	LinkDelay      time.Duration `json:"link_delay"`
	AgentDelay     time.Duration `json:"agent_delay"`
	StoreDelay     time.Duration `json:"store_delay"`
	CollectorCount int           `json:"collector_count"`
	// OmitsFailoverGroups makes each hinted switch between a flow's ends count as a standby of the others, as in an inventory without failover_group.
	OmitsFailoverGroups bool `json:"omits_failover_groups,omitempty"`
	// SwitchMarkBudget, if set, is the marks a second for which batch traces wait at each switch.
	SwitchMarkBudget float64 `json:"switch_mark_budget,omitempty"`
	// RecordLimit, if set, bounds the records from each hop of a trace that has not been admitted.
	RecordLimit uint32 `json:"record_limit,omitempty"`

	Flows         []Flow                  `json:"flows"`
	Traces        []Trace                 `json:"traces"`
	NetworkFaults []*history.NetworkFault `json:"network_faults,omitempty"`
	TracerFaults  []*faults.Fault         `json:"tracer_faults,omitempty"`
	NodeFaults    []NodeFault             `json:"node_faults,omitempty"`
}

// findFlow returns the flow with id, or nil.
func (s *Schedule) findFlow(id packet.FlowID) *Flow {
	for index := range s.Flows {
		if s.Flows[index].ID == id {
			return &s.Flows[index]
		}
	}
	return nil
}

// Flow is one tenant's traffic and its route. Flows between VMs all have the same addresses.
type Flow struct {
	ID          packet.FlowID `json:"id"`
	IPv6        bool          `json:"ipv6,omitempty"`
	Protocol    string        `json:"protocol"`
	FromOutside bool          `json:"from_outside,omitempty"`
	ToOutside   bool          `json:"to_outside,omitempty"`
	Route       []Stage       `json:"route"`
	// Change applies only to a flow between VMs.
	Change *RouteChange `json:"change,omitempty"`

	Pattern          traffic.Pattern     `json:"pattern"`
	PacketsPerSecond float64             `json:"packets_per_second,omitempty"`
	BurstSize        int                 `json:"burst_size,omitempty"`
	SourcePortCount  int                 `json:"source_port_count,omitempty"`
	Sizes            []traffic.SizeRange `json:"sizes,omitempty"`
	Reply            bool                `json:"reply,omitempty"`
	// AnyProtocol gives the source ports alternating protocols. The traces are of all that the client's NIC sends, or of any
	// protocol for a flow from outside.
	AnyProtocol bool `json:"any_protocol,omitempty"`
	// FilterMinSize restricts the flow's traces to packets of at least that size.
	FilterMinSize int `json:"filter_min_size,omitempty"`
	// Start is when the flow begins, or 0 for the start of the run.
	Start time.Duration `json:"start,omitempty"`
	// End is when the flow stops, or 0.
	End time.Duration `json:"end,omitempty"`
}

// Stage is one hop of a route. Several switches are gateways at the first stage, backends at the last, and ECMP
// branches in between.
type Stage struct {
	SwitchIDs []string `json:"switch_ids"`
	// Link, HasNoHeadroom and ResetsTTL describe the tunnels to the next stage, in both directions. Without headroom, a
	// 16-byte mark exceeds their MTU. An underlay that resets the TTL removes the compact mark.
	Link          pb.Link `json:"link"`
	HasNoHeadroom bool    `json:"has_no_headroom,omitempty"`
	ResetsTTL     bool    `json:"resets_ttl,omitempty"`
	HasSourceNAT  bool    `json:"has_source_nat,omitempty"`
	// StandbyID, if set, is a hinted switch with the tables of the first of SwitchIDs. Only a takeover sends it packets.
	StandbyID string `json:"standby_id,omitempty"`
	// DenyRule, if set, denies the forward packets: by that rule, or by no allow rule if it is "default".
	DenyRule string `json:"deny_rule,omitempty"`
}

// lacksSpaceForMark reports whether the tunnels to the next stage cannot carry a 16-byte mark.
func (s *Stage) lacksSpaceForMark() bool { return s.Link == pb.Link_vxlan || s.HasNoHeadroom }

// RouteChange is a reroute, and a migration of each VM whose switch differs in Route.
type RouteChange struct {
	Time  time.Duration `json:"time"`
	Route []Stage       `json:"route"`
	// SenderDelay is how long the sender keeps the old route, and InventoryDelay how long the inventory is stale.
	SenderDelay    time.Duration `json:"sender_delay,omitempty"`
	InventoryDelay time.Duration `json:"inventory_delay,omitempty"`
}

// Trace is one submission.
type Trace struct {
	Tag            uint64        `json:"tag"`
	FlowID         packet.FlowID `json:"flow_id"`
	SubmitTime     time.Duration `json:"submit_time"`
	PacketCap      uint32        `json:"packet_cap"`
	MarksPerSecond float64       `json:"marks_per_second"`
	Window         time.Duration `json:"window"`
	Deadline       time.Duration `json:"deadline"`
	TraceReplies   bool          `json:"trace_replies,omitempty"`
	Probe          bool          `json:"probe,omitempty"`
	WaitForLoss    bool          `json:"wait_for_loss,omitempty"`
	IsBatch        bool          `json:"is_batch,omitempty"`
	HintSwitchIDs  []string      `json:"hint_switch_ids,omitempty"`
	// A client cancels the trace at CancelTime, and asks for its progress at WatchTime, unless they are 0.
	CancelTime time.Duration `json:"cancel_time,omitempty"`
	WatchTime  time.Duration `json:"watch_time,omitempty"`
}

// NodeFaultKind is the effect of a NodeFault.
type NodeFaultKind string

// The kinds of NodeFault.
const (
	CrashCollector NodeFaultKind = "crash_collector"
	PauseCollector NodeFaultKind = "pause_collector"
	// IsolateCollector cuts a collector off from the controller. It keeps driving its traces while another takes them over.
	IsolateCollector NodeFaultKind = "isolate_collector"
	// DriveAllTraces makes a collector drive every trace beside its owner.
	DriveAllTraces NodeFaultKind = "drive_all_traces"
	// StopStore delays every write until the end.
	StopStore NodeFaultKind = "stop_store"
	// RestoreStore takes a backup at the start, and at the end restores each trace of it that still has no verdict.
	RestoreStore NodeFaultKind = "restore_store"
	// FillRuleTable makes a switch refuse new rules.
	FillRuleTable NodeFaultKind = "fill_rule_table"
)

var nodeFaultKinds = []NodeFaultKind{CrashCollector, PauseCollector, IsolateCollector, DriveAllTraces, StopStore, RestoreStore, FillRuleTable}

// NodeFault is a fault of a collector, of the store or of a switch's rule table, from Start until End.
type NodeFault struct {
	Kind  NodeFaultKind `json:"kind"`
	Node  string        `json:"node,omitempty"`
	Start time.Duration `json:"start"`
	End   time.Duration `json:"end"`
}
