package linux

import (
	"testing"
	"time"
)

func TestPortIsUnreadOnlyWhileItsCountStandsStill(t *testing.T) {
	const sendInterval, pauseTime, resumeTime = 100 * time.Millisecond, 3 * time.Second, 6 * time.Second
	readings, readCount := portReadings{}, uint64(0)
	for now := sendInterval; now < 9*time.Second; now += sendInterval {
		if now < pauseTime || now >= resumeTime {
			readCount++
		}
		isUnread := readings.noteSend(1, now, func() time.Duration { return now + time.Millisecond }, func(uint32) (uint64, bool) { return readCount, true })
		mayBeUnread := now >= pauseTime+maxUnreadDuration-sendInterval && now < resumeTime
		if mustBeUnread := mayBeUnread && now >= pauseTime+2*maxUnreadDuration; isUnread && !mayBeUnread || !isUnread && mustBeUnread {
			t.Errorf("at %s isUnread = %t; the guest is paused from %s to %s", now, isUnread, pauseTime, resumeTime)
		}
	}
}
