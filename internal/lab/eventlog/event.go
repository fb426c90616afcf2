// Package eventlog stores what stand-in switches observe as it happens, in files that survive their process, and
// builds the ledger from it.
//
// Every time is a lab time: the duration since the start of the run, on a clock that all its processes share.
package eventlog

import (
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/vswitch"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// TracerRecorder receives the events of the tracer.
type TracerRecorder interface {
	// RecordTracer may be called concurrently. It must not block or retain event.
	RecordTracer(event *TracerEvent)
}

// Recorder receives the events of marked packets and of the tracer, and the counts of flows.
type Recorder interface {
	Record(event vswitch.Event)
	AddCount(point vswitch.FlowPoint, period, packetCount uint32)
	TracerRecorder
}

// TracerEventKind tells which fields of a TracerEvent are set.
type TracerEventKind uint8

// The kinds of TracerEvent. Their values are stored.
const (
	// ProcessStarted is the first event of a switch in each process.
	ProcessStarted TracerEventKind = iota + 1
	// AgentStarted begins the lifetime of an agent.
	AgentStarted
	// AgentStopped ends it: every rule, record and connection of the switch is lost. A killed process records none.
	AgentStopped

	// RuleRequested and the next three set Tag (0 for the standing rule), RuleID, RuleKind and IsPortRule.
	RuleRequested
	RuleLive
	RuleRefused
	RuleRemoved

	// SubscribeReceived sets Tag, Collector and DriverID, when the request is passed to the agent.
	SubscribeReceived
	// ArmingConfirmed sets Tag and Epoch for a status that says armed. It and BatchSent are recorded immediately
	// before the message is written to the connection.
	ArmingConfirmed
	// BatchSent sets Tag, Epoch, Collector, Batch and, if the batch has a watermark, WatermarkTime.
	BatchSent

	// CountsChanged sets Counts.
	CountsChanged

	// RequestSent sets Tag, for a request that enters the faults of its connection. It is recorded only while the switch
	// has a current or future fault. MessageLost sets Tag, for a request or a record batch that a fault discards.
	RequestSent
	MessageLost
	// DialBlocked is the start of a connection attempt that a fault makes time out.
	DialBlocked
	// WorkerStalled sets Duration, for which the thread that forwards the switch's packets had not run, or had left a drain of its queue waiting.
	WorkerStalled
	// SamplerRequested sets Tag, Epoch and Sampler, for each sampler of a request that is passed to the agent.
	SamplerRequested
	// ClaimIncomplete sets Tag and Epoch for a status which says that visits from the time of a claim are no longer held.
	ClaimIncomplete
)

// TracerEvent is something that the tracer did at a switch, as seen from outside the agent.
type TracerEvent struct {
	Time      time.Duration
	Kind      TracerEventKind
	Switch    string
	Tag       mark.Tag
	Epoch     uint64
	Collector string
	DriverID  uint64
	RuleID    uint64
	RuleKind  agent.RuleKind
	// IsPortRule is agent.Rule.IsPort.
	IsPortRule bool
	// Of Batch, a file keeps the sequence number, packet ID, fingerprint, event kind and hop index of each record, the
	// sequence numbers of the gaps, and the watermark's record count.
	Batch *pb.RecordBatch
	// WatermarkTime is in lab time. So is VisitTimes, which has the time of each record of Batch with a visit number.
	WatermarkTime time.Duration
	VisitTimes    []time.Duration
	Counts        Counts
	Duration      time.Duration
	Sampler       ledger.SamplerLimits
}

// Counts are the totals of one switch since its process started.
type Counts struct {
	ReceiveDropCount, PeakBufferBytes uint64
	// These are defined by ledger.Switch.
	UnmarkedEnteredCount, UnmarkedExitedCount, AlteredCount uint64
}

// SetUnmarked sets the counts that follow from counters. A packet that is still queued has not been lost.
func (c *Counts) SetUnmarked(counters vswitch.Counters) {
	c.UnmarkedEnteredCount = counters.FromPorts + counters.FromTunnels + counters.Created
	exitedCount := counters.ToPorts + counters.ToTunnels + counters.LostToFaults + counters.LostToTables + counters.LostToQueues
	c.UnmarkedExitedCount = min(exitedCount+counters.Queued, c.UnmarkedEnteredCount)
	c.AlteredCount = counters.Altered
}
