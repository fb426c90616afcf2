// Package engine is the logic of a collector: it runs a tracer for each assigned trace, proposes their updates to a
// controller, and decides when to dial and to drop the connections to agents.
//
// It has no I/O and no clock of its own, and is deterministic for given inputs. The caller passes in what has happened,
// and calls RunIteration. Only the methods that say so may be called concurrently.
package engine

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// DefaultRecordLimit is the usual Config.RecordLimit. It exceeds the records of the default cap, which take no more
// memory than the rest of a trace and its connections.
const DefaultRecordLimit = 1024

// Config connects an Engine to its environment. No function may call back into the Engine.
type Config struct {
	// Now reads a monotonic clock. It must be safe for concurrent use.
	Now func() time.Duration
	// NewID returns a random number.
	NewID func() uint64
	// Dial starts to connect to the agent of switchID. HandleDial must follow within HandshakeTimeout, and within
	// DialTimeout if its host does not answer.
	Dial func(switchID, address string)
	// GetLateTime, if set, returns the latest time at which the caller was late in calling HandleReadable.
	GetLateTime func() time.Duration
	// NoteProgress, if set, is called after each tracer has advanced. It must be safe for concurrent use.
	NoteProgress func()
	// RecordLimit, unless it is 0, bounds the records from each hop of a trace that has not been admitted.
	RecordLimit uint32
	// RecordBudget, unless it is 0, replaces defaultRecordBudget.
	RecordBudget int
	// MaxSocketCount, unless it is 0, bounds the connections to agents and the dials together.
	MaxSocketCount int
	// ContainsPanics makes a panic of one tracer end only that tracer. The simulation leaves it off, to fail at once.
	ContainsPanics bool
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
}

// Engine drives the traces that are assigned to one collector. It holds no durable state.
type Engine struct {
	config  Config
	metrics *metrics
	// runningCount counts the driven traces without a verdict, and interactiveCount those of them that are interactive.
	runningCount     atomic.Int64
	interactiveCount int
	loop             eventLoop

	controllers  controllers
	directory    *pb.AgentDirectory
	groups       groupIndex
	traces       map[mark.Tag]*assignedTrace
	driverCount  int
	links        map[string]*link
	socketCount  int
	closedLinks  recentSet
	roundTrips   fleetRoundTrips
	admission    admissionControl
	startQueue   startQueue
	dormant      dormantTraces
	budgets      markBudgets
	reachability *reachability
	redials      *redialQueue
}

// New returns an Engine without sessions and traces.
func New(config Config) *Engine {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	e := &Engine{config: config, traces: map[mark.Tag]*assignedTrace{}, links: map[string]*link{}}
	e.metrics = newMetrics(e)
	e.budgets.switches = map[string]*switchBudget{}
	e.startQueue.limit.reset(0)
	e.admission.budget = cmp.Or(config.RecordBudget, defaultRecordBudget)
	e.reachability, e.redials = newReachability(e), newRedialQueue(e)
	e.controllers.switchTime = never
	return e
}

// CountRunningTraces returns the number of driven traces without a verdict. It is safe for concurrent use.
func (e *Engine) CountRunningTraces() int { return int(e.runningCount.Load()) }

// GetWakeTime returns when to call RunIteration if nothing is passed in first, or tracer.Never.
func (e *Engine) GetWakeTime() time.Duration {
	if e.loop.hasWork() || len(e.budgets.released.items) > 0 {
		return e.config.Now()
	}
	return min(e.loop.timers.PeekTime(), tracer.Never)
}

// IsIdle reports whether no timer of e is urgent, because it drives no trace and has no link.
func (e *Engine) IsIdle() bool {
	return e.driverCount == 0 && e.startQueue.waiting.Len() == 0 && len(e.links) == 0
}

// RunIteration reads the readable links, advances each tracer once for all its events, and sends one message to each
// agent and to the controller. Tracers with batches may wait for a later iteration. hasMoreInput says that further links
// are readable. The result says that the next iteration should follow at once.
func (e *Engine) RunIteration(hasMoreInput bool) (hasMoreWork bool) {
	now, loop := e.config.Now, &e.loop
	startTime := now()
	if startTime >= e.roundTrips.endTime {
		e.roundTrips.endPeriod(startTime)
		e.startQueue.endPeriod(e.roundTrips.median, e.countActiveTraces())
		e.evictConnections()
	}
	e.startWaitingTraces()
	loop.expireTimers(startTime)
	loop.readableLinks.process(now, (*link).receiveReports, func(l *link) {
		hasMoreInput = hasMoreInput || l.input.HasMore
		l.dispatchReports()
	})
	e.resumeHeldTraces()
	e.admission.admitTraces((*driver).admit)
	e.advanceDrivers(&loop.interactiveWork, startTime, tracer.Never/2, hasMoreInput)
	timeSlice := longBatchTimeSlice / 2
	if e.interactiveCount > 0 {
		timeSlice = yieldingTimeSlice
	}
	e.advanceDrivers(&loop.pathWork, now(), timeSlice, hasMoreInput)
	e.advanceDrivers(&loop.batchClassWork, startTime, timeSlice, hasMoreInput)
	e.controllers.flush()
	loop.changedLinks.process(now, (*link).sendRequests, (*link).updateState)
	hasMoreWork = hasMoreInput || loop.batchBytes > 0 || len(loop.pathWork.changed.items)+len(loop.batchClassWork.changed.items) > 0
	if endTime := now(); max(endTime-startTime, loop.measureDelay(endTime)) < maxQueueingDelay && !hasMoreInput {
		e.startQueue.hasCaughtUp = true
	}
	return hasMoreWork
}

// advanceDrivers advances the drivers of work that have no batches for timeSlice, and then the others for at most twice that.
// The iteration began at startTime.
func (e *Engine) advanceDrivers(work *driverWork, startTime, timeSlice time.Duration, hasMoreInput bool) {
	now := e.config.Now
	work.changed.moveTo(&work.loaded, func(d *driver) bool { return d.batchBytes > 0 })
	work.changed.processFor(now, timeSlice, (*driver).advanceContained, e.finishDriver)
	work.loaded.processFor(now, e.loop.computeBatchTimeSlice(now()-startTime, 2*timeSlice, hasMoreInput), (*driver).advanceContained, e.finishDriver)
}

// RequestProgress calls handle once, in this or a later iteration and on any goroutine. Its argument is nil if e does not
// drive the trace with tag.
func (e *Engine) RequestProgress(tag mark.Tag, handle func(*pb.Progress)) {
	if trace := e.traces[tag]; trace != nil && trace.driver != nil {
		trace.driver.progressHandlers = append(trace.driver.progressHandlers, handle)
		trace.driver.wake()
	} else {
		handle(nil)
	}
}

// Close stops every tracer and closes every connection to an agent.
func (e *Engine) Close() {
	for _, trace := range e.traces {
		trace.stopDriver()
	}
	for _, l := range e.links {
		l.disconnect()
	}
}
