// Package scenario defines, parses and validates the lab's YAML scenarios. scenarios/README.md is the reference of the schema.
package scenario

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/history"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
)

// Scenario is one scenario file. After Parse, every default is filled in.
type Scenario struct {
	Description string   `yaml:"description"`
	Cluster     Cluster  `yaml:"cluster"`
	Switches    Switches `yaml:"switches"`
	// Fleet is nil if every path names its switches.
	Fleet    *Fleet      `yaml:"fleet"`
	Clients  Clients     `yaml:"clients"`
	Defaults Defaults    `yaml:"defaults"`
	Flows    []FlowGroup `yaml:"flows"`
	// Faults apply to nodes. Their times count from the start of the run.
	Faults []Fault `yaml:"faults"`
	// Targets are reported as met or missed.
	Targets []history.Target `yaml:"targets"`
	// RealNetwork, unless it is nil, replaces Switches, Fleet, Flows and Faults.
	RealNetwork *RealNetwork `yaml:"real_network"`
}

// Cluster describes the processes of a run.
type Cluster struct {
	ControllerCount int `yaml:"controller_count"`
	CollectorCount  int `yaml:"collector_count"`
	// SwitchProcessCount is 0 for one process per switch.
	SwitchProcessCount int           `yaml:"switch_process_count"`
	TransitBound       time.Duration `yaml:"transit_bound"`
	AttachmentPeriod   time.Duration `yaml:"attachment_period"`
	// Retention is 0 for the controllers' default, which outlasts any run.
	Retention time.Duration `yaml:"retention"`
	// UsesTrunks lets each switch process batch the tunnel datagrams of all its switches. It is off by default because the
	// switches then have no kernel queues of their own. Turn it on for a load that the machine cannot carry otherwise; see
	// journal/lab-trunks.md for its gain.
	UsesTrunks bool `yaml:"uses_trunks"`
	// UsesBucket keeps the archive in an S3-compatible server that the lab starts, and not on the controllers.
	UsesBucket bool `yaml:"uses_bucket"`
	// The arguments are appended to each controller's or collector's command line.
	ControllerArguments []string `yaml:"controller_arguments"`
	CollectorArguments  []string `yaml:"collector_arguments"`
}

// Switches holds the properties of every switch.
type Switches struct {
	// The delays are normal operation. Unlike a fault, they do not make a trace count as affected.
	ArmingDelay  Delay `yaml:"arming_delay"`
	RecordDelay  Delay `yaml:"record_delay"`
	MaxRuleCount int   `yaml:"max_rule_count"`
	// OmitsFailoverGroups leaves failover_group out of the inventory, so that each router counts as a standby of the others.
	OmitsFailoverGroups bool `yaml:"omits_failover_groups"`
}

// Fleet describes a generated cloud. A skew is the exponent of a Zipf distribution; 0 is uniform.
type Fleet struct {
	HypervisorCount   int     `yaml:"hypervisor_count"`
	RouterCount       int     `yaml:"router_count"`
	NATCount          int     `yaml:"nat_count"`
	LoadBalancerCount int     `yaml:"load_balancer_count"`
	GatewayCount      int     `yaml:"gateway_count"`
	VMCount           int     `yaml:"vm_count"`
	TenantCount       int     `yaml:"tenant_count"`
	TenantSkew        float64 `yaml:"tenant_skew"`
	GatewaySkew       float64 `yaml:"gateway_skew"`
	// UnlistedShare is the share of each network's routers, NATs and load balancers that the inventory omits.
	UnlistedShare float64 `yaml:"unlisted_share"`
	// ZoneCount and RackSize, the number of hypervisors in a rack, are 0 for a fleet without such labels.
	ZoneCount int `yaml:"zone_count"`
	RackSize  int `yaml:"rack_size"`
	// HasFailoverPairs pairs the routers, and the gateways, across zones.
	HasFailoverPairs bool `yaml:"has_failover_pairs"`
}

// GetSwitchCount returns the number of switches with role, which is one of SwitchRoles.
func (f *Fleet) GetSwitchCount(role Role) int { return *f.getCountFields()[role] }

func (f *Fleet) getCountFields() map[Role]*int {
	return map[Role]*int{
		Hypervisor: &f.HypervisorCount, Router: &f.RouterCount, NAT: &f.NATCount,
		LoadBalancer: &f.LoadBalancerCount, Gateway: &f.GatewayCount,
	}
}

// Clients describes how the lab calls the API.
type Clients struct {
	// FailoverDelay is the time after which an unanswered call is also sent to the next controller.
	FailoverDelay time.Duration `yaml:"failover_delay"`
	// ReadsPerSecond is the rate at which each controller is asked for a recent trace.
	ReadsPerSecond float64 `yaml:"reads_per_second"`
	// AllowRefusals accepts that the cluster refuses traces as overload. A refused trace is not retried.
	AllowRefusals bool `yaml:"allow_refusals"`
	// RefusalsNeedFault makes a problem of each refusal, even one that is retried, unless a node had a fault at the time.
	RefusalsNeedFault bool `yaml:"refusals_need_fault"`
	// ResubmitsAtEnd submits each trace again with its idempotency key after the final reads.
	ResubmitsAtEnd bool `yaml:"resubmits_at_end"`
	// JudgedShare of the traces are judged against the ledger. Of the others the lab keeps only the outcome and the waits.
	JudgedShare float64 `yaml:"judged_share"`
	// UsesBulk submits the traces that are not judged with CreateTraces, and takes their verdicts from WatchVerdicts.
	UsesBulk bool     `yaml:"bulk"`
	Callers  []Caller `yaml:"callers"`
}

// Defaults holds the values of the keys that a flow group leaves out.
type Defaults struct {
	Traffic Traffic `yaml:"traffic"`
	Trace   Trace   `yaml:"trace"`
}

// FlowGroup describes flows of one kind. Each arrival creates a flow with VMs of its own, and traces it.
type FlowGroup struct {
	Name        string `yaml:"name"`
	Description string `yaml:"description"`
	// Tenant names the network of the flows. The default is a tenant of the fleet, or Name for a written-out path.
	Tenant          string `yaml:"tenant"`
	Protocol        string `yaml:"protocol"`
	IPVersion       int    `yaml:"ip_version"`
	DestinationPort uint16 `yaml:"destination_port"`
	// Caller names one of Clients.Callers. Without it, the administrator submits the traces.
	Caller string `yaml:"caller"`
	// ReportGroups are the groups of the report that count the traces. The default is Name.
	ReportGroups []string `yaml:"report_groups"`
	Overlay      Overlay  `yaml:"overlay"`
	// Parse moves Path into PathMix.
	Path    Path           `yaml:"path"`
	PathMix []WeightedPath `yaml:"path_mix"`
	// Unlisted keeps the switches that the path names out of the inventory's hints.
	Unlisted bool    `yaml:"unlisted"`
	Traffic  Traffic `yaml:"traffic"`
	// RateMix, unless it is empty, replaces Traffic.PacketsPerSecond.
	RateMix  []WeightedRate `yaml:"rate_mix"`
	Arrivals []Phase        `yaml:"arrivals"`
	// Background flows are not traced.
	Background bool  `yaml:"background"`
	Trace      Trace `yaml:"trace"`
	// Faults apply to each flow of the group. Their times count from the flow's arrival.
	Faults   []Fault          `yaml:"faults"`
	FaultMix []WeightedFaults `yaml:"fault_mix"`
	Expect   *Expectation     `yaml:"expect"`
}

// WeightedPath is one alternative of a path mix.
type WeightedPath struct {
	Weight float64 `yaml:"weight"`
	Path   Path    `yaml:"path"`
}

// WeightedRate is one alternative of a rate mix.
type WeightedRate struct {
	Weight           float64 `yaml:"weight"`
	PacketsPerSecond float64 `yaml:"packets_per_second"`
}

// WeightedFaults is one alternative of a fault mix.
type WeightedFaults struct {
	Weight float64 `yaml:"weight"`
	Faults []Fault `yaml:"faults"`
}

// Traffic describes the packets of one flow.
type Traffic struct {
	Pattern          traffic.Pattern `yaml:"pattern"`
	PacketsPerSecond float64         `yaml:"packets_per_second"`
	BurstSize        int             `yaml:"burst_size"`
	// Sizes are lengths of IP packets in bytes; each packet takes one of them.
	Sizes []int `yaml:"sizes"`
	// Each packet takes one of TCPFlags.
	TCPFlags []TCPFlags `yaml:"tcp_flags"`
	// SourcePortCount is the number of connections that the packets are spread over.
	SourcePortCount int `yaml:"source_port_count"`
	TTL             int `yaml:"ttl"`
	// Replies makes the destination answer each packet.
	Replies      *bool `yaml:"replies"`
	DontFragment *bool `yaml:"dont_fragment"`
	// Start counts from the flow's arrival. With 0 the flow is already running then.
	Start time.Duration `yaml:"start"`
	// ThinAfter is 0 for a flow that keeps its rate however long ago its last packet was marked.
	ThinAfter time.Duration `yaml:"thin_after"`
	// NeverPauses keeps the flow sending while its trace waits for its start, however many flows the run has.
	NeverPauses bool `yaml:"never_pauses"`
	// Duration is 0 for a flow that runs until its traces have verdicts.
	Duration time.Duration `yaml:"duration"`
}

// Phase is a period of open-loop arrivals. It has either Count or PerSecond.
type Phase struct {
	// Start defaults to the end of the previous phase.
	Start     *time.Duration  `yaml:"start"`
	Duration  time.Duration   `yaml:"duration"`
	Count     int             `yaml:"count"`
	PerSecond float64         `yaml:"per_second"`
	Pattern   traffic.Pattern `yaml:"pattern"`
}

// The values of Trace.Directions, Trace.VM and Trace.Wildcards.
const (
	ForwardOnly    = "forward"
	BothDirections = "both"

	SourceVM      = "source"
	DestinationVM = "destination"

	WildcardSourcePort         = "source_port"
	WildcardDestinationPort    = "destination_port"
	WildcardSourceAddress      = "source_address"
	WildcardDestinationAddress = "destination_address"
	// WildcardProtocol also gives every second source port of the traffic another protocol. So does WildcardFlow, whose request has no flow.
	WildcardProtocol = "protocol"
	WildcardFlow     = "flow"
)

// Trace describes the request that traces a flow.
type Trace struct {
	PacketCap      int           `yaml:"packet_cap"`
	MarksPerSecond float64       `yaml:"marks_per_second"`
	Window         time.Duration `yaml:"window"`
	Deadline       time.Duration `yaml:"deadline"`
	Directions     string        `yaml:"directions"`
	// VM is the end of the flow that the request names. A flow from outside always names its destination.
	VM string `yaml:"vm"`
	// Wildcards are the fields that the request gives as any port or as a prefix.
	Wildcards []string `yaml:"wildcards"`
	Probe     *bool    `yaml:"probe"`
	// Count is the number of traces of each flow, submitted Interval apart.
	Count    int           `yaml:"count"`
	Interval time.Duration `yaml:"interval"`
	// CancelAfter is 0 for a trace that is not cancelled.
	CancelAfter time.Duration `yaml:"cancel_after"`
	Filter      Filter        `yaml:"filter"`
	WaitForLoss *bool         `yaml:"wait_for_loss"`
}

// Filter narrows a trace to the forward packets that have TCPFlags, none of ExcludedTCPFlags, and a size in bytes
// from MinSize to MaxSize. A MaxSize of 0 is no bound.
type Filter struct {
	TCPFlags         TCPFlags `yaml:"tcp_flags"`
	ExcludedTCPFlags TCPFlags `yaml:"excluded_tcp_flags"`
	MinSize          int      `yaml:"min_size"`
	MaxSize          int      `yaml:"max_size"`
}

// NoRule is the Expectation.RuleID of a denial for which no allow rule matched.
const NoRule = "none"

// Expectation states properties of a verdict. An empty field is not checked.
type Expectation struct {
	Outcome string `yaml:"outcome"`
	// Reason is the inconclusive reason, or the drop reason of the largest loss site.
	Reason    string `yaml:"reason"`
	Direction string `yaml:"direction"`
	// At is the switch of the largest loss site, or the switch that an inconclusive verdict lacks evidence from.
	At string `yaml:"at"`
	// Before is the switch that never saw the lost packets, and From is the switch that sent them.
	Before    string `yaml:"before"`
	From      string `yaml:"from"`
	RuleID    string `yaml:"rule_id"`
	RuleGroup string `yaml:"rule_group"`
	MTU       uint32 `yaml:"mtu"`
	SiteCount int    `yaml:"site_count"`
	// Path is the switches of the verdict's path in order of hop index, and within one index by name.
	Path []string `yaml:"path"`
	// Loop is the switches of the verdict's forwarding loop, in any order.
	Loop []string `yaml:"loop"`
	// Forward and Reply are the outcomes of the directions.
	Forward string `yaml:"forward"`
	Reply   string `yaml:"reply"`
	// LateRecords requires that records were attached after the verdict.
	LateRecords bool `yaml:"late_records"`
	// ExcludedOutcome and ExcludedReason are what Outcome and Reason must not be.
	ExcludedOutcome string `yaml:"excluded_outcome"`
	ExcludedReason  string `yaml:"excluded_reason"`
	EndCause        string `yaml:"end_cause"`
	// Coverage is that of the flow counts from the first hop to the last.
	Coverage string `yaml:"coverage"`
	// MissingAt is the hop, or MissingBefore the receiver of the link, at which the flow counts miss the most packets.
	// MinMissingCount is a lower bound on their number.
	MissingAt       string `yaml:"missing_at"`
	MissingBefore   string `yaml:"missing_before"`
	MinMissingCount uint64 `yaml:"min_missing_count"`
	// MinLostShare and MaxLostShare bound the share of the marked packets that are proven lost.
	MinLostShare float64 `yaml:"min_lost_share"`
	MaxLostShare float64 `yaml:"max_lost_share"`
	// MinMissingShare and MaxMissingShare bound the share of the flow that is missing from the first hop to the last.
	MinMissingShare float64 `yaml:"min_missing_share"`
	MaxMissingShare float64 `yaml:"max_missing_share"`
	// Mentions is a regular expression that the headline or the next step must match.
	Mentions string `yaml:"mentions"`
	// MaxWait bounds the time from the submission to the verdict.
	MaxWait time.Duration `yaml:"max_wait"`
	// Alternative is another expectation, which the verdict may meet instead.
	Alternative *Expectation `yaml:"alternative"`
}
