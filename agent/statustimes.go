package agent

import "slices"

// maxStatusTimeCount bounds Subscribe.status_times.
const maxStatusTimeCount = 16

// statusSchedule is the remaining Subscribe.status_times of a subscription.
type statusSchedule struct {
	times []int64
	timer Timer
}

// setStatusTimes replaces the times at which s sends a status unasked.
func (s *subscription) setStatusTimes(times []int64) {
	a, schedule := s.session.agent, &s.statusSchedule
	stopTimer(&schedule.timer)
	if schedule.times = slices.Clone(times[:min(len(times), maxStatusTimeCount)]); len(schedule.times) == 0 {
		return
	}
	var timer Timer
	timer = a.schedule(clampLease(max(0, schedule.times[0])-int64(a.now())), func() {
		if schedule.timer == timer {
			s.queueStatus()
			s.setStatusTimes(schedule.times[1:])
		}
	})
	schedule.timer = timer
}
