// Package tracer is the state machine that drives one trace to its verdict and attaches its late records.
//
// It has no I/O, clock or goroutine. The caller passes in each event with the time on its monotonic clock, calls
// Advance, and carries out the returned Actions. Safety does not depend on there being one Tracer for a trace:
// grants and the verdict are conditional writes, and every request to an agent is idempotent.
//
// Each Advance derives what the trace needs from what it knows. A session for each hop turns the difference between
// that and what the hop has acknowledged into requests.
package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Never is later than any time. unset is the time of what has not happened.
const (
	Never = time.Duration(fact.DistantFuture)
	unset = time.Duration(fact.DistantPast)
)

// Config is the start of a Tracer.
type Config struct {
	Plan    *pb.TracePlan
	State   *pb.TraceState
	Version int64
	// DriverID is nonzero, and differs from that of every other Tracer of the trace.
	DriverID uint64
	// SubmitTime is when the trace was submitted, on the caller's clock.
	SubmitTime time.Duration
	// ServedPeriods, on that clock too and oldest first, are the times in which another collector drove the trace.
	ServedPeriods []*pb.Interval
	// IsArmedAhead, if set, reports whether the caller knows that switchID has a live standing rule now.
	IsArmedAhead func(switchID string) bool
	// GetBacklogTime, if set, returns the latest time at which the caller was behind with the input from switchID.
	GetBacklogTime func(switchID string) time.Duration
	// GetAllowance, if set, returns how much longer than usual switchID may take to answer, because answers are late.
	GetAllowance func(switchID string) time.Duration
	// IsQueueing, if set, reports whether switchID is answering older requests, while later ones wait for it at the caller.
	IsQueueing func(switchID string) bool
	// GetMarkRateDivisor, if set, returns the current HopStatus.mark_rate_divisor of switchID, or 1.
	GetMarkRateDivisor func(switchID string) uint32
	// GetOutage, if set, returns for how long all attempts to reach switchID have failed, and whether it counts as down.
	GetOutage func(switchID string) (duration time.Duration, isDown bool)
	// IsInFailedZone, if set, reports whether no switch of the zone of switchID answers the caller.
	IsInFailedZone func(switchID string) bool
	// ListReachingCollectors, if set, returns the collectors that switchID answers while some collector fails to reach it.
	ListReachingCollectors func(switchID string) []string
	// ListFailoverGroup, if set, returns the sorted members of the failover_group of switchID. It never modifies a result.
	ListFailoverGroup func(switchID string) []string
	// GetGroupRevision is set with it, and returns a number that changes whenever one of its results does.
	GetGroupRevision func() int
	// CanReturnIDs, if set, reports whether a controller would take back the last count IDs of grant, which are proven unused.
	CanReturnIDs func(grant *pb.Grant, count uint32) bool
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
	// OwnerLookups asks which NICs the inventory has for these addresses. HandleOwners may follow.
	OwnerLookups []*pb.PortAddress
	// WakeTime is when to call Advance if no event comes first.
	WakeTime time.Duration
	// Until DeferralEnd, the caller may hold batches back until it has AwaitedBatchCount of them, or another event.
	AwaitedBatchCount int
	DeferralEnd       time.Duration
	// Done is set when the trace is no longer active. The Tracer must not be used afterwards.
	Done bool
}

// phase is how far a trace has come.
type phase uint8

const (
	// marking: some origin may still mark packets. A new origin returns a trace to this phase.
	marking phase = iota
	// proving: the pending premises are fetched.
	proving
	// attaching: the verdict is stored, and later records are attached to it.
	attaching
	// finished: the trace is no longer active.
	finished
)

// Tracer drives one trace. It is not safe for concurrent use. It keeps, and does not change, the messages that it is given.
type Tracer struct {
	// rateModel embeds, in turn, traceProgress, originTable, hopTable and traceContext. None of them can use a later one.
	rateModel

	// Each component has state of its own, and reaches only the layer or the component that it embeds.
	path      pathFollower
	grants    grantPlanner
	samplers  samplerController
	nics      nicFollower
	replies   replyWatcher
	links     linkWatcher
	analyzer  evidenceAnalyzer
	earlyEnds earlyEndPolicy

	compact     compactLinks
	admission   admission
	refusals    refusals
	ownerLookup ownerLookup
	// watchedUntil is until when a client waits for the trace's progress.
	watchedUntil time.Duration
}

// New returns a Tracer that starts, or takes over, the trace in config.
func New(now time.Duration, config Config) *Tracer {
	t := &Tracer{watchedUntil: unset, admission: newAdmission(config.Plan.GetPacketCap(), config.RecordLimit)}
	t.traceProgress = newTraceProgress(originTable{hopTable: newHopTable(newTraceContext(now, config))})
	t.path, t.replies = pathFollower{traceProgress: &t.traceProgress}, replyWatcher{traceProgress: &t.traceProgress}
	t.links = linkWatcher{traceProgress: &t.traceProgress, standbyRings: newStandbyRings(config.Plan)}
	t.grants, t.nics = grantPlanner{rateModel: &t.rateModel}, nicFollower{rateModel: &t.rateModel, nextLookupTime: now}
	t.samplers = samplerController{grantPlanner: &t.grants, probePauseTime: unset}
	t.analyzer, t.earlyEnds = evidenceAnalyzer{&t.links}, earlyEndPolicy{&t.rateModel}
	hasGrants := len(config.State.GetGrants()) > 0
	if !hasGrants && now > t.computeLatestStart() && now-config.SubmitTime < timing.minOutage {
		t.startDelay = &pb.Interval{Start: int64(config.SubmitTime), End: int64(now)}
	}
	if hasGrants || t.startDelay != nil {
		t.termination.dueTime = max(t.termination.dueTime, now+timing.takeoverTime)
	}
	t.adoptOutages()
	t.adoptState(config.State, config.Version)
	return t
}

// Tag returns the tag of the trace.
func (t *Tracer) Tag() mark.Tag { return mark.Tag(t.plan.GetTag()) }

// IsOnPath reports whether switchID is an origin, or packets of the trace have been sent to it.
func (t *Tracer) IsOnPath(switchID string) bool {
	s := t.findSession(switchID)
	return s != nil && s.isOnPath
}

// HasReleased reports whether switchID has confirmed its release.
func (t *Tracer) HasReleased(switchID string) bool {
	s := t.findSession(switchID)
	return s != nil && s.isReleased
}

// setTime begins every call. A call that comes long after the wake time shows that the collector did not run.
func (t *Tracer) setTime(now time.Duration) {
	startTime := t.actions.WakeTime
	if t.now = max(t.now, now); t.now-startTime >= timing.tick && t.now > t.deadline-timing.takeoverTime && t.phase < attaching {
		// The collector may have stopped up to a tick before, and this close to the deadline the verdict would lack evidence for that.
		startTime -= timing.tick
	}
	if t.noteOutage(startTime) {
		t.actions.WakeTime = t.now
		for _, s := range t.sessions {
			s.backlogTime = t.now
		}
	}
}

// HandleState reports the stored state, or nil if the trace is no longer active. An outdated version is ignored.
func (t *Tracer) HandleState(now time.Duration, state *pb.TraceState, version int64) {
	if t.setTime(now); state == nil {
		t.phase = finished
	} else if version > t.version {
		t.adoptState(state, version)
	}
}

// HandleWriteResult reports the stored state after the attempt to write Actions.Update, whether it applied or not.
func (t *Tracer) HandleWriteResult(now time.Duration, state *pb.TraceState, version int64) {
	if t.setTime(now); t.isWriting() {
		t.noteOutage(t.writeTime)
	}
	t.writeTime = unset
	t.HandleState(now, state, version)
}

// HandleStatus reports a status from switchID.
func (t *Tracer) HandleStatus(now time.Duration, switchID string, status *pb.HopStatus) error {
	t.setTime(now)
	s := t.findSession(switchID)
	switch {
	case s == nil:
		return nil
	case status.GetState() == pb.ArmState_released:
		s.isReleased, s.unansweredSince, s.failure = true, unset, ""
		return nil
	case status.GetReleaseDeclined():
		t.resumeAttachment(s)
		return nil
	case status.GetDriverId() != t.config.DriverID:
		return nil
	}
	s.hasUnsupportedProtocol = status.GetProtocolVersion() < minAgentProtocolVersion
	if s.hasUnsupportedProtocol {
		status = newProtocolRefusal(status)
	}
	status, t.ownerLookup.summary = t.refuseProbesInStatus(status), nil
	revision := t.log.GetCompactRevision()
	if err := t.log.AddStatus(switchID, status, now); err != nil {
		return err
	}
	if t.log.GetCompactRevision() != revision {
		// The first status of a hint confirms its initial claims, which no analysis has waited for.
		if s.claimTime = t.now; s.status != nil || s.isOnPath {
			t.analysis.noteChange(moderateChange)
		}
	}
	t.compact.noteStatus(t.now, s.status, status)
	t.analysis.noteChange(t.analyzer.classifyStatus(s, status))
	t.analysis.noteReport(t.now, switchID)
	t.endLocalFailure(s)
	t.links.hasCurrentSilences = t.links.hasCurrentSilences && status.GetEpoch() == s.status.GetEpoch()
	s.acceptStatus(t.now, status, t.log.FindEpoch(switchID, status.GetEpoch()))
	t.path.followStatus(s, status)
	t.links.watchStandbys(s, status)
	return nil
}

// HandleBatch reports records or a watermark from switchID. An error concerns only that batch. The tracer keeps only the
// events, gaps and watermark of batch, so the caller may reuse the rest.
func (t *Tracer) HandleBatch(now time.Duration, switchID string, batch *pb.RecordBatch) error {
	t.setTime(now)
	s := t.findSession(switchID)
	if s == nil || s.hasUnsupportedProtocol {
		return nil
	}
	batch = t.refuseProbesInBatch(s, batch)
	t.analysis.noteReport(t.now, switchID)
	if delay := s.acceptBatch(t.now, batch); delay >= timing.answerTimeout && t.analysis.backlogEnd == 0 {
		t.analysis.backlogStart, t.analysis.backlogEnd = t.now, t.now+min(delay, timing.maxBacklogWait)
	}
	t.log.ReceiveTime, t.links.hasCurrentSilences = t.now, false
	lackedRound := t.analyzer.lacksRoundWatermark(s)
	err := t.log.AddBatch(switchID, batch)
	t.analysis.noteChange(t.analyzer.classifyBatch(batch, lackedRound && !t.analyzer.lacksRoundWatermark(s)))
	return err
}

// HandleConnectionFailure reports that the connection to switchID broke or could not be made.
func (t *Tracer) HandleConnectionFailure(now time.Duration, switchID string, cause error) {
	t.setTime(now)
	if s := t.findSession(switchID); s != nil {
		if !IsLocalError(cause) {
			t.endLocalFailure(s)
		}
		s.acceptFailure(t.now, cause)
	}
}

// IsKnownDead reports whether a further failure of the connection to switchID can wait for the next Advance.
func (t *Tracer) IsKnownDead(switchID string) bool {
	s := t.findSession(switchID)
	return s != nil && s.failure != "" && s.hasLongOutage()
}

// Advance acts on all events so far and on the passing of time.
func (t *Tracer) Advance(now time.Duration) Actions {
	t.setTime(now)
	t.actions = Actions{WakeTime: t.now + timing.quietTick}
	if t.phase == finished {
		t.releaseHops()
		t.actions.Done = true
		return t.actions
	}
	t.path.followRecords()
	t.addDeclaredGroups()
	for _, s := range t.sessions {
		t.updateSession(s)
	}
	for _, o := range t.origins {
		o.update(t.now)
	}
	if t.phase == attaching {
		t.attach()
	} else {
		t.drive()
	}
	t.claimDepartures()
	t.links.checkAddresses()
	t.updateAdmission()
	t.updateMarkDemand()
	for _, s := range t.sessions {
		t.sendRequests(s)
	}
	if !t.isQuiet() {
		t.wakeAt(t.now + timing.tick)
	}
	t.actions.AwaitedBatchCount, t.actions.DeferralEnd = t.analyzer.countAwaitedBatches()
	return t.actions
}

// isQuiet reports whether no timeout without a wake time is running: a healthy flow is being marked at the rate limit, or the
// attachment waits only for dead switches.
func (t *Tracer) isQuiet() bool {
	if t.phase == attaching {
		return !t.isWriting() && t.now+2*timing.quietTick < t.computeAttachmentEnd() && t.now >= t.attachment.startTime+timing.quietTick &&
			!t.hasSession(func(s *session) bool { return !s.isReleased && !s.hasLongOutage() })
	}
	return t.phase == marking && t.analyzer.looksHealthy() && len(t.origins) == 1 && !t.plan.GetTraceReplies() && !t.compact.needsKeys &&
		!t.isWriting() && t.now >= t.watchedUntil && t.now+timing.quietTick < t.deadline-2*timing.proofTime &&
		t.origins[0].isOpen() && t.nics.isKnownBusy(t.origins[0], t.now+timing.quietTick) &&
		!t.hasSession(func(s *session) bool {
			return s.state != pb.ArmState_armed || s.unansweredSince != unset || len(s.counters) > 0
		})
}

// drive takes the trace toward its verdict.
func (t *Tracer) drive() {
	t.noteStartDelay()
	t.updateRateDivisor()
	t.extendLeases()
	t.nics.lookForNIC()
	t.grants.stopIdleSiblings()
	t.stopGatewaysTogether()
	t.stopOrigins()
	t.replies.predictReplyOrigins()
	t.updatePhase()
	t.watchForLoss()
	summary := t.analyzer.updateAnalysis()
	t.path.openHints()
	t.links.countDeliveries()
	if t.phase == marking {
		t.earlyEnds.endEarly()
		t.links.countSilentLinks()
		t.earlyEnds.endOnDenial(t.compact.isUsed)
		t.updatePacing()
		t.balanceGateways()
		t.samplers.paceOrigins()
	}
	if !t.conclude(summary) && t.refusals.count == 0 {
		t.grants.writeProgress()
	}
}

func (t *Tracer) adoptState(state *pb.TraceState, version int64) {
	if state.GetWithdrawnOriginCount() > t.state.GetWithdrawnOriginCount() {
		t.termination.stopCause, t.termination.stopTime, t.analysis.earlyEnd = pb.EndCause_end_cause_unspecified, unset, earlyEnd{}
	}
	t.state, t.version = state, version
	t.analysis.noteChange(minorChange)
	if state.GetDecided() && t.phase < attaching {
		t.phase = attaching
	}
	t.adoptOrigins()
	for _, switchID := range state.GetSwitchIds() {
		t.openSession(switchID)
	}
	for _, switchID := range state.GetPathSwitchIds() {
		t.openSession(switchID).isOnPath = true
	}
}

func computeDuration(packetCount, packetsPerSecond float64) time.Duration {
	return time.Duration(min(packetCount/packetsPerSecond*float64(time.Second), float64(Never)))
}
