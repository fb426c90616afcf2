package tracer

import (
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// traceContext is the plan and the stored state of a trace, and the call that is running.
type traceContext struct {
	config   Config
	plan     *pb.TracePlan
	deadline time.Duration
	phase    phase
	// windowExtension gives back the time that overloaded switches have cost the sample.
	windowExtension time.Duration

	state   *pb.TraceState
	version int64

	now time.Duration
	// actions are those of the running or the latest call of Advance.
	actions Actions
}

func newTraceContext(now time.Duration, config Config) traceContext {
	deadline := config.SubmitTime + config.Plan.GetDeadline().AsDuration()
	return traceContext{config: config, plan: config.Plan, deadline: deadline, now: now, actions: Actions{WakeTime: now}}
}

// computeLatestStop returns when marking stops so that its packets can be proven by the deadline.
func (t *traceContext) computeLatestStop() time.Duration {
	return t.deadline - min(timing.stopMargin+proof.LateArrivalMargin+t.getTransitBound(), t.plan.GetDeadline().AsDuration()/4)
}

// isSecondDriver reports whether another collector may have been driving the trace since before this one.
func (t *traceContext) isSecondDriver() bool { return t.config.State.GetNeedsSecondDriver() }

// wakeAt makes sure that Advance runs at dueTime, if that is to come.
func (t *traceContext) wakeAt(dueTime time.Duration) {
	if dueTime > t.now {
		t.actions.WakeTime = min(t.actions.WakeTime, dueTime)
	}
}

// getWindow returns the plan's window with its extension.
func (t *traceContext) getWindow() time.Duration {
	return t.plan.GetWindow().AsDuration() + t.windowExtension
}

func (t *traceContext) getTransitBound() time.Duration { return t.plan.GetTransitBound().AsDuration() }

// computeMarkingTime returns how long one origin takes for packetCount marks at the plan's rate.
func (t *traceContext) computeMarkingTime(packetCount uint32) time.Duration {
	return computeDuration(float64(packetCount), t.plan.GetMarksPerSecond())
}

// computeLatestStart returns the last time at which a whole sample can start and still be proven by the deadline.
func (t *traceContext) computeLatestStart() time.Duration {
	sampleTime := min(t.computeMarkingTime(t.plan.GetPacketCap()), t.plan.GetWindow().AsDuration())
	duration := t.plan.GetDeadline().AsDuration()
	return t.deadline - min(sampleTime+min(timing.proofTime, duration/4), duration/2)
}
