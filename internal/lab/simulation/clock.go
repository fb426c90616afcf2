package simulation

import (
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/util/timequeue"
)

// virtualClock is lab time. It advances only between callbacks.
type virtualClock struct {
	now    time.Duration
	timers timequeue.Queue[*virtualTimer]
}

// virtualTimer has no callback once it has run or has been stopped.
type virtualTimer struct{ callback func() }

func (t *virtualTimer) Stop() bool {
	wasPending := t.callback != nil
	t.callback = nil
	return wasPending
}

func (c *virtualClock) Now() time.Duration { return c.now }

func (c *virtualClock) AfterFunc(delay time.Duration, callback func()) agent.Timer {
	return c.runAt(c.now+min(delay, timequeue.Never-c.now), callback)
}

// runAt calls callback at dueTime, or after the current callback if dueTime has passed.
func (c *virtualClock) runAt(dueTime time.Duration, callback func()) *virtualTimer {
	timer := &virtualTimer{callback: callback}
	c.timers.Push(max(c.now, dueTime), timer)
	return timer
}

// runUntil runs the timers that are due by endTime. It returns false if maxCallbackCount are due in one second.
func (c *virtualClock) runUntil(endTime time.Duration, maxCallbackCount int) bool {
	for callbackCount := 0; c.timers.PeekTime() <= endTime; callbackCount++ {
		if c.timers.PeekTime()/time.Second != c.now/time.Second {
			callbackCount = 0
		}
		if callbackCount == maxCallbackCount {
			return false
		}
		c.now = c.timers.PeekTime()
		timer := c.timers.Pop()
		if callback := timer.callback; timer.Stop() {
			callback()
		}
	}
	c.now = endTime
	return true
}
