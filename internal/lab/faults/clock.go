package faults

import (
	"math"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/agent"
)

// negativeOffsetOrigin is added to a negative clock offset until it is positive, because no monotonic clock is negative.
const negativeOffsetOrigin = 1000 * time.Hour

// skewedClock is the clock of one agent. It reads origin at the lab time startTime, and has a constant rate error.
type skewedClock struct {
	labClock          agent.Clock
	startTime, origin time.Duration
	rateError         float64
}

func newSkewedClock(labClock agent.Clock, settings AgentSettings) *skewedClock {
	origin := settings.ClockOffset
	if origin < 0 {
		origin = origin%negativeOffsetOrigin + negativeOffsetOrigin
	}
	return &skewedClock{labClock: labClock, startTime: labClock.Now(), origin: origin, rateError: settings.ClockRateErrorPPM / 1e6}
}

func (c *skewedClock) Now() time.Duration {
	elapsed := c.labClock.Now() - c.startTime
	return c.origin + elapsed + time.Duration(float64(elapsed)*c.rateError)
}

// AfterFunc rounds up, so that Now has advanced by at least delay when callback runs.
func (c *skewedClock) AfterFunc(delay time.Duration, callback func()) agent.Timer {
	if c.rateError != 0 && delay > 0 {
		delay = time.Duration(math.Ceil(float64(delay)/(1+c.rateError))) + 1
	}
	return c.labClock.AfterFunc(delay, callback)
}

// convertToLabTime returns the lab time at which the clock read agentTime.
func (c *skewedClock) convertToLabTime(agentTime int64) time.Duration {
	elapsed := time.Duration(agentTime) - c.origin
	return c.startTime + elapsed - time.Duration(float64(elapsed)*c.rateError/(1+c.rateError))
}

// pausableClock postpones the callbacks of its timers while it is paused. Now keeps advancing, as in a stopped process.
type pausableClock struct {
	agent.Clock
	mutex     sync.Mutex // Guards isPaused and postponed.
	isPaused  bool
	postponed []func()
}

func (c *pausableClock) AfterFunc(delay time.Duration, callback func()) agent.Timer {
	return c.Clock.AfterFunc(delay, func() { c.runUnlessPaused(callback) })
}

// runUnlessPaused calls callback now, or when the pause ends.
func (c *pausableClock) runUnlessPaused(callback func()) {
	c.mutex.Lock()
	isPaused := c.isPaused
	if isPaused {
		c.postponed = append(c.postponed, callback)
	}
	c.mutex.Unlock()
	if !isPaused {
		callback()
	}
}

func (c *pausableClock) isPausedNow() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isPaused
}

func (c *pausableClock) setPaused(isPaused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPaused = isPaused
	if postponed := c.postponed; !isPaused && len(postponed) > 0 {
		c.postponed = nil
		c.Clock.AfterFunc(0, func() {
			for _, callback := range postponed {
				c.runUnlessPaused(callback)
			}
		})
	}
}
