package controller

import (
	"maps"
	"sync"
	"time"
)

const (
	maxRetryDelay = time.Minute
	// minRetryRate is the retries a second that a caller is allowed while nothing is accepted.
	minRetryRate = 100
)

// retrySchedule spreads the retries of each caller's refused submissions, so that they return no faster than this controller
// accepts traces. With a fixed delay their rate grows with every refusal, until refusing takes all the CPU time and
// acknowledged traces stop. See journal/overload.md. The zero value is ready for use.
type retrySchedule struct {
	mutex sync.Mutex // Guards the fields below.
	// acceptedCount is for the second from secondStart, and acceptRate for the one before.
	secondStart               time.Time
	acceptedCount, acceptRate int
	// retryTimes has, by caller, when the latest of its refused submissions is due.
	retryTimes map[submitter]time.Time
}

func (s *retrySchedule) advanceLocked(now time.Time) {
	if elapsed := now.Sub(s.secondStart); elapsed >= time.Second {
		s.secondStart, s.acceptedCount, s.acceptRate = now, 0, int(float64(s.acceptedCount)/elapsed.Seconds())
		maps.DeleteFunc(s.retryTimes, func(_ submitter, retryTime time.Time) bool { return retryTime.Before(now) })
	}
}

func (s *retrySchedule) noteAcceptance(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked(now)
	s.acceptedCount++
}

// scheduleRetry returns the whole seconds, from minDelay to maxRetryDelay, after which caller may repeat a submission.
func (s *retrySchedule) scheduleRetry(now time.Time, caller submitter, minDelay time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.advanceLocked(now); s.retryTimes == nil {
		s.retryTimes = map[submitter]time.Time{}
	}
	delay := min(max(s.retryTimes[caller].Sub(now), 0)+time.Second/time.Duration(max(s.acceptRate, minRetryRate)), maxRetryDelay)
	s.retryTimes[caller] = now.Add(delay)
	return max(minDelay, delay.Truncate(time.Second))
}
