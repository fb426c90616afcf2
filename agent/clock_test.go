package agent_test

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent"
)

// manualClock runs its timers on the goroutine that advances it, so a test is repeatable and has no goroutine switches.
type manualClock struct {
	now time.Duration
	// timers is ordered by dueTime.
	timers []*manualTimer
}

type manualTimer struct {
	clock    *manualClock
	dueTime  time.Duration
	callback func()
}

func (c *manualClock) Now() time.Duration { return c.now }

func (c *manualClock) AfterFunc(delay time.Duration, callback func()) agent.Timer {
	added, index := &manualTimer{c, c.now + delay, callback}, len(c.timers)
	for index > 0 && c.timers[index-1].dueTime > added.dueTime {
		index--
	}
	c.timers = slices.Insert(c.timers, index, added)
	return added
}

func (t *manualTimer) Stop() bool {
	index := slices.Index(t.clock.timers, t)
	if index >= 0 {
		t.clock.timers = slices.Delete(t.clock.timers, index, index+1)
	}
	return index >= 0
}

// advanceTo runs the timers that are due by endTime. Assigning now instead simulates a pause of the process.
func (c *manualClock) advanceTo(endTime time.Duration) {
	for len(c.timers) > 0 && c.timers[0].dueTime <= endTime {
		due := c.timers[0]
		c.timers, c.now = c.timers[1:], max(c.now, due.dueTime)
		due.callback()
	}
	c.now = max(c.now, endTime)
}
