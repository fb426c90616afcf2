package collector

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/timequeue"
)

const (
	// tickInterval separates the iterations of the event loop. Waking a thread costs more than most messages do, so no
	// message or timer wakes one. A clock sample is wider by up to this interval. See journal/collector-cost.md.
	tickInterval = 10 * time.Millisecond
	// maxSerialTime is how long a phase of an iteration runs on one goroutine before others join it.
	maxSerialTime = tickInterval / 2
	// A phase of more than burstFactor times maxSerialTime is a burst, as after a takeover or a released backlog.
	burstFactor = 20
	// An iteration advances drivers with batches for a quarter of the time that its reads and its other drivers took, and
	// for batchTimeSlice if no input is left. It advances all of them if their batches exceed maxWaitingBatchBytes.
	batchTimeSlice       = 25 * time.Millisecond
	maxWaitingBatchBytes = 128 << 20
	// The loop is late when it has not read all readable links for maxInputDelay.
	maxInputDelay = 500 * time.Millisecond
)

// maxProcessorCount is the GOMAXPROCS that a burst gets at once. The node lowers it from its CPU use, which cannot
// reveal a burst on a machine that is busy with other processes.
var maxProcessorCount = runtime.GOMAXPROCS(0)

// eventLoop is the work that waits for the next iteration. Only post may be called from another goroutine.
type eventLoop struct {
	// wake is signalled by post, and received only while the collector has no driver and no link.
	wake chan struct{}

	mutex  sync.Mutex // Guards posted.
	posted []func()

	// pollTime is when a poll last reported all readable links, and lateTime when the loop was last late before that.
	pollTime, lateTime time.Duration

	timers                      timequeue.Queue[*timer]
	readableLinks, changedLinks workList[*link]
	// A changed driver with batches to decode moves to loadedDrivers, for which no other driver waits. The batches have batchBytes in all.
	changedDrivers, loadedDrivers workList[*driver]
	batchBytes                    int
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

// timer calls expire in the first iteration at or after dueTime. Postponing it adds no entry to the queue.
type timer struct {
	expire func()
	// queuedTime is the time of the timer's valid entry in the queue. Both times are tracer.Never if it is not set.
	dueTime, queuedTime time.Duration
}

func newTimer(expire func()) *timer {
	return &timer{expire: expire, dueTime: tracer.Never, queuedTime: tracer.Never}
}

func (l *eventLoop) setTimer(t *timer, dueTime time.Duration) {
	if t.dueTime = dueTime; dueTime < t.queuedTime {
		t.queuedTime = dueTime
		l.timers.Push(dueTime, t)
	}
}

// stop ends t for good. Its entries stay in the queue, but no longer keep its owner in memory.
func (t *timer) stop() { t.expire, t.dueTime = nil, tracer.Never }

func (l *eventLoop) expireTimers(now time.Duration) {
	for queuedTime := l.timers.PeekTime(); queuedTime <= now; queuedTime = l.timers.PeekTime() {
		t := l.timers.Pop()
		if t.queuedTime != queuedTime {
			continue
		}
		if t.queuedTime = tracer.Never; t.dueTime > now {
			l.setTimer(t, t.dueTime)
		} else {
			t.dueTime = tracer.Never
			t.expire()
		}
	}
}

// workList is a set that keeps the order of insertion. The zero value is empty.
type workList[Item comparable] struct {
	items   []Item
	members map[Item]bool
}

func (w *workList[Item]) add(item Item) {
	if w.members == nil {
		w.members = map[Item]bool{}
	}
	if !w.members[item] {
		w.members[item], w.items = true, append(w.items, item)
	}
}

// moveTo adds the items that match to other, and removes them from w.
func (w *workList[Item]) moveTo(other *workList[Item], matches func(Item) bool) {
	w.items = slices.DeleteFunc(w.items, func(item Item) bool {
		if !matches(item) {
			return false
		}
		other.add(item)
		delete(w.members, item)
		return true
	})
}

// process empties the list. It calls prepare for all items, possibly in parallel, and then finish for each in turn.
// prepare may change only its item. An item that finish adds waits for the next call.
func (w *workList[Item]) process(prepare, finish func(Item)) {
	w.processFor(tracer.Never, prepare, finish)
}

// processFor is like process, but prepares no further item after maxDuration. The remaining items stay in order.
func (w *workList[Item]) processFor(maxDuration time.Duration, prepare, finish func(Item)) {
	items, startTime := w.items, time.Now()
	count := 0
	for ; count < len(items) && (count == 0 || time.Since(startTime) < min(maxSerialTime, maxDuration)); count++ {
		prepare(items[count])
	}
	if count < len(items) {
		if len(items) > burstFactor*count && runtime.GOMAXPROCS(0) < maxProcessorCount {
			runtime.GOMAXPROCS(maxProcessorCount)
		}
		count += runInParallel(items[count:], prepare, func() bool { return time.Since(startTime) < maxDuration })
	}
	w.items = append(make([]Item, 0, len(items)), items[count:]...)
	for _, item := range items[:count] {
		delete(w.members, item)
	}
	for _, item := range items[:count] {
		finish(item)
	}
}

// runInParallel handles the first items while hasTime, and returns their number. It uses one goroutine for each
// processor. More would delay the heartbeats until peers take the traces over.
func runInParallel[Item any](items []Item, handle func(Item), hasTime func() bool) int {
	var takenCount atomic.Int64
	var workers sync.WaitGroup
	for range min(len(items), runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for hasTime() {
				count := takenCount.Add(1)
				if count > int64(len(items)) {
					return
				}
				handle(items[count-1])
			}
		})
	}
	workers.Wait()
	return min(len(items), int(takenCount.Load()))
}

// runLoop runs an iteration every tickInterval until ctx ends, and without a pause while input is left over.
func (c *Collector) runLoop(ctx context.Context) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		hasMoreInput, err := c.runIteration()
		switch {
		case err != nil:
			return err
		case c.driverCount == 0 && len(c.links) == 0:
			ticker.Stop()
			select {
			case <-ctx.Done():
			case <-c.loop.wake:
			}
			ticker.Reset(tickInterval)
		case !hasMoreInput:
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

// runIteration reads from the agents, advances each tracer once for all its events, and sends one message to each agent.
// Tracers with batches may wait for a later iteration.
func (c *Collector) runIteration() (hasMoreInput bool, err error) {
	startTime := c.now()
	c.loop.runPostedTasks()
	c.loop.expireTimers(c.now())
	if hasMoreInput, err = c.poller.poll(c.loop.readableLinks.add); err != nil {
		return false, err
	}
	if !hasMoreInput {
		c.loop.lateTime, c.loop.pollTime = c.findLateTime(), c.now()
	}
	c.loop.readableLinks.process((*link).receiveReports, func(l *link) {
		hasMoreInput = hasMoreInput || (l.connection != nil && l.connection.readCount == readSize)
		l.dispatchReports()
	})
	c.admission.admitTraces((*driver).admit)
	c.loop.changedDrivers.moveTo(&c.loop.loadedDrivers, func(d *driver) bool { return d.batchBytes > 0 })
	c.loop.changedDrivers.process((*driver).advance, (*driver).performActions)
	timeSlice := (c.now() - startTime) / 4
	if c.loop.batchBytes > maxWaitingBatchBytes {
		timeSlice = tracer.Never
	} else if !hasMoreInput {
		timeSlice = max(timeSlice, batchTimeSlice)
	}
	c.loop.loadedDrivers.processFor(timeSlice, (*driver).advance, (*driver).performActions)
	c.loop.changedLinks.process((*link).sendRequests, (*link).updateState)
	return hasMoreInput || c.loop.batchBytes > 0, nil
}
