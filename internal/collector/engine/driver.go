package engine

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// refusedWriteDelay separates attempts at a write that the controller refuses.
const refusedWriteDelay = time.Second

// driver runs one tracer.
type driver struct {
	engine *Engine
	trace  *assignedTrace
	tag    mark.Tag
	// isBatch is the class of the trace.
	isBatch   bool
	startTime time.Duration
	// isFollowingPath is that of the tracer after its latest advance.
	isFollowingPath bool

	tracer *tracer.Tracer // nil once the driver has stopped.
	// events and progressHandlers wait for advance, whose actions wait for performActions.
	events           []timedEvent
	progressHandlers []func(*pb.Progress)
	// batchBytes is the size of the encoded batches in events, without the deferredBytes of those that have not woken the driver.
	batchBytes, deferredBytes int
	// awaitedBatchCount and deferralEnd are those of the latest actions. The count falls with each batch.
	awaitedBatchCount int
	deferralEnd       time.Duration
	actions           tracer.Actions
	// panicText is set from a panic in advance until the driver is stopped in the same iteration.
	panicText string
	// pending is the tracer's write, until its result is passed to the tracer.
	pending *pendingCommit
	grants  grantRelay
	timer   *timer
	links   []*link
	demand  tracer.Demand
	// reservation, unless it is nil, is for markDemand. isHeld is set while the trace has to pause for lack of one.
	markDemand  tracer.MarkDemand
	reservation *markReservation
	isHeld      bool
	isRunning   bool // The trace is counted as having no verdict.
	dormancy    dormancy
}

type pendingCommit struct {
	update *pb.TraceUpdate
	// request is nil once the update has been refused.
	request   *pb.Commit
	encodeErr error
	startTime time.Duration
}

// event passes something to a tracer. Those of different drivers may run in parallel.
type event func(now time.Duration)

// timedEvent keeps the time at which an event was queued, so that its wait does not widen a clock sample.
type timedEvent struct {
	handle event
	time   time.Duration
}

func startDriver(e *Engine, trace *assignedTrace) *driver {
	grants := grantRelay{}
	d := &driver{engine: e, trace: trace, tag: mark.Tag(trace.plan.GetTag()), isBatch: trace.plan.GetIsBatch(), startTime: e.config.Now(), grants: grants}
	d.tracer = tracer.New(e.config.Now(), tracer.Config{
		Plan: trace.plan, State: trace.state, Version: trace.version, DriverID: e.config.NewID() | 1, SubmitTime: trace.submitTime,
		IsArmedAhead: e.isArmedAhead, GetBacklogTime: e.getBacklogTime, GetAllowance: e.getAllowance, IsQueueing: e.isQueueing, GetOutage: d.getOutage,
		ListReachingCollectors: e.ListReachingCollectors, RecordLimit: e.config.RecordLimit, ServedPeriods: trace.servedPeriods,
		ListFailoverGroup: e.listFailoverGroup, GetGroupRevision: e.getGroupRevision, GetMarkRateDivisor: e.getMarkRateDivisor,
		IsInFailedZone: e.reachability.isInFailedZone,
		CanReturnIDs:   func(grant *pb.Grant, count uint32) bool { return grants.canReturnIDs(trace, grant, count) },
	})
	d.timer = newTimer(d.wake)
	d.setRunning(!trace.state.GetDecided())
	e.driverCount++
	e.admission.setDemand(d, d.tracer.GetDemand())
	d.wake()
	return d
}

func (d *driver) wake() {
	d.addBatchBytes(d.deferredBytes)
	d.deferredBytes, d.awaitedBatchCount = 0, 0
	d.engine.loop.getDriverWork(d).changed.add(d)
}

func (d *driver) queueEvent(queued event) {
	if d.tracer != nil {
		d.addEvent(queued)
		d.wake()
	}
}

// addEvent is queueEvent for a running driver, which it does not wake.
func (d *driver) addEvent(added event) {
	d.events = append(d.events, timedEvent{added, d.engine.config.Now()})
}

// advance passes the queued events to the tracer, and takes its actions.
func (d *driver) advance() {
	if d.tracer == nil {
		return
	}
	for _, queued := range d.events {
		queued.handle(queued.time)
	}
	d.events = slices.Delete(d.events, 0, len(d.events))
	for _, handle := range d.progressHandlers {
		handle(d.tracer.Progress(d.engine.config.Now()))
	}
	d.progressHandlers = nil
	d.actions = d.tracer.Advance(d.engine.config.Now())
	if update := d.actions.Update; update != nil {
		d.grants.completeUpdate(update, d.trace.state)
		encoded, err := proto.Marshal(update)
		if len(encoded) > commit.MaxUpdateBytes {
			err = fmt.Errorf("the update has %d bytes, expected at most %d", len(encoded), commit.MaxUpdateBytes)
		}
		d.pending = &pendingCommit{update, &pb.Commit{Tag: uint64(d.tag), ExpectedVersion: d.actions.ExpectedVersion, Update: encoded}, err, d.engine.config.Now()}
	}
}

func (d *driver) performActions() {
	if d.tracer == nil {
		return
	}
	e, actions := d.engine, d.actions
	d.actions, d.awaitedBatchCount, d.deferralEnd = tracer.Actions{}, actions.AwaitedBatchCount, actions.DeferralEnd
	d.addBatchBytes(-d.batchBytes)
	for _, request := range actions.Requests {
		l := e.openLink(request.SwitchID)
		if !slices.Contains(d.links, l) {
			d.links = append(d.links, l)
		}
		d.grants.completeRequests(request.Message, d.trace)
		l.enqueue(d, request.Message)
	}
	if actions.Update != nil {
		d.startCommit()
	}
	if actions.LookupNIC {
		report := e.controllers.getReport()
		report.NicLookupTags = append(report.NicLookupTags, uint64(d.tag))
	}
	if len(actions.OwnerLookups) > 0 {
		report := e.controllers.getReport()
		report.OwnerLookups = append(report.OwnerLookups, &pb.OwnerLookup{Tag: uint64(d.tag), Entries: actions.OwnerLookups})
	}
	if actions.Done {
		d.stop()
	} else {
		d.isFollowingPath = d.isBatch && d.tracer.IsFollowingPath()
		e.loop.setTimer(d.timer, actions.WakeTime)
		d.updateReservation(d.tracer.GetMarkDemand())
		d.setDormant(d.isRunning && d.tracer.IsDormant())
		e.admission.setDemand(d, d.tracer.GetDemand())
	}
}

func (d *driver) admit() {
	d.tracer.Admit(d.engine.config.Now())
	d.engine.admission.setDemand(d, d.tracer.GetDemand())
	d.wake()
}

func (d *driver) stop() {
	if d.tracer == nil {
		return
	}
	for _, handle := range d.progressHandlers {
		handle(nil)
	}
	d.timer.stop()
	d.updateReservation(tracer.MarkDemand{})
	d.addBatchBytes(-d.batchBytes)
	d.deferredBytes = 0
	d.setRunning(false)
	d.engine.driverCount--
	d.engine.admission.setDemand(d, tracer.Demand{})
	for _, joined := range d.links {
		joined.leave(d)
	}
	d.tracer, d.events, d.progressHandlers, d.pending, d.links = nil, nil, nil, nil, nil
}

func (d *driver) setRunning(isRunning bool) {
	if isRunning == d.isRunning {
		return
	}
	change := -1
	if d.isRunning = isRunning; isRunning {
		change = 1
	}
	d.setDormant(false)
	if d.engine.runningCount.Add(int64(change)); !d.isBatch {
		d.engine.interactiveCount += change
	}
}

// handleState takes a later stored state, or nil if the trace is no longer active. Either answers the pending commit.
func (d *driver) handleState(state *pb.TraceState, version int64, writeID uint64) {
	d.setRunning(d.isRunning && state != nil && !state.GetDecided())
	pending := d.pending
	if d.pending = nil; pending == nil {
		d.queueEvent(func(now time.Duration) { d.tracer.HandleState(now, state, version) })
		return
	}
	d.engine.startQueue.commits.noteAnswer(d.engine.config.Now() - pending.startTime)
	if verdict := pending.update.GetVerdict(); verdict != nil && state != nil && writeID == pending.request.GetWriteId() {
		d.engine.metrics.countVerdict(verdict)
	}
	d.queueEvent(func(now time.Duration) { d.tracer.HandleWriteResult(now, state, version) })
}

func (d *driver) handleStatus(switchID string, status *pb.HopStatus) {
	d.queueEvent(func(now time.Duration) {
		d.grants.noteStatus(status)
		d.logRefusal(switchID, d.tracer.HandleStatus(now, switchID, status))
	})
}

// handleBatch takes ownership of encoded, which is a pb.RecordBatch.
func (d *driver) handleBatch(switchID string, encoded []byte) {
	d.addEvent(func(now time.Duration) {
		decoder := batchDecoderPool.Get().(*batchDecoder)
		defer batchDecoderPool.Put(decoder)
		batch, err := decoder.decode(encoded)
		if err == nil {
			d.engine.metrics.records.Add(float64(len(batch.GetSequenceDeltas())))
			d.grants.noteReceipt(batch.GetEpoch(), batch.GetReceipt())
			err = d.tracer.HandleBatch(now, switchID, batch)
		}
		d.logRefusal(switchID, err)
	})
	d.deferredBytes += len(encoded)
	if d.awaitedBatchCount--; d.awaitedBatchCount > 0 && d.engine.config.Now() < d.deferralEnd {
		d.engine.loop.setTimer(d.timer, min(d.timer.dueTime, d.deferralEnd))
	} else {
		d.wake()
	}
}

func (d *driver) addBatchBytes(byteCount int) {
	d.batchBytes += byteCount
	d.engine.loop.batchBytes += byteCount
}

func (d *driver) logRefusal(switchID string, err error) {
	if err != nil {
		d.engine.metrics.refusedReports.Inc()
		d.engine.config.Logger.Warn("refused a report", "trace", traceid.Format(d.tag), "switch", switchID, "error", err)
	}
}

func (d *driver) handleConnectionFailure(switchID string, cause error) {
	d.addEvent(func(now time.Duration) { d.tracer.HandleConnectionFailure(now, switchID, cause) })
	if !d.tracer.IsKnownDead(switchID) {
		d.wake()
	}
}

func (d *driver) startCommit() {
	if err := d.pending.encodeErr; err != nil {
		d.handleRefusal(err.Error())
		return
	}
	d.pending.request.WriteId, d.engine.startQueue.commits.isAwaited = d.engine.config.NewID(), true
	d.repeatCommit()
}

// repeatCommit sends the pending commit, if there is one. d may be nil.
func (d *driver) repeatCommit() {
	if d != nil && d.pending != nil && d.pending.request != nil {
		d.engine.controllers.addCommit(d.pending.request)
	}
}

func (d *driver) handleRefusal(reason string) {
	e, refused := d.engine, d.pending
	if refused == nil || refused.request == nil {
		return
	}
	refused.request = nil
	e.metrics.refusedWrites.Inc()
	e.config.Logger.Error("a commit was refused", "trace", traceid.Format(d.tag), "error", reason)
	e.loop.setTimer(newTimer(func() {
		if d.pending != refused {
			return
		}
		d.pending = nil
		d.wake()
		if d.tracer.HandleWriteRefusal(e.config.Now(), refused.update); d.tracer.HasGivenUp() {
			e.giveUp(d.trace)
		}
	}), e.config.Now()+refusedWriteDelay)
}
