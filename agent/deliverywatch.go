package agent

import "time"

// A link that fails skips no ID until it recovers. The last hop reports a gap if at least minWatchedCount deliveries are
// followed by none for silenceFactor times their mean interval, and at least minSilence.
const (
	minWatchedCount = 8
	maxGapCount     = 3
	silenceFactor   = 12
	minSilence      = 400 * time.Millisecond
)

// deliveryWatch is the deliveries of a trace since marking last paused.
type deliveryWatch struct {
	count               int
	firstTime, lastTime time.Duration
	timer               Timer
	gapCount            uint32
}

func (w *deliveryWatch) computeDueTime() time.Duration {
	return w.lastTime + max(minSilence, silenceFactor*(w.lastTime-w.firstTime)/time.Duration(w.count-1))
}

// watchDelivery notes a delivery of t at now. isLast is set if marking ends or pauses with it.
func (a *Agent) watchDelivery(t *trace, now time.Duration, isLast bool) {
	w := &t.deliveryWatch
	if isLast {
		w.count = 0
		return
	}
	if w.count == 0 {
		w.firstTime = now
	}
	if w.count, w.lastTime = w.count+1, now; w.timer == nil {
		a.checkDeliveries(t, now)
	}
}

func (a *Agent) checkDeliveries(t *trace, now time.Duration) {
	switch w := &t.deliveryWatch; {
	case w.count < minWatchedCount || w.gapCount == maxGapCount || t.removed.Load():
	case now >= w.computeDueTime():
		w.gapCount, w.count = w.gapCount+1, 0
		a.publishStatus(t)
	default:
		w.timer = a.schedule(w.computeDueTime()-now, func() {
			w.timer = nil
			a.checkDeliveries(t, a.now())
		})
	}
}
