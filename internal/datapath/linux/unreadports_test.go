package linux

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/pathmtu"
)

func TestPortIsUnreadOnlyWhileItsCountStandsStill(t *testing.T) {
	const sendInterval, pauseTime, resumeTime = 100 * time.Millisecond, 3 * time.Second, 6 * time.Second
	reading, readCount := portReading{}, uint64(0)
	for now := sendInterval; now < 9*time.Second; now += sendInterval {
		if now < pauseTime || now >= resumeTime {
			readCount++
		}
		reading.noteSend(now)
		reading.noteCount(readCount, now+time.Millisecond, now+2*time.Millisecond)
		_, isUnread := reading.checkSend(now, now+2*time.Millisecond)
		mayBeUnread := now >= pauseTime+maxUnreadDuration-sendInterval && now < resumeTime
		if mustBeUnread := mayBeUnread && now >= pauseTime+2*maxUnreadDuration; isUnread && !mayBeUnread || !isUnread && mustBeUnread {
			t.Errorf("at %s isUnread = %t; the guest is paused from %s to %s", now, isUnread, pauseTime, resumeTime)
		}
	}
}

func TestSendBehindAnUnreadPacketWaitsForAReading(t *testing.T) {
	const sendTime, readTime = 1200 * time.Millisecond, 2100 * time.Millisecond
	for name, test := range map[string]struct {
		readCount, expectedState any
		isUnread                 bool
	}{
		"paused":     {uint64(7), pathmtu.SendConfirmed, true},
		"resumed":    {uint64(8), pathmtu.SendConfirmed, false},
		"no reading": {nil, pathmtu.SendUncertain, false},
	} {
		reading := portReading{}
		reading.noteCount(7, time.Second, time.Second)
		reading.noteSend(1010 * time.Millisecond)
		reading.noteCount(7, 1110*time.Millisecond, 1110*time.Millisecond)
		reading.noteSend(sendTime)
		if state, _ := reading.checkSend(sendTime, sendTime); state != pathmtu.SendPending || !reading.needsReading() {
			t.Fatalf("%s: state = %v and needsReading = %t, expected SendPending and true", name, state, reading.needsReading())
		}
		if readCount, isRead := test.readCount.(uint64); isRead {
			reading.noteCount(readCount, readTime, readTime)
		}
		if state, isUnread := reading.checkSend(sendTime, sendTime+portReadingTimeout); state != test.expectedState || isUnread != test.isUnread {
			t.Errorf("%s: checkSend = %v, %t, expected %v, %t", name, state, isUnread, test.expectedState, test.isUnread)
		}
	}
}

func TestSendIsConfirmedWhileAReadingIsBlocked(t *testing.T) {
	var readings portReadings
	started, unblocked := make(chan struct{}), make(chan struct{})
	defer close(unblocked)
	getTime := func() time.Duration { return time.Second }
	countReads := func(uint32) (uint64, bool, error) {
		close(started)
		<-unblocked
		return 0, false, nil
	}
	readings.noteSend(1, time.Second, getTime, countReads)
	<-started
	readings.noteSend(1, 5*time.Second, getTime, countReads)
	if state, isUnread := readings.checkSend(1, 5*time.Second, 5*time.Second); state != pathmtu.SendConfirmed || isUnread {
		t.Errorf("checkSend = %v, %t, expected SendConfirmed, false", state, isUnread)
	}
}
