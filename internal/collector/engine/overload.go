package engine

import (
	"maps"
	"slices"
	"time"
)

// divisorLifetime is for how long a HopStatus.mark_rate_divisor holds unless the agent repeats it.
const divisorLifetime = 10 * time.Second

// switchLoad is the latest HopStatus.mark_rate_divisor of a link.
type switchLoad struct {
	divisor    uint32
	expiryTime time.Duration
	// hasChanged is set until the link's drivers have been woken.
	hasChanged bool
}

func (s *switchLoad) noteReports(now time.Duration, messages []Reports) {
	for _, message := range messages {
		for _, status := range message.Statuses {
			if divisor := status.GetMarkRateDivisor(); divisor > 0 {
				*s = switchLoad{divisor, now + divisorLifetime, s.hasChanged || divisor != s.getDivisor(now)}
			}
		}
	}
}

func (s *switchLoad) getDivisor(now time.Duration) uint32 {
	if now >= s.expiryTime {
		return 1
	}
	return max(s.divisor, 1)
}

// getMarkRateDivisor returns by how much each trace through switchID must divide its rate.
func (e *Engine) getMarkRateDivisor(switchID string) uint32 {
	if l := e.links[switchID]; l != nil && l.load.divisor > 1 {
		return l.load.getDivisor(e.config.Now())
	}
	return 1
}

// applyLoad wakes the traces that mark through the switch, if its divisor has changed.
func (l *link) applyLoad() {
	if !l.load.hasChanged {
		return
	}
	l.load.hasChanged = false
	for _, tag := range slices.Sorted(maps.Keys(l.drivers)) {
		if d := l.drivers[tag]; d.isRunning {
			d.wake()
		}
	}
}
