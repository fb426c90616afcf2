package tracer

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// estimatedHopCount is the length of the path that a trace's records are estimated for.
const estimatedHopCount = 6

// Demand is what a trace needs of the collector's memory.
type Demand struct {
	// WaitingCount estimates the records of a trace that has not been admitted.
	WaitingCount int
	// IsBlocked is set if such a trace cannot proceed without the records that wait at its switches.
	IsBlocked bool
	// ReservedCount estimates the records of a trace that was admitted before it was blocked, and has no verdict.
	ReservedCount int
	// DrainingCount has the records that will be freed without waiting for any marking: an estimate for a trace that
	// was admitted when blocked, and after the verdict those that are not stored yet.
	DrainingCount int
}

// admission decides whether the records of a trace may leave their switches. A trace is admitted as a whole and
// permanently, so no two traces can each hold a part of their records and wait for one another.
type admission struct {
	// recordLimit bounds the records from each epoch. It is 0 once the trace is admitted.
	recordLimit uint32
	isReserved  bool
	// drainEnd is when a trace that was admitted when blocked stops counting as draining.
	drainEnd time.Duration
}

// newAdmission admits a trace at once if no hop is expected to exceed recordLimit.
func newAdmission(packetCap, recordLimit uint32) admission {
	if 2*packetCap < recordLimit {
		recordLimit = 0
	}
	return admission{recordLimit: recordLimit, drainEnd: unset}
}

// Admit lets all records of the trace leave their switches. Advance must follow.
func (t *Tracer) Admit(now time.Duration) {
	if t.setTime(now); t.admission.recordLimit == 0 {
		return
	}
	if t.isBlocked() {
		t.admission.drainEnd = now + timing.drainTimeout
	} else {
		t.admission.isReserved = true
	}
	t.admission.recordLimit = 0
}

// GetDemand returns the demand as of the latest call of New, Admit or Advance.
func (t *Tracer) GetDemand() Demand {
	estimatedCount := 2 * estimatedHopCount * int(t.plan.GetPacketCap())
	switch {
	case t.phase >= attaching:
		return Demand{DrainingCount: t.log.CountRecords()}
	case t.admission.recordLimit != 0:
		return Demand{WaitingCount: estimatedCount, IsBlocked: t.isBlocked()}
	case t.admission.isReserved:
		return Demand{ReservedCount: estimatedCount}
	case t.now < t.admission.drainEnd:
		return Demand{DrainingCount: estimatedCount}
	}
	return Demand{}
}

// isBlocked requires that a hop has sent all that it may. Otherwise traces whose records cannot come yet would be
// admitted one after another, and their records would then all come at once.
func (t *Tracer) isBlocked() bool {
	return (t.phase != marking || t.now < t.watchedUntil || t.loss.signTime != unset || t.plan.GetWaitsForLoss() || t.compact.needsKeys) && t.hasSession(func(s *session) bool {
		if s.epoch == nil {
			return false
		}
		sequence, _ := s.epoch.FindFirstMissing()
		return sequence >= t.admission.recordLimit
	})
}

// updateAdmission admits a trace that is about to end. Memory must not cost a verdict or a late record.
func (t *Tracer) updateAdmission() {
	if t.phase == attaching || t.state.GetRequestedEnd() != pb.EndCause_end_cause_unspecified ||
		t.now >= t.deadline-min(2*timing.proofTime, t.plan.GetDeadline().AsDuration()/2) {
		t.Admit(t.now)
	}
}
