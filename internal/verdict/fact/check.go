package fact

import (
	"cmp"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A watermark that may lie more than watermarkTolerance past the awaited time falls short because of the clocks.
const watermarkTolerance = int64(100 * time.Millisecond)

// A switch is to blame for a missing report only if it has had minReportWait to send it.
const minReportWait = int64(6 * time.Second)

// clockUncertain is a fact about the premise that was checked, so all switches share it.
var clockUncertain = &Fact{Kind: ClockUncertain, Valid: Always}

// covers reports whether a fact of kind in e contains interval.
func (e *Epoch) covers(kind Kind, interval Interval) bool {
	for fact := range e.Hop.ListFacts(kind) {
		if fact.Epoch == e && fact.Valid.Contains(interval) {
			return true
		}
	}
	return false
}

// Await returns the result of a premise that a report of h from dueTime on may prove.
func (h *Hop) Await(dueTime int64) Result {
	return Result{State: Pending, SwitchID: h.GetSwitchId(), DueTime: dueTime, Cause: h.FindCause(Always, Unreachable)}
}

// ExplainShortWait returns the outage that left the switch of pending too little time for its report, or nil.
func (s *Set) ExplainShortWait(pending Result) *Fact {
	outage := s.FindOutage(Always)
	if outage == nil {
		return nil
	}
	waitStart := outage.Valid.End.Latest()
	if pending.DueTime < DistantFuture/2 {
		waitStart = max(waitStart, pending.DueTime)
	}
	if s.Evidence.GetCloseTime()-waitStart >= minReportWait {
		return nil
	}
	return outage
}

// ExplainEnd returns the result of a premise that needs more of e, which has ended.
func (s *Set) ExplainEnd(e *Epoch) Result {
	if restart := e.Hop.FindCause(Always, Restarted); restart != nil {
		return e.Hop.Fail(restart)
	}
	return e.Hop.Fail(cmp.Or(s.FindOutage(Always), e.Hop.FindCause(Always, Expired)))
}

// CheckConfirmed checks that the switch confirmed its rule in e.
func (s *Set) CheckConfirmed(e *Epoch) Result {
	switch {
	case e.GetConfirmed():
		return Result{}
	case e.HasEnded():
		return s.ExplainEnd(e)
	}
	return e.Hop.Await(DistantPast)
}

// CheckArmed checks that h was armed, in one epoch, from the start of interval on. lastStart is when the last of the
// packets concerned set out.
func (s *Set) CheckArmed(h *Hop, interval Interval, lastStart Time) Result {
	var armed *Epoch
	for _, candidate := range h.Epochs {
		if !candidate.covers(Armed, interval) {
			continue
		}
		if candidate.covers(Processed, interval) {
			return Result{Epoch: candidate}
		}
		if armed == nil || !candidate.HasEnded() {
			armed = candidate
		}
	}
	if armed != nil {
		return Result{Epoch: armed}
	}
	current := h.FindCurrentEpoch()
	if !current.isConfirmed() && h.GetState() == pb.ArmState_unreachable {
		return h.Await(DistantPast)
	}
	if cause := h.FindCause(interval, Refused, Restarted); cause != nil {
		return h.Fail(cause)
	}
	if expiry := h.FindCause(interval, Expired); expiry != nil {
		return h.Fail(cmp.Or(s.FindOutage(Always), expiry))
	}
	for unarmed := range h.ListFacts(Unarmed) {
		if lastStart.Precedes(unarmed.Valid.End) {
			return h.Fail(cmp.Or(s.FindOutage(Interval{interval.Start, unarmed.Valid.End}), unarmed))
		}
	}
	if !current.isConfirmed() {
		return h.Await(DistantPast)
	}
	return h.Fail(clockUncertain)
}

func (e *Epoch) isConfirmed() bool { return e != nil && e.GetConfirmed() }

// CheckProcessed checks that the watermark of e has passed the end of interval.
func (s *Set) CheckProcessed(e *Epoch, interval Interval) Result {
	switch {
	case e.covers(Processed, interval):
		return Result{}
	case e.HasEnded():
		return s.ExplainEnd(e)
	}
	result := e.Hop.Await(min(interval.End.Latest(), DistantFuture))
	result.Cause = cmp.Or(result.Cause, e.Hop.FindCause(interval, Stalled))
	if result.Cause == nil && e.GetWatermark() != nil && interval.End.epoch != e && interval.End != Always.End &&
		e.NewTime(e.Watermark.GetTime()).Latest() > interval.End.Earliest()+watermarkTolerance {
		result.Cause = clockUncertain
	}
	return result
}

// CheckRecordsComplete checks that every record that e made of the packets which reached it in interval is held.
func (s *Set) CheckRecordsComplete(e *Epoch, interval Interval) Result {
	return s.checkGaps(e, interval, false)
}

// CheckArrivalsComplete checks that each packet which reached e in interval has its arrive, whatever became of it.
func (s *Set) CheckArrivalsComplete(e *Epoch, interval Interval) Result {
	return s.checkGaps(e, interval, s.Applies(OutcomeGaps))
}

func (s *Set) checkGaps(e *Epoch, interval Interval, ignoresOutcomes bool) Result {
	if result := s.CheckProcessed(e, interval); result.State != Holds {
		return result
	}
	for gap := range e.Hop.ListFacts(Overflowed) {
		if gap.Epoch == e && gap.Valid.MayOverlap(interval) && (!ignoresOutcomes || !gap.LacksOnlyOutcomes) {
			return e.Hop.Fail(gap)
		}
	}
	return Result{}
}

// CheckMarksIntact checks that no packet with flowHash reached e in interval with a corrupt mark.
func (s *Set) CheckMarksIntact(e *Epoch, interval Interval, flowHash uint32) Result {
	for corrupt := range e.Hop.ListFacts(CorruptMarks) {
		if corrupt.Epoch == e && (corrupt.FlowHash == 0 || corrupt.FlowHash == flowHash) && corrupt.Valid.MayOverlap(interval) {
			return e.Hop.Fail(corrupt)
		}
	}
	switch {
	case !s.Applies(ListedCorruption):
		return Result{State: NotRecorded}
	case e.covers(CorruptionListed, interval):
		return Result{}
	}
	return e.Hop.Fail(s.FindOutage(Always))
}

// CheckClock checks that the clock of e is related to the collector's.
func (s *Set) CheckClock(e *Epoch) Result {
	if e.Clock.IsKnown() {
		return Result{}
	}
	return e.Hop.Fail(clockUncertain)
}

// ExplainMissingRecord returns why the evidence lacks a record that h made, or would have made if it had been armed, of
// packets that had reached it by arrivalTime. wasArmed is set if h must have been armed for them.
func (s *Set) ExplainMissingRecord(h *Hop, arrivalTime Time, wasArmed bool) Result {
	current, interval := h.FindCurrentEpoch(), Interval{Always.Start, arrivalTime}
	switch {
	case current == nil && h.GetState() != pb.ArmState_refused:
		return h.Await(DistantPast)
	case current.isConfirmed() && !arrivalTime.Precedes(current.NewTime(current.GetArmedSince())):
		if result := s.CheckProcessed(current, interval); result.State != Holds {
			return result
		}
	}
	if cause := h.FindCause(interval, Overflowed, Restarted); cause != nil {
		return h.Fail(cause)
	}
	if expiry := h.FindCause(interval, Expired); expiry != nil || wasArmed {
		return h.Fail(cmp.Or(s.FindOutage(Always), expiry))
	}
	return h.Fail(cmp.Or(h.FindCause(interval, Refused), s.FindOutage(Always), h.FindCause(interval, Unarmed)))
}
