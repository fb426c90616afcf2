// Package tracer is the state machine that drives one trace to its verdict and attaches its late records.
//
// It has no I/O, clock or goroutine. The caller passes in each event with the time on its monotonic clock, calls
// Advance, and carries out the returned Actions. Safety does not depend on there being one Tracer for a trace:
// grants and the verdict are conditional writes, and every request to an agent is idempotent.
package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/evidence"
	"github.com/curiocloud/hoptrace/internal/verdict"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Never is the WakeTime of a Tracer that waits only for events. unset is the time of what has not happened.
const (
	Never = time.Duration(verdict.DistantFuture)
	unset = time.Duration(verdict.DistantPast)
)

// MaxWriteInterval is the longest time between two writes of a trace without a verdict. The stored age therefore bounds
// the true one for a collector that takes over, whatever the wall clocks say.
const MaxWriteInterval = 20 * time.Second

// Config is the start of a Tracer.
type Config struct {
	Plan    *pb.TracePlan
	State   *pb.TraceState
	Version int64
	// DriverID is nonzero, and differs from that of every other Tracer of the trace.
	DriverID uint64
	// SubmitTime is when the trace was submitted, on the caller's clock.
	SubmitTime time.Duration
	// IsArmedAhead, if set, reports whether the caller knows that switchID has a live standing rule now.
	IsArmedAhead func(switchID string) bool
	// GetBacklogTime, if set, returns the latest time at which the caller was behind with the input from switchID.
	GetBacklogTime func(switchID string) time.Duration
	// RecordLimit, unless it is 0, bounds the records that each hop sends before Admit.
	RecordLimit uint32
}

// Request is a message for the agent of a switch. It may be lost.
type Request struct {
	SwitchID string
	Message  *pb.CollectorMessage
}

// Actions is what the caller of Advance must do.
type Actions struct {
	Requests []Request
	// Update, if set, is to be written on condition of ExpectedVersion. HandleWriteResult or HandleWriteRefusal must follow.
	Update          *pb.TraceUpdate
	ExpectedVersion int64
	// LookupNIC asks for the switch that the inventory now has for the plan's origin NIC. HandleNICLocation may follow.
	LookupNIC bool
	// WakeTime is when to call Advance if no event comes first.
	WakeTime time.Duration
	// Done is set when the trace is no longer active. The Tracer must not be used afterwards.
	Done bool
}

// Tracer drives one trace. It is not safe for concurrent use. It keeps, and does not change, the messages that it is given.
type Tracer struct {
	plan       *pb.TracePlan
	driverID   uint64
	submitTime time.Duration
	deadline   time.Duration

	state         *pb.TraceState
	version       int64
	writeInFlight bool
	inactive      bool

	log     evidence.Log
	hops    []*hop
	origins []*origin
	// The log's events up to eventCount have been acted on.
	eventCount                    int
	hasDelivery, hasReplyDelivery bool
	// lossSignTime is when a hop first logged an error or suspected a loss, or when marking has resumed since.
	lossSignTime time.Duration
	// undeliveredSince is since when a direction has had marked packets and no delivery.
	undeliveredSince time.Duration
	silentLinks      []silentLink
	// isSecondDriver is set if another collector may have been driving the trace since before this one.
	isSecondDriver  bool
	isArmedAhead    func(switchID string) bool
	getBacklogTime  func(switchID string) time.Duration
	hintsSubscribed bool
	// newOrigins await their write to the store.
	newOrigins     []*pb.Origin
	nextLookupTime time.Duration
	watchedUntil   time.Duration

	review     review
	conclusion conclusion
	attachment attachment
	admission  admission
	refusals   refusals

	// The fields below belong to the running call of Advance. summary is set if it has judged the evidence.
	now     time.Duration
	summary *pb.Evidence
	actions Actions
}

// New returns a Tracer that starts, or takes over, the trace in config.
func New(now time.Duration, config Config) *Tracer {
	t := &Tracer{
		plan: config.Plan, driverID: config.DriverID, submitTime: config.SubmitTime, now: now,
		deadline: config.SubmitTime + config.Plan.GetDeadline().AsDuration(), nextLookupTime: now, watchedUntil: unset,
		isArmedAhead: config.IsArmedAhead, getBacklogTime: config.GetBacklogTime, lossSignTime: unset, undeliveredSince: unset, isSecondDriver: config.State.GetNeedsSecondDriver(),
		review:     review{time: unset},
		conclusion: conclusion{closeTime: unset, stopTime: unset, drainTime: unset},
		admission:  newAdmission(config.Plan.GetPacketCap(), config.RecordLimit),
		attachment: attachment{startTime: unset, writeTime: unset},
	}
	if t.conclusion.dueTime = t.deadline - min(commitMargin, config.Plan.GetDeadline().AsDuration()/10); len(config.State.GetGrants()) > 0 {
		t.conclusion.dueTime = max(t.conclusion.dueTime, now+takeoverTime)
	}
	t.attachment.leasedStartTime = t.deadline
	t.adoptState(config.State, config.Version)
	return t
}

// Tag returns the tag of the trace.
func (t *Tracer) Tag() mark.Tag { return mark.Tag(t.plan.GetTag()) }

// HandleState reports the stored state, or nil if the trace is no longer active. An outdated version is ignored.
func (t *Tracer) HandleState(now time.Duration, state *pb.TraceState, version int64) {
	t.now = now
	if state == nil {
		t.inactive = true
	} else if version > t.version {
		t.adoptState(state, version)
	}
}

// HandleWriteResult reports the stored state after the attempt to write Actions.Update, whether it applied or not.
func (t *Tracer) HandleWriteResult(now time.Duration, state *pb.TraceState, version int64) {
	t.writeInFlight = false
	t.HandleState(now, state, version)
}

// HandleStatus reports a status from switchID.
func (t *Tracer) HandleStatus(now time.Duration, switchID string, status *pb.HopStatus) error {
	t.now = now
	h := t.findHop(switchID)
	switch {
	case h == nil:
		return nil
	case status.GetState() == pb.ArmState_released:
		h.isReleased, h.unansweredSince, h.failure = true, unset, ""
		t.review.isStale = true
		return nil
	case status.GetReleaseDeclined():
		t.resumeAttachment(h)
		return nil
	case status.GetDriverId() != t.driverID:
		return nil
	}
	if err := t.log.AddStatus(switchID, status, now); err != nil {
		return err
	}
	// A new clock sample alone is no reason to judge again: a watermark comes with each one that matters.
	t.review.isStale = t.review.isStale || h.getState(now) != status.GetState() || h.status.GetEpoch() != status.GetEpoch() ||
		h.status.GetCounterError() != status.GetCounterError()
	h.acceptStatus(now, status, t.log.FindEpoch(switchID, status.GetEpoch()))
	t.hasDelivery = t.hasDelivery || status.GetHasDelivered()
	t.followDeliveries(switchID, status.GetDeliveries())
	if status.GetSuspectsLoss() {
		t.noteLossSign()
	}
	h.isOnPath = h.isOnPath || status.GetHasDelivered() || status.GetSuspectsLoss()
	for _, neighborID := range slices.Concat(status.GetNextSwitchIds(), status.GetPreviousSwitchIds()) {
		h.isOnPath = true
		t.addToPath(neighborID)
	}
	return nil
}

// HandleBatch reports records or a watermark from switchID. An error concerns only that batch. The tracer keeps only the
// events, gaps and watermark of batch, so the caller may reuse the rest.
func (t *Tracer) HandleBatch(now time.Duration, switchID string, batch *pb.RecordBatch) error {
	t.now = now
	h := t.findHop(switchID)
	if h == nil {
		return nil
	}
	t.review.isStale = t.review.isStale || len(batch.GetSequenceDeltas())+len(batch.GetGaps()) > 0 || t.review.awaits(switchID)
	h.acceptBatch(now, batch)
	t.noteReplyDelay(h)
	return t.log.AddBatch(switchID, batch)
}

// HandleConnectionFailure reports that the connection to switchID broke or could not be made.
func (t *Tracer) HandleConnectionFailure(now time.Duration, switchID string, cause error) {
	t.now = now
	if h := t.findHop(switchID); h != nil {
		h.acceptFailure(now, cause)
		t.review.isStale = true
	}
}

// Advance acts on all events so far and on the passing of time.
func (t *Tracer) Advance(now time.Duration) Actions {
	t.now, t.actions = now, Actions{WakeTime: Never}
	if t.inactive {
		t.releaseHops()
		t.actions.Done = true
		return t.actions
	}
	t.noteBacklogs()
	t.followPackets()
	t.updateOrigins()
	if t.state.GetDecided() {
		t.attach()
	} else {
		t.drive()
	}
	t.updateAdmission()
	for _, h := range t.hops {
		t.sendRequests(h)
		t.recoverRecords(h)
	}
	return t.actions
}

// drive takes the trace toward its verdict.
func (t *Tracer) drive() {
	t.extendLeases()
	t.checkEndConditions()
	t.refreshReview()
	t.subscribeToHints()
	t.findSilentLinks()
	t.checkLinks()
	t.paceMarking()
	t.requestEvidence()
	if !t.conclude() && t.refusals.count == 0 {
		t.writeProgress()
	}
	t.summary = nil
}

func (t *Tracer) adoptState(state *pb.TraceState, version int64) {
	t.state, t.version = state, version
	t.review.isStale = true
	t.adoptOrigins()
	for _, switchID := range state.GetSwitchIds() {
		t.openHop(switchID)
	}
	for _, switchID := range state.GetPathSwitchIds() {
		t.openHop(switchID).isOnPath = true
	}
}

// write asks the caller to store update, whose state must be a copy. No other write may be in flight.
func (t *Tracer) write(update *pb.TraceUpdate) {
	update.State.SwitchIds, update.State.PathSwitchIds = t.listSwitchIDs()
	update.State.Age = int64(t.now - t.submitTime)
	t.writeInFlight = true
	t.actions.Update, t.actions.ExpectedVersion = update, t.version
}

// hasReached reports whether it is at least dueTime. If not, it makes sure that Advance runs then.
func (t *Tracer) hasReached(dueTime time.Duration) bool {
	if t.now >= dueTime {
		return true
	}
	t.actions.WakeTime = min(t.actions.WakeTime, dueTime)
	return false
}

func (t *Tracer) getTransitBound() time.Duration { return t.plan.GetTransitBound().AsDuration() }

// computeMarkingTime returns how long one origin takes for packetCount marks.
func (t *Tracer) computeMarkingTime(packetCount uint32) time.Duration {
	return time.Duration(float64(packetCount) / t.plan.GetMarksPerSecond() * float64(time.Second))
}
