package engine

import (
	"errors"
	"net"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/classqueue"
)

const (
	// maxRedialRate bounds the dials a second, of all collectors together, to switches that are known to have failed. It also
	// bounds the handshakes when they return. See journal/dead-switches.md.
	maxRedialRate = 1000
	// A collector may use its share of redialBurstTime at once.
	redialBurstTime = time.Second
	// A switch that minPriorityDriverCount traces use is dialled like one of an interactive trace, unless its zone has failed.
	minPriorityDriverCount = 64
	// A dial has had no chance to succeed before minDialTime.
	minDialTime = time.Second
)

// redialQueue paces the dials to failed switches. Those of interactive traces go first, and the others in turn.
type redialQueue struct {
	engine *Engine
	timer  *timer
	// nextTime is the earliest time of the next dial.
	nextTime time.Duration
	// waiting has outdated entries, whose awaitsRedial is not set.
	waiting classqueue.Queue[link]
}

func newRedialQueue(e *Engine) *redialQueue {
	q := &redialQueue{engine: e, nextTime: never}
	q.timer = newTimer(q.startDials)
	return q
}

// takeTurn reports whether the rate allows a dial now, and then counts it.
func (q *redialQueue) takeTurn() bool {
	now := q.engine.config.Now()
	if now < q.nextTime {
		return false
	}
	q.nextTime = max(q.nextTime, now-redialBurstTime) + max(time.Duration(q.engine.countOwners())*time.Second/maxRedialRate, q.engine.computeMinRedialInterval())
	return true
}

// admit reports whether l may dial now. Otherwise it queues l, and dials in its turn.
func (q *redialQueue) admit(l *link) bool {
	if !q.engine.reachability.isSuspected(l.switchID) || q.waiting.Len() == 0 && q.takeTurn() {
		return true
	}
	l.awaitsRedial, l.hasRedialPriority = true, q.isWidelyAwaited(l) || l.hasDriver(func(d *driver) bool { return !d.isBatch })
	q.waiting.Push(l, !l.hasRedialPriority)
	q.engine.loop.setTimer(q.timer, q.nextTime)
	return false
}

func (q *redialQueue) isWidelyAwaited(l *link) bool {
	return len(l.drivers) >= minPriorityDriverCount && !q.engine.reachability.isInFailedZone(l.switchID)
}

// promote moves l ahead of the batch class if it awaits its dial, and a request of d calls for that.
func (q *redialQueue) promote(l *link, d *driver) {
	if l.awaitsRedial && !l.hasRedialPriority && (!d.isBatch || q.isWidelyAwaited(l)) {
		l.hasRedialPriority = true
		q.waiting.Push(l, false)
	}
}

// lacksAttempt reports whether switchID may have returned unnoticed: its dial has been queued since before startTime, and no
// probe of its zone stands for it.
func (q *redialQueue) lacksAttempt(switchID string, startTime time.Duration) bool {
	r := q.engine.reachability
	l, f := q.engine.links[switchID], r.failures[switchID]
	return l != nil && (l.awaitsRedial || l.isDialing && q.engine.config.Now() < l.dialTime+minDialTime) &&
		(f == nil || f.lastTime < startTime) && r.findZoneOutage(switchID).GetDuration() == 0
}

func (q *redialQueue) startDials() {
	for q.waiting.Len() > 0 && (!q.waiting.Peek().awaitsRedial || q.takeTurn()) {
		if l := q.waiting.Pop(); l.awaitsRedial {
			q.engine.reachability.probe(l.switchID)
			l.startDial()
		}
	}
	if q.waiting.Len() > 0 {
		q.engine.loop.setTimer(q.timer, q.nextTime)
	}
}

// dropRequests discards the requests of a link that awaits its dial, because their drivers repeat them. Those learn of an
// earlier refusal, which shows that the host runs without an agent. They would answer a timeout with another request at once.
func (l *link) dropRequests() {
	l.queue = requestQueue{}
	if f := l.engine.reachability.failures[l.switchID]; f != nil && !isTimeout(f.cause) {
		l.notifyRequesters(f.cause)
	}
}

func isTimeout(err error) bool {
	networkError, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError && networkError.Timeout()
}
