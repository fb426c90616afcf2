// Package traffic describes the packets that guests send. A schedule is a pure function of the seed and the flow.
package traffic

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
)

// Pattern is the distribution of a flow's send times.
type Pattern string

// The patterns. Each has a mean rate of Flow.PacketsPerSecond, except Idle.
const (
	// Steady has equal intervals, and a random phase.
	Steady Pattern = "steady"
	// Poisson has exponentially distributed intervals.
	Poisson Pattern = "poisson"
	// Burst sends Flow.BurstSize packets back to back, at equal intervals.
	Burst Pattern = "burst"
	// Sparse sends one packet at a random time in each interval. It is meant for rates far below the mark rate.
	Sparse Pattern = "sparse"
	// Idle sends nothing.
	Idle Pattern = "idle"
)

// Patterns lists every Pattern.
var Patterns = []Pattern{Steady, Poisson, Burst, Sparse, Idle}

// Limits and defaults of a Flow.
const (
	DefaultSize         = 128
	MaxSize             = 9000
	MaxPacketsPerSecond = 10_000_000
)

// SizeRange is one component of a distribution of IP packet sizes, uniform from Minimum to Maximum bytes.
type SizeRange struct {
	Minimum uint16 `json:"minimum"`
	// A Maximum of 0 means Minimum.
	Maximum uint16 `json:"maximum,omitzero"`
	// Weight is relative to the other components; 0 means 1.
	Weight float64 `json:"weight,omitzero"`
}

// Flow is a stream of packets that enters the network at one port. Its times are lab times.
type Flow struct {
	// ID is unique in a run and not 0. Every packet carries it, and so does its reply.
	ID packet.FlowID `json:"id"`
	// Switch and Port are where the packets enter: "<vm>/<nic>", or "external" for an inbound flow.
	Switch string     `json:"switch"`
	Port   string     `json:"port"`
	Tuple  flow.Tuple `json:"tuple"`
	// From PauseTime on, unless it is 0, a switch process skips the packets until a sampler is requested at Port.
	PauseTime time.Duration `json:"pause_time,omitzero"`
	// Once its last marked packet is older than ThinAfter, unless that is 0, a switch process sends only one in 8.
	ThinAfter time.Duration `json:"thin_after,omitzero"`
	// Each packet takes one of SourcePortCount consecutive source ports from Tuple.SourcePort on; 0 means 1.
	SourcePortCount int `json:"source_port_count,omitzero"`
	// MixesProtocols gives every second source port UDP in place of TCP, or TCP in place of UDP.
	MixesProtocols bool `json:"mixes_protocols,omitzero"`

	Pattern          Pattern `json:"pattern"`
	PacketsPerSecond float64 `json:"packets_per_second,omitzero"`
	BurstSize        int     `json:"burst_size,omitzero"`
	// Packets are sent from Start until before End. An End of 0 means until the flow is stopped.
	Start time.Duration `json:"start,omitzero"`
	End   time.Duration `json:"end,omitzero"`

	// Empty Sizes means DefaultSize. A packet is never smaller than its headers and its sequence number.
	Sizes []SizeRange `json:"sizes,omitempty"`
	// A TTL of 0 means 64.
	TTL          uint8 `json:"ttl,omitzero"`
	DontFragment bool  `json:"dont_fragment,omitzero"`
	// Reply makes the receiving guest, or the outside, answer each packet with one of the same size.
	Reply bool `json:"reply,omitzero"`
	// Each TCP packet takes one of TCPFlags. Empty means packet.DefaultTCPFlags.
	TCPFlags []int `json:"tcp_flags,omitempty"`

	// IsCounted makes the ledger count every packet of the flow and its replies.
	IsCounted bool `json:"is_counted,omitzero"`
	// Filter is that of the flow's traces.
	Filter Filter `json:"filter,omitzero"`
}

// Filter selects packets as a pb.PacketFilter does. Its zero value selects all.
type Filter struct {
	TCPFlagMask uint8 `json:"tcp_flag_mask,omitzero"`
	TCPFlags    uint8 `json:"tcp_flags,omitzero"`
	MinSize     int   `json:"min_size,omitzero"`
	MaxSize     int   `json:"max_size,omitzero"`
}

// Matches reports whether f selects emission.
func (f *Filter) Matches(emission *Emission) bool {
	size := int(emission.Size)
	return emission.TCPFlags&f.TCPFlagMask == f.TCPFlags && size >= f.MinSize && (f.MaxSize == 0 || size <= f.MaxSize)
}

// Validate returns an error that names the first invalid field.
func (f *Flow) Validate() error {
	if err := errors.Join(f.validateEndpoints(), f.validateTiming(), f.validateSizes()); err != nil {
		return fmt.Errorf("flow %d: %w", f.ID, err)
	}
	return nil
}

func (f *Flow) validateEndpoints() error {
	switch {
	case f.ID == 0 || f.ID.IsReply():
		return fmt.Errorf("id is %d, expected 1 to %d", f.ID, math.MaxInt32)
	case !f.Tuple.Source.IsValid() || !f.Tuple.Destination.IsValid() || f.Tuple.Source.Is4() != f.Tuple.Destination.Is4():
		return fmt.Errorf("source is %s and destination is %s, expected two addresses of one IP version",
			f.Tuple.Source, f.Tuple.Destination)
	case f.SourcePortCount < 0 || f.SourcePortCount > math.MaxUint16+1-int(f.Tuple.SourcePort):
		return fmt.Errorf("source_port_count is %d, expected 0 to %d for source port %d",
			f.SourcePortCount, math.MaxUint16+1-int(f.Tuple.SourcePort), f.Tuple.SourcePort)
	case f.SourcePortCount > 1 && !f.Tuple.Protocol.HasPorts():
		return fmt.Errorf("source_port_count is %d, but protocol %s has no ports", f.SourcePortCount, f.Tuple.Protocol)
	}
	return nil
}

func (f *Flow) validateTiming() error {
	switch {
	case !slices.Contains(Patterns, f.Pattern):
		return fmt.Errorf("pattern is %q, expected one of %v", f.Pattern, Patterns)
	case f.Pattern != Idle && !(f.PacketsPerSecond > 0 && f.PacketsPerSecond <= MaxPacketsPerSecond):
		return fmt.Errorf("packets_per_second is %v, expected more than 0 and at most %d", f.PacketsPerSecond, MaxPacketsPerSecond)
	case f.Pattern == Burst && f.BurstSize < 1:
		return fmt.Errorf("burst_size is %d, expected at least 1", f.BurstSize)
	case f.End != 0 && f.End <= f.Start:
		return fmt.Errorf("end is %s, expected a time after start %s", f.End, f.Start)
	}
	return nil
}

func (f *Flow) validateSizes() error {
	for index, size := range f.Sizes {
		if size.Minimum == 0 || max(size.Minimum, size.Maximum) > MaxSize || (size.Maximum != 0 && size.Maximum < size.Minimum) {
			return fmt.Errorf("sizes[%d] is %d to %d, expected an ascending range within 1 to %d", index, size.Minimum, size.Maximum, MaxSize)
		}
		if !(size.Weight >= 0) || math.IsInf(size.Weight, 1) {
			return fmt.Errorf("sizes[%d].weight is %v, expected a finite number, at least 0", index, size.Weight)
		}
	}
	return nil
}

// GetConnection returns the tuple of the source port with offset.
func (f *Flow) GetConnection(offset int) flow.Tuple {
	tuple := f.Tuple
	if tuple.SourcePort += uint16(offset); f.MixesProtocols && offset%2 == 1 {
		tuple.Protocol = map[bool]flow.Protocol{true: flow.UDP, false: flow.TCP}[tuple.Protocol == flow.TCP]
	}
	return tuple
}
