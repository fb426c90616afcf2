package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/lab/draw"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// detectionDelay is how long the collectors take to notice that one has stopped or returned.
	detectionDelay = time.Second
	// minTakeoverTime is the least time that a collector gives a trace that it first sees before any grant.
	minTakeoverTime = 15 * time.Second
)

// collector models the I/O around the real tracers: ownership, the store's watch and the connections to agents.
type collector struct {
	world *world
	name  string
	index int
	// process is nil while the collector has crashed.
	process *process
}

// process is one run of a collector. Events of a process that has ended are dropped.
type process struct {
	*collector
	clockOffset time.Duration
	traces      []*activeTrace
	links       []*link
	isLive      []bool
	// postponed are the events that wait for the end of a pause.
	postponed []func()
}

// activeTrace is a process's view of a trace.
type activeTrace struct {
	stored     *storedTrace
	state      *pb.TraceState
	version    int64
	submitTime time.Duration
	driver     *driver
}

func formatCollectorName(index int) string { return fmt.Sprint("collector-", index) }

func (w *world) startCollectors() {
	for index := range w.schedule.CollectorCount {
		w.collectors = append(w.collectors, &collector{world: w, name: formatCollectorName(index), index: index})
	}
	reconcile := func() {
		for _, c := range w.collectors {
			c.reconcile()
		}
	}
	reconcile()
	for _, fault := range w.schedule.NodeFaults {
		for _, changeTime := range []time.Duration{fault.Start, fault.Start + detectionDelay, fault.End, fault.End + detectionDelay} {
			w.clock.runAt(changeTime, reconcile)
		}
	}
}

// reconcile brings c into the state that the faults require now.
func (c *collector) reconcile() {
	w := c.world
	if w.findFaultEnd(c.name, CrashCollector) != 0 {
		if c.process != nil {
			for _, l := range c.process.links {
				l.close()
			}
		}
		c.process = nil
		return
	}
	if c.process == nil {
		offsetKey := draw.Key(w.schedule.Seed).WithText(c.name).WithNumber(uint64(w.clock.now))
		c.process = &process{collector: c, clockOffset: time.Duration(offsetKey.Uniform()*float64(time.Hour)) - w.clock.now}
	}
	p := c.process
	for len(p.postponed) > 0 && w.findFaultEnd(c.name, PauseCollector) == 0 {
		event := p.postponed[0]
		p.postponed = p.postponed[1:]
		event()
	}
	if w.findFaultEnd(c.name, PauseCollector, IsolateCollector) != 0 {
		return
	}
	p.isLive = p.isLive[:0]
	for _, other := range w.collectors {
		p.isLive = append(p.isLive, other == c || !slices.ContainsFunc(w.schedule.NodeFaults, func(fault NodeFault) bool {
			seenTime := w.clock.now - detectionDelay
			return fault.Node == other.name && fault.Kind != DriveAllTraces && fault.Start <= seenTime && seenTime < fault.End
		}))
	}
	for _, stored := range w.traces {
		p.applyState(stored, stored.state, stored.version)
	}
}

// handle runs event now, after a pause, or never if p has ended.
func (p *process) handle(event func()) {
	switch {
	case p.process != p:
	case p.world.findFaultEnd(p.name, PauseCollector) != 0 || len(p.postponed) > 0:
		p.postponed = append(p.postponed, event)
	default:
		event()
	}
}

func (p *process) now() time.Duration { return p.world.clock.now + p.clockOffset }

// receiveState is the store's watch. A collector that misses a change catches up in reconcile.
func (c *collector) receiveState(stored *storedTrace, state *pb.TraceState, version int64) {
	if c.process != nil && c.world.findFaultEnd(c.name, PauseCollector, IsolateCollector) == 0 && len(c.process.isLive) > 0 {
		c.process.applyState(stored, state, version)
	}
}

func (c *collector) requestProgress(stored *storedTrace) {
	if p := c.process; p != nil {
		if d := p.findDriver(stored.Tag); d != nil {
			d.post(func(now time.Duration) { d.tracer.Progress(now) })
		}
	}
}

func (p *process) findTrace(tag uint64) *activeTrace {
	for _, active := range p.traces {
		if active.stored.Tag == tag {
			return active
		}
	}
	return nil
}

func (p *process) findDriver(tag uint64) *driver {
	if active := p.findTrace(tag); active != nil {
		return active.driver
	}
	return nil
}

func (p *process) applyState(stored *storedTrace, state *pb.TraceState, version int64) {
	active := p.findTrace(stored.Tag)
	if active == nil {
		active = &activeTrace{stored: stored, submitTime: p.now()}
		if len(state.GetGrants()) > 0 {
			active.submitTime -= p.world.clock.now - stored.SubmitTime
		} else if len(state.GetSwitchIds()) > 0 {
			active.submitTime -= max(0, min(p.world.clock.now-stored.SubmitTime, stored.Deadline-minTakeoverTime))
		}
		p.traces = append(p.traces, active)
	}
	if version > active.version {
		active.state, active.version = state, version
		if d := active.driver; d != nil {
			d.run(func(now time.Duration) { d.tracer.HandleState(now, state, version) })
		}
	}
	rank := p.computeRank(stored.Tag)
	shouldDrive := active.state != nil &&
		(rank == 0 || (rank == 1 && active.state.GetNeedsSecondDriver()) || p.world.findFaultEnd(p.name, DriveAllTraces) != 0)
	if shouldDrive && active.driver == nil {
		active.driver = p.startDriver(active)
	} else if !shouldDrive && active.driver != nil {
		active.driver.tracer, active.driver = nil, nil
	}
}

// computeRank returns the number of live collectors that precede p for tag.
func (p *process) computeRank(tag uint64) int {
	rank := 0
	for index := int(tag % uint64(len(p.isLive))); index != p.index; index = (index + 1) % len(p.isLive) {
		if p.isLive[index] {
			rank++
		}
	}
	return rank
}

// driver runs one tracer.
type driver struct {
	process *process
	stored  *storedTrace
	// tracer is nil once the driver has stopped.
	tracer    *tracer.Tracer
	timer     *virtualTimer
	wakeTime  time.Duration
	switchIDs []string
}

func (p *process) startDriver(active *activeTrace) *driver {
	p.world.driverCount++
	d := &driver{process: p, stored: active.stored, timer: &virtualTimer{}, wakeTime: tracer.Never, tracer: tracer.New(p.now(), tracer.Config{
		Plan: active.stored.plan, State: active.state, Version: active.version, DriverID: p.world.driverCount, SubmitTime: active.submitTime,
		RecordLimit: p.world.schedule.RecordLimit,
	})}
	p.world.clock.AfterFunc(0, d.wake)
	return d
}

func (d *driver) wake() { d.post(func(time.Duration) { d.wakeTime = tracer.Never }) }

// post is run for an event from outside the process.
func (d *driver) post(event func(now time.Duration)) { d.process.handle(func() { d.run(event) }) }

// run passes an event to the tracer, and carries out what follows from it.
func (d *driver) run(event func(now time.Duration)) {
	if d.tracer == nil {
		return
	}
	p, w := d.process, d.process.world
	event(p.now())
	actions := d.tracer.Advance(p.now())
	if d.tracer.GetDemand().IsBlocked {
		w.clock.AfterFunc(0, func() { d.post(func(now time.Duration) { d.tracer.Admit(now) }) })
	}
	for _, request := range actions.Requests {
		if !slices.Contains(d.switchIDs, request.SwitchID) {
			d.switchIDs = append(d.switchIDs, request.SwitchID)
		}
		p.getLink(request.SwitchID).send(request.Message)
	}
	if actions.Update != nil {
		d.callStore(func() func(time.Duration) {
			w.applyUpdate(d.stored, actions.ExpectedVersion, actions.Update)
			state, version := d.stored.state, d.stored.version
			return func(now time.Duration) { d.tracer.HandleWriteResult(now, state, version) }
		})
	}
	if actions.LookupNIC {
		d.callStore(func() func(time.Duration) {
			_, listedID := d.stored.flow.locateClient(w.clock.now)
			return func(now time.Duration) { d.tracer.HandleNICLocation(now, listedID) }
		})
	}
	if actions.Done {
		d.tracer = nil
	} else if actions.WakeTime != d.wakeTime {
		d.timer.Stop()
		d.wakeTime, d.timer = actions.WakeTime, w.clock.runAt(actions.WakeTime-p.clockOffset, d.wake)
	}
}

// callStore runs serve at the store and passes its result to the tracer. A request from an isolated collector arrives
// when the isolation ends, even if the collector has crashed by then.
func (d *driver) callStore(serve func() (handleResult func(now time.Duration))) {
	w := d.process.world
	w.clock.runAt(w.findFaultEnd(d.process.name, IsolateCollector), func() {
		w.commit(func() {
			handleResult := serve()
			w.clock.AfterFunc(w.schedule.StoreDelay, func() { d.post(handleResult) })
		})
	})
}
