package remoteclock

import (
	"testing"
	"time"
)

func TestRemoteClockIgnoresAPauseAndFollowsAStep(t *testing.T) {
	var clock Clock
	for now := time.Duration(0); now < 2*time.Minute; now += 250 * time.Millisecond {
		receiveTime, offset := now, time.Hour
		if now >= 20*time.Second {
			receiveTime = max(now, time.Minute)
		}
		if now >= 100*time.Second {
			offset = -time.Hour
		}
		clock.AddReading(receiveTime, now+offset)
		if isAfterStep := now >= 100*time.Second && now <= 110*time.Second; !isAfterStep && clock.GetOffset() != offset {
			t.Fatalf("after the reading of %s the offset is %s, expected %s", now, clock.GetOffset(), offset)
		}
	}
}
