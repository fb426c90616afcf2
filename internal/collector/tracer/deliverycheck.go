package tracer

import "time"

// Behind the compact mark no hop sees packet IDs, so none notices that a link loses some packets. The collector compares the
// marks with the deliveries instead, from statuses alone.

type deliveryCheckState uint8

const (
	checkIdle deliveryCheckState = iota
	// checkReadingMarks: the first hops have been asked.
	checkReadingMarks
	// checkReadingDeliveries: they have answered, and then the last hops have been asked.
	checkReadingDeliveries
)

// deliveryCheck has been in state since stateTime.
type deliveryCheck struct {
	state                deliveryCheckState
	startTime, stateTime time.Duration
	markedCount          uint32
	// hasDeficit is set if the previous check found fewer deliveries than marks. One such result may be a packet in flight.
	hasDeficit bool
}

// computeDueTime returns when the idle check is repeated: at growing intervals, and at the shortest after a deficit.
func (c *deliveryCheck) computeDueTime() time.Duration {
	if c.hasDeficit {
		return c.stateTime + timing.statusPollInterval
	}
	return c.stateTime + max(timing.deliveryCheckInterval, (c.stateTime-c.startTime)/2)
}

// checkDeliveries gives a sign of loss once two checks in a row have found a deficit.
func (t *Tracer) checkDeliveries() {
	c := &t.compact.check
	if !t.compact.isUsed || t.loss.signTime != unset || !t.loss.hasDelivery {
		return
	}
	if t.hasOrigin(func(o *origin) bool { return o.sampler.GetCompetingTraceCount() > 0 }) {
		// The deliveries then include the marks of other traces, so only the records can show a loss.
		t.noteLossSign(t.now)
		return
	}
	if c.state == checkIdle && t.now >= c.computeDueTime() {
		c.state, c.stateTime = checkReadingMarks, t.now
	}
	if c.state == checkReadingMarks {
		if markedCount, isComplete := t.sumStatuses(c.stateTime, t.isMarking, (*session).countMarks); isComplete {
			c.state, c.stateTime, c.markedCount = checkReadingDeliveries, t.now, markedCount
		}
	}
	if c.state == checkReadingDeliveries {
		hasDelivered := func(s *session) bool { return s.hasDelivered }
		countDeliveries := func(s *session) uint32 { return s.status.GetDeliveryCount() }
		if deliveryCount, isComplete := t.sumStatuses(c.stateTime, hasDelivered, countDeliveries); isComplete {
			if c.hasDeficit && deliveryCount < c.markedCount {
				t.noteLossSign(t.now)
			}
			c.state, c.stateTime, c.hasDeficit = checkIdle, t.now, deliveryCount < c.markedCount
		}
	}
	if c.state == checkIdle {
		t.wakeAt(c.computeDueTime())
	}
}

// sumStatuses asks each selected switch for the answer to a request from requestTime or later. It returns the sum of their
// counts, and whether all have answered.
func (t *Tracer) sumStatuses(requestTime time.Duration, isSelected func(*session) bool, count func(*session) uint32) (sum uint32, isComplete bool) {
	isComplete = true
	for _, s := range t.sessions {
		if isSelected(s) {
			s.requestStatus(requestTime)
			sum, isComplete = sum+count(s), isComplete && s.hasAnswered(requestTime)
		}
	}
	return sum, isComplete
}

func (t *Tracer) isMarking(s *session) bool {
	return t.hasOrigin(func(o *origin) bool { return o.session == s && o.hasMatched })
}

func (s *session) countMarks() (count uint32) {
	for _, sampler := range s.status.GetSamplers() {
		count += sampler.GetMarkedCount()
	}
	return count
}
