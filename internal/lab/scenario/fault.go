package scenario

import (
	"slices"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
)

// Kind is the effect of a fault. Besides the constants below, the kinds of faults.Kind that concern arming, messages,
// buffers and clocks are valid under the same names.
type Kind string

// The network faults.
const (
	SilentDrop   Kind = "silent_drop"
	LinkDrop     Kind = "link_drop"
	LoggedDrop   Kind = "logged_drop"
	ACLDeny      Kind = "acl_deny"
	ExhaustQueue Kind = "exhaust_queue"
	SwapIDs      Kind = "swap_ids"
	StripMark    Kind = "strip_mark"
	CorruptMark  Kind = "corrupt_mark"
	ResetTTL     Kind = "reset_ttl"
	FalseMark    Kind = "false_mark"
	Retransmit   Kind = "retransmit"
	Duplicate    Kind = "duplicate"
	Fragment     Kind = "fragment"
	HopDelay     Kind = "hop_delay"
	LinkDelay    Kind = "link_delay"
	Rewrite      Kind = "rewrite"
	Reroute      Kind = "reroute"
	Loop         Kind = "loop"
	Migrate      Kind = "migrate"
	Takeover     Kind = "takeover"
)

// The faults of nodes.
const (
	Kill            Kind = "kill"
	PowerLoss       Kind = "power_loss"
	Pause           Kind = "pause"
	Restart         Kind = "restart"
	KillProcess     Kind = "kill_process"
	PauseProcess    Kind = "pause_process"
	StopAgent       Kind = "stop_agent"
	StallDatapath   Kind = "stall_datapath"
	FillRuleTable   Kind = "fill_rule_table"
	Partition       Kind = "partition"
	LoseReplies     Kind = "lose_replies"
	EmptyDisk       Kind = "empty_disk"
	OldDisk         Kind = "old_disk"
	SlowDisk        Kind = "slow_disk"
	FullDisk        Kind = "full_disk"
	StepClock       Kind = "step_clock"
	AddCollector    Kind = "add_collector"
	RemoveCollector Kind = "remove_collector"
)

// The words that select nodes and hops.
const (
	All      = "all"
	Random   = "random"
	Busiest  = "busiest"
	Leader   = "leader"
	Follower = "follower"
	First    = "first"
	Middle   = "middle"
	Last     = "last"
)

var switchSelectors = []string{All, Random, Busiest, First, Middle, Last}

// The values of Fault.Direction besides BothDirections, and of Fault.OneWay.
const (
	Forward  = "forward"
	Reply    = "reply"
	Outgoing = "outgoing"
	Incoming = "incoming"
)

// Delay is a distribution of durations. In YAML it is a mapping, or one duration for a constant.
type Delay struct {
	P50     time.Duration `yaml:"p50"`
	P99     time.Duration `yaml:"p99"`
	Minimum time.Duration `yaml:"min"`
	Maximum time.Duration `yaml:"max"`
}

// UnmarshalYAML accepts both forms of a delay.
func (d *Delay) UnmarshalYAML(unmarshal func(any) error) error {
	if unmarshal(&d.P50) == nil {
		return nil
	}
	type plainDelay Delay
	return unmarshal((*plainDelay)(d))
}

// Fault is a fault of any kind. kindRules says which keys each kind takes.
type Fault struct {
	Kind Kind `yaml:"kind"`

	// Hop selects a hop of the flow's path, and Branch one of its switches.
	Hop    string `yaml:"hop"`
	Branch *int   `yaml:"branch"`
	// Switch, Controller and Collector are names or selectors. Count, Role and Zone qualify a selector.
	Switch     string `yaml:"switch"`
	Controller string `yaml:"controller"`
	Collector  string `yaml:"collector"`
	Count      int    `yaml:"count"`
	Role       Role   `yaml:"role"`
	Zone       string `yaml:"zone"`

	// Start and Duration are drawn once for each occurrence. Without Start, a fault is active before traffic starts.
	Start    Delay `yaml:"start"`
	Duration Delay `yaml:"duration"`
	// AfterBacklog makes Start count from the end of the scenario's hold of records with UntilRecordCount.
	AfterBacklog bool `yaml:"after_backlog"`
	// The fault occurs RepeatCount times, RepeatInterval apart.
	RepeatCount    int           `yaml:"repeat_count"`
	RepeatInterval time.Duration `yaml:"repeat_interval"`
	Probability    *float64      `yaml:"probability"`

	Direction          string   `yaml:"direction"`
	NextHop            string   `yaml:"next_hop"`
	MinSize            int      `yaml:"min_size"`
	MaxSize            int      `yaml:"max_size"`
	LaterFragmentsOnly bool     `yaml:"later_fragments_only"`
	OnLink             bool     `yaml:"on_link"`
	TCPFlags           TCPFlags `yaml:"tcp_flags"`
	PacketInterval     int      `yaml:"packet_interval"`
	MarkCount          int      `yaml:"mark_count"`

	Reason           string  `yaml:"reason"`
	RuleID           string  `yaml:"rule_id"`
	RuleGroup        string  `yaml:"rule_group"`
	Queue            string  `yaml:"queue"`
	Capacity         int     `yaml:"capacity"`
	PacketsPerSecond float64 `yaml:"packets_per_second"`
	MTU              int     `yaml:"mtu"`
	Delay            Delay   `yaml:"delay"`
	// To is the switch of a detour, the standby of a takeover or the new host of a VM.
	To             string `yaml:"to"`
	StaleRoutes    bool   `yaml:"stale_routes"`
	StaleInventory bool   `yaml:"stale_inventory"`

	Peers               []string      `yaml:"peers"`
	OneWay              string        `yaml:"one_way"`
	ForwardingGap       time.Duration `yaml:"forwarding_gap"`
	LosesRecords        bool          `yaml:"loses_records"`
	Age                 time.Duration `yaml:"age"`
	StandingRuleOnly    bool          `yaml:"standing_rule_only"`
	SampleRulesOnly     bool          `yaml:"sample_rules_only"`
	MaxBufferBytes      int           `yaml:"max_buffer_bytes"`
	MaxTraceRecordCount int           `yaml:"max_trace_record_count"`
	UntilRecordCount    int           `yaml:"until_record_count"`
	Offset              time.Duration `yaml:"offset"`
	RateErrorPPM        float64       `yaml:"rate_error_ppm"`
	Randomize           bool          `yaml:"randomize"`
}

// IsNetworkFault reports whether f changes what happens to packets, as opposed to the tracer.
func (f *Fault) IsNetworkFault() bool { return kindRules[f.Kind].isNetwork }

// IsControlPlaneFault reports whether f concerns controllers or collectors.
func (f *Fault) IsControlPlaneFault() bool {
	return f.Controller != "" || f.Collector != "" || f.Kind == AddCollector
}

// StopsNode reports whether a controller or collector with the fault f does no work.
func (f *Fault) StopsNode() bool {
	return slices.Contains([]Kind{Kill, PowerLoss, Pause, Restart, EmptyDisk, OldDisk, RemoveCollector}, f.Kind) || f.Kind == Partition && len(f.Peers) == 0
}

// IsSwitchProcessFault reports whether f concerns the processes that run its switches.
func (f *Fault) IsSwitchProcessFault() bool {
	return f.Kind == KillProcess || f.Kind == PauseProcess || f.Kind == StepClock && !f.IsControlPlaneFault()
}

// IsPartOfNetwork reports whether f describes how a healthy network works, so that a fault may be drawn for the same hop.
func (f *Fault) IsPartOfNetwork() bool {
	return f.Kind == ResetTTL || f.Kind == Retransmit || f.Kind == Kind(faults.UseOffload)
}

// IsOnLink reports whether f happens on the link, after the hop has logged the packet.
func (f *Fault) IsOnLink() bool {
	return f.OnLink || slices.Contains([]Kind{LinkDrop, LinkDelay, ResetTTL, FalseMark}, f.Kind)
}

// NeedsNextTunnel reports whether f applies only at a hop that sends its packets to another switch.
func (f *Fault) NeedsNextTunnel() bool {
	switch f.Kind {
	case Reroute, SwapIDs, StripMark, CorruptMark:
		return true
	default:
		return f.IsOnLink() || f.Queue == "transmit"
	}
}

// targets is a set of the keys that select what a fault applies to.
type targets uint8

const (
	hopTarget targets = 1 << iota
	switchTarget
	controllerTarget
	collectorTarget

	switchTargets       = hopTarget | switchTarget
	controlPlaneTargets = controllerTarget | collectorTarget
)

// kindRule lists the keys of one kind, separated by spaces. A key that ends in '!' is required.
type kindRule struct {
	isNetwork bool
	targets   targets
	keys      string
}

var kindRules = buildKindRules()

func buildKindRules() map[Kind]kindRule {
	rules := map[Kind]kindRule{
		Migrate:         {isNetwork: true, targets: hopTarget, keys: "to stale_routes stale_inventory"},
		Takeover:        {isNetwork: true, targets: hopTarget, keys: "duration direction to!"},
		Kill:            {targets: switchTargets | controlPlaneTargets, keys: "duration loses_records after_backlog"},
		PowerLoss:       {targets: switchTargets | controlPlaneTargets, keys: "duration"},
		Pause:           {targets: switchTargets | controlPlaneTargets, keys: "duration"},
		Restart:         {targets: switchTargets | controlPlaneTargets, keys: "forwarding_gap loses_records"},
		KillProcess:     {targets: switchTargets, keys: "duration!"},
		PauseProcess:    {targets: switchTargets, keys: "duration!"},
		StopAgent:       {targets: switchTargets, keys: "duration loses_records"},
		StallDatapath:   {targets: switchTargets, keys: "duration"},
		FillRuleTable:   {targets: switchTargets, keys: "duration"},
		Partition:       {targets: switchTargets | controlPlaneTargets, keys: "duration peers one_way"},
		LoseReplies:     {targets: switchTargets | controlPlaneTargets, keys: "duration probability"},
		EmptyDisk:       {targets: controllerTarget, keys: "duration"},
		OldDisk:         {targets: controllerTarget, keys: "duration age"},
		SlowDisk:        {targets: controllerTarget, keys: "duration delay!"},
		FullDisk:        {targets: controllerTarget, keys: "duration"},
		StepClock:       {targets: switchTargets | controlPlaneTargets, keys: "duration offset!"},
		AddCollector:    {keys: "count"},
		RemoveCollector: {targets: collectorTarget},
	}
	for kind, keys := range map[Kind]string{
		SilentDrop: "", LinkDrop: "", LoggedDrop: "reason! mtu queue", ACLDeny: "rule_id rule_group",
		ExhaustQueue: "queue! capacity packets_per_second", SwapIDs: "on_link", StripMark: "on_link", CorruptMark: "on_link",
		Duplicate: "on_link", Fragment: "mtu", HopDelay: "delay!", LinkDelay: "delay!", Rewrite: "", Reroute: "to", Loop: "",
		ResetTTL: "", FalseMark: "", Retransmit: "delay!",
	} {
		rule := kindRule{true, switchTargets, "duration probability direction next_hop min_size max_size later_fragments_only tcp_flags packet_interval mark_count " + keys}
		if kind == Reroute {
			rule.targets = hopTarget
		}
		rules[kind] = rule
	}
	for _, kind := range faults.Kinds {
		keys := "duration probability "
		switch verb, _, _ := strings.Cut(string(kind), "_"); verb {
		case "slow":
			keys += "delay! standing_rule_only sample_rules_only"
		case "refuse":
			keys += "delay standing_rule_only sample_rules_only"
		case "delay", "reorder", "replay":
			keys += "delay! peers"
		case "hold":
			keys += "delay peers until_record_count"
		case "duplicate":
			keys += "delay peers"
		case "lose":
			keys += "peers"
		case "limit":
			keys += "max_buffer_bytes max_trace_record_count"
		case "use", "omit":
		case "skew":
			keys += "offset rate_error_ppm randomize"
		default:
			continue // Partitions and the faults of a whole switch have the kinds above, like those of other nodes.
		}
		rules[Kind(kind)] = kindRule{targets: switchTargets, keys: keys}
	}
	return rules
}
