package switchhost

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/internal/lab/traffic"
	"github.com/curiocloud/hoptrace/internal/util/timequeue"
)

const (
	// maxEmissionCount bounds the packets that guests send in one round, so that they cannot starve the sockets.
	maxEmissionCount = 256
	// maxBatchCount bounds the recvmmsg calls for one socket in one round, so that it cannot starve the others.
	maxBatchCount = 16
	// An idle worker runs a round each maxWaitTime, so rounds that are minStallDuration apart show that it was starved.
	maxWaitTime      = 250 * time.Millisecond
	minStallDuration = 750 * time.Millisecond
	// Guests that have sent at the limit of their worker for maxGuestLag skip the packets that are overdue by more. The
	// packets of new flows would otherwise wait behind a backlog that grows without bound. See journal/overload-collapse.md.
	maxGuestLag = time.Second
)

// worker is the one goroutine that reads the sockets and runs the guests of a set of switches.
//
// While there is work it polls once each pollInterval and sleeps in between, so that senders have no thread to wake.
// An idle worker blocks until a socket is readable.
type worker struct {
	fleet    *fleet
	log      *eventlog.Writer
	poller   *poller
	switches []*hostedSwitch
	queues   []*receiveQueue
	// handlers holds, by the index in an epoll event, the function that serves a descriptor. It reports a backlog.
	handlers []func() bool

	taskMutex sync.Mutex // Guards tasks, isWaiting and isStopped.
	tasks     []func()
	isWaiting bool
	isStopped bool

	// descriptorMutex guards isClosed, and is held while a datagram is sent: a timer may do so after the worker stops.
	descriptorMutex sync.RWMutex
	isClosed        bool

	guestMutex sync.Mutex // Guards guestStats; a delayed packet is delivered from a timer.
	guestStats traffic.Stats
	sentCount  atomic.Uint64

	// Only the worker's goroutine uses the remaining fields.
	batch *receiveBatch
	// spareTasks is the storage that tasks takes in the next round.
	spareTasks []func()
	flows      map[packet.FlowID]*runningFlow
	schedule   timequeue.Queue[*runningFlow]
	// saturationTime is since when each round has left due packets unsent, or 0.
	saturationTime              time.Duration
	skipCount, thinnedCount     uint64
	frame                       []byte
	draining                    []*receiveQueue
	emittedCount, receivedCount uint64
	receiveDropCount            uint64
	maxReceiveDelay, maxSendLag time.Duration
	cpuTime                     time.Duration
	err                         error
}

func newWorker(f *fleet) (*worker, error) {
	w := &worker{fleet: f, batch: newReceiveBatch(), flows: map[packet.FlowID]*runningFlow{}}
	var err error
	if w.log, err = eventlog.NewWriter(f.config.OutputDirectory); err != nil {
		return nil, err
	}
	f.closers = append(f.closers, w.log.Close)
	if w.poller, err = newPoller(); err != nil {
		return nil, err
	}
	f.closers = append(f.closers, w.poller.close)
	return w, nil
}

// register makes the worker call handler while descriptor is readable. It precedes run.
func (w *worker) register(descriptor int, handler func() bool) (handlerIndex int32, err error) {
	handlerIndex, w.handlers = int32(len(w.handlers)), append(w.handlers, handler)
	return handlerIndex, w.poller.add(descriptor, handlerIndex)
}

// fail makes the worker stop with err at the end of the round, unless err is nil.
func (w *worker) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

// post makes the worker call task, after the tasks posted earlier. It does not block.
func (w *worker) post(task func()) {
	w.taskMutex.Lock()
	defer w.taskMutex.Unlock()
	if !w.isStopped {
		w.tasks = append(w.tasks, task)
		w.wakeLocked()
	}
}

func (w *worker) stop() {
	w.taskMutex.Lock()
	defer w.taskMutex.Unlock()
	w.isStopped = true
	w.wakeLocked()
}

func (w *worker) wakeLocked() {
	if w.isWaiting {
		w.isWaiting = false
		// This fails only if the poller is closed, and then nothing waits.
		_ = w.poller.setDeadline(0)
	}
}

// run serves the switches until stop is called or a system call fails.
func (w *worker) run() error {
	backlogStartTime := w.fleet.clock.Now()
	for previousTime := backlogStartTime; w.err == nil; {
		startTime := w.fleet.clock.Now()
		if startTime-previousTime >= minStallDuration {
			for _, queue := range w.queues {
				queue.recordStall(previousTime, startTime)
			}
		}
		previousTime = startTime
		switch w.runRound() {
		case roundStopped:
			return w.err
		case roundIdle:
			w.fail(w.waitForWork())
		case roundComplete:
			// The rounds of all workers start together, so that they share a wake-up.
			time.Sleep(startTime.Truncate(w.fleet.pollInterval) + w.fleet.pollInterval - w.fleet.clock.Now())
		case roundBacklogged:
			if w.fleet.clock.Now()-backlogStartTime >= maxBacklogDuration {
				w.fleet.takeAllProcessors()
			}
			continue
		}
		backlogStartTime = w.fleet.clock.Now()
	}
	return w.err
}

type roundResult uint8

const (
	roundStopped roundResult = iota
	roundIdle
	roundComplete
	roundBacklogged
)

// runRound serves the readable sockets, the tasks and the guests once.
func (w *worker) runRound() roundResult {
	if w.fleet.measuresWorkers {
		// The round stays on one thread, whose CPU clock measures it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer func(startTime time.Duration) { w.cpuTime += readThreadTime() - startTime }(readThreadTime())
	}
	startTime := w.fleet.clock.Now()
	events, err := w.poller.poll()
	w.fail(err)
	hasBacklog := len(events) == maxEventCount
	for _, event := range events {
		hasBacklog = w.handlers[event.Fd]() || hasBacklog
	}
	w.taskMutex.Lock()
	tasks, isStopped := w.tasks, w.isStopped
	w.tasks, w.spareTasks, w.isWaiting = w.spareTasks, tasks[:0], false
	w.taskMutex.Unlock()
	if isStopped {
		return roundStopped
	}
	for _, task := range tasks {
		task()
	}
	clear(tasks)
	if len(w.draining) > 0 && w.fleet.trunks != nil {
		w.fail(w.fleet.trunks.receive())
	}
	for _, queue := range w.draining {
		queue.completeDrains()
	}
	w.draining = w.draining[:0]
	emissionCount := w.emitPackets()
	// An inbox is read whole, so its backlog shows only in the length of the round.
	hasInboxBacklog := w.fleet.trunks != nil && w.fleet.clock.Now()-startTime > w.fleet.pollInterval
	switch {
	case hasBacklog || hasInboxBacklog || emissionCount == maxEmissionCount:
		return roundBacklogged
	case len(events)+len(tasks)+emissionCount > 0:
		return roundComplete
	}
	return roundIdle
}

// waitForWork returns when a socket is readable, a task is posted or a guest's packet is due.
func (w *worker) waitForWork() error {
	now := w.fleet.clock.Now()
	// The deadline is set first, so that it cannot replace the one with which a task ends the wait.
	err := w.poller.setDeadline(min(w.schedule.PeekTime(), now+maxWaitTime) - now)
	w.taskMutex.Lock()
	w.isWaiting = len(w.tasks) == 0 && !w.isStopped
	isWaiting := w.isWaiting
	w.taskMutex.Unlock()
	if err == nil && isWaiting {
		err = w.poller.wait()
	}
	return err
}

// runningFlow is a flow that a guest sends.
type runningFlow struct {
	traffic.Flow
	source   *hostedSwitch
	schedule traffic.Schedule
	// lastMarkTime stays 0 in a flow without ThinAfter.
	lastMarkTime time.Duration
}

func (w *worker) startFlow(source *hostedSwitch, flow *traffic.Flow, startTime time.Duration) {
	running := &runningFlow{Flow: *flow, source: source}
	running.schedule = traffic.NewSchedule(w.fleet.seed, &running.Flow)
	running.schedule.SkipTo(startTime)
	w.flows[flow.ID] = running
	w.scheduleFlow(running)
}

func (w *worker) scheduleFlow(running *runningFlow) {
	if sendTime, found := running.schedule.PeekTime(); found {
		w.schedule.Push(sendTime, running)
	} else {
		delete(w.flows, running.ID)
	}
}

// emitPackets sends the guests' packets that are due, and returns their number.
func (w *worker) emitPackets() (emissionCount int) {
	now := w.fleet.clock.Now()
	isSaturated := w.saturationTime != 0 && now-w.saturationTime >= maxGuestLag
	for ; w.schedule.PeekTime() <= now && emissionCount < maxEmissionCount; emissionCount++ {
		running := w.schedule.Pop()
		if w.flows[running.ID] != running {
			continue
		}
		emission, _ := running.schedule.Next()
		if isSaturated {
			w.skipCount += uint64(running.schedule.SkipTo(now - maxGuestLag))
		}
		isOmitted := w.omitPackets(running, &emission)
		if w.scheduleFlow(running); isOmitted {
			continue
		}
		w.maxSendLag = max(w.maxSendLag, now-emission.Time)
		// With the scheduled time, the measured delay includes any time for which the switch held up its guest.
		w.frame = running.AppendFrame(w.frame[:0], &emission, emission.Time)
		// A guest whose port has been removed sends nothing.
		if running.source.ReceiveFromPort(running.Port, w.frame) == nil {
			w.emittedCount++
		}
		running.noteMark(emission.Time)
	}
	if w.schedule.PeekTime() > now {
		w.saturationTime = 0
	} else if w.saturationTime == 0 {
		w.saturationTime = now
	}
	return emissionCount
}

// omitPackets reports whether the guest leaves out emission. It then also advances the schedule of running past the next
// packets that it would leave out.
func (w *worker) omitPackets(running *runningFlow, emission *traffic.Emission) bool {
	switch {
	case running.source.isStalled():
	case running.isPaused(emission.Time) && running.source.injector.IsPoweredOff():
		// A guest without power would send nothing anyway, so these packets do not count as skipped.
		running.schedule.SkipTo(emission.Time + maxWaitTime)
	case running.isPaused(emission.Time):
		w.skipCount++
	case running.isThinnedOut(emission):
		w.thinnedCount++
		for sequence := emission.Sequence + 1; sequence%thinningFactor != 0; sequence++ {
			running.schedule.Next()
			w.thinnedCount++
		}
	default:
		return false
	}
	return true
}
