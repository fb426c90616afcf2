package simulation

import (
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/engine"
	"github.com/curiocloud/hoptrace/internal/lab/draw"
	"github.com/curiocloud/hoptrace/internal/util/timequeue"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// These are the times of the collector's I/O, which is modelled here.
const (
	// iterationInterval separates the iterations of an engine that is not idle.
	iterationInterval = 10 * time.Millisecond
	// A pause of maxInputDelay makes the event loop late.
	maxInputDelay = 500 * time.Millisecond
	// A session ends when the controller has been silent for sessionTimeout.
	sessionTimeout = 5 * time.Second
)

// collector is one node that runs the real engine.
type collector struct {
	world *world
	name  string
	// process is nil while the collector has crashed.
	process *process
}

// process is one run of a collector. Events of a process that has ended are dropped.
type process struct {
	*collector
	engine      *engine.Engine
	clockOffset time.Duration
	randomKey   draw.Key
	// session is nil while there is none with the controller.
	session *session
	// postponed are the events that wait for the end of a pause. lateTime is when the last long pause ended.
	postponed []func()
	lateTime  time.Duration
	// iteration runs the engine at iterationTime, which is timequeue.Never if it is not scheduled.
	iteration     *virtualTimer
	iterationTime time.Duration
}

func formatCollectorName(index int) string { return fmt.Sprint("collector-", index) }

func (w *world) startCollectors() {
	for index := range w.schedule.CollectorCount {
		c := &collector{world: w, name: formatCollectorName(index)}
		w.collectors = append(w.collectors, c)
		c.reconcile()
		for _, fault := range w.schedule.NodeFaults {
			if fault.Node == c.name {
				w.clock.runAt(fault.Start, c.reconcile)
				w.clock.runAt(fault.End, func() { c.endFault(fault) })
			}
		}
	}
}

func (c *collector) endFault(fault NodeFault) {
	if p := c.process; p != nil && fault.Kind == PauseCollector && fault.End-fault.Start > maxInputDelay {
		p.lateTime = p.now()
	}
	c.reconcile()
}

// reconcile brings c into the state that the faults require now.
func (c *collector) reconcile() {
	w, p := c.world, c.process
	switch isCrashed := w.findFaultEnd(c.name, CrashCollector) != 0; {
	case isCrashed && p != nil:
		p.engine.Close()
		p.closeSession()
		c.process = nil
	case !isCrashed && p == nil:
		c.process = c.startProcess()
	case !isCrashed && !p.isPaused():
		postponed := p.postponed
		p.postponed = nil
		for _, event := range postponed {
			p.handle(event)
		}
	}
}

func (c *collector) startProcess() *process {
	w := c.world
	p := &process{
		collector: c, randomKey: draw.Key(w.schedule.Seed).WithText(c.name).WithNumber(uint64(w.clock.now)), lateTime: -timequeue.Never,
		iteration: &virtualTimer{}, iterationTime: timequeue.Never,
	}
	p.clockOffset = time.Duration(p.randomKey.Uniform()*float64(time.Hour)) - w.clock.now
	p.engine = engine.New(engine.Config{
		Now: p.now, NewID: p.drawID, Dial: p.dial, GetLateTime: func() time.Duration { return p.lateTime }, RecordLimit: w.schedule.RecordLimit,
		Logger: slog.New(slog.NewTextHandler(warningWriter{w}, &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	return p
}

// warningWriter fails the run with each line of a log: no fault of a schedule makes a report or a commit invalid.
type warningWriter struct{ world *world }

func (w warningWriter) Write(line []byte) (int, error) {
	_, message, _ := strings.Cut(strings.TrimSpace(string(line)), "msg=")
	w.world.failures = append(w.world.failures, Failure{Kind: "collector_warning", Cause: strings.ReplaceAll(message, `"`, "")})
	return len(line), nil
}

func (p *process) now() time.Duration { return p.world.clock.now + p.clockOffset }

func (p *process) drawID() uint64 {
	p.randomKey = p.randomKey.WithNumber(1)
	return uint64(p.randomKey)
}

func (p *process) isPaused() bool { return p.world.findFaultEnd(p.name, PauseCollector) != 0 }

// handle runs event now, after a pause, or never if p has ended. It then schedules the iteration that the engine needs.
func (p *process) handle(event func()) {
	if p.process != p {
		return
	}
	if p.isPaused() || len(p.postponed) > 0 {
		p.postponed = append(p.postponed, event)
		return
	}
	event()
	wakeTime := p.engine.GetWakeTime()
	if wakeTime >= p.now()+maxDuration {
		return
	}
	wakeTime = max(wakeTime, p.now()+1)
	if wakeTime = (wakeTime + iterationInterval - 1).Truncate(iterationInterval) - p.clockOffset; wakeTime < p.iterationTime {
		p.iteration.Stop()
		p.iterationTime, p.iteration = wakeTime, p.world.clock.runAt(wakeTime, p.wake)
	}
}

// wake runs an iteration. One that is due in a pause follows the events of that pause, as the poll follows them.
func (p *process) wake() {
	if p.iterationTime = timequeue.Never; p.isPaused() {
		p.handle(func() {})
		return
	}
	p.handle(func() { p.engine.RunIteration(false) })
}

// keepSession ends a silent session, and starts one if there is none.
func (p *process) keepSession() {
	w := p.world
	if p.isPaused() {
		return
	}
	p.handle(func() {
		if p.session != nil && w.clock.now-p.session.receiveTime >= sessionTimeout {
			p.closeSession()
		}
		if p.session == nil && w.findFaultEnd(p.name, IsolateCollector) == 0 {
			p.session = w.controller.openSession(p)
		}
	})
}

func (p *process) closeSession() {
	if closed := p.session; closed != nil {
		closed.Close()
		p.engine.CloseSession(closed.engineSession)
	}
}

func (c *collector) requestProgress(tag mark.Tag) {
	if p := c.process; p != nil {
		p.handle(func() { p.engine.RequestProgress(tag, func(*pb.Progress) {}) })
	}
}
