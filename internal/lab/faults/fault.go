package faults

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/timequeue"
)

// Kind is the effect of a Fault.
type Kind string

// The faults of rule installation. Each is drawn once for each tag and switch.
const (
	// SlowArming adds Delay to the installation of a rule.
	SlowArming Kind = "slow_arming"
	// RefuseArming fails the installation of a rule, after the arming delay.
	RefuseArming Kind = "refuse_arming"
)

// The faults of record batches, which also carry the watermarks.
const (
	// DelayRecords adds Delay, drawn once for each tag and switch.
	DelayRecords Kind = "delay_records"
	// HoldRecords withholds batches until the fault ends. With a Delay, the backlog of each tag is then split, and
	// arrives out of order within one draw of it. If Probability selects all tags, the backlog waits in the agent.
	HoldRecords Kind = "hold_records"
	// ReorderRecords adds Delay, drawn for each batch.
	ReorderRecords Kind = "reorder_records"
	// DuplicateRecords sends a second copy on the same connection, Delay after the first.
	DuplicateRecords Kind = "duplicate_records"
	// ReplayRecords sends a second copy after Delay to the same collector, also on a later connection or after a restart.
	ReplayRecords Kind = "replay_records"
	// LoseRecords discards batches.
	LoseRecords Kind = "lose_records"
)

// The faults of a collector's requests and of an agent's statuses, with the same meanings as for records.
const (
	DelayRequests     Kind = "delay_requests"
	ReorderRequests   Kind = "reorder_requests"
	DuplicateRequests Kind = "duplicate_requests"
	ReplayRequests    Kind = "replay_requests"
	LoseRequests      Kind = "lose_requests"
	DelayStatuses     Kind = "delay_statuses"
	ReorderStatuses   Kind = "reorder_statuses"
	DuplicateStatuses Kind = "duplicate_statuses"
	ReplayStatuses    Kind = "replay_statuses"
	LoseStatuses      Kind = "lose_statuses"
)

// The partitions between a switch and Collectors. As on a TCP connection, messages wait until the partition ends, and
// are lost if the connection is closed first.
const (
	Partition               Kind = "partition"
	PartitionToCollectors   Kind = "partition_to_collectors"
	PartitionFromCollectors Kind = "partition_from_collectors"
)

// The faults of a whole switch.
const (
	// RestartAgent replaces the agent at Start, with no forwarding gap. Rules and connections are lost, and
	// records unless KeepsRecords is set.
	RestartAgent Kind = "restart_agent"
	// StopAgent is a restart in which there is no agent from Start to End. Forwarding continues.
	StopAgent Kind = "stop_agent"
	// StopSwitch is StopAgent with a forwarding gap: queued and arriving packets are lost.
	StopSwitch Kind = "stop_switch"
	// PauseSwitch suspends packets, timers and connections, as SIGSTOP would. The switch's guests send nothing.
	PauseSwitch Kind = "pause_switch"
	// StallDatapath suspends only the packets, which wait in the receive queue. The agent still answers.
	StallDatapath Kind = "stall_datapath"
)

// The faults that configure an agent. They apply to each agent that starts while they are active, for its lifetime.
const (
	// LimitBuffers sets MaxBufferBytes and MaxTraceRecordCount.
	LimitBuffers Kind = "limit_buffers"
	// SkewClock sets ClockOffset and ClockRateErrorPPM.
	SkewClock Kind = "skew_clock"
	// OmitCapabilities makes the agent declare none of the optional capabilities of agent.Config, such as flow counters and
	// fingerprints, and never state that a leave was no flood.
	OmitCapabilities Kind = "omit_capabilities"
	// UseOffload gives the agent a datapath that marks and counts by itself and calls the hooks afterwards, as the Linux agent's does.
	UseOffload Kind = "use_offload"
	// OmitCompactMarks makes the agent neither send nor accept compact marks, as one of release 0.3.0 does.
	OmitCompactMarks Kind = "omit_compact_marks"
)

// MaxClockRateErrorPPM is the largest rate error of a clock, in parts per million, that the tracer tolerates.
const MaxClockRateErrorPPM = 500

// Forever is the end of a fault that has none.
const Forever = timequeue.Never

// Kinds lists every Kind.
var Kinds = []Kind{
	SlowArming, RefuseArming,
	DelayRecords, HoldRecords, ReorderRecords, DuplicateRecords, ReplayRecords, LoseRecords,
	DelayRequests, ReorderRequests, DuplicateRequests, ReplayRequests, LoseRequests,
	DelayStatuses, ReorderStatuses, DuplicateStatuses, ReplayStatuses, LoseStatuses,
	Partition, PartitionToCollectors, PartitionFromCollectors,
	RestartAgent, StopAgent, StopSwitch, PauseSwitch, StallDatapath, LimitBuffers, SkewClock, UseOffload, OmitCapabilities, OmitCompactMarks,
}

// Fault is one tracer fault. Its times are lab times.
type Fault struct {
	// ID is unique in a run, and is part of the key of the fault's draws.
	ID   string `json:"id"`
	Kind Kind   `json:"kind"`
	// Switches are the IDs of the affected switches; empty means all.
	Switches []string `json:"switches,omitempty"`
	// Collectors restricts a fault of messages to the connections of these collectors; empty means all.
	Collectors []string `json:"collectors,omitempty"`
	// The fault is active from Start until before End. An End of 0 means until it is cleared.
	Start time.Duration `json:"start,omitzero"`
	End   time.Duration `json:"end,omitzero"`
	// Probability is the share of tags (arming, delay, hold) or of messages (the others) that is affected; 0 means 1.
	Probability float64 `json:"probability,omitzero"`
	Delay       Delay   `json:"delay,omitzero"`
	// StandingRuleOnly restricts a fault of rule installation to the standing log rule.
	StandingRuleOnly bool `json:"standing_rule_only,omitzero"`
	// SampleRulesOnly restricts it to sample rules.
	SampleRulesOnly bool `json:"sample_rules_only,omitzero"`
	// KeepsRecords preserves the agent's record memory in a restart or a stop, as the end of a process does.
	KeepsRecords bool `json:"keeps_records,omitzero"`
	// IsPowerLoss makes a StopSwitch silent: the switch resets no connection and refuses none.
	IsPowerLoss bool `json:"is_power_loss,omitzero"`

	// A limit of 0 keeps the agent's default.
	MaxBufferBytes      int `json:"max_buffer_bytes,omitzero"`
	MaxTraceRecordCount int `json:"max_trace_record_count,omitzero"`

	ClockOffset       time.Duration `json:"clock_offset,omitzero"`
	ClockRateErrorPPM float64       `json:"clock_rate_error_ppm,omitzero"`
	// RandomizeClock gives each switch its own offset and rate error, uniform within plus or minus the values above.
	RandomizeClock bool `json:"randomize_clock,omitzero"`
}

// Validate returns an error that names the first invalid field.
func (f *Fault) Validate() error {
	var err error
	switch {
	case f.ID == "":
		err = errors.New("id is empty")
	case !slices.Contains(Kinds, f.Kind):
		err = fmt.Errorf("kind is %q, expected one of %v", f.Kind, Kinds)
	case f.End != 0 && f.End <= f.Start:
		err = fmt.Errorf("end is %s, expected a time after start %s", f.End, f.Start)
	case !(f.Probability >= 0 && f.Probability <= 1):
		err = fmt.Errorf("probability is %v, expected 0 to 1", f.Probability)
	case f.MaxBufferBytes < 0 || f.MaxTraceRecordCount < 0:
		err = fmt.Errorf("max_buffer_bytes is %d and max_trace_record_count is %d, expected no negative value",
			f.MaxBufferBytes, f.MaxTraceRecordCount)
	case !(math.Abs(f.ClockRateErrorPPM) <= MaxClockRateErrorPPM):
		err = fmt.Errorf("clock_rate_error_ppm is %v, expected -%[2]d to %[2]d", f.ClockRateErrorPPM, MaxClockRateErrorPPM)
	default:
		err = f.Delay.Validate()
	}
	if err != nil {
		return fmt.Errorf("tracer fault %q: %w", f.ID, err)
	}
	return nil
}

// StopsAgent reports whether f ends the running agent at its start.
func (f *Fault) StopsAgent() bool {
	return f.Kind == RestartAgent || f.Kind == StopAgent || f.Kind == StopSwitch
}

// BlocksAllCollectors reports whether no collector gets an answer from a switch while f is active.
func (f *Fault) BlocksAllCollectors() bool {
	isTotalLoss := (f.Kind == LoseRequests || f.Kind == LoseStatuses) && f.isCertain()
	return len(f.Collectors) == 0 && (isTotalLoss ||
		slices.Contains([]Kind{Partition, PartitionToCollectors, PartitionFromCollectors, StopAgent, StopSwitch, PauseSwitch}, f.Kind))
}

// ConfiguresAgent reports whether k applies to each agent that starts while the fault is active.
func (k Kind) ConfiguresAgent() bool {
	return slices.Contains([]Kind{LimitBuffers, SkewClock, OmitCapabilities, UseOffload, OmitCompactMarks}, k)
}

// EndTime returns End, or Forever if f has no end.
func (f *Fault) EndTime() time.Duration {
	if f.End == 0 {
		return Forever
	}
	return f.End
}

// IsActive reports whether now lies in the time span of f.
func (f *Fault) IsActive(now time.Duration) bool { return f.Start <= now && now < f.EndTime() }

// CoversSwitch reports whether f concerns switchID.
func (f *Fault) CoversSwitch(switchID string) bool {
	return len(f.Switches) == 0 || slices.Contains(f.Switches, switchID)
}

// coversCollector reports whether f concerns the connections of collector. The empty name matches only a fault that
// concerns all collectors.
func (f *Fault) coversCollector(collector string) bool {
	return len(f.Collectors) == 0 || slices.Contains(f.Collectors, collector)
}

func (f *Fault) isCertain() bool { return f.Probability == 0 || f.Probability == 1 }
