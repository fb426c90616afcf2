package controller

import (
	"testing"
	"time"
)

func TestRetriesReturnNoFasterThanTracesAreAccepted(t *testing.T) {
	const acceptRate, refusedCount = 400, 30000
	var schedule retrySchedule
	now := time.Now()
	for range acceptRate {
		schedule.noteAcceptance(now)
	}
	now = now.Add(time.Second)
	countsByDelay := map[time.Duration]int{}
	for range refusedCount {
		countsByDelay[schedule.scheduleRetry(now, submitter{name: "flood"}, time.Second)]++
	}
	for delay := 2 * time.Second; delay < maxRetryDelay; delay += time.Second {
		if countsByDelay[delay] != acceptRate {
			t.Errorf("%d submissions return after %s, expected %d", countsByDelay[delay], delay, acceptRate)
		}
	}
	if len(countsByDelay) != int(maxRetryDelay.Seconds()) {
		t.Errorf("there are %d different delays, expected each second up to %s", len(countsByDelay), maxRetryDelay)
	}
	if delay := schedule.scheduleRetry(now, submitter{name: "other"}, time.Second); delay != time.Second {
		t.Errorf("another caller waits %s, expected 1s", delay)
	}
	if delay := schedule.scheduleRetry(now.Add(2*maxRetryDelay), submitter{name: "flood"}, time.Second); delay != time.Second || len(schedule.retryTimes) != 1 {
		t.Errorf("after the flood the delay is %s with %d callers kept, expected 1s and 1", delay, len(schedule.retryTimes))
	}
}
