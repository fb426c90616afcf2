package tracer

import (
	"errors"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// maxOutageCount bounds the outages in the evidence. The latest are kept.
	maxOutageCount = 8
	// maxExtensionCount bounds the outages around or after the deadline that postpone the verdict. In an overloaded
	// collector, each Advance can follow one.
	maxExtensionCount = 3
)

// LocalError is a failure of a connection that the collector has caused. It says nothing of the switch.
type LocalError struct{ error }

// NewLocalError returns cause as a LocalError.
func NewLocalError(cause error) error { return LocalError{cause} }

// IsLocalError reports whether err is or wraps a LocalError.
func IsLocalError(err error) bool { return errors.As(err, new(LocalError)) }

// ShiftPeriods returns a copy of periods that is later by offset.
func ShiftPeriods(periods []*pb.Interval, offset time.Duration) (shifted []*pb.Interval) {
	for _, period := range periods {
		shifted = append(shifted, &pb.Interval{Start: period.GetStart() + int64(offset), End: period.GetEnd() + int64(offset)})
	}
	return shifted
}

// adoptOutages takes the stored outages, and adds each time since the last write in which no collector is known to have been live.
func (t *traceProgress) adoptOutages() {
	state, limit := t.config.State, t.now
	t.outages = ShiftPeriods(state.GetOutageAges(), t.config.SubmitTime)
	if !state.GetDecided() {
		// A driver that had served the trace would have committed a verdict by the deadline.
		limit = min(limit, t.deadline)
	}
	servedTime := t.config.SubmitTime + time.Duration(state.GetAge())
	for _, period := range t.config.ServedPeriods {
		if startTime := time.Duration(period.GetStart()); startTime <= limit {
			t.addOutage(servedTime, startTime)
			servedTime = max(servedTime, min(limit, time.Duration(period.GetEnd())))
		}
	}
	t.noteOutage(servedTime)
}

// noteOutage records that the trace has not been served since startTime, and reports whether that is long enough to count.
func (t *traceProgress) noteOutage(startTime time.Duration) bool {
	return t.addOutage(startTime, t.now)
}

func (t *traceProgress) addOutage(startTime, endTime time.Duration) bool {
	if endTime-startTime < timing.minOutage {
		return false
	}
	t.outages = append(t.outages[max(0, len(t.outages)+1-maxOutageCount):], &pb.Interval{Start: int64(startTime), End: int64(endTime)})
	t.extendDueTime(startTime)
	t.analysis.noteChange(moderateChange)
	if a := &t.attachment; a.startTime != unset && startTime < a.endTime {
		// Outages can overlap.
		a.endTime, a.outageEndTime = a.endTime+endTime-max(startTime, a.startTime, a.outageEndTime), endTime
	}
	return true
}

// extendDueTime gives the trace timing.takeoverTime to fetch its records after an outage that began at startTime.
func (t *traceProgress) extendDueTime(startTime time.Duration) {
	e := &t.termination
	if t.now+timing.takeoverTime <= e.dueTime || e.extensionCount == maxExtensionCount {
		return
	}
	if e.dueTime = t.now + timing.takeoverTime; startTime > t.deadline-timing.takeoverTime {
		e.extensionCount++
	}
}

// noteStartDelay records t.startDelay as the first outage once an origin has answered. If none does, an earlier start
// would not have got a sample either.
func (t *traceProgress) noteStartDelay() {
	if t.startDelay != nil && len(t.outages) == 0 && t.hasOrigin(func(o *origin) bool { return o.session.status != nil }) {
		t.outages = []*pb.Interval{t.startDelay}
		t.analysis.noteChange(moderateChange)
	}
}

// endLocalFailure records the time in which the collector could not connect to s, once it can.
func (t *traceProgress) endLocalFailure(s *session) {
	if s.localFailureTime != unset && s.isOnPath {
		t.noteOutage(s.localFailureTime)
	}
	s.localFailureTime = unset
}

// measureOutagesSince returns how much of the time since startTime lies in an outage.
func (t *traceProgress) measureOutagesSince(startTime time.Duration) (total time.Duration) {
	for _, outage := range t.outages {
		endTime := time.Duration(outage.GetEnd())
		total += max(0, endTime-max(startTime, time.Duration(outage.GetStart())))
		startTime = max(startTime, endTime)
	}
	return total
}
