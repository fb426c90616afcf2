package tracer

import (
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// traceProgress is what the components have found out about a trace, and how far it has come toward its verdict.
type traceProgress struct {
	originTable
	loss        lossWatch
	silentLinks []silentLink
	analysis    analysisCache
	termination terminationState
	attachment  attachment
	// wasIdle is set if no packet matched for predictionDelay after a sampler had opened.
	wasIdle bool

	// writeTime is when the write in flight began.
	writeTime time.Duration
	// outages are the periods in which the trace was not served.
	outages []*pb.Interval
	// startDelay, unless it is nil, is shorter than timing.minOutage but has left too little of a short deadline for a sample.
	startDelay *pb.Interval
}

func newTraceProgress(origins originTable) traceProgress {
	commitMargin := min(timing.commitMargin, origins.plan.GetDeadline().AsDuration()/10)
	return traceProgress{
		originTable: origins, writeTime: unset, analysis: analysisCache{time: unset},
		loss:        lossWatch{branchTime: unset, signTime: unset, roundTime: unset, riseTime: unset, pollTime: unset, undeliveredSince: unset},
		termination: terminationState{dueTime: origins.deadline - commitMargin, closeTime: unset, stopTime: unset, drainTime: unset},
		attachment:  attachment{startTime: unset, writeTime: unset, leasedStartTime: origins.deadline},
	}
}

func (t *traceProgress) isWriting() bool { return t.writeTime != unset }

// write asks the caller to store update, whose state must be a copy. No other write may be in flight.
func (t *traceProgress) write(update *pb.TraceUpdate) {
	state := update.GetState()
	state.SwitchIds, state.PathSwitchIds, state.Age = nil, nil, int64(t.now-t.config.SubmitTime)
	for _, s := range t.sessions {
		if state.SwitchIds = append(state.SwitchIds, s.switchID); s.isOnPath {
			state.PathSwitchIds = append(state.PathSwitchIds, s.switchID)
		}
	}
	state.NeedsSecondDriver, state.AddedDriverNames = t.needsSecondDriver(), t.listAddedDrivers()
	state.OutageAges, t.writeTime = ShiftPeriods(t.outages, -t.config.SubmitTime), t.now
	t.actions.Update, t.actions.ExpectedVersion = update, t.version
}
