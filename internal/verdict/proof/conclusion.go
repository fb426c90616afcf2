package proof

import (
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// premise is one condition of a claim about a question of type Q.
type premise[Q packetQuestion | directionQuestion | unmarkedQuestion] struct {
	name PremiseName
	// reason is given if the premise is missing and no fact is its cause. It must be true whenever that is so.
	reason pb.InconclusiveReason
	check  func(*Q) fact.Result
}

// PremiseName identifies a premise.
type PremiseName string

// Missing is the first premise of a claim that does not hold. The zero Missing means that all hold.
type Missing struct {
	Premise PremiseName
	fact.Result
	defaultReason pb.InconclusiveReason
}

// findMissing checks claim. It passes each premise that the evidence does not record to noteUnrecorded.
func findMissing[Q packetQuestion | directionQuestion | unmarkedQuestion](claim []premise[Q], question *Q, noteUnrecorded func(PremiseName)) Missing {
	for _, next := range claim {
		switch result := next.check(question); result.State {
		case fact.Holds:
		case fact.NotRecorded:
			noteUnrecorded(next.name)
		default:
			return Missing{next.name, result, next.reason}
		}
	}
	return Missing{}
}

var reasonsByCause = map[fact.Kind]pb.InconclusiveReason{
	fact.Restarted:         pb.InconclusiveReason_hop_restarted,
	fact.Expired:           pb.InconclusiveReason_records_incomplete,
	fact.Refused:           pb.InconclusiveReason_hop_not_armed,
	fact.Unarmed:           pb.InconclusiveReason_hop_not_armed,
	fact.Overflowed:        pb.InconclusiveReason_records_incomplete,
	fact.Unreachable:       pb.InconclusiveReason_hop_unreachable,
	fact.Stalled:           pb.InconclusiveReason_hop_stalled,
	fact.ClockUncertain:    pb.InconclusiveReason_clock_uncertain,
	fact.CorruptMarks:      pb.InconclusiveReason_mark_lost,
	fact.MarkRemoved:       pb.InconclusiveReason_mark_lost,
	fact.MarksStripped:     pb.InconclusiveReason_mark_lost,
	fact.FalseMarks:        pb.InconclusiveReason_mark_unverified,
	fact.CompactMarkUnread: pb.InconclusiveReason_mark_lost,
	fact.RestartedEarlier:  pb.InconclusiveReason_hop_restarted,
	fact.SlowLink:          pb.InconclusiveReason_transit_bound_exceeded,
	fact.CountedLoss:       pb.InconclusiveReason_unsampled_loss,
	fact.PortMissing:       pb.InconclusiveReason_nic_not_found,
	fact.CannotMark:        pb.InconclusiveReason_sample_incomplete,
	fact.MarkingPaused:     pb.InconclusiveReason_sample_incomplete,
	fact.Unaccounted:       pb.InconclusiveReason_sample_incomplete,
	fact.RepliesUnwatched:  pb.InconclusiveReason_sample_incomplete,
	fact.CopiesDiverged:    pb.InconclusiveReason_delivered_elsewhere,
	fact.FloodUnreported:   pb.InconclusiveReason_delivered_elsewhere,
	fact.ProbesUnsupported: pb.InconclusiveReason_hop_not_armed,
	fact.TunnelUnwatched:   pb.InconclusiveReason_hop_not_armed,
	fact.TracerDown:        pb.InconclusiveReason_tracer_unavailable,
}

// GetReason returns the reason that a verdict gives for m.
func (m *Missing) GetReason() pb.InconclusiveReason {
	if m.Cause != nil {
		return reasonsByCause[m.Cause.Kind]
	}
	return m.defaultReason
}

// HasCause reports whether the cause of m is of kind.
func (m *Missing) HasCause(kind fact.Kind) bool { return m.Cause != nil && m.Cause.Kind == kind }

// Site is a hop, or the link before it.
type Site struct {
	Kind                       pb.SiteKind
	SwitchID, PreviousSwitchID string
	// Drop is nil unless the hop logged the loss.
	Drop *pb.Drop
}

// Conclusion is what the evidence proves about a set of packets.
type Conclusion struct {
	// State is delivered, lost or unproven. Analyze changes it to discovery.
	State pb.Fate
	// Site is where the records of lost or unproven packets end. It is blamed only if State is lost.
	Site Site
	// HopIndex is that of the last record. It tells the visits of one switch apart.
	HopIndex uint32
	// Missing is why packets are unproven.
	Missing Missing
}

// IsPending reports whether a further report may prove the packets lost.
func (c *Conclusion) IsPending() bool { return c.Missing.State == fact.Pending }

// IsOnLink reports whether the last record of the packets is a leave to a tunnel.
func (c *Conclusion) IsOnLink() bool { return c.Site.Kind == pb.SiteKind_before_hop }

// HasVanished reports whether the packets are lost, or provably did not reach the receiver with their marks in time.
func (c *Conclusion) HasVanished() bool {
	name := c.Missing.Premise
	return c.State == pb.Fate_lost || name == otherReceiversComplete.name || name == marginPassed.name || name == notStripped.name
}

// IsUnverified reports whether the packets vanished on a link, and counters do not show whether they lost only their marks.
func (c *Conclusion) IsUnverified() bool {
	return c.Missing.Premise == notStripped.name && !c.Missing.HasCause(fact.MarksStripped)
}

// AwaitsOtherReceivers reports whether the packets wait for the watermark of a hint.
func (c *Conclusion) AwaitsOtherReceivers() bool {
	return c.Missing.Premise == otherReceiversComplete.name
}

// GetLastSeenSwitchID returns the switch of the last record.
func (c *Conclusion) GetLastSeenSwitchID() string {
	if c.IsOnLink() {
		return c.Site.PreviousSwitchID
	}
	return c.Site.SwitchID
}

// Equal reports whether c and other differ at most in when a watermark is due.
func (c Conclusion) Equal(other Conclusion) bool {
	c.Missing.DueTime = other.Missing.DueTime
	return c == other
}
