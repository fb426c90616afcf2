// Package switchhost runs stand-in switches on real sockets: one or thousands in a process, each with its own UDP
// sockets, its own agent and its own mutual-TLS listener. The lab controls the process through Client.
package switchhost

import (
	"net/netip"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
)

// Config is what a process needs to serve the control API. Its switches come later, in a Setup.
type Config struct {
	// Name is the name in the certificate of the control API.
	Name           string
	ControlAddress string
	// AuthorityDirectory holds the run's certificate authority with its key, which issues the agents' certificates.
	AuthorityDirectory string
	// OutputDirectory receives the event logs, the record files and the capture. It is created if needed, and may be that of an
	// earlier process with the same switches.
	OutputDirectory string
}

// The names of the pcap files in Config.OutputDirectory.
const (
	CaptureFileName         = "tunnels.pcap"
	SentCaptureFileName     = "guests-sent.pcap"
	ReceivedCaptureFileName = "guests-received.pcap"
)

// Address is where a switch listens. The addresses are IPv4.
type Address struct {
	// Tunnel receives all three encapsulations on one socket. With port 0, the switch opens one socket for each,
	// on its standard port, which takes two more file descriptors.
	Tunnel netip.AddrPort `json:"tunnel"`
	Agent  netip.AddrPort `json:"agent"`
	// Trunk is set for all switches or for none. It is the UDP address of the switch's process, which then carries the
	// datagrams of all its switches, and Tunnel only names the switch in captures.
	Trunk netip.AddrPort `json:"trunk,omitzero"`
}

// Setup starts the switches of a process.
type Setup struct {
	Baseline faults.Baseline `json:"baseline"`
	ArmAhead bool            `json:"arm_ahead,omitzero"`
	// Switches are the IDs of the switches that this process runs.
	Switches []string `json:"switches"`
	// Addresses holds, by ID, at least Switches and every switch that exchanges packets with them.
	Addresses map[string]Address `json:"addresses"`
	// WorkerCount is the number of forwarding threads; 0 means one for each 512 switches.
	WorkerCount int `json:"worker_count,omitzero"`
	// QueueCounts gives busy switches, by ID, that many receive queues, each with a thread that serves no other switch.
	// IDs that are not in Switches are ignored.
	QueueCounts map[string]int `json:"queue_counts,omitempty"`
	// PollInterval is how long a worker collects packets before it forwards them; 0 means DefaultPollInterval, or
	// 4 ms from 256 switches on.
	PollInterval time.Duration `json:"poll_interval,omitzero"`
	// ReceiveBufferBytes is the SO_RCVBUF of each tunnel socket, or the capacity of each inbox; 0 means DefaultReceiveBufferBytes.
	ReceiveBufferBytes int `json:"receive_buffer_bytes,omitzero"`
	// Capture writes every tunnel datagram that the process sends to CaptureFileName, and the frames that its guests send
	// and receive to the other two pcap files.
	Capture bool `json:"capture,omitzero"`
	// MeasureWorkers fills in Stats.WorkerCPUTime. It is for benchmarks: it costs two system calls a round, and two thread
	// switches whenever a round is interrupted. See journal/lab-cpu.md.
	MeasureWorkers bool `json:"measure_workers,omitzero"`
	// TapPorts connect ports to real guests.
	TapPorts []TapPort `json:"tap_ports,omitempty"`
	// Initial is applied before the first agents start, so its faults configure them.
	Initial Update `json:"initial,omitzero"`
}

// The defaults of Setup.
const (
	DefaultPollInterval       = time.Millisecond
	DefaultReceiveBufferBytes = 4 << 20
)

// Update is a batch of changes, which are applied in the order of the fields. All times in it are lab times.
// Parts that concern switches of other processes are errors, except in TracerFaults.
type Update struct {
	// StopFlows and ClearFaults ignore IDs that the process does not know.
	StopFlows []packet.FlowID `json:"stop_flows,omitempty"`
	// ClearFaults names network and tracer faults.
	ClearFaults   []string       `json:"clear_faults,omitempty"`
	RemoveTables  []SwitchTables `json:"remove_tables,omitempty"`
	ApplyTables   []SwitchTables `json:"apply_tables,omitempty"`
	RuleLimits    []RuleLimit    `json:"rule_limits,omitempty"`
	NetworkFaults []NetworkFault `json:"network_faults,omitempty"`
	// TracerFaults include restarts, pauses and partitions.
	TracerFaults []faults.Fault `json:"tracer_faults,omitempty"`
	// StartFlows replace running flows with the same IDs. Packets scheduled before now are not sent.
	StartFlows []traffic.Flow `json:"start_flows,omitempty"`
}

// SwitchTables is a part of the tables of one switch.
type SwitchTables struct {
	Switch string         `json:"switch"`
	Tables vswitch.Tables `json:"tables"`
}

// RuleLimit sets the size of a switch's table for the agent's rules.
type RuleLimit struct {
	Switch       string `json:"switch"`
	MaxRuleCount int    `json:"max_rule_count"`
}

// NetworkFault is a network fault at Switch. Several switches may have faults with one ID.
type NetworkFault struct {
	Switch string        `json:"switch"`
	Fault  vswitch.Fault `json:"fault"`
	// Start and End, unless they are 0, replace Fault.StartAfter and Fault.Duration.
	Start time.Duration `json:"start,omitzero"`
	End   time.Duration `json:"end,omitzero"`
}

// Stats are the totals of a process.
type Stats struct {
	Time        time.Duration `json:"time"`
	SwitchCount int           `json:"switch_count"`
	FlowCount   int           `json:"flow_count"`
	Agents      faults.Stats  `json:"agents"`
	// SwitchesWithRules names up to 100 switches that have a rule of a trace.
	SwitchesWithRules []string         `json:"switches_with_rules,omitempty"`
	Unmarked          vswitch.Counters `json:"unmarked"`
	Guests            traffic.Stats    `json:"guests"`
	// These count marked and unmarked datagrams. ReceiveDropCount is those that full socket buffers discarded.
	SentDatagramCount     uint64 `json:"sent_datagram_count"`
	ReceivedDatagramCount uint64 `json:"received_datagram_count"`
	ReceiveDropCount      uint64 `json:"receive_drop_count"`
	// MaxReceiveDelay is the longest wait of a datagram in a socket, pauses included, and MaxSendLag the longest
	// time by which a guest was behind its schedule. Large values show that the lab is the limit.
	MaxReceiveDelay time.Duration `json:"max_receive_delay"`
	MaxSendLag      time.Duration `json:"max_send_lag"`
	// SkippedPacketCount is the packets that guests did not send, because their worker was overloaded or their flow was paused.
	SkippedPacketCount uint64 `json:"skipped_packet_count"`
	// ThinnedPacketCount is the packets that they left out for traffic.Flow.ThinAfter.
	ThinnedPacketCount uint64 `json:"thinned_packet_count"`
	// CPUTime is that of the process, and WorkerCPUTime that of its forwarding threads.
	CPUTime       time.Duration `json:"cpu_time"`
	WorkerCPUTime time.Duration `json:"worker_cpu_time"`
	// GarbageCollectionCount is the number of collections that the process has completed.
	GarbageCollectionCount uint64 `json:"garbage_collection_count"`
}

// Add adds other to s, and keeps the larger of each maximum and of Time.
func (s *Stats) Add(other Stats) {
	s.Time = max(s.Time, other.Time)
	s.SwitchCount += other.SwitchCount
	s.FlowCount += other.FlowCount
	s.Agents.Add(other.Agents)
	s.SwitchesWithRules = append(s.SwitchesWithRules, other.SwitchesWithRules...)
	s.SwitchesWithRules = s.SwitchesWithRules[:min(len(s.SwitchesWithRules), maxNamedSwitchCount)]
	s.Unmarked.Add(other.Unmarked)
	s.Guests.Add(&other.Guests)
	s.SentDatagramCount += other.SentDatagramCount
	s.ReceivedDatagramCount += other.ReceivedDatagramCount
	s.ReceiveDropCount += other.ReceiveDropCount
	s.MaxReceiveDelay = max(s.MaxReceiveDelay, other.MaxReceiveDelay)
	s.MaxSendLag = max(s.MaxSendLag, other.MaxSendLag)
	s.SkippedPacketCount += other.SkippedPacketCount
	s.ThinnedPacketCount += other.ThinnedPacketCount
	s.CPUTime += other.CPUTime
	s.GarbageCollectionCount += other.GarbageCollectionCount
	s.WorkerCPUTime += other.WorkerCPUTime
}

const maxNamedSwitchCount = 100
