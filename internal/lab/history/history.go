// Package history holds all that is needed to judge a lab run: the clients' calls, the injected faults and the
// ledger. internal/lab/checker/README.md describes its JSON Lines form.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/lab/faults"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// History is one lab run.
type History struct {
	Run    Run
	Traces []*Trace
	// NetworkFaults, TracerFaults and NodeFaults are all that was injected. A fault that was cleared ends at that time.
	NetworkFaults []*NetworkFault
	TracerFaults  []*faults.Fault
	NodeFaults    []*NodeFault
	// Ledger is fetched after the last verdict's attachment has finished and the rules have had time to be released.
	Ledger ledger.Ledger
	// Listed is every trace that ListTraces returned at the end of the run.
	Listed  []ListedTrace
	Usage   []Usage
	Notices []Notice
	// IncidentReadings are taken only in a run with a zone loss.
	IncidentReadings []IncidentReading
	// Unjudged are the traces that a run with too many to judge left out of Traces.
	Unjudged   []UnjudgedTrace
	StoreSizes []StoreSize
}

// UnjudgedTrace is what a client saw of a trace. A time is 0 if the event did not happen.
type UnjudgedTrace struct {
	SubmitTime          ledger.Time `json:"submit_time"`
	AcknowledgementTime ledger.Time `json:"acknowledgement_time,omitempty"`
	VerdictTime         ledger.Time `json:"verdict_time,omitempty"`
	Outcome             pb.Outcome  `json:"outcome,omitempty"`
}

// StoreSize is one reading of the size of etcd's database.
type StoreSize struct {
	Time  ledger.Time `json:"time"`
	Bytes uint64      `json:"bytes"`
}

// Notice is the first reply of ListIncidents that showed a switch as unreachable.
type Notice struct {
	Time     ledger.Time `json:"time"`
	SwitchID string      `json:"switch_id"`
}

// IncidentReading is one reply of ListIncidents with its rows grouped by cause.
type IncidentReading struct {
	Time ledger.Time `json:"time"`
	// Zones are those that a row names as the cause of an outage.
	Zones []string `json:"zones,omitempty"`
	// OutageTraceCounts has the traces, running or not, of each row about switches that do not answer.
	OutageTraceCounts []int `json:"outage_trace_counts,omitempty"`
}

// ZoneLoss is a time in which the switches of Zone, those of the tracer fault FaultID, have no power.
type ZoneLoss struct {
	Span
	Zone    string `json:"zone"`
	FaultID string `json:"fault_id"`
}

// Run describes the run as a whole.
type Run struct {
	Scenario string `json:"scenario"`
	// Seed is also the seed of the traffic schedules.
	Seed             uint64          `json:"seed"`
	Baseline         faults.Baseline `json:"baseline"`
	Scale            float64         `json:"scale"`
	ArmAhead         bool            `json:"arm_ahead"`
	TransitBound     time.Duration   `json:"transit_bound"`
	AttachmentPeriod time.Duration   `json:"attachment_period"`
	// Retention is 0 if no trace expires during the run.
	Retention time.Duration `json:"retention,omitempty"`
	// ClockTolerance is the uncertainty of the lab's clock between two processes or machines.
	ClockTolerance time.Duration `json:"clock_tolerance"`
	// StartTime is the origin of the times in tracer faults and flows.
	StartTime ledger.Time `json:"start_time"`
	// EndTime is when the ledger was fetched.
	EndTime      ledger.Time `json:"end_time"`
	SwitchCount  int         `json:"switch_count"`
	VMCount      int         `json:"vm_count"`
	ProcessCount int         `json:"process_count"`
	MachineCount int         `json:"machine_count"`
	// These include the nodes that faults add. They are 0 in a file of version 1.
	ControllerCount int        `json:"controller_count,omitempty"`
	CollectorCount  int        `json:"collector_count,omitempty"`
	ZoneLosses      []ZoneLoss `json:"zone_losses,omitempty"`
	Targets         []Target   `json:"targets,omitempty"`
}

// Trace is one idempotency key: what was asked, what the flow does, and what clients saw.
type Trace struct {
	// Name is unique in the run, and is the note of Request.
	Name           string           `json:"name"`
	IdempotencyKey string           `json:"idempotency_key"`
	Request        *pb.TraceRequest `json:"-"`
	// Groups names the subsets of the traces in whose figures the report counts this one.
	Groups []string `json:"groups,omitempty"`
	Tenant string   `json:"tenant,omitempty"`
	// Flows match the request. Their ends are those planned, not the times at which the lab stopped them.
	Flows []traffic.Flow `json:"flows"`
	// Paths are the routes that the switches' tables give the flow, without injected drops.
	Paths []Path `json:"paths"`
	// StaleInventory is set if the inventory does not name the switch that has the NIC at submission.
	StaleInventory bool `json:"stale_inventory,omitempty"`
	// Calls are in any order.
	Calls []Call `json:"calls"`
	// Final is the last successful read, with evidence and late records; nil if there was none.
	Final *pb.Trace `json:"-"`
}

// Span is the time from Start up to End. An End of 0 means that it never ends.
type Span struct {
	Start ledger.Time `json:"start,omitempty"`
	End   ledger.Time `json:"end,omitempty"`
}

// Contains reports whether instant lies in s.
func (s Span) Contains(instant ledger.Time) bool { return s.Overlaps(instant, instant) }

// Overlaps reports whether any time from first to last lies in s.
func (s Span) Overlaps(first, last ledger.Time) bool {
	return s.Start <= last && (s.End == 0 || first < s.End)
}

// Path is one ECMP branch or backend of one direction. A reroute or a migration ends the Span of one Path and
// starts another. There is a reply Path only if the destination replies.
type Path struct {
	Span
	// FlowID selects one of Trace.Flows; 0 means all.
	FlowID uint32 `json:"flow_id,omitempty"`
	Reply  bool   `json:"reply,omitempty"`
	// Weight is the share of the packets relative to the direction's other paths at the same time; 0 means 1.
	Weight    float64  `json:"weight,omitempty"`
	SwitchIDs []string `json:"switch_ids"`
	// EndsInDrop is set if the tables of the last switch discard the packets and log the reason.
	EndsInDrop bool `json:"ends_in_drop,omitempty"`
	// MaxSize, unless 0, is the largest IP packet that passes. MaxSizeSwitchID logs larger ones as mtu_exceeded.
	MaxSize         int    `json:"max_size,omitempty"`
	MaxSizeSwitchID string `json:"max_size_switch_id,omitempty"`
	// LosesMarkAfter names a switch whose next leg carries no mark of either kind.
	LosesMarkAfter string `json:"loses_mark_after,omitempty"`
	// CompactAfter names the first switch whose next leg has no space for the 16-byte mark, such as plain VXLAN. From there on,
	// packets have the compact mark.
	CompactAfter string `json:"compact_after,omitempty"`
}

// Method is an API method.
type Method string

// The methods that clients call.
const (
	CreateTrace Method = "create"
	GetTrace    Method = "get"
	CancelTrace Method = "cancel"
)

// Status classifies the result of a call.
type Status string

// The results of a call.
const (
	StatusOK Status = "ok"
	// StatusRefused is a definite refusal of CreateTrace, such as overload or an invalid request.
	StatusRefused  Status = "refused"
	StatusNotFound Status = "not_found"
	// StatusUnknown is a timeout or a transport error: the call may or may not have taken effect.
	StatusUnknown Status = "unknown"
)

// Call is one attempt of a client, and its reply.
type Call struct {
	Method     Method      `json:"method"`
	Controller string      `json:"controller"`
	CallTime   ledger.Time `json:"call_time"`
	ReturnTime ledger.Time `json:"return_time"`
	Status     Status      `json:"status"`
	Error      string      `json:"error,omitempty"`
	// TraceID is the ID in the reply, or in the request if there was no reply.
	TraceID string `json:"trace_id,omitempty"`
	// VerdictDigest is DigestVerdict of the reply's verdict.
	VerdictDigest string `json:"verdict_digest,omitempty"`
}

// DigestVerdict returns a hash of verdict, or "" if it is nil.
func DigestVerdict(verdict *pb.Verdict) string {
	if verdict == nil {
		return ""
	}
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(verdict)
	if err != nil {
		panic(fmt.Sprintf("marshal verdict %v: %v", verdict, err))
	}
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:12])
}

// ListedTrace is one stored trace.
type ListedTrace struct {
	TraceID string `json:"trace_id"`
	// Name is the note of its request.
	Name       string `json:"name"`
	HasVerdict bool   `json:"has_verdict"`
}

// Role is the kind of a measured process.
type Role string

// The roles whose cost is reported.
const (
	Collector  Role = "collector"
	Controller Role = "controller"
)

// Usage is one sample of one process.
type Usage struct {
	Time ledger.Time `json:"time"`
	Role Role        `json:"role"`
	Node string      `json:"node"`
	// CPUSeconds is cumulative, and starts again at 0 after a restart.
	CPUSeconds float64 `json:"cpu_seconds"`
	RSSBytes   uint64  `json:"rss_bytes"`
	// CPUWaitSeconds is like CPUSeconds for the time in which threads waited for a processor. It is 0 for a node on another machine.
	CPUWaitSeconds float64 `json:"cpu_wait_seconds,omitempty"`
}
