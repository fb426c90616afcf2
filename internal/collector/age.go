package collector

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/internal/store"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// minTakeoverTime is the least time that a collector gives a trace that it first sees before any grant, whatever the wall clocks say.
const minTakeoverTime = 15 * time.Second

// stampSubmitTime relates the age in state, which is about to be written, to this collector's wall clock.
func stampSubmitTime(state *pb.TraceState, wallTime time.Time) {
	state.WriterSubmitTime = timestamppb.New(wallTime.Add(-time.Duration(state.GetAge())))
}

// estimateAge returns the age of a trace that this collector first sees at wallTime.
func estimateAge(stored *store.ActiveTrace, wallTime time.Time) time.Duration {
	if !stored.IsFromSnapshot && len(stored.State.GetSwitchIds()) == 0 {
		return 0
	}
	age := selectWallClockAge(stored, wallTime)
	if len(stored.State.GetGrants()) > 0 {
		return age
	}
	return max(0, min(age, stored.Plan.GetDeadline().AsDuration()-minTakeoverTime))
}

// selectWallClockAge adds the time since the last write to the stored age. A wrong wall clock makes the result too
// large by at most tracer.MaxWriteInterval, however many collectors start under it. See journal/takeover-age.md.
func selectWallClockAge(stored *store.ActiveTrace, wallTime time.Time) time.Duration {
	storedAge := time.Duration(stored.State.GetAge())
	maxAge := storedAge + tracer.MaxWriteInterval
	writerAge := wallTime.Sub(cmp.Or(stored.State.GetWriterSubmitTime(), stored.Plan.GetSubmitTime()).AsTime())
	if writerAge >= storedAge { // Otherwise this clock is behind the writer's.
		maxAge = min(maxAge, writerAge)
	}
	// A clock that agrees with the accepting controller's undoes what a writer with another clock has added.
	if controllerAge := wallTime.Sub(stored.Plan.GetSubmitTime().AsTime()); controllerAge >= max(0, storedAge-tracer.MaxWriteInterval) {
		return min(controllerAge, maxAge)
	}
	return min(max(writerAge, storedAge), maxAge)
}
