package engine

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/util/timequeue"
)

const (
	// maxSerialTime is how long a phase of an iteration runs on one goroutine before others join it. They do so at once if it
	// is expected to take twice as long.
	maxSerialTime = 5 * time.Millisecond
	// A phase that would take burstTime even on all current processors is a burst, as after a takeover or under overload.
	burstTime = 50 * time.Millisecond
	// An iteration advances drivers with batches for twice the time that its reads and its other drivers took, because verdicts
	// come from batches: an overloaded collector that prefers other work finishes ever fewer traces. Beyond longBatchTimeSlice
	// that falls to a quarter, so that a drain delays no new trace. If no input is left, they get at least batchTimeSlice.
	batchTimeSlice, longBatchTimeSlice = 25 * time.Millisecond, 250 * time.Millisecond
	// While an interactive trace runs, an iteration advances the drivers of class batch that have no records for yieldingTimeSlice,
	// and the others for at most twice that. A flood of them therefore does not lengthen the iterations that it waits for.
	yieldingTimeSlice = 10 * time.Millisecond
	// An iteration advances all drivers if their batches exceed maxWaitingBatchBytes.
	maxWaitingBatchBytes = 128 << 20
)

// maxProcessorCount bounds the GOMAXPROCS that a burst doubles. The node lowers it from its CPU use, which cannot
// reveal a burst on a machine that is busy with other processes.
var maxProcessorCount = runtime.GOMAXPROCS(0)

// eventLoop is the work that waits for the next iteration.
type eventLoop struct {
	timers                      timequeue.Queue[*timer]
	readableLinks, changedLinks workList[*link]
	// interactiveWork and batchClassWork have the drivers of each class, whose batches of records have batchBytes in all.
	// pathWork has those of class batch that follow their path: each of their marks until then may stay unproven.
	interactiveWork, pathWork, batchClassWork driverWork
	batchBytes                                int
}

// driverWork is the drivers of one class that wait to be advanced. A changed driver with batches to decode moves to loaded,
// for which no other driver waits.
type driverWork struct{ changed, loaded workList[*driver] }

func (w *driverWork) countDrivers() int { return len(w.changed.items) + len(w.loaded.items) }

func (l *eventLoop) getDriverWork(d *driver) *driverWork {
	switch {
	case !d.isBatch:
		return &l.interactiveWork
	case d.isFollowingPath:
		return &l.pathWork
	}
	return &l.batchClassWork
}

// computeBatchTimeSlice returns for how long an iteration advances drivers with batches, after otherDuration of other work.
func (l *eventLoop) computeBatchTimeSlice(otherDuration, maxTimeSlice time.Duration, hasMoreInput bool) time.Duration {
	timeSlice := max(min(2*otherDuration, longBatchTimeSlice), otherDuration/4, 1)
	switch {
	case l.batchBytes > maxWaitingBatchBytes:
		return tracer.Never
	case hasMoreInput:
		return min(timeSlice, maxTimeSlice)
	}
	return min(max(timeSlice, batchTimeSlice), maxTimeSlice)
}

// measureDelay returns for how long drivers wait in the slowest work list. It is called once in each iteration.
func (l *eventLoop) measureDelay(now time.Duration) (delay time.Duration) {
	for _, work := range [...]*driverWork{&l.interactiveWork, &l.pathWork, &l.batchClassWork} {
		delay = max(delay, work.changed.measureDelay(now), work.loaded.measureDelay(now))
	}
	return delay
}

func (l *eventLoop) hasWork() bool {
	return len(l.readableLinks.items)+len(l.changedLinks.items)+l.interactiveWork.countDrivers()+l.countBatchClassDrivers() > 0
}

func (l *eventLoop) countBatchClassDrivers() int {
	return l.pathWork.countDrivers() + l.batchClassWork.countDrivers()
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
	// spare is the memory of the items that were processed last.
	spare []Item
	// itemTime is the recent mean time for which an item occupied one processor.
	itemTime time.Duration
	// sampledCount of the items were already waiting at sampleTime. The previous such sample was processed in sampleDelay.
	sampledCount            int
	sampleTime, sampleDelay time.Duration
}

// measureDelay returns for how long an item waits, or 0 if none does. An estimate from itemTime would omit the other phases of
// an iteration, and the time in which the process has no core.
func (w *workList[Item]) measureDelay(now time.Duration) time.Duration {
	switch {
	case len(w.items) == 0:
		w.sampledCount, w.sampleTime, w.sampleDelay = 0, now, 0
	case w.sampledCount <= 0:
		w.sampledCount, w.sampleTime, w.sampleDelay = len(w.items), now, now-w.sampleTime
	}
	return max(w.sampleDelay, now-w.sampleTime)
}

func (w *workList[Item]) estimateSerialTime() time.Duration {
	return time.Duration(len(w.items)) * w.itemTime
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
	remainingCount := w.sampledCount
	w.items = slices.DeleteFunc(w.items, func(item Item) bool {
		if remainingCount--; !matches(item) {
			return false
		}
		if remainingCount >= 0 {
			w.sampledCount--
		}
		other.add(item)
		delete(w.members, item)
		return true
	})
}

// process empties the list. It calls prepare for all items, possibly in parallel, and then finish for each in turn.
// Goroutines start only if now advances during the call. prepare may change only its item. An item that finish adds waits for the next call.
func (w *workList[Item]) process(now func() time.Duration, prepare, finish func(Item)) {
	w.processFor(now, tracer.Never, prepare, finish)
}

// processFor is like process, but prepares no further item after maxDuration. The remaining items stay in order.
func (w *workList[Item]) processFor(now func() time.Duration, maxDuration time.Duration, prepare, finish func(Item)) {
	if len(w.items) == 0 {
		return
	}
	items, startTime := w.items, now()
	count, serialTime := 0, min(maxSerialTime, maxDuration)
	if w.estimateSerialTime() > 2*maxSerialTime {
		serialTime = 0
	}
	for ; count < len(items) && (count == 0 || now()-startTime < serialTime); count++ {
		prepare(items[count])
	}
	busyTime := now() - startTime
	if count < len(items) {
		processorCount := runtime.GOMAXPROCS(0)
		if max(w.itemTime, busyTime/time.Duration(count))*time.Duration(len(items)) > burstTime*time.Duration(processorCount) && processorCount < maxProcessorCount {
			processorCount = min(2*processorCount, maxProcessorCount)
			runtime.GOMAXPROCS(processorCount)
		}
		parallelCount := runInParallel(items[count:], prepare, func() bool { return now()-startTime < maxDuration })
		count, busyTime = count+parallelCount, busyTime+(now()-startTime-busyTime)*time.Duration(min(parallelCount, processorCount))
	}
	w.itemTime += (busyTime/time.Duration(count) - w.itemTime) / 4
	w.items, w.sampledCount = w.spare, w.sampledCount-count
	w.items = append(w.items, items[count:]...)
	for _, item := range items[:count] {
		delete(w.members, item)
	}
	for _, item := range items[:count] {
		finish(item)
	}
	clear(items)
	w.spare = items[:0]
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
