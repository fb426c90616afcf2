package collector

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/store"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// refusedWriteDelay separates attempts at a write that the store refuses.
	refusedWriteDelay = time.Second
	lookupTimeout     = time.Second
)

// driver runs one tracer. It belongs to the event loop, apart from the fields that never change.
type driver struct {
	collector *Collector
	plan      *pb.TracePlan
	tag       mark.Tag
	// ctx ends when the driver stops.
	ctx    context.Context
	cancel context.CancelFunc

	tracer *tracer.Tracer // nil once the driver has stopped.
	// events wait for advance, whose actions wait for performActions.
	events []timedEvent
	// batchBytes is the size of the encoded batches in events.
	batchBytes int
	actions    tracer.Actions
	timer      *timer
	links      []*link
	demand     tracer.Demand
	isRunning  bool // The trace is counted as having no verdict.
}

// event passes something to a tracer. Those of different drivers may run in parallel.
type event func(now time.Duration)

// timedEvent keeps the time at which an event was queued, so that its wait does not widen a clock sample.
type timedEvent struct {
	handle event
	time   time.Duration
}

func startDriver(collector *Collector, stored *store.ActiveTrace, submitTime time.Duration) *driver {
	d := &driver{
		collector: collector, plan: stored.Plan, tag: mark.Tag(stored.Plan.GetTag()),
		tracer: tracer.New(collector.now(), tracer.Config{
			Plan: stored.Plan, State: stored.State, Version: stored.Version, DriverID: rand.Uint64() | 1, SubmitTime: submitTime,
			IsArmedAhead: collector.isArmedAhead, GetBacklogTime: collector.getBacklogTime, RecordLimit: unadmittedRecordLimit,
		}),
	}
	d.ctx, d.cancel = context.WithCancel(collector.ctx)
	d.timer = newTimer(d.wake)
	d.setRunning(!stored.State.GetDecided())
	collector.driverCount++
	collector.admission.setDemand(d, d.tracer.GetDemand())
	d.wake()
	return d
}

func (d *driver) wake() { d.collector.loop.changedDrivers.add(d) }

func (d *driver) queueEvent(queued event) {
	if d.tracer != nil {
		d.events = append(d.events, timedEvent{queued, d.collector.now()})
		d.wake()
	}
}

// postEvent is queueEvent for another goroutine.
func (d *driver) postEvent(posted event) { d.collector.loop.post(func() { d.queueEvent(posted) }) }

// advance passes the queued events to the tracer, and takes its actions.
func (d *driver) advance() {
	if d.tracer == nil {
		return
	}
	for _, queued := range d.events {
		queued.handle(queued.time)
	}
	d.events = slices.Delete(d.events, 0, len(d.events))
	d.actions = d.tracer.Advance(d.collector.now())
}

func (d *driver) performActions() {
	if d.tracer == nil {
		return
	}
	c, actions := d.collector, d.actions
	d.actions = tracer.Actions{}
	d.addBatchBytes(-d.batchBytes)
	for _, request := range actions.Requests {
		l := c.openLink(request.SwitchID)
		if !slices.Contains(d.links, l) {
			d.links = append(d.links, l)
		}
		l.enqueue(d, request.Message)
	}
	if actions.Update != nil {
		stampSubmitTime(actions.Update.GetState(), time.Now())
		c.startTask(func() { d.writeUpdate(actions.Update, actions.ExpectedVersion) })
	}
	if actions.LookupNIC {
		c.startTask(d.lookUpNIC)
	}
	if actions.Done {
		d.stop()
	} else {
		c.loop.setTimer(d.timer, actions.WakeTime)
		c.admission.setDemand(d, d.tracer.GetDemand())
	}
}

func (d *driver) admit() {
	d.tracer.Admit(d.collector.now())
	d.collector.admission.setDemand(d, d.tracer.GetDemand())
	d.wake()
}

func (d *driver) stop() {
	if d.tracer == nil {
		return
	}
	d.cancel()
	d.timer.stop()
	d.addBatchBytes(-d.batchBytes)
	d.setRunning(false)
	d.collector.driverCount--
	d.collector.admission.setDemand(d, tracer.Demand{})
	for _, joined := range d.links {
		joined.leave(d)
	}
	d.tracer, d.events, d.links = nil, nil, nil
}

func (d *driver) setRunning(isRunning bool) {
	if isRunning && !d.isRunning {
		d.collector.runningCount.Add(1)
	} else if !isRunning && d.isRunning {
		d.collector.runningCount.Add(-1)
	}
	d.isRunning = isRunning
}

func (d *driver) handleState(state *pb.TraceState, version int64) {
	d.setRunning(d.isRunning && !state.GetDecided())
	d.queueEvent(func(now time.Duration) { d.tracer.HandleState(now, state, version) })
}

func (d *driver) handleStatus(switchID string, status *pb.HopStatus) {
	d.queueEvent(func(now time.Duration) { d.logRefusal(switchID, d.tracer.HandleStatus(now, switchID, status)) })
}

// handleBatch takes ownership of encoded, which is a pb.RecordBatch.
func (d *driver) handleBatch(switchID string, encoded []byte) {
	d.addBatchBytes(len(encoded))
	d.queueEvent(func(now time.Duration) {
		decoder := batchDecoderPool.Get().(*batchDecoder)
		defer batchDecoderPool.Put(decoder)
		batch, err := decoder.decode(encoded)
		if err == nil {
			d.collector.metrics.records.Add(float64(len(batch.GetSequenceDeltas())))
			err = d.tracer.HandleBatch(now, switchID, batch)
		}
		d.logRefusal(switchID, err)
	})
}

func (d *driver) addBatchBytes(byteCount int) {
	d.batchBytes += byteCount
	d.collector.loop.batchBytes += byteCount
}

func (d *driver) logRefusal(switchID string, err error) {
	if err != nil {
		d.collector.metrics.refusedReports.Inc()
		d.collector.config.Logger.Warn("refused a report", "trace", store.FormatTraceID(d.tag), "switch", switchID, "error", err)
	}
}

func (d *driver) handleConnectionFailure(switchID string, cause error) {
	d.queueEvent(func(now time.Duration) { d.tracer.HandleConnectionFailure(now, switchID, cause) })
}

func (d *driver) writeUpdate(update *pb.TraceUpdate, expectedVersion int64) {
	state, version, applied, err := d.collector.config.Store.UpdateTrace(d.ctx, d.tag, expectedVersion, update)
	if d.ctx.Err() != nil {
		return
	}
	if err != nil {
		d.collector.metrics.refusedWrites.Inc()
		d.collector.config.Logger.Error("the store refused a write", "trace", store.FormatTraceID(d.tag), "error", err)
		select {
		case <-d.ctx.Done():
		case <-time.After(refusedWriteDelay):
		}
		if errors.Is(err, store.ErrInvalidUpdate) {
			d.collector.loop.post(func() { d.handleWriteRefusal(update) })
			return
		}
		// The version is not newer, so the tracer keeps its state and tries again.
		state, version = update.GetState(), expectedVersion
	}
	if applied && update.GetVerdict() != nil {
		d.collector.metrics.countVerdict(update.GetVerdict())
	}
	d.postEvent(func(now time.Duration) { d.tracer.HandleWriteResult(now, state, version) })
}

func (d *driver) handleWriteRefusal(update *pb.TraceUpdate) {
	if d.tracer == nil {
		return
	}
	d.wake()
	if d.tracer.HandleWriteRefusal(d.collector.now(), update); d.tracer.HasGivenUp() {
		d.collector.config.Logger.Error("stopped driving a trace whose writes the store refuses", "trace", store.FormatTraceID(d.tag))
		d.stop()
	}
}

// lookUpNIC ignores a failure, because the tracer asks again.
func (d *driver) lookUpNIC() {
	ctx, cancel := context.WithTimeout(d.ctx, lookupTimeout)
	defer cancel()
	if nic, err := d.collector.config.Store.GetNIC(ctx, d.plan.GetOriginVm(), d.plan.GetOriginNic()); err == nil {
		d.postEvent(func(now time.Duration) { d.tracer.HandleNICLocation(now, nic.GetSwitchId()) })
	}
}
