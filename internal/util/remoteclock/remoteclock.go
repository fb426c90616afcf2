// Package remoteclock relates another machine's monotonic clock to the local one.
package remoteclock

import "time"

// offsetWindow is the least time for which a Clock keeps its best reading.
const offsetWindow = 5 * time.Second

// Clock follows another machine's clock from readings that arrive with any delay. A delay only makes a reading
// too early, so the latest of the recent ones counts. A pause of the receiver therefore does not shift it.
type Clock struct {
	// The offsets are the most by which a reading has exceeded the local time, in the last and in the current window.
	previousOffset, offset time.Duration
	windowStart            time.Duration
	hasReading             bool
}

// AddReading takes remoteTime, which was received at the local time now.
func (c *Clock) AddReading(now, remoteTime time.Duration) {
	switch offset := remoteTime - now; {
	case !c.hasReading:
		*c = Clock{previousOffset: offset, offset: offset, windowStart: now, hasReading: true}
	case now-c.windowStart >= offsetWindow:
		c.previousOffset, c.offset, c.windowStart = c.offset, offset, now
	default:
		c.offset = max(c.offset, offset)
	}
}

// GetOffset returns the remote time less the local time.
func (c *Clock) GetOffset() time.Duration { return max(c.previousOffset, c.offset) }

// GetWindowStart returns the local time of a reading that precedes the latest by less than offsetWindow.
func (c *Clock) GetWindowStart() time.Duration { return c.windowStart }
