// Package fact restates evidence as facts with times, and checks premises against them. It is the only code that
// interprets epochs, gaps, watermarks and clocks.
//
// A premise holds if a coverage fact contains its interval. If it does not, the result has a cause only if a positive
// fact overlaps that interval, so an untrue reason needs an untrue fact.
package fact

import (
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Kind is what a fact states.
type Kind uint8

// Coverage facts, which make premises hold.
const (
	// Armed: every marked packet that arrived has a record or lies in a gap.
	Armed Kind = iota + 1
	// Processed: every packet that had arrived has been sent or discarded, and its records or their gaps are held.
	Processed
	// CorruptionListed: every corrupt mark that arrived is the subject of a CorruptMarks fact.
	CorruptionListed
)

// Causes, which explain why a premise does not hold.
const (
	// Restarted: the agent started again while the trace ran. It is valid until the new agent was armed.
	Restarted Kind = iota + CorruptionListed + 1
	// Expired: the running agent discarded an earlier epoch.
	Expired
	// Refused: the switch refused a rule.
	Refused
	// Unarmed: the switch had not installed a rule yet.
	Unarmed
	// Overflowed: records were discarded.
	Overflowed
	// Unreachable: the switch does not answer.
	Unreachable
	// Stalled: the datapath processed no packet.
	Stalled
	// ClockUncertain: better clock samples might have shown that the premise holds.
	ClockUncertain
	// CorruptMarks: packets arrived with marks that failed their checksum.
	CorruptMarks
	// MarkRemoved: the sender logged that packets left without their mark.
	MarkRemoved
	// MarksStripped: more marks than packets went missing on the link from PeerID.
	MarksStripped
	// SlowLink: a packet from PeerID took longer than the transit bound.
	SlowLink
	// CountedLoss: the flow counters show loss.
	CountedLoss
	// Unaccounted: counted packets were missing when the sample ended. They may be late, or have taken another route.
	Unaccounted
	// PortMissing: the switch does not have the origin's port.
	PortMissing
	// CannotMark: the switch only logs packets.
	CannotMark
	// MarkingPaused: the origin could mark no packet for much of the sample's period.
	MarkingPaused
	// RepliesUnwatched: no sampler stands for the replies of some connections.
	RepliesUnwatched
	// TracerDown: no collector served the trace. It has no switch.
	TracerDown
	// CopiesDiverged: the switch copied packets, and no copy is known to be the one for their destination.
	CopiesDiverged
	// FloodUnreported: the switch may have flooded packets, and its agent cannot tell.
	FloodUnreported
	// ProbesUnsupported: the switch may discard a probe's tunnel header without a record.
	ProbesUnsupported
	// CompactMarkUnread: the switch takes a packet with the compact mark for unmarked.
	CompactMarkUnread
	// RestartedEarlier: the switch's agent started shortly before the trace, and does not know the compact marks of its predecessor.
	RestartedEarlier
	// TunnelUnwatched: the hooks of the switch may not have seen packets as their sender sent them.
	TunnelUnwatched
	// FalseMarks: more equal packets reached the switch with the compact mark than were sent with it.
	FalseMarks
)

// Fact is a statement about one switch for an interval.
type Fact struct {
	Kind     Kind
	SwitchID string
	// PeerID is the sender, in a fact about a link.
	PeerID string
	// Epoch is set if the fact concerns only one.
	Epoch *Epoch
	Valid Interval
	// FlowHash is set in a CorruptMarks fact that concerns one tuple.
	FlowHash uint32
	// Duration is the longest transit in a SlowLink fact, and the time without an answer in an Unreachable fact.
	Duration int64
	Detail   string
	// IsLocal is set in an Unreachable fact if the failure is the collector's own.
	IsLocal bool
	// LacksOnlyOutcomes is set in an Overflowed fact that concerns no arrive.
	LacksOnlyOutcomes bool
	// IsUnobserved is as in pb.Gap.
	IsUnobserved bool
}

// State is the answer to a premise.
type State uint8

// The states of a Result.
const (
	// Holds means that the evidence proves the premise.
	Holds State = iota
	// NotRecorded means that evidence of MinFormatVersion has no data on the premise.
	NotRecorded
	// Pending means that a report of the switch may still prove it.
	Pending
	// Fails means that no report can.
	Fails
)

// Result is the answer to a premise. It is comparable.
type Result struct {
	State State
	// SwitchID is the switch whose evidence is missing.
	SwitchID string
	// Cause is nil if no fact explains the result.
	Cause *Fact
	// Epoch is the one in which a premise of CheckArmed holds.
	Epoch *Epoch
	// DueTime is the collector's time from which the awaited watermark can be issued. It is DistantPast if any status
	// may do, and DistantFuture if the switch sends the watermark unasked.
	DueTime int64
}

// Epoch is what one switch reported in one unbroken lifetime of the trace's log.
type Epoch struct {
	*pb.EpochEvidence
	Clock Clock
	Hop   *Hop
}

// NewTime returns a time on the clock of e.
func (e *Epoch) NewTime(hopTime int64) Time { return Time{epoch: e, value: hopTime} }

// HasEnded reports whether the switch has reported a later epoch.
func (e *Epoch) HasEnded() bool {
	return e.Hop.GetCurrentEpoch() != 0 && e.Hop.GetCurrentEpoch() != e.GetEpoch()
}

// Hop is one switch.
type Hop struct {
	*pb.HopEvidence
	Epochs []*Epoch
	facts  []*Fact
}

// FindCurrentEpoch returns the epoch of the switch's latest status, or nil.
func (h *Hop) FindCurrentEpoch() *Epoch {
	for _, epoch := range h.Epochs {
		if epoch.GetEpoch() == h.GetCurrentEpoch() {
			return epoch
		}
	}
	return nil
}

// ListFacts yields the facts of kind about h.
func (h *Hop) ListFacts(kind Kind) func(yield func(*Fact) bool) {
	return func(yield func(*Fact) bool) {
		for _, fact := range h.facts {
			if fact.Kind == kind && !yield(fact) {
				return
			}
		}
	}
}

// FindLinkFact returns the fact of kind about the link from senderID to h, or nil.
func (h *Hop) FindLinkFact(kind Kind, senderID string) *Fact {
	for fact := range h.ListFacts(kind) {
		if fact.PeerID == senderID {
			return fact
		}
	}
	return nil
}

// FindCause returns a fact about h that may overlap interval, of the first of kinds that has one, or nil.
func (h *Hop) FindCause(interval Interval, kinds ...Kind) *Fact {
	for _, kind := range kinds {
		for fact := range h.ListFacts(kind) {
			if fact.Valid.MayOverlap(interval) {
				return fact
			}
		}
	}
	return nil
}

func (h *Hop) add(fact Fact) {
	fact.SwitchID = h.GetSwitchId()
	h.facts = append(h.facts, &fact)
}

// Fail returns the result of a premise about h that cannot hold. cause may be nil.
func (h *Hop) Fail(cause *Fact) Result {
	return Result{State: Fails, SwitchID: h.GetSwitchId(), Cause: cause}
}
