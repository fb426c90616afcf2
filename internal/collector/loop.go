package collector

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tickInterval separates the iterations of the event loop. Waking a thread costs more than most messages do, so no
	// message or timer wakes one. A clock sample is wider by up to this interval. See journal/collector-cost.md.
	tickInterval = 10 * time.Millisecond
	// The loop is late when it has not read all readable connections for maxInputDelay.
	maxInputDelay = 500 * time.Millisecond
	// The loop is stuck when an iteration has advanced no tracer for maxStallTime. A limit on the whole iteration would
	// move the traces of an overloaded collector to the others, which then are overloaded too.
	maxStallTime = 5 * time.Second
)

// eventLoop runs the engine. Only post, isStuck and measureLag may be called from another goroutine.
type eventLoop struct {
	// wake is signalled by post, and received only while the engine is idle.
	wake chan struct{}

	mutex  sync.Mutex // Guards posted.
	posted []func()

	// stuckTime is when the running iteration will count as stuck, or 0 between iterations.
	stuckTime atomic.Int64
	// busyTime is since when the loop has had work without a break, or 0.
	busyTime atomic.Int64
	// pollTime is when a poll last reported all readable connections, and lateTime when the loop was last late before that.
	pollTime, lateTime time.Duration
}

// post calls task on the loop's goroutine, after the tasks that were posted earlier. It does not block.
func (l *eventLoop) post(task func()) {
	l.mutex.Lock()
	l.posted = append(l.posted, task)
	l.mutex.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *eventLoop) runPostedTasks() {
	l.mutex.Lock()
	tasks := l.posted
	l.posted = nil
	l.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
}

func (l *eventLoop) isStuck(now time.Duration) bool {
	stuckTime := time.Duration(l.stuckTime.Load())
	return stuckTime != 0 && now >= stuckTime
}

// measureLag returns for how long the loop has not caught up with its work.
func (l *eventLoop) measureLag(now time.Duration) time.Duration {
	if busyTime := time.Duration(l.busyTime.Load()); busyTime != 0 {
		return now - busyTime
	}
	return 0
}

// runLoop runs an iteration every tickInterval until c.ctx ends, and without a pause while input is left over.
func (c *Collector) runLoop() error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for c.ctx.Err() == nil {
		c.loop.busyTime.CompareAndSwap(0, int64(c.now()))
		hasMoreWork, err := c.runIteration()
		if c.checkLag(); !hasMoreWork {
			c.loop.busyTime.Store(0)
		}
		switch {
		case err != nil:
			return err
		case c.engine.IsIdle():
			ticker.Reset(max(c.engine.GetWakeTime()-c.now(), tickInterval))
			select {
			case <-c.ctx.Done():
			case <-c.loop.wake:
			case <-ticker.C:
			}
			ticker.Reset(tickInterval)
		case !hasMoreWork:
			select {
			case <-ticker.C:
			case <-c.poller.hangups.signal:
			}
		}
	}
	return nil
}

// findLateTime returns the latest time at which the loop was late, as under overload or after a pause of the process.
func (c *Collector) findLateTime() time.Duration {
	if now := c.now(); now-c.loop.pollTime > maxInputDelay {
		return now
	}
	return c.loop.lateTime
}

func (c *Collector) noteProgress() { c.loop.stuckTime.Store(int64(c.now() + maxStallTime)) }

func (c *Collector) runIteration() (hasMoreWork bool, err error) {
	c.noteProgress()
	defer c.loop.stuckTime.Store(0)
	c.loop.runPostedTasks()
	hasMoreInput, err := c.poller.poll(c.engine.HandleReadable)
	if err != nil {
		return false, err
	}
	if !hasMoreInput {
		c.loop.lateTime, c.loop.pollTime = c.findLateTime(), c.now()
	}
	return c.engine.RunIteration(hasMoreInput), nil
}
