package engine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// restartDelay is the pause before a trace that its tracer has given up gets a new one.
	restartDelay = 30 * time.Second
	// A restore changes a version by more than maxVersionStep, and updates never do.
	maxVersionStep = 1 << 31
)

// assignedTrace is the latest stored state of a trace that the collector is to drive.
type assignedTrace struct {
	plan    *pb.TracePlan
	state   *pb.TraceState
	version int64
	writeID uint64
	// committedGrants is the latest that a controller has signed.
	committedGrants *pb.SignedMessage
	// submitTime is on the collector's clock.
	submitTime time.Duration
	// servedPeriods, on that clock too, are those in which other collectors drove the trace.
	servedPeriods []*pb.Interval
	// driver is nil while the trace waits for restartDelay, or in the startQueue.
	driver *driver
	// isQueued is set while the trace is in the startQueue: from queueTime, until startTimer expires at the latest.
	isQueued   bool
	queueTime  time.Duration
	startTimer *timer
}

func (t *assignedTrace) stopDriver() {
	if t.driver != nil {
		t.driver.stop()
		t.driver = nil
	}
}

// isFollowedBy reports whether assignment is a later state in the same history, which a restore replaces.
func (t *assignedTrace) isFollowedBy(assignment *pb.Assignment) bool {
	step := assignment.GetVersion() - t.version
	return step > 0 && step < maxVersionStep && commit.CanFollow(assignment.GetState(), t.state)
}

// applyAssignment takes assignment from a controller whose clock is ahead by clockOffset. servedPeriods are on the collector's clock.
func (e *Engine) applyAssignment(assignment *pb.Assignment, clockOffset time.Duration, servedPeriods []*pb.Interval) {
	tag, state := mark.Tag(assignment.GetTag()), cmp.Or(assignment.GetState(), &pb.TraceState{})
	trace := e.traces[tag]
	switch {
	case trace == nil:
		trace = &assignedTrace{plan: &pb.TracePlan{}, submitTime: min(time.Duration(assignment.GetSubmitTime())-clockOffset, e.config.Now())}
		if err := proto.Unmarshal(assignment.GetPlan(), trace.plan); err != nil || trace.plan.GetTag() != uint64(tag) {
			e.config.Logger.Error("ignored an assignment without a valid plan", "trace", traceid.Format(tag), "error", err)
			return
		}
		if e.traces[tag] = trace; assignment.GetIsTakeover() {
			trace.servedPeriods = servedPeriods
		}
	case assignment.GetVersion() == trace.version && assignment.GetWriteId() == trace.writeID:
		trace.driver.repeatCommit()
		return
	case !trace.isFollowedBy(assignment):
		e.config.Logger.Info("restarted a trace whose stored state was replaced", "trace", traceid.Format(tag))
		trace.stopDriver()
	}
	trace.committedGrants = cmp.Or(assignment.GetCommittedGrants(), trace.committedGrants)
	trace.state, trace.version, trace.writeID = state, assignment.GetVersion(), assignment.GetWriteId()
	if trace.driver == nil {
		e.startTrace(trace)
	} else {
		trace.driver.handleState(state, trace.version, trace.writeID)
	}
}

func (e *Engine) applyRemoval(removal *pb.Removal) {
	trace := e.traces[mark.Tag(removal.GetTag())]
	delete(e.traces, mark.Tag(removal.GetTag()))
	e.startQueue.remove(trace)
	switch {
	case trace == nil || trace.driver == nil:
	case removal.GetIsReassigned():
		trace.stopDriver()
	default: // The tracer releases its hops, and then ends.
		trace.driver.handleState(nil, 0, 0)
	}
}

// giveUp stops the tracer of trace, and starts another after restartDelay, or when the stored state changes.
func (e *Engine) giveUp(trace *assignedTrace) {
	tag := mark.Tag(trace.plan.GetTag())
	e.config.Logger.Error("paused a trace whose commits are refused", "trace", traceid.Format(tag), "restart_delay", restartDelay)
	trace.stopDriver()
	e.loop.setTimer(newTimer(func() {
		if e.traces[tag] == trace && trace.driver == nil {
			e.startTrace(trace)
		}
	}), e.config.Now()+restartDelay)
}

// requestAssignments tells a new primary controller what the collector holds, and repeats the unanswered commits.
func (e *Engine) requestAssignments(session *Session) {
	request := &pb.AssignmentRequest{DirectoryId: e.directory.GetId(), AcceptsPartialDirectory: true, AcceptsDirectoryParts: true}
	tags := slices.Sorted(maps.Keys(e.traces))
	for _, tag := range tags {
		request.Traces = append(request.Traces, &pb.HeldTrace{Tag: uint64(tag), Version: e.traces[tag].version, WriteId: e.traces[tag].writeID})
	}
	session.transport.Send(&pb.CollectorReport{AssignmentRequest: request})
	for _, tag := range tags {
		e.traces[tag].driver.repeatCommit()
	}
	e.controllers.flush()
}

// applyMessage takes a message of the primary controller.
func (e *Engine) applyMessage(message *pb.ControllerMessage, clockOffset time.Duration) {
	e.updateDirectory(e.controllers.primary.assembleDirectory(message))
	if message.GetOutages() != nil {
		e.reachability.setSharedOutages(message.GetOutages())
	}
	for _, refusal := range message.GetRefusals() {
		if trace := e.traces[mark.Tag(refusal.GetTag())]; trace != nil && trace.driver != nil && trace.version == refusal.GetExpectedVersion() {
			trace.driver.handleRefusal(refusal.GetReason())
		}
	}
	servedPeriods := tracer.ShiftPeriods(message.GetServedPeriods(), -clockOffset)
	for _, assignment := range message.GetAssignments() {
		e.applyAssignment(assignment, clockOffset, servedPeriods)
	}
	for _, removal := range message.GetRemovals() {
		e.applyRemoval(removal)
	}
	for _, lookup := range message.GetOwnerLookups() {
		if trace := e.traces[mark.Tag(lookup.GetTag())]; trace != nil && trace.driver != nil {
			d := trace.driver
			d.queueEvent(func(now time.Duration) { d.tracer.HandleOwners(now, lookup.GetEntries()) })
		}
	}
	for _, location := range message.GetNicLocations() {
		if trace := e.traces[mark.Tag(location.GetTag())]; trace != nil && trace.driver != nil {
			d := trace.driver
			d.queueEvent(func(now time.Duration) { d.tracer.HandleNICLocation(now, location.GetPort(), location.GetSwitchId()) })
		}
	}
}
