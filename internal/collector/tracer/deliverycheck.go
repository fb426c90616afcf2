package tracer

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Behind the compact mark no hop sees packet IDs, so none notices that a link loses some packets. The collector compares the
// marks with the deliveries instead, from statuses alone. The first and the last hops send those unasked, at the same times.
// A check asks them in turn if one has no such schedule, and to confirm a deficit.

const (
	// maxStatusTimeCount is the agents' limit on Subscribe.status_times.
	maxStatusTimeCount = 16
	// A last hop reports deliveryMargin after the first hops, for the packets in flight.
	deliveryMargin = 2 * time.Millisecond
)

// statusSchedule is the Subscribe.status_times that a switch was last sent: those of the checks until endTime, plus
// clockOffset. They are void unless epoch is its current one.
type statusSchedule struct {
	epoch                uint64
	endTime, clockOffset time.Duration
}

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
	// scheduledTime is the first result of computeNextTime, from startTime on, that follows the previous check.
	scheduledTime time.Duration
	markedCount   uint32
	// hasDeficit is set if the previous check found fewer deliveries than marks. One such result may be a packet in flight.
	hasDeficit bool
}

func newDeliveryCheck(now time.Duration) deliveryCheck {
	return deliveryCheck{startTime: now, stateTime: now, scheduledTime: now + timing.deliveryCheckInterval}
}

// computeNextTime returns the time of the check after the one at checkTime. The intervals grow.
func (c *deliveryCheck) computeNextTime(checkTime time.Duration) time.Duration {
	return checkTime + max(timing.deliveryCheckInterval, (checkTime-c.startTime)/2)
}

// finish ends a check at now.
func (c *deliveryCheck) finish(now time.Duration, hasDeficit bool) {
	c.state, c.stateTime, c.hasDeficit = checkIdle, now, hasDeficit
	for c.scheduledTime <= now {
		c.scheduledTime = c.computeNextTime(c.scheduledTime)
	}
}

// needsDeliveryChecks reports whether only they can give a sign of loss on a link.
func (t *Tracer) needsDeliveryChecks() bool {
	return t.phase == marking && t.compact.isUsed && t.loss.signTime == unset && t.loss.hasDelivery
}

// checkDeliveries gives a sign of loss once two checks in a row have found a deficit.
func (t *Tracer) checkDeliveries() {
	c := &t.compact.check
	if !t.needsDeliveryChecks() {
		return
	}
	if t.hasOrigin(func(o *origin) bool { return o.sampler.GetCompetingTraceCount() > 0 }) {
		// The deliveries then include the marks of other traces, so only the records can show a loss.
		t.noteLossSign(t.now)
		return
	}
	if c.state == checkIdle && !c.hasDeficit {
		t.compareScheduledStatuses()
	}
	if c.state == checkIdle && t.now >= t.computeCheckTime() {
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
			c.finish(t.now, deliveryCount < c.markedCount)
		}
	}
	if c.state == checkIdle {
		t.wakeAt(t.computeCheckTime())
	}
}

// isChecked reports whether the checks read the statuses of s.
func (t *Tracer) isChecked(s *session) bool { return s.hasDelivered || t.isMarking(s) }

// hasStatusSchedules reports whether each switch of the next check has been told to report at its time.
func (t *Tracer) hasStatusSchedules() bool {
	return !t.hasSession(func(s *session) bool {
		return t.isChecked(s) && (s.schedule.epoch != s.status.GetEpoch() || s.schedule.endTime < t.compact.check.scheduledTime)
	})
}

// computeCheckTime returns when an idle check asks for statuses.
func (t *Tracer) computeCheckTime() time.Duration {
	switch c := &t.compact.check; {
	case c.hasDeficit:
		return c.stateTime + timing.statusPollInterval
	case t.hasStatusSchedules():
		// One of them may be lost.
		return c.scheduledTime + timing.retryDelay
	default:
		return c.scheduledTime
	}
}

// compareScheduledStatuses finishes the next check if all its statuses have come.
func (t *Tracer) compareScheduledStatuses() {
	c := &t.compact.check
	if t.now < c.scheduledTime || !t.hasStatusSchedules() {
		return
	}
	var markedCount, deliveryCount uint32
	for _, s := range t.sessions {
		if !t.isChecked(s) {
			continue
		}
		if time.Duration(s.status.GetReplyTime()) < c.scheduledTime+s.schedule.clockOffset {
			return
		}
		markedCount, deliveryCount = markedCount+s.countMarks(), deliveryCount+s.status.GetDeliveryCount()
	}
	c.finish(t.now, deliveryCount < markedCount)
}

// addStatusTimes adds the times of the coming checks to request, if they read the statuses of s.
func (t *Tracer) addStatusTimes(s *session, request *pb.Subscribe) {
	s.schedule = statusSchedule{}
	if !t.needsDeliveryChecks() || !s.status.GetAcceptsStatusTimes() || !t.isChecked(s) {
		return
	}
	hopTime, hasClock := s.epoch.FindHopTimeAfter(t.now)
	if !hasClock {
		return
	}
	c := &t.compact.check
	s.schedule = statusSchedule{epoch: s.epoch.ID(), clockOffset: hopTime - t.now}
	if !t.isMarking(s) {
		s.schedule.clockOffset += deliveryMargin
	}
	for checkTime := c.scheduledTime; checkTime < t.deadline && len(request.StatusTimes) < maxStatusTimeCount; checkTime = c.computeNextTime(checkTime) {
		// The answer to the request stands for a time that has passed.
		if s.schedule.endTime = checkTime; checkTime > t.now {
			request.StatusTimes = append(request.StatusTimes, int64(checkTime+s.schedule.clockOffset))
		}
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
